# A RANGE frame whose end overflowed took in the nulls

**How it showed.** `RANGE BETWEEN CURRENT ROW AND 9223372036854775807 FOLLOWING` counted the rows whose key is null. So
did small offsets from keys near the ends of `bigint`.

**Cause.** DataFusion takes an end that overflows for the end of the partition, where the nulls are.

**Fix.** An integer key and its offsets are widened to 128 bits, in which they cannot overflow.

**Test.** `a_range_of_integers_never_reaches_the_nulls` in `tests/queries/test_optimiser.py`.

**Cost.** Such windows sort by a wider key, with the general sort.

The same happened to infinite times. A frame with an interval over one is now refused with `0A000`, unless its key is
made of a table's own time, which is never infinite. `test_a_range_over_infinite_times_is_refused` shows that.

**Review.** An independent review tried frames over `smallint`, over doubles with infinities and NaN, and over times with
long offsets. An offset of 270,000 years from a `timestamp` or a `date` passed the end of Arrow's calendar, and took in the
nulls. Offsets of over 10,000 years are now refused (`test_a_range_that_would_pass_the_end_of_the_calendar_is_refused`).
