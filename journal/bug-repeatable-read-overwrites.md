# REPEATABLE READ lost updates

Found by an independent test of the promises. An INSERT after a read overwrote what another had saved since.

**Cause.** The write did not carry the snapshot.

**Fix.** It is checked like an UPDATE, but for the first 100,000 keys that the transaction wrote itself. It waits for a replica to apply it.

**Test.** `test_repeatable_read_overwrites_its_own_rows_but_not_anothers`.
