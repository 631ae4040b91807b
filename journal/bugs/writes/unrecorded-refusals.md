# Refusals by grants and policies were not recorded

**Found by** an independent test of rights.

**How it showed.** A user with any one grant left no event by trying other tables.

**Cause.** Only the checks before a statement recorded anything.

**Fix.** A statement that ends in `42501` is recorded, unless it has been already.

**Test.** `test_a_refusal_by_a_grant_or_a_policy_is_recorded` in `tests/rights/test_write_rights.py`.
