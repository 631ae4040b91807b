# An aggregate from before the upgrade refuses its table's first column names

**Found by** an independent test of the fixes for restored aggregates.

**How it showed.** A column that an aggregate read was renamed before `FINISH UPGRADE`. On a table that was made anew by the first definition, restoring the aggregate got `42P16`.

**Cause.** It goes by its columns' latest names, as one of format 17 does.

**Open.** Going by the first names sums the wrong column where a name has been used again. The refusal loses nothing, and a rename of the new table's column ends it.

**Test.** `test_an_aggregate_of_the_previous_format_follows_a_new_table_with_the_names_from_before_a_rename` is expected to fail.

**Ended in format 18** by [the frozen trash and views by id](../../frozen-trash.md): no column is matched by its name any more. `COMPUTE FROM` takes a query that names them (`test_the_query_names_the_table_and_its_columns`).
