# The router

Prices have since replaced blocks and history here, in routing and in admission: see [prices.md](prices.md).

## The problem

Only a replica knows what a filter costs it, since that depends on the orders that its segments really have
and on how tags correlate. The choice matters. Blocks estimated for three panels, on 83M rows (the set-up is
in [query-leaf.md](query-leaf.md); the commands are `EXPLAIN` of the panels in docs/benchmark.md):

| panel | by_time | by_region | by_sensor |
| --- | --- | --- | --- |
| turbines reporting in the last 5 s | **49** | 128 | 664 |
| region and model, 10 minutes | 241 | **55** | 364 |
| sensor and model, top ten | 12,901 | 2,270 | **87** |

Reasoning from the layouts' columns alone would miss some. No layout starts with the site, and for a site's
last minute we expected `by_time (time, site)`. The replicas chose `by_region`, since a site lies in one region.

## Asking, or remembering

Asking is one call to each node that holds a replica. At first the answers were kept for ten seconds, by
partition and by the filter's *shape*: which tags, how many values, how long a time, but not which values. That saved
0.5 to 1.5 ms of CPU a panel (3.5 to 2.7 ms for one partition, and 15.0 to 13.4 for twelve, at 10185a1). We wrote then
that a remembered size might be another value's, and that we had not measured how often. `--scenario routing` does: the
share of 330 queries that read within 10% of the best layout's blocks, just after a load and some live traffic.

| estimates | share | what was still wrong |
| --- | --- | --- |
| by shape, for 10 s (b10fc5c) | 0.92 | A quarter of `turbine`: on a small site its region is best, and on a large one its sensor. |
| by exact filter for minutes, and by shape once 32 in a row agree (4a522f4) | 0.85 | `fleet_sensor` read three times too much. |
| and answers that come after the 30 ms of grace are kept too (5a4348c) | 0.88 | The same. We had guessed that the best replica's answer was missing. |
| and scaled to what they would be with the buffer flushed (a937c71) | 0.91 | The same. |
| and not kept at all if over 100 blocks, mostly of buffer (3256f83) | **0.98** | Near ties. |

The cause showed only in a trace of the candidates: 914, 911 and 943 blocks for one sensor. A small partition's whole
history was still in its buffer, where every layout costs the same, and remembering longer had made that last. The same
holds for the first half-minute of every new window, so those estimates are renewed after 25 s.

## Staying home

A replica caches a panel's tiles, so a move costs a cold read. No node knows where another has sent a panel. They agree by
all taking the fewest blocks, with near ties going to the first layout, and leave only for a gain of 4 ms and a quarter.
A rebuilt replica's unsorted blocks count eight times, so that panels move to it once, when that is cheap. These three
figures are reasoned, and were not tuned.

Blocks overstate what a panel costs, by a hundred times once summaries and tiles stand in for them. At b10fc5c, with a node
lagging, `fleet_sensor` preferred waiting 300 ms to a replica that "would take" longer: its p95 was 371 ms against 122. Now
the blocks are divided by how much cheaper than its blocks the statement has been, up to 16.

## Lateness and hedging

The first design had replicas report how long they had waited for a fence. That misses a slow node, which cannot see
that it is slow, and a request that is abandoned, which reports nothing. So the asker times replies, less their work.
It also had to forget lag in order to try the replica again, which made some panel late each time. Probes do that now.

A fixed hedging delay does not suit replicas that differ a hundredfold. We wait for as long as the other replica would
take, which is never worse than twice the best choice in hindsight.

Panel p99 in ms at 300 panels/s, and in brackets over that of the same policy's steady stage (or 25 ms):

| | `adaptive` | `fewest_blocks` | `round_robin` |
| --- | --- | --- | --- |
| one node applies 2 to 4 s late | **25.9** (0.98) | 310.8 (12.4) | 313.7 (10.8) |
| one node is stopped for 30 ms in every 40 | 46.7 (1.87) | **40.3** (1.61) | 80.3 (3.21) |

**With a slow node, `adaptive` loses at p99**, and wins only at the median (6.6 ms against 7.9). A sixth of the panels come in
through that node and wait for it whatever the route, so about 40 ms is the floor, and a hedge adds a cold read to some.

Under `skew` the skewed mix held 1.48 times the even one's rate at the same cost. That is placement's doing, which gives each node
the same share of each layout in each window. It is also a rough figure: the two searches had steps of 4 s, and the noise was large.

## Admission

A statement is priced before it is planned, by the processor time of the last ones with the same text. Three things were
tried and replaced:

- **Pricing by blocks read** (1285fb6). A page of summaries and a block under `levenshtein` each count as one. The test of
  cancelling found it: a query of forty blocks held every query thread for over a minute, and the node took no connection.
- **One limit of 100 ms for a panel** (1285fb6). On `wide`, cold charts of the whole fleet became analysts' queries, were
  refused, and so never got warm. Totals now stay panels up to a second.
- **Leases that lapse by the clock** (until 9716406). A query that waits for a lost leader must not keep others out, so its
  place lapses after 50 ms. But then the gate passes a budget every 50 ms whatever happens, and where predictions were low or
  nodes shared cores, that was more than the node could do. The queue moved into the sockets, where nothing is refused.
  Leases now all but stop while the gate's own timer fires late, or scans are waiting for threads.

| 13,200 panels/s, three times the capacity, for 15 s | goodput over capacity | abandoned by the client | write p99 | p99 afterwards |
| --- | --- | --- | --- | --- |
| leases by the clock | 0.03 | 49,434 | 495 ms | still missing |
| leases that stop | 1.64 | 0 | 65 ms | 29 ms |

Goodput is over capacity because the dearest panels are the ones refused, and because the capacity was found in the first run
and given to the second. The budget also went from 10 to 6 ms a thread between the two.

A gate cannot tell an overload from the wake of an election except by waiting, and refusing after a loss is the worse
mistake. So **the first 3 s of an overload were refused late**: the p99 of refusals was 2.9 s in that run. [Below](#refusing-sooner)
is a better way to tell.

## Analysts

Their threads run at niceness 10. That alone would leave their shuffles and their encoding on the panels' threads, so they
have their own connections as well, served by their own threads. With 50 studies a second, panel p99 went from 10.3 to
27.4 ms, and the studies' p95 was 93 ms (5a4348c). We did not try `SCHED_IDLE`, which has no floor.

## Cancelling

Dropping a query's answer was believed to stop everything, and a test with replicas that hang agreed. A test with replicas that
*compute* did not: three seconds after a staged query was cancelled, every analyst's thread of all six nodes was still
running. datafusion-distributed keeps a stage's plan in a cache, and we infer that the cache drops it only when next
used. A stage's leaf now holds a call open to its gateway, and stops when that ends.

## Losing a node

| | healthy p99 | longest panel | longest write | worst 10 s after the first 2 | refused | rebuilt in |
| --- | --- | --- | --- | --- | --- | --- |
| 500 turbines, 30 min, 300 panels/s (4a522f4) | 12 ms | 52 ms | 754 ms | 18 ms | 0 | 4 s |
| 500 turbines, 20 min, 2,640 panels/s (9716406) | 24 ms | 147 ms | 831 ms | 45 ms | 0 | 4 s |
| all of `shard`, 1,200 panels/s | 33 ms | 763 ms | 775 ms | **118 ms, 3.6 times** | 0 | 35 s |

The last row misses three times the healthy p99. Its 10 s windows were 231, 63, 72, 52 and 56 ms, and the rebuild began in the second, so
the cost is not the rebuild's. It is the first refresh: each panel that used the lost node reads an hour, cold, in a worse layout, and
`fleet_sensor` and `top_ten` suffer most. The nodes used 6.5 of their eight cores. Keeping the second choice warm would remove that, at
the price of some of every panel's work twice. We did not build it.

A quarter of `wide` (10,000 turbines, 300 panels/s, 4 minutes of history) on the same eight cores did not hold its targets even when
healthy, with the gate of 9716406 and before the store chose tiles by the window. It used 6.4 cores from a cold start and refused a sixth of the panels,
the dearest, while writes kept a p99 of 62 ms.

## How these were measured

All on a host that seven other builds and tests were loading, with load averages of 60 to 200. Six nodes and the driver were
pinned to eight cores at a raised priority, with their data in memory, so fsync was free. Each figure is one run, of 500 turbines
and 20 or 30 minutes of history unless it says otherwise, on seed 741122592. The run of b10fc5c lacked the priority, and is far noisier.
They are good for comparing rows of one table, and for little else.

    scripts/bench.sh --turbines 500 --history 30m --warmup 10s --duration 20s --scenario routing,analysts,loss
    scripts/bench.sh --turbines 500 --history 30m --warmup 8s --duration 15s --scenario lag,slow \
        --versus trefoil.routing=fewest_blocks --versus trefoil.routing=round_robin
    scripts/bench.sh --turbines 500 --history 20m --warmup 5s --duration 15s --capacity 4400 --scenario overload,loss
    scripts/bench.sh --warmup 20s --duration 30s --panel-rate 1200 --scenario loss

## Second round: lag, silence and overload

Everything from here on ran on eight cores that other clusters and compilers were using, at a low priority, with data in memory. Over
half of the runs were swamped, with a *healthy* p99 of seconds, and say nothing. The rest are single runs on seed 7305, of the named commit before it was rebased.
`RUST_LOG=trefoil_scan::route=debug` logs each hedge, each report of lag and each failed request, and those counts are firmer than the times.

### Lag

On an hour of `shard`, the first 10 s of `lag` had a p99 of 305 ms. Only a hedge could spare a panel the replica's 300 ms of patience, and
we infer that the allowance ran out.

Shortening that patience was rejected unbuilt: a write that is slow to *commit* is late on all three, and every panel would move to a cold
replica. But a replica knows when it alone is at fault, since it holds a committed entry that it has not applied. It now says so (ec2a2c9),
at once if that is older than another replica would take. No work is done twice, so no allowance is needed.

| an hour of `shard`, 10 s with the onset (c7685ca) | `adaptive` | `fewest_blocks` | `round_robin` |
| --- | --- | --- | --- |
| p50, p95, p99 in ms | 9.6, **34, 56** | 14, 311, 338 | 12, 316, 340 |
| requests that waited out the 300 ms | **0** | 276 | 374 |

In a quieter run of 12 s (021ce38), `adaptive` had a p99 of **36.5 ms against 19.4**, which is 1.46 times the bar's 25 ms. That is narrow. What
is left seems to be the first, cold read of `fleet_sensor` and `top_ten` in another layout: they reached 640 and 311 ms in the table's run.

    scripts/bench.sh --seed 7305 --scenario lag,slow --warmup 6s --duration 10s \
        --versus trefoil.routing=fewest_blocks --versus trefoil.routing=round_robin

### A node that is slow or silent

A hedge was priced at the dearest *one* of its request's partitions. On `wide` a request has about ten, so the allowance bounded little. It is now
priced at their sum. And "saturated" meant more scans than threads, which is seldom so when six nodes each have 32 threads on one host. A node now also
compares its scans' processor time with the clock. While saturated it sends no paid hedge. We did not measure either change on `wide`.

That would leave a paused node without hedges. So an overdue request is followed by an empty one, a *knock*. A node that does not answer it is doing
no work to duplicate: hedges around it are free, and later panels avoid it without waiting at all.

The benchmark could not show this through the noise, so three light clients ran side by side through one healthy node, one for each policy. Each charted one
sensor of 250 turbines and 10 minutes, about 20 times a second, with no writes. The two versions ran at the same time. In ms, p50, p90 and the longest:

| another node is | version | `adaptive` | `fewest_blocks` | `round_robin` |
| --- | --- | --- | --- | --- |
| healthy | c7685ca | 4.3, 6.7, 20 | 4.1, 6.7, 24 | 4.0, 7.2, 25 |
| paused for 1 s, six times | 35fe557 | 3.6, 58, 72 | 2.7, 10, 770 | 2.9, 619, 778 |
| | c7685ca | 3.2, **5.7, 83** | 3.5, 671, 824 | 3.5, 668, 823 |
| stopped for 30 ms in every 40 | 35fe557 | 12, 30, 35 | 9.7, 30, 36 | 13, 30, 38 |
| | c7685ca | 12, 30, 37 | 13, 30, 36 | 13, 32, 37 |

Only the first panel of a pause now waits. **Against the slowed node `adaptive` still gains nothing.** The other replicas are predicted to take
about 50 ms, which is longer than any one stop, so it stays. That prediction is for a cold read, and `round_robin` shows that a warm one takes
4 ms. A router that counted on the cold read being paid only once would move.

Lateness was also too easily bought. On a busy host, small scans were seen to go to a layout with ten times the blocks. Now one long wait, which may be
an election's, never makes a replica late, and a saturated node counts a quarter of any lateness (c7685ca). Both figures are reasoned.

### Refusing sooner

The gate waited until some query had stood for 3 s. CoDel's test, a queue that stands for an interval, is not enough here: the wake of an election
stands for seconds too. Nor is growth, since a backlog stops growing when the clients run out of connections. So (e6d9945):

- The backlog's length in time is multiplied by how long it would take to drain, and over one second squared is overload.
- A backlog is excused while one start in sixteen *overstays*. Under mere overload the gate keeps those that it admits quick, so slow ones point to another cause.
- Overload used to last while anything was set aside each second, which the six panels of a dashboard can see to on a node that is merely busy. That may be
  part of the 12.5% that `wide` refused. Now the gate must also have been full for 90 ms.

Serving the backlog late, and refusing only newcomers, would make every refusal instant. It would also spend over a second of the node on stale panels, so we did not build it.

| six nodes on two cores | budget a node | offered, and the capacity given | goodput over that | p99 until refused |
| --- | --- | --- | --- | --- |
| 35fe557 | 12 ms | 1,500 and 500 | 0.92 | 3,005 ms |
| ec2a2c9, at the same time | 12 ms | the same | **1.26** | **1,020 ms** |
| c7685ca | 12 ms | 1,800 and 600 | 1.02 | 754 ms |
| 021ce38 | 24 ms | 1,500 and 500 | 0.95 | 3,116 ms |

The capacities were guesses. In stages of 12 or 15 s the onset is over 1% of the refusals, so this p99 is **still not "at once"**. In the gate's own test, refusals
take under 1 ms from 0.8 s on, and bursts of twice the capacity for 0.9 s, or three times for 0.5 s, are answered in full. In the second and third runs the stage
after the overload refused nothing, but missed its p99 for 10 s. We could not tell that from the noise.

    taskset -c 0-1 trefoil up --nodes 6 &
    trefoil bench --turbines 250 --history 10m --scenario overload --capacity 500 --warmup 8s --duration 15s

**Small nodes.** Three nodes with one thread each refused 2,399 of 7,200 panels with cores to spare, and beside them three with two threads refused 976. On that host a
panel spent most of its time waiting, and held its place meanwhile. Giving every node the budget of four threads (021ce38) is the table's last row: where nodes share cores
it let in so much that, we infer, panels overstayed, which excused the overload. The least is now that of two (dbdaa32). So **two threads may still be too tight on a slow network, and many
threads too loose on a shared host.** A budget that follows the panels' latency would serve both, but would shrink just when a node is lost, and we had no quiet machine to tune it on.
