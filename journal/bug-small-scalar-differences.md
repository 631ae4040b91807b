# Small differences in scalar functions

**How it showed.** `'-Infinity'::numeric ^ 9007199254740993` was positive. Comparing a date beyond the year 294246 with a timestamp failed. A `LIKE` pattern that ends in its escape failed with `22025` where PostgreSQL gives false. `to_char` with `V` gave `#`s for an `integer` that wraps around in PostgreSQL, and `inf` for a float that overflows.

**Cause.** The power went by way of doubles, and the comparison by way of a cast. The other two are accidents of PostgreSQL's implementation.

**Fix.** The power takes only the side of 1 that the base is on, and whether the exponent is odd. A comparison puts a far date just before infinity. The `LIKE` pattern and the wrapped `integer` are refused with `0A000`.

**Tests.** `test_the_answer_is_postgres_own` and `test_what_postgres_answers_and_we_cannot_is_refused_as_unsupported` in `tests/test_values.py`.

**Cost.** Such a pattern gets `0A000` also where PostgreSQL gives `22025`.

**Not done.** `cbrt` still differs from glibc's in its last digit. Ours is the correctly rounded one, and PostgreSQL's depends on its C library, so nodes that called theirs could disagree.
