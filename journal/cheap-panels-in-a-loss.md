# Cheap panels in a loss

## The problem

On the whole fleet a turbine's p99 in a loss had risen from 63 ms to over 100, and panels were refused beside six idle cores.

The *slice* below is six nodes with 2.5 GiB each and the driver, on eight cores: 10,000 turbines in 16 partitions of full size, six minutes of history, varied panels in two pools, and 2 studies a second.
**The host's other cores were full, and the slice's speed moved by a third between runs.** Each figure is one run, and no checked answer was wrong. A temporary patch traced each panel, scan, route and tick of the shedder.

## Where they wait

This is the start of the work, at 600 panels a second, which was already too many (seed 501). Cores are those that run, and after the stroke those that wait for one.

| seconds after the loss | missed a second | a turbine's p50, ms | small scans | larger scans | donors' flushes | sorting |
| --- | ---: | ---: | --- | --- | --- | --- |
| 1 to 10: stand-ins fill their tiles | 1 to 80 | 15 to 70 | 2.6 / 13 | 0.9 / 4 | | |
| 11 to 14: donors flush | 22 to 98 | 37 to 90 | 1.8 / 16 | 0.2 / 4 | 1.4 / 2 | 0.2 / 1 |
| 17 to 19: copies are sorted | 88 to 200 | 94 to 246 | 2.0 / 18 | 0.1 / 1 | 0.3 / 1 | 1.1 / 3 |

- **The rebuild hurts more than the cold tiles.** Each panel fills one stand-in's tiles in the first 10 s, and those of the new replica once it is sorted. Together the moves were about as many as the partitions lost, so nothing moves back and forth.
- **The lowest priority got the best service.** A sorting thread ran for a quarter of the time that it wanted to, and a small scan's for a tenth, at eighteen times the weight.
  We infer that with no core idle the kernel wakes short tasks beside one another, and does not move them in time to the core that a long job has to itself.
- **A cheap panel waits for a scan's thread and its core, and for little else.** A cached one of under 2 ms took 44 ms on average: 3.5 for its stamp, under 1 for planning and routing, and 40 for its scans. A new one also waited 72 ms to be planned.
  Locks were not the cause. In 3 s of a rebuild, fewer than 0.2 threads were blocked on any, mostly the allocator's, though once for 100 ms.
- **The shedder kept its own overload going.** It refused 37 panels in a second with 1.7 cores idle and 14 queries on a node, whose share of the pools was 40. An overloaded node had only the places for 80 ms, and each refusal prolonged the overload.
- The first second after a loss is an election, in which a turbine's panel waits 0.3 to 0.9 s. That is over 1% of a stage of 25 s, and under 1% of one of 40 s. So a shorter rebuild can by itself raise the stage's p99. We did not separate that on the whole fleet.

## Sorting in spare time

A panel's scan that has waited for longer than it worked, and for over 2 ms, marks its node's cores as wanted for 10 ms. The sort looks at that between blocks, where it holds no lock that a query or a write needs, and sleeps.
It sleeps at most seven times as long as it has worked, so it always ends. Fetching and checking a copy never sleep, so the third copy comes no later.

| 450 panels a second, seed 505; nothing was refused in either | before | with it |
| --- | --- | --- |
| a turbine's p97 from 12 to 16 s after the loss, and from 16 to 20, ms | 93, 75 | **49, 39** |
| a region's p90 then | 77, 95 | 60, 42 |
| over the whole loss, p99 of turbines; sites; regions; models; the fleet | 84; 86; 200; 241; 446 | 49; 97; 228; 301; 247 |
| rebuilt after, s | 21.6 | 22.6 |

That is one pair, and its second run had the changes to the shedder too, which never acted in the loss. **It shows a gain while copies are sorted, and none beyond the noise over the whole loss.**

## On the whole fleet

One run each, on seed 81201 and a quiet host. The last row had sorting in spare time, prices by scope and the lending of packed rows below, but the old places. **What landed lacks the lending, and was not in this comparison.**

| | panels missed in the loss | their p99, ms | a turbine's | rebuilt after, s | cores: flushes; sorting; other background work |
| --- | ---: | ---: | ---: | ---: | --- |
| d6f3834d | 238 | 2,718 | 122 | 23 | 1.4; 2.3; 1.2 |
| with cheaper refreshes, and none of this page | 3 | 1,251 | 87 | | |
| with those three changes | 0 | 1,246 | 69 | 28 | 0; 0.85; 2.6 |

The second row shows how far two runs can differ. So the lending may yet win there, where it left no flush ahead of the scans. That run also made two more replicas at 52 s, which we did not trace.

## What lost

| tried | what happened |
| --- | --- |
| **Lending packed rows as they are** (891f016f), which spares the donor its flush and the copy its sort | The new replica's node had no memory for them, and wrote them to segments at once, at the priority of flushes. A copy with nothing to sort is also audited. In two runs those took 2 to 2.5 cores for 10 s, and the rebuild ended after 26 and 28 s, where others took 22 to 24. It would need room for those rows, and both jobs in spare time. |
| Sorting as `SCHED_IDLE` | It took 0.2 to 0.4 cores while they were full, as wanted. But a thread that is preempted in the allocator or in a commit could hold its lock for seconds. That was reasoned, and not seen. |
| Lower priorities for large scans, huge ones and merges: 12, 16, 16; 9, 14, 16; and 13, 13, 16 | They took turns with 9, 14, 10 every 2 s. A turbine's p90 was 54, 50 and 70 ms, against 49. |
| The same 32 places whether overloaded or not | In the model, cheap panels that wait for something else then pushed out the dear ones, the processors idled, and the overload kept ending. [Places that shrink with the share that is refused](prices-before-planning.md) were taken out too. |

## Lending packed rows, again

The lending lost above on nodes of 2.5 GiB, which had no room for the rows. It is back, with three bounds:

- A donor lends them only if they take at most a sixteenth of its `buffers` share, since a node makes four copies at once. A small node flushes as before.
- It first checks its packs' checksums. If one is damaged it flushes from memory, so a sound copy does not depend on a file that nobody has read.
- A copy keeps its turn while its node has so many packed rows that packing is closed, and settles its own meanwhile.

These are six nodes of 8 GiB on four cores, with 3,750 turbines in six partitions, 12 minutes of history and 300 varied panels a second. One program ran both ways, once each, on seed 4411. No answer was wrong, and no panel was missed.

| | donors' flushes, CPU-seconds | sorting | from the rebuild's start to its end, s | p99 before and in the loss, ms |
| --- | ---: | ---: | ---: | --- |
| flushing | 2.3 | 6.1 | 5.1 | 38, 54 |
| lending | 0.1 | 2.8 | 3.1 | 37, **89** |

The lent rows are still settled, once and in their own order, when their time comes. **The second run's tail is worse, and says little:** a round of settling fell in its loss, with 8 CPU-seconds, and none in the first's.
It was not run on the whole fleet again, whose nodes of 8 GiB have little room for more packed rows.

## The sort's rests

We took the stand-ins for far dearer than the sort, and meant to shorten its rests. On that slice with 25 minutes and 560 panels a second, scans took 0.85 cores before the loss, 1.3 to 1.5 for the 10 s in which the stand-ins filled their tiles, and 0.88 while the
copies were sorted. So the price is paid before any sort can begin, and a quicker one would only take cores from panels. The run with rests of twice the work was spoilt by other load on the host. **The rests are as they were, and an hour on a full host still takes minutes.**

## What is left

- Settling spells and merging keep cores to themselves as the sort did. [Settling in spare time](a-live-row.md#what-lost) gained nothing that shows.
- [The distance to the roofline](partners.md#the-distance-to-the-roofline).
