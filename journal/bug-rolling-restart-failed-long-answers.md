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
