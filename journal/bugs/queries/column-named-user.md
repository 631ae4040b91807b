# A column named `user` could not follow its table's name

**How it showed.** `SELECT t.user FROM t` failed with `42883`, as a call of `t.user()`.

**Cause.** The parser takes the word for the function wherever it stands.

**Fix.** After a dot, the word is quoted before the query is parsed.

**Tests.** `test_the_answer_is_postgres_own` in `tests/writes/test_values.py`.

**Cost.** Nothing.

**Review.** An independent review tried fourteen such words in thirteen places. `user` held. The other functions without brackets, such as `t.current_date` and `t.localtime`, failed in the same way, and are now quoted too.
