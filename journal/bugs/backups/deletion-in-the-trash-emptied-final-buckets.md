# A deletion in the trash emptied final buckets

**Found by** an independent test of the operator's tools.

**How it showed.** `DELETE ... WHERE time <= x` counted no row. A longer retention then removed the final buckets of a window that it had covered in part. 0.2.0 kept them, and brought the deleted rows back.

**Cause.** [A deletion reaches the trash](../trash/deletions-in-the-trash.md), and buckets are computed again when their own window returns. A window that it covered whole was purged, so those buckets stayed.

**Fix.** Before a deletion of all series is logged in an expired window, the aggregates note its times as purged. Their buckets stay final when the window returns, and its other buckets become live.

| other option | why not |
| --- | --- |
| Leave the window whole, to wait for `RESTORE WINDOWS`. | A routine deletion would make a longer retention fail, and would leave its rows on disk. |
| Do the same for a deletion of some series. | Buckets are final by time, so all other series would refuse rows there. Such a deletion is a correction, which the aggregate should follow. |

**Cost.** One more change of the catalog for such a deletion, of a kind that is new in format 17.

**Test.** `test_a_deletion_by_time_that_counts_no_row_costs_no_final_bucket`.
