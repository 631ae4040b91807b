# `if_not_exists => true` shortened a retention

**Found** by an independent test of continuous aggregates. `add_retention_policy(..., if_not_exists => true)` replaced a retention of a year, and rows expired.

**Cause.** The functions for policies passed over all but their first arguments.

**Fix.** Each lists its arguments, and refuses any other with `42883`. `if_not_exists` is heeded, by name or by position.

**Test.** `test_a_retention_policy_heeds_all_its_arguments` in `tests/aggregates/test_final_buckets.py`.
