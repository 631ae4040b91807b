# A COMMIT got 40001 after it had saved its rows

Found by an independent test of the fixes. A transaction wrote rows and refreshed a view, which another dropped before the commit. A retry would have applied the writes twice.

**Cause.** A lone refresh is committed after the rows, and its conflict was passed on as it was.

**Fix.** It gets `42P01`, and says that the rows are saved.

**Test.** `test_a_commit_that_has_saved_its_rows_and_lost_its_view_asks_for_no_retry`.
