# A SERIALIZABLE statement without BEGIN neither checked nor counted

Found by an independent test of the clients. Two clients each booked a crane `WHERE NOT EXISTS` another booking, and both got it.

**Cause.** Only writes that wait take a turn to commit, and they waited only after `BEGIN`.

**Fix.** A write that reads rows now waits there too, and a lone one is committed before it is answered. Plain inserts stay as they are, or all ingest of such a user would go one statement at a time.

**Test.** `test_a_statement_outside_begin_counts_as_a_serializable_transaction`.

**Cost.** A copy counts as reading its whole table. Beside writers of other series, a lone `INSERT ... SELECT` got `40001` in 170 of 225 tries in one run, and before in none of 304.
