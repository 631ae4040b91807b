# A commit that failed half way left too few rows

Found by independent tests of transactions and of the clients.

**Cause.** Each partition, and later each table, got its deletions with its new rows, so a row that moved was lost if its new place failed. A deletion of over 100,000 rows is a tombstone over all that came before it, so it went before the new rows. The order of tables knew only of copies from a table whose changes already waited. A longer retention was taken for a drop, and came after the rows that needed it.

**Fix.** The commit first asks all partitions whether they would take their share. It then saves the new rows of all tables, copies before their sources, and only then any deletion. A tombstone goes last too, in one log entry with the new rows that it covers, which are so sent twice. To list its keys instead would take time for each old row. A tombstone that spares later rows would need each row's stamp in every shortcut.

**Cost.** A large reload writes its rows twice. A query during a commit can find both the old rows and the new.

**Still open.** A value that is overwritten goes with the new rows. If two tables exchange values, either order loses some in between. That needs a commit across partitions.

**Test.** `tests/transactions/test_commit_order.py`, and `test_days_that_exchange_rows_lose_none_if_one_refuses_its_share`.

What this fix left open was ended by [real transactions](../../real-transactions.md), which also removed the fix.
