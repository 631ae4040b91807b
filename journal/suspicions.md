# Suspicions, and what came of them

Reviews of 860ddf4 listed faults that they suspected from reading, or saw once and could not repeat. This file settles each.

## Old disks and joining

| suspected | outcome |
| --- | --- |
| A request to join that is held up for over 15 s displaces a running disk. | It was real, and [is mended](bug-late-request-to-join.md). |
| The limits of three voters are said to hold for every cluster. | They did not. A larger one [now notices](bug-disk-goes-back-with-its-mark.md) two old disks that share a group with nobody else. On three nodes the proofs stand. |
| Receipts are not checked over two stops. | `of_two_stops_in_a_row_only_the_later_copy_is_trusted` does so in the log's simulation, and the rule held. The exhaustive model still goes one stop deep. |
| No test fails if a recovery leaves a sealed partition its old fence. | `a_sealed_partition_is_fenced_at_the_first_entry_of_the_new_epoch` does. It checks the plan, and not a query's answer. |
| The nodes' simulation excuses the death of a node whose disk it has put back. | An independent review read it, and found it right. It excuses one death of that node, and only for having gone back in time, which is how an old disk is meant to end. It then empties the disk, so the setting aside of its files is left to `tests/test_old_disks.py`. The excuse does not lapse if the disk is never found out; the log's own simulation is what checks that no sound disk is accused. |
| The check of old snapshots in the simulation of recoveries was changed without a review. | An independent review read the change. It only made the check stricter: any failure used to pass, and now only `72000` does, on every node. It cannot pass because the stamp has yet to be issued, which is another error. It asks once, soon after the recovery, so slow clocks are left to `tests/test_recovery_losses.py`. |

## Errors of the disk, backups and access

| suspected | outcome |
| --- | --- |

## Recoveries

| suspected | outcome |
| --- | --- |
| Two restored nodes each take themselves for spare during a move (seeds 626 and 1222). | True, and [mended](bug-restored-node-thinks-it-can-be-spared.md). |
| A replica that has just been dropped from its group is passed over for a shorter log (seed 1127). | True, and [mended](bug-restore-loses-rows-that-copies-hold.md). |
| Seeds 1476 and 2203 had not been traced. | A node that was present was written off. [Mended](bug-restore-loses-rows-that-copies-hold.md) with seed 735. |
| In a restore, a damaged replica yields to a shorter one. | True, and [mended](bug-restore-ignored-a-damaged-replicas-log.md). |
| Nodes that were named as lost, and reach no survivor, form their own majority. | True, and nothing can tell it from a cut network. Once they meet a survivor, they [stay apart and say so](bug-cut-off-node-takes-the-cluster.md). |
| No test fails without the rule that a recovery gives a sealed partition a new fence. | Now `a_sealed_partition_is_read_behind_a_new_fence_whether_its_log_passes_the_old_one_or_not` does. |
| A change to the simulation's check of snapshots from before a recovery was never reviewed. | An independent review read it. It asks every node that is present for exactly `72000`, where any failure used to pass, and half the time it pins the last stamp that was issued. It is stricter than it was. |
| `--changes` checks nothing after a forced recovery. | It now checks every step that the recovery had to keep. The simulation also deletes rows, adds columns and restores tables across recoveries. |
| On five nodes, the fault test lets `recover` lose every earlier write. | Narrowed, but not exact. It excuses a statement that touched a window in which some partition was only on lost nodes, or was moving, since a client cannot see which partition has a row. The simulation holds each partition against what each disk had. |

## The store

| suspected | outcome |
| --- | --- |

## Memory and limits

| suspected | outcome |
| --- | --- |

## Answers

| suspected | outcome |
| --- | --- |

## The cluster

| suspected | outcome |
| --- | --- |
| Salvaging may truncate a live segment, through a link that an earlier copy left behind. | Reproduced, and [fixed](bug-salvage-overwrites-a-live-segment.md). |
| A replica that was moved away and back is deleted before the catalog is saved, and after a crash starts without its votes. | Reproduced, and [fixed](bug-old-catalog-file-deletes-replicas.md). |
| `DROP TABLE a, b` may say that it was refused after it has dropped `a`. | [Fixed](bug-write-to-a-renamed-table.md): it is one change now. `test_tables_that_are_dropped_by_one_statement_go_together` shows it. |
| An I/O error while a damaged replica's format is checked fails that replica until its node restarts. | It cannot happen, nor could it at 860ddf4. `check_format` passes over a file or a folder that it cannot read, and fails only for a header of another version. This was settled by reading. |
| A member of a sleeping group whose answers were lost, and not its entries, may count as behind for ever, since the scrub sees equal indexes. | [The fix](bug-sleeping-leader-left-a-member-behind.md) of the related bug covers it, by reading. It wakes a group whose leader lists a member as lagging, and that is the very list that `status` goes by. This form was not reproduced. |
| A late request to join may displace a running node's disk. | Reproduced, and [fixed](bug-late-request-to-join.md). |
| One run left a returned node "catching up" for longer than the scrub should allow. | Not seen again. The lost answers above would explain it. |
| A node whose connections are reset stalled the others for over 2 s, perhaps only because the machine was loaded. | It was not the load. Two waits are [fixed, and one cause is open](bug-resets-were-waited-out.md). |
