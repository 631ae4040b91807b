# A newcomer was promoted before it could vote, and its group then waited for ever

**How it showed.** In seeds 641 and 648 of the log's upheavals, once other changes had shifted their timing, a group that was growing from one voter never had a leader again. No disk of its voters was bad.

**The cause.** A follower says that it is in doubt in its answers to heartbeats, and a new leader took one that had not yet answered any to be in none. So a newcomer that an earlier leader had vouched for was promoted on its first
acknowledgement. If it restarted before it had saved the end of its doubt, it needed a leader to vouch for it again, and of two voters none could be elected without it.

**The fix.** A leader promotes no learner that has not answered one of its heartbeats (`log/src/followers.rs`).

**Tests.** `a_learner_has_not_caught_up_until_it_has_said_that_it_is_in_no_doubt`, and the upheavals.

**The cost.** After an election, a promotion waits for one heartbeat.

**Review.** An independent review read the fix. A member says that it is in doubt until the end of that is saved, so one answer to a heartbeat is proof enough, and a leader forgets the answer if the member asks to be vouched for again.
A leader with a learner that it cannot promote yet still sends heartbeats, so the wait ends. The review also added, drained, emptied and killed nodes at random in clusters of three to seven, and no group was left without a leader.
