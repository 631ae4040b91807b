# Advice on layouts

## The problem

To price a query on an order that no replica has. The router's estimate is no formula: it looks into a segment's list of blocks, its grain, its tiers of summaries and its rollups.

## Options

Only the last was built.

| design | why not |
| --- | --- |
| A formula of cardinalities | It is a second cost model, and knows nothing of tags that go together, as a turbine and its site do. |
| Make up the indexes that segments would have | That copies the writer's logic, and must follow each change to it. |
| **Write a sample in each order, and have the real code quote for it** | It takes 23 s for Kestrel, on a crowded host. |

Prices leave out what every request costs, and what the tiles save. So a price is used only as a ratio: each sampled scan has the time that it really took, and that is scaled by its new price over its present one, with a guessed 60 µs added to both.
Cohorts depend on all three layouts, so the best three, and the best three that keep today's cohorts, are tried again together.

## Results

`tests/measure/advice.py`, from the default layouts, on three nodes of a crowded host. Each figure is one run, of three rounds, in ms of the replicas' processor time. **TSBS's generator could not be installed.** The script has
its tables and most of its query types, from memory, for 4,000 machines and 25 hours, with made-up rows. The same holds for the Star Schema Benchmark, at 6 million rows.

| workload | advice | before | after | predicted | measured |
| --- | --- | --- | --- | --- | --- |
| TSBS `cpu-only`, 13 types | none | 595, 457, 504 | | | |
| TSBS `iot`, 6 types | `(fleet, time)` for `by_device_version` | 545, 121, 129 | 504, 102, 100 | 0.78 | 0.89 |
| only the 4 of those that name a fleet | that, and `(time, fleet)` | 240, 65, 51 | 96, 41, 39 | 0.54 | **0.49** |
| SSB, 13 queries | `(s_region, p_category, time)`, `(s_region, c_region, p_mfgr, time)` | 2,432, 1,420, 1,006 | 1,879, 1,093, 787 | 0.78 | 0.77 |

**Predictions are within a factor of 1.15**, against a bar of 1.5. With 1,000 machines they were within 1.2. **The bar of halving the cost is missed on every whole workload**, and met only on a part of one that was chosen for it.

We had expected `cpu-only` to gain. But every layout keeps a series in runs, and the defaults have `(hostname, time)` already. An order gains only where a filter picks many series that lie apart, and the
rest of these workloads read all series or are answered from tiles.

## Kestrel

One partition of full size (625 turbines, ten minutes of history), after 2,302 scans of `varied` panels and analysts:

| | cost | with one replica lost | size |
| --- | --- | --- | --- |
| `(time, site)`, `(region, model, time)`, `(sensor, model, time)` | 1.00 | 5.70 | 1.00 |
| the same, with `(region, time, sensor, site, turbine)` for the second | 0.98 | **1.10** | 1.01 |

So it finds nothing for a healthy cluster. It spends `by_region` on a second order in which a sensor's rows lie together, so that losing `by_sensor` costs a tenth more and not five times as much.
That is a prediction, and was not measured. One partition cannot show what `region` is worth, and the benchmark's layouts are unchanged.
