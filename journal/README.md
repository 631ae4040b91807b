# The journal

Why things are as they are, with what was tried and what failed.

## Read these first

1. [What C-Store and heterogeneous replicas teach](prior-work.md): where the three sort orders come from
2. [Snapshots](snapshots.md): why a query reads one cut without trusting a clock
3. [Exact sums](exact-sums.md): why every layout gives the same bits
4. [Series in runs](runs.md): how a row comes to take under a byte
5. [Real transactions](real-transactions.md): why the catalog is the only record of commits
6. [Summaries, tiles and the search backwards](shortcuts.md): why a refreshed panel reads few rows
7. [Rebuilding](rebuilding.md): how a lost order comes back from the other two
8. [A disk that goes back in time](old-disks.md): what Raft alone does not protect
9. [Simulating whole nodes](simulation.md): how the protocols are tested
10. [Where the time goes](where-the-time-goes.md): what limits the main job

## Decisions and measurements

### Storage

- [One format, with named fields](one-format.md)
- [Fixing bugs while 0.2.0 is in the cluster](mixed-releases.md) (superseded by [one format](one-format.md))
- [The segment format](segment-format.md) (superseded by [runs](runs.md))
- [Series in runs](runs.md)
- [A source's batch as a frame](frames.md)
- [Writing each row once](writing-once.md)
- [A log's entry as a matrix](sheets.md)
- [Merging](merging.md)
- [Merging, checking and rebuilding by coded runs](merging-by-runs.md)
- [Gathering an hour into one file](gathering.md)
- [Ninety days: rollups, and replicas that go dormant](history.md)
- [Dictionaries that are only glanced at](outlines.md)
- [Cohorts: making a cold replica cheap](cohorts.md)
- [Exact sums](exact-sums.md)
- [Replacing rows](replacing-rows.md)
- [Changing only the columns that a write names](partial-rows.md)
- [Correcting rows in bulk](bulk-corrections.md)
- [Deleting rows, and adding columns](deleting.md)
- [Staged parts, branches, and commits that are prepared](staged-parts.md)
- [Windows of any length](windows.md)
- [Partitioning](partitioning.md)
- [Mending three damaged replicas from one another](salvage.md)
- [Reading ahead of a scan](reading-ahead.md)

### Layouts and routing

- [What C-Store and heterogeneous replicas teach](prior-work.md)
- [The router](router.md) (partly superseded by [prices](prices.md))
- [Prices, queues and shedding](prices.md) (partly superseded by [profiles](prices-from-profiles.md))
- [Pricing layouts without asking for quotes](prices-from-profiles.md)
- [Detours in a busy cluster](detours.md)
- [Tolls: moving work off a node that is short of cores](tolls.md)
- [Measuring what the layouts are worth](cold-reads.md)
- [Advice on layouts](advice.md)
- [Changing layouts online](changing-layouts.md)
- [The directory of tags](directory-of-tags.md)

### Dashboards

- [Summaries, tiles and the search backwards](shortcuts.md)
- [Every aggregate is incremental](incremental-aggregates.md)
- [Series as lanes: one vector engine for aggregates](lanes.md)
- [What a refresh reads and keeps on a replica](plates.md) (superseded by [pages](pages.md))
- [Pages: storing what the vector kernels want](pages.md)
- [What a first sight costs, and why it is not less](first-sights.md)
- [The heaviest first sights](heavy-first-sights.md)
- [Ranking first sights and studies](ranking-first-sights.md)
- [Reading the memtable as files are read](long-strips.md)
- [The bytes of a row, and the reads of a past day](past-days.md)
- [What is pushed down, and what tiles keep](what-tiles-keep.md)
- [Who should keep a panel's states](who-keeps-the-states.md)
- [What a refresh costs](what-a-refresh-costs.md)
- [Late batches, and the states of percentiles and distinct values](late-batches-and-large-states.md)
- [Trimming a refresh again](trimming-a-refresh.md)
- [What replicas send at a refresh](what-replicas-send.md)
- [Aggregates of aggregates](outer-aggregates.md)
- [The first and last rows](first-and-last-rows.md)
- [Steps from row to row, and the newest rows](steps-from-row-to-row.md)
- [Leaping over the rows that cannot matter to a walk](leaps.md)
- [Planning a panel once](plan-cache.md) (superseded by [generic plans](generic-plans.md))
- [Generic plans, and running the small side first](generic-plans.md)
- [Planning a simple query once, in the node](simple-queries.md)
- [Where a warm panel's CPU goes](cost-of-a-panel.md)
- [What a panel costs besides its rows](fixed-costs.md)
- [What a small fresh query pays besides planning and scanning](round-trips.md)
- [Why the whole fleet collapsed, and what each remedy was worth](refreshes-of-the-whole-fleet.md)
- [What an hour of history costs a replica, and what was taken off that](an-hour-of-history.md)

### SQL

- [Binding the structure of a query ourselves](binder.md)
- [Scalar expressions are typed by our own tables](scalar-expressions.md)
- [Decimal literals are numerics](decimal-literals.md)
- [Names have 63 bytes](long-names.md)
- [Ties](ties.md)
- [The leaf of a query plan](query-leaf.md)
- [The analysts' queries](analysts.md)
- [Joins by time, and joins that do not fit](joins-by-time.md)
- [Joins and windows on the replicas](local-plans.md)
- [Aggregates below joins](aggregates-below-joins.md)
- [A benchmark of joined panels](joined-panels.md)
- [Joins at the fleet's size](joins-at-the-fleets-size.md)
- [Ordinary tables, views and updates, on the store as it is](ordinary-tables.md)
- [Real transactions, as a connection sees them](real-transactions.md)
- [Committing a transaction in the catalog](commit-protocol.md)
- [Coordinating a transaction, and publishing its commit](coordinating-transactions.md)
- [One snapshot for a transaction, and a drop that waits for its commit](transactions.md) (superseded by [real transactions](real-transactions.md))
- [Continuous aggregates](continuous-aggregates.md) (partly superseded by [a frozen trash](frozen-trash.md))
- [A frozen trash, and views that hold their tables by id](frozen-trash.md)
- [Answering queries of pg_catalog](pg-catalog.md)
- [Keeping groups through a deletion](kept-groups.md)

### Writes, clients and rights

- [Ingest](ingest.md)
- [What a small write costs, and what did not help](cheap-writes.md)
- [What a live row costs, and why it was not halved](a-live-row.md)
- [Writes that are overtaken](overtaken-writes.md)
- [Fewer threads and fewer stamps for each write](one-thread-for-writes.md)
- [The doors: PostgreSQL, Flight SQL, and one way to write](client-protocols.md)
- [Prepared statements by Flight SQL, and writes and SQL by HTTP](flight-and-http.md)
- [Drivers' batches, and large answers](batches-and-large-answers.md)
- [The ways in and out](ways-in-and-out.md)
- [Bad lines in line protocol](refused-lines.md)
- [Replacing a reading only where somebody has asked for it](duplicate-keys.md)
- [Keeping the nanoseconds](nanoseconds.md)
- [Imports that guess nothing, and migrating](imports-that-guess-nothing.md)
- [Passwords, roles, TLS and the audit log](security.md)
- [Where grants and row policies are enforced](rights.md)
- [Teams and owners](teams.md)
- [Adding a tag to a live table](added-tags.md)
- [Prometheus' and OpenTelemetry's samples](metrics-in-one-table.md)
- [Changes that rewrite rows, and hypertables](rewriting-in-a-transaction.md)
- [What a collector may be told to drop](collectors.md)
- [Which definitions an open write survives](harmless-definitions.md)
- [One check of rights, on the definitions that are bound](one-check-of-rights.md)
- [Restoring rights into a cluster that is in use](restoring-rights.md)

### Logs and snapshots

- [The Raft library, and the driver around it](raft-library.md)
- [Chaining the log, and keeping what is given up](chained-log.md)
- [Snapshots](snapshots.md)
- [Ending the snapshots that a power cut or a restore may have changed](ending-snapshots.md)
- [Sealing, and reading without leaders](sealing.md)
- [Replacing a leader in a third of a second](failover.md)
- [Stalls after losing a leader](stalls.md) (partly superseded by [failover](failover.md))
- [One voter replaces another by joint consensus](swapping-voters.md)
- [A voter that stays silent loses its vote](overdue-voters.md)
- [Wrong clocks, and the trash](wrong-clocks.md)
- [Between nodes](peers.md)
- [Name servers, pipes, silent connections and bad links](everyday-failures.md)
- [Why the log outgrew `wal_size`](size-of-the-log.md)

### Repair and operation

- [Rebuilding](rebuilding.md)
- [Who stands in for a lost node](partners.md)
- [Cheap panels in a loss](cheap-panels-in-a-loss.md)
- [Restarting in turn](restarting-in-turn.md)
- [A replica that comes back late](returning-replicas.md)
- [When can the next node go?](losing-a-node.md)
- [Failed fsyncs, stuck replicas and forgetful founders](bad-disks.md)
- [A disk that goes back in time](old-disks.md)
- [Proving that a stopped disk is current](receipts.md)
- [One survey at every start](surveys.md)
- [Recovery epochs](recovery-epochs.md)
- [Keeping every transaction whole through a forced recovery](whole-through-a-recovery.md)
- [Naming a cluster, and saying what a restore is for](naming-a-cluster.md)
- [Backups](backups.md)
- [Rolling upgrades](upgrades.md)
- [Metrics, slow queries and the console](monitoring.md)
- [A console that tells the truth](a-truthful-console.md)
- [Checking release 0.2](release-0.2.md)
- [Repairing the trash](repairing-the-trash.md)
- [The first rolling upgrade](first-rolling-upgrade.md)

### Memory and overload

- [A node's memory](memory.md)
- [One budget for memory](memory-budget.md)
- [Where a node's memory went](one-heap-for-many-threads.md)
- [Taking freed memory again while it is warm](recent-blocks.md) (superseded by [one heap](one-heap-for-many-threads.md))
- [Keeping a client's SQL away from the node](isolation.md)
- [One rule for overload](shedding-by-cost.md) (superseded by [one scheduler](one-scheduler.md))
- [Failures under varied panels](failures-at-peak.md)
- [The tail on small machines](tails.md)
- [Where the time goes](where-the-time-goes.md)
- [Old and new in turns, on a quiet host](pairs-on-a-quiet-host.md)
- [Where the time went](where-the-time-went.md)
- [The CPU time outside the store, and why it was not halved](outside-the-store.md)
- [A heap in huge pages](huge-pages.md)
- [Who gets the cores](who-gets-the-cores.md) (partly superseded by [one scheduler](one-scheduler.md))
- [One scheduler](one-scheduler.md) (partly superseded by [tiers](tiers-of-threads.md))
- [Tiers of threads, and places for all queries](tiers-of-threads.md)
- [Prices before planning](prices-before-planning.md) (taken out again)
- [One account for all memtables](memtable-account.md)
- [Accounts of memory, and a last guard](accounts-of-memory.md)

### Scale and zones

- [A thousand nodes](scale.md)
- [Taking the catalog's leader off the path of each request](stamp-proxies.md)
- [A stamp in one round trip, also for a page of panels](stamps-in-one-trip.md)
- [The limit on replicas](replica-limit.md)
- [Sizing the whole fleet](sizing.md)
- [Losing a zone](zones.md)
- [How many nodes share a partition](copysets.md)
- [What more machines give](more-machines.md)
- [A full day, and ten fleets](a-day-and-ten-fleets.md)

### Tests

- [Testing on real processes, and what it found first](real-process-tests.md)
- [The fault test](fault-tests.md)
- [Simulating whole nodes](simulation.md)
- [The differential test](differential-test.md)
- [Checking transactions](checking-transactions.md)
- [Fuzzing the parsers](fuzzing.md)
- [Checking the promises](checking-the-promises.md)
- [Checking the promises of 0.3](checking-release-0.3.md)
- [What Trefoil promises, and whether it does](the-numbered-promises.md)
- [Would our tests find the bugs of 860ddf4?](finding-the-bugs-again.md)
- [Do the bugs of earlier releases stay mended?](earlier-bugs-on-0.3.0.md)
- [Suspicions, and what came of them](suspicions.md)
- [The fixes from 860ddf4 to 9b22ba1](fixes-after-860ddf4.md)
- [The lesser limits of security](lesser-limits-of-security.md)
- [Failures that 0.2.0 left untraced](untraced-after-0.2.0.md)
- [Does a node's memory level off?](soak-of-two-hours.md)
- [Leads that nobody has followed](leads.md)
- [The upgrade's fault run needs a twentieth of its disk free](fault-runs-on-a-full-disk.md)

### The benchmark and the build

- [The baseline](baseline.md)
- [A driver that is not the bottleneck, and scenarios that can be compared](benchmark-driver.md)
- [Panels that cannot be tuned to](varied-panels.md)
- [Checking the answers that were timed](checking-answers.md)
- [Setting up ClickHouse and DuckDB](clickhouse-and-duckdb.md)
- [What naming clusters and chaining logs cost](cost-of-naming-and-chaining.md)
- [The times of the build and of CI](build-and-ci-times.md)
- [Splitting `query`, and what made it slow to build](splitting-query.md)
- [Why the release has no link-time optimisation](link-time-optimisation.md)
- [Shortening the manual](shortening-the-manual.md)
- [Measuring 0.2.0](measuring-the-release.md)
- [New seeds of the simulations after 0.2.0](new-seeds-after-0.2.0.md)
- [What the fixes after 0.2.0 cost the main job](cost-of-the-fixes.md)
- [Figures of 0.2.0](figures-of-0.2.0.md)
- [Figures of earlier versions](earlier-figures.md)

## Bugs

[Each bug has a file](bugs/README.md), by subject.
