# The only replica with the lost rows was outvoted, and a forked catalog crashed its node

**How it showed.** After a majority had gone on without some saved rows, the scrub outvoted the replica that had them, and its node gave up its disk. If the catalog had
forked, the sound node panicked at every start, with "a change does to every copy what it did to the first".

**The cause.** Nothing compared what two members had committed. Digests were compared by the index of the log alone, and changes of the catalog by their number alone.

**The fix.** A member holds each committed position that a peer names against its own (`log/src/member/fork.rs`). If they cannot be of one log, all members save that and stop,
the replicas are not served, and `status` has the problem `forked` until `trefoil recover --lost` chooses a side. Two runs from one copy would use the same next term, and so look alike. So a member that
goes on without its silent voters skips a random number of terms, up to 16 million. The scrub outvotes a replica only at a new entry that all have applied. Changes of the catalog come with the stamp of the one before, and a copy
that they do not fit refuses requests.

**Tests.** `a_group_that_has_forked_keeps_both_logs_and_stops_until_it_is_forced`, `test_the_only_holder_of_lost_writes_keeps_them_and_nothing_is_served_until_an_operator_chooses` and
`changes_from_another_history_are_not_taken_for_those_with_the_same_numbers`. Every storm of the log fails if a group claims a fork.

**The cost.** A forked catalog stops the whole cluster until an operator acts.

**Review.** An independent review forked a cluster, with and without different tables on the two sides, and chose each side in turn. The command that `status` names ended the fork each time, once it also named the node that had gone back, as its refusal advises.
It found that a fork from before the leader's first entry went unseen.

## Forks that still went unseen

Each of these let the last copy of the lost writes be overwritten or deleted without a word.

| the fork | the fix | the test |
| --- | --- | --- |
| It is older than the leader's log. | A log keeps where each term began (`log/src/terms.rs`). A leader sends that when it asks for a checkpoint, and a member that has skipped to one gets it with the membership. | `a_fork_is_noticed_even_if_the_leaders_log_no_longer_reaches_back_to_it`, `a_fork_is_noticed_by_a_member_that_came_by_checkpoint_and_has_restarted_since` |
| The holder has been replaced. | A node asks the new replicas before it deletes one that never stored its own demotion (`node/src/replica/departure.rs`). It keeps one that conflicts. | `test_the_only_holder_of_lost_writes_keeps_them_although_it_has_been_replaced` |
| The holder had not saved that its last entry had committed, since only the next entry did that. | A commit that no entry follows is saved within 0.6 s. | `a_follower_saves_that_its_last_entry_has_committed_although_no_other_follows` |
| Both sides have one term, since they drew the same of 256, or a member started after its node's roll call and drew none. | Every such member draws, from 16 million. | `a_member_that_starts_after_the_roll_call_has_ended_skips_terms_too` |
| Both sides have one term, since a leader was resumed with its memory. | A member that finds a leader sends it a checksum of the start of its last committed entry. A leader that is not so far yet answers with its own. | `a_fork_within_one_term_is_noticed` |
| It is within one term, and older than the leader's log. | While a member lacks what a log drops, the log keeps checksums of the first 128 such entries, and of ever fewer later ones. Both sides pick them by the index, so they have one in common near the holder's end. A replaced holder counts as lacking all up to its removal, and sends its own checksums when it asks. | `a_fork_within_one_term_is_noticed_even_if_the_leaders_log_no_longer_reaches_back_to_it`, `a_fork_within_one_term_is_noticed_after_the_holder_has_been_replaced`, `a_fork_within_one_term_is_noticed_if_the_holder_was_replaced_before_any_entry_was_dropped` |
| It is within one term, and the one checksum that the holder sends is lost. | Each append carries the checksum of the entry before it, and a follower compares all that it holds already. A leader that is acknowledged more of its own term than it has stops the group. | `no_append_is_taken_on_top_of_another_history_of_the_same_term`, `a_leader_whose_follower_has_more_of_its_term_than_itself_stops_the_group` |
| The holder has missed over 1,024 terms. | Terms that some member lacks are kept, up to 16,384. A member from before those counts as forked. A replaced one keeps its replica if its last term is forgotten. | `a_fork_is_noticed_however_many_elections_the_holder_has_missed`, `a_replaced_holder_is_not_told_that_entries_are_there_whose_terms_are_forgotten` |

**The cost.** A group keeps 16 bytes for each of its last 1,024 terms, and writes them when it drops the first entry of one. A node does up to three more fsyncs a second while some of its groups are going quiet. A replica
that was replaced in its absence stays on its disk until half of its successors answer. A slot of the log takes 8 more bytes of memory. While a member is away for longer than the log's tail, a group writes up to about a thousand checksums, some 8 kB, whenever it drops entries.
An honest node that returns after 16,384 elections stops its groups until an operator names it as lost.

**Still open.** The checksums thin out, so a fork within one term may be missed if the holder had over 128 entries on their way when the leader was copied, and under a 64th as many were lost. To keep them all would have no bound, and to keep the files whenever none fits would
keep those of nearly every node that returns. `a_fork_of_one_entry_within_one_term_is_noticed_however_far_the_holder_was_behind` is expected to fail.

To keep them all was then tried, and that test's fork was seen. It was taken out again, since a group would hold 16 bytes for every entry that is written while a member is away, and write them all again whenever it drops some. No bounded record can do the same.
The leader does not know when it was resumed, so the histories may part at any entry since the holder last answered, and the holder may have only that one more. To tell for each of those entries whether it is the holder's takes at least a bit for each.

A holder that is killed before it has saved a commit holds just what it would if the other node had crashed before its own fsync, and Raft must overwrite that, as it does after many an election. No rule at the holder can tell the two apart. The only other way is to
acknowledge a write later, once all three have it or two have saved that it committed. That was tried, with an empty entry after each commit that a voter lacked. The holder's disk then showed the commit. But three of the simulation's stories failed:
a handover and a clean stop left writes of unknown outcome, and a slow leader took up to 1.7 s to replace. Nearly every lone write also cost a second round of fsyncs. It was taken out again, and not refined, since it would not keep the write but only name its loss.
`a_holder_that_is_killed_as_soon_as_a_write_is_saved_knows_that_it_was` is expected to fail.

**Review.** A second independent review brought back a node whose replicas had been moved in its absence, by repair, by a drain, and by a drain after a forced recovery. The others had made a checkpoint and restarted meanwhile.
Each time the node deleted its replicas, and nothing was reported as lost or forked. A replaced holder of lost writes also kept its replica when the catalog had forked too. The review only read the comparison of terms.

**Review.** A further independent review tried to make the checksums show a fork where there is none. On three, four and seven nodes with a log of 1 KiB it made 157 random kills, reboots, pauses, power cuts, drains and replacements of disks under load.
It also ran 2,000 new seeds of each of the log's storms, and 3,000 more after [its own fix](late-acknowledgement-of-an-old-disk.md). No group forked, and no sound disk was given up. It only read the paths of writes in parts and of forced recoveries.
