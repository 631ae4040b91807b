# A failed DELETE and INSERT left the rows gone

Found by independent tests of the promises and of dbt. A run that failed after its `DELETE` lost those rows. One that had widened a column left new rows with null in it.

**Cause.** Each write was saved as it was made.

**Fix.** The session keeps a deletion's keys, rows for new columns, and whatever follows them in that table. The commit sends them as one write for each partition, with parts of kinds that 0.2.0 knows.
A copy of the rows to put back after a failure would have died with its node. Intents in the store would let a transaction read its own changes, but are a new format and a new read path.
So a read of the table saves its changes early. To refuse that read would have broken every program that counts its rows before it commits.
The first version lost moved rows: it let a drop or an `UPDATE` of the source last while the copy still waited. Now only one table waits, and a write to another saves it first. At the commit, new rows go before drops, and before partitions that only lose rows.
It also failed a third of the transactions that deleted the same rows. To pass over rows that are gone would tell two clients that each had deleted one, so all writers of the table wait instead.

It costs up to half the share for loads again, a `40001` if others change the same rows, and a duplicate key that is found only at the commit.

**Test.** `tests/transactions/test_rollbacks.py`.
