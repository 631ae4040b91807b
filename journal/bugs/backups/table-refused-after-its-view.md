# A table could not be restored after its own view

**Found by** an independent test of clients' records.

**How it showed.** Before `FINISH UPGRADE`, `DROP TABLE t CASCADE`, `RESTORE TABLE v` and `RESTORE TABLE t` ended in `0A000` if the view had grants. After it, the view lost them.

**Cause.** Format 15 shows a view's tables only by the stamp of its drop, which its restore had cleared.

**Fix.** The record of its absence has that stamp too, for 15 minutes. Later the table counts as a stranger again.

**Test.** `test_a_view_that_came_back_first_keeps_its_grants_only_for_its_own_table`.
