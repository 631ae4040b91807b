# An error quoted a row that a view hides

**Found by** an independent test of rights.

**How it showed.** A cast in a condition on a view failed with another firm's key.

**Cause.** A view is planned in place, so the user's condition can run before the view's.

**Fix.** If a query reads a table that its user may not name, errors about values lose their wording, and `EXPLAIN` is refused, since plans show the results of subqueries. That such a row fails a query can still be seen, which would take a barrier in the optimiser to end.

**Test.** `test_no_byte_of_any_reply_is_from_a_hidden_row` in `tests/rights/test_hidden_rows.py`.
