# Limits in stages were cut to 32 bits

**How it showed.** In stages, `LIMIT 4294967296` in a subquery counted 12 rows of 30.

**Cause.** DataFusion ships the counts of several operators as 32-bit numbers, and cuts them without an error.

**Fix.** A plan in which a limit and its offset add up to more than that is not run in stages (`plan/size.rs`).
Replicas' fragments already had such a check.

**Test.** `a_limit_has_64_bits` in `tests/queries/test_optimiser.py`.

**Cost.** Such a query runs on one node.

The same test showed two sums that wrapped around in 64 bits: that of an offset and a count in `FETCH ... WITH TIES`,
which now subtracts instead, and that in the rule which moves limits down, which now leaves such a limit alone.

**Review.** An independent review tried counts beyond 32 bits from a subquery, in the branches of a union, in a lateral
subquery and in `ROWS` and `GROUPS` frames, in stages too. Its four queries gave PostgreSQL's answers. It did not read the change.
