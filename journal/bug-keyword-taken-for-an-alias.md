# A DELETE took a stray keyword for an alias

**How it showed.** `DELETE FROM t LIMIT` and `DELETE FROM t END` removed every row. PostgreSQL rejects both.

**Cause.** Any word after the table, other than `USING`, `WHERE` and `RETURNING`, was its alias.

**Fix.** A keyword that needs quotes as a name is an alias only after `AS`, and otherwise gets `0A000`. `DELETE FROM t *` and `DELETE FROM ONLY (t)` now parse.

**Tests.** `test_a_delete_takes_no_stray_keyword_for_an_alias` in `tests/test_syntax.py`.

**Cost.** A few aliases that PostgreSQL allows, such as `position`, need `AS`.
