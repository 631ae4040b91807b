# A restored view mistook its own table, and a stranger

**Found by** an independent test of the clients.

**How it showed.** It kept its grants to a table that was swapped in before the upgrade, or made and moved at once, or if it was materialized. It lost them if its own table had been renamed and renamed back. It was refused if a column had ever been renamed, or although it had rows of its own.

**Cause.** Whether a table was the view's own was guessed from names and times.

**Fix.** The catalog keeps the id that each of a view's names last led to. Without one, the table counts as a stranger.

**Test.** The tests of restored views in `tests/definitions/test_identities.py` and `tests/rights/test_hidden_rows.py`.
