# A field with a long name replaced the value of another

Found by an independent test of the clients. Both names had the same first 63 bytes.

**Cause.** Names are cut, as in SQL, but to a collector these are two fields. The same held for measurements. `INSERT`, `COPY` and Flight SQL already refuse two names for one column.

**Fix.** A line with a cut name may change no stored value, and one request may use only one name for a table or a column. Refusing all such lines would have stopped those who declared the long name in SQL.

That left such fields in one column, where the name of just 63 bytes still replaced a value. So the catalog now notes a hash of the first whole name, and the others are refused.

**Tests.** `test_a_line_with_a_name_that_is_cut_changes_no_other_lines_value`, and the one after it.
