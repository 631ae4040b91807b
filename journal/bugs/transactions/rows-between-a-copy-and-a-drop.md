# A swap lost the rows that came between its copy and its drop

Found by an independent check of clients' requests. Copy, `DROP` and `RENAME` committed beside steady inserts, and some of those were gone.

**Cause.** The commit looked for others' writes only since the `DROP`.

**Fix.** It looks since the transaction's first statement that may have copied what is replaced, also through views. An independent test of that found three copies that it missed: through a materialized view, by `DISTINCT ON (...) *`, and by a subquery in `VALUES`. They count too. Writers are not held back from then on, since every model that reads a table would stall its ingest.

**Cost.** Among steady writers that order gets `40001`; renaming first does not. A transaction's first copy of a table takes one more stamp. Rows that the client fetched and sent back before any definition still count as its own, and a refresh is no copy until its view is read. Copies are told by their words, so an alias with the table's name can bring a needless `40001`.

**Test.** `test_a_replacement_fails_if_a_row_was_written_just_after_its_copy` and `test_a_drop_fails_if_a_row_was_written_since_any_kind_of_copy`.
