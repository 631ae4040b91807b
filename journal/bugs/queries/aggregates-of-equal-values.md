# Aggregates changed or misordered numerics, intervals and arrays

**How it showed.** `array_agg(DISTINCT x)` gave 1.5 for 1.50, and `sum(DISTINCT x)` turned a month into 30 days. `mode` and `count(DISTINCT (x, y))` told 2.0 from 2.00. `min` of arrays put a null element first, and compared intervals within them by their parts.

**Cause.** `DISTINCT` aggregated the canonical form of each value, which is only meant for comparing. The others did not use that form where they should have.

**Fix.** The aggregates that show their argument keep it as it is, and drop all but the least of equal values at the end. The others compare by the canonical form, with nulls last.

**Tests.** `test_the_answer_is_postgres_own` in `tests/writes/test_values.py`.

**Cost.** `sum`, `avg` and `array_agg` with `DISTINCT` keep each group's numerics or intervals in memory, and no longer group by them first.

**Review.** An independent review tried some fifteen such aggregates of numerics, intervals and arrays, with `FILTER` and
`ROLLUP`, in stages too. They gave PostgreSQL's answers. It did not read the change.
