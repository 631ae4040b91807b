# Stored rows outlasted the check of their sources

**Found by** an independent test of the fixes of rights. 0.3.0 has all three.

**How it showed.**
1. An admin refreshed its materialized view through a user's view, after that user had lost the table. The user replaced the view by a constant, and read the new rows.
2. The user had that view read `system.queries`, and the admin's refresh stored everyone's statements.
3. An aggregate's owner lost its table. Once that was dropped and the aggregate restored, the owner read the later buckets.

**Cause.** Stored rows were judged only as they were read, by the sources that their view had by then. A role skipped the walk of owners, also in a refresh.

**Fix.** The clearance of a query that fills a materialized view is marked `for_storing`. The binder then walks the owners whatever the role,
and refuses a `system` or catalog table beneath another user's view. It does so at the query's own snapshot, so no replacement can slip in after the check.
Rows from before a `REVOKE` stay in the view until its next refresh, as in PostgreSQL.

An aggregate's buckets must be stored whatever its owner may read, or raw rows could not expire. Judging it by the table in the trash would end with the purge.
So the catalog locks it as it is parted from a table that its owner may not read. That begins with format 20.

**Tests.** In `tests/rights/test_withdrawals.py`: `test_no_rows_are_stored_through_a_view_whose_owner_has_lost_the_table`,
`test_a_view_beneath_a_materialized_one_gets_nothing_of_its_refresher` and `test_an_aggregate_returns_without_its_table_only_to_an_owner_who_could_read_that`.
