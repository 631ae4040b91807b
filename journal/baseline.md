# The baseline

Later versions are measured against these figures, which are of commit
**3d0bffbc99234c347c30f6fc34d41901b7f3b5ad**. A panel's p99 wait is **70.1 ms** (the median of three runs,
68.3 to 72.5), at **26.8 panels per CPU-second** (26.1 to 26.8). No answer was wrong.

```sh
cargo build --release -p trefoil -p trefoil-query --bins --example dialect
scripts/bench-shard.sh                      # add --seed 741122592 for the fleet of run 1
```

The example is for [exact-sums.md](exact-sums.md), and the benchmark does not need it.

The profile is `shard` and the scenario `steady`, with default settings: 1,000 turbines, an hour of history,
and 300 panels a second for two minutes ([docs/benchmark.md](../docs/benchmark.md)). The six nodes and the
driver shared one virtual machine that ran nothing else: 32 cores of an AMD EPYC without AVX-512, 125 GiB,
ext4, Linux 6.18. So the network was loopback, and all the data fitted in the page cache. Three runs were
made, each with a new seed, and all three are here.

## Waits

Milliseconds, as p50 / **p99** / max / p99 of the worst 10 s.

| | count | run 1, seed 741122592 | run 2, seed 379277866 | run 3, seed 293623155 |
| --- | --- | --- | --- | --- |
| `site_sensor` | 9,000 | 21.5 / **46.4** / 69.9 / 50.3 | 20.3 / **45.1** / 61.7 / 49.2 | 21.3 / **48.1** / 66.9 / 56.0 |
| `turbine` | 7,200 | 23.7 / **46.3** / 68.8 / 50.3 | 22.2 / **47.9** / 60.4 / 50.5 | 24.2 / **50.3** / 124.9 / 60.1 |
| `latest` | 5,400 | 28.2 / **57.5** / 83.9 / 64.3 | 30.6 / **69.3** / 97.3 / 76.0 | 27.7 / **62.8** / 131.2 / 71.3 |
| `site_overview` | 3,600 | 23.1 / **54.9** / 69.5 / 59.2 | 22.7 / **59.3** / 88.2 / 66.7 | 21.7 / **53.5** / 125.2 / 61.2 |
| `region_model` | 3,600 | 46.1 / **84.8** / 112.6 / 87.4 | 46.8 / **89.1** / 106.0 / 91.8 | 45.3 / **82.3** / 107.3 / 85.4 |
| `top_ten` | 3,600 | 29.4 / **57.4** / 77.0 / 65.2 | 29.4 / **58.1** / 110.7 / 66.4 | 30.1 / **59.3** / 123.5 / 66.4 |
| `fleet_sensor`\* | 2,880 | 43.2 / **75.3** / 88.2 / 81.0 | 41.5 / **76.7** / 92.0 / 86.1 | 40.3 / **77.6** / 132.4 / 91.1 |
| `reporting` | 360 | 26.9 / **56.0** / 69.7 / 69.7 | 27.9 / **49.5** / 54.6 / 54.6 | 29.3 / **63.6** / 73.7 / 73.7 |
| `drop_down` | 360 | 35.2 / **73.0** / 78.5 / 78.5 | 51.0 / **88.5** / 90.0 / 90.0 | 37.1 / **80.5** / 92.0 / 92.0 |
| **all panels** | 36,000 | 26.9 / **68.3** / 112.6 / 72.6 | 26.3 / **72.5** / 110.7 / 74.5 | 26.8 / **70.1** / 132.4 / 73.9 |
| dashboards | 6,000 | 42.5 / **80.5** / 112.6 | 44.3 / **86.3** / 110.7 | 41.9 / **81.4** / 132.4 |
| writes | about 10,050 | 14.0 / **34.2** / 48.0 | 12.7 / **33.9** / 52.2 | 13.5 / **35.9** / 123.9 |
| driver's lag | 36,000 | 0.4 / **5.6** / 9.6 | 0.4 / **5.4** / 9.8 | 0.4 / **5.3** / 11.2 |

\* Half of these ask for a day, and there was only an hour.

In every run, no panel missed, no write was refused, and all 36,000 answers and the whole table were checked
and right. `trefoil verify` found all 36 replicas in agreement, and no node logged a warning or an error.

## Costs

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| loading 415M rows of history, M rows/s | 20.9 | 25.3 | 25.6 |
| its CPU-seconds, nodes and driver | 453, 44 | 407, 40 | 395, 40 |
| rows/s while measuring | 114,591 | 114,570 | 114,913 |
| CPU-seconds of those 120 s, nodes and driver | 1,344, 29 | 1,377, 28 | 1,341, 29 |
| panels per CPU-second, ingest included | 26.8 | 26.1 | 26.8 |
| peak memory of the least and the most full node, GiB | 1.00–1.43 | 1.21–1.48 | 1.08–1.59 |
| bytes a row | 2.54 | 2.53 | 2.53 |
| of them `by_time`, `by_region`, `by_sensor` | 0.82, 0.81, 0.91 | 0.81, 0.82, 0.90 | 0.81, 0.81, 0.90 |
| `trefoil verify`, seconds | 3.8 | 3.3 | 3.4 |

## Against the targets

`shard` has a fortieth of the fleet and a quarter of its panels, so a target met here is not yet met for the
whole fleet.

| target | |
| --- | --- |
| panel p99 of 100 ms, or 1 s if fleet-wide | met by every class, in every 10 s window |
| writes acknowledged within 100 ms at p99 | met, at 115,000 rows/s |
| 2 GiB a node | met |
| 2 bytes a row for three replicas | **missed** by 27% ([segment-format.md](segment-format.md)) |
| 4.8M rows/s, and twice that to catch up | passed by the load, but that has large writes and no panels beside it |
| 1,200 panels/s, and bursts of 3,600 | not run, and **out of reach** of 32 cores at this cost: 1,200 would take about 45 |
| analysts, a lost node, 90 days | not measured |

## What this suggests

These are inferences from the tables. No profile was taken in these runs.

- **A panel costs too much: 37 ms of CPU.** That keeps 11 cores busy. At the load's cost of 1 µs a row, the
  live rows would be 1% of it, though small writes must cost more. `--panel-rate 0` would tell them apart.
- **Every class waits at least 20 ms at the median.** `turbine` needs at most 14,400 rows, and waits as long
  as `site_sensor`, and half as long as `fleet_sensor`, which needs 3.4M. So look first for what a query pays
  whatever it asks for: planning, messages between nodes, and rows decoded only to be thrown away.
- **The heavy classes set the headline.** `region_model`, `fleet_sensor` and `drop_down` have a p99 above that
  of all panels, and `region_model` has only 11 to 18 ms to spare. They ask for much the same rows every
  10 s, which summaries or kept partial results would spare them.
- **Stalls are not the problem at this load.** The worst 10 s is within 7% of the whole run's p99.
- **Seeds move the headline by 6%**, and `drop_down` by 21%. Compare versions on the same seeds.
