# A field with a long name replaced the value of another

Found by an independent test of the clients. Both names had the same first 63 bytes.

**Cause.** Names are cut, as in SQL, but to a collector these are two fields. The same held for measurements. `INSERT`, `COPY` and Flight SQL already refuse two names for one column.

**Fix.** A line with a cut name may change no stored value, and one request may use only one name for a table or a column. Refusing all such lines would have stopped those who declared the long name in SQL.

**Left open.** Such fields still share a column, and the name of just 63 bytes still replaces a value. Telling them apart takes the whole name in the catalog.

**Test.** `test_a_line_with_a_name_that_is_cut_changes_no_other_lines_value`, and the expected failure `test_a_field_of_63_bytes_replaces_no_value_of_a_longer_one`.
