# A short query can expand to over 1,000 scans, and gets 54000

**How it showed.** A recursive query with correlated subqueries, in the differential test's seed 271412690, got `54000`.
The rule is PostgreSQL's answer or `0A000`.

**Cause.** CTEs and correlated subqueries repeat their scans, and a statement may have 1,000.

**A failed attempt.** The error was made `0A000` for all. But a statement that is itself over the limit is promised
`54000`, and the node cannot tell the two apart where it counts. So that was undone, and the bug is open.

**Test.** `test_a_query_that_expands_to_too_many_scans_is_answered_or_unsupported`, which is expected to fail.
