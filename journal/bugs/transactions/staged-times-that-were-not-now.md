# A staged load was refused for times that were not now()

Found by an independent test of [an earlier fix](readings-dated-in-a-staging-table.md). After `coalesce(time, now())` or `date_trunc('day', now())`, a copy with a resent reading got `23505`. Readings that an `UPDATE` had dated were still lost.

**Cause.** A connection remembered every value of a column whose `INSERT` mentioned the clock, and none of an `UPDATE`.

**Fix.** It remembers only times within a millisecond of `now()`, or whole seconds away from it, also those that an `UPDATE` assigns. Whole milliseconds would match one in a thousand of other times.

**Test.** `test_a_resent_reading_is_copied_on_although_its_column_reads_the_clock` and `test_staged_readings_that_updates_have_dated_alike_are_refused`.
