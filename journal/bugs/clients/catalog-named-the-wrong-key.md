# After a change of type, the catalog named the wrong key

**Found by** an independent test of a data engineer's tools.

**How it showed.** `pg_index` and `pg_constraint` named `(time, kw)` for `(time, turbine)`. SQLAlchemy reflected that, and deleted three turbines' rows for one.

**Cause.** A converted column is stored last and shown in its old place. `attnum` went by the shown order, and the key's numbers by the stored one.

**Fix.** The key's numbers are places in `Table::shown_columns`. Nothing else in the catalog counts stored positions.

**Test.** `test_all_views_of_the_catalog_name_the_key_after_each_change`.
