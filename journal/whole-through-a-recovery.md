# Keeping every transaction whole through a forced recovery

**The problem.** Each partition loses its own last writes in a forced recovery. The catalog counted on commits that updated, deleted or defined, and let a table keep a part of one that only added rows.
But an order without its lines is as wrong as half a transfer, and "only added" [was guessed wrongly](bugs/recovery/torn-inserts-and-buckets.md) twice.

| option | outcome |
| --- | --- |
| Take the surviving shares out again | It destroys rows that may be the only copy, and later writes may rest on them. Replicas also forget their history after 15 minutes. |
| Mark upserts as rewriting | It leaves inserts torn, and the next kind of write would be missed again. |
| Refuse a table that lacks any share | It refuses tables that have lost a transaction entirely, which is allowed. |
| Refuse it only if something else of that commit may survive | **Chosen.** |

**How it is decided.** The catalog keeps each partition's last commit that had several shares or a definition. Each replica keeps, for each table, the last such commit that it has published and that names the table.
A partition is short if it lacks its last commit, and either some replica has a later commit of its table than the partition's last write, or a later one made definitions. No list of commits is needed, so copies may be any time apart.

It errs only towards refusing. The surviving commit may be another than the lost one. A commit that the catalog itself has lost marks all partitions of its tables.

The first version took any later definition for a part of the commit. It refused a table that had lost every row, so the catalog now notes each table's last commit that defines.

A refresh is not counted, since a recovery has live buckets computed again. Nor is a temporary table's share, whose id would otherwise stay in a lasting partition's manifest for ever.

**What it costs.**

- After a restore from copies of different times, a table whose writers span partitions now answers `55000` until the operator runs the command that the error names. A fleet whose batches span shards or windows nearly always has one such commit. The command keeps every row, and writes go on meanwhile. Backups and the table's aggregates wait for it.
- `recover --lost` with a survivor that lacks such a commit needs a new epoch, so all nodes restart. Before, only a missed update did that.
- A commit of inserts now names its tables in each partition's log, at a few bytes each, and the catalog keeps one stamp for each such partition. Plain writes are unchanged. This was counted, and not timed.

Inserts and upserts are counted as soon as their coordinator runs this release, since it only sets a flag that the previous one knows. Aggregates wait for `FINISH UPGRADE`.
