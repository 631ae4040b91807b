# A byte order mark made another table

**Found by** an independent test of the clients.

**How it showed.** The first line of a file went to a new table, whose name began with the mark.

**Cause.** The parser took it for a part of the measurement.

**Fix.** It is skipped at the start of any line.

**Test.** `test_a_byte_order_mark_is_no_part_of_a_measurement` in tests/writes/test_conversions.py.
