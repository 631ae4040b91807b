# Expressions of a timestamp and of a timestamptz were taken for one

**Found by** an independent test of the clients.

**How it showed.** Two sums of a constant and an interval gave the same hour in Berlin.

**Cause.** DataFusion compares constants without their zones, and computes equal expressions once.

**Fix.** A mark on the constant would be lost when it is folded, so what takes the constant differs instead. A call with a `timestamp` argument differs from its twin, also if the function takes any type, and a `CASE` of `timestamp`s chooses among their microseconds. In the binder a bare constant has a cast around it. The optimiser shares no calls of an aggregate that has such twins.

**Test.** `test_times_with_and_without_a_zone_are_computed_apart`, and its neighbour for groups.
