# A reading on a whole microsecond replaces a rounded one

**Found by** a review of the manual.

**How it showed.** A point at 11:59:59.9999997 is stored at noon, and a later one at noon replaces it.

**Cause.** Times are kept in microseconds.

**Why it stays** in tables that replace: [keeping the nanoseconds was tried](../../nanoseconds.md).

**Test.** `test_a_reading_on_a_whole_microsecond_replaces_none_that_was_rounded_to_it` is expected to fail.
