# A transaction took its own changes for another's

Found by an independent test of the clients. All three held on 0.2.0.

| how it showed | cause | fix |
| --- | --- | --- |
| A large reload in `REPEATABLE READ` got `40001`, and left its table empty. | Its deletion was saved early, and the new rows expected their keys to be as at the snapshot. | They expect them to be as just after that saving. |
| An `UPDATE` of over 64 MiB stopped half-way with `40003`, after a small one. | Its first round had the small one saved, and the second expected rows from before that. | The earlier changes are saved, and the statement begins again. |
| In `REPEATABLE READ`, writing a row again gave `40001`. | The transaction lists 100,000 of its keys, and none of a `DO NOTHING` that passed over rows. | If nobody else has written to the table, all its rows so far count as the transaction's own. |

**Cost.** A first fix did that for every table of an early saving, and an independent test lost an update by it. So up to 100,000 deleted keys are listed. Beyond that, a write to the table can overwrite what others changed between the snapshot and that saving. To refuse it would lose the reload's rows whenever the table has ingest. The large `UPDATE` reads its rows once more.

**Still open.** The third remains beside other writers, and within one long `COPY`. So it does for a key that was inserted before an early saving, since only the deleted ones are listed. The partitions would have to know each row's author.

**Tests.** `tests/transactions/test_large_changes_in_turn.py`, whose last is expected to fail. So are those of `tests/transactions/test_large_transactions.py`, which show the cost and two other losses that follow an early saving.

What this fix left open was ended by [real transactions](../../real-transactions.md), which also removed the fix.
