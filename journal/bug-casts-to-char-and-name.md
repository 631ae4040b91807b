# Casts to `"char"` and `name` kept the whole text

**How it showed.** `DELETE ... WHERE turbine::"char" <> 't'` removed every row, where PostgreSQL removes none.

**Cause.** Both names were taken for `text`.

**Fix.** The casts cut the text, to one byte and to 63. Within its expression the value keeps a label, so that a literal which it is compared with is cut too, and `pg_typeof` names its type. A `"char"` is refused wherever it would lose that label.

**Tests.** `test_the_answer_is_postgres_own` in `tests/test_values.py`.

**Cost.** Outside queries of `pg_catalog`, a `"char"` must be cast to `text` to be selected.

**Not done.** A `name` and a `regtype` are still described to clients as `text`, and lose their label in a subquery. `tests/test_known_issues_values.py` shows it.
