# A grant opened earlier snapshots, and a cached plan undid a REVOKE

**Found by** an independent test of rights.

**How it showed.** A user pinned a snapshot from before a view was narrowed and granted. Another read a revoked table by the plan of its namesake.

**Cause.** Grants came from the newest catalog and definitions from the snapshot, and grants were checked only as a plan was made.

**Fix.** A table must be granted at the snapshot and now, and a view must have the same query. Each use of a cached plan checks that. A stale read takes a new snapshot, and a pin gets `42501`.

**Test.** `test_a_grant_opens_no_earlier_snapshot` and `test_a_cached_plan_needs_the_grant_of_the_table_that_it_reads` in `tests/rights/test_hidden_rows.py`.
