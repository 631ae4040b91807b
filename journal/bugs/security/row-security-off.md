# row_security = off gave a part of a table

**Found by** an independent test of rights.

**How it showed.** A dump by a user with a policy was short, without an error.

**Cause.** The setting was only remembered.

**Fix.** It is a part of the connection's clearance, by which plans and results are cached too.

**Test.** `test_row_security_off_fails_a_query_that_a_policy_would_narrow` in `tests/rights/test_hidden_rows.py`.
