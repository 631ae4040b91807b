# A leader that went back to just before its last write lost it, although all three nodes were up

Both fixes have since given way to [one survey at every start](../../surveys.md).

**How it showed.** An independent review looked for [an acknowledgement that counts without its mark](late-acknowledgement-of-an-old-disk.md) on other paths, and found the leader's own. In the log's simulation,
one follower missed an entry, and the leader's packets were lost from the moment that it had sent the entry to the other. It saved the entry, confirmed it, and was resumed from a copy of its disk and mark from just before.
It was then elected by the follower that had missed the entry, and overwrote the only copy.

**The cause.** A leader sends an entry before it has saved it, and counts its own copy at once. So no peer need have heard of that batch, and the old disk passes the roll call.
The holder did not know that the entry had committed, so it saw no fork.

**The first fix,** which [has been replaced](#the-second-fix). A member that started with a vote for itself may have led. If enough of the other voters answered its roll call to elect without it, it was *wary* until it had a leader, for 1.8 s at most.
It gave no vote to a log that had nothing of a later term, and became a candidate only once all of them had granted it a pre-vote. So the others elected the holder.
To count the leader's copy only once a peer has its mark would have been stronger, and would have cost a round trip for every write while a follower is slow or away.

**The test.** `a_leader_that_goes_back_to_just_before_its_last_write_loses_nothing_while_the_others_are_up`, which fails without the fix.

**Its cost.** A former leader that restarted needed one more round trip to be elected again. If a voter answered the roll call and then took no part, the election waited for up to 1.8 s.
Under the faults `kill` and `kill-all`, stalls were about as long as before. One kill that came within a second of another node's return stalled writes for 2.3 s, which may be this wait.

**Review.** An independent review showed the loss on real processes. It held the leader's write to its log, copied its disk and mark, let the write be confirmed, and killed the holder before it read another packet. With all three
started together, the row was lost in three runs of three without the fix, and in none of three with it. Stalls after killing all nodes (under 1 s), a stop, a quick restart, and a kill just after another node's return were as before.
A node that is killed 0.15 s after all have restarted now stalls writes for 1.8 to 1.9 s, where it was 0.6 to 0.7 s. Sleeping groups, hand-overs and two wary members at once were only read: each waits for 1.8 s at most.

## The second fix

**How it showed.** That review also lost the row while its holder was up. If the follower that missed the entry answered only after the roll call had given up on it, the former leader was not wary, and that follower elected it
before the holder was elected. With the follower started 1.85 to 2.5 s after the other two, the row was lost in ten runs of ten.

**The cause.** Wariness was decided once, from those who had answered by then, and ended by the clock, even while no election was possible. To wait for the pre-votes of all who had answered, as the review proposed, would have left
a holder that is late too, one that cannot reach the follower, and a second restart, which comes after the vote for itself has gone.

**The fix.** Every majority without the entry includes the former leader, so it is enough that this member helps to elect no log that lacks it (`log/src/member/wariness.rs`). It is wary from its start until a leader has reached its log, however long that takes, unless its log shows that
another led the current term. It asks the other voters where their logs end, with the question of a survey, so no message is new. It votes, and stands, only for a log that is behind none of those which are up. So it does vote for the holder, and the most advanced log is never refused.
A voter that has not said is waited for, 3.6 s if its node answers and 0.3 s if not. Both are counted anew whenever a voter returns, since time without a majority is of no use to the holder. A longer log is waited for as long as its member keeps answering.

A leader that is resumed *with its memory* does not start, and so is not wary. It used to answer without its lost entry until the next write took that place, which showed the fork. Now a follower that finds a leader also names its last entry of that term,
and a leader that lacks it stops the group at once. Like any resumed process, it may answer until that packet arrives.

**The tests.** In `log/src/simulation/lineage.rs`, the stories that use `resume_a_leader_from_before_its_last_write` sweep the delays with three voters and with five: a late follower, a late holder, a holder that cannot reach the follower, one that cannot lead yet, and a second restart.
`a_former_leader_waits_under_two_seconds_for_a_longer_log_whose_node_is_killed` bounds the wait. The resumed process is in `a_leader_that_is_resumed_with_its_memory_stops_at_a_follower_that_has_its_lost_entry`.

Each of those five stories fails with the first fix, as does the test of the resumed process. The review's experiment on real processes kept the row in ten runs of ten, with the follower 0 to 4 s late. In eight of them the write had been confirmed.
The log's storms passed on 5,000 further seeds each. The fault test kept every promise under `resume`, the default faults, and rolling restarts and reboots, and a killed leader stalled writes for 1.3 s at most, on a host with a load of over 300.

**The cost.** A former leader that restarts needs one more round trip before it votes or stands, and calls the other voters ten times a second until there is a leader. An honest crash can leave one follower with a longer log too. If that follower is then killed, the election waits for 1.5 s.
If it is up but cannot be elected, as when it has rebooted and cannot reach the third node, the group waits until it can, or is stopped, and `status` says so. If a voter's node is up without its replica, a former leader waits for 3.6 s.

**What is left.** The write is still lost if its holder is down or out of reach when the other two meet, or if its node is up for 3.6 s without a word of the group. The two then hold and hear just what they would if the leader had crashed before it sent the entry, and must go on.
That is [the case that no rule can mend](disk-goes-back-with-its-mark.md). `a_leader_that_goes_back_to_just_before_its_last_write_loses_nothing_while_the_holder_is_down` is expected to fail.

**Review.** An independent review ran the first review's case on real processes, with the follower 0 to 4 s late, and kept the row in ten runs of ten. The simulation's former story, with its own set-up and seeds, passes unchanged too.
It then simulated 8,000 resumed leaders with random crashes, pauses, reboots and cuts, in which a holder was back no later than the rest. Four of them lost the write.

Wariness ended at a leader's first heartbeat. If that leader was deposed before it had passed the entry on, the former leader elected the follower that lacked it. It now ends once its log has an entry of its leader's term
(`a_resumed_leader_loses_nothing_if_the_holder_is_deposed_before_it_has_passed_the_entry_on`, which fails without that). It also ends after 1.2 s in all under leaders whose entries do not arrive, or a holder whose links lose every large message would be
elected for ever (`a_former_leader_gives_up_a_longer_log_whose_links_lose_every_entry`). Such a holder counts as out of reach. With one, a restart stalled a simulated group for up to 3.5 s, where it was 2.3 s.
With this change, none of 16,000 resumed leaders lost its write, those 8,000 among them.

The review also simulated 9,600 honest crashes, of the leader or of all, eleven in twelve with one more fault, before the second fix and after it. With a dead, paused or unheard voter, a cut between two, or another restart, the stalls were about as before, but for one of 3.6 s.
With a voter that is deaf or has a hung disk they last up to 4.8 s, where it was 2.9 s. Full logs, sleeping groups and changes of membership were only read, and left to the storms. So was the rule for a leader that is resumed with its memory:
a leader's log never shrinks within its term, so no honest follower can name an entry beyond it.

On real processes, two sound nodes waited for a third that had rebooted with a longer log and was cut off from one of them. `status` named it, and the group answered 1.6 s after it was killed. Those two hold and hear just what they would after a lost write, so to end the wait would
bring the loss back. `two_sound_voters_elect_a_leader_although_the_third_has_a_longer_log_and_cannot_lead` is expected to fail. The advice to stop that node was also given while the other follower was down, when it ends no wait. It no longer is
(`a_former_leader_advises_to_stop_the_longer_log_only_if_the_rest_can_then_elect`).

The log's storms ran with 6,000 new seeds each before that change, and 6,000 more after it. Seed 715608 fails two of the upheavals, with and without it, and the fault is the simulation's. It emptied the only disk that had an empty entry which a sole voter had committed.
`may_lose_a_disk` took another member's entry at that index for a copy, since it does not compare terms. That guard was left as it is.

**Review.** A further independent review attacked that review's own change, for stalls under ordinary faults, and changed no code. It simulated 6,400 restarts of a leader, after which another voter, as a rule the new leader, was lost for good:
killed, stopped cleanly, after a handover, while the group slept, while its voters changed, after six more quick restarts, in a loop of crashes, or while the former leader needed a checkpoint. Each was also run with wariness switched off.
A leader was always elected. Without a checkpoint to copy that took under 2 s, if barely: after the quick restarts it took up to 1.99 s, and one in ten took over 1.5 s, where one in ten takes over 0.7 s without wariness. With a checkpoint to copy it took up to about 4 s either way.

On real processes, on a crowded machine, one node was killed or stopped just after another had restarted. Writes stalled for 2 to 3.1 s in 5 of 40 rounds, and in 8 of 40 on 9cf3e85. A build from between the two fixes had 4 in 20, one of 3.9 s. That fits the roll call, which waits for the dead node, but was not traced.
Killed leaders, and restarts of all nodes, stalled writes for as long as on 9cf3e85, run side by side. A run of kills, stops and rolling restarts kept every promise, and stalled the other nodes for 0.9 s at most.

It found no false `forked`, in those runs or in 3,000 storms with new seeds. The advice in `status` was only read, and no node was drained.
