# Keeping groups through a deletion

## The problem

An aggregate's statistics outlive their raw rows, so nothing can compute them again. [The first design](frozen-trash.md#start_offset) lost them in ten ways, none of which needed a fault. They had three causes:

- A deletion kept the buckets of its condition's range of time, which it planned a second time. It passed over any that it could not store, and succeeded.
- A kept bucket ignored later rows, for all series.
- Kept and final were two states, and several things turned either back into a live bucket.

## What is kept

| option | why not |
| --- | --- |
| Whole buckets, which refuse writes | Thinning one sensor would stop the backfills of all others. |
| The aggregate's partial states for the deleted rows, merged with what is computed later | It would refuse nothing. But only final values are stored, and `percentile_cont` or `count(DISTINCT)` have no small state. |
| A mark in each stored row of the aggregate | It is exact at any size. But each write of an old raw row would have to read the aggregate, and existing aggregates have no such column. |
| **Sets of groups in the catalog, each with its buckets** | |

A set has some values for each of some keys, like a row policy's box. So a write is judged by its own keys, and a nightly thinning only adds time to the set that it named before.
The keys are the aggregate's columns, and not the raw table's, so a set outlives a change of the table. Only keys that are tags are used so far: an `UPDATE` carries no others.

The catalog must stay small, so a statement may keep more than it must. That costs refusals, and never a row. It names up to 32 groups exactly, and otherwise all combinations of their values.
If that does not fit, it gives up the key with the most values, which leaves the sensor and loses the turbines. Half of the room is saved for such coarse sets, or a fleet that changes every night would fill it in weeks.

**A job copies the kept rows.** To delete only the others would take the complement of a union of boxes. To delete the bucket and write it whole needs one more query, and its guard already fails if a client corrects a row meanwhile.

## Where a deletion's groups come from

| option | why not |
| --- | --- |
| The deletion's footprints, checked by the catalog's leader | They have times and no tags, and are wider than the rows. |
| A second query at the same snapshot | A condition with `random()` would give other rows. |
| **The keys that the statement really deletes** | |

A deletion that keeps anything is always guarded, and up to 100,000 rows it goes by keys anyway. A larger one has no list, and keeps what its logged `Deletion` covers.

## Races

A commit's record is encoded by position, so it could get no new field. `Footprint::read` was unused for raw tables. It now says up to which stamp the rows were judged.
The commit fails if anything was frozen at their times since, or if a deletion is older than a policy. A plain write needs no such stamp: its partition's leader has the keys.

The transaction's first stamp was tried on paper first. A statement that is judged again keeps that stamp, so it would have failed every time.

## Changes of stored rows

With local days, the oldest window always has rows of a final bucket, so any refusal there blocks `ALTER TABLE`. An update of columns that the aggregate does not read is let through.
A renamed turbine is harder. Its rows leave a kept group, which goes on counting them, and would count again under the new name. So the rename keeps the new groups too, in just those buckets.

## `drop_chunks`

It could have outdated its windows, which needs no new state. But then `RESTORE WINDOWS` would refuse them, and no age would purge them. So they are expired windows with a mark, which the retention ignores. A new row for their time outdates them.

An emptied window is dropped only when a write lacks room. To do it with each deletion would race with the writers of the same window, for no gain. Its partitions are closed before they are counted, so the seal's own rule tells of any later write.

## Wrong guesses

- At first only an *outdated* bucket in the aggregate's trash stopped a deletion. The model failed at seed 5: a job that loses its window leaves the bucket *open*, with old rows that return. A deletion now goes by the same test as expiry.
- A failing bucket was to be let go if the deletion cured it. A thinning of everything cures it too. Each deleted row must now fail the query alone.
- Buckets that format 18 kept needlessly were to be released if their stored rows equal the computed ones. That proves too little (a mean can stay equal), and a deletion could slip between the comparison and the release. They stay kept.

## Costs

None of these was measured. A table without aggregates pays nothing.

- Under a policy, a deletion by keys is always staged, and never one plain write.
- A thinned bucket is stored twice: before the deletion, and five minutes after it. In between, queries compute its other groups row by row.
- A write that falls in a bucket with kept groups has its keys decoded once more.
- `DROP TABLE ... CASCADE` may take up to 20 s longer for each aggregate.

## What an independent test of the fix found

| what | cause | fix and test |
| --- | --- | --- |
| A pinned snapshot lost its kept groups. | They were forgotten as soon as their windows were gone for good, and an earlier snapshot then computed the bucket from the thinned rows. The model never outdated a window. | They stay until no snapshot can see the bucket live. `a_snapshot_has_its_kept_groups_after_their_windows_have_gone_for_good` |
| Deleting one row emptied a group that was past the aggregate's retention. | It was kept although it was never stored. | Such a bucket follows its rows. `test_a_bucket_past_the_aggregates_retention_that_was_never_stored_follows_its_rows` |
| A healthy row was deleted unkept beside a faulty one. | The query was tried on the row's time and group, which may have several series. | It is tried on the row alone. `test_a_healthy_row_is_not_lost_for_a_faulty_one_of_its_group_and_time` |
| One failing bucket made a drop store none after it. | The first error ended the storing. | A failing time is halved down to single buckets. `test_a_drop_stores_all_but_the_failing_buckets` |
| Thinning a series that the aggregate's `WHERE` leaves out froze its groups. | Keys do not say whether a row counts. | The query is first run on the deleted series. `test_thinning_a_series_that_the_aggregate_ignores_keeps_nothing` |
| A commit into a dropped window was told that its rows were past the retention. | Only expiry used to end a window. | It gets `40001`. `test_a_transaction_whose_window_is_dropped_meanwhile_can_run_again` |
| With local days, `drop_chunks` and a deletion in one transaction lost a whole bucket. | The commit's own rows reopened the bucket that straddles the last dropped window. It became final without being held. The model had each in a commit of its own. | The drop holds its buckets again. `test_one_transaction_drops_windows_and_thins_the_local_day_that_reaches_beyond_them` |

The extended model then failed in 3 of 2,000 seeds. A final bucket past both retentions was forgotten without a trace, and an earlier snapshot computed it from its last window. The holdings now keep their former state for that too.
