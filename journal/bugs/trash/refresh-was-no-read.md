# A refresh was no read in REPEATABLE READ

Found by an independent test of the clients. A row that came between a refresh and a `DELETE` was in neither the view nor the table. Two refreshes stored two snapshots.

**Cause.** A statement counted as a read only if it had the word `FROM` or `TABLE`.

**Fix.** Refreshes in a row share a snapshot, and a later deletion fails if their table was written since any view last read it. A first version kept only the latest such stamp, as an independent test found. To count one as the first read would refuse every later query of its view. After a real first read, a refresh is refused if it reads a view that is newer than the snapshot.

**Still open.** Two updates before the first read have a snapshot each, as has a query after a refresh. The first update is saved at once, so to fail the second would leave half of the work, and a retry would do that half twice. It would have to pass over later rows, which needs a look-up at an earlier stamp. That was not built.

**Test.** The last four in `tests/transactions/test_serializable.py`, and the expected failure `test_two_updates_in_repeatable_read_meet_the_same_rows`.

What this fix left open was ended by [real transactions](../../real-transactions.md), which also removed the fix.
