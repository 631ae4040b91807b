# The only replica with the lost rows was outvoted, and a forked catalog crashed its node

**How it showed.** After a majority had gone on without some saved rows, the scrub outvoted the replica that had them, and its node gave up its disk. If the catalog had
forked, the sound node panicked at every start, with "a change does to every copy what it did to the first".

**The cause.** Nothing compared what two members had committed. Digests were compared by the index of the log alone, and changes of the catalog by their number alone.

**The fix.** A member holds each committed position that a peer names against its own (`log/src/member/fork.rs`). If they cannot be of one log, all members save that and stop,
the replicas are not served, and `status` has the problem `forked` until `trefoil recover --lost` chooses a side. Two runs from one copy would use the same next term, and so look alike. So a member that
goes on without its silent voters skips a random number of terms, up to 256. The scrub outvotes a replica only at a new entry that all have applied. Changes of the catalog come with the stamp of the one before, and a copy
that they do not fit refuses requests.

**Tests.** `a_group_that_has_forked_keeps_both_logs_and_stops_until_it_is_forced`, `test_the_only_holder_of_lost_writes_keeps_them_and_nothing_is_served_until_an_operator_chooses` and
`changes_from_another_history_are_not_taken_for_those_with_the_same_numbers`. Every storm of the log fails if a group claims a fork.

**The cost.** A forked catalog stops the whole cluster until an operator acts. The fork goes unseen if the holder is replaced before it returns, if it never learnt that its entries had committed, if the
leader's log no longer reaches back to them, or if both sides drew the same term.

**Review.** An independent review forked a cluster, with and without different tables on the two sides, and chose each side in turn. The command that `status` names ended the fork each time, once it also named the node that had gone back, as its refusal advises.
A fork from before the leader's first entry does go unseen, and `a_fork_is_noticed_even_if_the_leaders_log_no_longer_reaches_back_to_it` is expected to fail. A fix would have every log and checkpoint keep where each earlier term ended, and was not tried.
