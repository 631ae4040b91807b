# `add_retention_policy` refused a parameter

**Found by** an independent test of aggregates.

**How it showed.** `if_not_exists => $1` was a syntax error. 0.2.0 had passed over it.

**Cause.** Only a literal was read.

**Fix.** The argument is run as a query.

**Test.** `test_a_retention_policy_heeds_all_its_arguments` in `tests/aggregates/test_final_buckets.py`.
