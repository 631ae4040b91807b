# A grant on one column lifted a view's guards

**Found by** an independent test of teams, on 0.3.0.

**How it showed.** A user had a view of its own firm's rows, and `SELECT (name)` on the table. `WHERE note::int > 0` on
the view failed, and quoted another firm's `note`.

**Cause.** `is_granted` was true for any one column. It decides whether a view gets its barrier, and whether errors keep
their wording. It ignored the snapshot too, so a later grant lifted the barrier from rows that were deleted before it.

**Fix.** It means every column, at the query's snapshot. A scan does not know whether a view has led to it. So errors
lose their wording, and `EXPLAIN` is refused, for a partly granted table that lies behind one of the user's views.
A user who has only grants on columns keeps both.

**Tests.** `test_a_grant_on_one_column_lifts_no_guard_of_a_view` and `test_no_view_opens_a_snapshot_from_before_the_grant_of_its_table`
in `tests/rights/test_withdrawals.py`, and the model in `crates/cluster/src/rights/model.rs`.
