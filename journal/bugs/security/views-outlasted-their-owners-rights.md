# Views gave rows that their owners could not read

**Found by** independent tests of teams and of the operator's tools, on 0.3.0.

**How it showed.** Each of these gave rows after a `REVOKE`, or rows from before a `GRANT`:

- a temporary view that had been replaced;
- a temporary view, at a snapshot from before the grant of its table;
- an admin's view of a user's view;
- a view whose owner had been dropped while it was in the trash, or had another id after a restore.

**Cause.** The set of views whose owners had lost a table was predicted from the committed catalog. The binder bound
the connection's own definitions, and trusted all their sources. The prediction ignored snapshots, stopped at an admin's
view, and passed over an owner that it could not find.

**Fix.** `Clearance::check_may_read` follows the definitions that the binder binds, and holds each source against the
view's owner at the query's snapshot. An owner who is gone reads nothing. Cached plans repeat the check.
[The decision](../../one-check-of-rights.md) has the design.

Reading the code showed one more: a view that was replaced by the same text, which now meant another table, stayed open at
earlier snapshots. The check now compares the tables too.

**Tests.** `no_history_of_rights_gives_more_than_the_model_does` in `crates/cluster/src/rights/model.rs`, and in
`tests/rights/test_withdrawals.py`: `test_a_revoke_closes_every_view_whose_owner_has_lost_the_table`,
`test_no_view_opens_a_snapshot_from_before_the_grant_of_its_table` and `test_a_view_whose_owner_is_gone_reads_nothing_until_it_has_another`.
