# Expressions of a timestamp and of a timestamptz were taken for one

**Found by** an independent test of the clients.

**How it showed.** Two sums of a constant and an interval gave the same hour in Berlin.

**Cause.** DataFusion compares constants without their zones, and computes equal expressions once.

**Fix, in part.** A function that takes a `timestamp` differs from its twin. `CASE` and functions of any type have no such signature, and stay open. A second test showed that for `concat`, `format`, `lag` and a window's `max`. A mark on the constant would be lost when it is folded.

**Test.** `test_times_with_and_without_a_zone_are_computed_apart`, whose last cases are expected to fail.
