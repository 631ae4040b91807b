# A restored aggregate summed another column

**Found by** an independent test of aggregates.

**How it showed.** In a table that was made anew, two columns had exchanged names. `RESTORE TABLE` of the aggregate passed, and it read the wrong one.

**Cause.** The aggregate noted the new table's names in the same change, so the check compared them with themselves.

**Fix.** It notes them only once it follows that table. The restore gets `42P16`.

**Test.** `test_an_aggregate_is_not_restored_onto_a_new_table_whose_columns_have_exchanged_names`.
