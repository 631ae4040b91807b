# Revoking users one by one ended a node

An independent test of growth found it.

**How it showed.** 402 columns were granted to 400 users. After about 40 single `REVOKE`s a node of 512 MiB passed 1,024, and often again at its restart.

**The cause.** Any change of rights kept all the former ones for 15 minutes, for earlier snapshots. No limit may refuse a withdrawal.

**The fix.** From format 20 on, the catalog keeps only what tells the former rights from the next. Sharing them in memory would have needed no format, but the saved catalog would still have had each copy. Working out what one user had at each time undoes only that user's part. The limit on definitions also counts what a grant on a column takes in memory.

**The tests.** `test_revoking_users_one_by_one_takes_memory_only_for_what_is_revoked` and `former_rights_take_only_what_has_changed_and_are_seen_as_they_were`.

**Still open.** Until `FINISH UPGRADE`, all copies of the catalog must keep them as the previous release does.
