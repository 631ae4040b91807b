# Flight SQL's JDBC driver rounds a long decimal unseen

**Found by** an independent test of the clients.

**How it showed.** 1.00000000000000000001 is stored as 1.

**Cause.** The driver converts a parameter to the type that it is asked for, and sends the same double as for 1.

**Why it stays.** Only that type is the node's to choose. The binder of driver 18.3 was run with each:

| asked for | 1.00000000000000000001 | the decimal 1.5 | the double 1.5 | the long 7 |
| --- | --- | --- | --- | --- |
| a double | 1 | 1.5 | 1.5 | 7 |
| a `bigint` | 1 | 1 | 1 | 7 |
| a decimal with a scale of 20 | exact | throws | throws | throws |
| text, bytes, a wide decimal, a union, null | throws | throws | throws | throws |

So the only type that keeps the digits refuses every ordinary number

**Test.** `test_flight_jdbc_rounds_no_long_decimal_to_a_short_one` is expected to fail.
