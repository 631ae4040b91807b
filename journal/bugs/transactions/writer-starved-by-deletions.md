# Short transactions that deleted starved a table's writers

Found by an independent test of the clients. Beside two of them, an insert got through 6 times in 45 s.

**Cause.** A writer that had waited took a new snapshot and asked again, and by then the next transaction held the table.

**Fix.** The end of a wait is a pass, which the next hold waits for.

**Test.** `test_a_writer_gets_its_turn_between_transactions_that_delete`.
