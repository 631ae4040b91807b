# A commit dropped a user who owned a view

**Found by** an independent test of teams, on 0.3.0.

**How it showed.** `BEGIN; DROP USER ada`, a new view of hers elsewhere, and `COMMIT` all succeeded.

**Cause.** Ownership was checked only as the statement ran.

**Fix.** The catalog's leader has the catalog before and after each change. `check_references` refuses one that leaves
an owner or a team newly missing, in whichever order the two statements came.

**Test.** `test_no_commit_leaves_a_table_to_a_user_who_is_gone` in `tests/rights/test_withdrawals.py`.
