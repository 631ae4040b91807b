# `TRUNCATE` left the rows that came after its snapshot

**Found by** an independent test of transactions.

**How it showed.** A `REPEATABLE READ` transaction ran a query, another inserted a row, and the first truncated and reloaded the table. The other's row stayed, beside its reloaded twin.

**Cause.** `TRUNCATE` is a `DELETE` at the held snapshot, and the first one in a transaction set no guard on the table.

**Fix.** From `REPEATABLE READ` up, the commit fails if others have written to the table since the snapshot. That alone would never let a reload through among steady writers, since the snapshot was taken before they were held back.
So a `TRUNCATE` begins no snapshot, and finds its rows once the writers wait. Counting at a fresh stamp under an older snapshot was rejected: the transaction's own queries would apply a deletion that was counted in their future.

**Test.** `test_a_truncate_leaves_no_row_from_after_its_transactions_snapshot`.

**What the fix broke.** At first a `TRUNCATE` that came before any snapshot had no guard. An independent test idled after it until its hold had ended, had another write to the table and its source, and then reloaded it from a later snapshot: that row was there twice. The guard now begins as soon as the transaction takes a snapshot (`test_nor_one_from_between_itself_and_a_later_snapshot`).

**Open.** A definition takes a snapshot too, so `CREATE TABLE x; TRUNCATE r` gets `40001` for as long as `r` has a steady writer. Counting at a fresh stamp, as PostgreSQL does, would end that.
