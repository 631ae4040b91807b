# One fraction stopped all collectors of its table

**Found by** an independent test of collectors.

**How it showed.** While an open transaction had one row locked, `kw=7.5` for a `bigint` made 15 of another collector's 17 requests time out. Widenings at the same time picked one interim name, and the losers' lines were dropped. A widening that succeeded outdated all the table's expired windows.

**Cause.** The `ALTER TABLE` held back writers first, and then its `UPDATE` waited for the row. Nothing kept two widenings apart.

**Fix.** A line's widening first takes the lock on all rows, and gives up after a second. Only then does it hold writers back or use up a column, and that lock lets one run at a time. If it fails, the request's other lines are saved and it gets 503. It still outdates expired windows, since [to refuse the line was worse](fixes-for-collectors-refused-good-lines.md).

**Test.** `test_a_fraction_that_meets_a_lock_holds_up_nobody_else_and_its_resend_duplicates_nothing` and `test_collectors_that_send_their_first_fractions_at_once_lose_none`.
