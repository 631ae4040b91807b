# A truncation took a row that had got past its hold

Found by an independent test of the clients. `BEGIN`, a rename, a copy, four idle seconds and `TRUNCATE` committed. A row that was saved during the pause was in neither table.

**Cause.** Only a commit that replaced or dropped a table asked whether its hold had lapsed.

**Fix.** A deletion asks too, before and after it reads its rows, if an earlier statement would have locked its table in PostgreSQL. `TRUNCATE` counts as such a statement. A check at the commit would miss a deletion that is saved early, and would fail for later writes, which are safe. It costs up to three stamps.

**Test.** `test_a_deletion_takes_no_row_that_has_got_past_an_earlier_hold`.

**Review.** An independent test of the fix found that the check stays after a `ROLLBACK TO` has undone the change of definition. That is still open.
