# A row with a long text in a dropped column could not be changed

**Found by** an independent test of tables.

**How it showed.** `54000` for every write of the row, since it would keep over 8 MiB.

**Cause.** A dropped column looked like one that an open transaction has added, whose values must be kept.

**Fix.** A write erases the text of a hidden column that the table was created with, or whose committed drop the catalog has noted. 0.2.0 noted no drops, so a column that is hidden at the upgrade counts as dropped, and a transaction that is adding one just then fails.

**Test.** `test_a_row_can_be_written_again_once_its_long_text_is_dropped`, and `test_a_row_can_be_changed_whose_long_text_the_previous_release_added_and_dropped`.
