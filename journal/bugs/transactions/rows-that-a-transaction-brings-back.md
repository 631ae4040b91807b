# Statements missed the expired rows that their own transaction brought back

Found by an independent test of the fixes. After an uncommitted longer retention, a copy lacked those rows, and a `TRUNCATE` then took them for good. After a waiting insert, a `DELETE` left them.

**Cause.** A query from a cached plan saw the windows that an uncommitted definition had brought back. A worker's scans were routed by the committed catalog, and did not.

**Fix.** Those scans now get the transaction's windows. They are still in the trash until the commit. So a copy, and a `DELETE` or `UPDATE` after changes that wait, get `0A000`.

**Test.** `test_all_queries_see_the_rows_that_their_transaction_brings_back` and `test_a_statement_that_would_miss_the_rows_that_its_transaction_brings_back_is_refused`.
