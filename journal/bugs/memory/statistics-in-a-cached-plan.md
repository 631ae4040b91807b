# A cached plan's statistics stopped every client of the node

**Found by** an independent test of load and size.

**How it showed.** Four queries with 34 calls of `corr` and its kin ran for 30 s in spite of a time-out of 2 s, and others' `INSERT`s waited as long.

**Cause.** A step that groups was priced by its arguments. Finishing one group's exact correlation can take 50 µs, and the step ran on the threads that serve clients.

**Fix.** The step measures its states as they grow, and counts those of statistics sixteen times. Beyond its room it leaves the query to a worker. Replicas' totals of over 4 MiB are finished on the bulk threads, however few their groups.

**Test.** `test_a_cached_plan_leaves_slow_statistics_to_a_worker`.
