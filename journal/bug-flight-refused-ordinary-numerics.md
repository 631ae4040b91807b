# Flight SQL refused ordinary numerics

**Found by** an independent test of the fixes of values.

**How it showed.** A stored quotient, `n * 1.19 * 0.453592`, and `n > ?` with the double 0.1 + 0.2 got `22003`.

**Cause.** [The check for lost digits](bug-flight-numerics.md) took every digit for one that somebody had chosen.

**Fix.** Over six decimals are rounded in a sum or a product, unless it is of a column that is declared wider than a double, and in a value as long as a division makes it. A parameter that is not stored as it is passes if its double holds six decimals. The price is that a chosen value of just such a shape is rounded, as in 0.2.0.

**Test.** `test_flight_reads_stored_quotients_and_long_products` and `test_flight_jdbc_compares_with_what_was_set_or_is_refused` in tests/test_conversions.py.
