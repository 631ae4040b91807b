# `current_user` was `trefoil` for everyone

**How it showed.** Another user's `DELETE ... WHERE author = current_user` removed the rows of `trefoil`, and left that user's own. `current_role` was taken for a column.

**Cause.** The name was a constant among the functions that all connections share.

**Fix.** The binder puts the connection's user in as a literal. The planner of a template has no user, so such a query gets no template, and one user's name cannot reach another's plan.

**Tests.** `test_current_user_is_whoever_is_connected_whoever_planned_the_query` in `tests/writes/test_values.py`.

**Cost.** A query that names the user is planned by a worker each time.

**Review.** An independent review tried two users in turn on the same prepared queries, in joins, subqueries, recursion, `pg_roles`, `INSERT ... SELECT` and an `EXECUTE` of a `DELETE`. Each got their own name. It found that `t.user` was taken for the function, which is in `bugs/queries/column-named-user.md`.
