# Do the bugs of earlier releases stay mended?

Independent tests of 860ddf4, 9b22ba1 and 27786b8d left 387 scripts, each of which shows one bug on real processes. They are not in this repository, and the project's own tests cover the same bugs.
Transactions, the store and the scheduler were rewritten since, so all were run again on an optimised build of 736e7d9b, on a host with a load of 100 to 200.

**None showed a new loss or wrong answer. One showed a longer stall.**

| outcome | scripts |
| --- | --- |
| held as written | 367 |
| rested on a habit that was changed on purpose, and held once adapted | 11 |
| showed a known issue | 5 |
| could not be set up | 3 |
| showed a regression | 1 |

Some are races, and each ran once. A script that accepts a refusal may have passed only because its table now refuses other values for a key. That was not looked into.

## Habits that were changed on purpose

Each script was copied, changed as little as the third column says, and then held.

| the habit now | scripts | the change | the project's test |
| --- | --- | --- | --- |
| A table without options refuses other values for a key. | 3: a long `NOT IN` in a `DELETE`, a dropped long text, and a `DELETE` across a recovery | The table has `on_duplicate = 'replace'`. | `test_a_table_without_options_refuses_other_values_for_a_key`, `test_a_row_can_be_written_again_once_its_long_text_is_dropped` |
| A message is one transaction. | 1: a duplicate key in a batch | It expects no row, where it expected the two before. | `test_a_duplicate_key_in_a_batch_undoes_the_statements_before_it` |
| A restored aggregate follows no table that was made anew, and no new column. | 3 | The aggregate must list no table or keep its buckets, and give the new row after `COMPUTE FROM`. | `test_a_new_table_of_the_name_changes_no_bucket`, `test_an_aggregate_whose_column_is_dropped_keeps_its_stored_rows`, `test_a_new_table_gives_the_buckets_from_the_time_on_and_no_earlier_one` |
| A table that a recovery has left with a part of a transaction gets `55000`. | 1: a `DELETE` of four shards, and then one survivor | It runs the `--lost-partitions` command that the error names. | `test_a_survivor_answers_only_if_it_has_its_half_of_a_transfer` |
| A drain waits for a partition that has lost another voter. | 1: a receipt whose holders are drained | The table is made after the drains. | `test_a_receipt_does_not_wait_for_holders_that_were_drained_and_stopped` |
| The log is kept for a copy whose node answers. | 1: a committed floor | The copying node is paused until the log has been cut. | `test_a_copy_is_made_once_however_many_tails_of_the_log_it_outlasts`, `a_mark_gives_up_a_floor_only_if_that_is_not_known_to_be_committed` |
| A statement for several shards logs two entries in each. | 1: a power cut while the log's files are compacted | Half as many statements of twice the size, since more entries are dropped before the log moves them. | `test_a_power_cut_can_tear_only_the_last_batch_that_the_log_has_moved` |

## Known issues

A disk that goes back with its mark, survivors that reboot just after a loss, a disk that is emptied after a demotion, a monotonic clock that jumps, and a reading on a whole microsecond.

## Not set up

- A column that only a survivor's log knows. Every node now saves a new column first (`test_every_node_has_saved_a_new_column_before_rows_can_have_it`), as it did in 72c7a752.
- A restore before `FINISH UPGRADE`. It needs a program that acts as its own successor, which 694bdd32 removed. **So nothing tests a rolling upgrade to the next format,** nor that refusal, until there is such a format.
- A table of 9b22ba1 that is called `pg_stat_activity`. That program was not built. `test_the_catalog_hides_no_table_that_format_12_could_name` makes such a table with this release.

A second reader found four adaptations that may be weaker than their stories, and none was shown to fail on a release with the bug. The one of aggregates computes buckets again before the query that showed the dropped column.
The one of repairs creates its table after the restart. The one of operating gives up the lost partitions first, which may remove the trigger. The one of connectors asks for a `23505` that its control should not get.

## The regression: a leader whose links drop large packets

Three nodes each have a client that sends 3,000 rows to six shards, again and again. The links of the catalog's leader then drop every packet of over 1,400 bytes, for about 3 s, and 2 s later the next leader's do.
These are the longest stalls of the other nodes' writes in eight such rounds, on eight cores of their own:

| | seconds |
| --- | --- |
| 72c7a752 | 1.0, 1.0, 0.4, 0.4, 0.4, 0.4, 0.4, 0.4 |
| 736e7d9b | 2.6, 2.6, 3.4, 2.7, 3.7, 3.8, 3.8, 3.8 |

The first guess was the crowded host, and it was wrong. The logs show two ways in which such a leader is replaced:

- **If it has an entry on its way,** the log reports a stall, and its followers depose it in 0.4 s. 72c7a752 went this way, and warned of no echo in the rounds that were read. So did two rounds of a further run of 736e7d9b.
- **Otherwise only echoes show the fault.** Their verdict came after 1.7 to 1.9 s, and the stuck write was answered 0.7 to 0.9 s after the election. `net/slow_links.rs` mostly gave its verdict after 0.7 s, but the partitions' leads did not move until the echoes'.

Three things are likely, and none was proved. Such a statement is now a transaction, so the leader's own client is seldom in the middle of an entry. The two checks share a lock for each peer, which delays the echoes.
And the leader of the round before counts as choked for some seconds more, so it neither inherits a lead nor helps to depose.

Through relays, which leave a choked connection dead for good, twelve rounds without a pause took 1.1 to 4.9 s ten times, and 24 and 27 s twice. Those two were not traced.

**It is not mended.** It is a known issue, with a test that is expected to fail. The first things to try are a lock of its own for `time_link`, and letting a choked member grant a pre-vote against a leader that is choked too.
