# A new policy or role opened earlier snapshots

**Found by** an independent test of the clients.

**How it showed.** Secret rows were deleted, and a user was then given a policy or a role. It pinned a snapshot from before, and read them. Also, replacing one view failed a user's running queries of other tables.

**Cause.** Only grants were dated, and their dates counted as a change of rights.

**Fix.** A snapshot at which the policies were narrower is refused. Narrowing it instead would have let caches mix the two answers. A user has the stamp of its last promotion. A running query heeds no dates.

**Test.** `test_nor_does_a_policy_or_a_role_open_an_earlier_snapshot` and `test_replacing_a_view_fails_no_query_of_another_table` in `tests/rights/test_hidden_rows.py`.
