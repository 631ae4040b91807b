# A deletion missed the windows that came back while it ran

**Found by** an independent test of clients' records.

**How it showed.** A `DELETE` of a series and a longer retention both succeeded, and the series had its old rows.

**Cause.** The first step took the windows that were live at its snapshot, and the second those that were in the trash later.

**Fix.** The second also takes those that have come back since that snapshot. A deletion that waits for its commit gets `40001` instead, since it could take rows that its transaction has written since.

**Test.** `test_a_deleted_series_stays_away_although_the_retention_is_raised_meanwhile`.
