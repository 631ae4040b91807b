# Small differences in scalar functions

**How it showed.** `'-Infinity'::numeric ^ 9007199254740993` was positive. Comparing a date beyond the year 294246 with a timestamp failed. A `LIKE` pattern that ends in its escape failed with `22025` where PostgreSQL gives false. `to_char` with `V` gave `#`s for an `integer` that wraps around in PostgreSQL, and `inf` for a float that overflows.

**Cause.** The power went by way of doubles, and the comparison by way of a cast. The other two are accidents of PostgreSQL's implementation.

**Fix.** The power takes only the side of 1 that the base is on, and whether the exponent is odd. A comparison puts a far date just before infinity. The `LIKE` pattern and the wrapped `integer` are refused with `0A000`.

**Tests.** `test_the_answer_is_postgres_own` and `test_what_postgres_answers_and_we_cannot_is_refused_as_unsupported` in `tests/test_values.py`.

**Cost.** Such a pattern gets `0A000` also where PostgreSQL gives `22025`.

**A second fix.** `cbrt` differed in its last digit, since Rust has a function of its own by that name. It now calls glibc's, as `ln` and `sin` do (`test_cbrt_has_the_last_digit_that_postgres_has`). That takes the one `unsafe` declaration outside the fuzzer, and as for those functions, nodes with different C libraries could disagree. Some rare forms, such as `UESCAPE` and `current_user` in `FROM`, got another error than `0A000`, and are now refused or answered (`test_a_rare_form_that_postgres_takes_is_answered_or_refused_as_unsupported`).

**Still open.** The differential test later found that `date_part('epoch', interval)` can differ in its last digit, and that a `numeric` which is too long for us and not for PostgreSQL gets `22003`, and that an untyped parameter within `pg_typeof` is taken for text. All three are in `tests/test_known_issues_values.py`. No fix was tried.

**Review.** An independent review compared 235 powers, far dates, patterns and pictures with PostgreSQL. It found no wrong value. Where `V` shifts a `bigint` beyond its range, PostgreSQL fails, and we answer as it does for a `numeric`.
