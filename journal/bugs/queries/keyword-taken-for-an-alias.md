# A DELETE took a stray keyword for an alias

**How it showed.** `DELETE FROM t LIMIT` and `DELETE FROM t END` removed every row. PostgreSQL rejects both.

**Cause.** Any word after the table, other than `USING`, `WHERE` and `RETURNING`, was its alias.

**Fix.** A keyword that needs quotes as a name is an alias only after `AS`, and otherwise gets `0A000`. `DELETE FROM t *` and `DELETE FROM ONLY (t)` now parse.

**Tests.** `test_a_delete_takes_no_stray_keyword_for_an_alias` in `tests/queries/test_syntax.py`.

**Cost.** A few aliases that PostgreSQL allows, such as `position`, need `AS`.

**Review.** An independent review put each of PostgreSQL's keywords, and some symbols, at each place of eleven `DELETE`s, `TRUNCATE`s, `DROP`s and `INSERT`s: about 100,000 statements. `DELETE FROM t current_date` and `DELETE FROM t USING u AND` were still carried out, and by reading it found `DELETE FROM t AS WHERE`.
Now no reserved word and no string is a table's alias, in any statement. The other forms that only Trefoil takes have one plain meaning, and were left: `==`, `[1]`, `int 1`, a bare `SELECT` in `VALUES`, a reserved word as the name in `DROP TABLE`, and `day` and the like as a column's alias without `AS`.

**A second fix.** A second round, with seven more statements, found that the parser drops a stray `GLOBAL` or `WITH` after an alias (`test_a_stray_word_after_a_table_is_a_syntax_error`). `GLOBAL` begins a join of another database, and is now a plain word. `WITH` is dropped only after `unnest`, where it is now looked for before the parser runs.

Another independent review sent 27 statements with quoted, unreserved and reserved aliases. Those that PostgreSQL's grammar allows were answered, and each `DELETE` that ended in a stray word was refused and removed nothing.

**Review.** An independent review of the second fix sent 34 statements with `GLOBAL`, `WITH`, `ARRAY`, `recursive` and operators as aliases. No stray word was dropped, and nothing that worked before was refused. `SELECT a OR b and FROM t` is now taken with `and` as an alias, where PostgreSQL takes that only after a simpler expression.
