# Small differences in scalar functions

**How it showed.** `'-Infinity'::numeric ^ 9007199254740993` was positive. Comparing a date beyond the year 294246 with a timestamp failed. A `LIKE` pattern that ends in its escape failed with `22025` where PostgreSQL gives false. `to_char` with `V` gave `#`s for an `integer` that wraps around in PostgreSQL, and `inf` for a float that overflows.

**Cause.** The power went by way of doubles, and the comparison by way of a cast. The other two are accidents of PostgreSQL's implementation.

**Fix.** The power takes only the side of 1 that the base is on, and whether the exponent is odd. A comparison puts a far date just before infinity. The `LIKE` pattern and the wrapped `integer` are refused with `0A000`.

**Tests.** `test_the_answer_is_postgres_own` and `test_what_postgres_answers_and_we_cannot_is_refused_as_unsupported` in `tests/writes/test_values.py`.

**Cost.** Such a pattern gets `0A000` also where PostgreSQL gives `22025`.

**A second fix.** `cbrt` differed in its last digit, since Rust has a function of its own by that name. It now calls glibc's, as `ln` and `sin` do (`test_cbrt_has_the_last_digit_that_postgres_has`). That takes the one `unsafe` declaration outside the fuzzer, and as for those functions, nodes with different C libraries could disagree. Some rare forms, such as `UESCAPE` and `current_user` in `FROM`, got another error than `0A000`, and are now refused or answered (`test_a_rare_form_that_postgres_takes_is_answered_or_refused_as_unsupported`).

**Review.** An independent review compared 235 powers, far dates, patterns and pictures with PostgreSQL. It found no wrong value. Where `V` shifts a `bigint` beyond its range, PostgreSQL fails, and we answer as it does for a `numeric`.

**A second review.** Another independent review took up two differences that the differential test found later. `date_part` differed in its last digit, and not only for the epoch of an interval, but for seconds and milliseconds of any type, and for epochs over 285 years from 1970. It was rounded once, as `extract` is, where PostgreSQL adds up doubles. It now does the same (`test_date_part_has_the_last_digit_that_postgres_has`). A whole power of over 2,606 digits got `22003` although PostgreSQL can hold it, and now gets `0A000`. The review also checked that the tests' PostgreSQL takes `cbrt` from the host's C library, as we do.

**A later fix.** An untyped parameter within `pg_typeof` was taken for text, since types were read from the plan, which leaves that argument out. The type of each parameter's first use is now noted as
the query is bound, and serves for those that the plan lacks (`test_a_parameter_within_pg_typeof_takes_its_type_from_its_use`).

**Review.** An independent review tried the new rounding of `date_part` in 1,020 queries over random times, dates and intervals. The 894 that were answered had PostgreSQL's digits, and the rest got `0A000`. The build before the fix had 112 of them wrong.
