# A line outside the policy got 503 for ever

**Found by** an independent test of rights.

**How it showed.** A request for two tables was saved in part, and was told to be sent again.

**Cause.** Policies were checked for all of a table's lines at once, as they were saved.

**Fix.** Each line is refused by itself, like any other bad one.

**Test.** `test_a_line_outside_the_policies_is_refused_by_itself` in `tests/rights/test_write_rights.py`.
