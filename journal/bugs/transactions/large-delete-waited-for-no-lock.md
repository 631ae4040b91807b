# A lone `DELETE` of over 100,000 ordinary rows waited for no lock

**Found by** an independent test of transactions.

**How it showed.** It went ahead of an open `UPDATE`, whose commit then got `40001`. A smaller one waits.

**Cause.** A lone deletion that is too large to go by its keys took the blind way of readings.

**Fix.** It locks the table, and counts its rows again.

**Test.** `test_a_lone_delete_of_many_ordinary_rows_waits_for_their_locks`.
