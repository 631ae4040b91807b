# A DELETE's error quoted a row that a view hid

**Found by** an independent test of the clients.

**How it showed.** A subquery's failed cast quoted the hidden key. So did `chr` in a query.

**Cause.** Planning a deletion runs its subqueries, past the place that takes the wording from errors. That also listed the kinds to hide.

**Fix.** Both go through it, and it lists the kinds to keep.

**Test.** `test_no_error_of_a_write_quotes_a_row_that_a_view_hides` and the first test in `tests/rights/test_hidden_rows.py`.
