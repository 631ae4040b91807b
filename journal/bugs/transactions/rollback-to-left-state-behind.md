# `ROLLBACK TO` left portals, holds and guards behind

**Found by** independent tests of transactions and of drivers. The holds were found by reading.

**How it showed.** An asyncpg cursor gave rows that had been rolled back. A change of type that was rolled back still held the table's writers, and failed the commit if one got through.

**Cause.** Only declared cursors had the number by which a rollback closes them. A savepoint restored a list of fields, to which later features had not been added.

**Fix.** Bound portals are numbered too. A savepoint restores the replacements and ends the later holds, also when an error fails the block. That function takes the transaction apart without `..`, so a new field does not compile until it is decided.

**Test.** `test_a_rollback_to_a_savepoint_closes_only_the_portals_that_were_bound_since` and `test_a_rollback_to_a_savepoint_forgets_a_change_of_type_and_lets_the_writers_go`.
