# One call of random() was drawn several times

**How it showed.** `SELECT DISTINCT ON (k) i, n ... ORDER BY k, random()`, the usual way to take a random row of each
group, gave each column from another row. `CASE floor(random() * 2) WHEN 0 ... WHEN 1 ... END` was null for a quarter
of the rows. A `CASE` of booleans, `coalesce`, `nullif`, `array_agg(DISTINCT ...)` and a condition on a random key of
`GROUP BY` went wrong in like ways. An independent review found these.

**Cause.** Planning repeats expressions: a sort key for each column of a `DISTINCT ON`, an operand for each `WHEN`, a
group's key in a condition that moves below it. Each copy drew its own value.

**Fix.** Such keys and arguments are made columns first (`draw_once` in `plan/bind/grouping.rs`). A `CASE` that draws
has an operand, which DataFusion computes once and does not simplify. `coalesce` computes each argument once. `nullif`
of a random value is refused with `0A000`, and so is a `CASE` that compares one with values of several types.

**Test.** `a_random_value_in_a_case_is_drawn_once`, `a_random_key_is_drawn_once` and
`test_a_random_value_that_cannot_be_drawn_once_is_refused` in `tests/queries/test_optimiser.py`. Their chance of failing on
right code is below 1e-40.

**Cost.** A `coalesce` with `random()` before its last argument no longer protects the later ones from errors.

**The opposite.** Draws that should be several were one. That is in [another entry](random-draws-were-shared.md).

**Review of the fix.** An independent review held about 65 variants against PostgreSQL, and found two bugs of the fix itself. Two equal arguments of one aggregate shared a draw, so `corr(DISTINCT random(), random())` was 1, and an argument was drawn for rows that its `FILTER` left out, where it could fail. Each argument is now drawn by itself, behind the filter (`test_each_random_argument_is_its_own_draw_behind_the_filter`); a later independent review read that change, and tried ten such aggregates, with `FILTER`, `ROLLUP` and `WITHIN GROUP`, without finding a fault. It also found an older bug, since [fixed](random-draws-were-shared.md): equal keys and equal aggregates were computed once.
