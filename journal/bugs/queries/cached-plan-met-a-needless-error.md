# A cached plan failed where a full plan did not

**How it showed.** `WHERE 3 <> 3 AND n IN (SELECT site::int FROM t)` gave `22P02`, and no rows with `trefoil.plan_cache = off`.

**Cause.** A template does not know its literals, so it cannot see that the subquery is not needed.

**Fix.** A template that fails on some value before it has begun to answer leaves the query to a full plan, as it already did for a failure in one of its inputs.
One that streams its rows can still meet such an error later, which docs/sql.md leaves free.

**Test.** `a_cached_plan_meets_no_error_that_a_full_one_avoids` in `tests/queries/test_syntax.py`.

**Cost.** Such a query is run twice if it does fail.

**Review.** An independent review ran 330 queries beside PostgreSQL, with five kinds of failing expression behind true and false conditions. No error that was due was swallowed, and no row was wrong. But only four codes counted as errors of a value, so
`sqrt` of a negative number still failed with a cached plan alone. The same list decides whether `CASE` protects an uncorrelated subquery, which docs/sql.md promises, and `ln` or a cast to `date` got past that. It now has all of class 22.
That test has a second query for this, and `case_protects_a_subquery_from_any_error_of_its_values` is new. Both fail without the change.
Two shapes still meet an error in rows that they do not need, which docs/sql.md leaves free: `3 <> 3 AND n > (SELECT min(1 / n) ...)` with any plan, and a sorted subquery with a limit below `WHERE 3 <> 3` with a cached one.

**Review.** A second independent review put ten failing subqueries in sixteen places in and beside a `CASE`, and compared with PostgreSQL. No error was hidden, and no answer changed.
