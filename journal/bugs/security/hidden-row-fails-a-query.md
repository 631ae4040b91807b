# A row that a view hides could fail a query

**Found by** an independent test of rights.

**How it showed.** `WHERE k::int > 0` on a granted view failed for another firm's key. Such a failure lets a user probe hidden values one guess at a time.

**Cause.** A view is planned in place, so the user's condition could run before the view's.

**Fix.** If a user reaches a table only through a view, the plan has barriers that stop any condition with a call. Comparisons pass, and so do the view's own calls on times, so that a chart's range still picks its partitions. Such a user's `lower(site) = 'x'` no longer narrows the scan. A `LIMIT` as the barrier would have stopped every condition.

**Review.** An independent test passed the first barrier with `pay <= 899 OR 1 / 0 = 1`, and found `= ANY ($1)` held back and so up to 300 times slower. Both are mended, and so are [patterns](../queries/patterns-held-at-a-barrier.md).

**Test.** `tests/rights/test_view_barriers.py`.
