# Suspicions, and what came of them

Reviews of 860ddf4 listed faults that they suspected from reading, or saw once and could not repeat. This file settles each.

## What the project had admitted

The documents of 860ddf4 also admitted some doubts and limits themselves. Those that the later sections do not have are here.

| admitted | outcome |
| --- | --- |
| `current_user` names `trefoil` for everybody. | [Fixed.](bugs/queries/current-user.md) |
| Two seeds of the differential test end in errors. | Fixed: [a column as two keys of a join](bugs/queries/valid-queries-failed.md), [a recursion's scans](bugs/memory/too-many-scans.md), and [the escape of `LIKE`](bugs/queries/small-scalar-differences.md). |
| Small differences from PostgreSQL were "not yet mended". | [Mended or refused](bugs/queries/small-scalar-differences.md), and that list is gone. |
| Nothing bounds new series. | [Fixed.](bugs/memory/new-series-without-a-bound.md) The README has the ways past the budget that are left. |
| A later backup shares a damaged file. | [Fixed.](bugs/backups/damaged-backup-file-was-shared-again.md) |
| A node that is cut off still serves users who have been dropped. | It can [change nothing](bugs/security/replaced-password-still-worked.md) for them. It still gives them stale reads, open cursors and `system` tables, as it cannot know better, and those are promised to work without a majority. |
| TLS handshakes have no limit on their rate. | Left, and not tried. Their number at one time [is limited](bugs/cluster/silent-sockets.md), and no limit on their rate was promised. |
| Fresh queries fail while a full follower lacks an entry and the third replica is away. | Left. No majority can then confirm that entry, and a refusal is allowed. |
| A small upload may end unknown for 250 ms after a cut. | Gone, since an upload [always takes a fresh snapshot](bugs/writes/write-to-a-renamed-table.md). |
| One run of 1,000 nodes refused 49 requests and never ended its next step. | Not run again: one machine cannot hold so many without starving them, which was the likely cause. It lost nothing. |
| Stalls of 9.7 to 26 s, and writes that waited 60 s, were not traced. | Their histories were not kept, so they cannot be. [failover.md](failover.md#three-older-reports) has what is likely. Two causes of long stalls were found since: [half-dead leaders](bugs/cluster/half-dead-leader.md) and [resets](bugs/cluster/resets-were-waited-out.md). |
| No test has a suspended machine. | `a_running_clock_has_a_gap_if_its_machine_was_suspended_since_it_was_set` checks the rule. No machine was really suspended. |
| The simulations excused one run in a hundred, and let an operator force any stuck group. | The excuse is gone. The operator now helps only a group that may need one by the documented rules. |
| `a_flood_is_refused_and_the_node_recovers_by_itself` and `hedges_that_race_their_requests_count_each_row_once` each failed once, and their output was not kept. | No cause was found. Each passed 300 runs at a load of over 100, 24 runs with twelve to a core, and 20 with random pauses of up to 4 s. A third test that failed under load [showed a bug](bugs/memory/panel-waited-behind-analysts.md). |

## Old disks and joining

| suspected | outcome |
| --- | --- |
| A request to join that is held up for over 15 s displaces a running disk. | It was real, and [is mended](bugs/cluster/late-request-to-join.md). |
| The limits of three voters are said to hold for every cluster. | They did not. A larger one [now notices](bugs/recovery/disk-goes-back-with-its-mark.md) two old disks that share a group with nobody else. On three nodes the proofs stand. |
| Receipts are not checked over two stops. | `of_two_stops_in_a_row_only_the_later_copy_is_trusted` does so in the log's simulation, and the rule held. The exhaustive model still goes one stop deep. |
| No test fails if a recovery leaves a sealed partition its old fence. | `a_sealed_partition_is_fenced_at_the_first_entry_of_the_new_epoch` does. It checks the plan, and not a query's answer. |
| The nodes' simulation excuses the death of a node whose disk it has put back. | An independent review found it right. It excuses one death of that node, and only for having gone back in time, which is how an old disk is meant to end. In one of 60 new seeds the old disk was given away by its leader's heartbeat instead, for lacking an entry that it had acknowledged, and the storm failed. That was [a bug](bugs/recovery/late-acknowledgement-of-an-old-disk.md), which is fixed, so the excuse is as narrow as before. The simulation then empties the disk, so the setting aside of its files is left to `tests/disks/test_old_disks.py`. The excuse does not lapse if the disk is never found out; the log's own simulation is what checks that no sound disk is accused. |
| The check of old snapshots in the simulation of recoveries was changed without a review. | An independent review read the change. It only made the check stricter: any failure used to pass, and now only `72000` does, on every node. It cannot pass because the stamp has yet to be issued, which is another error. It asks once, soon after the recovery, so slow clocks are left to `tests/recovery/test_recovery_losses.py`. |

## Errors of the disk, backups and access

| suspected | outcome |
| --- | --- |
| A failed read of the log's last `.rewrite` file cuts it short, and quiet groups lose their votes unnoticed. | The cause was real, and is mended for all of the log's files: nothing is changed once a read has failed, and each batch records how far purges have written. [bugs/disks/failed-read-cuts-off-the-log.md](bugs/disks/failed-read-cuts-off-the-log.md); `damage_to_the_last_file_of_a_purge_is_not_taken_for_a_tear`, and the sweep of a start's calls. |
| A purge that finds no room forgets which groups were removed, and their records come back. | True of the library by reading, and never reproduced. A purge now waits for room, and any other failure of it ends the process before a file is deleted. [bugs/disks/full-disk-ruins-the-log.md](bugs/disks/full-disk-ruins-the-log.md); `test_the_log_outlives_a_full_disk_as_it_changes_files_and_purges_them`. |
| `EIO` on creating or writing a log file, on writing the mark, or on opening the log's folder ends the node. | Real, and fixed. [bugs/disks/one-failed-call-ends-a-node.md](bugs/disks/one-failed-call-ends-a-node.md). |
| `EIO` on making or listing a new replica's folder, on two nodes, leaves its partition down for good. | Real, and fixed. [bugs/cluster/hosting-gives-up-or-waits.md](bugs/cluster/hosting-gives-up-or-waits.md); `test_replicas_that_none_of_their_nodes_could_open_are_opened_again`. |
| After one node's log was cut short, a power cut of all left the nodes waiting, with that node new to its groups. | The log was cut by a failed read, which no longer happens. The wait itself is mended too: `test_a_power_cut_that_takes_a_disk_back_to_before_it_had_its_replicas_needs_no_operator`. |
| After `EIO` on two nodes, each replica waited 15 s for its damaged peer before it turned to the sound one. | Real, and fixed: a damaged peer says so at once. [bugs/cluster/sound-replicas-stay-out-of-service.md](bugs/cluster/sound-replicas-stay-out-of-service.md). |
| Two early rounds of failing calls ended with a log that was called corrupt, for an unknown reason. | The message is that of [bugs/disks/full-disk-ruins-the-log.md](bugs/disks/full-disk-ruins-the-log.md), and `ENOSPC` was among those rounds' faults. They cannot be repeated, and a thousand rounds since that fix had none. |
| A power cut while the log changes files leaves an earlier file that still ends in zeros. | Not by a power cut. The library trims and syncs the old file before it creates the next, and in 50 watched changes an fsync always came just before the creation. The random rounds cut the power while the log changes files all the time. |
| Three ways of retrying a failed fsync in disguise were mended by argument alone. | A fetched file whose fsync failed was seen to be deleted, and fetched again. The log was started 56 times with failing fsyncs between power cuts, and lost nothing ([bugs/disks/failed-fsync-aborts-a-start.md](bugs/disks/failed-fsync-aborts-a-start.md)). The parent of a new folder was only read again. The tests' library still cannot drop the pages of a failed fsync, so none of the three has a test of that. |
| raft-engine's parser panics on a record whose checksum fits. | It does, and a start catches that and takes the log for damaged (`Wal::open`). That was read, and has no test. [fuzzing.md](fuzzing.md) said otherwise, and is corrected. |
| A new place for backups is not synced in its parent, so a power cut takes the whole first backup. | Real by reading, and fixed. [bugs/backups/backup-files-were-named-before-they-were-durable.md](bugs/backups/backup-files-were-named-before-they-were-durable.md). `test_a_backup_in_a_folder_outlasts_a_power_cut_as_soon_as_it_is_confirmed` cuts the power after a later backup. |
| A deletion that a prune gave up on reaches the bucket late, after another backup has shared that file. | Real, and fixed: a prune deletes only names that no backup can use again. [bugs/backups/prune-deleted-files-of-a-later-backup.md](bugs/backups/prune-deleted-files-of-a-later-backup.md). |
| `restore --as ''` makes a table that no statement can name. | Real, and fixed. A name that is too long was still taken, and is now refused too. [bugs/security/restore-brought-users-back-unannounced.md](bugs/security/restore-brought-users-back-unannounced.md). |
| A whole restore into a live cluster brings back dropped users without a word. | Real, and fixed: a note names each. The same file. |
| Connections keep statements and portals outside every share of memory. | Real, and fixed. [bugs/memory/what-connections-keep.md](bugs/memory/what-connections-keep.md). |
| Without TLS, a node that missed the first password of `trefoil` gives out a lasting admin's connection. | Real, and fixed. [bugs/security/replaced-password-still-worked.md](bugs/security/replaced-password-still-worked.md); `test_a_login_at_a_node_that_missed_a_new_password_ends_when_the_node_hears_of_it` shows the same rule for a login with a password. |
| `/* password */` hides a query's text from admins. | Real, and fixed. [bugs/security/a-word-hid-a-query.md](bugs/security/a-word-hid-a-query.md). |
| A user without a role pushes an admin's change of password out of the audit log. | Real, and fixed. [bugs/security/gaps-in-the-audit-log.md](bugs/security/gaps-in-the-audit-log.md). |
| The shell's history keeps a store's keys. | Real, and fixed. [bugs/security/stores-keys-reached-logs-and-history.md](bugs/security/stores-keys-reached-logs-and-history.md). |
| Other local accounts can read a data folder, or a backup in a folder that existed. | Real, and fixed. [bugs/security/data-folder-open-to-all.md](bugs/security/data-folder-open-to-all.md), [bugs/backups/keep-deleted-other-peoples-files.md](bugs/backups/keep-deleted-other-peoples-files.md). |
| A writer's `TRUNCATE` leaves no event in the audit log. | True, and meant: that log is for changes of the cluster, and no deletion of rows is in it. [bugs/security/gaps-in-the-audit-log.md](bugs/security/gaps-in-the-audit-log.md). |
| Once, at a load of 94, a new cluster of three with TLS did not serve within 60 s. | Not reproduced, and its logs were not kept. Over 30 clusters of three to six nodes with TLS were started on a host as crowded, and each served. |

## Recoveries

| suspected | outcome |
| --- | --- |
| Two restored nodes each take themselves for spare during a move (seeds 626 and 1222). | True, and [mended](bugs/recovery/restored-node-thinks-it-can-be-spared.md). |
| A replica that has just been dropped from its group is passed over for a shorter log (seed 1127). | True, and [mended](bugs/backups/restore-loses-rows-that-copies-hold.md). |
| Seeds 1476 and 2203 had not been traced. | A node that was present was written off. [Mended](bugs/backups/restore-loses-rows-that-copies-hold.md) with seed 735. |
| In a restore, a damaged replica yields to a shorter one. | True, and [mended](bugs/backups/restore-ignored-a-damaged-replicas-log.md). |
| Nodes that were named as lost, and reach no survivor, form their own majority. | True, and nothing can tell it from a cut network. Once they meet a survivor, they [stay apart and say so](bugs/cluster/cut-off-node-takes-the-cluster.md). |
| No test fails without the rule that a recovery gives a sealed partition a new fence. | Now `a_sealed_partition_is_read_behind_a_new_fence_whether_its_log_passes_the_old_one_or_not` does. |
| A change to the simulation's check of snapshots from before a recovery was never reviewed. | An independent review read it. It asks every node that is present for exactly `72000`, where any failure used to pass, and half the time it pins the last stamp that was issued. It is stricter than it was. |
| `--changes` checks nothing after a forced recovery. | It now checks every step that the recovery had to keep. The simulation also deletes rows, adds columns and restores tables across recoveries. |
| On five nodes, the fault test lets `recover` lose every earlier write. | Narrowed, but not exact. It excuses a statement that touched a window in which some partition was only on lost nodes, or was moving, since a client cannot see which partition has a row. The simulation holds each partition against what each disk had. |

## The store

| suspected | outcome |
| --- | --- |
| A series file of over 4 GiB could be written and not read back. | True, and [fixed](bugs/memory/writes-larger-than-they-were-sent.md): a section may have any length (`a_section_may_be_longer_than_4_gib`). No whole file of that size was tried. A partition's series may take a third of `--memory`, so it would take a node of over 24 GiB. |
| Salvaging could overwrite a live segment through a link that an earlier copy had left. | Reproduced and [fixed](bugs/disks/salvage-overwrites-a-live-segment.md) (`test_salvaging_spares_a_segment_that_an_earlier_copy_left_a_link_to`). |
| A backfill of one column of 120 by Flight SQL would destroy a partition, as the `COPY` did. | [Fixed](bugs/memory/writes-larger-than-they-were-sent.md) with it, for every way in (`test_one_column_of_a_wide_table_is_filled_within_a_nodes_memory`). |
| A replica's statistics waited for the lock of its dictionary, and so stopped the threads that answer peers while long tags were hashed. | They still take that lock. But [a tag has at most 4,096 bytes](bugs/memory/long-tags-and-names.md), and the lock is held for 1,024 rows, so the wait is for 4 MiB of text a tag where it was 8 GiB. This was only read. |
| Under a container's limit, a small `COPY` of many series into a wide table would kill every replica's node at each start. | Summaries are [added up some at a time](bugs/memory/flushes-and-merges-outside-the-budget.md). `test_many_series_of_a_wide_table_are_summarised_within_a_nodes_memory` restarts a node that is killed at a limit. |

## Memory and limits

| suspected | outcome |
| --- | --- |
| A few idle cursors make a node seem saturated, and analysts are refused. | True of the queue, and [mended](bugs/memory/idle-cursors-counted-as-load.md). Idle cursors can still use up a small node's query memory: five over a table of long texts did, and other large queries then got `53200`. |
| Flight SQL's dictionaries are in no share until a batch comes. | True of parameters, and [mended](bugs/memory/parameters-inflated-outside-every-share.md). The same was true of [any long message](bugs/memory/idle-calls-kept-their-messages.md), which is mended too. |
| A cancelled write gives back its reservation and keeps its rows. | True, and [mended](bugs/memory/writes-were-copied-outside-the-budget.md): `the_memory_of_a_write_that_outlives_its_statement_stays_reserved`. |
| Each connection can keep 128 MiB of statements and of portals, in no share. | True, and [mended](bugs/memory/what-connections-keep.md): `test_what_connections_keep_has_one_limit_for_the_node`. [Unread answers](bugs/memory/unread-answers-added-up.md) were in no share either. |
| A query got `53200` once while nodes were being killed. Can a node that is over its budget refuse an ordinary query so? | Yes. With less room than half of the share `runtime`, a node refuses analysts' scans and operators with `53200`, as [the guide](../docs/memory.md#staying-within-it) says. A node that catches up reads its log back, which [could keep it there](bugs/memory/loads-in-a-row-added-up.md) and no longer does. That one case was not traced, so this is only its likely cause. |
| The limit on replicas that `tests/memory/test_budget.py` expects was changed from 1,146 to 1,092 to fit the program. | An independent check found both right in their time. It is 5% of 512 MiB and half of three caches, at 96 KiB each. Those caches had 32%, and have had 30% since two points went to `plans`. The guide still said 2,300 for each GiB, and now says 2,200. |

## Queries and their shortcuts

| suspected | outcome |
| --- | --- |
| A panic in the task that receives a stage's rows passes for their end. | It did, and was [mended](bugs/queries/panic-in-a-stage.md) with the sending side. `a_panic_where_a_stages_rows_are_received_is_an_error` shows it. |
| Sorts and groupings fail with `53200` in little query memory, although they can spill. | Reproduced and [mended](bugs/memory/lanes-too-crowded-to-spill.md). |
| A cached plan can fail where a full plan does not. | Reproduced and [mended](bugs/queries/cached-plan-met-a-needless-error.md). |
| `ROLLUP ((n > 2)::int)` and `RANGE 'Infinity'::float8 PRECEDING` are syntax errors. | They were. The first is [answered](bugs/queries/valid-queries-failed.md) now, and the second gets `0A000`. A search for others like them found [many](bugs/queries/syntax-read-otherwise.md). |
| An open cursor keeps its zone after `SET TimeZone`. | Reproduced. Such a fetch is now [refused](bugs/clients/cursor-kept-its-zone.md). |
| A prepared statement's literals are read in the zone of each run, where PostgreSQL keeps the zone in which it was prepared. | Reproduced, and left. PostgreSQL has both answers: it reads the literals again whenever it drops the plan. The same `EXECUTE` counted 9 rows, and 21 after another connection ran `ANALYZE`, as its autovacuum may at any time. Ours is always the second. docs/statements.md says so. |

## The cluster

| suspected | outcome |
| --- | --- |
| Salvaging may truncate a live segment, through a link that an earlier copy left behind. | Reproduced, and [fixed](bugs/disks/salvage-overwrites-a-live-segment.md). |
| A replica that was moved away and back is deleted before the catalog is saved, and after a crash starts without its votes. | Reproduced, and [fixed](bugs/recovery/old-catalog-file-deletes-replicas.md). |
| `DROP TABLE a, b` may say that it was refused after it has dropped `a`. | [Fixed](bugs/writes/write-to-a-renamed-table.md): it is one change now. `test_tables_that_are_dropped_by_one_statement_go_together` shows it. |
| An I/O error while a damaged replica's format is checked fails that replica until its node restarts. | It cannot happen, nor could it at 860ddf4. `check_format` passes over a file or a folder that it cannot read, and fails only for a header of another version. This was settled by reading. |
| A member of a sleeping group whose answers were lost, and not its entries, may count as behind for ever, since the scrub sees equal indexes. | [The fix](bugs/cluster/sleeping-leader-left-a-member-behind.md) of the related bug covers it, by reading. It wakes a group whose leader lists a member as lagging, and that is the very list that `status` goes by. This form was not reproduced. |
| A late request to join may displace a running node's disk. | Reproduced, and [fixed](bugs/cluster/late-request-to-join.md). |
| One run left a returned node "catching up" for longer than the scrub should allow. | Not seen again. The lost answers above would explain it. |
| A node whose connections are reset stalled the others for over 2 s, perhaps only because the machine was loaded. | It was not the load. Two waits are [fixed, and one cause is open](bugs/cluster/resets-were-waited-out.md). |

## From a review of 0.2.0

A member whose floor is stranded, and that no report has committed, now asks for a checkpoint only after a second survey. One that has its mark gives up that floor after three election time-outs, which is before that survey.
So it may never ask, where it used to ask at once and give up the floor just as soon. This was left, and was settled only by reading. If its disk is honest, it has forgotten nothing, and Raft needs no floor.
If not, it is a resumed machine whose clock hid the gap while the other holder is silent, which is [a stated limit](../docs/guarantees.md#what-three-replicas-cannot-do). No test drives this case.
