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

**A campaign could be spoiled by the leader that it was against.** A stalled leader still sends entries. One that reached a follower between its pre-vote and its vote made the candidate lose, and
everybody then waited a whole timeout, for up to 2 s in all. The log's simulation found that. A follower that has made way for a rival now ignores the old leader for a heartbeat.

**Scans stayed on a black-holed node for as long as it lasted**, in 5 of 28 losses. It answers pings, so it is never suspect. The other replicas had just waited for the lost leader's last write, and so counted as
late, and a late replica is not hedged to. That cause was found by reading. After 0.4 s of silence any other replica is now tried, and it has not recurred in 26 losses.

No promise rests on any of this. It only decides who asks for votes and when, and where a request that is safe to repeat is repeated.

## Figures

Each cluster ran with its clients on one four-core VM. *Before* is afdfa65, optimised, with 4 losses in each cell. *After* is about b362c61 in a build with assertions, with 6. Half of the losses are of the
catalog's leader. Each figure is the longest stall of writes or fresh reads on the other nodes, in seconds. The clients pause between calls, so 0.1 is no stall at all.

| the leader is | 3 nodes: before | after | 6 nodes: before | after |
| --- | --- | --- | --- | --- |
| killed | 0.80 | 0.87 | 0.72 | 0.53 |
| paused | 1.04 | 0.50 | 1.10 | 0.61 |
| cut off | 1.02 | 0.38 | 1.02 | 0.55 |
| unheard | 1.08 | 0.40 | 1.01 | 0.48 |
| deaf | 1.00 | 0.43 | 0.92 | 0.73 |
| cut off from one node | 1.00 | 0.73 | 0.84 | 0.43 |
| black-holed | 4.04 | 0.57 | 3.96 | 0.56 |
| slow | 3.24 | 1.23 | 3.15 | **2.01** |
| flapping | 1.01 | 0.86 | 1.26 | 1.07 |
| on a slow disk | 0.40 | 0.31 | 0.45 | 0.57 |
| on a hung disk | 2.07 | 0.35 | 1.96 | 0.49 |
| **the median of all losses** | 0.87 | **0.37** | 0.88 | **0.44** |
| losses over 2 s | 8 of 44 | 0 of 66 | 8 of 44 | 1 of 66 |

**One kind still misses.** In 14 more losses by a slow link, one stall took 2.17 s. Both misses were of the catalog's leader, and the one that we traced had about 70 ms of delay, which is too little to depose it. The test's proxy holds
a message for up to twice its delay, and a statement's stamps wait behind one another. A lower threshold would need a finer test than the 0.1 s between heartbeats, or leaders would keep changing between distant sites.

**Busy machines.** In three runs of a minute on 45 one-core VMs, about half busy and at first refusing panels, there was no election but each group's first. Saturated machines were not tried.

## Three older reports

- **The write of 60 s** was exactly the benchmark's own timeout, after a power cut of its gateway. The benchmark's connections had no keepalives, and now have. The power cut was not repeated to confirm that.
- **The stall of 26 s** cannot be traced, since its history was not kept. That figure included the faulted node's own clients, whose timeout is 15 s, in a run with pauses of 11 s. A later run's gaps of 18 to 23 s
  were shown to be such sums, so this is probably one too.
- **The refusals at 1,000 nodes** were not reproduced, for want of a quiet host. They were blamed on a thousand nodes suspecting and redialling one slow leader. Only a few proxies now ask it for stamps, but all still watch it for changes.

## A choked leader among slow followers, and resets

A leader that lost large packets was treated like one with a stalled disk: it gave way only to a follower whose disk had been prompt for 3 s. With one slow fsync every second or two, it kept its lead for as long as the fault lasted.
A slow disk is far better than a link that carries no write. So *choked* is now a condition of its own. Such a leader gives way to any follower that is not choked, is not handed the lead back, and says so when it reports a stall, which
lets a slow follower depose it. If all are choked, nothing moves.

A link that resets each large message went unnoticed twice over. A failed echo counted as no finding, and a caller complained only of a request that hung, while these ended at once. Two failures among twelve echoes now count, and so
do two broken attempts in a row. The test of that known issue passes.

Two stalls are left:

- **One packet in five lost.** Echoes could find that too. But one message in 600 then waits for 3 s, and a hand-over takes some fifteen, so no detector keeps every write under 2 s.
- **70 ms to the catalog's leader.** Lowering the limit to one tick would depose every leader of a cluster whose nodes are all 50 ms apart, every 3 s. It needs the followers' distances from one another, which nobody measures.
