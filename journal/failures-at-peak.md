# Failures under varied panels

## The problem

No failure had been run with varied panels since routing changed, and the driver could not restart nodes, lose a zone, change shifts or heat one site. It now can. Each row is one run on seed 48113, and no checked answer was wrong.
Only the first had the host's cores ahead of compilers, so the waits of the others say little.

| scenario | turbines, nodes, panels a second | missed | p99 in ms, steady and then |
| --- | --- | ---: | --- |
| `loss` | 40,000, 6, 600 | **7.5%** | 189, a time-out |
| `loss` | 2,500, 4, 200 | 0 | 128, 733 |
| `zone` | 1,200, 6, 60 | 0 | 37, 37 |
| `restart` | 1,200, 6, 60 | 0 | 39, 363 |
| `shift` | 1,200, 6, 60 | 0 | 64, 43 |
| `hot` | 1,250, 3, 100 | 0 | 149, 128 |
| `slow` | 1,250, 3, 100 | 0 | 79, 265 |
| `lag` | 1,250, 3, 100 | 0; 1 | 180, 602; 162, 2,496 |
| `lag`, at 39a38d2 | 1,250, 3, 100 | 0 | 87, 320 |

Another run of `lag` got a third of a core, and missed nearly everything even when healthy. `loss`, `restart`, `hot` and `lag` miss their bars.

## A lost node

The whole fleet, with five minutes of history and nodes that were not pinned, went from 14 to 23 cores. Over 1% was missed in each of the first four windows of 10 s. The rebuild began after 11 s and ended after 69. No write was refused, and the longest took 0.9 s.

The cost is the lost layout. One sensor of a partition is about 46 blocks in five minutes of `by_sensor`, and 625 in `by_region`, which has that many again for each flush that is not merged. A fleet's first sight costs eight times as much there, and twelve in `by_time`.
The router already takes the cheaper survivor, the newest segments are sorted first, and a node's finished buckets outlive the replicas. None of those was measured apart, and nothing new was built. The leads are:

- a second layout that has the sensor before the turbine;
- ending the 30 s for which a loss excuses slowness once the pools are full: panels waited up to 2.9 s for a connection, the turbines' too.

A rolling restart that waits only for `/ready` takes seconds, and so is a cold start of all caches.

## Leaders on bad links

**A leader 70 ms away now gives way.** A threshold of one tick had been rejected, since members at distant sites would depose one another. So such a leader only says that it is *far*, and a follower that then stands withdraws at its next tick. It wins
only if the others are nearer to it than a tick. At first it kept its place in the contest after withdrawing, and members that were all 70 ms apart had elections. This is tested in the log's simulation, and the stall itself was not measured again.

**A leader whose links lose one packet in five** was tried too (542bdb1). Heartbeats that come in a bunch after a gap were held up by the link, where a leader that hesitates sends none. A follower that had seen that gave up after three ticks, and supported any rival.

| | before | with it |
| --- | --- | --- |
| simulation, 100 seeds: until the leader knows that it is replaced, median and most | 1.8 s, 8.3 s | 0.9 s, 2.0 s |
| real processes: faults of 20 that stalled a write for over 2 s | 9, with an older program | 2; 4 on a busier host |

It was taken out. The stall remained, and links that are only starved of processors look the same, so it risks elections under load. We did not trace what was left.
