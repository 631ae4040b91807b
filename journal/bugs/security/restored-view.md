# A restored view read wrong columns, or a table that was never granted

**Found by** an independent test of the operator's tools, and one of rights.

**How it showed.** A restored view gave the wind for the power, summed a dropped column, and opened a new table of the old name.

**Cause.** A view knows its tables by name and their columns by position. Nothing kept those fixed while it was in the trash or in a backup.

**Fix.** `catalog/src/reunion.rs` finds where a change brings such a view together with a table. The leader refuses it if a used column is dropped or moved. A view loses its grants when another table takes the name, which an admin must then give again. Until format 17 that is refused instead.
Two other ways were weighed. A table's id does not fit in a view's stored form, and the history of names is kept for only 15 minutes.

**Test.** `test_a_view_is_not_restored_onto_a_dropped_column` and its neighbours in `tests/definitions/test_identities.py`. `test_a_restored_view_keeps_its_grants_only_with_its_own_table` in `tests/rights/test_hidden_rows.py`.
