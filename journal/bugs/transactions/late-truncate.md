# A pipeline's TRUNCATE removed a later row

Found by an independent test of the clients. A row that was saved after `TRUNCATE TABLE` had come back was gone at the pipeline's end.

**Cause.** The statement was answered at once, and run at the end.

**Fix.** It finds its rows at once, like any deletion that waits, and only those go.

**Test.** `test_a_pipelines_truncate_removes_no_row_that_is_written_afterwards`.
