# Some literals were misread

**How it showed.** `SELECT 0b11` gave 0, and `1e1_0` gave 10. A string that was continued on the next line lost its second part, and `E'\v'` was `v`.

**Cause.** The parser of queries took the rest of the literal for an alias, and has other escapes than the lexer that reads an `INSERT`.

**Fix.** That lexer now reads a query's literals too, and hands the parser plain ones. Letters straight after a number are a syntax error, as in PostgreSQL.

**Tests.** `test_the_answer_is_postgres_own` in `tests/writes/test_values.py`.

**Cost.** `SELECT 1a` is no longer accepted.

**Review.** An independent review tried escapes, continued strings, comments and numbers in other bases, also in turn in queries of one shape, so that they met cached plans. None was misread.
