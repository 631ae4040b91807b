# A text column refused floats, times and booleans

**Found by** an independent test of the clients.

**How it showed.** `now()` for a `text` column got `22000`. The column type `float8 ARRAY` got `42601`.

**Cause.** Only columns that are not stored as they are went through PostgreSQL's assignment. The parser knew only brackets.

**Fix.** Text columns go through it too, and `ARRAY` is read.

**Test.** `test_a_parameter_of_another_type_is_stored_as_in_postgres` in tests/writes/test_conversions.py.
