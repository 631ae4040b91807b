# Some spellings of a time merged two readings, or lost an offset

**Found by** an independent test of the clients.

**How it showed.** Times 200 ns apart made one row if they came as `timestamp` parameters, with a cast, through `EXECUTE`, or as a second time in the key. A `timestamptz` with nanoseconds lost its offset in a `timestamp` or a `date`.

**Cause.** Only a `timestamptz` parameter kept its nanoseconds, and did so by staying text, which its column then read as its own type.

**Fix.** A parameter keeps its type, in nanoseconds. An expression has those of its literal or parameter, if its result is their rounding. Those of other times in the key count too, except in line protocol's tags.

**Test.** `test_no_spelling_of_a_time_merges_two_readings_in_a_microsecond` in tests/writes/test_conversions.py, and the two after it.
