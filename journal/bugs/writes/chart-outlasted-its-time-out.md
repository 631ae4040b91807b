# A chart with many statistics outlasted its time-out

**Found by** an independent test of load and size.

**How it showed.** 130 calls of `corr` over 180,000 rows got `57014` after 17 s, with a time-out of 2 s.

**Cause.** A panel's plan ran on the thread of its client if the store had given it few groups. That was also so when the store had given none, and DataFusion grouped the rows. It merges what it has spilled without a pause. The first guess, that the store's totals were slow to finish, was wrong: a backtrace showed this.

**Fix.** A plan that groups scanned rows runs on the bulk threads. Doing so only if many rows were estimated left the bug in 2 runs of 20. The client hears of its time-out at once, though the bulk thread still ends its step.

**Test.** `test_a_chart_with_many_statistics_leaves_the_threads_of_clients_free`.
