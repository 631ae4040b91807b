# Tolls: moving work off a node that is short of cores

[The router's README](../crates/router/README.md#tolls) has the rules.

## The problem

Routing knew only the layouts' prices. With one of six nodes on two of its five cores, a8b54d98 missed 1.6 and 3.6% of the panels while 12 of 27 cores idled. The sound nodes took on no work.
Load could cause a *detour*, but never a new home. A detour paid for a cold cache within four runs, against a queue that was divided by the configured threads, and an asker that had made a few stopped making any.

dd95db5d had turned a slow node's wait into lateness. A wait says nothing of how much must move, so far too much left, came back, and was warmed in several places.

## The design, and what was considered

A node's scans cost its price times its toll. That is the usual way to share a load when moving costs something: what has the least advantage leaves first, and no more than must.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| What shows a shortage? | Panels' requests under way, less the cores that they get. It needs no count of cores, and one scan adds at most 1. | Busy time: a machine with two of four cores stolen was never over 42% busy by its own count. Time in the run queue: sound, half-idle nodes had 0.4 to 1.6 times their running time there. |
| Who sets the toll? | The node, against the median of its peers. | The catalog's leader: a new message, a new format, and state that a new leader lacks. Each asker: panels are then warmed in several places. |
| How does it travel? | In the first word of the load that replies already had, which older releases never read. | A field of its own would need a finished upgrade. |
| How fast? | A surge at once, and a lasting part over seconds. | One step in each round of refreshes, as we first planned. **We had taken a round for the loop's delay, and it is none:** each scan is routed as it comes, so a toll acts at once. In the model, a toll without the surge missed three to thirteen times as many. |
| Warm before moving? | No. | While the new replica fills, the old one would have to answer, which is what it cannot do. First sights leave before refreshes, and they are cold anywhere. Not built. |

The queue's term in the ranking and the vote on saturation are gone. The weights and the allowance for detours stay, since lateness still needs them.

## The model

`router/src/toll/tests.rs` routes 300 panels a second with the real ranking and controller, over six nodes of four cores that each need 1.2. Other layouts cost 2.5 to 30 times as much, and a cold cache five times.
These are the requests that waited over 5 s, in the 100 s after nodes were slowed to so many cores. A backlog of 4 was tolerated, unless the row says otherwise.

| | 1.0 | 0.6 | 0.4 | 0.6 and 0.8 | 0.6, 2 and 2 |
| --- | ---: | ---: | ---: | ---: | ---: |
| no tolls | 441 | 3,616 | 6,282 | 5,334 | 3,616 |
| tolls | 3 | 29 | 177 | 672 | 627 |
| without the surge | 26 | 383 | 816 | 905 | 738 |
| a backlog of 2 is tolerated | 0 | 24 | 198 | 710 | 617 |
| of 8 | 30 | 51 | 225 | 600 | 695 |
| doubling in 2 s, not 4 | 0 | 43 | 223 | 610 | **1,155, and it oscillates** |
| in 10 s | 11 | 41 | 204 | 1,061 | 551 |
| all scans pay the same power of a toll | 4 | 39 | 216 | 689 | 710 |
| a toll counts twice for filling a cache | 3 | 31 | 191 | 599 | 508 |

The last two columns move by 150 between settings that hardly differ, so the last row was not kept. Nearly all misses come in the first half minute, while the stand-ins fill their caches and get tolls themselves.
**A node that must shed two thirds of its scans to layouts that dear still costs panels for that long.**

## Measurements

No checked answer was wrong in any run. Each row is one run.

**18 machines of 4 cores,** with the whole fleet, an hour of history and 1,200 varied panels a second. These had tolls alone, with a tolerated backlog of 4. [where-the-time-goes.md](where-the-time-goes.md) has later runs.

| | missed | p99, ms: a turbine; a site; a region | cores |
| --- | ---: | --- | ---: |
| before, with no fault: one node had too large a share | 1.5% | 153; 135; missed | 29.5 |
| and one node on one core | 2.2% | 668; 641; missed | 27.6 |
| tolls, on the same machines, with no fault | 0 | 57; 59; 177 | 24.5 |
| one node on one core, its first minute | **0** | 76; 74; 329 | 24.3 |
| its third minute | **0** | 61; 60; 251 | 22.7 |

The runs did not take turns: the older program ran second, after a restart and with 16 more minutes of history.
The toll settled at 1.5 to 2.4. **We had expected 5 to 8,** the ratio of the layouts' prices for wide panels, and several more cores. It seems that a node has enough scans which hardly care where they run.
The slow node was still last for a third to two thirds of the slowest panels, so the tolerated backlog was lowered to 2.5. That was not measured by itself.

**One host,** with six nodes of five cores and six minutes of history. Compilers took 8 to 20 of its 32 cores meanwhile, so the waits are too long.

| | missed | p99, ms: a turbine; a site; a region; a model; the fleet |
| --- | ---: | --- |
| `--scenario starved`, seed 94101: before | 0 | 23; 29; 123; 66; 151 |
| a warm node on two cores, at a toll of 1.6 to 2.5 and 0.7 more cores | 0 | 268; 241; 626; 326; 821. In its last 10 s, 69 for all. |
| with its cores back. The toll was 1 after 20 s. | 0 | 31; 42; 262; 117; 258 |
| the catalog's leader on two cores from a cold start, seed 94102 | 0 | 73; 68; 255; 202; 544 |

The second row's tail came in 20 s in which writes also took up to 0.4 s. We suspect the shared disk, which stalled in later runs, and did not trace it.

### Leads

The catalog's leader was held to one core once warm, at 720 panels a second (seed 94104). The later program also had some gains in ingest.

| | it keeps its leads | it hands them over |
| --- | --- | --- |
| a stamp through the other nodes, ms | 0.9 to 1.6 | 0.4 to 0.9 |
| through the slow node | 3.3 to 16 | 0.9 to 3.4 |
| its cores in use | 1.0 | 0.7 to 0.9 |
| p99 of the last three windows of 10 s, ms | 326, 197, 188 | 74, 85, 293 |

Proxies for stamps still go by position, and exist only above 32 nodes. Placement ignores tolls.

### Admission

The shedder took a tick that was 3 ms late, or scans that lost a third of their time, for busy processors. On a noisy host one of those nearly always holds.
So when fsync took 200 to 600 ms for ten seconds, it refused 5,294 panels while most backlogs were 0 to 3. It now goes by the backlogs. That stall was an accident, and was not repeated on the new rule.

**Our first rule was too eager.** It called the processors busy while *any* node had a backlog of over 8. A short stall of the disk just as a node was slowed then had all six nodes refuse 550 panels, seconds before the toll would have ended the shortage.
So one node counts only once its toll has reached 32.

`overload` ran side by side with f24d2f5e, each on two cores that three nodes shared, at 1,200 panels a second:

| seed | goodput over 400 a second: before | after | missed afterwards: before | after |
| --- | ---: | ---: | ---: | ---: |
| 94108 | 0.78 | 0.86 | 3 | 6 |
| 94109 | 0.74 | 0.76 | 5 | 8 |
| 94110 | 0.61 | 0.63 | 6 | 3 |

**Two pairs in turns came out worse,** on a host whose other load changed between them. On four cores goodput was 0.57 against 0.82, and a loss missed nothing in either. The whole fleet, which got only 13 cores, refused 57,794 against about 54,000 in the overload,
820 against about 290 after it, and 838 against about 1,400 in a loss. Tolls stayed under 1.3 in its overload. A quiet host must decide.

## What stands in the way

- **A cold start still refuses panels.** All nodes then have backlogs of 100 to 300 for 10 to 15 s, so it is an overload, and only cheaper first sights can end it.
- **A slow node's own clients wait** 100 to 300 ms for new plans. Nothing moves a connection.
- **Tolls can ratchet up when all nodes are slow.** An independent test held each of three nodes to a tenth of its time. The queue went from node to node, all had tolls of 9 to 110 within a minute, and one node got all ten leads. It still answered twice as many panels as without tolls.
  A toll rises five times as fast as it falls, and nothing takes off the part that all share. Taking it off is simple, but a node would then be fit to lead again sooner, so leads might go round. That was not tried.
- A dear scan that stays on a slow node has only that node's spare time, however short its backlog.
- A large node that is saturated by fewer scans than it has cores has no backlog, and so no toll.
