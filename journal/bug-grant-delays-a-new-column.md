# A commit that fails can keep an update, and lose its new column

Found by an independent test of [another fix](bug-rows-after-a-revoke.md). A transaction added a column, deleted a row, moved values into the column and made a grant. A timeout cut its `COMMIT` off, and those values were gone.

**Cause.** [Rights follow the rows](bug-grant-before-deletion.md), and take all other definitions with them.

**Open.** New columns would have to be shown in the commit's first step, under stand-in names if theirs are not yet free. That was not tried, since the last change to this order had to be undone.

**Test.** `test_a_commit_that_fails_loses_no_value_that_it_moves_to_a_new_column` is expected to fail.
