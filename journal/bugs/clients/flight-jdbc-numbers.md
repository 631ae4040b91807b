# JDBC by Flight SQL stored other numbers than were set

**Found by** an independent test of the clients.

**How it showed.** `setBigDecimal(12345678901.234567)` stored 12345678901.234600 in a `numeric(20, 6)`, and `setInt(70000)` stored 4464 in a `smallint`.

**Cause.** The driver converts each value to the type that the node asks for, and checks nothing. The node asked for narrow integers, and for a double in place of a numeric.

**Fix.** Narrow numbers are asked for as doubles, and narrowed by the node if that is exact. A field's metadata, which the driver sends back, says what was needed.
For a numeric, the driver's converters leave no good type: text takes only `setString`, and a decimal only a `BigDecimal` of just its scale. Either would refuse most programs.
So it stays a double, and is refused unless it settles every digit of its column. Without a scale of up to 6, it is refused if it has over 15 digits.
A longer decimal that rounds to the double of a short one, such as 1.00000000000000000001, arrives as the same bytes, and cannot be told from it.

**Test.** `test_flight_jdbc_stores_what_was_set_or_is_refused` in tests/writes/test_conversions.py.
