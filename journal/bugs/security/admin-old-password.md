# A new password left a thief logged in as an admin

**Found by** an independent test of rights.

**How it showed.** A connection with the replaced password of `trefoil` dropped a table.

**Cause.** PostgreSQL connections outlived their passwords, and that user cannot be dropped or locked.

**Fix.** An admin's connections end with the password. Others' stay, as in PostgreSQL, so that a gateway's password can be changed without a gap.

**Test.** `test_a_new_password_ends_an_admins_other_connections` in `tests/rights/test_hidden_rows.py`.
