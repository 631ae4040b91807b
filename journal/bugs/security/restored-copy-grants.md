# A restored copy of a materialized view went by the live one's grants

**Found by** an independent test of rights.

**How it showed.** A user who was granted the view read the copy that a refresh had put in the trash.

**Cause.** All copies with one first id had the rights of the last.

**Fix.** A live table goes by its own rights. A restored copy gets a first id of its own, and no grant that was revoked since. Until format 17 it cannot be restored.

**Test.** `test_a_restored_copy_of_a_materialized_view_has_grants_of_its_own` in `tests/rights/test_hidden_rows.py`.
