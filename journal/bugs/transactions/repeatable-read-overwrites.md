# REPEATABLE READ lost updates

Found by an independent test of the promises. An INSERT after a read overwrote what another had saved since.

**Cause.** The write did not carry the snapshot.

**Fix.** It is checked like an UPDATE. The first 100,000 keys that the transaction wrote itself are checked from the end of that write: to leave them unchecked still lost updates. Each write waits for a replica to apply it, and for one more stamp.

**Test.** `test_repeatable_read_overwrites_its_own_rows_but_not_anothers` and `test_repeatable_read_writes_its_own_key_again_until_another_has`.
