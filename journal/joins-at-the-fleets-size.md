# Joins at the fleet's size

## The problem

[Aggregates below joins](aggregates-below-joins.md) were tuned on 200 turbines, where a small side is small. The fleet's register has 40,000 rows, its log 432,000 with a write each second, and its forecasts 120,000.
The first run of `--panels joined` on the whole fleet missed 62% of its panels. 12 of 28 cores were printing arrays of floats as text, and no panel that read the log ever had a cached plan.

[`measure.joined_fleet`](../tests/measure/joined_fleet.py) has those tables and 64 shards, but only one sensor at one reading in ten seconds. So it fits beside other work, and shows what the joins cost.

## What was built

| part | what it does | why |
| --- | --- | --- |
| holders | A lookup's array is a function without arguments, which holds it. | DataFusion names an expression whenever it is asked for its type, and a literal's name is all its values. |
| scope | The small side gets the query's list of keys. If the query picks machines by other tags, the store is first asked for those keys, and for the last time if the window has no end. | 71% of panels are of one site or turbine. Forecasts go a day beyond the last reading. |
| tests at the scan | `turbine IN (SELECT ...)` moves below the other joins. | It lay above them, so they took the whole fleet's rows. |
| copies | A node keeps the columns that are read of an ordinary table, sorts them by a column on demand, and after a write reads only the keys that a replica says were touched. | The log was scanned whole for each panel, or twice. |
| outside | `NOT EXISTS` on a range is a mask of lanes, and no join. | It had a group for each turbine, span and bucket. |
| lasting tiles | A tile's key leaves out the spans. Tiles remember theirs, and the times at which those differ count as written to. | The fleet's spans change every second, so every refresh was a first sight. |
| counted changes | `count(*) WHERE x <> lag(x)` is a count in the store, of the value's canonical bits. | It listed every step, on each refresh. |

## Measured

The whole fleet, `wide` with `joined` at 1,200 panels a second on 32 cores, seed 79001. One run each, not alternated, with no wrong answer.
The later commit also has other changes, such as taking an array's digest once for a request.

| commit | missed | p99, ms | turbine | site | region | model | cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| c3b6fcaa | 62% | missed | missed | missed | missed | missed | 27.8 or more |
| 87949f1a | 0 | 252 | 55 | 69 | 390 | 179 | 21.9 |

A p99 of 100 ms is not held. The fleet-wide forecast and `during` panels take over a second at p99.

`measure.joined_fleet`, 480 panels with seed 1 on a busy host, models 120 cores before (one run, with many timeouts) and 11.0 to 12.0 after (three runs). The parts were not each measured alone.

| refresh, ms of CPU | a site, before | after | the fleet, before | after |
| --- | --- | --- | --- | --- |
| `during` | 202 | 8 | 673 | 41 |
| `outside` | 371 | 5 | 1,612 | 168 |
| `logbook` | 128 | 4.5 | 144 | 5 |
| `rated` | 87 | 4.4 | 215 | 111 |
| `events`, of `mixed` | 8.4 | 2.4 | 2,063 | 260 |

Beside the better peer, at c3b6fcaa, on 200 turbines for 30 minutes with seed 7101: geometric means of CPU, with the worst kind in brackets.

| set | first sight | with its plan cached | refresh | studies |
| --- | --- | --- | --- | --- |
| `joined` | 1.88 (4.47) | 0.36 | 0.25 (0.94) | 1.33 (3.09) |
| `mixed` | 1.48 (3.33) | 0.38 | 0.24 (0.82) | 1.43 (3.03) |

These miss their bars, and this work did not improve them: on so small a slice, a first sight is mostly planning. Those of `during` and `logbook` seem 10 to 50% dearer, on a noisy host.

`measure.joins --others` has 18 queries unlike the benchmark's, timed once and untuned. They cost 0.84 of DuckDB's CPU at first sight and 0.57 at a refresh. The worst, `value_at_event`, costs 3.6 and 4.2.

## Options that lost

| option | why not |
| --- | --- |
| Send arrays by their digests, and let a node fetch those that it lacks. | It would spare the round trip for the keys. But formulas, tests, fragments, estimates and advice all carry arrays, each would gain a way to fail, and the spans change anyway. Only costed. |
| Take the keys from the directory of tags, with no round trip. | It knows a shard's turbines and not a site's: 6 times too many for a site, and 4 for a region. Only costed. |
| Keep a scope's keys until a partition gains a value. | A turbine that moves between two sites of one shard brings no new value, and its rows would be lost to the join. |
| Skip the log's blocks on its replicas, by `ended` and `began`. | A mean window has 70,000 events, which three nodes would decode 260 times a second. A copy is searched in the time of its answer, on any number of nodes. Only costed. |
| Read the whole log again after each write. | About 100 ms each second on each node, during which a tenth of the log's panels wait. |
| Keep a filter on the turbines that have spans. | It changes with them, and is in the tiles' key. It stays for up to 32. |

## Wrong guesses

- A copy was first searched by only its best column, and a model's 5,000 keys were then looked up again for each row that it gave. That was 8% of all CPU. A list that an order has settled is no longer checked.
- The scan that a copy serves was left out of the query's routes, to keep its price from admission. Its blocks then went uncounted.
- The second run after an event has changed still reads a long chart whole, since a replica keeps old buckets only once a second asker has lacked them.

## The distance to the roofline

A site's joined refresh could cost what its plain one does, about 1.5 ms here. It takes one more round trip for its keys, and up to two searches of the log.
A fleet's should cost about 10 ms, as `revenue` does, whose arrays are short. The others copy 1 to 4 MB of arrays to six nodes at each refresh, where they are hashed, and look up each turbine again.

- The asker keeps no finished buckets across a change of spans, so a wide chart outside events is merged and sent whole.
- A changed price or forecast still makes a first sight, and so does each quarter of an hour, when the window of those moves on.
- `max(value / rated)` reads every row at first sight, though it rises with the value.
- Readings during events are added row by row at the ends of each span.
- Windows and very small groups over rows in stored order are still sorted and hashed, in pieces. A test of the gap in time between rows is not a step.
