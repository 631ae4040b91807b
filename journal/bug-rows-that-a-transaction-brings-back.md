# Statements missed the expired rows that their own transaction brought back

Found by an independent test of the fixes. After an uncommitted longer retention, a copy lacked those rows, and a `TRUNCATE` then took them for good. After a waiting insert, a `DELETE` left them.

**Cause.** Not every way of reading sees windows that only an uncommitted definition has brought back. Why is not traced, and queries there still disagree.

**Fix.** Such a copy, and a `DELETE` or `UPDATE` after changes that wait, get `0A000`.

**Test.** `test_a_statement_that_would_miss_the_rows_that_its_transaction_brings_back_is_refused`.
