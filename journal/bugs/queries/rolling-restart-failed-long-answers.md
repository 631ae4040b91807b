# A rolling restart failed long answers on the other nodes

**How it showed.** A cursor read a scan of over 8 MiB, or a join in stages. Another node was stopped with SIGTERM, and the next `FETCH` failed
with `57P03`.

**The cause.** A query could be run again only until its first row had left. Another replica sends the same rows in another order, so there is
no place at which to go on.

**The fix.** A query [notes](../../../crates/query/src/sent.rs) a 128-bit hash of each row that it sends. When it loses a node it is run again at the
same snapshot, and leaves out one row for each note. That rests on the promise that a snapshot has one answer, and is checked: a note that is
left over at the end fails the query. It covers a node that is killed as well, and a stopping node waits for nothing.

With a restart every two seconds, a slow scan could also lose each of its three replicas in turn, and fail although two were up. A replica whose
connection broke now goes to the end of the line, up to three times, and is not struck off.

**Not done.** A stopping node could wait for what it serves. That helps no cursor that is idle, and no query that takes longer than the wait.

**The tests.** `tests/queries/test_long_answers.py`, those in `sent.rs`, and `the_last_replica_that_is_left_is_asked_again_if_its_node_is_back`.

**The cost.** Each row of an answer of over 256 KiB is hashed, and takes 16 bytes of a scratch file. That file grows no larger than a sixteenth
of the free disk. An answer that goes on computes its first part twice.

**The second fix.** At first the notes had to fit the memory for queries, and no query that called `random()` was run again.

- Notes that do not fit an eighth of that memory are now sorted on the disk, and looked up there. That takes a second file, and a read and a write for each row that is left out.
- If a query draws only in its last step, which makes its select list, its rows are noted by the other columns, and by those that the random values are made from. Rows that agree in all of those can
  stand for one another, so the rest of the answer may have new draws. It costs sending those columns along.

The tests are `runs_that_break_off_anywhere_send_each_row_as_often_as_the_answer_has_it`, `an_answer_with_random_values_goes_on_with_each_row_once` and
`test_a_rolling_restart_fails_no_long_answer_with_random_values`. On real processes, nodes of 512 MiB were restarted after 4.6 million of 7 million rows, and each row came once. Sixteen shapes of query with `random()`
lost each holder in turn, in stages and without: 25 answers were whole and right, and 7 failed with `57P03`.

**What is left.** An answer still fails if anything more is done with its rows after `random()` was called for them, if its snapshot has passed the horizon, or if the disk has no room for its notes. The README names a test of each.
These ways out were worked through, and not built:

- *A seed for each statement.* Another replica draws for the rows in another order, so the same seed chooses other rows. A draw would have to be a hash of the row's primary key, which every
  scan would then have to read and every join to carry, and which groups and `unnest` do not have. To leave out just the rows that were sent gives the others a second chance, which is a wrong sample.
- *Reading on from another replica.* The layouts have no order in common, so there is no place to go on from. For the same reason no record of a fixed size can say which rows were sent.
- *Keeping an old snapshot.* Once merges have dropped the replaced rows, the only copy of that snapshot is in the files that the stopping process holds open. To keep it on the other replicas too,
  an idle cursor would have to hold back the horizon of a partition without a bound.
- *Handing the rest of a reply over.* A stopping node could wait until the node that was asked has spilled all the rest. That would cover all three, outside stages. But a node has 2 s to hand over and exit, and
  those answers are the longest. It would break one promise to keep another.

**Review.** An independent review killed each holder in turn under open cursors, and compared their answers with undisturbed ones. It tried `LIMIT` and
`OFFSET` without an order, ties in `ORDER BY`, `DISTINCT ON` and windows, sums and statistics of floats, `array_agg`, `string_agg`, duplicate rows, `now()`,
`TABLESAMPLE` and joins, each in stages and without. It also tried a prepared statement, HTTP, Flight SQL, `INSERT ... SELECT` and killed workers, and
meanwhile `DELETE`, `TRUNCATE`, `DROP TABLE`, a new column, a shorter retention and `PURGE TRASH`. Each answer was whole and right, or else `57P03`: with `random()`,
and once its partition had been purged. It did not try stale reads or a forced recovery.

It found that [the hashing could fail a query](../memory/hashing-copied-shared-texts.md). It also found why the test of a lost stage once ran for minutes. A join of a table that
seems small is done where the rows are read, so the node that the test kills may have no part in the answer. The test now uses a full join, which is always shuffled.

**Review.** An independent review read the change to `test_a_stage_that_is_lost_in_the_middle_of_an_answer_that_cannot_be_repeated_is_unavailable`, and ran it five times. It is as strict as before. Every row has a partner, so the
full join gives the rows that the inner one gave, and the kills and the demand for `57P03` are unchanged. It no longer happens to cover a join that runs where its rows are read.

**Review.** An independent review attacked the second fix with fourteen shapes of query over 1.5 million rows. It killed each holder in turn after 50,000 rows, and again after 1.1 million, when the notes no longer fitted
in memory. Among them were duplicate rows, rows that were random in every column, a draw in a `CASE` or a scalar subquery, `DISTINCT` and groups. No row came twice or was missing. Four failed with `57P03`, and two with a large `LIMIT`
ran out of memory before their first row; once such sorts could spill, those two were right as well. A node that was killed under a cursor had deleted the notes once it was back. A full disk was only read.

It found that the documents named too few of the queries that still fail: `unnest` does, and so does using a subquery's random value twice. A bare `LIMIT` is planned as a sort. They now say so.
It also read the three tests whose queries were changed so that they still cannot be repeated. Their faults and assertions are unchanged, and the form that they had is now tested to succeed.
