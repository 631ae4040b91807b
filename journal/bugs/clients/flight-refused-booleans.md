# Flight SQL called a batch of booleans malformed

**Found by** an independent test of the clients.

**How it showed.** `22P03`, also for a batch of nulls.

**Cause.** A guard took every row to have a byte.

**Fix.** A row needs a bit, and a million need nothing. Each still counts as a byte of memory.

**Test.** `test_an_ingest_takes_rows_of_less_than_a_byte`.
