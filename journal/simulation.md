# Simulating whole nodes

## The problem

The log had a seeded simulation, but the rules that make a snapshot right live above it: the catalog's
leader and its successors, the task that stamps writes and places fences, seals, and cuts. They are async
code on tokio. The fault test reaches them, but only about once a second, and never twice in the same way.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| A model | It tests the model. Both outages below were in code that no model would have had. |
| State machines without I/O, as the log has | The rules are mostly about the *order* of awaits, so each file would be rewritten, and what ties them together would stay untested. |
| tokio's paused clock, or turmoil | `std`'s `Instant`, `rand` and the order of a `HashMap` would each need discipline for ever, and seeding `select!` needs an unstable build of tokio, and so of all that depends on it. |
| **The node's own code, with the clock and entropy replaced below `std`** | It needs two `unsafe` functions in the test program, Linux, and a process for each seed. |

The test program defines `clock_gettime` and `getrandom`. Each node has a single-threaded runtime, and the
world steps each in turn, a millisecond at a time. A crash drops the runtime. The server has two hooks, both
only in tests: one where a call leaves the node, and one where a job leaves the async threads. The log runs
its real driver on a disk in memory, and stores use real files.

It was deterministic at the first attempt. Within the hour, queries stopped fencing, stamps gained witnesses
and the transport was replaced, and of the simulation only the client's calls had to follow. A seed is 15
simulated seconds and a recovery, and took about 0.3 CPU-seconds on a shared machine.

One thing did break replay. Each reading of the clock advances it by a nanosecond, so that instants order
all events, and the log's own timestamps were readings: a seed failed with `RUST_LOG=info` and passed with
`debug`. The test of replay now runs each seed once with the log and once without.

## What it found

No wrong answer and no lost write. But three ways for a cluster to stay down for good, with one disk lost:

| faults | what happened | fix |
| --- | --- | --- |
| A drain, a wipe and a reboot | The rebooted voter was leaving, and so was not told of the emptied disk. It waited to hear from it. | 7b2911e |
| A power cut just after a wiped voter was admitted | The others had been told, but only in memory, and had not yet saved a catalog with the new node. The new node now keeps telling them. With the cut aimed at that moment, 10 of 100 seeds failed without this, and none with it. | 9531c02 |
| A move, and then a wipe of the partition's leader | The member that had just been dropped named the old leader for ever, and after that one it was the dropped member's turn again. The partition had a new leader, and nobody asked it: not even the steward, who would have removed the dropped member. The seed recovered as soon as the fix was switched on, 25 s into the outage. | ad53ae8 |

And one limit, which stays. A silent voter that is being replaced is demoted before its successor is promoted.
If one of the other two loses its disk in between, the group waits for an operator, even though the silent node
has come back. That is a second loss before the first is repaired, and the simulation first took it for a failure.
It now excuses just that case, which came about once in 3,000 seeds. (The limit has [since](losing-a-node.md) been removed, and so has the excuse.)

The simulation was itself wrong once more: the end of a storm could cut a SIGTERM short, and leave a node
refusing to lead for ever. Faults now run their course.

## Can it fail?

Each rule was dropped in turn, in a scratch copy of the server of ad53ae8. The first figure is from the 60 seeds
that CI runs. Where that was none, 500 were run.

| dropped rule | seeds that failed | mostly as |
| --- | --- | --- |
| **Stamps** | | |
| The leader confirms its lead, for a request without witnesses | 1 of 60 | stamps went back |
| The asker needs witnesses | 8 of 500 | stamps went back |
| A witness must have seen no later term | 1 of 60 | stamps went back |
| A voter in doubt is no witness | **0 of 500** | |
| Nobody shares a request that has left | 29 of 60 | stamps went back |
| A new leader starts above the ceiling | 6 of 60 | stamps went back |
| It first applies all earlier terms, to learn that ceiling | **0 of 500** | |
| Stamps stay below a committed ceiling | 4 of 500 | stamps went back |
| A deposed leader does not use its successor's ceiling | **0 of 500** | |
| No stamp follows a change whose fate is unknown | 1 of 500 | two answers |
| No stamp follows a change until that is applied | 20 of 60 | a missed write |
| A stamp comes with its catalog | 13 of 60 | a write vanished |
| Time is a majority's | 2 of 60 | one wild clock moved the time |
| **Writes** | | |
| A write is stamped after it reaches the leader | 57 of 60 | a fence too low |
| Writes are appended in stamp order | 59 of 60 | a replica refused its log |
| A stamp stays in its term | 4 of 60 | a replica refused its log |
| A write is acknowledged only once committed (and not after 0.1 s) | 11 of 60 | a missed write |
| A retry is recognised | 29 of 60 | a correction undone |
| An unknown outcome is not a refusal | 11 of 60 | a refused write visible |
| **Queries** | | |
| A fence waits for writes that are being stamped | 7 of 60 | two answers |
| A fence is the last index, and not the commit index | 50 of 60 | a fence too low |
| A fence is confirmed by a majority | 16 of 500 | a missed write |
| A replica waits for the fence | 54 of 60 | a missed write |
| Only a *later* term passes a fence early | 54 of 60 | a missed write |
| A replica waits for the last write | 59 of 60 | a missed write |
| A new leader's ledger starts at the ceiling | 18 of 60 | a missed write |
| The ledger has the last stamp of a batch, and not the first | **0 of 500** | |
| A replica's own fence is good only up to a stamp | 58 of 60 | a missed write |
| That stamp is noted before the fence is placed | 2 of 500 | two answers |
| **Sealing** | | |
| A sealed partition takes no write | 57 of 60 | a fence too low |
| Nor does one that is closing | 29 of 60 | a fence too low |
| The seal's fence is placed after the closing | 12 of 60 | a fence too low |
| A delayed seal lands only in its own epoch | 1 of 60 | a fence too low |
| A write is stamped above the reopening | **0 of 500** | |
| The seal's fence is committed first | **0 of 60** | |
| **Older snapshots** | | |
| A pinned stamp must have been issued | 45 of 60 | a write vanished |
| A cut's fences serve no later stamp | 58 of 60 | a fence too low |
| A cut has its stamp before its fences | 53 of 60 | a fence too low |

So it catches 32 of 38, and CI's seeds alone catch 27: run thousands after changing any of these rules. Of the
six that it misses, an uncommitted fence costs only availability, which is not checked during a storm. The other
five need a coincidence that these storms do not arrange, such as two nodes reopening one partition at once.
Each of the five now has a directed test instead (in `catalog/oracle/tests.rs`, `witness.rs`, `ledger.rs` and `seal.rs`). With all five rules
dropped, each of those tests failed. The three about the leader's term run its real code on a real log of one voter, and decide by hand what it has applied.
The horizon was not tried, since no run is long enough to reach it but by a wild clock.

The first storms, of crashes, pauses and cuts, missed many more. What each addition bought:

| addition | then caught |
| --- | --- |
| A leader whose timers stand still while the others' race, and that only some can call. Otherwise it steps down by itself before it has a successor, or everybody goes on asking it. | unconfirmed stamps and fences |
| Disks that hang while the clocks leap ahead, and then a power cut that puts them back | stamps above the ceiling |
| Holding each fence against every state that any replica was seen in (`laggards.rs`). A low seal shows only on a replica that has stopped just past it, and starving replicas of entries did not bring that about in 200 seeds. | a seal in another epoch |

```sh
TREFOIL_SEEDS=0..3000 cargo test --release -p trefoil-node promises -- --nocapture
```

On the server of 9c6c88a all those seeds passed, in 155 s on eight shared cores. They saved 386,934 writes through
11,908 changes of the catalog's leader, 45,764 of partitions' leaders, 80,789 reopenings, 7,122 moves, 788 wipes and
8,438 crashes that lost an unsynced write.

## Errors that pass

In storms of one more kind, [calls on files](../crates/node/src/simulation/failing_calls.rs) fail for a while with `EMFILE` or `ENOSPC`. The log has no
files here, and no fsync fails. They found [one bug](bugs/disks/full-disk-hid-a-replicas-files.md). Every storm but those of recoveries must now also end
with `status` saying that a node can be lost.

After that, 1,701 new seeds of the plain storms, 1,701 of the operator's and 1,700 of these all passed. They were counted from 100,000 and from 200,000.

## A long run on 9cf3e85

From seed 200,000, these ran 6,500 seeds each: the plain storms and the recoveries. The operator's storms and the errors that pass ran 6,000 each. The aim of 10,000 was not reached. Three seeds failed.
Seed 201110 of the operator's was [a bug](bugs/cluster/safe-while-a-join-was-on-its-way.md). Seeds 202002 and 204640 of the recoveries were [errors of their checks](bugs/backups/restore-loses-rows-that-copies-hold.md), and tracing the second
led to [another bug](bugs/recovery/write-succeeded-across-a-recovery.md).

## New seeds after the survey, the chain and demotion

On aff1c63, seeds 910000 to 919999 passed in each of the log's seven storms that take a range. Each of the node's nine ran 250 seeds from 810000, and four
of them 500. At one to two CPU-seconds a seed, 10,000 of each have not been run. Two seeds failed:

- **810402**, in three storms. Node 3 was demoted, and 60 ms later node 1 was wiped, so the catalog had lost one of its two voters. That is
  [the price of demotion](overdue-voters.md), and needs `trefoil recover --lost`, which the simulated operator did not bring about.
- **810124**, of writes in parts across recoveries. A snapshot's id was lower after a second forced recovery than before it.

Both were errors of the simulation, and both pass on aff1c63 with no change but to it.

In 810402 the survivor had the demotion in its log, and only the emptied disk had known that it committed. The operator looked for groups of two voters, and this one
still showed three. It now looks at the next voters too. No write is lost, and the checker still allows none.

In 810124 no stamp fell. All three machines were rebooted at 23 s, which made the ids leap by 8.3 years. At 54 s one machine was lost, and the other two got copies from before
that reboot. The recovery leapt by 2.0 years from what they knew. [docs/clocks.md](../docs/clocks.md#snapshots-after-a-power-cut) excepts this, and the earlier snapshots were refused as promised. The checker
excused a fall only between epochs of which neither follows the other, and forgot that ids also leap within an epoch. It now also excuses those ids, and only those, that came after a leap which is
later than every disk at a disaster. Could the ids be made to rise all the same? Only by the clocks, since the disks know nothing. A leap must be random over some 30 years to tell sibling restores apart, and a `bigint` holds
under 5,000 of those, so they cannot also be ordered by the time.
