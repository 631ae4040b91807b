# A truncated table filled again

**Found by** an independent test of tables.

**How it showed.** After `TRUNCATE`, a longer retention brought back six rows.

**Cause.** A deletion passes over windows in the trash.

**Fix.** One that covers a window whole purges it as it is saved. [Others](deletions-in-the-trash.md) are logged in it.

**Test.** `tests/retention/test_expired_deletions.py`.
