# Flight SQL rounded exact numerics beside quotients

**Found by** an independent test of [the fixes of numerics](flight-rounded-exact-numerics.md).

**How it showed.** `SELECT amount ... UNION ALL SELECT amount / 7` gave 9876543210.123457 for 9876543210.123456789012.

**Cause.** A column goes as doubles, and a value that this changes is refused unless the column comes of a quotient. One quotient among its branches excused them all.

**Fix.** A column is *mixed* if a long number can reach it past every step that rounds. It goes as decimals of 76 digits with a scale of 38, which hold both kinds. Other columns are as before, also `coalesce(avg(x), 0)`.

To refuse the column would refuse `CASE WHEN n > 0 THEN total / n ELSE total END`. To judge each value is impossible, since a quotient has as many digits as a long exact number.

**What the fix broke.** An independent test found that it refused a product of two quotients, whose scale is 40, and any array of a mixed column with a long quotient.
Values are now rounded to 38 places, if that keeps more digits than a double would. Arrays go as doubles again.

**What stays.** A NaN or a tiny value is refused, since the type is fixed before any row is known. `a + 1` of a mixed column, and arrays of one, still go as doubles, and so round its exact values.
To call all that is computed from one mixed would turn many more doubles into decimals, and spread those refusals. The fix stays since a silent rounding is worse than they are.

**Tests.** `test_flight_rounds_no_exact_numeric_in_a_column_that_has_a_quotient` and `test_flight_sends_long_quotients_and_arrays_of_a_column_that_has_exact_numerics_too`.
The two that follow them are expected to fail.
