# A short query that expanded to over 1,000 scans got 54000

**How it showed.** A recursive query with correlated subqueries, in the differential test's seed 271412690, got `54000`.
The rule is PostgreSQL's answer or `0A000`.

**Cause.** CTEs and correlated subqueries repeat their scans, and a statement may have 1,000.

**A failed attempt.** The error was made `0A000` for all. But a statement that is itself over the limit is promised
`54000`, and the node cannot tell the two apart where it counts. So that was undone.

**Fix.** The tables that a statement names are counted before it is planned, and over 1,000 get `54000` there. Any
statement that reaches the node's own limit has therefore expanded, and gets `0A000`.

**Test.** `test_too_many_scans_are_over_the_limit_as_written_and_unsupported_by_expansion` in `tests/queries/test_optimiser.py`.

**Review.** An independent review tried 1,000 and 1,001 scans as written, 1,001 by way of a CTE, and 300 subqueries. Each was answered, or got the error that is due.
