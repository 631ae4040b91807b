# A swap lost the rows that came between its copy and its drop

Found by an independent check of clients' requests. Copy, `DROP` and `RENAME` committed beside steady inserts, and some of those were gone.

**Cause.** The commit looked for others' writes only since the `DROP`.

**Fix.** It looks since the transaction's first statement that may have copied what is replaced, also through views. Writers are not held back from then on, since every model that reads a table would stall its ingest.

**Cost.** Among steady writers that order gets `40001`; renaming first does not. A transaction's first copy of a table takes one more stamp. Rows that the client fetched and sent back before any definition still count as its own.

**Test.** `test_a_replacement_fails_if_a_row_was_written_just_after_its_copy`.
