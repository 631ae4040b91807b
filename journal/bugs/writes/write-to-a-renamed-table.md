# An acknowledged upload landed in another table

**How it showed.** `DROP TABLE t; RESTORE TABLE t AS old; CREATE TABLE t` returned. A row that was then uploaded to `t` by Flight SQL
was acknowledged, and was found in `old`. A pipeline of `INSERT`s that stayed open across those statements did the same.

**The cause.** A small upload looked its table up in a snapshot up to 250 ms old, and relied on the leader to refuse a dropped table.
A table that has been restored under another name is not dropped. The later statements of a pipeline used the snapshot of the first.
Both also judged the user's rights by that old snapshot.

**The fix.** Every write now finds its table and its user in a snapshot that was taken after its statement arrived. An upload always
takes a fresh one. A [batch](../../../crates/session/src/write/batch.rs) of several statements takes another before it is saved, and is
refused whole if the name now means another table or the user has lost the right. A long `COPY` checks the user too, whenever it
renews its snapshot.

Having the leader check the name would have kept the shortcut, but it would not have covered the user's rights.

`DROP TABLE a, b` was one change for each table, so it could say "refused" after it had dropped the first. It is now one change.

**The tests.** `test_an_upload_does_not_go_to_a_table_that_has_just_been_set_aside`,
`test_a_pipelined_insert_does_not_follow_earlier_ones_into_a_table_that_was_set_aside` and
`test_tables_that_are_dropped_by_one_statement_go_together`.

**The cost.** One more request for a stamp for each small upload, and for each batch of several `INSERT`s. In return, an upload
to a node that has just been cut off is refused, where its outcome was unknown.

**Review.** An independent review set a table aside twenty times, and each time wrote to its name at once by line protocol and by `COPY`. Every row reached the new table. It only read the paths of uploads and pipelines.
