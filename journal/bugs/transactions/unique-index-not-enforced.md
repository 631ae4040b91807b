# A unique index was accepted, and not enforced

**Found by** an independent test of schemas.

**How it showed.** On a table of readings that replaces duplicates, `CREATE UNIQUE INDEX` on the key succeeded. A second alarm with that key then replaced the first.

**Cause.** An index that covers the key was taken to hold already. But the key of readings only says which row a write changes.

**Fix.** The index sets `on_duplicate = 'error'`, as it does on a table that has no key yet. Refusing it would break schemas that were written for TimescaleDB.

**Test.** `test_a_unique_index_on_the_key_of_readings_refuses_a_second_row`.
