# Another client's comment undid a transaction's own ALTER

**Found by** an independent test of tables.

**How it showed.** In `REPEATABLE READ`, a replaced column went back to its old values.

**Cause.** The transaction's edits were laid over later declarations, and its snapshot then chose the one from before both.

**Fix.** The table and its views are first set back to the snapshot.

**Test.** `test_a_repeatable_read_keeps_its_own_alterations` in `tests/definitions/test_racing_definitions.py`.
