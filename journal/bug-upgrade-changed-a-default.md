# The upgrade changed what a default gives

**Found by** an independent test of the operator's tools.

**How it showed.** `DEFAULT time_bucket('1 day', now(), '+02:00')` gave 22:00 before `FINISH UPGRADE`, and 02:00 after it.

**Cause.** That zone [changed its sign](bug-upgrade-changed-buckets.md). A view records which rules it was written for, and a default is only a text.

**Fix.** In a stored default, a bare offset keeps its earlier sign. A later one is stored as `'UTC+02:00'`, which 0.2.0 did not accept. So this holds for backups and the trash too. The other corrections of buckets do reach old defaults, and so does the sign of an offset that is computed. The test also showed that a query without a table had the new rules before `FINISH UPGRADE`. It now asks for the catalog.

**Test.** `test_a_default_keeps_the_bucket_that_it_had_when_it_was_written` in `tests/test_upgraded_views.py`.

**Still open.** An independent test of this fix found that it misses an offset within an expression, and zones such as `'EET'`. A default would have to store the format in which it was made, as a view does. That was not tried.
