# Views and clocks got round what expired windows had missed

**Found by** a review of the code.

**How it showed.** A series that a materialized view had copied lost its expired rows when it was deleted. A restored aggregate, or `ACCEPT CLOCKS`, brought back rows that a `DELETE` by values had passed over.

**Cause.** Only two statements [noted a copy](../trash/deletions-in-the-trash.md), and only a longer retention looked at the notes.

**Fix.** Filling a materialized view notes one too. The catalog's leader refuses the other two with `55000`, until `RESTORE WINDOWS`.

**Cost.** In a table that a view is often refreshed from, deletions seldom reach the trash.

**What stays.** The cluster's own correction of its time has nobody to refuse. Nor can its windows stay in the trash, since they take rows again. To hold the time until an operator acts would keep `now()` wrong for every table, and to purge the windows would lose their other rows.
`test_a_time_that_is_set_back_by_itself_brings_back_no_row_that_a_deletion_has_passed_over` shows it, and is expected to fail.

**Test.** tests/retention/test_returning_windows.py.

**Ended in format 18** by [the frozen trash and views by id](../../frozen-trash.md): a window that has missed a deletion returns for no cause, not even when the time is set back.
