# A materialized view showed rows that a policy hid

**Found by** an independent test of rights.

**How it showed.** It did after a swap dropped it, after its source was replaced before its commit, and if policies began after its source was replaced.

**Cause.** It knew its tables only by name, and was locked only at two moments.

**Fix.** The catalog remembers every table that its filling query read, or that its names have led to, and locks it once one that they no longer lead to has row security. That needs format 17.

**Test.** `test_a_stored_view_is_locked_once_policies_no_longer_reach_it` in `tests/rights/test_hidden_rows.py`.
