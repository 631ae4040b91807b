# Patterns did not narrow the scan of a granted view

**Found by** an independent test of [an earlier fix](../security/hidden-row-fails-a-query.md).

**How it showed.** For a user who may read only a view, `ILIKE` and regular expressions took 50 to 300 times as long as in 0.2.0.

**Cause.** The view's barrier stopped every call, since a call may fail.

**Fix.** A match fails for every text or for none. So it passes the barrier if its pattern can be held against an empty text. A cached plan makes that trial at each run, and is not used if it fails: a malformed pattern in `n = 1 OR k ~ '('` would tell of a hidden row. `lower` is still stopped, since long texts can fail it.

**Test.** `test_a_list_of_tags_or_a_pattern_still_narrows_the_scan` in `tests/rights/test_view_barriers.py`.
