# A disk that went back with its mark, and two bad disks, lost saved rows in silence

The roll call has since given way to [one survey at every start](../../surveys.md).

**How it showed.** Node 1 was put back to a copy of its disk and its mark, as a resumed machine is. With node 3, which had missed the last
writes, it elected leaders without them, even while node 2 was up and held every row. Two old disks in one power cut, or an old and an emptied one,
did the same. A pinned snapshot changed its answer, and `status` said healthy. A disk from before its node had its replicas stopped the cluster after a power cut.

**The cause.** All the evidence about a disk was on its own machine. Peers noticed only while a leader that remembered its acknowledgements was in office.

**The fix.** Every packet says how many batches its sender has saved, and what it has heard of the receiver (`log/src/lineage.rs`). Peers save that in batches
that they write anyway. A node checks it before it reads the rest of a packet, and gives up its disk if that lacks a batch. A plain count was not enough, since an
old disk goes on counting, so each process has a random number and a disk remembers where its runs ended. After a start, a member also waits until each of its voters has
sent a packet or has been called for 1.8 s (`log/src/roll_call.rs`). Two bad disks are now both given up, and the group waits for `trefoil recover`, which ends earlier snapshots.

**Tests.** `log/src/simulation/lineage.rs`, the unit tests of `lineage.rs`, the fault `resume`, and in `tests/disks/test_old_disks.py` the tests of a disk that goes back with its
mark, of two bad disks, and of a disk from before it had its replicas. The older upheavals of the simulation run with the marks blanked, or the rules of doubt would hardly be
reached. In the new ones an operator helps only a group that has no majority without the emptied disk. A disk from before its node joined gets that help only with the marks blanked, since nothing else gives it away. The nodes' simulation has `the_promises_hold_when_one_disk_after_another_goes_back_in_time`.

**The cost.** A packet is about 35 bytes longer, and a batch about 30 bytes plus 40 for each peer with news. No write waits for anything more. A start takes one more round trip, or 1.8 s
while a voter is down. An old disk is now nearly always rebuilt, where after a power cut it used to catch up. So a group of two voters needs an operator then.

**What no rule can mend.** Take voters A, B and C, and a copy of A that is made after C last heard from it. In one run A restarts honestly while B is down. In another, A and B
first save a write, and A returns as the copy. A and C hold and hear the same in both, so they either go on in both or wait in both. To wait would stop every cluster in which one node restarts while
another is down. Likewise, if A and B both go back to such copies, or one does and the other is emptied, all three disks are as an honest power cut leaves them. If a survey goes on without an emptied voter, `status` warns of that, which is no fix. Both cases are in `tests/disks/test_unnoticed_disk_losses.py`. If B returns in the first, [the loss is reported](proof-of-a-loss-was-outvoted.md).

**Review.** An independent review tried to have a sound disk accused. It killed, stopped and rebooted any number of one, two and three nodes at random under load, and started an old copy of a disk beside its running original. Only the copy was ever accused.
It read the paths of a power cut between a write and its fsync, and of a forced recovery. Only one kind of upheaval had run with the marks as they are shipped, so it added one with clogged members, and one in which nobody tells of lost disks.

A second independent review read the proof. It holds if a node has nothing but its disk, its mark and its peers' packets, and if a sound majority must go on while the third node is away. The clock is no help, since the honest node may have been
down for just as long. But the proof went too far for pinned snapshots, since a client's stamp does not go back with the disks.

A third independent review found that the proof also needs the cluster to have only three nodes. In a larger one, others could have heard from A and B, and did not if those shared no group with them. On eight nodes, two old disks
went unnoticed although the catalog had run throughout. A node without a vote in the catalog now calls one of its voters each second while it saves batches (`log/src/check_in.rs`), and their answers give an old disk away at its next start.
`test_two_old_disks_that_share_a_group_only_with_an_absent_node_are_found_out_by_the_catalogs_voters` shows it. It costs such a node two small packets a second. A copy from the last two seconds still passes. The node does not wait for those answers, since its list of voters
may be old and it could wait for ever, so a group may serve for a moment before its disks are given up.

## A snapshot from the lost time

**The fix.** After an outage, stamps jump from the last ceiling on the disks to the clocks. No honest history has a stamp in between, so the new leader notes that gap in the catalog, and a pin in it is refused with `72000` and a hint
that writes may be lost. `test_a_snapshot_from_a_time_that_two_bad_disks_have_forgotten_is_refused` shows it, and that an earlier pin still has its answer.

**The cost.** One change of the catalog after it has had no leader for 3 s. A stamp that a client has computed, and that falls in such a gap, is refused too.

**After a long outage.** After over five minutes stamps do not jump, so that wrong clocks cannot end snapshots, and neither do they if the clocks are behind. The forgotten stamps were then issued again. Now queries read at only half of their epoch's stamps, and change to the
other half when stamps go on from the old ceiling (`catalog/src/time/forgotten.rs`). A later pin of the former half is refused. `test_a_snapshot_from_a_forgotten_time_is_refused_after_a_long_outage_or_with_slow_clocks` shows that, and that pins from before and after have their answers.
It halves the most fresh snapshots that a cluster can take, to 250,000 a second, or 25,000 after a new epoch. The gap of a short outage is now noted however short it is, and in the very entry that raises the ceiling. It used to be in the next one, and was lost if the leader failed between them.

**What is left.** A pin below the old ceiling, which is up to 1.5 s past the copies, may have been issued in the honest history too, with the same disks. A lower ceiling only narrows that. Take a copy that is made after a pin was issued, while a write below it is on its way. If the power fails then,
the pin is promised an answer, without the write. If the write is saved and read first, and the copy comes back, that answer is wrong, and the disks and the pin are the same. So either every power cut ends the latest snapshots, or a stamp is not given out until every partition has settled
its earlier writes and the catalog has saved that. The first breaks the promise, and under the second one partition without a leader would stop all queries. The same goes for a partition whose disks go back while the catalog's do not, if no peer notices.

There are only two halves, and they change at most once in a quarter of an hour of running, since to change back would let the forgotten stamps in again. So the second of two long outages in a row is not covered. Each further share would cost as many snapshots again.
Clocks that are slow by less than the outage look right, and stamps then jump too little. To change halves after every outage would cover that, and would let any short one use up the change that a long one needs.

Both were then tried, and taken out again. With a change of halves at every long outage, the second of two was covered, but `stamps_that_go_on_after_an_outage_are_not_those_that_may_have_been_forgotten` failed, since a leader that dies
before it has accounted for an outage makes its successor change back. With a change at short outages too, the slow clocks were covered, but `a_short_outage_does_not_use_up_the_change_of_halves_that_a_long_one_needs` failed. With both, the first of those failed again.
Each trades one wrong answer for another. Any fixed number of shares is used up by as many outages, and a stamp has no room for a number that never repeats.

**Review.** A third independent review pinned snapshots under load through 30 random kills, pauses and power cuts of one, two and three nodes, and read nearly 300 of them afterwards. None was refused, none that was read twice changed, and no disk was accused.
It also ran the outage of over five minutes, after which a snapshot of 640 rows had 320. That has been mended since.

After the change of halves, the random kills, pauses and power cuts were run again, and seven nodes were killed, stopped and rebooted at random under load. No pin changed or was refused, and no disk was accused. After three outages in a row, on one node and on four,
earlier pins, stale reads, `INSERT ... SELECT`, deletions and backups all worked.

**Review.** A further independent review pinned fresh and stale snapshots on three, four and seven nodes, through elections, power cuts, and outages that seemed to last ten minutes, so that queries changed halves. It read 900 of them afterwards, and none was refused or had changed.
It read the stamps of proxies and of new epochs. It added `test_a_snapshot_keeps_its_answer_or_is_refused_when_only_a_partition_loses_a_write_unnoticed`, which is expected to fail, and found that [a late acknowledgement](late-acknowledgement-of-an-old-disk.md) got past the marks.
