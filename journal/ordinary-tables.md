# Ordinary tables, views and updates, on the store as it is

## The problem

Analysts need lists of turbines, views, and tools that swap tables in a transaction. The store knows only rows with a time, tags and values. A second engine would
need its own log, snapshots, backups, repair and tests.

## What was built

| need | how | what it costs |
| --- | --- | --- |
| Names, types, defaults | A `Declaration` lies over the stored columns, and the binder computes one from the other. Renames and drops change only that. | `numeric`, `interval`, `bytea` and arrays are stored as text. A dropped column keeps its room. |
| A key without a time | The key is the tags, and the time is a hidden constant. | A row is a series, so about a million rows. |
| No key | A hidden writer and row number are the key, and a retry sends the same. | A client's own resend repeats rows. |
| Views | Entries of the catalog without windows, bound in place. So they have snapshots, backups and the trash, and cached plans see through them. | |
| Definitions in a transaction, temporary tables | The unseen, leased tables that restores already had. `COMMIT` is one command of the catalog. | Rows written to an older table are still not rolled back. |
| `UPDATE`, `DELETE` by value | A query for the keys, and then an ordinary write that carries the stamp which it read at. | It is atomic only in each partition, like any write. |

## The guard of an update

Rows lose their own stamps when they are merged, so a replica cannot ask when one was written. It compares the digest of the rows with those keys at the stamp that was read
with their digest now. That depends only on the log, provided that the stamp is within the horizon of the write's own, so all replicas agree. A row that was changed and changed back
passes, which is harmless. Locks were not considered for long: they would need a holder, a lease, and a check on the path of every write.

A row that is deleted by value is marked as replaced, with nothing in its place. Summaries, tiles and backups already allowed for replaced rows. The differential test draws both statements.

## Gaps

The usual plan joins a series of buckets to the distinct keys and to the groups, which computes the groups twice. Here a window gives each group its neighbours, and the group is
unnested into the empty buckets beside it. What lies below is a plain `time_bucket`, which the store answers from its tiles.

A time-weighted mean or a counter depends on neighbouring rows, so its partial states can be merged only if they cover times that do not interleave. A group of several series
breaks that. They therefore keep their points. Making them incremental needs states for each series in the store's tiles, and has not been done.
