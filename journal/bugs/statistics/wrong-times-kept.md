# A deletion kept other times than it deleted

**Found by** an independent test of changing definitions, and a reading of the code.

**How it showed.** A policy of one year lost six hours of statistics at each thinning. In `REPEATABLE READ`, a cutoff that another connection had changed lost half of them.

**Cause.** The policy's interval was stored as seconds, with a year of 365.25 days. The condition was planned again at a fresh snapshot, and any error of that, even overload, meant all of time.

**Fix.** The interval is stored, and subtracted by the calendar. For an older policy the latest of its possible readings counts. Groups come from the deleted keys. The time that outdates expired windows is planned at the statement's snapshot, and an error fails the statement.

**Test.** `test_a_policy_of_a_year_goes_by_the_calendar_and_a_deletion_by_its_snapshot`, `no_row_that_is_older_than_the_same_interval_in_sql_comes_after_the_start`.
