# DISTINCT was dropped above a grouped join

**How it showed.** `SELECT DISTINCT turbine` gave each turbine once for every day, when its input was a grouped
subquery joined to a table and grouped again. The same happened above `unnest`, in `EXCEPT` and `INTERSECT`, and in
correlated subqueries.

**Cause.** DataFusion keeps a note of which columns are unique, which stays after a join or an `unnest` has made it
false. It drops a `DISTINCT` whose columns it believes to be unique.

**Fix.** The dialect turns every `DISTINCT` into a `GROUP BY` before the optimiser sees it. The three other readers of
those notes were already switched off or guarded, so none now acts on them.

**Test.** `distinct_rows_are_distinct` in `tests/queries/test_optimiser.py`.

**Cost.** A `DISTINCT` over rows that really are unique groups them again.

**Review.** An independent review tried `DISTINCT`, set operations, sorts and windows above `unnest`, grouping sets and
grouped joins. All held.
