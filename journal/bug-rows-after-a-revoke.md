# Rows that followed a REVOKE in its transaction were seen

Found by an independent test of the clients. A user read rows that a transaction had written after `REVOKE` or `ENABLE ROW LEVEL SECURITY`. During a commit, a wider view showed rows that it deleted.

**Cause.** Rights waited for the commit, and rows did not. The commit put all rights after the rows, and all views before them.

**Fix.** Such rows wait, and the commit narrows rights first. A granted view follows the deletions behind it. Where no order is safe, the transaction gets `0A000`. Dropping the old policy before the rows and adding the new one after them was tried: queries in between got no rows.

**Open.** Nothing tells whether a view's new query is wider or narrower, so an `UPDATE` has no safe side. A view that is dropped, or that needs other definitions, cannot be moved ahead of the rows (`test_a_dropped_view_shows_no_later_row_of_its_transaction`).

**Test.** `test_rights_in_transactions.py`.
