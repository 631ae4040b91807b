# A cached plan failed where a full plan did not

**How it showed.** `WHERE 3 <> 3 AND n IN (SELECT site::int FROM t)` gave `22P02`, and no rows with `trefoil.plan_cache = off`.

**Cause.** A template does not know its literals, so it cannot see that the subquery is not needed.

**Fix.** A template that fails on some value before it has begun to answer leaves the query to a full plan, as it already did for a failure in one of its inputs.
One that streams its rows can still meet such an error later, which docs/sql.md leaves free.

**Test.** `a_cached_plan_meets_no_error_that_a_full_one_avoids` in `tests/test_syntax.py`.

**Cost.** Such a query is run twice if it does fail.
