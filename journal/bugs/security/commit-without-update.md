# A commit without UPDATE was told that its time was rounded

**Found by** a review of the open bugs.

**How it showed.** A user's waiting row met one that another had stored meanwhile. The `COMMIT` got `22000`, and not `42501`.

**Cause.** Replicas refuse both kinds of row in one way, and only the statement knew which it had sent.

**Fix.** The statement leaves its error with the rows that wait.

**Test.** `test_nor_does_its_commit_change_one_that_has_come_meanwhile` in `tests/rights/test_write_rights.py`.
