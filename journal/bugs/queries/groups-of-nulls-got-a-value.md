# `bool_and` and `bit_or` gave a value for a group of nulls

**Found by** an independent test of joins and cached plans.

**How it showed.** From 4,096 rows up, `bool_and(passed)` was true for batches that had no result, and a `DELETE` by that took their rows. A sliding `bit_xor` gave 0 for a frame of nulls. `approx_distinct` counted 1.5 and 1.50 as two.

**Cause.** All three are DataFusion's own accumulators, used against rules that it does not state.

- One takes a batch without nulls to have given a value to every group that it has been told of. `Regroup` numbered all groups first, and told it of all with each part. The generators scatter their nulls, so the first part always had one.
- `bit_xor` takes a row out by applying it again, and never forgets that it has had a value.
- `approx_distinct` hashes the stored bytes.

**Fix.** `Regroup` numbers the groups part by part, as DataFusion's operator does. The greatest number so far would not do, since keys of several columns are not numbered in the order of their rows. The three other callers tell an accumulator of a group only with its first row. A window's `bit_xor` is null unless its `count` is above zero, and `approx_distinct` gets canonical values.

Making the five functions `Fold`s would end the kind, but their states pass between nodes, so it would need a second set of names until an upgrade is finished.

**Test.** `tests/queries/test_runs_of_nulls.py`.
