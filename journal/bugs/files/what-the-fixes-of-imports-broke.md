# Fixes of imports and migrations broke other files

An independent test of the operator's tools compared those fixes with 0.2.0.

- Once an empty line was a lone column's null, CR CR LF added rows, and a last empty line stood in for the footer. Neither is a row now. `test_a_lone_column_gains_no_row_from_the_ends_of_its_lines` shows it.
- A Parquet text of only nulls went into the key. `test_create_puts_no_column_of_nulls_in_the_key` shows it.
- `migrate` dropped the precision of times outside the key. It also overwrote a client's value if the client had changed the time that the ranges went by, so they now go only by a time in the key. Neither has a test.
