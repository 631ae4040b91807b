# Flight SQL rounded exact numerics that it took for quotients

**Found by** an independent test of clients.

**How it showed.** 1234567890.123456789012 arrived as 1234567890.1234567, with no `22003`, from a materialized view of its sum, and from `sum(CASE WHEN days / 7 = 2 THEN amount END)`.

**Cause.** A numeric may go as a rounded double if it [comes of a quotient](flight-refused-ordinary-numerics.md). Every column of a materialized view was presumed to, and so was any expression with a `/` anywhere in it.

**Fix.** Only the parts that give an expression its value count, and no condition, key or division of integers. The binder binds a materialized view's query to learn of its columns, as it did for its doubles. So nothing new is stored, and old views gain too. One that has lost its tables counts as exact, and its quotients need a cast.

**Open.** A column that mixes quotients and exact values, as by `UNION ALL`, counts as a quotient. Refusing it would refuse `CASE WHEN n > 0 THEN total / n ELSE total END`.

**Test.** `test_flight_rounds_no_exact_numeric_for_a_quotient_that_only_chooses_it`.
