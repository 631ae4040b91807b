# A transaction that failed kept an update, and lost its new column

Found by an independent test of [another fix](../security/rows-after-a-revoke.md). A transaction added a column, deleted a row, moved values into the column and made a grant. A timeout cut its `COMMIT` off, and those values were gone.

**Causes.** [Rights follow the rows](../security/grant-before-deletion.md), and took all other definitions with them. So did drops. The new test then showed a worse cause: without the deletion, `UPDATE t SET w = v, v = NULL` was saved at once, and any later error or rollback lost the values.

**Fix.** A write waits if it may overwrite values that were moved to a new column. One that only fills such columns is still saved at once, since it may be large. If the waiting rows overwrite or delete anything, the commit shows the filled columns in its first step, under stand-in names if theirs are not yet free.

A column must not be shown before a `REVOKE` or row security on its table, and moving those ahead [went wrong before](../security/rows-after-a-revoke.md). So that mixture gets `0A000`, but only if it overwrites what a statement has read for the column. To refuse every overwrite would have refused a backfill that also sets `updated_at`.

**Cost.** Such an `UPDATE` holds other writers back until the commit. A commit that fails can leave the new column.

**Still open.** Values that the client fetches and sends back look like new ones. They are safe only within one table, and without such a change of rights.

**Tests.** `tests/transactions/test_moves_to_new_columns.py`, whose last is expected to fail.
