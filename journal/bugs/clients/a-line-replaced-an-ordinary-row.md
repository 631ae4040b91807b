# A line replaced an ordinary table's row, where SQL gets `23505`

**Found by** a reading of the manual.

**How it showed.** `assets,turbine=T1 kw=3000i` changed the row that an `INSERT` would have been refused for.

**Cause.** An ordinary table has no `on_duplicate`, and the field's unused default is `replace`.

**Fix.** Lines go by `match` there, so that a resend still succeeds. A request can ask for `on_duplicate=replace`, as a `COPY` can.

**Test.** `test_a_line_changes_a_row_of_an_ordinary_table_only_if_it_asks_to` in tests/writes/test_conversions.py.
