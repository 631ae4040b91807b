# Two serializable updates could each miss the other's new row

**Found by** an independent test of the fixes of transactions.

**How it shows.** Each of two transactions inserts into one table and updates all of the other. Both commit, and neither new row is updated. No serial order gives that. 0.2.0 updates both, which none gives either.

**Cause.** The commit checks only the tables that a query has read. A plain `UPDATE` or `DELETE` takes no snapshot for its transaction.

**Fix.** Counting them as reads of their whole table would fail most concurrent updates of different rows. The rows that they found are checked already, so the commit only counts the rows that meet each condition, then and now. A count of just the stored rows was fooled by one that the transaction's own write hid, so both counts see what waited. It does that only if another such transaction has committed, and the table was written.

The tables that a query reads now come from the binder. Its words had also matched an alias, or a table of another schema, which gave a needless `40001` here and to a transaction that replaces a table.

**Cost.** A statement that copies rows in a transaction is planned once more.

**Test.** `tests/transactions/test_serializable.py` and `test_an_alias_is_no_copy_of_the_table_of_that_name`.
