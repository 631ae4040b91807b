# Some withdrawals did not wait for a node that was cut off

**Found by** an independent test of teams, and by a check of a recorded history, on 0.3.0.

**How it showed.** `REVOKE analysts FROM ada` returned at once while a node was cut off, and that node went on serving
her stale reads. So it did after a `REVOKE` on a column, `OWNER TO`, `REASSIGN OWNED`, a replaced view and a new password.

**Cause.** `withdraws_rights` listed the changes that must outlast the lease on rights, and had an arm for the rest.
None of the changes that came with teams was added to it.

**Fix.** `crates/catalog/src/withdrawals.rs` decides each kind, and the compiler refuses an arm for the rest.
**Cost:** while a node does not answer, those statements, and new limits on a role, take 10 s.

**Tests.** `test_leaving_a_team_waits_for_a_node_that_is_cut_off` in `tests/rights/test_withdrawals.py`. The model in
`crates/cluster/src/rights/model.rs` fails for any change that takes a right and is not called a withdrawal.
