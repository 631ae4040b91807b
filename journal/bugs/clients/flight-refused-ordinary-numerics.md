# Flight SQL refused ordinary numerics

**Found by** an independent test of the fixes of values.

**How it showed.** A stored quotient, `n * 1.19 * 0.453592`, and `n > ?` with the double 0.1 + 0.2 got `22003`.

**Cause.** [The check for lost digits](flight-numerics.md) took every digit for one that somebody had chosen.

**Fix, in part.** A parameter that is not stored as it is passes if its double holds six decimals. A numeric that comes of a float counts as rounded already. Other answers are still refused: a column has its Arrow type before any value is known, and decimals would break the programs that compute with its doubles. Rounding sums, products and values as long as a quotient was built and undone: an independent test showed that it rounds a stored `123456789012.12345678` without a word.

**Second fix.** `CREATE TABLE AS` notes which columns it has made of quotients. A product counts as rounded if each of its stored or written factors fits a double, so no digit that somebody chose is lost.

**Test.** `test_flight_reads_stored_quotients_and_long_products` and `test_flight_jdbc_compares_with_what_was_set_or_is_refused`.
