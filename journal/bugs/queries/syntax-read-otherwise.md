# Several forms of syntax were read otherwise than in PostgreSQL

**How it showed.** These gave other rows or values, also in a `DELETE`:

- `NOT EXISTS (...) IS NULL`, and `NOT EXISTS` before any other operator that binds more tightly than `NOT`;
- `(SELECT ... LIMIT 2) ORDER BY x` and `(... LIMIT 2) OFFSET 1`, whose clauses PostgreSQL gives to the one query in the brackets;
- `trim(LEADING a, b)`, which trimmed both ends;
- `SELECT interval '5' minutes`, which to PostgreSQL is five seconds with an alias; `ESCAPE '#' || ''`; and `U&"n"`;
- `SELECT 16777217 UNION ALL SELECT 1::real UNION ALL SELECT 1::float8`, where the integer becomes a `real` on its way; and a column of `USING` over an integer and a `numeric`.

Others failed, mostly with `42601`: `x IN ((SELECT ...), 2)`, `SELECT time "Time"`, a comment that touches an operator, and names such as `top`, `start` and `sample`.

**Cause.** The parser serves many databases. The generators of the differential test put every operand in brackets and write each clause in one way, so they met none of this.
It was found by operators drawn without brackets, by trying each of the parser's keywords as a name, and by reading the parser.

**Fix.** `grammar.rs` reads `NOT`, `trim`, `IN` and a quoted alias itself, and the other databases' keywords are made plain words. The binder merges the clauses around brackets, and follows PostgreSQL's order of conversions.
The forms in the fourth item are refused with `0A000`.

**Tests.** `tests/queries/test_syntax.py`, whose `test_operators_without_brackets_bind_as_in_postgresql` draws such expressions.

**Cost.** An interval with a unit that PostgreSQL lacks, such as `minutes`, needs an `AS` after it at the end of an item of the select list.

**Review.** An independent review held about 200 more statements against PostgreSQL, and each of its keywords as an alias and as a name. `x::text COLLATE "C"`, an operator that touches a `--` comment, and columns called `cube` or `exists` failed with `42601`, and now work. A keyword as an alias without `AS`, a comparison as a bound of `BETWEEN`, `CAST` in `FROM` and two more forms now get `0A000`. Over 100 nested `CASE`s were a syntax error, and are now refused as too deep.

**A later fix.** A CTE called `recursive`, and `or` or `like` as an alias just before `FROM`, now work. So does the type `text ARRAY`, whose second word was taken for an alias. `ARRAY[1]` after a type, `COLLATION FOR`, `TREAT`, `IS JSON` and the national character types get `0A000` (`test_a_rare_name_or_type_is_no_syntax_error`).

**Still open.** Of some sixty more forms that were tried then, those in `test_a_rare_form_of_syntax_is_answered_or_refused_as_unsupported` still fail with another error than `0A000`. Each needs a rule of its own, since nothing else tells it from a mistake.
