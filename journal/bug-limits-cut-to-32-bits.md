# Limits in stages were cut to 32 bits

**How it showed.** In stages, `LIMIT 4294967296` in a subquery counted 12 rows of 30.

**Cause.** DataFusion ships the counts of several operators as 32-bit numbers, and cuts them without an error.

**Fix.** A plan in which a limit and its offset add up to more than that is not run in stages (`plan/size.rs`).
Replicas' fragments already had such a check.

**Test.** `a_limit_has_64_bits` in `tests/test_optimiser.py`.

**Cost.** Such a query runs on one node.
