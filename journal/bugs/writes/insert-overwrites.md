# INSERT alone overwrote a reading

**Found by** an independent test of rights.

**How it showed.** A user with only `INSERT` turned a stored 7 into null.

**Cause.** In a table of readings every write replaces, and only `INSERT` was asked for.

**Fix.** Rows that their user may not update are marked as rounded ones are, so the replicas refuse those that would change a value. Sending a row again works, and so does filling in a null, as collectors do when they send fields apart. It needs no new format.

**Test.** The first two in `tests/rights/test_write_rights.py`.
