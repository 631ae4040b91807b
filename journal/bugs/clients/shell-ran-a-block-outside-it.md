# The shell committed a `DELETE` that was pasted between `BEGIN` and `ROLLBACK`

**Found by** an independent test of a data engineer's tools.

**How it showed.** The shell's node restarted while it was idle. The pasted `BEGIN` was used up by "the connection was lost", the `DELETE` committed on the new connection, and the `ROLLBACK` printed "ok". So did a `COMMIT` that had rolled back. By the same cause, a `COPY` that the shell refused left its block open, and `BEGIN; TRUNCATE; COPY; COMMIT` emptied a table.

**Cause.** The shell knew nothing of transactions, and went on with a paste after errors that the node never saw.

**Fix.** It follows the block that the user means to be in, from the statements' text. The node's own state would not do, since the trouble is a `BEGIN` that never got there. Any error ends its paste, and fails the block that is open or that the rest would have left open. Only a rollback runs then. Telling the shell's errors from the node's would have kept psql's habit of going on, but one rule for both is simpler, and a paste that goes on after an error is seldom meant.

**Test.** `test_nothing_that_was_meant_for_a_block_runs_outside_it`, and the table in `shell/block.rs`.
