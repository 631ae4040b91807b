# An aggregate could depend on its reader

**Found by** an independent test of aggregates.

**How it showed.** `"current_user"()` was accepted in its query, although `current_user` is refused.

**Cause.** The check passed over names in quotes.

**Fix.** It refuses those that are called.

**Test.** The list of refused queries in `tests/aggregates/test_materialized.py`.
