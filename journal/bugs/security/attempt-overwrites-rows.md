# A user who may only append overwrote rows

**Found by** an independent test of rights.

**How it showed.** `COPY ... (ATTEMPT ...)` replaced others' rows of a table without a key.

**Cause.** The client's digits were the rows' hidden key, and a stored row was replaced.

**Fix.** Without `UPDATE`, a row that is sent again leaves the stored one. From format 17 the digits are hashed with the user. That caused [another bug](../upgrades/batch-across-the-upgrade.md).

**Test.** `test_an_attempt_of_a_user_who_may_only_append_changes_no_row_and_stops_no_other_user` in `tests/rights/test_hidden_rows.py`.
