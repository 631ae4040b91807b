# Two arrays of one query did not pair

**Found by** a check of release 0.3.0's promises, whose own checker it misled. An independent record of clients' requests showed it again.

**How it showed.** `array_agg(hour), array_agg(v)` gave `{1,2,3}` and `{10,20,30}` for the values 30, 10 and 20. So did two arrays with one `ORDER BY` that left ties, as the time does between turbines.

**Cause.** Each call broke its ties by its own argument, so that any replica gave the same answer.

**Fix.** The binder gives all lists of one `SELECT` that have the same order the same further keys: all their arguments, from left to right. It does so before the optimiser drops unused calls, so an outer query that reads one array gets the same one. A call's argument is a key only behind its `FILTER`, since it may fail elsewhere. `first_value` and `last_value` as aggregates are not PostgreSQL's, and keep their rule.

**Cost.** Each of n lists holds n keys for a row. One hash of all the arguments would take less, but would give an order that no manual could describe.

**Test.** `tests/sql/ties.slt`. The differential test's oracle breaks a list's ties by its own argument, so its generator now leaves ties open in only one list of each order.
