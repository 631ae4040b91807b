# A Parquet export to the standard output refused a quotient

**Found by** an independent test of the tools.

**How it showed.** `SELECT n / 3.0` was refused, since no double holds it.

**Cause.** An export starts over with a wider type, which a pipe does not allow.

**Fix.** An answer with a `numeric` is written to a temporary file first.

**Test.** `test_parquet_on_the_standard_output_has_every_digit_of_a_quotient` in tests/files/test_import_forms.py.
