# Buckets of under a second were wrong

**Found by** an independent test of a wind farm's dashboards.

**How it showed.** `floor(extract(epoch from time) / 0.1) * 0.1` put 600 readings at 10 Hz in 480 buckets.

**Cause.** `extract` gives a `numeric` in PostgreSQL, and a double here. In doubles, 1772323200.3 / 0.1 is just under a whole number.

**Options.** Teaching the rewrite for whole seconds this one form would have left `floor(epoch * 10) / 10`, `epoch - epoch % 0.1`, a width that is a parameter, and seconds from a subquery wrong. Making `extract` a real `numeric` would have changed the type that clients see, and slowed every dashboard.

**Fix.** The five operators on such doubles read each operand as the short decimal that it stands for, compute in integers, and round once. A whole divisor, or two whole operands, keep the plain kernel, so buckets of whole seconds have the same bits and cost as before.

**Test.** `test_buckets_of_under_a_second_each_get_their_readings`, and `EpochTrial` in the differential test.
