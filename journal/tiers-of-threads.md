# Tiers of threads, and places for all queries

## The problem

On the whole fleet 17 to 23 threads were queued beside 12 idle cores, and a dear panel got about one core. In a burst the median turbine's panel waited 1.5 s, nearly all of it for a connection.
The *slices* below are on six cores of a busy host, where other machines stole up to a twentieth of the time. Each is one run.

## Who waits beside idle cores

We traced `sched_switch` and `sched_wakeup` three times for 2 s, on the whole fleet with 40 minutes of history (c3b6fcaa).

| | warming up | steady | a node lost |
| --- | ---: | ---: | ---: |
| idle cores | 3.8 | 6.7 | 2.1 |
| queued threads | 39 | 32 | 47 |
| cores that were idle **while** a thread was queued | 2.8 | 2.8 | 2.0 |
| scans' threads that were queued because they had been preempted or had yielded | 23 | 19 | 25 |

- The kernel leaves two or three cores idle beside queues. The rest of the idle time is between bursts, and only the averages put it beside the queued threads.
- A burst is any dear scan. It had at least ten threads on each of six nodes, at the priority of the cheapest. Their offers of the core could not go below that floor.
- That floor was also the ceiling while the host was busy. After a loss, [one node had all the cold panels](partners.md), and ten threads for them.

## Priorities

A temporary patch (0ad498da) lets root switch each turn's priority, and changes the setting every 2.3 s within one run. *Large* is 8 to 64 ms on a node, and *huge* is more. Small scans stay at niceness 6.
A backlog is carried into the next setting, which is the next row. The figures are the share of panels over 100 ms, and the mean wait in ms of those with under 2 ms of work, and with 20 to 200.

| large, huge | offers | a saturated slice: six nodes, 12,000 turbines, 500 a second | the whole fleet, with 18 of 32 cores busy |
| --- | --- | --- | --- |
| 6, 6, as built | yes | 17.3%; 38; 746 | 0.63%; 3.8; 36 |
| 6, 6 | no | 18.6%; 43; 678 | 1.05%; 4.3; 47 |
| 6, 16 | no | 9.2%; 20; 336 | 0.85%; 4.0; 49 |
| 9, 19 | no | **2.7%; 10; 192** | 1.06%; 3.9; 49 |
| 13, 13 | no | 4.6%; 12; 324 | 0.60%; 3.6; 34 |
| 9, `SCHED_IDLE` | no | 3.6%; 11; 212 | 0.76%; 3.7; 37 |
| 13, 13 | yes | 4.0%; 12; 438 | 0.71%; 3.7; 36 |

**On full cores, priorities cut every class's wait by three quarters. On a host with room they gain nothing that shows.** The whole fleet's differences follow no setting, and we take them for noise.

We chose 9 and 14, which was not among them. Sorting copies must be well below huge scans, and has 19. A scan at 19 would also get next to nothing beside other programs. `SCHED_IDLE` can starve a thread that holds a lock.

Each tier has its own threads, so no privilege is needed, and the offers are gone. Unlike the [three pools](who-gets-the-cores.md) of before, the tiers share one queue and one count of the cores, and none is ever held to a few threads.
A thread of a low priority may be preempted while it has the queue locked. So it stays with a task for up to 4 ms, and takes the lock once a turn and not twice. That was reasoned, and not timed.

## The shedder was blind

It counted only the dearer half of the work, with at least twelve places. In a burst half of the panels are new, and count as cheap while they wait to be planned. They filled the pools unseen.
After a loss it refused panels with about 13 under way on a node, whose share of the pools was 80.

Now all queries count against the places, which are about half of what such pools hold. Still only the dear are refused.

| considered | why not |
| --- | --- |
| Places by the number of open connections | Pools open them as needed, so that is the most ever used, and no limit. |
| Places by the usual rate, over minutes | It fits a burst, but a cluster that has just started has no usual rate, and would shed far too soon. |
| The client's queue, from how far a panel's window ends before now | Many panels use `now()`. |
| Places for 150 ms during the overload too | In the model a flood of equal panels then waited 108 ms. They now have 80. |

This is `burst` on a slice of three nodes, with 9,000 turbines, two pools, and 300 and then 900 panels a second, on seed 8104. The second run had the tiers too, with huge scans at 19, and places for 150 ms.

| | turbines' p50, ms | missed: turbines | sites | all | p95 of the wait for a connection, ms |
| --- | ---: | ---: | ---: | ---: | ---: |
| before | 170 | 8.5% | 5.6% | 10.4% | 1,301 |
| after | **28** | **1.7%** | 5.1% | 9.2% | **281** |

**The bar is still missed.** An overload is noticed after 2 s, by when the pools are full. To notice it sooner would refuse panels after each election. With one pool of 100 over six nodes it is never noticed: the twelve places are most of a node's share.
On such a slice, with the old shedder, nothing was refused and the median panel waited 4.7 s.

**So is the bar at three times the capacity.** The same slice went from 360 to 1,800 panels a second, with a guessed capacity of 600 (seed 8106). Goodput was 0.72 of that, and 37% of the turbines' panels and 46% of the sites' were refused, much as before.
A cached panel was answered in 9 ms in the node. But four in five dashboards are new there, and a new panel waited 81 ms to be planned and 60 more for its scan. Four fifths of the refusals came before planning, when a turbine's panel looks like any other.
Only cheaper planning, or a price before it, can mend that.

Two faults in the handling of stalls went too. Stalls that recurred each gave their backlog more time, so that nothing was ever shed. And the model told the shedder when a stall was, where a real node with a hung disk has a full queue and looked busy.

## On the whole fleet

This is c3b6fcaa, and then these changes together with others to the store and to writes. One run each, not in turns.
In `burst` the turbines' p50 went from 1,514 to 66 ms, but 24% of all panels were missed where 18% had been, and over 1% of the turbines'.
A loss with `PIN=5` was **worse**: 5.7% missed against 3.2%, and a turbine's p99 was 341 ms against 89. That run alone had 0.8 to 2.2 cores stolen, so it must be repeated. The shedder may be at fault too: it now leaves an overloaded node about 19 places for all its queries.

## The distance to the roofline

A panel of 100 ms of work could take 7 ms on the 14 cores that the whole fleet leaves idle, and those of 20 to 200 ms take 35 on average. We did not trace where the rest goes. By reading, a request plans two partitions on one thread before it widens,
a partition is divided only by its first price, and the nodes' totals are merged on one thread. A twin that has waited in `SingleFlight` also keeps its price, though its work is gone.
