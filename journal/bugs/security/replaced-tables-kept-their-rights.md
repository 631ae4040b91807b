# A replaced table or column ignored a later `REVOKE`

**Found by** an independent test of teams, on 0.3.0.

**How it showed.** After `ADD PRIMARY KEY` or `ALTER ... TYPE`, and then `REVOKE`, a user pinned an earlier snapshot and
read the rows. Reading the code showed that `RESTORE TABLE` of the old copy brought the revoked grants back too.

**Cause.** Both statements copy the rights to a new table or column, and no statement can name the old one afterwards.
Only the copies of a materialized view went by their successor.

**Fix.** `Catalog::successors` finds what has replaced any table, and its rights bind the old one too. Grants on columns
are compared by *place*, which a change of type keeps. `RESTORE TABLE` revokes whatever the successor has lost.
Nothing new is stored, so this holds for what 0.3.0 has replaced, and before `FINISH UPGRADE`.

**Tests.** `test_what_has_been_replaced_goes_by_its_successors_rights` and
`test_a_table_from_before_its_key_returns_from_the_trash_without_what_was_revoked_since` in `tests/rights/test_withdrawals.py`,
and the model in `crates/cluster/src/rights/model.rs`.
