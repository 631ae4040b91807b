# Overlapping transactions starved a table's writers

Found by looking for [the same mistake](writer-starved-by-deletions.md) elsewhere. Beside three clients that kept renaming a column in short transactions, five writes outlasted 200 of those.

**Cause.** A writer waited for a moment without any hold, and such holds overlap. Also, a long load that had waited once never gave way again.

**Fix.** A writer waits only for the holds that it found. A later hold waits up to 1 s for it.

**Cost.** If the earlier transaction lasts longer than that, the writer can fail the later one's `COMMIT` with `40001`.

**Test.** `test_a_writer_does_not_wait_for_transactions_that_began_after_it`.
