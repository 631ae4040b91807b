# A cancelled `DELETE` went on and deleted

**How it showed.** `CANCEL QUERY` succeeded, and seconds later the rows were gone.

**Cause.** A `DELETE` was listed only while it was planned, and its entry had nothing to cancel. A cancel could also be lost just as any query began, or as its last row was read.

**Fix.** The `DELETE` is one entry of `system.queries` from start to end. The cancel, and the step from counting to logging, take the same lock, so one of them comes first. A cancel that comes second fails, and says so. Every entry can be cancelled from the moment that it is listed, and rows that end after a cancel end in an error.

**Tests.** `test_a_cancelled_delete_stops_and_deletes_nothing` and `test_a_cancel_succeeds_only_if_the_delete_removes_nothing` in `tests/writes/test_outcomes.py`.

**Cost.** `system.queries` and the metrics count a `DELETE` once, with all of its time, and show it as a `DELETE`. Replicas finish a count that they have begun.

**Review.** An independent review sent 119 cancels from another node, at random moments of `DELETE`s with a parameter. 93 succeeded and left every row, 15 came while the deletion was being logged, and 11 found no such statement. Each time both clients were told what had happened.
