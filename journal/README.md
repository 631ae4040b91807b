# The journal

Why things are as they are, with what was tried and what failed.

## Decisions and measurements

### Storage

- [Fixing bugs while 0.2.0 is in the cluster](mixed-releases.md)
- [The segment format](segment-format.md)
- [Series in runs](runs.md)
- [A source's batch as a frame](frames.md)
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
- [Windows of any length](windows.md)
- [Partitioning](partitioning.md)
- [Mending three damaged replicas from one another](salvage.md)
- [Reading ahead of a scan](reading-ahead.md)

### Layouts and routing

- [What C-Store and heterogeneous replicas teach](prior-work.md)
- [The router](router.md)
- [Prices, queues and shedding](prices.md)
- [Detours in a busy cluster](detours.md)
- [Measuring what the layouts are worth](cold-reads.md)
- [Advice on layouts](advice.md)
- [Changing layouts online](changing-layouts.md)
- [The directory of tags](directory-of-tags.md)

### Dashboards

- [Summaries, tiles and the search backwards](shortcuts.md)
- [Every aggregate is incremental](incremental-aggregates.md)
- [Series as lanes: one vector engine for aggregates](lanes.md)
- [What a refresh reads and keeps on a replica](plates.md)
- [What a first sight costs, and why it is not less](first-sights.md)
- [What is pushed down, and what tiles keep](what-tiles-keep.md)
- [What replicas send at a refresh](what-replicas-send.md)
- [Aggregates of aggregates](outer-aggregates.md)
- [The first and last rows](first-and-last-rows.md)
- [Steps from row to row, and the newest rows](steps-from-row-to-row.md)
- [Planning a panel once](plan-cache.md)
- [Generic plans, and running the small side first](generic-plans.md)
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
- [Ordinary tables, views and updates, on the store as it is](ordinary-tables.md)
- [One snapshot for a transaction, and a drop that waits for its commit](transactions.md)
- [Continuous aggregates](continuous-aggregates.md)
- [Answering queries of pg_catalog](pg-catalog.md)

### Writes, clients and rights

- [Ingest](ingest.md)
- [What a small write costs, and what did not help](cheap-writes.md)
- [The doors: PostgreSQL, Flight SQL, and one way to write](client-protocols.md)
- [Prepared statements by Flight SQL, and writes and SQL by HTTP](flight-and-http.md)
- [Drivers' batches, and large answers](batches-and-large-answers.md)
- [The ways in and out](ways-in-and-out.md)
- [Bad lines in line protocol](refused-lines.md)
- [Imports that guess nothing, and migrating](imports-that-guess-nothing.md)
- [Passwords, roles, TLS and the audit log](security.md)
- [Where grants and row policies are enforced](rights.md)

### Logs and snapshots

- [The Raft library, and the driver around it](raft-library.md)
- [Chaining the log, and keeping what is given up](chained-log.md)
- [Snapshots](snapshots.md)
- [Ending the snapshots that a power cut or a restore may have changed](ending-snapshots.md)
- [Sealing, and reading without leaders](sealing.md)
- [Replacing a leader in a third of a second](failover.md)
- [Stalls after losing a leader](stalls.md)
- [One voter replaces another by joint consensus](swapping-voters.md)
- [A voter that stays silent loses its vote](overdue-voters.md)
- [Wrong clocks, and the trash](wrong-clocks.md)
- [Between nodes](peers.md)
- [Why the log outgrew `wal_size`](size-of-the-log.md)

### Repair and operation

- [Rebuilding](rebuilding.md)
- [When can the next node go?](losing-a-node.md)
- [Failed fsyncs, stuck replicas and forgetful founders](bad-disks.md)
- [A disk that goes back in time](old-disks.md)
- [Proving that a stopped disk is current](receipts.md)
- [One survey at every start](surveys.md)
- [Recovery epochs](recovery-epochs.md)
- [Naming a cluster, and saying what a restore is for](naming-a-cluster.md)
- [Backups](backups.md)
- [Rolling upgrades](upgrades.md)
- [Metrics, slow queries and the console](monitoring.md)
- [Checking release 0.2](release-0.2.md)
- [Repairing the trash](repairing-the-trash.md)

### Memory and overload

- [A node's memory](memory.md)
- [One budget for memory](memory-budget.md)
- [Where a node's memory went](one-heap-for-many-threads.md)
- [Taking freed memory again while it is warm](recent-blocks.md)
- [Keeping a client's SQL away from the node](isolation.md)
- [One rule for overload](shedding-by-cost.md)
- [Failures under varied panels](failures-at-peak.md)
- [The tail on small machines](tails.md)
- [A heap in huge pages](huge-pages.md)
- [Who gets the cores](who-gets-the-cores.md)
- [The largest writes can still take a small node past its memory](bug-largest-writes-pass-the-memory.md)
- [Losing a node stalls machines that are short of cores](bug-stall-on-starved-machines.md)
- [A worker outran its watchdog](bug-worker-outran-its-watchdog.md)
- [A query got 53200 under faults](bug-query-short-of-memory-under-faults.md)

### Scale and zones

- [A thousand nodes](scale.md)
- [Taking the catalog's leader off the path of each request](stamp-proxies.md)
- [The limit on replicas](replica-limit.md)
- [Losing a zone](zones.md)
- [How many nodes share a partition](copysets.md)
- [What more machines give](more-machines.md)

### Tests

- [Testing on real processes, and what it found first](real-process-tests.md)
- [The fault test](fault-tests.md)
- [Simulating whole nodes](simulation.md)
- [The differential test](differential-test.md)
- [Fuzzing the parsers](fuzzing.md)
- [Checking the promises](checking-the-promises.md)
- [What Trefoil promises, and whether it does](the-numbered-promises.md)
- [Would our tests find the bugs of 860ddf4?](finding-the-bugs-again.md)
- [Suspicions, and what came of them](suspicions.md)
- [The fixes from 860ddf4 to 9b22ba1](fixes-after-860ddf4.md)
- [Leads that nobody has followed](leads.md)
- [The upgrade's fault run needs a twentieth of its disk free](fault-runs-on-a-full-disk.md)

### The benchmark and the build

- [The baseline](baseline.md)
- [A driver that is not the bottleneck, and scenarios that can be compared](benchmark-driver.md)
- [Panels that cannot be tuned to](varied-panels.md)
- [Checking the answers that were timed](checking-answers.md)
- [Setting up ClickHouse and DuckDB](clickhouse-and-duckdb.md)
- [What the fixes cost](cost-of-the-fixes.md)
- [What naming clusters and chaining logs cost](cost-of-naming-and-chaining.md)
- [The times of the build and of CI](build-and-ci-times.md)
- [Splitting `query`, and what made it slow to build](splitting-query.md)
- [Why the release has no link-time optimisation](link-time-optimisation.md)
- [Measuring 0.2.0](measuring-the-release.md)
- [New seeds of the simulations after 0.2.0](new-seeds-after-0.2.0.md)
- [What the fixes after 0.2.0 cost the main job](cost-of-the-fixes.md)
- [Figures of earlier versions](earlier-figures.md)

## Bugs

Each file says how a bug showed, what caused it, how it was fixed and which test shows it. Where it has no paragraph on a review, nobody but its author
has recorded an attempt to break the fix. The bugs that are still open are the [known issues](../docs/known-issues.md).

### Backups and restores

- [A backup's files had their names before they were durable](bug-backup-files-were-named-before-they-were-durable.md)
- [A backup went to another store, and `--keep` deleted another cluster's](bug-backup-went-to-another-store.md)
- [Backups and restores took away the way back from an upgrade](bug-backups-took-away-the-way-back-from-an-upgrade.md)
- [A damaged file was shared again](bug-damaged-backup-file-was-shared-again.md)
- [One hung disk holds up a restore](bug-hung-disk-holds-up-a-restore.md)
- [`backup --keep` deleted other people's files](bug-keep-deleted-other-peoples-files.md)
- [A paused prune deleted the files of a later backup](bug-prune-deleted-files-of-a-later-backup.md)
- [A restore that may have finished could end as refused](bug-restore-ended-as-refused.md)
- [A restore failed without asking a stalled node](bug-restore-failed-without-asking-a-stalled-node.md)
- [A restore ignored the log of a damaged replica](bug-restore-ignored-a-damaged-replicas-log.md)
- [A restore came back without rows that its copies held](bug-restore-loses-rows-that-copies-hold.md)
- [A restored table could not be queried after a `DELETE`](bug-restored-table-panicked-after-a-delete.md)
- [A slow backup became the latest](bug-slow-backup-became-the-latest.md)
- [A backup waited for one node whose disk hung](bug-backup-hung-node.md)
- [Backups were confirmed and never existed](bug-backup-retired-from-birth.md)
- [Commands named tables without their schemas](bug-commands-without-schemas.md)
- [`migrate` overwrote newer values](bug-migrate-after-the-cut-over.md)
- [`migrate` merged rows of different ranges](bug-migrate-merged-ranges.md)
- [`migrate` opened rows that were closed](bug-migrate-opened-rows.md)
- [`migrate` dropped keys and defaults without listing them](bug-migrate-unlisted.md)
- [A nearly full cluster's backup fitted no cluster like it](bug-restore-at-82-percent.md)
- [`restore --as scratch.t` made a table in `public`](bug-restore-into-a-schema.md)
- [Another program's file had the trash purged](bug-trash-purged-for-nothing.md)
- [An aggregate from a backup of 0.2.0 missed corrections](bug-aggregate-from-an-old-backup.md)
- [A backup forgot which tables had filled a materialized view](bug-backup-lacked-a-views-origins.md)
- [A backup's prefix was percent-encoded](bug-backup-prefix-encoded.md)
- [A second migration asked for `--overwrite` needlessly](bug-migrate-retention-receipt.md)
- [`migrate` changed values that arrive as texts](bug-migrate-changed-texts.md)
- [An aggregate followed a column of another type](bug-aggregate-followed-another-type.md)
- [A restored aggregate missed late rows that had expired](bug-aggregate-missed-expired-late-rows.md)
- [An aggregate summed another column of a restored table](bug-aggregate-trusted-any-restored-table.md)
- [A deletion in the trash emptied final buckets](bug-deletion-in-the-trash-emptied-final-buckets.md)
- [One series' file replaced another's, under a key that `--create` had guessed](bug-import-guessed-key.md)
- [`import --create` crashed on a Parquet column of bytes](bug-import-of-parquet-bytes.md)
- [A repeated `migrate` doubled rows with an `inet`](bug-migrate-doubled-addresses.md)
- [`migrate` never verified a `numeric` such as 5.00](bug-migrate-doubled-round-numerics.md)
- [Archiving purged expired rows before FINISH UPGRADE](bug-purge-before-the-upgrade.md)
- [Views and clocks got round what expired windows had missed](bug-views-and-expired-rows.md)
- [An aggregate from before the upgrade refuses its table's first column names](bug-an-old-aggregate-refuses-its-first-column-names.md)
- [Final buckets from a backup stayed final beside their own windows](bug-final-buckets-of-a-backup-beside-their-windows.md)
- [A restored aggregate summed the column that had taken its own one's name](bug-restored-aggregate-and-a-reused-name.md)
- [A table could not be restored after its own view](bug-table-refused-after-its-view.md)
- [A view from a backup was refused on its own table](bug-view-refused-on-its-own-table.md)

### Failing disks and damaged files

- [A bad `format` or `apart` file kept a node from ever starting](bug-damaged-file-outlives-its-disk.md)
- [Failed fsyncs at a start aborted the process](bug-failed-fsync-aborts-a-start.md)
- [One failed read or `stat` at a start destroyed the log](bug-failed-read-cuts-off-the-log.md)
- [A full disk ended a node that was joining or starting afresh](bug-full-disk-ends-a-node-that-starts-afresh.md)
- [A replica was taken for damaged when its folder could not be made again](bug-full-disk-hid-a-replicas-files.md)
- [A disk that was full for a moment ruined the log](bug-full-disk-ruins-the-log.md)
- [A leader whose flush hung stopped its partition's writes](bug-leader-that-cannot-flush-stops-writes.md)
- [A node on an old disk could exit, where it should start afresh](bug-log-failed-without-its-cause.md)
- [The note that a replica was outvoted could be lost, or invented](bug-note-of-damage-lost-or-invented.md)
- [One failed call of the log ended a node](bug-one-failed-call-ends-a-node.md)
- [A power cut could tear more of the log than a start checks](bug-power-cut-in-a-purge.md)
- [Fresh queries failed while all of a partition's flushes hung](bug-queries-fail-while-flushes-hang.md)
- [Salvaging overwrote the last good copy of some rows](bug-salvage-overwrites-a-live-segment.md)

### Leaders, replicas and clocks

- [A current row was refused as too old, just as a wrong time was taken back](bug-current-row-refused-as-time-moved-back.md)
- [A recovery on a node that was only cut off took over the cluster](bug-cut-off-node-takes-the-cluster.md)
- [After a recovery on a drained node, no new window could be opened](bug-drained-survivor-opens-no-window.md)
- [A partition cannot be taken past an entry that no replica can apply](bug-entry-that-cannot-be-applied.md)
- [A leader that answered pings and nothing else stalled everyone](bug-half-dead-leader.md)
- [Quick hand-overs push stamps ahead of the clock](bug-hand-overs-push-stamps-ahead.md)
- [The task that hosts replicas gave up after one error, and waited for one replica](bug-hosting-gives-up-or-waits.md)
- [A late copy of a change to the catalog undid a later one](bug-late-copies-of-changes.md)
- [A late request to join cost a running node its disk](bug-late-request-to-join.md)
- [A leader on a link that is just too quick to have it replaced stalls writes for over 2 s](bug-leader-just-too-near-to-replace.md)
- [A rebuild was sent to a full disk, and waited there](bug-move-to-a-node-that-gets-nowhere.md)
- [A newcomer was promoted before it could vote, and its group then waited for ever](bug-newcomer-promoted-too-soon.md)
- [A node that was away while every voter was replaced never served again](bug-node-missed-all-new-voters.md)
- [A voter that had been paused set the cluster's time back](bug-paused-voter-set-the-time-back.md)
- [A replica that could not answer was listed as `ready`](bug-ready-replica-could-not-answer.md)
- [A node whose connections were reset stalled the others](bug-resets-were-waited-out.md)
- [A restarted replica forgot that it had the last write](bug-restarted-replica-forgot-its-last-write.md)
- [The cluster was called safe while an empty disk was about to displace a running node](bug-safe-while-a-join-was-on-its-way.md)
- [A node that was starting over could be killed by SIGPIPE](bug-sigpipe-while-starting-over.md)
- [One address with thousands of silent sockets kept nodes and clients out](bug-silent-sockets.md)
- [A sleeping partition left a returned node "catching up"](bug-sleeping-leader-left-a-member-behind.md)
- [Replicas that could have mended themselves stayed out of service](bug-sound-replicas-stay-out-of-service.md)
- [The catalog demoted a sound voter and kept a dead one](bug-sound-voter-demoted.md)
- [A replica that could not flush kept its turn at large writes for good](bug-stuck-replica-keeps-its-turn.md)
- [A successor that died before it had a vote left its group short for ever](bug-successor-lost-before-its-vote.md)
- [Rebooted survivors waited for a lost node, even after its replacement had come](bug-survivors-wait-for-a-lost-node.md)
- [A process could crash when a thread with a large stack ended while it was being detached](bug-thread-ends-while-it-is-detached.md)
- [A link that lost large packets stalled writes once the catalog changed](bug-choked-link-hides-behind-pings.md)
- [A new window gave a long-lost node a vote](bug-long-lost-node-votes-in-a-new-window.md)
- [Process 1 could miss a SIGTERM as it started over](bug-process-1-misses-a-signal.md)
- [Status said that any node could go while two could not reach each other](bug-status-misses-a-cut-link.md)
- [A demoted voter can commit its own demotion, and the group then depends on two nodes](bug-demoted-voter-commits-its-demotion.md)
- [A leader whose links lose many packets stalls the others' writes](bug-lossy-links-stall-writes.md)
- [One cut link took a running node's votes](bug-cut-link-costs-a-vote.md)
- [A leader on a slow link failed others' large writes](bug-slow-link-fails-large-writes.md)
- [A DELETE is refused behind one cut link](bug-deletion-behind-a-cut-link.md)
- [A new window can take a dead node rather than one that has just left](bug-new-window-took-a-dead-node.md)
- [Two full disks hand a lead back and forth for good](bug-full-disks-trade-the-lead.md)

### Memory and overload

- [Columns that were added after a write made it larger](bug-added-columns-grew-buffered-rows.md)
- [Queries from cached plans escaped the limits that workers keep](bug-cached-plans-escaped-the-limits.md)
- [Eviction deadlocked with a large write](bug-eviction-deadlocked-with-a-large-write.md)
- [Flushes and merges of wide or long rows took gigabytes](bug-flushes-and-merges-outside-the-budget.md)
- [Noting the rows that were sent took gigabytes](bug-hashing-copied-shared-texts.md)
- [Loads kept long messages that were no longer counted](bug-idle-calls-kept-their-messages.md)
- [Idle cursors counted as load, and shut out analysts](bug-idle-cursors-counted-as-load.md)
- [Sorts and groupings failed for memory, although they can spill](bug-lanes-too-crowded-to-spill.md)
- [One large load could overload a small node's log](bug-large-load-overloaded-the-log.md)
- [Large overwrites left followers minutes behind](bug-large-overwrites-outran-followers.md)
- [Flight SQL's large updates waited for one another](bug-large-updates-waited-for-one-another.md)
- [A leader that waited for its turn refused a load](bug-leader-without-a-turn-refused-loads.md)
- [Large loads in a row added up in a node's memory](bug-loads-in-a-row-added-up.md)
- [Tags and names had no greatest length](bug-long-tags-and-names.md)
- [Reading long texts took any amount of memory](bug-long-texts-were-read-by-the-row.md)
- [New series took any amount of memory](bug-new-series-without-a-bound.md)
- [Pacing refused loads on slow followers, and slowed them for a stuck one](bug-pacing-refused-and-slowed-sound-loads.md)
- [A new panel waited for a worker behind a crowd of analysts](bug-panel-waited-behind-analysts.md)
- [The dictionaries of Flight SQL's parameters were in no share](bug-parameters-inflated-outside-every-share.md)
- [The series of old partitions added up, by late rows and by scans](bug-series-of-old-partitions-added-up.md)
- [A grouping on several threads could hang once memory was short](bug-spilling-lanes-hung.md)
- [A query that found no descriptors for its stages failed as if a disk had](bug-stages-without-descriptors.md)
- [A join over many different tags was refused memory that it did not need](bug-tags-counted-many-times-over.md)
- [A recovered leader knew tags that its peers did not](bug-tags-of-lost-writes.md)
- [A short query that expanded to over 1,000 scans got 54000](bug-too-many-scans.md)
- [Answers that nobody read added up](bug-unread-answers-added-up.md)
- [A wait for a stamp was sometimes counted as planning](bug-wait-for-a-stamp-counted-as-planning.md)
- [What connections kept was in no share, and a stalled one kept others out](bug-what-connections-keep.md)
- [An acknowledged write destroyed its partition, or ended its nodes](bug-writes-larger-than-they-were-sent.md)
- [Writes and connections took a small node past its budget](bug-writes-were-copied-outside-the-budget.md)
- [Filling the gaps of a series took gigabytes to merge](bug-interleaved-merge.md)
- [A table without a key would run out of room for series](bug-keyless-series.md)
- [Salvaging a small file took a node past its memory](bug-salvage-memory.md)
- [An empty table refused new keys for good](bug-series-were-never-forgotten.md)
- [A cached plan's statistics stopped every client of the node](bug-statistics-in-a-cached-plan.md)
- [A window over one long text took any amount of a node's memory](bug-window-over-a-long-text.md)
- [A table without a key took a series after each pause](bug-a-series-for-each-pause.md)
- [The comparison of a large window ran out of memory](bug-comparison-out-of-memory.md)
- [A large join with long texts ran out of memory, or took minutes](bug-joins-with-long-texts.md)
- [A row with a long text in a dropped column could not be changed](bug-long-text-in-a-dropped-column.md)
- [`unnest` over a view copied long texts](bug-unnest-copied-long-texts.md)
- [`import --create` left a file's series out of the key](bug-create-left-out-the-series.md)
- [A new series made a running chart panic](bug-new-series-panics-a-chart.md)
- [A worker's own ceiling was that of a node of 4 GiB](bug-worker-ceiling-of-another-node.md)

### Old disks and recoveries

- [A log with a bad sector needed an operator](bug-bad-sector-needs-an-operator.md)
- [A DELETE that spanned a recovery ruined its partition](bug-delete-spans-a-recovery.md)
- [A disk that was displaced while it joined was turned down for good](bug-disk-displaced-while-it-joined.md)
- [A disk that went back with its mark, and two bad disks, lost saved rows in silence](bug-disk-goes-back-with-its-mark.md)
- [An emptied founder founded a rival after a reboot](bug-emptied-founder-founded-a-rival.md)
- [An emptied node joined a rehearsal](bug-emptied-node-joined-a-rehearsal.md)
- [The tests of a forged replica failed about once in forty runs](bug-forgery-named-another-term.md)
- [The founder's early disk split the cluster](bug-founders-early-disk.md)
- [A leader counted an acknowledgement from a disk that had gone back in time since](bug-late-acknowledgement-of-an-old-disk.md)
- [A leader that went back to just before its last write lost it, although all three nodes were up](bug-leader-went-back-to-before-its-last-write.md)
- [A lone node gave its disk up for a rehearsal, at its next start](bug-lone-node-gave-way-to-a-rehearsal.md)
- [Lost machines took a real recovery for a rehearsal](bug-lost-machines-took-a-recovery-for-a-rehearsal.md)
- [A new cluster could keep the previous release's format](bug-new-cluster-kept-the-previous-format.md)
- [A node deleted backups and other folders that it found in its data directory](bug-node-deleted-folders-that-it-found.md)
- [Nodes waited for an operator without need](bug-nodes-waited-for-an-operator-without-need.md)
- [An old `catalog` file deleted current replicas, and their votes](bug-old-catalog-file-deletes-replicas.md)
- [An old disk on one node failed queries on the others](bug-old-disk-failed-others-queries.md)
- [Nodes that had missed a recovery let its survivor give up its disk](bug-old-epoch-vouches-for-a-disk.md)
- [A node deleted what may have been the only copy](bug-only-copy-deleted.md)
- [The only replica with the lost rows was outvoted, and a forked catalog crashed its node](bug-proof-of-a-loss-was-outvoted.md)
- [A query that a forced recovery overtook was told that its snapshot was too old](bug-query-overtaken-by-a-recovery.md)
- [A receipt was honoured after an earlier copy of the disk had run](bug-receipt-honoured-after-an-earlier-copy.md)
- [A node whose receipt was held by removed nodes stayed mute](bug-receipt-with-removed-holders.md)
- [A recovery carried on from a replica that had no rows](bug-recovery-carries-on-from-a-hollow-replica.md)
- [A recovery chose a side of a fork that nobody had given up](bug-recovery-chose-a-side-of-a-fork.md)
- [A recovery emptied the trash](bug-recovery-empties-the-trash.md)
- [A recovery forced a group that had a leader](bug-recovery-forces-a-working-group.md)
- [A recovery forgot a column that replicas had](bug-recovery-forgets-a-column.md)
- [A recovery gave up a disk that nobody had named](bug-recovery-gives-up-an-unnamed-disk.md)
- [A recovery issued stamps again](bug-recovery-issues-a-stamp-again.md)
- [A recovery left out a window that a survivor held](bug-recovery-left-out-a-new-window.md)
- [A rehearsal of a restore ended the running cluster](bug-rehearsal-ends-the-running-cluster.md)
- [A rehearsal on a removed machine ended the running cluster at its next restart](bug-rehearsal-on-a-removed-machine.md)
- [Restored nodes took themselves for spare during a move](bug-restored-node-thinks-it-can-be-spared.md)
- [A second recovery overtook the first on one node](bug-second-recovery-overtook-the-first.md)
- [A folder with another partition's files was served](bug-swapped-folder-was-served.md)
- [An earlier disk was deleted because it could not be read](bug-unread-disk-was-deleted.md)
- [After a rolling drain, a restart of all nodes killed the catalog](bug-voter-took-memory-for-disk.md)
- [A write could succeed after a recovery had given up some of its rows](bug-write-succeeded-across-a-recovery.md)
- [A member gave up a floor that it knew to be committed](bug-committed-floor-given-up.md)
- [A power cut with an emptied disk and an old copy lost saved rows](bug-copied-disk-beside-an-emptied-one.md)
- [A demotion beside a full or hung disk stopped two sound nodes](bug-demotion-beside-a-full-disk.md)
- [A drained node whose disk failed took its share again](bug-drained-node-fills-again.md)
- [Drains counted lost nodes, and new windows had one replica](bug-drains-count-lost-nodes.md)
- [A disk that was kept for its damage could not be read](bug-kept-disk-cannot-be-read.md)
- [An old machine that booted again had the running node written off](bug-old-machine-takes-the-address.md)
- [A node waited for holders that were drained and stopped](bug-receipt-waits-for-drained-holders.md)
- [A recovered column of times came back as integers](bug-recovered-column-loses-its-type.md)
- [A recovery deleted a spare that was the last copy](bug-recovery-deletes-a-spare.md)
- [A recovery passed over a survivor that had yet to open its replica](bug-recovery-passes-over-a-survivor.md)
- [A retired disk was deleted at once if its node got another number](bug-retired-disk-with-another-number.md)
- [An aggregate misjudged two kinds of restored table](bug-aggregates-and-older-copies.md)
- [The last copy of lost writes was deleted with a damaged log](bug-damaged-log-with-last-copy.md)
- [A restore from copies showed a part of a swapped table, or of a final bucket](bug-filled-between-copies.md)
- [A reboot beside a full disk stopped three running nodes](bug-reboot-beside-a-full-disk.md)
- [A retired disk was deleted when its group could not compare it](bug-uncompared-disk-deleted.md)
- [A snapshot that is pinned just after a restore can be refused](bug-pin-just-after-a-restore.md)
- [A restore from copies empties a replaced column](bug-replaced-column-between-copies.md)
- [A recovery takes a plain drop of a column for a replacement](bug-a-plain-drop-counts-as-a-replaced-column.md)
- [A node that was killed as it started counted as rebooted](bug-killed-start-counted-as-a-reboot.md)

### Queries

- [Aggregates changed or misordered numerics, intervals and arrays](bug-aggregates-of-equal-values.md)
- [date_bin failed on a null time if its origin was infinite](bug-bucket-of-a-null.md)
- [A cached plan took the position in an ORDER BY for a constant](bug-cached-plan-lost-a-position.md)
- [A cached plan failed where a full plan did not](bug-cached-plan-met-a-needless-error.md)
- [CASE did not protect a correlated subquery](bug-case-around-a-correlated-subquery.md)
- [ILIKE and regular expressions ignored case by other rules](bug-case-of-letters.md)
- [Casts to `"char"` and `name` kept the whole text](bug-casts-to-char-and-name.md)
- [A run was given the clock of another page's vector](bug-clock-of-another-page.md)
- [A column named `user` could not follow its table's name](bug-column-named-user.md)
- [Conditions on one column were merged wrongly](bug-conditions-merged-wrongly.md)
- [`current_user` was `trefoil` for everyone](bug-current-user.md)
- [Decimals stopped rounding as a `numeric`](bug-decimals-lose-their-rounding.md)
- [DISTINCT was dropped above a grouped join](bug-distinct-dropped.md)
- [A join of two sorted subqueries was taken for sorted](bug-join-taken-for-sorted.md)
- [A DELETE took a stray keyword for an alias](bug-keyword-taken-for-an-alias.md)
- [Limits in stages were cut to 32 bits](bug-limits-cut-to-32-bits.md)
- [Two IN lists were joined as if their operand could not be null](bug-lists-joined-without-nulls.md)
- [Minutes were cut in UTC](bug-minutes-in-utc.md)
- [Some literals were misread](bug-misread-literals.md)
- [A join without an equality lost rows when memory was short](bug-nested-loop-join-loses-rows.md)
- [An OFFSET in a subquery skipped rows in no order](bug-offset-loses-its-sort.md)
- [A panic in a stage passed for the end of its rows](bug-panic-in-a-stage.md)
- [DataFusion rejected its own plan for several lanes](bug-plan-rejected-for-many-lanes.md)
- [A condition with random() was moved below groups, windows and joins](bug-random-condition-moved.md)
- [One call of random() was drawn several times](bug-random-drawn-twice.md)
- [Draws of random() that should be apart were one](bug-random-draws-were-shared.md)
- [A RANGE frame whose end overflowed took in the nulls](bug-range-frame-overflows.md)
- [Sort keys that became equal gave a wrong first_value, or a panic](bug-repeated-sort-keys.md)
- [A rolling restart failed long answers on the other nodes](bug-rolling-restart-failed-long-answers.md)
- [A scan left out rows after it had passed 4 MiB of replaced or deleted text](bug-scan-ended-at-hidden-text.md)
- [EXCEPT and INTERSECT changed intervals and numerics, and a recursive UNION kept equal ones](bug-set-operations-respell-values.md)
- [Small differences in scalar functions](bug-small-scalar-differences.md)
- [A stage that was too deep to send failed its query](bug-stage-too-deep-to-send.md)
- [A stray END cut a query or a DELETE short](bug-stray-end.md)
- [A correlated subquery was run for another form of its outer value](bug-subquery-sees-another-spelling.md)
- [Several forms of syntax were read otherwise than in PostgreSQL](bug-syntax-read-otherwise.md)
- [The rules of time zones were out of date](bug-time-zone-rules.md)
- [Two rare numbers are spelled otherwise than in PostgreSQL](bug-two-numbers-spelled-otherwise.md)
- [Five forms of valid query failed with an error other than 0A000](bug-valid-queries-failed.md)
- [An abbreviation meant another zone than the connection's](bug-zone-abbreviations.md)
- [A restored aggregate ignored a table with the same name and columns](bug-aggregate-ignores-new-table.md)
- [One aggregate could stop all expiry](bug-aggregates-hold-up-expiry.md)
- [A computed LIMIT of 0 panicked](bug-computed-limit-of-zero.md)
- [Final buckets were wiped out, or stayed final for good](bug-final-buckets.md)
- [A window that was opened just after a power cut waited for a lost node](bug-first-window-after-a-power-cut.md)
- [Buckets that waited to be stored again were lost](bug-outdated-buckets.md)
- [The percentiles of no values were an array of nulls](bug-percentiles-of-no-values.md)
- [A prepared query gave values under the wrong names](bug-prepared-column-names.md)
- [An aggregate and its table did not know each other after a restore](bug-restored-aggregates.md)
- [One row of a final bucket tore a statement](bug-row-of-a-final-bucket.md)
- [TABLESAMPLE always drew the same rows](bug-same-sample.md)
- [pg_settings was empty in a view](bug-settings-in-views.md)
- [Two shortcuts changed answers](bug-shortcuts-that-changed-answers.md)
- [Subqueries found nothing for filled buckets](bug-subqueries-of-filled-buckets.md)
- [The spellings of `time_bucket` disagreed](bug-two-time-buckets.md)
- [unnest in a select list lost the order of its array](bug-unnest-order.md)
- [DROP COLUMN took views that did not use the column](bug-view-used-columns.md)
- [An aggregate from a backup went by old names of columns](bug-aggregate-forgot-renames.md)
- [The bucket of a date was a timestamp beside a parameter](bug-bucket-of-a-date-with-a-parameter.md)
- [Outdated buckets went wrong when their table was made anew](bug-outdated-buckets-and-a-new-table.md)
- [`FINISH UPGRADE` changed the buckets of views and pins](bug-upgrade-changed-buckets.md)
- [A restored view followed another table's renamed columns](bug-view-followed-a-strangers-renames.md)
- [An open bucket lost rows while its aggregate was in the trash](bug-windows-expired-behind-an-aggregate.md)
- [A restored aggregate summed another column](bug-aggregate-took-exchanged-names.md)
- [Points of two InfluxDB buckets replaced one another](bug-buckets-replaced-one-another.md)
- [An aggregate could not store a key of over 4 KiB](bug-long-key-of-an-aggregate.md)
- [One view made every backup impossible to restore](bug-one-view-blocked-every-restore.md)
- [A subquery failed for keys that no row asked for](bug-subquery-fails-for-other-keys.md)
- [A new window took a dead node before one that was just cut off](bug-window-on-a-dead-node.md)
- [An aggregate converted times by its reader's zone](bug-aggregate-at-local.md)
- [An expression with a bpchar parameter missed a padded literal](bug-bpchar-expression-missed-a-literal.md)
- [A mean of integers rounds as a double after CREATE TABLE AS](bug-mean-after-create-table-as.md)
- [A view's respelt text can fail](bug-respelt-view-text-fails.md)
- [A mean of integers rounded otherwise once it was stored](bug-stored-mean-rounded-otherwise.md)
- [Expressions of a timestamp and of a timestamptz were taken for one](bug-times-of-two-types-merged.md)
- [The catalog showed a view's text with the names from before a rename](bug-view-text-after-a-rename.md)
- [A restored aggregate computed an outdated bucket from a part of its rows](bug-a-bucket-in-the-trash-was-computed-from-a-part.md)
- [A drop beside a late writer emptied a stored bucket](bug-a-job-emptied-its-buckets.md)
- [A parted aggregate counted updated rows twice](bug-a-job-kept-groups-that-had-gone.md)
- [A table that is made from `EXCEPT` rounds later values](bug-modifiers-of-except.md)
- [A restored aggregate left windows that it needed in the trash](bug-windows-that-an-aggregate-needed-stayed-in-the-trash.md)

### Security

- [The word `password` hid a query from admins](bug-a-word-hid-a-query.md)
- [Any local account could read a node's data folder](bug-data-folder-open-to-all.md)
- [The audit log could be made to leave things out](bug-gaps-in-the-audit-log.md)
- [Guesses could be told from the right password by their delay, and were not counted](bug-guesses-told-by-their-delay.md)
- [A stranger could test guesses at a password without any limit](bug-guessing-without-a-limit.md)
- [Another local account could forge a node's mark](bug-local-accounts-could-forge-marks.md)
- [A page without TLS could post to a node that has it](bug-origin-without-its-scheme.md)
- [Any user could hold up an admin's new password](bug-queue-for-new-passwords.md)
- [A password that had been replaced could take its account back](bug-replaced-password-still-worked.md)
- [A restore brought users back without a word](bug-restore-brought-users-back-unannounced.md)
- [A restore let a thief back in after the password was replaced](bug-restore-let-a-thief-back-in.md)
- [A store's keys reached the log, the disk and the shell's history](bug-stores-keys-reached-logs-and-history.md)
- [Connections took a node's descriptors, and strangers its memory](bug-strangers-took-memory-and-descriptors.md)
- [A new password left a thief logged in as an admin](bug-admin-old-password.md)
- [Arrow answers carried bytes of hidden rows](bug-arrow-hidden-bytes.md)
- [A user who may only append overwrote rows](bug-attempt-overwrites-rows.md)
- [A DELETE's error quoted a row that a view hid](bug-delete-quotes-hidden-row.md)
- [An error quoted a row that a view hides](bug-error-quotes-hidden-row.md)
- [A grant opened earlier snapshots, and a cached plan undid a REVOKE](bug-grant-at-earlier-snapshot.md)
- [Two large policies failed every query of their user](bug-large-policies.md)
- [A line outside the policy got 503 for ever](bug-line-outside-policy.md)
- [A definition's query had its password recorded](bug-password-in-definition.md)
- [A new policy or role opened earlier snapshots](bug-policy-at-earlier-snapshot.md)
- [A forced recovery brought back a dropped admin in silence](bug-recovered-users.md)
- [A restored copy of a materialized view went by the live one's grants](bug-restored-copy-grants.md)
- [A restored view mistook its own table, and a stranger](bug-restored-view-identity.md)
- [A restored view read wrong columns, or a table that was never granted](bug-restored-view.md)
- [A node that was cut off went by rights of the past](bug-rights-at-a-cut-off-node.md)
- [row_security = off gave a part of a table](bug-row-security-off.md)
- [A materialized view showed rows that a policy hid](bug-stored-view-origins.md)
- [A grant showed rows that its transaction had deleted](bug-grant-before-deletion.md)
- [A row that a view hides could fail a query](bug-hidden-row-fails-a-query.md)
- [A pin was refused once its policy had changed](bug-pin-refused-after-a-new-policy.md)
- [`add_retention_policy` refused a parameter](bug-retention-policy-parameter.md)
- [A view that was dropped before the upgrade lost its grants](bug-upgrade-cost-a-view-its-grants.md)
- [A plan and a query's work told which tags hidden rows have](bug-estimates-tell-of-hidden-tags.md)
- [An aggregate could depend on its reader](bug-quoted-user-in-an-aggregate.md)
- [The log's reserve leaked away on a full disk](bug-reserve-leaked.md)
- [The lesser limits of security](lesser-limits-of-security.md)
- [A commit without UPDATE was told that its time was rounded](bug-commit-without-update.md)
- [A view that 0.2.0 had filled was never locked](bug-old-view-never-locked.md)
- [A view from a backup showed a renamed table's hidden rows](bug-restored-view-of-a-renamed-table.md)
- [Rows that followed a REVOKE in its transaction were seen](bug-rows-after-a-revoke.md)

### Faulty tests

- [The demo's second question could go to the wrong layout](bug-demo-met-a-tie.md)
- [Two tests failed on a busy host, because the harness did not wait](bug-harness-did-not-wait.md)
- [Two more tests failed by chance](bug-tests-met-by-chance.md)
- [The fault test excused tables that vanished](bug-checker-excused-vanished-tables.md)
- [The demo's first question moved out of its history](bug-demo-asked-about-buffered-rows.md)
- [Three checks were too lax](bug-checks-that-were-too-lax.md)
- [The fault test blamed a graceful restart for its own next fault](bug-next-fault-struck-a-protected-call.md)
- [A test fails if a node is turned away quickly](bug-start-of-a-node-that-is-turned-away.md)

### Writes and clients

- [A Flight message of 700 bytes aborted a node](bug-arrows-lengths-were-trusted.md)
- [A binary array parameter lost its lower bound](bug-binary-array-lost-its-bounds.md)
- [A cancelled `DELETE` went on and deleted](bug-cancelled-delete.md)
- [A cursor kept its zone after SET TimeZone](bug-cursor-kept-its-zone.md)
- [A failed answer passed for a whole one in HTTP/1.0](bug-cut-answer-in-http-1-0.md)
- [A held cursor outlived a rollback](bug-held-cursor-outlived-a-rollback.md)
- [A write by HTTP could be saved although its client had hung up](bug-http-write-outran-its-hang-up.md)
- [A batch that an import gave up on could replace a later one](bug-import-batch-lands-after-a-later-one.md)
- [An import changed values, or skipped a file](bug-import-changed-or-skipped-values.md)
- [Numbers in JSON were saved as other numbers](bug-json-numbers.md)
- [A large statement was not all or nothing](bug-large-statement-was-torn.md)
- [Two kinds of list panicked as parameters](bug-malformed-lists-panicked-as-parameters.md)
- [In line protocol, an open quote cost the lines after it](bug-open-quote-cost-good-lines.md)
- [A `timestamptz` parameter was cast in UTC](bug-parameter-cast-in-utc.md)
- [A range of one parameter and an interval was refused](bug-parameter-in-a-sum-of-times.md)
- [Parameters were converted by Arrow's casts](bug-parameters-cast-by-arrow.md)
- [A parameter of a type that we lack was read as another value](bug-parameters-of-types-that-we-lack.md)
- [A recovery, or a pinned number, could show part of a write](bug-part-of-a-write-was-seen.md)
- [A failed pipeline dropped a table](bug-pipeline-dropped-a-table.md)
- [A refused upload left its rows](bug-refused-upload-saved-rows.md)
- [Overwriting a wide table takes a node past its budget](bug-replaced-rows-of-wide-tables.md)
- [A file whose lines end in CR was skipped as its own header](bug-rows-skipped-as-a-header.md)
- [SET LOCAL did nothing for the rest of its message](bug-set-local-in-one-message.md)
- [The shell changed a script, or skipped the rest of it](bug-shell-changed-or-skipped-statements.md)
- [`--url 'host=db sslmode=require'` connected without TLS](bug-sslmode-in-keywords.md)
- [A write is sent again after its statement was cancelled](bug-write-is-sent-again-after-a-cancel.md)
- [An acknowledged upload landed in another table](bug-write-to-a-renamed-table.md)
- [A write read a value otherwise than a query](bug-writes-read-values-otherwise.md)
- [An ingest misread some of Arrow's values](bug-arrow-types-in-an-ingest.md)
- [A chart with many statistics outlasted its time-out](bug-chart-outlasted-its-time-out.md)
- [COPY read LATIN1 as WIN1252](bug-copy-latin1.md)
- [COPY took a lone CR for data, and an escaped one for the end of a line](bug-copy-lone-cr.md)
- [`--create` fell back to a type that lost something](bug-create-fallback-types.md)
- [CREATE TABLE AS dropped lengths and scales](bug-create-table-as-modifiers.md)
- [A DELETE of all but some keys stopped the queries of other tables](bug-delete-of-all-but-some.md)
- [ROLLBACK did not undo DISCARD TEMP](bug-discard-temp.md)
- [A dropped table kept readers from the metrics](bug-dropped-table-metrics.md)
- [A duplicate key failed the good statements before it](bug-duplicate-key-in-a-batch.md)
- [A duplicate key saved the rows of other shards](bug-duplicate-key-in-shards.md)
- [An empty cell moved a reading by an hour](bug-empty-cell-repeated-hour.md)
- [An hourly aggregate of 0.2.0 mixed two kinds of days](bug-even-grids-of-0-2-0.md)
- [Exports did not come back the same](bug-export-round-trips.md)
- [A failed DELETE and INSERT left the rows gone](bug-failed-reload.md)
- [Fetched files stayed after a power cut that followed a restore](bug-fetched-files-outlive-a-power-cut.md)
- [A prepared INSERT by Flight SQL outlasted its time-out](bug-flight-insert-time-out.md)
- [JDBC by Flight SQL stored other numbers than were set](bug-flight-jdbc-numbers.md)
- [Flight SQL rounded exact numerics](bug-flight-numerics.md)
- [Milliseconds after a comma were nanoseconds](bug-fraction-as-nanoseconds.md)
- [A large UPDATE was left half done](bug-half-done-update.md)
- [Comments on a wide table took every node past its memory](bug-history-of-declarations.md)
- [An idle cursor kept an emptied node from being rebuilt](bug-idle-cursor-stops-packets.md)
- [`--ignore p` also dropped `P`](bug-ignore-other-case.md)
- [An import gave a date or a timestamp UTC's clock](bug-import-clocks.md)
- [An import waited for ever for a paused node](bug-import-paused-node.md)
- [An import's retry duplicated rows](bug-import-retry-duplicated.md)
- [Rows that a default gave one key were not counted](bug-import-uncounted-repeats.md)
- [An import saved integers' bits as doubles](bug-import-wrong-type.md)
- [`in-order` meant `earlier` outside the key](bug-in-order-outside-the-key.md)
- [An ingest ignored search_path](bug-ingest-search-path.md)
- [INSERT alone overwrote a reading](bug-insert-overwrites.md)
- [JDBC stored a time of day a thousand times too small](bug-jdbc-time-of-day.md)
- [A killed INSERT ... SELECT left holes](bug-killed-append.md)
- [A pipeline's TRUNCATE removed a later row](bug-late-truncate.md)
- [A write that was given up undid a later correction](bug-late-write.md)
- [One line for a table that cannot be written cost all the others](bug-line-for-a-closed-table.md)
- [A byte order mark made another table](bug-line-protocol-byte-order-mark.md)
- [A retried DELETE reached the table that a lost temporary one had hidden](bug-lost-temporary-retried.md)
- [A DELETE from a lost temporary table emptied the lasting one](bug-lost-temporary-table.md)
- [now() moved within a transaction](bug-moving-now.md)
- [Nodes that were named as lost deleted the last copies](bug-named-nodes-that-were-alive.md)
- [Some spellings of a time merged two readings, or lost an offset](bug-nanoseconds-by-other-spellings.md)
- [A new field rounded a long integer](bug-new-field-rounds-an-integer.md)
- [A null parameter as the offset of lag counted as 1](bug-null-offset.md)
- [A text column refused floats, times and booleans](bug-other-types-in-text.md)
- [Another client's comment undid a transaction's own ALTER](bug-own-alter-in-repeatable-read.md)
- [`--create` made a number of a Parquet text](bug-parquet-text-as-number.md)
- [A damaged or miscounted Parquet file was imported](bug-parquet-unchecked.md)
- [The place of pg_temp in search_path was ignored](bug-pg-temp-in-path.md)
- [`if_not_exists => true` shortened a retention](bug-policy-arguments.md)
- [A portal read the snapshot of its first fetch](bug-portal-snapshot.md)
- [PURGE TRASH still destroyed another schema's table](bug-purge-of-a-live-name.md)
- [PURGE TRASH destroyed another schema's table](bug-purge-search-path.md)
- [A commit took what its statement never named](bug-racing-definitions.md)
- [A refused line gave a new field its type](bug-refused-line-types-a-field.md)
- [REPEATABLE READ lost updates](bug-repeatable-read-overwrites.md)
- [Values went to a column or a table that had been replaced](bug-replaced-column.md)
- [Last copies of lost writes were deleted without a comparison](bug-replicas-deleted-without-a-comparison.md)
- [A second restore retired a disk, and left partitions without a majority](bug-restore-keeps-a-replica-that-was-given-up.md)
- [A script's statements were sent together](bug-script-boundaries.md)
- [SERIALIZABLE read two snapshots](bug-serializable-updates.md)
- [A write of under 1 MB took any amount of a node's memory](bug-short-writes-that-grow.md)
- [A transaction ended without word that its writes stay](bug-silent-rollback.md)
- [`--skip-footer` dropped a reading](bug-skipped-empty-rows.md)
- [A sleeping replica said for ever that its disk was full](bug-sleeping-replica-stays-full.md)
- [A column named like the stored key sent a change to another row](bug-stored-column-name.md)
- [Stored SQL was read under its reader's settings](bug-stored-literals.md)
- [An INSERT went into the wrong table](bug-stray-batch.md)
- [Points whose tag named a value column replaced one another](bug-tag-names-a-value-column.md)
- [Tags that came in another order stopped a partition for minutes](bug-tags-in-falling-order.md)
- [RESTORE TABLE brought back only some rows after a recovery](bug-trash-restored-in-part.md)
- [A truncated table filled again](bug-truncate-and-trash.md)
- [A TRUNCATE before set_config emptied another schema's table](bug-truncate-before-set-config.md)
- [A parameter without a value got XX000](bug-unbound-parameter.md)
- [An array was saved that could not be read](bug-unreadable-array.md)
- [Rows that 0.2.0 saved out of range could not be found](bug-unreadable-rows.md)
- [Refusals by grants and policies were not recorded](bug-unrecorded-refusals.md)
- [One upsert made an entry that no replica could apply](bug-upsert-kept-its-own-text.md)
- [A text that was often replaced made a merge that failed its replica](bug-versions-of-one-text.md)
- [Fixes of values refused ordinary requests](bug-what-the-fixes-of-values-broke.md)
- [Fixes of imports and migrations broke other files](bug-what-the-fixes-of-imports-broke.md)
- [A batch that was sent again across FINISH UPGRADE was saved twice](bug-batch-across-the-upgrade.md)
- [A cancel request over TLS ended in an error](bug-cancel-over-tls.md)
- [`CHECKPOINT` passed over a replica that was behind](bug-checkpoint-without-a-replica.md)
- [One monotonic clock that jumps ahead restarts its peers](bug-clock-jump-restarts-peers.md)
- [A commit that failed half way left too few rows](bug-commit-leaves-too-few-rows.md)
- [`import --create` refused versions, and took readings for tags](bug-create-versions-and-readings.md)
- [A node that was cut off served cursors to dropped users](bug-cursor-at-a-cut-off-node.md)
- [A definition that a power cut overtook got 72000](bug-definition-and-a-power-cut.md)
- [A deletion made buckets final](bug-deletion-during-a-comparison.md)
- [A deletion was saved by the next write to another table, or by a read](bug-deletion-saved-early.md)
- [Deleted rows came back from the trash](bug-deletions-in-the-trash.md)
- [The catalog listed no operator, cast or aggregate, and lost a key's name](bug-empty-catalog-relations.md)
- [A Flight batch with a bad row was saved in part](bug-flight-batch-saved-in-part.md)
- [Flight SQL refused ordinary numerics](bug-flight-refused-ordinary-numerics.md)
- [A sum of floats that overflows is infinite](bug-float-sum-overflows.md)
- [An import read latin1 otherwise than COPY](bug-import-latin1.md)
- [A late row failed the refresh of a continuous aggregate](bug-late-row-failed-a-refresh.md)
- [A field with a long name replaced the value of another](bug-long-field-name.md)
- [A long INSERT ... SELECT was saved in part, or in part twice](bug-long-insert-saved-in-part.md)
- [A moved data directory waited for an operator beside an emptied disk](bug-moved-directory-waits.md)
- [Machines of 0.2.0 never gave way to an upgraded replacement](bug-old-release-never-gave-way.md)
- [A Parquet export to the standard output refused a quotient](bug-parquet-quotient-to-stdout.md)
- [Valid statements failed as if they were mistakes](bug-plain-statements-other-errors.md)
- [A bound portal was refused after SET TIME ZONE](bug-portal-in-another-zone.md)
- [Some rare forms failed needlessly](bug-rare-forms.md)
- [Readings that a transaction dated by now() replaced one another](bug-readings-dated-alike.md)
- [Refreshes of one view failed one another](bug-refreshes-at-once.md)
- [An aggregate refuses some rows of a table that was made anew](bug-remade-table-refusals.md)
- [Columns that were rolled back count towards a table's limit](bug-rolled-back-columns.md)
- [A rounded time replaced a reading that waited for its commit](bug-rounded-time-replaces-waiting-reading.md)
- [A row that was sent again went at another's commit](bug-row-sent-again-goes-at-commit.md)
- [A swap lost the rows that came between its copy and its drop](bug-rows-between-a-copy-and-a-drop.md)
- [Snapshots' numbers can fall in a restore from copies](bug-snapshot-numbers-fall.md)
- [Dropped tables kept line protocol from making new ones](bug-trash-counted-for-lines.md)
- [A write landed after its node had answered 40003](bug-write-lands-after-40003.md)
- [Overlapping transactions starved a table's writers](bug-writer-starved-by-definitions.md)
- [Short transactions that deleted starved a table's writers](bug-writer-starved-by-deletions.md)
- [A bucket's zone could not be a parameter without a type](bug-zone-as-a-parameter.md)
- [An interrupted commit deleted rows before their archive existed](bug-archive-lost-at-its-commit.md)
- [Two serializable updates can each miss the other's new row](bug-serializable-updates-skew.md)
- [A first line with a wrong clock got 404, and stopped the documented bridge](bug-wrong-clock-got-404.md)
- [ASOF JOIN took a tag for the time](bug-asof-join-by-a-tag.md)
- [A `bpchar` parameter missed a `varchar` that ends in spaces](bug-bpchar-missed-a-varchar.md)
- [An upgrade hid a table called pg_stat_activity](bug-catalog-hid-a-table.md)
- [A comment in a regular expression was called malformed](bug-comment-in-a-pattern.md)
- [`import --create` took `12,345` for a date](bug-create-took-a-number-for-a-date.md)
- [Flight SQL's JDBC driver rounds a long decimal unseen](bug-flight-jdbc-long-decimals.md)
- [Flight SQL called a batch of booleans malformed](bug-flight-refused-booleans.md)
- [GROUP BY ALL took a label for a key](bug-group-by-all-label.md)
- [A key of two zones put rows in the wrong group](bug-key-of-two-zones.md)
- [A line that only added a field was refused](bug-line-could-not-add-a-field.md)
- [Readings that a transaction dated in other ways replaced one another](bug-now-elsewhere-in-the-key.md)
- [now() moved in a transaction although no reading collided](bug-now-moved-for-nothing.md)
- [An aggregate cannot store a null in what was a tag of its first table](bug-null-in-an-old-tag.md)
- [Patterns did not narrow the scan of a granted view](bug-patterns-held-at-a-barrier.md)
- [CREATE TABLE AS lost precisions if changes waited for its source](bug-precisions-of-a-changed-table.md)
- [The log ended if a group began again while a purge moved its entries](bug-purge-meets-a-group-made-anew.md)
- [Refreshes had a dropped table purged](bug-refreshes-purged-a-dropped-table.md)
- [REPEATABLE READ showed another's later change of its own row](bug-repeatable-read-after-its-writes.md)
- [A node that is behind at the upgrade from format 12 sets sound replicas aside](bug-set-aside-at-the-upgrade.md)
- [The upgrade changed what a default gives](bug-upgrade-changed-a-default.md)
- [VALUES after WITH rounds a number, and pg_views keeps old names](bug-values-after-with.md)
- [A row that would change a stored value was found only at the commit](bug-waiting-row-collides-at-the-commit.md)
- [A reading on a whole microsecond replaces a rounded one](bug-whole-microsecond.md)
- [Failures that 0.2.0 left untraced](untraced-after-0.2.0.md)
- [A COMMIT got 40001 after it had saved its rows](bug-retry-after-saved-rows.md)
- [Statements missed the expired rows that their own transaction brought back](bug-rows-that-a-transaction-brings-back.md)
- [Does a node's memory level off?](soak-of-two-hours.md)
- [A COMMIT brought back a schema that another had dropped](bug-commit-revived-a-schema.md)
- [A copied table did not know its InfluxDB buckets](bug-copy-forgot-its-buckets.md)
- [Line protocol refuses some corrections as another bucket's](bug-correction-taken-for-another-buckets.md)
- [A cursor WITH HOLD failed once its temporary table was dropped](bug-cursor-lost-its-temporary-table.md)
- [SERIALIZABLE did not count a row that DO NOTHING passed over as read](bug-do-nothing-was-no-read.md)
- [A commit that fails can keep an update, and lose its new column](bug-grant-delays-a-new-column.md)
- [A SERIALIZABLE statement without BEGIN neither checked nor counted](bug-lone-serializable-statement.md)
- [now() moves within a message or a pipeline](bug-now-moves-in-a-message.md)
- [READ ONLY outlived the release of its savepoint](bug-read-only-outlived-its-savepoint.md)
- [A second reading that was dated through TABLE was refused](bug-reading-dated-through-table.md)
- [Readings that were dated in a staging table replaced one another](bug-readings-dated-in-a-staging-table.md)
- [A refresh was no read in REPEATABLE READ](bug-refresh-was-no-read.md)
- [A large deletion took a row that was written during its commit](bug-reload-took-a-row-during-its-commit.md)
- [A large reload undid others' changes to its new rows](bug-reload-undid-a-correction.md)
- [REPEATABLE READ that wrote a row twice undid an update in between](bug-second-write-undid-an-update.md)
- [A SERIALIZABLE commit lost its turn while it was being saved](bug-serializable-commit-lost-its-turn.md)
- [SERIALIZABLE allowed write skew after a pause](bug-serializable-missed-a-hold.md)
- [`trefoil sql --json` repeated a key](bug-shell-repeated-json-keys.md)
- [A staged load was refused for times that were not now()](bug-staged-times-that-were-not-now.md)
- [A sweep takes its marked rows once its transaction's time has moved](bug-sweep-after-two-readings.md)
- [A truncation took a row that had got past its hold](bug-truncation-after-a-lapsed-hold.md)
- [A write can land after its client has hung up](bug-write-lands-after-a-hang-up.md)
- [Writes were dated by a stale snapshot](bug-writes-dated-by-a-stale-snapshot.md)
- [A deletion missed the windows that came back while it ran](bug-deletion-beside-a-longer-retention.md)
- [A deletion was refused for writes that it would not have taken](bug-deletion-refused-after-an-idle-alter.md)
- [Ordinary changes with joins were refused in the higher isolation levels](bug-join-counted-as-a-read.md)
- [A large deletion went row by row after a small one](bug-large-deletion-after-a-small-one.md)
- [A replaced column was null in windows that came back](bug-replaced-column-in-the-trash.md)
- [A serializable copy was refused beside writers of other series](bug-serializable-copy-refused.md)
- [After the upgrade, a deletion holds up a longer retention](bug-the-upgrades-trash-holds-up-a-longer-retention.md)
- [A transaction took its own changes for another's](bug-transaction-conflicted-with-itself.md)
- [The upgrade did not know what the trash had missed](bug-trash-across-the-upgrade.md)
