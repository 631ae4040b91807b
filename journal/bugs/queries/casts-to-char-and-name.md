# Casts to `"char"` and `name` kept the whole text

**How it showed.** `DELETE ... WHERE turbine::"char" <> 't'` removed every row, where PostgreSQL removes none.

**Cause.** Both names were taken for `text`.

**Fix.** The casts cut the text, to one byte and to 63. Within its expression the value keeps a label, so that a literal which it is compared with is cut too, and `pg_typeof` names its type. A `"char"` is refused wherever it would lose that label.

**Tests.** `test_the_answer_is_postgres_own` in `tests/writes/test_values.py`.

**Cost.** Outside queries of `pg_catalog`, a `"char"` must be cast to `text` to be selected.

**A second fix.** A `name` and a `regtype` were described to clients as `text`, and lost their label in a subquery. The binder now keeps a column's label, and the answer's type travels in a mark on the column's name, which the optimiser and cached plans leave alone. `test_a_value_of_one_of_the_catalogs_types_is_described_as_that_type` shows it.

**Review.** An independent review compared 800 uses of twelve spellings of such types with PostgreSQL. No `"char"` gave a wrong answer. A literal of over 63 bytes was not cut beside a `name` in `coalesce`, `greatest` or `CASE`,
the operand of a `CASE` lost its label, `SELECT name 'a'` gave the column `name`, and `true::name` was `true`. The last is refused, and the others are fixed. The tests above have them. Such a literal is still not cut in the array of `ANY` or as
the default of `lag`, nor is an untyped parameter, since the label does not reach those.

**A second review.** Another independent review tried names in groupings, joins and subqueries. The second fix had made `upper(x::name) ... GROUP BY x::name` fail with `42803`, since the key was marked twice. That is mended. A name now also keeps its type in `CASE`, `coalesce`, `nullif`, `greatest`, set operations and `VALUES`. The same test shows both.

**Review.** An independent review tried the last fixes in 650 queries, which paired names, texts and literals in ten expressions and three set operations. A long text is still not cut as the first argument of `nullif`, or in the column of a `RIGHT JOIN ... USING`,
and both are described as `text`. `pg_catalog.name 'a'` and `name U&'a'` get `42601`.

**A third fix.** The label now reaches recursive CTEs, `nullif`, `lag`, `USING` and the array of `ANY`. An untyped parameter is a `name` if its first use is beside one, though it is still described as `text`.
There are no arrays of names, so one is refused unless it is written out for `ANY` or is cast. So are an array of `regtype`, and a `regtype` among other values. Any type after `pg_catalog.` or in quotes can begin a literal.
The tests are `test_a_value_of_one_of_the_catalogs_types_is_described_as_that_type`, `test_an_untyped_parameter_is_a_name_if_it_first_meets_one` and
`test_a_rare_form_that_postgres_takes_is_answered_or_refused_as_unsupported`.

**Review.** An independent review tried eleven arrays of names, of the kinds that tools ask for, with and without the third fix. Those in queries of the catalog, and under `ANY`, are answered as before. `ARRAY[current_schema()]` on its own and `array_agg(pg_typeof(x))` are newly refused.

**A fourth fix.** The catalog's own evaluator cut a literal only beside a constant name, and cut no cast. PostgreSQL cuts a table's name when it creates it, and we keep 255 bytes, so a plain cut would hide such tables from tools.
But `max_identifier_length` is 63, and the docs say that a cast cuts. So a text is now cut where it becomes a name, unless a relation or a column is called so. A parameter that was declared as a text is compared whole, as in PostgreSQL.
The tests are `test_a_text_is_cut_where_it_becomes_a_name` and `test_a_table_or_column_whose_name_is_longer_than_postgres_keeps_is_found` in `tests/clients/test_catalog.py`.
An independent review of the earlier fixes made this one, and held 40 expressions against PostgreSQL, each with seven kinds of literal and parameter.

**A fifth fix.** The planner takes the catalog's names for texts, so it did not cut a literal beside one, and its cast to `name` hid the tables with long names. A plan that reads the catalog is now checked once it has its parameters.
It gets `0A000` if a column is compared with a constant of over 63 bytes that is no name but whose cut is one, or if a constant that is such a long name is cast to `name`. The check does not know which column it is, and takes `'...'::text` for a literal, so it refuses a little more than it must.
The test is `test_the_planner_refuses_a_long_text_only_where_it_would_miss_a_name`.

**Left open, until [names were cut](../../long-names.md).** That check sees only constants in plain comparisons and casts, and not a text in `coalesce` or the like (`test_the_planner_cuts_a_literal_that_shares_a_type_with_a_name_of_the_catalog`), nor one that is computed.
A parameter that is declared as `name` is cut by its decoder, which has no catalog, and a worker cannot tell it from a name of 63 bytes. No fix was built for it (`test_a_table_with_a_long_name_is_found_by_a_parameter_of_type_name`), nor for the next.
A parameter that is declared as `varchar` reaches the evaluator as a `text` does, so it is not cut before a name in `coalesce` or the like (`test_a_varchar_parameter_before_a_name_is_cut`).

**Review.** An independent review of the fourth fix gave tables, columns and layouts names of 58 to 255 bytes, in ASCII and beyond, and users names of up to 63. It looked them up through psql, SQLAlchemy, asyncpg, ADBC and JDBC, and with 17 queries
that had literals and four kinds of parameter. The tools found all of them. As before the fix, a parameter that is declared as `name`, or a cast in a query that is left to the planner, does not find a table with a longer name than 63 bytes.
The fifth fix refuses that cast, and the parameter is still open.

**Review.** An independent review of the fifth fix sent 19 statements with long names and texts, as literals, parameters and arrays, also empty and null ones. The new check refused no ordinary one. It refused only one that was made for it,
which joins the catalog to a table and compares that table's own column with a long text whose first 63 bytes are a table's name. That is the excess that is described above.
