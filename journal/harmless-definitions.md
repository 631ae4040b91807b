# Which definitions an open write survives

**The problem.** PostgreSQL makes `ALTER TABLE` wait for every open write. Here it waits for a second, since one idle client must not stop a fleet's new fields. So the write carries a *premise*, and its commit decides.
The premise listed two harmful changes, and [five others lost values](bugs/transactions/premises-named-what-is-harmful.md).

**The rule.** A change is harmless if the outcome is as if the write had come first, which is PostgreSQL's order. Such changes can follow one another in any number, so a premise can move up to any stamp at which it holds.
`Table::check_takes_rows_of` takes a table and its declaration apart without `..`, and says of each field why it cannot matter.

| option | outcome |
| --- | --- |
| Fail on any change | Collectors add fields and tags all the time, so long transactions would never commit. |
| Compare the definitions at the two ends | It misses `ADD c DEFAULT 7` with `DROP DEFAULT`, which filled all rows but ours. |
| Keep the definition in the premise | That needs no history, but has the same gap. It would also add up to hundreds of columns to each write's message, in a new protocol. |
| Compare the ends, and read the differences between them | **Chosen.** The catalog keeps those differences anyway, and a write that no definition has overtaken still costs one comparison of stamps. |

**`on_duplicate` has no history.** A former declaration does not store it, so a change of it leaves a difference that is empty. That counts as a change which may be harmful, unless the table now replaces duplicates. A new field would have protected nobody until `FINISH UPGRADE`.

**Past the horizon** a premise fails, unless no definition at all has changed since. One that has failed stays at its stamp, so its failure sticks without further state.
A serializable read does not move up, since a transaction that has only read has no coordinator. It can thus get a needless `40001` after 15 minutes, when its queries already get `72000`.

**Only leaders test premises.** They were tested in `Catalog::apply`, where a stricter rule would make a replay refuse what had been committed. The new rule refuses all that the old one did, so a follower of the previous release accepts whatever a new leader logs.

**A query tests them at its own snapshot.** Testing them as the parts are staged would leave a gap before the snapshot, in which a change of type still shows nulls.

**Other readers of the history.** Queries, held snapshots and backups get their stamp through `pinned_stamp`, which refuses one below the horizon, or read it from the catalog that came with it. So does a long `COPY`, which compares its own copy of the definition with each new one.
Aggregates' holdings and the replicas' guards have their own tests of the horizon. The premise was the only reader that kept a stamp and took a later catalog unchecked.
