# REPEATABLE READ showed another's later change of its own row

Found by an independent test of transactions. Two clients that raised a counter and read it back could get one number.

**Cause.** Its writes are saved at once, so its snapshot is taken after them, at its first read.

**Fix.** It keeps those rows. If others have written to their table by its first read, it asks the leaders whether the rows are still so, and otherwise refuses to read that table. The error is not `40001`, on which a client would repeat writes that are saved. To have the writes wait was [tried and undone](deletion-saved-early.md).

**Still open.** Rows that are too many to keep go unchecked, and so do all but the last write of each. To refuse for any write of others would fail every large load beside a steady writer.

**Test.** `test_repeatable_read_shows_no_later_change_of_a_row_that_it_wrote`.

What this fix left open was ended by [real transactions](../../real-transactions.md), which also removed the fix.
