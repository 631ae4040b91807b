# Dropped wide tables left no memory for any worker

An independent test of growth found it.

**How it showed.** A table of 1,500 columns was made and dropped 450 times. Every query of `pg_catalog` or in a worker then got `53200`, and sixteen at once took a node of 512 MiB past 1,024.

**The cause.** The limit on definitions did not count columns. Each worker was sent all tables, also those in the trash or purged from it, and the node kept what it had sent to each.

**The fix.** A worker gets a dropped table only if its snapshot sees that, or it has replaced or fed one that the snapshot sees. Live tables' columns count towards the limit on definitions. Dropped tables' columns have a larger limit of their own, at which new tables are refused, and never a `DROP`.

**The test.** `test_workers_are_not_sent_the_columns_of_dropped_tables`.
