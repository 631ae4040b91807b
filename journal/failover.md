# Replacing a leader in a third of a second

## The problem

[Earlier work](stalls.md) left a lost leader costing about 1 s, and 2 to 4 s when it was black-holed, slow or on a hung disk. The aim was
a median under 0.5 s and nothing over 2 s, without elections on machines that are merely busy.

    cargo xtask stalls [ROUNDS]
    cargo xtask faults --stalls 7 --losses slow,black-holed --nodes 6

The benchmark had six ways to lose a leader, and now has five more: only its small messages get out, what it is sent comes 20 to 400 ms
late, it is cut off and let back in turn, its fsyncs take 0.5 s, or they hang.

## Where the second went, and what was done

**Waiting for the timeout: 0.65 to 1 s.** A shorter timeout for everybody would have been simplest, but a timeout that suits a healthy
leader deposes a busy one again and again. So each node [keeps](../crates/log/src/detector.rs) the longest gap that it has lately seen in each
peer's heartbeats. It gives up after three missed heartbeats, or after twice that gap, and so a leader that has hesitated for a third of a second gets the old
timeout. A leader's first long hesitation can still cost an election. That is the price, and it is paid at most about once in 15 to 30 s.

**Random waits: 0.1 to 0.4 s of that.** Raft spreads its followers' timeouts so that they do not split the vote. Now they all stand at once,
and for 0.2 s each refuses its pre-vote to a rival with a shorter log, or an equal log and a lower draw. The refusal is limited in time because
the greater one may not reach a majority.

**Callers waited for suspicion, at 0.6 to 0.8 s.** Suspecting sooner would end every call to a peer that hesitates, and redoing that work
is what turns a busy moment into an outage. Instead a peer is *late* once a ping has taken 120 ms. Calls to it go on, and their callers also ask the
group's other members to speak up when they lead, or if they can still reach the leader.

**A leader that is alive and of no use was never replaced.** We had rejected having it resign, since it cannot tell its own trouble from
everybody's. It still cannot, but its followers can. It [tells them](../crates/log/src/stall.rs) that it has stalled, and goes on leading. Those with prompt disks
give up on it until its next heartbeat, 0.1 s later at most. So the pre-vote, which was there already, is the test: the leader is replaced only if a majority without it
can talk to one another in that time. We had first sketched probes and offers between the followers, which would have done the same with three new messages.
A deposed leader helps to depose nobody for 3 s, so a write that is too large for any leader costs one election and not a series.

**A hung disk was given 5 s.** The catalog's leader cannot raise its ceiling without its own disk, so stamps stopped after one. A leader now hands over after
0.4 s, to a follower whose own writes have been taking under 0.15 s. If all disks are slow, nothing moves.

**A wrong guess:** that slow entries would be enough to catch a slow link. With 200 ms of delay, entries commit in time, and yet a write took 2 to 3.3 s, since it
crosses that link about ten times: two stamps, each behind another's, the request, the check for a majority and the entry. So a leader also times its heartbeats, and has stalled when
a majority is 100 ms away for 0.3 s. A node that is far away for good would then be handed its lead back and deposed every few seconds, so it is passed over for twice as long each time.

No promise rests on any of this. It only decides who asks for votes and when, and where a request that is safe to repeat is repeated.
