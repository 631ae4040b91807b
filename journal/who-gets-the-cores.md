# Who gets the cores

[One scheduler](one-scheduler.md) has since replaced the tiers of scans.

## The problem

With the whole fleet on 32 saturated cores, a turbine's panel of 2 ms had a p50 of 52 to 74 ms and a p99 of 1.2 to 2.4 s. Writes had a p50 of 50 to 60 ms and a p99 of about 200.

Each thread's `schedstat` showed where the time went. In a cold start on six cores, the threads of the log, of stamps and of intake each waited 10 to 13 times as long as they ran, just as the query threads did. They had the same
priority, and a write is a dozen steps on such threads. The lower tiers of scans outweighed them by number: every node ran each tier on all its threads, however few cores those got.

The p99 of seconds had another cause, which we infer from the rule and its model: the clients' pools were full. A middling panel had places for a mean wait of up to 500 ms, where the pools are full at 333. And an overload ended after one calm second, and then took several to be noticed again.

## Priorities and time slices

These were set from outside, on a running cluster of three nodes on six saturated cores, for 4 s each. The program was 39a38d2.

| niceness of query, bulk and dear threads | slices of 0.4 ms for writes and 1 ms for queries; scans as `SCHED_BATCH` | a write in the node, mean ms | a query's stamp |
| --- | --- | ---: | ---: |
| 0, 2, 8 (three times) | no | 5.3, 6.3, 6.3 | 2.9, 3.3, 3.4 |
| 0, 2, 8 (twice) | yes | 4.4, 4.2 | 1.7, 2.3 |
| 0, 6, 12 | yes | 4.0 | 2.3 |
| 0, 2, and `SCHED_IDLE` | yes | 4.1 | 2.0 |
| 5, 9, 14 | no | 3.4 | 3.0 |
| 5, 9, 14 | yes | 2.6 | 2.0 |
| at half the load | either | 1.8 to 2.4 | 0.5 to 0.9 |

We took 3, 7 and 12, with slices. Each step down also yields to other programs in the same cgroup, and raising the writes instead would need a privilege. `SCHED_IDLE` gained nothing, and can starve a thread that holds a lock.

## Fewer threads

A tier now uses about twice the threads that it gets cores for, which it measures as its turns' processor time over their time by the clock. Dividing the threads in `trefoil up` would have helped only that command, and left cores idle when one node is hot.

**Two wrong guesses.** We expected niceness 7 against 12 to share the cores three to one. On the whole fleet it was 4.6 cores to 3.4, while scans of 10 ms queued for half a second. So while cheap scans queue, the dearer tiers keep one thread.
On 24 partitions and six cores, one run each, that answered 228 panels a second in the first 10 s of a cold start against 191. Afterwards the p99 was 119 ms against 128, which is within the noise.

We also took lost time for a want of cores. A run of `mixed` on a quiet host then refused 5.9% with 23 of 32 cores busy. We did not trace that, but locks, disks and a hypervisor stretch a turn too. So both limits now hold only while `/proc/stat` shows under a tenth of the node's cores idle.

## Together

Three nodes on six cores, 5,000 turbines and 900 panels a second, of which a third were refused. One run each:

| | writes' p50 | p99 | turbines' p50 |
| --- | ---: | ---: | ---: |
| bf39f63 | 22.7 | 112 | 63 |
| priorities, fewer threads, and places for at most 225 ms that last until 4 s are calm (d0e001a) | 9.3 | 40 | 41 |

The whole fleet ran twice, pinned to 22 cores so that it stayed saturated, with ten minutes of history and seed 90217. Its data was on tmpfs. The first row is from a slower host with a disk, so it shows the problem and is no fair baseline.

| waits in ms | missed | turbines' p50, p99 | sites' | writes' |
| --- | ---: | --- | --- | --- |
| 6bcc8bb, 32 cores, the middle one of three runs | 4.1% | 74, 2,432 | 85, 2,538 | 58, 209 |
| 9558a23, 22 cores | 2.9% | 12, 105 | 13, 395 | 8.9, 27 |
| b0e87da, 22 cores | 0.4% | 12, 93 | 13, 202 | 9.2, 40 |

The last has all of this page, the further places that were not kept, and a cheaper engine too. It refused nothing: its misses were time-outs. Why its writes' p99 rose is not traced.

At half the load the same writes have a p50 of 8 ms, so little is left to gain in the median. A turbine's p99 is mostly first sights, which are planned at the priority of queued scans.

In the shedder's model, the longer calm and the bound of 225 ms together took the cheap panels that are late from 1.8% to none, and from 1.6% to 0.9%. Three more changes were not measured apart: a scan that is short of threads ends its
partitions one after another, so that a time-out leaves some cached; a merge's wait for a core counts as its rest; and a lost node excuses no overload once clients give up.

## What did not help

**Waiting for an idle worker instead of starting one,** on a saturated node (9558a23). At three times a capacity of 400, goodput was 0.68 with it and 0.67 without.

**More places while under 1% is refused.** After its cold start, a slice refused four of the fleet's panels in 15 s on two thirds of its cores, and we suspect the longer calm. But with places for 200 ms then,
the model's late cheap panels went from 0.9% to 2.5%, so this was not kept.

## Slow is not hung

On a host with far too few cores, one flush outlasted the 10 s for which a write is held, and one step of applying the 25 s for which a verdict is awaited. Longer limits would only move that, and delay the refusal when a disk hangs.
So when either runs out, the node looks at the state of the thread that has the job, and waits on if it runs or waits for a core. We knew the two failures from logs, and could not bring them about.

## What is left

- **Three times the capacity.** Half of the turbines' panels were refused in that slice, and connections were waited for up to 3 s until the overload had been noticed. Four in five panels are new there, and planning one takes about 10 ms whatever it will read. Only cheaper planning, or a price before it, can mend that.
- **A lost node at saturation.** On those 22 cores 12% were missed for the two minutes of the rebuild: 0.2% of the turbines' panels, 0.8% of the sites', and 63% of the fleet's. Writes kept a p99 of 30 ms, but one took 2.8 s. We infer that a killed process closes its sockets only once its last thread, which has the lowest priority, has freed its memory.
  A rebuild takes about 50 ns a row, or 95 CPU-seconds there, and got one core. So a live partition is now sorted at the priority of queries, which was not measured on the whole fleet.
- On 24 small machines, a lost node's scans all went to two survivors while half the cluster idled, and a machine that had lost half its cores kept its scans. Neither was worked on.
