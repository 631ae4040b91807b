# ILIKE and regular expressions ignored case by other rules

**How it showed.** `'İzmir' ILIKE 'izmir'` was false, and `'µm' ILIKE 'μm'` (the micro sign and the Greek letter) was true. So was `~*`. A `DELETE` removed other sites than PostgreSQL's. `upper(x COLLATE "C")` changed letters beyond ASCII.

**Cause.** Arrow and the library of regular expressions fold case as Unicode does. PostgreSQL compares small letters for `ILIKE`, and gives each letter of a regular expression its own two cases. `COLLATE "C"` was accepted and ignored.

**Fix.** `ILIKE` is a function of our own, and the translation of a regular expression writes both cases out. A function that goes by case is refused with `0A000` for a text in the C collation.

**Tests.** `ilike_compares_small_letters`, `a_regular_expression_ignores_case_letter_by_letter` and `test_like_and_ilike_agree_with_postgresql_on_all_short_patterns` in `tests/test_syntax.py`.

**Cost.** `ILIKE` over a text value works a row at a time, which is slower. That was not measured. Once a select list has given out a text with `COLLATE "C"`, any text column of the query is taken to have it.

**Still open.** A `name` is in the C collation too, and classes such as `\w` depend on it (`test_only_ascii_has_letters_in_the_c_collation`). Refusing those would refuse `lower(current_user)` and `x COLLATE "C" ~ '^a'`, which are in ordinary use. Giving the answer takes a second form of each function, which was not built.
