# One survey at every start

## The problem

A start with a mark or a receipt skipped the [survey](old-disks.md). Two lesser rules stood in for it: a
[roll call](bugs/recovery/disk-goes-back-with-its-mark.md), and a former leader's [wariness](bugs/recovery/leader-went-back-to-before-its-last-write.md). They left these holes.

- A *follower* went back with its mark, to just before a write. Its leader was killed before it had saved what it had heard of that follower. With all
  three up, the follower and the third node elected a log without the write. On real processes that lost the row in 5 rounds of 18.
- A `mark_dir` on a disk was put back with the data, and believed.
- A machine that was resumed with its memory went on with the ignorant node while the holder was down.
- A resumed leader gave out stamps until a packet of the log reached it, since witnesses answer by calls.
- Two old disks without a vote in the catalog could elect a leader before the catalog's voters had given them away.
- A wary member waited for ever for a holder that was up and could not lead.
- A member told the others of a fork once. Those that missed it and slept went on answering, as did all of them if only a node's copy of the catalog had forked.

## What was built

Every member starts in doubt. A mark changes only how long it waits: 1.8 s for a voter's report, and as long again for entries that do not arrive. A node that is
still starting its groups says so, and is waited for until 3.6 s after the last one. The longest log is fetched from its holder.

| choice | the other way | why |
| --- | --- | --- |
| A marked member asks once, and spends its vote in the highest term that is reported. | Two rounds and a new term, as without a mark. | The new term would depose any leader that was elected between the rounds, after an ordinary restart. With all voters reporting, one round is enough. With four of five it is not quite: the fifth may lead, with the forgotten acknowledgement. |
| A leader confirms its lead for a marked member. | It commits an entry. | With the third node's disk hung, that entry never commits, and the leader stays. It would also cost an entry in every sealed partition at each restart. |
| A fetch stops at the holder's first entry. | Go on by checkpoint. | A holder that has dropped entries has saved who acknowledged them, so a member that is so far behind is honest or given away. |
| A machine that has lost time starts over. | Put its members back in doubt as they run. | A start is one path, and also ends the snapshots that it keeps for stale reads. It closes clients' connections. |
| Clocks are compared by a sighting that the peer says back. | Watch the offset between the two clocks. | A late packet looks like a change of that offset. No delay can make a sighting accuse anyone. |
| `CLOCK_MONOTONIC_RAW`, 1 s and 500 parts in a million. | The usual monotonic clock. | chrony may slew that by 8%. |
| A copy of a mark on tmpfs counts, in the same boot. | Write the file's inode into it. | A snapshot of a machine keeps the inode, so it would stop only tests. |

The other ways were dropped by argument, and not built.

## What went wrong on the way

- **A voter reported before it had saved who asked.** It was meant to save that with the survey's new term, but another's survey may have moved it there already. A story of
  receipts met this in 27 of 1,000 seeds, before the change too, and none of its usual 50 until the timing shifted. A report now waits for that batch.
- That delay let a **forced survivor** report just before it stood. Its asker moved two terms on, and deposed it once. A sole voter that is in no doubt does not report.
- The sabotage "trust any disk" was no longer caught in 1,000 seeds, since a trusted disk is surveyed too. It now skips the survey as well.
- A marked member whose group has no majority stays in doubt, which made its whole node fail `/health`. It does not count against the node.

## What each rule is worth

| taken out | a test that then fails |
| --- | --- |
| the survey of a marked member | `a_follower_that_goes_back_with_its_mark_loses_nothing_if_the_holder_is_up` |
| the fetch | `a_resumed_leader_fetches_its_lost_entry_from_a_holder_that_cannot_lead` |
| the wait for a node that is starting | `a_holder_whose_node_is_still_starting_its_groups_is_waited_for` |
| the wait for the catalog's voters | `no_survey_of_a_partition_ends_before_most_of_the_catalogs_voters_have_checked_the_disk` |
| the leader's confirmation | `a_follower_that_restarts_with_its_mark_needs_no_other_followers_disk` |
| the clocks | `a_resumed_leader_whose_clock_has_lost_time_waits_for_a_holder_that_is_down` |

On real processes, the follower's story kept its row in 40 rounds of 40.

## The cost

A restart beside a leader takes two round trips and writes no entry. With a voter down it takes 1.8 s, as the roll call did. A node that is stopped within those
round trips of another's start stalls their groups for as long. A packet is about 30 bytes longer, and a call for a stamp about 70, with two reads under a shared lock.

In one run of each version side by side, on a crowded machine, nine rolling restarts stalled writes for 0.37 s in the median before and 0.31 s after, and for 0.90 s and 1.04 s at most.

The survey and the fetch have 12 fewer lines than the rules that they replace. The clocks add about 200, without their tests.

## What is left

The [proof](bugs/recovery/disk-goes-back-with-its-mark.md) stands for a machine whose clock hides the gap. Its remark that clocks cannot help was wrong: an honest node that was down has
either rebooted, and has no mark, or has kept its clock running. The detector was tested with a time namespace, and with no hypervisor.

A node without a vote has no memory of the catalog's leader to send. A witness therefore testifies only while it follows a leader, and so has just answered
a packet of it. A resumed leader can give that node a stamp for as long as that answer is on its way.
