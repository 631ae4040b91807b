# A reading on a whole microsecond replaces a rounded one

**Found by** a review of the manual.

**How it showed.** A point at 11:59:59.9999997 is stored at noon, and a later one at noon replaces it.

**Cause.** Times are kept in microseconds.

**Why it stays.** A client that reads that row and corrects it sends the very same request as the second reading, and the manual of 0.2.0 tells it to. So no rule can keep the first reading and also take the correction, even if rows kept their nanoseconds. Refusing both would stop every program that writes back what it has read. A source that is so quick is told of its other collisions, and within one request of this one too.

**Test.** `test_a_reading_on_a_whole_microsecond_replaces_none_that_was_rounded_to_it` is expected to fail.
