# A stray END cut a query or a DELETE short

**How it showed.** `DELETE FROM t WHERE site = 'a' END time < '2026-10-02'`, with `END` typed for `AND`, removed all of site `a`. So did one `END` too many after a `CASE`. PostgreSQL rejects both.

**Cause.** The parser stops without an error at an `END` that follows a whole statement, and leaves the rest unread.

**Fix.** A text must be read to its end.

**Test.** `test_a_delete_removes_the_rows_that_postgresql_does` in `tests/queries/test_syntax.py`.

**Cost.** `SELECT 1 end`, where PostgreSQL takes `end` for an alias, is now a syntax error. It used to lose the alias, and any `FROM` after it.

**Review.** An independent review tried about 120 malformed and rare `DELETE`s beside PostgreSQL. None lost a part of its condition. But a keyword after the table passed for an alias: see `bugs/queries/keyword-taken-for-an-alias.md`.
