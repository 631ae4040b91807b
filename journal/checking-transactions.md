# Checking transactions

**Problem.** The sixteen files that tested transactions described the imitation: what stayed after a rollback, in which order a commit saved its
tables, and when `now()` moved. They could not say whether real ones were right. The tests here were written from the design, by someone who did not
write the code, before any of it ran.

## What checks what

| option | taken | why |
| --- | --- | --- |
| Elle itself | no | It needs a JVM and Clojure in CI. The part for lists is 165 lines of Python. |
| a search for a serial order | no | It is exponential. A final list gives the order of its writers, so a cycle in a graph is enough. |
| lists, with [a checker](../tests/harness/histories.py) of our own | yes | It names the anomaly. |
| a bank | yes | Lists reach no aggregate, layout, backup or blind write. A ledger also shows which transfers a snapshot has. |
| random scripts beside PostgreSQL, with conflicts | no | Where PostgreSQL waits or fails is not always where Trefoil does, by design. Each difference would need an excuse. |
| the same without conflicts, and a table of meetings of two writers | yes | In the scripts, any `40001` is then a bug. The table runs on PostgreSQL too, so its outcomes are not guesses. |

Snapshot isolation is checked as the absence of cycles in which no two anti-dependencies are adjacent. That is one composition of two graphs and one
topological sort, and it covers G-single and long forks.

**The checker is checked twice.** It must find 21 planted anomalies, each at just the levels that forbid it. The clients must also make PostgreSQL fail
at the level above the one that it runs in. Otherwise a pass might only mean that no two transactions had met.

## What they found

On 72c7a752 every history, bank and script fails. On the first program with real transactions, the histories and the scripts found nothing in CI's runs.

| found by | what | now |
| --- | --- | --- |
| the bank, in 2 of its first 4 runs with pauses | A `READ COMMITTED` transaction had lost its locks, and another had changed its row. Its next query laid the old update over the new snapshot, and summed to 12,035 for 12,000. The commit would have failed, so the design had taken this for harmless. | Such a query gets `40001`. |
| an old test, kept | A second row with `now()` in a tag, and not in the time, replaced the first in silence. | `23505` |
| an old test, kept | `SERIALIZABLE` took its reads from a statement's words, so `s.t` and an alias counted as `public.t`. | They come from the plan. |
| an open transaction beside two emptied disks | Its commit got a needless `40001`. | It commits. |
| an old test, kept | One statement over 250 partitions escaped the limit on series, and took a node of 512 MiB to 1,416 MiB. | It gets `53200`. |
| an old test, kept | A forced recovery missed a column whose only values were in staged parts. The next new column took its place, and showed 35 old values. The first guess, a race in the test, was wrong. | The survey reads those parts. |

Once, by hand, transactions were left open for 17 minutes beside writers. Those with untouched rows committed, one whose row had been sent again got `40001`,
and the staged files of one whose node had died left the disks.

Reading the old tests gave more than running the new ones. They had recorded what a simpler design drops: that a time which is shifted from `now()` must not
replace a reading either, and that a deletion must not take a row which has got past its transaction's hold. Running the table of locks on PostgreSQL
showed that `ROLLBACK TO` and an error release locks, which the design had left out. All three were built from the start.

## Wrong guesses

- A lost lock seemed to cost only a `40001` at the commit. The histories of CI's length agreed. They show it as a fractured read,
  but only in 2 of 6 runs of 70 to 90 s in which nodes of five kept failing. The bank asks for a sum inside a transaction that has written, and so finds it far sooner.
- psycopg's "cannot exit pipeline mode while busy" looked like a broken reply to `Sync`. PostgreSQL causes the same with a deferred constraint.

## What is coarser than it was

72c7a752 ran a serializable `INSERT ... SELECT` again, to see whether another's write had changed its answer. Now any serializable write to the source conflicts.
A deletion after a lapsed hold likewise conflicts with any write to its table, and not only with those of its series. Both cost retries, and no answers.

## Not checked here

Predicates are read only in `test_serializable.py`'s fixed cases, since the lists all exist from the start. Cut links and forced recovery are left to the simulation and the fault test.

## An attempt to break them

Someone who had written none of it then tried statements by hand on three real nodes, beginning with the newest features. The first quarter of an hour found these.
Most lie where a step reads or changes what is *committed* from inside a transaction.

| what | now |
| --- | --- |
| A block corrected old rows and then thinned them. The buckets that it kept were stored from committed rows, and lacked its corrections for good. | `25001`. Storing them from the transaction's branch would need buckets that commit with it. |
| A block added an aggregate or a policy and then deleted rows. No bucket was kept, so rows and statistics both went. | `25001` |
| `refresh_continuous_aggregate` released kept buckets at once, and `ROLLBACK` did not bring them back. | `25001` in a block, as in TimescaleDB, but only if it meets kept buckets. |
| A change of type copied a column's rights and default, and so undid a `REVOKE` that committed meanwhile, in either order. | The change of type expects the table's whole definition. A stricter `Expected::Column` would have changed how old logs replay. |
| A later `USING` of one `ALTER TABLE` read a column that an earlier one had converted. | `0A000` |
| A fraction made a field a double, which then rounded long integers of the same request, of later ones, or of a commit after the survey. | Such a line is refused, and the survey is repeated once writers are held. That race has no test. |
| A second reading at `now()` replaced the first if a tag was added in between. | `23505` |

Its other finds were mended later, together with their relatives.

| what | now |
| --- | --- |
| A late row that was saved between a thinning and its commit left the kept bucket. | [The commit stores that bucket again.](frozen-trash.md#late-rows-before-the-commit) |
| A reading at `now()` replaced one that an `UPDATE` had moved there. So it did one of an `ON CONFLICT`, or of the copy that gives a table its key. | `23505`. All writes note their dated keys, and differ only in whether they are checked. |
| A new key left a hypertable's expired windows with the old copy. | `55000` while there are any. Copied rows from the trash would have shown until they expired again, and outdated ones have no place in the new table. `RESTORE WINDOWS` first has the same effect, openly. No other statement replaces a table that can have such windows. |
| `import` and `migrate` took a hypertable's time for a key. `import` counted rows as replaced, and in a repeated hour moved a second turbine's reading by an hour. | `system.tables` has `has_key`. |
| `XX000` for an aggregate of a column that was added after the snapshot. The continuous aggregate only mattered because it sent the query to a worker, whose scans were routed by the committed table. | They are routed by the table as the transaction sees it. |
| `42703` for an `UPDATE` whose snapshot lacked a tag. | `40001`. To take `''` for the tag would be wrong for rows that the transaction has since written with one. |
| A column's `REVOKE` expected the table's whole definition, and its `GRANT` nothing, so a change of type could swallow that. | Both expect just their column. |
| `USING b::date` counted as reading a column named `date`. | The binder says what it reads. |
| A block could not correct the buckets that it had just kept. | It can. |
| A block that had deleted over 100,000 of an aggregate's rows waited for its own lock when it stored buckets. | It takes no turn then. |
