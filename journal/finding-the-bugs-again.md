# Would our tests find the bugs of 860ddf4?

A test that passes on mended code says little until it has been seen to fail. So an independent review ran the tools of 9cf3e85 against the server of 860ddf4, by
`TREFOIL_BIN` or `--binary`. The simulations are compiled with the server, so there it switched fixes off in a scratch build instead. The host had a load of 150 to 300.

**The result.** Random tests find the old disks that come back with their marks, the writes that harm a node, many wrong answers, late copies of changes, and overlapping backups.
**They do not find the bugs of failing disks, most of those of recoveries, or any of logins.** Those have directed tests, which guard the known cases and will not find their neighbours.
Not every directed test was run: the table has one or a few for each kind.

## Random tests

Each of the first four also ran on 9cf3e85 with the same seeds, and found nothing there. Of the writes, only the twenty seeds that had done harm were repeated.

| kind of fault or request | `cargo xtask ...` | on 860ddf4 |
| --- | --- | --- |
| a disk goes back together with its mark | `faults --faults resume`, with `--seed 7 --duration 1s` as in CI, and seeds 1 and 2 for 60 s | All three failed. Seed 7 had `LostWrite` 8,424 times, and `MissedWrite`, `TwoAnswers`, `NotACut`, `TooStale` and `DigestsDiffer`. This is the only kind that the fault test has gained. |
| writes and Arrow arrays that are far larger than they are sent | `hostile --writes 240 --seed 1` | 20 of 33 seeds did harm. In 16, such as seed 1, the node passed twice its budget. In seeds 6, 8 and 9 it aborted on an allocation of petabytes, and in 17 it panicked. |
| queries and expressions | `differential --seed 1` | 18 findings in 6,092 queries: split groups after a join of sorted sides, a month that became 30 days in `EXCEPT` and `INTERSECT`, an `ORDER BY` after brackets, arguments of `EXECUTE`, `cbrt`, escapes in `LIKE`, and a large power. |
| a `DELETE` that removes other rows | `differential --only-deletes --seed 1` | 26 findings in 300, of which 24 left the wrong rows: 18 by an `OFFSET` in a subquery, 5 by an argument of `EXECUTE`, and one by merged bounds. See below. |
| backups and prunes that overlap, pause and die | `test -k overlapping_backups` | In a folder, other people's files were deleted. In a bucket it stopped earlier, since a place that was not empty was accepted. |

**The generator of `DELETE`s was nearly blind.** As it stood, it had one finding on 860ddf4 in 4,600 statements (seeds 1 to 23), since a wrong part of a large condition seldom changes which rows go.
So its [clean runs of 10,000](differential-test.md#long-runs-beside-postgresql) showed less than they seemed to. Each trial now adds 100 short `DELETE`s with one such shape alone, and all 26 findings are among those.
1,700 of them, in seeds 1 to 5 and 101 to 104, found nothing in the mended code. Merged bounds are still met seldom. CI does not run this option.

These found nothing on 860ddf4:

| run | remark |
| --- | --- |
| `test -k random_failing_calls`: its own seed, and `DISK_SEED` 1 and 2 with `DISK_ROUNDS=40`, on one node and on three | This is a gap. The test was written for the failing calls and power cuts that broke 860ddf4, and met none of those bugs in 172 rounds. Why was not traced. |
| `faults --nodes 4 --changes --faults restore,recover --seed 4 --duration 120s` | It had only four faults. Its check of deletions across a recovery is new, but its faults are not. |
| `hostile --statements 200 --seed 1` | Its statements have not changed since 860ddf4. |
| `tests/clients/test_fuzz.py`, as in CI, and with seed 2 for 30 s each | It has not changed. The harmful messages were well-formed, and `hostile --writes` sends those. |
| `under_faults/protocols.py` and `under_faults/shortcuts.py`, with seed 1 for 120 s | They have not changed, and have only faults that 860ddf4 outlived. |

## Simulations, with a fix switched off

| what was switched off | simulation of the nodes | outcome |
| --- | --- | --- |
| [the refusal of late copies](bugs/cluster/late-copies-of-changes.md) of `ALTER TABLE` | the usual storms | **Found** in 11 of 60 seeds. In seed 0, "order 22 has undone order 31". |
| [the refusal of a count from before a recovery](bugs/recovery/delete-spans-a-recovery.md) | recoveries | **Found** in 10 of 12 seeds, by a step that is aimed at it. |
| [the check of what peers remember](bugs/recovery/disk-goes-back-with-its-mark.md) | old disks | **Found** in seed 3, as an old disk that only its leader's heartbeat gave away. |
| [the recall of a column](bugs/recovery/recovery-forgets-a-column.md) | recoveries | Not found. None of the 60 seeds has a replica with a column that the catalog lacks. |
| [the trash's allowance for a leap](bugs/recovery/recovery-empties-the-trash.md); the dropping of unfinished restores | recoveries | Neither was found in 60 seeds. |
| [saving a voter's state before it gets a seat](bugs/recovery/voter-took-memory-for-disk.md) | the usual storms | Not found in 260 seeds. The first 60 skip that save only twice. |
| [the timer that starts a failed replica again](bugs/cluster/hosting-gives-up-or-waits.md) | failing calls | Not found in 60 seeds, although 58 rounds of starts failed. Presumably something else starts them again before the end. |
| the refusal of a stamp within a write | writes in parts | Not found in 16 seeds of storms and 16 of recoveries. |

The journal had recorded little of this. The simulation of backups [failed at once](bugs/backups/prune-deleted-files-of-a-later-backup.md) without any one of five steps. Two directed stories of the log fail without their fixes
([one](bugs/recovery/late-acknowledgement-of-an-old-disk.md), [the other](bugs/recovery/leader-went-back-to-before-its-last-write.md)). The simulations have also found bugs by themselves, such as
[a restore that lost rows](bugs/backups/restore-loses-rows-that-copies-hold.md) and [a full disk that hid files](bugs/disks/full-disk-hid-a-replicas-files.md).
The log's simulations and the fuzzers in Rust were not tried here.

## Kinds that only directed tests were seen to find

Each test failed on 860ddf4 as the last column says. One with a star first failed at a message or a limit that is new, which proves nothing. It was run again without that assertion, and with a plain query in its place where it had no other.

| kind | test | on 860ddf4 |
| --- | --- | --- |
| a founder's disk from when it was alone | `test_a_founder_on_a_disk_from_when_it_was_alone...` * | It answered with 320 of 640 rows. |
| two bad disks in one power cut | `test_two_bad_disks_in_one_power_cut...` | It served, where it must wait. |
| a swapped folder | `test_a_folder_with_the_files_of_another_partition...` | It served the other partition's rows. |
| a disk that is full for a moment | `test_a_log_that_found_no_room_for_a_moment...` | The log was corrupt, and the cluster never answered again. |
| one failed read at a start | `test_a_log_that_cannot_be_read_is_left_as_it_is[1]` | 23,040 rows were gone. |
| a power cut | `test_the_first_files_of_a_cluster_outlast_a_power_cut`, `test_a_power_cut_can_tear_only_the_last_batch...` | The catalog had no majority. A purge wrote two batches without an fsync between them. |
| an old catalog file | `test_a_node_with_an_old_catalog_file...` | It deleted current replicas. |
| no descriptors | `test_a_replica_that_found_no_descriptor...` | The partition still had no majority after 90 s. |
| a rehearsal | `test_a_rehearsal_leaves_the_running_cluster_alone...` * | Running nodes gave up their disks, and exited. |
| a recovery without a disk that was not named | `test_a_disk_that_is_only_unmounted...`, `test_a_restore_waits_for_a_node_that_was_drained...` | It went on without that disk. |
| a column that a recovery forgets | `test_a_column_that_only_a_replica_remembers...` * | A new column had the old one's values. |
| a slow or torn backup | `test_the_latest_backup_is_that_of_the_latest_snapshot`, `test_no_file_has_its_name_before_it_is_durable` | The older one was the latest. A file had its name too early. |
| a restore after a `DELETE` | `test_a_table_whose_new_series_were_deleted...` | The query panicked. |
| imports and the shell | `test_parquet_values_are_saved...`, `test_no_line_of_csv...`, `test_a_script_is_sent_with_its_carriage_returns` | 2.7 went into an integer, a file was skipped, and a CR was dropped. |
| what connections keep; long handles | `test_what_connections_keep...`, `test_a_long_handle_or_pattern_is_refused` | The node passed twice its budget. |
| silent connections | `test_connections_leave_a_node_the_descriptors...` | The node ran out of descriptors, as its log said, and hung up on a client. |
| a cancelled `DELETE`; a cut answer | `test_a_cancelled_delete_stops...`, `test_only_a_whole_answer_ends_in_order...` | It ran on until its time-out. The answer ended in order. |
| values by other ways in | `test_doubles_in_json_keep_every_bit`, `test_a_timestamptz_parameter_is_on...`, `test_the_rules_of_time_zones_are_current...` | Another double, another day, and another hour. |
| `DISTINCT` above a grouped join | `test_as_in_postgresql[distinct_rows_are_distinct]` | The rows differed. The generator has this shape, and its one seed did not meet the bug. |
| a rolling drain and a restart | `test_the_catalog_outlives_a_restart_of_all...` | The cluster did not come back in 60 s. |
| an upload across a rename | `test_an_upload_does_not_go_to_a_table...` | The row was not in the table of that name. |
| a node that missed all new voters | `test_a_node_that_was_away_while_every_voter...` | It did not serve again in 90 s. |
| a link that drops large packets | `test_writes_go_round_a_leader_that_answers_pings...` | No write was saved in 15 s. |
| a rolling restart under a long answer | `test_a_rolling_restart_fails_no_query_in_stages...` | It failed with `57P03`. |
| logins | `test_the_salt_of_an_unknown_name...`, `test_a_token_cannot_be_made...`, `test_a_replaced_password_changes_nothing...`, `test_a_client_that_asks_for_tls...` | The salt followed the password, a made-up token and a replaced password worked, and `sslmode=require` went without TLS. |
| the audit log | `test_the_audit_log_shows_what_a_statement_did...` * | A `DROP TABLE` that named `aws_region` was not recorded whole. |

## Kinds with no test that was seen to fail

- **A leader that cannot call out.** `test_writes_go_round_a_leader_that_cannot_call_out` passed on 860ddf4, in both of two runs. The stall was a race on five nodes, and the test has three and waits for 40 s. It does not guard that fix. `test_a_write_that_waits_at_a_leader_which_cannot_call_out_is_saved_by_its_successor` was added since. It makes the race certain, and fails on 860ddf4.
- **A panic in a stage** has tests in Rust, which [were seen to fail](bugs/queries/panic-in-a-stage.md) without the fix, but not here. No generator injects panics.

## Changes to the tests, checked

The same review read what has changed in these files from c06cd76 to b5b6a47. No limit, timing or range of seeds was eased, and nothing had to be restored.

| change | verdict |
| --- | --- |
| `alterations.rs`: one operation in nine is a restore | It adds a kind, and makes each of the others a ninth rarer, which also changes what an old seed does. With the old mix the 60 seeds do not find the forgotten column either, and the new mix still finds the count from before a recovery. Accepted. |
| `recoveries.rs`: restored tables are checked, and two more things must have happened | Stricter. The new arguments of `suspend` and `log_delete` ask for what those did before. |
| `clients.rs`: a scan may be refused for a stamp within a write | Only in the new storms with parts, so the older ones are as strict. The excuse is wider than its comment, since it would cover an issued stamp too. With that forbidden in a scratch build, all 32 seeds still passed. |
| `machine.rs`: no files of peers | It has none to give. So the notes that they keep of earlier epochs are not simulated. A commit had let it accept one more death of an old disk's node, and a later one took that back. |
| `mod.rs`, `poison.rs` | They only add stories. The old ones have the same steps and assertions. |
| `nemesis/disk.rs`: no damage in `former-*` | Stricter, since each damage now hits a file that is in use. An old seed may choose another file. |
| Two tests, in `test_logins.py` and `test_upgrades.py`, are skipped where there is no `LD_PRELOAD` | Both are new, and both run on Linux. Older tests with that library have the same condition. |
