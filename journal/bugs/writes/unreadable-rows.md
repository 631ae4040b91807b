# Rows that 0.2.0 saved out of range could not be found

**Found by** an independent test of the clients.

**How it showed.** With 40000 in a `smallint[]`, every use of the column failed, also a cast to text.

**Cause.** The cast went by way of the declared type.

**Fix.** In a condition or a select list it reads the stored text.

**Test.** `test_values_that_the_previous_release_saved_out_of_range_can_be_found_and_mended` in tests/writes/test_conversions.py.
