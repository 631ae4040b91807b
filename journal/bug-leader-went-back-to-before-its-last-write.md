# A leader that went back to just before its last write lost it, although all three nodes were up

**How it showed.** An independent review looked for [an acknowledgement that counts without its mark](bug-late-acknowledgement-of-an-old-disk.md) on other paths, and found the leader's own. In the log's simulation,
one follower missed an entry, and the leader's packets were lost from the moment that it had sent the entry to the other. It saved the entry, confirmed it, and was resumed from a copy of its disk and mark from just before.
It was then elected by the follower that had missed the entry, and overwrote the only copy.

**The cause.** A leader sends an entry before it has saved it, and counts its own copy at once. So no peer need have heard of that batch, and the old disk passes the roll call.
The holder did not know that the entry had committed, so it saw no fork.

**The fix.** A member that starts with a vote for itself may have led. If enough of the other voters answer its roll call to elect without it, it is *wary* until it has a leader, for 1.8 s at most (`log/src/member/starting.rs`).
It gives no vote to a log that has nothing of a later term, and becomes a candidate only once all of them have granted it a pre-vote. So the others elect the holder. It only ignores messages, which cannot break Raft.
To count the leader's copy only once a peer has its mark would have been stronger, and would have cost a round trip for every write while a follower is slow or away.

**The test.** `a_leader_that_goes_back_to_just_before_its_last_write_loses_nothing_while_the_others_are_up`, which fails without the fix.

**The cost.** A former leader that restarts needs one more round trip to be elected again. If a voter answers the roll call and then takes no part, the election waits for up to 1.8 s.
Under the faults `kill` and `kill-all`, stalls were about as long as before. One kill that came within a second of another node's return stalled writes for 2.3 s, which may be this wait.

**What is left.** The write is still lost if its holder is down, or takes no part in an election for those 1.8 s. That is [the case that no rule can mend](bug-disk-goes-back-with-its-mark.md).

**Review.** An independent review showed the loss on real processes. It held the leader's write to its log, copied its disk and mark, let the write be confirmed, and killed the holder before it read another packet. With all three
started together, the row was lost in three runs of three without the fix, and in none of three with it. Stalls after killing all nodes (under 1 s), a stop, a quick restart, and a kill just after another node's return were as before.
A node that is killed 0.15 s after all have restarted now stalls writes for 1.8 to 1.9 s, where it was 0.6 to 0.7 s. Sleeping groups, hand-overs and two wary members at once were only read: each waits for 1.8 s at most.

**Still open.** That review also lost the row while its holder was up. If the follower that missed the entry answers only after the roll call has given up on it, the former leader is not wary, and that follower elects it
before the holder is elected. With the follower started 1.85 to 2.5 s after the other two, the row was lost in ten runs of ten, and with 1.8 s or less, or 2.8 s or more, in none. With the holder started first, it was lost in one run of four near that moment.
From reading, the same can happen if the holder cannot reach that follower, since a wary member gives no vote even to a longer log. No fix has been tried. A former leader could wait for the pre-votes of all who have answered, however few they are.
`a_leader_that_goes_back_to_just_before_its_last_write_loses_nothing_if_a_follower_is_late` is expected to fail.
