# An upgrade hid a table called pg_stat_activity

**Found by** an independent test of upgrades.

**How it showed.** After the upgrade from format 12, its count went from 100 to 0 without an error.

**Cause.** The catalog had gained a relation of that name, and is searched first.

**Fix.** If it would hide such a table, the bare name gets `0A000`, with both spellings as a hint. Letting the table win would change the answers of 0.2.0 in silence. Other names of the catalog still win, as in PostgreSQL, since a table called `pg_type` would otherwise shut out drivers.

**Test.** `test_the_catalog_hides_no_table_that_format_12_could_name` in `tests/definitions/test_names.py`.
