# The upgrade changed what a default gives

**Found by** an independent test of the operator's tools.

**How it showed.** `DEFAULT time_bucket('1 day', now(), '+02:00')` gave 22:00 before `FINISH UPGRADE`, and 02:00 after it.

**Cause.** That zone [changed its sign](../queries/upgrade-changed-buckets.md). A view records which rules it was written for, and a default is only a text.

**Fix.** A default that is made in format 17 and has buckets is stored with a leading space, which 0.2.0 always trimmed. Any other is bound by the earlier rules, as an old view is. So this holds for backups and the trash too. The first fix respelt bare offsets, and an independent test found that it missed `'EET'` and computed offsets. A query without a table also had the new rules before `FINISH UPGRADE`. It now asks for the catalog.

**Test.** `test_a_default_keeps_the_bucket_that_it_had_when_it_was_written` in `tests/upgrades/test_upgraded_views.py`.
