# Kept buckets ignored later rows

**Found by** an independent test of changing definitions.

**How it showed.** Under a policy, a `DELETE` of one recent row by its value made the aggregate count 48 of a later backfill's 240 rows. A day that was deleted and loaded again in one transaction kept its old sums.

**Cause.** The deletion kept all old buckets that its condition's time covered, and writes passed a kept bucket by.

**Fix.** Only [the groups that lose rows](../../kept-groups.md) are kept, and a write to one is refused.

**Test.** `test_thinning_one_series_stops_only_its_own_rows_and_says_so`, `test_a_random_history_loses_no_acknowledged_row`, and the model in `catalog/src/aggregates/thinning.rs`.
