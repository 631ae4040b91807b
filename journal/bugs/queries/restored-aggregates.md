# An aggregate and its table did not know each other after a restore

**Found** by two independent tests of [the first fix of final buckets](final-buckets.md).

| how it showed | cause | fix |
| --- | --- | --- |
| A table was restored from a backup to undo a bad `UPDATE`. Its aggregate kept the mistake. | The table had a new id, so it was a stranger, whose rows must give the stored ones. | A backup names each table's original, and the restored table remembers it (`aggregates/copies.rs`). Its windows open the buckets that began before the backup. |
| An aggregate that was restored alone lost buckets to one row in a later window, or in another cluster's table. | It trusted any window of a table with its table's id. | The same: it trusts that very table, and the windows that it had at the backup. |
| A `DELETE` just after `trefoil restore`, or after windows from before the upgrade had come back, never reached the aggregate. | Only the trash's commands waited for the comparison. The background's came too late, and failed. | Every statement that changes the catalog waits for the comparisons that it has made due. |
| A table that was made anew with shorter windows was never followed, and deleted buckets were not computed again. | It needed a window at every time of the old ones. | Only expired windows must be replaced whole. For another table's, the rows decide. |

Trusting every table from a backup was weighed. Another cluster's table with one row would then wipe out a window's buckets.
A purged table is forgotten, and a restored table is then trusted, as 0.2.0 did. So at first was any table from a backup of 0.2.0, which names no original.
An independent test restored another table under the raw table's name, and lost buckets. Such a table is now known by the name that it has in the backup.

The upgrade cannot tell a window that expired over half an hour ago from an empty one that a refused row opened. So it compares them when they come back.

**Cost.** A statement that gives an aggregate such windows reads them once before it ends.

**Tests.** `tests/aggregates/test_restored_aggregates.py`.
