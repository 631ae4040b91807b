# A panic in a stage passed for the end of its rows

**How it showed.** A query in stages succeeded with no rows, and `DELETE ... WHERE site NOT IN (that query)` emptied
its table.

**Cause.** datafusion-distributed sends and receives a stage's rows in tasks that it never joins. A task that panics
closes its queue, as it does after the last row, and the sender then ends its reply with gRPC's status OK.

**Fix.** `stages/ending.rs` makes that status the one explicit end. A receiver fails any lane that closes before the
status has come. A worker counts its panics before they unwind, and gives no reply that status once it has had one. An
operator that catches panics on top of each stage was rejected, since the library encodes rows above it, in the same
task. The query is then run again if it has sent no row, in the end on one node, where the panic is reported.

**Test.** `a_panic_where_a_stages_rows_are_sent_is_an_error`, with a function that panics, and
`a_panic_where_a_stages_rows_are_received_is_an_error`, both in `stages/ending.rs`.

**Cost.** None.

**Review.** An independent review read the change, and saw both tests fail with "the rows passed for whole" once the two
checks were taken out.
