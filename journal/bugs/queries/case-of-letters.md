# ILIKE and regular expressions ignored case by other rules

**How it showed.** `'İzmir' ILIKE 'izmir'` was false, and `'µm' ILIKE 'μm'` (the micro sign and the Greek letter) was true. So was `~*`. A `DELETE` removed other sites than PostgreSQL's. `upper(x COLLATE "C")` changed letters beyond ASCII.

**Cause.** Arrow and the library of regular expressions fold case as Unicode does. PostgreSQL compares small letters for `ILIKE`, and gives each letter of a regular expression its own two cases. `COLLATE "C"` was accepted and ignored.

**Fix.** `ILIKE` is a function of our own, and the translation of a regular expression writes both cases out. Where a text might have the C collation, a function that goes by case or by classes of letters refuses a value beyond ASCII with `0A000`.

**Tests.** `ilike_compares_small_letters`, `a_regular_expression_ignores_case_letter_by_letter` and `test_like_and_ilike_agree_with_postgresql_on_all_short_patterns` in `tests/queries/test_syntax.py`.

**Cost.** `ILIKE` over a text value works a row at a time, which is slower. That was not measured. Once anything in a query has the C collation, so might its later `UNION`s, `VALUES` and scalar subqueries, and they are checked too. So is a column that the query also selects with `COLLATE "C"`.

**Review.** An independent review tried brackets, ranges, escapes and parameters in patterns, and got PostgreSQL's answers. It found that the first fix refused `lower(x COLLATE "C")` even for ASCII, and let `upper('é'::name)` and `\w` through. So the check now looks at each value, and the collation is followed from a `name` and through columns
(`the_c_collation_is_no_matter_for_ascii`, `the_c_collation_stays_with_its_own_column` and `test_what_would_be_misread_is_refused_as_unsupported`).

**A second fix.** Queries of the catalog have an evaluator of their own, whose types carried no collation. So regular expressions, `initcap` and texts made from a name knew all letters, and `COLLATE` changed nothing.
Each type there now carries one, by PostgreSQL's rules, and a function that is called in the C collation knows only ASCII's letters. A refusal would not do: one table with such a name would make a tool's listing of all tables fail.
A query that the evaluator leaves to the planner, such as one that also reads a user's table, took the catalog's names for plain texts. They now have the collation there too, and so are refused if they are beyond ASCII and meet such a function.
The tests are `test_only_ascii_has_letters_in_the_c_collation` and `test_the_planner_refuses_the_case_of_a_name_only_if_it_is_beyond_ascii` in `tests/clients/test_catalog.py`.

**Review.** A later independent review passed the C collation through about 40 kinds of expression and subquery. It was lost in `LATERAL (SELECT site COLLATE "C")`, since a column of the outer row was looked up only in its plain form. That is now refused like the rest. `1::text COLLATE "C"` was called `?column?`, and is now called `text`.

**Review.** An independent review of the second fix held about 40 queries against PostgreSQL, with names in unions, aggregates, recursion, `USING` and joins with a user's table. None gave a wrong answer. Three that are left to the planner were refused, since the database had a name beyond ASCII. None of `tests/clients/catalog_queries.sql` was.
