# Bugs

Each file says how a bug showed, what caused it, how it was fixed and which test shows it. Where it has no paragraph on a review, nobody but its author
has recorded an attempt to break the fix. The bugs that are still open are the [known issues](../../docs/known-issues.md).

## Backups and restores

- [A backup's files had their names before they were durable](backups/backup-files-were-named-before-they-were-durable.md)
- [A backup went to another store, and `--keep` deleted another cluster's](backups/backup-went-to-another-store.md)
- [Backups and restores took away the way back from an upgrade](backups/backups-took-away-the-way-back-from-an-upgrade.md)
- [A damaged file was shared again](backups/damaged-backup-file-was-shared-again.md)
- [One hung disk holds up a restore](backups/hung-disk-holds-up-a-restore.md)
- [`backup --keep` deleted other people's files](backups/keep-deleted-other-peoples-files.md)
- [A paused prune deleted the files of a later backup](backups/prune-deleted-files-of-a-later-backup.md)
- [A restore that may have finished could end as refused](backups/restore-ended-as-refused.md)
- [A restore failed without asking a stalled node](backups/restore-failed-without-asking-a-stalled-node.md)
- [A restore ignored the log of a damaged replica](backups/restore-ignored-a-damaged-replicas-log.md)
- [A restore came back without rows that its copies held](backups/restore-loses-rows-that-copies-hold.md)
- [A restored table could not be queried after a `DELETE`](backups/restored-table-panicked-after-a-delete.md)
- [A slow backup became the latest](backups/slow-backup-became-the-latest.md)
- [A backup waited for one node whose disk hung](backups/backup-hung-node.md)
- [Backups were confirmed and never existed](backups/backup-retired-from-birth.md)
- [Commands named tables without their schemas](backups/commands-without-schemas.md)
- [`migrate` overwrote newer values](backups/migrate-after-the-cut-over.md)
- [`migrate` merged rows of different ranges](backups/migrate-merged-ranges.md)
- [`migrate` opened rows that were closed](backups/migrate-opened-rows.md)
- [`migrate` dropped keys and defaults without listing them](backups/migrate-unlisted.md)
- [A nearly full cluster's backup fitted no cluster like it](backups/restore-at-82-percent.md)
- [`restore --as scratch.t` made a table in `public`](backups/restore-into-a-schema.md)
- [Another program's file had the trash purged](backups/trash-purged-for-nothing.md)
- [An aggregate from a backup of 0.2.0 missed corrections](backups/aggregate-from-an-old-backup.md)
- [A backup forgot which tables had filled a materialized view](backups/backup-lacked-a-views-origins.md)
- [A backup's prefix was percent-encoded](backups/backup-prefix-encoded.md)
- [A second migration asked for `--overwrite` needlessly](backups/migrate-retention-receipt.md)
- [`migrate` changed values that arrive as texts](backups/migrate-changed-texts.md)
- [An aggregate followed a column of another type](backups/aggregate-followed-another-type.md)
- [A restored aggregate missed late rows that had expired](backups/aggregate-missed-expired-late-rows.md)
- [An aggregate summed another column of a restored table](backups/aggregate-trusted-any-restored-table.md)
- [A deletion in the trash emptied final buckets](backups/deletion-in-the-trash-emptied-final-buckets.md)
- [One series' file replaced another's, under a key that `--create` had guessed](backups/import-guessed-key.md)
- [`import --create` crashed on a Parquet column of bytes](backups/import-of-parquet-bytes.md)
- [A repeated `migrate` doubled rows with an `inet`](backups/migrate-doubled-addresses.md)
- [`migrate` never verified a `numeric` such as 5.00](backups/migrate-doubled-round-numerics.md)
- [Archiving purged expired rows before FINISH UPGRADE](backups/purge-before-the-upgrade.md)
- [Views and clocks got round what expired windows had missed](backups/views-and-expired-rows.md)
- [An aggregate from before the upgrade refuses its table's first column names](backups/an-old-aggregate-refuses-its-first-column-names.md)
- [Final buckets from a backup stayed final beside their own windows](backups/final-buckets-of-a-backup-beside-their-windows.md)
- [A restored aggregate summed the column that had taken its own one's name](backups/restored-aggregate-and-a-reused-name.md)
- [A table could not be restored after its own view](backups/table-refused-after-its-view.md)
- [A view from a backup was refused on its own table](backups/view-refused-on-its-own-table.md)
- [A cluster at its limit on definitions had backups that fitted no cluster like it](backups/backup-outgrew-the-limit-on-definitions.md)
- [A restored table forgot which of its columns had been added](backups/restore-forgot-added-columns.md)
- [A restore gave away schemas, and lost owners and teams](backups/restore-skipped-the-checks-of-rights.md)
- [A backup had a transaction's change of a user, and not its change of a table](backups/users-of-a-later-stamp.md)
- [An aggregate that was restored alone lacked its unstored buckets](backups/aggregate-restored-alone.md)

## Clients and protocols

- [A binary array parameter lost its lower bound](clients/binary-array-lost-its-bounds.md)
- [A cancel request over TLS ended in an error](clients/cancel-over-tls.md)
- [An upgrade hid a table called pg_stat_activity](clients/catalog-hid-a-table.md)
- [The console ran a statement twice, cancelled the wrong query, and showed wrong numbers and dates](clients/console-misled.md)
- [A node that was cut off served cursors to dropped users](clients/cursor-at-a-cut-off-node.md)
- [A cursor kept its zone after SET TimeZone](clients/cursor-kept-its-zone.md)
- [A cursor WITH HOLD failed once its temporary table was dropped](clients/cursor-lost-its-temporary-table.md)
- [A failed answer passed for a whole one in HTTP/1.0](clients/cut-answer-in-http-1-0.md)
- [The catalog listed no operator, cast or aggregate, and lost a key's name](clients/empty-catalog-relations.md)
- [A prepared INSERT by Flight SQL outlasted its time-out](clients/flight-insert-time-out.md)
- [Flight SQL's JDBC driver rounds a long decimal unseen](clients/flight-jdbc-long-decimals.md)
- [JDBC by Flight SQL stored other numbers than were set](clients/flight-jdbc-numbers.md)
- [Flight SQL rounded exact numerics](clients/flight-numerics.md)
- [Flight SQL called a batch of booleans malformed](clients/flight-refused-booleans.md)
- [Flight SQL refused ordinary numerics](clients/flight-refused-ordinary-numerics.md)
- [A write by HTTP could be saved although its client had hung up](clients/http-write-outran-its-hang-up.md)
- [An idle cursor kept an emptied node from being rebuilt](clients/idle-cursor-stops-packets.md)
- [JDBC stored a time of day a thousand times too small](clients/jdbc-time-of-day.md)
- [Numbers in JSON were saved as other numbers](clients/json-numbers.md)
- [Two kinds of list panicked as parameters](clients/malformed-lists-panicked-as-parameters.md)
- [A `timestamptz` parameter was cast in UTC](clients/parameter-cast-in-utc.md)
- [A range of one parameter and an interval was refused](clients/parameter-in-a-sum-of-times.md)
- [Parameters were converted by Arrow's casts](clients/parameters-cast-by-arrow.md)
- [A parameter of a type that we lack was read as another value](clients/parameters-of-types-that-we-lack.md)
- [A bound portal was refused after SET TIME ZONE](clients/portal-in-another-zone.md)
- [A portal read the snapshot of its first fetch](clients/portal-snapshot.md)
- [A script's statements were sent together](clients/script-boundaries.md)
- [The shell changed a script, or skipped the rest of it](clients/shell-changed-or-skipped-statements.md)
- [`trefoil sql --json` repeated a key](clients/shell-repeated-json-keys.md)
- [`--url 'host=db sslmode=require'` connected without TLS](clients/sslmode-in-keywords.md)
- [A parameter without a value got XX000](clients/unbound-parameter.md)
- [A bucket's zone could not be a parameter without a type](clients/zone-as-a-parameter.md)
- [A bad point cost the others, or changed their table](clients/a-bad-point-cost-the-others.md)
- [A request without a length was confirmed unread](clients/a-body-without-a-length.md)
- [One fraction stopped all collectors of its table](clients/a-fraction-waited-for-a-row.md)
- [A line replaced an ordinary table's row, where SQL gets `23505`](clients/a-line-replaced-an-ordinary-row.md)
- [After a change of type, the catalog named the wrong key](clients/catalog-named-the-wrong-key.md)
- [A failure's kind told collectors to drop good points](clients/collectors-dropped-good-points.md)
- [The console applied a write twice, and misstated outcomes and values](clients/console-repeated-a-write.md)
- [Flight SQL rounded exact numerics that it took for quotients](clients/flight-rounded-exact-numerics.md)
- [One point without room blocked its collector for good](clients/one-point-without-room.md)
- [A line without a time was saved twice when its request was sent again](clients/resent-lines-without-a-time.md)
- [The shell committed a `DELETE` that was pasted between `BEGIN` and `ROLLBACK`](clients/shell-ran-a-block-outside-it.md)
- [Samples of different streams replaced each other](clients/streams-shared-a-key.md)
- [Two fixes for collectors refused good lines, and three gaps beside them](clients/fixes-for-collectors-refused-good-lines.md)
- [Flight SQL rounded exact numerics beside quotients](clients/flight-rounded-beside-quotients.md)

## Failing disks and damaged files

- [A bad `format` or `apart` file kept a node from ever starting](disks/damaged-file-outlives-its-disk.md)
- [Failed fsyncs at a start aborted the process](disks/failed-fsync-aborts-a-start.md)
- [One failed read or `stat` at a start destroyed the log](disks/failed-read-cuts-off-the-log.md)
- [A full disk ended a node that was joining or starting afresh](disks/full-disk-ends-a-node-that-starts-afresh.md)
- [A replica was taken for damaged when its folder could not be made again](disks/full-disk-hid-a-replicas-files.md)
- [A disk that was full for a moment ruined the log](disks/full-disk-ruins-the-log.md)
- [A leader whose flush hung stopped its partition's writes](disks/leader-that-cannot-flush-stops-writes.md)
- [A node on an old disk could exit, where it should start afresh](disks/log-failed-without-its-cause.md)
- [The note that a replica was outvoted could be lost, or invented](disks/note-of-damage-lost-or-invented.md)
- [One failed call of the log ended a node](disks/one-failed-call-ends-a-node.md)
- [A power cut could tear more of the log than a start checks](disks/power-cut-in-a-purge.md)
- [Fresh queries failed while all of a partition's flushes hung](disks/queries-fail-while-flushes-hang.md)
- [Salvaging overwrote the last good copy of some rows](disks/salvage-overwrites-a-live-segment.md)

## Faulty tests

- [The demo's second question could go to the wrong layout](tests/demo-met-a-tie.md)
- [Two tests failed on a busy host, because the harness did not wait](tests/harness-did-not-wait.md)
- [Two more tests failed by chance](tests/tests-met-by-chance.md)
- [The fault test excused tables that vanished](tests/checker-excused-vanished-tables.md)
- [The demo's first question moved out of its history](tests/demo-asked-about-buffered-rows.md)
- [Three checks were too lax](tests/checks-that-were-too-lax.md)
- [The fault test blamed a graceful restart for its own next fault](tests/next-fault-struck-a-protected-call.md)
- [A test fails if a node is turned away quickly](tests/start-of-a-node-that-is-turned-away.md)

## Imports and exports

- [`--create` fell back to a type that lost something](files/create-fallback-types.md)
- [`import --create` took `12,345` for a date](files/create-took-a-number-for-a-date.md)
- [`import --create` refused versions, and took readings for tags](files/create-versions-and-readings.md)
- [An empty cell moved a reading by an hour](files/empty-cell-repeated-hour.md)
- [Exports did not come back the same](files/export-round-trips.md)
- [Milliseconds after a comma were nanoseconds](files/fraction-as-nanoseconds.md)
- [A batch that an import gave up on could replace a later one](files/import-batch-lands-after-a-later-one.md)
- [An import changed values, or skipped a file](files/import-changed-or-skipped-values.md)
- [An import gave a date or a timestamp UTC's clock](files/import-clocks.md)
- [An import read latin1 otherwise than COPY](files/import-latin1.md)
- [An import waited for ever for a paused node](files/import-paused-node.md)
- [An import's retry duplicated rows](files/import-retry-duplicated.md)
- [Rows that a default gave one key were not counted](files/import-uncounted-repeats.md)
- [An import saved integers' bits as doubles](files/import-wrong-type.md)
- [A null parameter as the offset of lag counted as 1](files/null-offset.md)
- [A Parquet export to the standard output refused a quotient](files/parquet-quotient-to-stdout.md)
- [`--create` made a number of a Parquet text](files/parquet-text-as-number.md)
- [A damaged or miscounted Parquet file was imported](files/parquet-unchecked.md)
- [A file whose lines end in CR was skipped as its own header](files/rows-skipped-as-a-header.md)
- [Parquet and `migrate` dropped a scale or a precision](files/scales-and-precisions-were-dropped.md)
- [`--skip-footer` dropped a reading](files/skipped-empty-rows.md)
- [Spark's times shifted, and a partitioned lake lost rows](files/spark-lakes.md)
- [Fixes of imports and migrations broke other files](files/what-the-fixes-of-imports-broke.md)
- [An export answered in UTC, and changed two kinds of value in Parquet](files/exports-zone-and-infinities.md)
- [An import ignored flags for Parquet](files/flags-ignored-for-parquet.md)
- [An import replaced an ordinary table's row, where SQL gets `23505`](files/import-replaced-an-ordinary-row.md)
- [An import refused good work](files/imports-refused-good-work.md)
- [An import took whatever SQL could read for a time](files/imports-took-whatever-sql-reads.md)
- [`--repeated-hour in-order` misdated or replaced an hour](files/in-order-misdated-an-hour.md)
- [A lake's nulls became texts, and its deleted rows came back](files/lakes-nulls-and-deleted-rows.md)
- [`migrate` did not name all that it left behind](files/migrate-left-things-unnamed.md)
- [`migrate` overwrote a value that a client wrote while it ran](files/migrate-overwrote-a-clients-value.md)
- [`migrate` filled a null that a client wrote while it ran](files/migrate-filled-a-clients-null.md)
- [`import` misread three more forms](files/three-misread-forms.md)
- [`migrate` of an ordinary table with a key gave a syntax error](files/migrate-of-an-ordinary-table.md)

## Leaders, replicas and clocks

- [A current row was refused as too old, just as a wrong time was taken back](cluster/current-row-refused-as-time-moved-back.md)
- [A recovery on a node that was only cut off took over the cluster](cluster/cut-off-node-takes-the-cluster.md)
- [After a recovery on a drained node, no new window could be opened](cluster/drained-survivor-opens-no-window.md)
- [A partition cannot be taken past an entry that no replica can apply](cluster/entry-that-cannot-be-applied.md)
- [A leader that answered pings and nothing else stalled everyone](cluster/half-dead-leader.md)
- [Quick hand-overs push stamps ahead of the clock](cluster/hand-overs-push-stamps-ahead.md)
- [The task that hosts replicas gave up after one error, and waited for one replica](cluster/hosting-gives-up-or-waits.md)
- [A late copy of a change to the catalog undid a later one](cluster/late-copies-of-changes.md)
- [A late request to join cost a running node its disk](cluster/late-request-to-join.md)
- [A leader on a link that is just too quick to have it replaced stalls writes for over 2 s](cluster/leader-just-too-near-to-replace.md)
- [A rebuild was sent to a full disk, and waited there](cluster/move-to-a-node-that-gets-nowhere.md)
- [A newcomer was promoted before it could vote, and its group then waited for ever](cluster/newcomer-promoted-too-soon.md)
- [A node that was away while every voter was replaced never served again](cluster/node-missed-all-new-voters.md)
- [A voter that had been paused set the cluster's time back](cluster/paused-voter-set-the-time-back.md)
- [A replica that could not answer was listed as `ready`](cluster/ready-replica-could-not-answer.md)
- [A node whose connections were reset stalled the others](cluster/resets-were-waited-out.md)
- [A restarted replica forgot that it had the last write](cluster/restarted-replica-forgot-its-last-write.md)
- [The cluster was called safe while an empty disk was about to displace a running node](cluster/safe-while-a-join-was-on-its-way.md)
- [A node that was starting over could be killed by SIGPIPE](cluster/sigpipe-while-starting-over.md)
- [One address with thousands of silent sockets kept nodes and clients out](cluster/silent-sockets.md)
- [A sleeping partition left a returned node "catching up"](cluster/sleeping-leader-left-a-member-behind.md)
- [Replicas that could have mended themselves stayed out of service](cluster/sound-replicas-stay-out-of-service.md)
- [The catalog demoted a sound voter and kept a dead one](cluster/sound-voter-demoted.md)
- [A replica that could not flush kept its turn at large writes for good](cluster/stuck-replica-keeps-its-turn.md)
- [A successor that died before it had a vote left its group short for ever](cluster/successor-lost-before-its-vote.md)
- [Rebooted survivors waited for a lost node, even after its replacement had come](cluster/survivors-wait-for-a-lost-node.md)
- [A process could crash when a thread with a large stack ended while it was being detached](cluster/thread-ends-while-it-is-detached.md)
- [A link that lost large packets stalled writes once the catalog changed](cluster/choked-link-hides-behind-pings.md)
- [A new window gave a long-lost node a vote](cluster/long-lost-node-votes-in-a-new-window.md)
- [Process 1 could miss a SIGTERM as it started over](cluster/process-1-misses-a-signal.md)
- [Status said that any node could go while two could not reach each other](cluster/status-misses-a-cut-link.md)
- [A demoted voter can commit its own demotion, and the group then depends on two nodes](cluster/demoted-voter-commits-its-demotion.md)
- [A leader whose links lose many packets stalls the others' writes](cluster/lossy-links-stall-writes.md)
- [One cut link took a running node's votes](cluster/cut-link-costs-a-vote.md)
- [A leader on a slow link failed others' large writes](cluster/slow-link-fails-large-writes.md)
- [A DELETE is refused behind one cut link](cluster/deletion-behind-a-cut-link.md)
- [A new window could take a dead node rather than one that has just left](cluster/new-window-took-a-dead-node.md)
- [Two full disks hand a lead back and forth for good](cluster/full-disks-trade-the-lead.md)
- [Nodes that were named as lost deleted the last copies](cluster/named-nodes-that-were-alive.md)
- [Last copies of lost writes were deleted without a comparison](cluster/replicas-deleted-without-a-comparison.md)
- [`CHECKPOINT` passed over a replica that was behind](cluster/checkpoint-without-a-replica.md)
- [One monotonic clock that jumps ahead restarts its peers](cluster/clock-jump-restarts-peers.md)
- [A first line with a wrong clock got 404, and stopped the documented bridge](cluster/wrong-clock-got-404.md)
- [The log ended if a group began again while a purge moved its entries](cluster/purge-meets-a-group-made-anew.md)
- [A spare drew a lost zone's replica to a nearly full disk](cluster/three-seeds-of-lost-zones.md)
- [A replica that caught up read its log fifty times over](cluster/catching-up-read-the-log-fifty-times.md)
- [Small tables were moved to and fro for as long as a large one was written](cluster/small-tables-moved-to-and-fro.md)

## Memory and overload

- [Columns that were added after a write made it larger](memory/added-columns-grew-buffered-rows.md)
- [Queries from cached plans escaped the limits that workers keep](memory/cached-plans-escaped-the-limits.md)
- [Eviction deadlocked with a large write](memory/eviction-deadlocked-with-a-large-write.md)
- [Flushes and merges of wide or long rows took gigabytes](memory/flushes-and-merges-outside-the-budget.md)
- [Noting the rows that were sent took gigabytes](memory/hashing-copied-shared-texts.md)
- [Loads kept long messages that were no longer counted](memory/idle-calls-kept-their-messages.md)
- [Idle cursors counted as load, and shut out analysts](memory/idle-cursors-counted-as-load.md)
- [Sorts and groupings failed for memory, although they can spill](memory/lanes-too-crowded-to-spill.md)
- [One large load could overload a small node's log](memory/large-load-overloaded-the-log.md)
- [Large overwrites left followers minutes behind](memory/large-overwrites-outran-followers.md)
- [Flight SQL's large updates waited for one another](memory/large-updates-waited-for-one-another.md)
- [A leader that waited for its turn refused a load](memory/leader-without-a-turn-refused-loads.md)
- [Large loads in a row added up in a node's memory](memory/loads-in-a-row-added-up.md)
- [Tags and names had no greatest length](memory/long-tags-and-names.md)
- [Reading long texts took any amount of memory](memory/long-texts-were-read-by-the-row.md)
- [New series took any amount of memory](memory/new-series-without-a-bound.md)
- [Pacing refused loads on slow followers, and slowed them for a stuck one](memory/pacing-refused-and-slowed-sound-loads.md)
- [A new panel waited for a worker behind a crowd of analysts](memory/panel-waited-behind-analysts.md)
- [The dictionaries of Flight SQL's parameters were in no share](memory/parameters-inflated-outside-every-share.md)
- [The series of old partitions added up, by late rows and by scans](memory/series-of-old-partitions-added-up.md)
- [A grouping on several threads could hang once memory was short](memory/spilling-lanes-hung.md)
- [A query that found no descriptors for its stages failed as if a disk had](memory/stages-without-descriptors.md)
- [A join over many different tags was refused memory that it did not need](memory/tags-counted-many-times-over.md)
- [A recovered leader knew tags that its peers did not](memory/tags-of-lost-writes.md)
- [A short query that expanded to over 1,000 scans got 54000](memory/too-many-scans.md)
- [Answers that nobody read added up](memory/unread-answers-added-up.md)
- [A wait for a stamp was sometimes counted as planning](memory/wait-for-a-stamp-counted-as-planning.md)
- [What connections kept was in no share, and a stalled one kept others out](memory/what-connections-keep.md)
- [An acknowledged write destroyed its partition, or ended its nodes](memory/writes-larger-than-they-were-sent.md)
- [Writes and connections took a small node past its budget](memory/writes-were-copied-outside-the-budget.md)
- [Filling the gaps of a series took gigabytes to merge](memory/interleaved-merge.md)
- [A table without a key would run out of room for series](memory/keyless-series.md)
- [Salvaging a small file took a node past its memory](memory/salvage-memory.md)
- [An empty table refused new keys for good](memory/series-were-never-forgotten.md)
- [A cached plan's statistics stopped every client of the node](memory/statistics-in-a-cached-plan.md)
- [A window over one long text took any amount of a node's memory](memory/window-over-a-long-text.md)
- [A table without a key took a series after each pause](memory/a-series-for-each-pause.md)
- [The comparison of a large window ran out of memory](memory/comparison-out-of-memory.md)
- [A large join with long texts ran out of memory, or took minutes](memory/joins-with-long-texts.md)
- [A row with a long text in a dropped column could not be changed](memory/long-text-in-a-dropped-column.md)
- [`unnest` over a view copied long texts](memory/unnest-copied-long-texts.md)
- [`import --create` left a file's series out of the key](memory/create-left-out-the-series.md)
- [A new series made a running chart panic](memory/new-series-panics-a-chart.md)
- [A worker's own ceiling was that of a node of 4 GiB](memory/worker-ceiling-of-another-node.md)
- [A sleeping replica said for ever that its disk was full](memory/sleeping-replica-stays-full.md)
- [The largest writes could take a small node past its memory](memory/largest-writes-pass-the-memory.md)
- [Losing a node stalls machines that are short of cores](memory/stall-on-starved-machines.md)
- [A worker outran its watchdog](memory/worker-outran-its-watchdog.md)
- [A query got 53200 under faults](memory/query-short-of-memory-under-faults.md)
- [One COPY over many partitions ended every node, and again at each restart](memory/one-copy-ended-every-node.md)
- [One `count(DISTINCT text)` of many groups took a node past its memory](memory/distinct-texts-of-many-groups.md)
- [Transactions that read their own rows ended nodes](memory/branches-had-no-bound.md)
- [Revoking users one by one ended a node](memory/former-rights-were-kept-whole.md)
- [Steady batches, or small corrections, over many shards filled a node](memory/histories-were-bounded-by-count.md)
- [A burst of aggregates ended the nodes](memory/queued-aggregates-kept-their-cells.md)
- [Removed replicas left memory behind, or piled up](memory/removed-replicas-lingered.md)
- [Dropped wide tables left no memory for any worker](memory/workers-got-all-dropped-tables.md)
- [Cells and loans waited for each other](memory/cells-and-loans-waited-for-each-other.md)
- [Panels waited for studies' cells](memory/panels-waited-for-studies-cells.md)
- [Rolled-back series piled up](memory/rolled-back-series-piled-up.md)
- [The guard stayed tripped](memory/the-guard-stayed-tripped.md)

## Old disks and recoveries

- [A damaged replica forgot how far it had got](recovery/a-damaged-replica-forgot-how-far-it-had-got.md)
- [A log with a bad sector needed an operator](recovery/bad-sector-needs-an-operator.md)
- [A DELETE that spanned a recovery ruined its partition](recovery/delete-spans-a-recovery.md)
- [A disk that was displaced while it joined was turned down for good](recovery/disk-displaced-while-it-joined.md)
- [A disk that went back with its mark, and two bad disks, lost saved rows in silence](recovery/disk-goes-back-with-its-mark.md)
- [An emptied founder founded a rival after a reboot](recovery/emptied-founder-founded-a-rival.md)
- [An emptied node joined a rehearsal](recovery/emptied-node-joined-a-rehearsal.md)
- [The tests of a forged replica failed about once in forty runs](recovery/forgery-named-another-term.md)
- [The founder's early disk split the cluster](recovery/founders-early-disk.md)
- [A leader counted an acknowledgement from a disk that had gone back in time since](recovery/late-acknowledgement-of-an-old-disk.md)
- [A leader that went back to just before its last write lost it, although all three nodes were up](recovery/leader-went-back-to-before-its-last-write.md)
- [A lone node gave its disk up for a rehearsal, at its next start](recovery/lone-node-gave-way-to-a-rehearsal.md)
- [Lost machines took a real recovery for a rehearsal](recovery/lost-machines-took-a-recovery-for-a-rehearsal.md)
- [A new cluster could keep the previous release's format](recovery/new-cluster-kept-the-previous-format.md)
- [A node deleted backups and other folders that it found in its data directory](recovery/node-deleted-folders-that-it-found.md)
- [Nodes waited for an operator without need](recovery/nodes-waited-for-an-operator-without-need.md)
- [An old `catalog` file deleted current replicas, and their votes](recovery/old-catalog-file-deletes-replicas.md)
- [An old disk on one node failed queries on the others](recovery/old-disk-failed-others-queries.md)
- [Nodes that had missed a recovery let its survivor give up its disk](recovery/old-epoch-vouches-for-a-disk.md)
- [A node deleted what may have been the only copy](recovery/only-copy-deleted.md)
- [The only replica with the lost rows was outvoted, and a forked catalog crashed its node](recovery/proof-of-a-loss-was-outvoted.md)
- [A query that a forced recovery overtook was told that its snapshot was too old](recovery/query-overtaken-by-a-recovery.md)
- [A receipt was honoured after an earlier copy of the disk had run](recovery/receipt-honoured-after-an-earlier-copy.md)
- [A node whose receipt was held by removed nodes stayed mute](recovery/receipt-with-removed-holders.md)
- [A recovery carried on from a replica that had no rows](recovery/recovery-carries-on-from-a-hollow-replica.md)
- [A recovery chose a side of a fork that nobody had given up](recovery/recovery-chose-a-side-of-a-fork.md)
- [A recovery emptied the trash](recovery/recovery-empties-the-trash.md)
- [A recovery forced a group that had a leader](recovery/recovery-forces-a-working-group.md)
- [A recovery forgot a column that replicas had](recovery/recovery-forgets-a-column.md)
- [A recovery gave up a disk that nobody had named](recovery/recovery-gives-up-an-unnamed-disk.md)
- [A recovery issued stamps again](recovery/recovery-issues-a-stamp-again.md)
- [A recovery left out a window that a survivor held](recovery/recovery-left-out-a-new-window.md)
- [A rehearsal of a restore ended the running cluster](recovery/rehearsal-ends-the-running-cluster.md)
- [A rehearsal on a removed machine ended the running cluster at its next restart](recovery/rehearsal-on-a-removed-machine.md)
- [Restored nodes took themselves for spare during a move](recovery/restored-node-thinks-it-can-be-spared.md)
- [A second recovery overtook the first on one node](recovery/second-recovery-overtook-the-first.md)
- [A folder with another partition's files was served](recovery/swapped-folder-was-served.md)
- [An earlier disk was deleted because it could not be read](recovery/unread-disk-was-deleted.md)
- [After a rolling drain, a restart of all nodes killed the catalog](recovery/voter-took-memory-for-disk.md)
- [A write could succeed after a recovery had given up some of its rows](recovery/write-succeeded-across-a-recovery.md)
- [A member gave up a floor that it knew to be committed](recovery/committed-floor-given-up.md)
- [A power cut with an emptied disk and an old copy lost saved rows](recovery/copied-disk-beside-an-emptied-one.md)
- [A demotion beside a full or hung disk stopped two sound nodes](recovery/demotion-beside-a-full-disk.md)
- [A drained node whose disk failed took its share again](recovery/drained-node-fills-again.md)
- [Drains counted lost nodes, and new windows had one replica](recovery/drains-count-lost-nodes.md)
- [A disk that was kept for its damage could not be read](recovery/kept-disk-cannot-be-read.md)
- [An old machine that booted again had the running node written off](recovery/old-machine-takes-the-address.md)
- [A node waited for holders that were drained and stopped](recovery/receipt-waits-for-drained-holders.md)
- [A recovered column of times came back as integers](recovery/recovered-column-loses-its-type.md)
- [A recovery deleted a spare that was the last copy](recovery/recovery-deletes-a-spare.md)
- [A recovery passed over a survivor that had yet to open its replica](recovery/recovery-passes-over-a-survivor.md)
- [A retired disk was deleted at once if its node got another number](recovery/retired-disk-with-another-number.md)
- [An aggregate misjudged two kinds of restored table](recovery/aggregates-and-older-copies.md)
- [The last copy of lost writes was deleted with a damaged log](recovery/damaged-log-with-last-copy.md)
- [A restore from copies showed a part of a swapped table, or of a final bucket](recovery/filled-between-copies.md)
- [A reboot beside a full disk stopped three running nodes](recovery/reboot-beside-a-full-disk.md)
- [A retired disk was deleted when its group could not compare it](recovery/uncompared-disk-deleted.md)
- [A snapshot that is pinned just after a restore can be refused](recovery/pin-just-after-a-restore.md)
- [A restore from copies empties a replaced column](recovery/replaced-column-between-copies.md)
- [A recovery takes a plain drop of a column for a replacement](recovery/a-plain-drop-counts-as-a-replaced-column.md)
- [A node that was killed as it started counted as rebooted](recovery/killed-start-counted-as-a-reboot.md)
- [Fetched files stayed after a power cut that followed a restore](recovery/fetched-files-outlive-a-power-cut.md)
- [A second restore retired a disk, and left partitions without a majority](recovery/restore-keeps-a-replica-that-was-given-up.md)
- [A definition that a power cut overtook got 72000](recovery/definition-and-a-power-cut.md)
- [A moved data directory waited for an operator beside an emptied disk](recovery/moved-directory-waits.md)
- [Snapshots' numbers can fall in a restore from copies](recovery/snapshot-numbers-fall.md)
- [A tail was called unconfirmed](recovery/a-tail-was-called-unconfirmed.md)
- [A recovery mixed old and new final buckets](recovery/final-buckets-computed-again.md)
- [`inspect` left out rows, and misnamed values](recovery/inspect-left-out-rows.md)
- [Salvage gave up on sound rows](recovery/salvage-gave-up-on-sound-rows.md)
- [A forced recovery showed a part of a transaction, and said nothing](recovery/torn-inserts-and-buckets.md)

## Queries

- [A restored aggregate computed an outdated bucket from a part of its rows](queries/a-bucket-in-the-trash-was-computed-from-a-part.md)
- [A drop beside a late writer emptied a stored bucket](queries/a-job-emptied-its-buckets.md)
- [A parted aggregate counted updated rows twice](queries/a-job-kept-groups-that-had-gone.md)
- [An aggregate converted times by its reader's zone](queries/aggregate-at-local.md)
- [An aggregate from a backup went by old names of columns](queries/aggregate-forgot-renames.md)
- [A restored aggregate ignored a table with the same name and columns](queries/aggregate-ignores-new-table.md)
- [A restored aggregate summed another column](queries/aggregate-took-exchanged-names.md)
- [One aggregate could stop all expiry](queries/aggregates-hold-up-expiry.md)
- [Aggregates changed or misordered numerics, intervals and arrays](queries/aggregates-of-equal-values.md)
- [An array of arrays arrived as a text](queries/array-of-arrays-as-text.md)
- [ASOF JOIN took a tag for the time](queries/asof-join-by-a-tag.md)
- [An expression with a bpchar parameter missed a padded literal](queries/bpchar-expression-missed-a-literal.md)
- [A `bpchar` parameter missed a `varchar` that ends in spaces](queries/bpchar-missed-a-varchar.md)
- [The bucket of a date was a timestamp beside a parameter](queries/bucket-of-a-date-with-a-parameter.md)
- [date_bin failed on a null time if its origin was infinite](queries/bucket-of-a-null.md)
- [Buckets of under a second were wrong](queries/buckets-of-under-a-second.md)
- [Points of two InfluxDB buckets replaced one another](queries/buckets-replaced-one-another.md)
- [A cached plan took the position in an ORDER BY for a constant](queries/cached-plan-lost-a-position.md)
- [A cached plan failed where a full plan did not](queries/cached-plan-met-a-needless-error.md)
- [CASE did not protect a correlated subquery](queries/case-around-a-correlated-subquery.md)
- [ILIKE and regular expressions ignored case by other rules](queries/case-of-letters.md)
- [Casts to `"char"` and `name` kept the whole text](queries/casts-to-char-and-name.md)
- [A run was given the clock of another page's vector](queries/clock-of-another-page.md)
- [A column named `user` could not follow its table's name](queries/column-named-user.md)
- [A comment in a regular expression was called malformed](queries/comment-in-a-pattern.md)
- [A computed LIMIT of 0 panicked](queries/computed-limit-of-zero.md)
- [Conditions on one column were merged wrongly](queries/conditions-merged-wrongly.md)
- [`current_user` was `trefoil` for everyone](queries/current-user.md)
- [Decimals stopped rounding as a `numeric`](queries/decimals-lose-their-rounding.md)
- [DISTINCT was dropped above a grouped join](queries/distinct-dropped.md)
- [Final buckets were wiped out, or stayed final for good](queries/final-buckets.md)
- [A window that was opened just after a power cut waited for a lost node](queries/first-window-after-a-power-cut.md)
- [A sum of floats that overflows is infinite](queries/float-sum-overflows.md)
- [GROUP BY ALL took a label for a key](queries/group-by-all-label.md)
- [A join of two sorted subqueries was taken for sorted](queries/join-taken-for-sorted.md)
- [A DELETE took a stray keyword for an alias](queries/keyword-taken-for-an-alias.md)
- [Limits in stages were cut to 32 bits](queries/limits-cut-to-32-bits.md)
- [Two IN lists were joined as if their operand could not be null](queries/lists-joined-without-nulls.md)
- [An aggregate could not store a key of over 4 KiB](queries/long-key-of-an-aggregate.md)
- [A mean of integers rounds as a double after CREATE TABLE AS](queries/mean-after-create-table-as.md)
- [Minutes were cut in UTC](queries/minutes-in-utc.md)
- [Some literals were misread](queries/misread-literals.md)
- [A table that is made from `EXCEPT` rounds later values](queries/modifiers-of-except.md)
- [A join without an equality lost rows when memory was short](queries/nested-loop-join-loses-rows.md)
- [An OFFSET in a subquery skipped rows in no order](queries/offset-loses-its-sort.md)
- [One view made every backup impossible to restore](queries/one-view-blocked-every-restore.md)
- [Outdated buckets went wrong when their table was made anew](queries/outdated-buckets-and-a-new-table.md)
- [Buckets that waited to be stored again were lost](queries/outdated-buckets.md)
- [A panic in a stage passed for the end of its rows](queries/panic-in-a-stage.md)
- [Patterns did not narrow the scan of a granted view](queries/patterns-held-at-a-barrier.md)
- [The percentiles of no values were an array of nulls](queries/percentiles-of-no-values.md)
- [DataFusion rejected its own plan for several lanes](queries/plan-rejected-for-many-lanes.md)
- [A prepared query gave values under the wrong names](queries/prepared-column-names.md)
- [A condition with random() was moved below groups, windows and joins](queries/random-condition-moved.md)
- [One call of random() was drawn several times](queries/random-drawn-twice.md)
- [Draws of random() that should be apart were one](queries/random-draws-were-shared.md)
- [A RANGE frame whose end overflowed took in the nulls](queries/range-frame-overflows.md)
- [Some rare forms failed needlessly](queries/rare-forms.md)
- [Sort keys that became equal gave a wrong first_value, or a panic](queries/repeated-sort-keys.md)
- [A view's respelt text can fail](queries/respelt-view-text-fails.md)
- [An aggregate and its table did not know each other after a restore](queries/restored-aggregates.md)
- [A rolling restart failed long answers on the other nodes](queries/rolling-restart-failed-long-answers.md)
- [One row of a final bucket tore a statement](queries/row-of-a-final-bucket.md)
- [TABLESAMPLE always drew the same rows](queries/same-sample.md)
- [A scan left out rows after it had passed 4 MiB of replaced or deleted text](queries/scan-ended-at-hidden-text.md)
- [EXCEPT and INTERSECT changed intervals and numerics, and a recursive UNION kept equal ones](queries/set-operations-respell-values.md)
- [pg_settings was empty in a view](queries/settings-in-views.md)
- [Two shortcuts changed answers](queries/shortcuts-that-changed-answers.md)
- [Small differences in scalar functions](queries/small-scalar-differences.md)
- [A stage that was too deep to send failed its query](queries/stage-too-deep-to-send.md)
- [A mean of integers rounded otherwise once it was stored](queries/stored-mean-rounded-otherwise.md)
- [A stray END cut a query or a DELETE short](queries/stray-end.md)
- [Subqueries found nothing for filled buckets](queries/subqueries-of-filled-buckets.md)
- [A subquery failed for keys that no row asked for](queries/subquery-fails-for-other-keys.md)
- [A correlated subquery was run for another form of its outer value](queries/subquery-sees-another-spelling.md)
- [Several forms of syntax were read otherwise than in PostgreSQL](queries/syntax-read-otherwise.md)
- [The rules of time zones were out of date](queries/time-zone-rules.md)
- [Expressions of a timestamp and of a timestamptz were taken for one](queries/times-of-two-types-merged.md)
- [Two rare numbers are spelled otherwise than in PostgreSQL](queries/two-numbers-spelled-otherwise.md)
- [The spellings of `time_bucket` disagreed](queries/two-time-buckets.md)
- [unnest in a select list lost the order of its array](queries/unnest-order.md)
- [`FINISH UPGRADE` changed the buckets of views and pins](queries/upgrade-changed-buckets.md)
- [Five forms of valid query failed with an error other than 0A000](queries/valid-queries-failed.md)
- [A restored view followed another table's renamed columns](queries/view-followed-a-strangers-renames.md)
- [The catalog showed a view's text with the names from before a rename](queries/view-text-after-a-rename.md)
- [DROP COLUMN took views that did not use the column](queries/view-used-columns.md)
- [A new window took a dead node before one that was just cut off](queries/window-on-a-dead-node.md)
- [An open bucket lost rows while its aggregate was in the trash](queries/windows-expired-behind-an-aggregate.md)
- [A restored aggregate left windows that it needed in the trash](queries/windows-that-an-aggregate-needed-stayed-in-the-trash.md)
- [An abbreviation meant another zone than the connection's](queries/zone-abbreviations.md)
- [`greatest` of a null reading, with a joined constant, was left out of its aggregate](queries/greatest-of-a-null-with-a-constant.md)
- [`bool_and` and `bit_or` gave a value for a group of nulls](queries/groups-of-nulls-got-a-value.md)
- [An operator after `LIKE ANY` was taken into its array](queries/operator-after-like-any.md)
- [Two arrays of one query did not pair](queries/two-arrays-did-not-pair.md)
- [`create_hypertable` shifted a view's columns](queries/view-shifted-its-columns-in-a-copy.md)
- [A view stopped adding up its groups once a tag was added](queries/view-took-a-part-of-a-key-for-the-key.md)
- [Two replicas that were catching up were given up for one that was down](queries/behind-replicas-given-up-for-a-dead-one.md)
- [One slow machine had every node refuse panels](queries/one-slow-machine-had-every-node-refuse-panels.md)

## Security

- [The word `password` hid a query from admins](security/a-word-hid-a-query.md)
- [Any local account could read a node's data folder](security/data-folder-open-to-all.md)
- [The audit log could be made to leave things out](security/gaps-in-the-audit-log.md)
- [Guesses could be told from the right password by their delay, and were not counted](security/guesses-told-by-their-delay.md)
- [A stranger could test guesses at a password without any limit](security/guessing-without-a-limit.md)
- [Another local account could forge a node's mark](security/local-accounts-could-forge-marks.md)
- [A page without TLS could post to a node that has it](security/origin-without-its-scheme.md)
- [Any user could hold up an admin's new password](security/queue-for-new-passwords.md)
- [A password that had been replaced could take its account back](security/replaced-password-still-worked.md)
- [A restore brought users back without a word](security/restore-brought-users-back-unannounced.md)
- [A restore let a thief back in after the password was replaced](security/restore-let-a-thief-back-in.md)
- [A store's keys reached the log, the disk and the shell's history](security/stores-keys-reached-logs-and-history.md)
- [Connections took a node's descriptors, and strangers its memory](security/strangers-took-memory-and-descriptors.md)
- [A new password left a thief logged in as an admin](security/admin-old-password.md)
- [Arrow answers carried bytes of hidden rows](security/arrow-hidden-bytes.md)
- [A user who may only append overwrote rows](security/attempt-overwrites-rows.md)
- [A DELETE's error quoted a row that a view hid](security/delete-quotes-hidden-row.md)
- [An error quoted a row that a view hides](security/error-quotes-hidden-row.md)
- [A grant opened earlier snapshots, and a cached plan undid a REVOKE](security/grant-at-earlier-snapshot.md)
- [Two large policies failed every query of their user](security/large-policies.md)
- [A line outside the policy got 503 for ever](security/line-outside-policy.md)
- [A definition's query had its password recorded](security/password-in-definition.md)
- [A new policy or role opened earlier snapshots](security/policy-at-earlier-snapshot.md)
- [A forced recovery brought back a dropped admin in silence](security/recovered-users.md)
- [A restored copy of a materialized view went by the live one's grants](security/restored-copy-grants.md)
- [A restored view mistook its own table, and a stranger](security/restored-view-identity.md)
- [A restored view read wrong columns, or a table that was never granted](security/restored-view.md)
- [A node that was cut off went by rights of the past](security/rights-at-a-cut-off-node.md)
- [row_security = off gave a part of a table](security/row-security-off.md)
- [A materialized view showed rows that a policy hid](security/stored-view-origins.md)
- [A grant showed rows that its transaction had deleted](security/grant-before-deletion.md)
- [A row that a view hides could fail a query](security/hidden-row-fails-a-query.md)
- [A pin was refused once its policy had changed](security/pin-refused-after-a-new-policy.md)
- [`add_retention_policy` refused a parameter](security/retention-policy-parameter.md)
- [A view that was dropped before the upgrade lost its grants](security/upgrade-cost-a-view-its-grants.md)
- [A plan and a query's work told which tags hidden rows have](security/estimates-tell-of-hidden-tags.md)
- [An aggregate could depend on its reader](security/quoted-user-in-an-aggregate.md)
- [The log's reserve leaked away on a full disk](security/reserve-leaked.md)
- [A commit without UPDATE was told that its time was rounded](security/commit-without-update.md)
- [A view that 0.2.0 had filled was never locked](security/old-view-never-locked.md)
- [A view from a backup showed a renamed table's hidden rows](security/restored-view-of-a-renamed-table.md)
- [Rows that followed a REVOKE in its transaction were seen](security/rows-after-a-revoke.md)
- [A schema's rights outlived it](security/a-schemas-rights-outlived-it.md)
- [A new column's default missed the rows that a policy hid](security/default-missed-hidden-rows.md)
- [A commit dropped a user who owned a view](security/dropped-owner-at-the-commit.md)
- [Three holes that had been left by choice](security/lesser-holes.md)
- [A grant on one column lifted a view's guards](security/one-column-lifted-a-views-guards.md)
- [`pg_terminate_backend` also ended another connection](security/one-pid-for-two-connections.md)
- [One user went past its limits, or stopped others](security/one-user-stopped-others.md)
- [The owner of a materialized view passed its lock](security/owner-passed-the-lock.md)
- [A replaced table or column ignored a later `REVOKE`](security/replaced-tables-kept-their-rights.md)
- [`restore --as` opened the rows of a guarded table that had been renamed](security/restored-copy-of-a-renamed-table.md)
- [Four statements went by the wrong user's rights](security/rights-of-the-wrong-user.md)
- [Views gave rows that their owners could not read](security/views-outlasted-their-owners-rights.md)
- [Some withdrawals did not wait for a node that was cut off](security/withdrawals-that-did-not-wait.md)
- [A closed query kept its place under its role's limit](security/a-closed-query-kept-its-place.md)
- [A user that a restore brought back gained rights from after the backup](security/restored-user-gained-later-rights.md)
- [Stored rows outlasted the check of their sources](security/stored-rows-outlasted-the-check-of-their-sources.md)
- [An aggregate whose owner was dropped opened once its table was gone](security/aggregate-of-a-dropped-owner.md)

## The trash and materialized views

- [`if_not_exists => true` shortened a retention](trash/policy-arguments.md)
- [PURGE TRASH still destroyed another schema's table](trash/purge-of-a-live-name.md)
- [PURGE TRASH destroyed another schema's table](trash/purge-search-path.md)
- [RESTORE TABLE brought back only some rows after a recovery](trash/trash-restored-in-part.md)
- [A truncated table filled again](trash/truncate-and-trash.md)
- [Deleted rows came back from the trash](trash/deletions-in-the-trash.md)
- [A late row failed the refresh of a continuous aggregate](trash/late-row-failed-a-refresh.md)
- [Refreshes of one view failed one another](trash/refreshes-at-once.md)
- [An aggregate refuses some rows of a table that was made anew](trash/remade-table-refusals.md)
- [Dropped tables kept line protocol from making new ones](trash/trash-counted-for-lines.md)
- [Refreshes had a dropped table purged](trash/refreshes-purged-a-dropped-table.md)
- [A refresh was no read in REPEATABLE READ](trash/refresh-was-no-read.md)
- [A deletion missed the windows that came back while it ran](trash/deletion-beside-a-longer-retention.md)
- [A replaced column was null in windows that came back](trash/replaced-column-in-the-trash.md)
- [A deletion passed over the buckets that it could not keep](statistics/buckets-passed-over.md)
- [A dropped table took its aggregate's unstored buckets with it](statistics/drop-lost-unstored-buckets.md)
- [Kept buckets ignored later rows](statistics/kept-buckets-ignored-rows.md)
- [Kept and corrected buckets were computed again unasked](statistics/kept-buckets-released.md)
- [An aggregate of local days blocked changes of columns and names](statistics/local-days-blocked-changes.md)
- [An update gave an aggregate two rows for one group](statistics/two-rows-for-a-group.md)
- [Dropped and emptied windows kept their room](statistics/windows-kept-their-room.md)
- [A deletion kept other times than it deleted](statistics/wrong-times-kept.md)
- [Rows expired by a second policy or another time, and the trash kept or withheld them](trash/second-policies-and-lost-copies.md)
- [A row that moved out of a group as that was kept counted twice](statistics/moved-row-counted-twice.md)

## Transactions

These are bugs of the imitation that [real transactions](../real-transactions.md) have replaced.

- [A held cursor outlived a rollback](transactions/held-cursor-outlived-a-rollback.md)
- [A large statement was not all or nothing](transactions/large-statement-was-torn.md)
- [A failed pipeline dropped a table](transactions/pipeline-dropped-a-table.md)
- [SET LOCAL did nothing for the rest of its message](transactions/set-local-in-one-message.md)
- [A failed DELETE and INSERT left the rows gone](transactions/failed-reload.md)
- [A large UPDATE was left half done](transactions/half-done-update.md)
- [A pipeline's TRUNCATE removed a later row](transactions/late-truncate.md)
- [now() moved within a transaction](transactions/moving-now.md)
- [Another client's comment undid a transaction's own ALTER](transactions/own-alter-in-repeatable-read.md)
- [A commit took what its statement never named](transactions/racing-definitions.md)
- [REPEATABLE READ lost updates](transactions/repeatable-read-overwrites.md)
- [Values went to a column or a table that had been replaced](transactions/replaced-column.md)
- [SERIALIZABLE read two snapshots](transactions/serializable-updates.md)
- [A transaction ended without word that its writes stay](transactions/silent-rollback.md)
- [A TRUNCATE before set_config emptied another schema's table](transactions/truncate-before-set-config.md)
- [A commit that failed half way left too few rows](transactions/commit-leaves-too-few-rows.md)
- [A deletion was saved by the next write to another table, or by a read](transactions/deletion-saved-early.md)
- [A Flight batch with a bad row was saved in part](transactions/flight-batch-saved-in-part.md)
- [A long INSERT ... SELECT was saved in part, or in part twice](transactions/long-insert-saved-in-part.md)
- [Readings that a transaction dated by now() replaced one another](transactions/readings-dated-alike.md)
- [Columns that were rolled back count towards a table's limit](transactions/rolled-back-columns.md)
- [A rounded time replaced a reading that waited for its commit](transactions/rounded-time-replaces-waiting-reading.md)
- [A row that was sent again went at another's commit](transactions/row-sent-again-goes-at-commit.md)
- [A swap lost the rows that came between its copy and its drop](transactions/rows-between-a-copy-and-a-drop.md)
- [Overlapping transactions starved a table's writers](transactions/writer-starved-by-definitions.md)
- [Short transactions that deleted starved a table's writers](transactions/writer-starved-by-deletions.md)
- [An interrupted commit deleted rows before their archive existed](transactions/archive-lost-at-its-commit.md)
- [Two serializable updates can each miss the other's new row](transactions/serializable-updates-skew.md)
- [Readings that a transaction dated in other ways replaced one another](transactions/now-elsewhere-in-the-key.md)
- [now() moved in a transaction although no reading collided](transactions/now-moved-for-nothing.md)
- [REPEATABLE READ showed another's later change of its own row](transactions/repeatable-read-after-its-writes.md)
- [A row that would change a stored value was found only at the commit](transactions/waiting-row-collides-at-the-commit.md)
- [Statements missed the expired rows that their own transaction brought back](transactions/rows-that-a-transaction-brings-back.md)
- [A COMMIT brought back a schema that another had dropped](transactions/commit-revived-a-schema.md)
- [SERIALIZABLE did not count a row that DO NOTHING passed over as read](transactions/do-nothing-was-no-read.md)
- [A SERIALIZABLE statement without BEGIN neither checked nor counted](transactions/lone-serializable-statement.md)
- [now() moves within a message or a pipeline](transactions/now-moves-in-a-message.md)
- [READ ONLY outlived the release of its savepoint](transactions/read-only-outlived-its-savepoint.md)
- [A second reading that was dated through TABLE was refused](transactions/reading-dated-through-table.md)
- [Readings that were dated in a staging table replaced one another](transactions/readings-dated-in-a-staging-table.md)
- [A large deletion took a row that was written during its commit](transactions/reload-took-a-row-during-its-commit.md)
- [A large reload undid others' changes to its new rows](transactions/reload-undid-a-correction.md)
- [REPEATABLE READ that wrote a row twice undid an update in between](transactions/second-write-undid-an-update.md)
- [A SERIALIZABLE commit lost its turn while it was being saved](transactions/serializable-commit-lost-its-turn.md)
- [SERIALIZABLE allowed write skew after a pause](transactions/serializable-missed-a-hold.md)
- [A staged load was refused for times that were not now()](transactions/staged-times-that-were-not-now.md)
- [A sweep takes its marked rows once its transaction's time has moved](transactions/sweep-after-two-readings.md)
- [A truncation took a row that had got past its hold](transactions/truncation-after-a-lapsed-hold.md)
- [Writes were dated by a stale snapshot](transactions/writes-dated-by-a-stale-snapshot.md)
- [Ordinary changes with joins were refused in the higher isolation levels](transactions/join-counted-as-a-read.md)
- [A large deletion went row by row after a small one](transactions/large-deletion-after-a-small-one.md)
- [A serializable copy was refused beside writers of other series](transactions/serializable-copy-refused.md)
- [A transaction took its own changes for another's](transactions/transaction-conflicted-with-itself.md)
- [A lone `DELETE` of over 100,000 ordinary rows waited for no lock](transactions/large-delete-waited-for-no-lock.md)
- [A late `GRANT` undid a `REVOKE` that was committed with a row](transactions/late-grant-after-a-commit-with-rows.md)
- [A lone `DELETE` or `TRUNCATE` took half of a concurrent transaction](transactions/lone-deletion-took-half-a-commit.md)
- [A lone serializable insert took effect both before and after a deletion](transactions/lone-serializable-insert-read-unseen.md)
- [A pipeline that began with `COPY` was half saved](transactions/pipeline-that-begins-with-copy.md)
- [An open write committed after a definition that it could not survive](transactions/premises-named-what-is-harmful.md)
- [`ROLLBACK TO` left portals, holds and guards behind](transactions/rollback-to-left-state-behind.md)
- [A statement was half saved in a temporary table](transactions/temporary-table-half-saved.md)
- [`TRUNCATE` left the rows that came after its snapshot](transactions/truncate-at-a-held-snapshot.md)
- [A unique index was accepted, and not enforced](transactions/unique-index-not-enforced.md)
- [A transaction read one partition and wrote to another](transactions/window-replaced-under-a-snapshot.md)
- [A lone `DELETE` with a function took half of a concurrent `INSERT`](transactions/listed-deletion-missed-new-series.md)

## Upgrades

- [An hourly aggregate of 0.2.0 mixed two kinds of days](upgrades/even-grids-of-0-2-0.md)
- [A batch that was sent again across FINISH UPGRADE was saved twice](upgrades/batch-across-the-upgrade.md)
- [Machines of 0.2.0 never gave way to an upgraded replacement](upgrades/old-release-never-gave-way.md)
- [A node that is behind at the upgrade from format 12 sets sound replicas aside](upgrades/set-aside-at-the-upgrade.md)
- [The upgrade changed what a default gives](upgrades/upgrade-changed-a-default.md)
- [After the upgrade, a deletion holds up a longer retention](upgrades/the-upgrades-trash-holds-up-a-longer-retention.md)
- [The upgrade did not know what the trash had missed](upgrades/trash-across-the-upgrade.md)

## Writes

- [A Flight message of 700 bytes aborted a node](writes/arrows-lengths-were-trusted.md)
- [A cancelled `DELETE` went on and deleted](writes/cancelled-delete.md)
- [In line protocol, an open quote cost the lines after it](writes/open-quote-cost-good-lines.md)
- [A recovery, or a pinned number, could show part of a write](writes/part-of-a-write-was-seen.md)
- [A refused upload left its rows](writes/refused-upload-saved-rows.md)
- [Overwriting a wide table takes a node past its budget](writes/replaced-rows-of-wide-tables.md)
- [A write is sent again after its statement was cancelled](writes/write-is-sent-again-after-a-cancel.md)
- [An acknowledged upload landed in another table](writes/write-to-a-renamed-table.md)
- [A write read a value otherwise than a query](writes/writes-read-values-otherwise.md)
- [An ingest misread some of Arrow's values](writes/arrow-types-in-an-ingest.md)
- [A chart with many statistics outlasted its time-out](writes/chart-outlasted-its-time-out.md)
- [COPY read LATIN1 as WIN1252](writes/copy-latin1.md)
- [COPY took a lone CR for data, and an escaped one for the end of a line](writes/copy-lone-cr.md)
- [CREATE TABLE AS dropped lengths and scales](writes/create-table-as-modifiers.md)
- [A DELETE of all but some keys stopped the queries of other tables](writes/delete-of-all-but-some.md)
- [ROLLBACK did not undo DISCARD TEMP](writes/discard-temp.md)
- [A dropped table kept readers from the metrics](writes/dropped-table-metrics.md)
- [A duplicate key failed the good statements before it](writes/duplicate-key-in-a-batch.md)
- [A duplicate key saved the rows of other shards](writes/duplicate-key-in-shards.md)
- [Comments on a wide table took every node past its memory](writes/history-of-declarations.md)
- [`--ignore p` also dropped `P`](writes/ignore-other-case.md)
- [`in-order` meant `earlier` outside the key](writes/in-order-outside-the-key.md)
- [An ingest ignored search_path](writes/ingest-search-path.md)
- [INSERT alone overwrote a reading](writes/insert-overwrites.md)
- [A killed INSERT ... SELECT left holes](writes/killed-append.md)
- [A write that was given up undid a later correction](writes/late-write.md)
- [One line for a table that cannot be written cost all the others](writes/line-for-a-closed-table.md)
- [A byte order mark made another table](writes/line-protocol-byte-order-mark.md)
- [A retried DELETE reached the table that a lost temporary one had hidden](writes/lost-temporary-retried.md)
- [A DELETE from a lost temporary table emptied the lasting one](writes/lost-temporary-table.md)
- [Some spellings of a time merged two readings, or lost an offset](writes/nanoseconds-by-other-spellings.md)
- [A new field rounded a long integer](writes/new-field-rounds-an-integer.md)
- [A text column refused floats, times and booleans](writes/other-types-in-text.md)
- [The place of pg_temp in search_path was ignored](writes/pg-temp-in-path.md)
- [A refused line gave a new field its type](writes/refused-line-types-a-field.md)
- [A write of under 1 MB took any amount of a node's memory](writes/short-writes-that-grow.md)
- [A column named like the stored key sent a change to another row](writes/stored-column-name.md)
- [Stored SQL was read under its reader's settings](writes/stored-literals.md)
- [An INSERT went into the wrong table](writes/stray-batch.md)
- [Points whose tag named a value column replaced one another](writes/tag-names-a-value-column.md)
- [Tags that came in another order stopped a partition for minutes](writes/tags-in-falling-order.md)
- [An array was saved that could not be read](writes/unreadable-array.md)
- [Rows that 0.2.0 saved out of range could not be found](writes/unreadable-rows.md)
- [Refusals by grants and policies were not recorded](writes/unrecorded-refusals.md)
- [One upsert made an entry that no replica could apply](writes/upsert-kept-its-own-text.md)
- [A text that was often replaced made a merge that failed its replica](writes/versions-of-one-text.md)
- [Fixes of values refused ordinary requests](writes/what-the-fixes-of-values-broke.md)
- [A deletion made buckets final](writes/deletion-during-a-comparison.md)
- [A field with a long name replaced the value of another](writes/long-field-name.md)
- [Valid statements failed as if they were mistakes](writes/plain-statements-other-errors.md)
- [A write landed after its node had answered 40003](writes/write-lands-after-40003.md)
- [A key of two zones put rows in the wrong group](writes/key-of-two-zones.md)
- [A line that only added a field was refused](writes/line-could-not-add-a-field.md)
- [An aggregate cannot store a null in what was a tag of its first table](writes/null-in-an-old-tag.md)
- [CREATE TABLE AS lost precisions if changes waited for its source](writes/precisions-of-a-changed-table.md)
- [VALUES after WITH rounds a number, and pg_views keeps old names](writes/values-after-with.md)
- [A reading on a whole microsecond replaces a rounded one](writes/whole-microsecond.md)
- [A COMMIT got 40001 after it had saved its rows](writes/retry-after-saved-rows.md)
- [A copied table did not know its InfluxDB buckets](writes/copy-forgot-its-buckets.md)
- [Line protocol refuses some corrections as another bucket's](writes/correction-taken-for-another-buckets.md)
- [A commit that fails can keep an update, and lose its new column](writes/grant-delays-a-new-column.md)
- [A write can land after its client has hung up](writes/write-lands-after-a-hang-up.md)
- [A deletion was refused for writes that it would not have taken](writes/deletion-refused-after-an-idle-alter.md)
- [A change of type misread a default, and a `USING`](writes/change-of-type-misread-defaults-and-using.md)
- [Lines whose tags differed only in spelling replaced each other](writes/tags-that-differ-in-spelling.md)
- [A late row can land after the deletion that was to correct it](writes/late-row-lands-after-its-deletion.md)
- [A late write undid its correction once its table had got a tag](writes/late-write-passed-a-new-tag.md)
- [One node with slow links held up a partition's writes and queries](writes/slow-node-held-up-a-partition.md)
