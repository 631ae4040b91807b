# Readings that a transaction dated in other ways replaced one another

Found by an independent test of the clients.

**How it showed.** Three inserts left one row if `now()` was in another column of the key, came from a view in `VALUES`, was computed on in an argument of `EXECUTE`, or came back from the client in milliseconds.

**Cause.** Only the time column was watched, and a value only if it was exactly the transaction's time.

**Fix.** All of the key is watched. The first two get their statement's time, and the others `23505`, as in PostgreSQL.

**Tests.** `test_so_is_each_that_has_the_time_elsewhere_in_its_key` and its neighbours. 0.2.0 saved both rows of two `EXECUTE`s, so `test_a_second_execute_with_now_gets_its_own_time` is expected to fail.

Rows that get `now()` in a staging table are [another bug](readings-dated-in-a-staging-table.md).
