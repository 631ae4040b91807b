# Stalls after losing a leader

[Later work](failover.md) shortened most of what is left here.

## The problem

After a leader is lost, writes and fresh queries must resume within 2 s. The fault test reported stalls, but it
hits nodes at random and seldom the same way twice. It had left four long ones
[unexplained](fault-tests.md).

    cargo xtask stalls [ROUNDS]

kills, pauses and cuts off the catalog's leader and a busy partition's, for 3 s each time, under the fault test's
load, on three nodes and on six. *Unheard* and *deaf* are the two one-way cuts. For each loss it takes the longest time
between two successes of any writer or fresh reader on another node, until 1.5 s after the node is back. The history
is checked as in any other run. A round takes a minute on each cluster.

## Figures

Seconds, writes or reads, whichever was worse; six losses in each cell. The machine was shared, with a load
average of 35 to 115 on 32 cores. *Before* is 8340a9a, with its data on a shared disk. *After* is bf95129, and has its data in memory,
so its fsyncs are free: see "A slow disk" below.

| leader | 3 nodes, before: median, most | after | 6 nodes, before | after |
| --- | --- | --- | --- | --- |
| killed | 1.0, 1.1 | 1.1, 1.1 | 1.0, 1.1 | 0.9, 1.1 |
| paused | 1.3, 2.0 | 1.0, 1.2 | 1.5, 3.2 | 1.0, 1.2 |
| cut off | 1.3, 1.4 | 0.9, 1.1 | 1.3, 1.6 | 1.0, 1.2 |
| unheard | 1.2, 3.1 | 1.0, 1.1 | 1.3, 1.6 | 1.2, 1.7 |
| deaf | 2.4, 2.5 | 0.9, 1.4 | 2.5, 3.5 | 1.0, 1.7 |
| cut off from one | 1.4, 1.5 | 0.8, 1.3 | 1.4, 1.5 | 0.9, 1.2 |

Those are among the best of the runs, and two of the figures before are too high: see "Wrong guesses". Here is every
run since the first fixes, each of 36 losses:

| server has causes | nodes | data | load average | median | most | over 2 s |
| --- | --- | --- | --- | --- | --- | --- |
| 1, 2, 4 fixed | 3 | shared disk | about 50 | 1.0 | 1.5 | 0 |
| 1 to 4 | 6 | shared disk | 75 to 130 | 1.1 | 3.5 | 6 |
| 1 to 5 | 6 | memory | 60 to 115 | 1.0 | 2.2 | 1 |
| 1 to 5, at bf95129 (*after*) | 3 | memory | about 110 | 1.0 | 1.4 | 0 |
| the same | 6 | memory | about 110 | 1.0 | 1.7 | 0 |
| all | 3 | memory | up to 165 | 1.2 | 6.0 | 6 |
| all | 6 | memory | up to 165 | 1.1 | 2.6 | 2 |
| all, at c4f698b | 3 | memory | 120 to 215 | 2.2 | 4.3 | 21 |
| all, at 8bf3a24 | 3 | shared disk | 47 to 104 | 1.0 | 1.4 | 0 |
| the same, beside it | 6 | shared disk | 47 to 104 | 1.0 | 1.9 | 0 |

**A starved machine does not keep the 2 s.** In the last of these a plain write took 85 to 170 ms with no fault at all, and
a run on six nodes beside it was stopped unfinished, with stalls of up to 5.3 s. To tell load from a regression, three servers then ran one round
side by side, at a load average of 165: bf95129 had a median of 1.3 s and a most of 2.3, and the two later ones 1.1 and just under 2.0.
The benchmark has yet to be run on a quiet machine.

In the run with 6.0 s, a plain write's median rose from 12 ms to over 100 ms as the machine filled. Its 6.0 s
is a stall of at least 2.2 s that ran into the next loss, which was of that client's own node.

## Causes

1. **A deaf leader: 2.4 s, every time.** It goes on sending heartbeats. raft-rs looks for a quorum once in each
   timeout, so it can take two to step down, and only then do the followers begin theirs. Now it steps down after
   one, and tells them. A deaf node also dials again and again, and each call cleared it of suspicion; now only the answer to
   a ping does. (1b9b7f0)
2. **Suspicion came after the election.** A call to a frozen leader was given up after 1.0 to 1.2 s, while its
   successor had been there since 0.7 s. A peer is now suspect after 0.6 s, the least that would depose it. The election's
   timeout is unchanged. (1b9b7f0)
3. **Split votes: 3.1 s.** With one of three voters gone, the other two draw from eight timeouts, and nodes that
   were started together tick together. Each split cost another whole timeout, and the catalog had two in a row. Now the
   greater of two rivals stands again in 0.1 to 0.2 s. (6a7a6d7)
4. **A scan waited on a node that was already suspect.** While a dead leader's last entry is uncommitted, both
   survivors are behind, and were passed over in turn. That left the frozen node at the head of the list, and a request
   gave up only on a *new* suspicion. This fits the pause of seed 113, which stalled the others for its whole 4.7 s. That same pause
   now costs 0.9 s. (1b9b7f0)
5. **A scan waited 3 s for a replica that was cut off from its leader**, if the other two had also been slow for 0.3 s. Each
   could be passed over only once. Now they take turns, with growing patience. Three such waits would make the 9.7 s of
   seed 123, but that is a guess: it never recurred. (8d16107)
6. **Two detections in a row: 1.7 s.** Since d0504e4 a peer was pinged promptly only while it owed a reply. A node
   whose requests were all stuck elsewhere began to doubt the lost one only when they came free. Now a peer whose replies
   have just ceased is pinged too.

Two outages turned up on the way:

- **A wipe and a reboot during a drain stopped the catalog for good**, in seed 35 of the nodes' simulation. The news that
  a disk was emptied went to the voters, but not to one that was leaving and still had to vote. (7b2911e)
- **Six nodes that restarted at once never found each other again** (fault seed 113 at bf95129; seed 203 on three
  nodes, running beside it, too). The test's proxy read the kernel's list of sockets for each connection, and on that
  machine fell over a second behind. Every ping then timed out, hung up, and dialled again, which kept it behind: the load
  average reached 1,700. The proxy was slow, but a slow network must not be a permanent one. Each ping in a row that
  times out now waits twice as long, up to 8 s. The proxy's callers also share each look.
  With the back-off alone, and the old proxy, both seeds then passed, though on a machine that was less busy (70 to 90).

## What is left

- **A slow disk.** An election is three fsyncs in a row. On six nodes, with the shared disk and a load average of up to 130,
  6 of 36 losses still took 2.0 to 3.5 s. In the one whose logs show it best, 1.5 s passed between winning the vote and
  committing. One was cause 5.
- **A new leader that is of no use for a second or two**, seen twice. Both times it had been restarted shortly before, and so may
  have had to dial its followers' lane for entries first, through the slow proxy. That is not proved. Dialling it early would test it.
- **Full disks.** The 16 s was no stall of the server's: writes are refused for as long as the disks are full, and the test, which must fill
  three of them, can be slow to end the fault. The 5.5 s for reads is real. A full follower takes no entries, so if it lacks one and the third
  replica is away or being rebuilt, the end of the leader's log cannot commit, and fresh reads of that partition wait for room.
- **Power cuts.** The gaps of 15.0 to 15.2 s equal the clients' timeout. A dead machine closes nothing, and a client
  that only waits sends nothing that would draw a reset. No server can cure that, and the client's keepalive can. It was
  not tried on separate machines. The other direction was ours: a node kept a dead caller's connection for ever, and now probes it.
- **A lossy link.** A node that answers some pings and loses a quarter of its connections is never suspect for long, and
  has stalled others' writes for as long as that lasted. The benchmark has no such fault.

## Wrong guesses

- The benchmark's first figures had stalls of 3.2 and 3.5 s that were its own. The next loss began at once, and a call
  that had started just before it, on its victim, was charged to the loss before. (7be3c56)
- The first resignation did nothing. The leader's last heartbeat, of the same tick, left after it and reinstated it. The simulation
  caught that, and real processes had not.
- Elections 1.9 s into a stall looked like its cause. They were the leads going back to the previous victim.

## A killed leader need not be timed out

A process that dies closes its connections, and its followers still waited 0.6 to 1.0 s to be sure. Now, when a peer's connection for heartbeats ends and a ping fails,
its followers act as if it had resigned, and stand within 0.2 s (ccf8218). No promise rests on that: nothing uses a lease, a pre-vote still needs a majority, and a
leader that lives undoes it with its next heartbeat. Two stories in the log's simulation try the true word and the false one. The first found a bug before any process did:
a word that came in the same round as a tick reached no group.

The two versions ran side by side, on eight cores that others were using too, with data in memory:

| seconds | 35fe557 | c7685ca |
| --- | --- | --- |
| the longest read when the catalog's leader is killed: three clients, one kill | 0.78 | 0.18 to 0.23 |
| `kill`, seven times: median for writes, and for reads | 1.01, 1.06 | 0.74, 0.48 |
| `black-hole`, seven times: the same | 2.41, 2.27 | 1.74, 1.67 |
| `black-hole`s over 2 s | 6 | 1 |
| the worst of either, when the machine was swamped | 15.6 | 4.7 |

    trefoil-faults --faults kill,black-hole --duration 80s --bulk-rows 500

The fault test's `black-hole` is 1 to 2 s of stuck entries and then a kill, so this shortens only its end. On an hour of `shard`, `loss` had a longest panel of 126 ms and a
longest write of 647 ms (021ce38). We did not find out where that write's time went.

Not shortened:

- **A machine that loses power** closes nothing. Queries wait for the election if it led the catalog, or if it had stamped a write and not logged it. Only a
  later term proves that such a write will never commit. Other panels [go round it](router.md#a-node-that-is-slow-or-silent) in tens of milliseconds.
- **A leader whose entries are stuck while its heartbeats pass** leads for as long as that lasts. It could resign when nothing commits, but it cannot tell that from followers with slow
  disks, and elections would then come just when a cluster is busiest.
- **`slow` and `flap`** are as they were. Side by side, reads stalled for 1.1 and 1.4 s before and 1.6 and 1.9 s after under `slow`, and for 2.0 and 2.1 s under the one `flap` that no
  outage ran into. Other runs of `slow` still reached 3.1 and 3.6 s. A leader on a slow link is never replaced, and a write crosses that link several times.
