# A refused line gave a new field its type

**Found by** an independent test of the clients.

**How it showed.** A boolean from a clock that was decades ahead made the column, which then refused the good lines.

**Cause.** A line's time was checked only against a table that existed.

**Fix.** It is checked against the times that a new table would take.

**Test.** `test_a_line_whose_time_is_refused_gives_no_new_field_its_type` in tests/writes/test_conversions.py.
