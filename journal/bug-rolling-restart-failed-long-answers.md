# A rolling restart failed long answers on the other nodes

**How it showed.** A cursor read a scan of over 8 MiB, or a join in stages. Another node was stopped with SIGTERM, and the next `FETCH` failed
with `57P03`.

**The cause.** A query could be run again only until its first row had left. Another replica sends the same rows in another order, so there is
no place at which to go on.

**The fix.** A query [notes](../crates/query/src/sent.rs) a 128-bit hash of each row that it sends. When it loses a node it is run again at the
same snapshot, and leaves out one row for each note. That rests on the promise that a snapshot has one answer, and is checked: a note that is
left over at the end fails the query. It covers a node that is killed as well, and a stopping node waits for nothing.

With a restart every two seconds, a slow scan could also lose each of its three replicas in turn, and fail although two were up. A replica whose
connection broke now goes to the end of the line, up to three times, and is not struck off.

**Not done.** A stopping node could wait for what it serves. That helps no cursor that is idle, and no query that takes longer than the wait.

**The tests.** `tests/test_long_answers.py`, those in `sent.rs`, and `the_last_replica_that_is_left_is_asked_again_if_its_node_is_back`.

**The cost.** Each row of an answer of over 256 KiB is hashed, and takes 16 bytes of a scratch file. That file grows no larger than the memory
for queries. An answer that goes on computes its first part twice.

**What is left.** A query that calls `random()` would give other rows. A snapshot can be read for only ten minutes, and the notes must fit in memory
when they are needed. Such an answer still fails. `test_a_rolling_restart_fails_no_long_answer_that_cannot_be_repeated` shows the first case.

**Review.** An independent review killed each holder in turn under open cursors, and compared their answers with undisturbed ones. It tried `LIMIT` and
`OFFSET` without an order, ties in `ORDER BY`, `DISTINCT ON` and windows, sums and statistics of floats, `array_agg`, `string_agg`, duplicate rows, `now()`,
`TABLESAMPLE` and joins, each in stages and without. It also tried a prepared statement, HTTP, Flight SQL, `INSERT ... SELECT` and killed workers, and
meanwhile `DELETE`, `TRUNCATE`, `DROP TABLE`, a new column, a shorter retention and `PURGE TRASH`. Each answer was whole and right, or else `57P03`: with `random()`,
and once its partition had been purged. It did not try stale reads or a forced recovery.

It found that [the hashing could fail a query](bug-hashing-copied-shared-texts.md). It also found why the test of a lost stage once ran for minutes. A join of a table that
seems small is done where the rows are read, so the node that the test kills may have no part in the answer. The test now uses a full join, which is always shuffled.

**Review.** An independent review read the change to `test_a_stage_that_is_lost_in_the_middle_of_an_answer_that_cannot_be_repeated_is_unavailable`, and ran it five times. It is as strict as before. Every row has a partner, so the
full join gives the rows that the inner one gave, and the kills and the demand for `57P03` are unchanged. It no longer happens to cover a join that runs where its rows are read.
