# The baseline

Later versions are measured against these figures, which are of commit
**40ad0b2e041c4192bf5310981d6300b7fffa3510**, tagged `v0.1.0`. A panel's p99 wait is **65.2 ms** (the median
of three runs, 64.1 to 70.4), at **28.5 panels per CPU-second** (27.1 to 28.8). No answer was wrong.

```sh
cargo build --release
scripts/bench-shard.sh      # at that commit; add --seed 741122592 for the fleet of run 1
```

The profile is `shard` and the scenario `steady`, with default settings: 1,000 turbines, an hour of history,
and 300 panels a second for two minutes ([docs/benchmark.md](../docs/benchmark.md)). The six nodes and the
driver shared one virtual machine that ran nothing else: 32 cores of an AMD EPYC without AVX-512, 125 GiB.
So the network was loopback, and all the data fitted in the page cache. Three runs were
made, on the seeds of the earlier measurement below, and all three are here.

## Waits

Milliseconds, as p50 / **p99** / max / p99 of the worst 10 s.

| | count | run 1, seed 741122592 | run 2, seed 379277866 | run 3, seed 293623155 |
| --- | --- | --- | --- | --- |
| `site_sensor` | 9,000 | 20.0 / **43.6** / 61.0 / 45.4 | 20.1 / **45.2** / 72.5 / 48.6 | 19.3 / **43.0** / 67.8 / 46.2 |
| `turbine` | 7,200 | 22.4 / **43.1** / 57.9 / 46.5 | 21.9 / **46.6** / 69.1 / 50.1 | 22.1 / **46.5** / 63.7 / 47.6 |
| `latest` | 5,400 | 26.1 / **52.8** / 71.7 / 60.1 | 29.7 / **67.3** / 87.3 / 72.3 | 25.8 / **56.0** / 83.9 / 62.6 |
| `site_overview` | 3,600 | 21.2 / **50.2** / 64.2 / 53.4 | 21.9 / **56.6** / 74.8 / 61.6 | 19.8 / **49.3** / 87.0 / 56.0 |
| `region_model` | 3,600 | 43.4 / **80.0** / 93.0 / 84.3 | 44.9 / **87.2** / 125.7 / 92.7 | 41.5 / **75.9** / 92.4 / 78.4 |
| `top_ten` | 3,600 | 27.6 / **52.9** / 67.9 / 57.0 | 28.8 / **55.2** / 69.3 / 61.0 | 27.0 / **53.4** / 68.9 / 56.1 |
| `fleet_sensor`\* | 2,880 | 40.7 / **68.7** / 94.7 / 74.8 | 40.4 / **75.2** / 93.9 / 89.1 | 37.3 / **68.9** / 84.7 / 77.3 |
| `reporting` | 360 | 25.8 / **51.8** / 64.2 / 64.2 | 27.4 / **53.4** / 68.2 / 68.2 | 26.6 / **55.1** / 56.2 / 56.2 |
| `drop_down` | 360 | 33.9 / **71.2** / 81.4 / 81.4 | 50.0 / **88.5** / 101.4 / 101.4 | 35.4 / **79.9** / 87.2 / 87.2 |
| **all panels** | 36,000 | 25.2 / **65.2** / 94.7 / 71.3 | 26.0 / **70.4** / 125.7 / 73.7 | 24.5 / **64.1** / 92.4 / 67.6 |
| dashboards | 6,000 | 39.7 / **77.7** / 94.7 | 42.8 / **83.8** / 125.7 | 38.6 / **74.9** / 92.4 |
| writes | about 10,070 | 12.0 / **32.6** / 47.4 | 12.8 / **34.1** / 54.9 | 11.5 / **32.0** / 91.2 |
| driver's lag | 36,000 | 0.4 / **5.7** / 9.9 | 0.4 / **5.5** / 12.5 | 0.4 / **5.4** / 13.5 |

\* Half of these ask for a day, and there was only an hour.

In every run, no panel missed, no write was refused, and all 36,000 answers and the whole table were checked
and right. `trefoil verify` found all 36 replicas in agreement, and no node logged a warning or an error.

## Costs

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| loading 415M rows of history, M rows/s | 19.8 | 25.0 | 24.9 |
| its CPU-seconds, nodes and driver | 465, 43 | 415, 39 | 410, 39 |
| rows/s while measuring | 114,289 | 114,663 | 114,868 |
| CPU-seconds of those 120 s, nodes and driver | 1,264, 26 | 1,329, 27 | 1,250, 26 |
| panels per CPU-second, ingest included | 28.5 | 27.1 | 28.8 |
| peak memory of the least and the most full node, GiB | 1.05–1.38 | 1.25–1.49 | 1.14–1.53 |
| bytes a row | 2.55 | 2.54 | 2.53 |
| of them `by_time`, `by_region`, `by_sensor` | 0.82, 0.82, 0.91 | 0.82, 0.82, 0.90 | 0.81, 0.81, 0.90 |
| `trefoil verify`, seconds | 3.6 | 3.3 | 4.0 |

## Against the targets

`shard` has a fortieth of the fleet and a quarter of its panels, so a target met here is not yet met for the
whole fleet.

| target | |
| --- | --- |
| panel p99 of 100 ms, or 1 s if fleet-wide | met by every class in every run, and in every 10 s window but for `drop_down` in run 2, whose slowest panel took 101.4 ms |
| writes acknowledged within 100 ms at p99 | met, at 115,000 rows/s |
| 2 GiB a node | met |
| 2 bytes a row for three replicas | **missed** by 27% ([segment-format.md](segment-format.md)) |
| 4.8M rows/s, and twice that to catch up | passed by the load, but that has large writes and no panels beside it |
| 1,200 panels/s, and bursts of 3,600 | not run, and **out of reach** of 32 cores at this cost: 1,200 would take about 42 |
| analysts, a lost node, 90 days | not measured |

## What this suggests

These are inferences from the tables. No profile was taken in these runs.

- **A panel costs too much: 35 ms of CPU.** That keeps 11 cores busy. At the load's cost of 1 µs a row, the
  live rows would be 1% of it, though small writes must cost more. `--panel-rate 0` would tell them apart.
- **Every class waits at least 19 ms at the median.** `turbine` needs at most 14,400 rows, and waits as long
  as `site_sensor`, and over half as long as `fleet_sensor`, which needs 3.4M. So look first for what a query pays
  whatever it asks for: planning, messages between nodes, and rows decoded only to be thrown away.
- **The heavy classes set the headline.** `region_model`, `fleet_sensor` and `drop_down` have a p99 above that
  of all panels, and `region_model` has only 13 to 24 ms to spare. They ask for much the same rows every
  10 s, which summaries or kept partial results would spare them.
- **Stalls are not the problem at this load.** The worst 10 s is within 10% of the whole run's p99.
- **The runs differ by 10% in the headline**, and by 24% in `drop_down`. Run 2's seed was the slowest in both
  measurements. Compare versions on the same seeds.

## An earlier measurement

Commit 3d0bffbc99234c347c30f6fc34d41901b7f3b5ad ran the same seeds, also with no wrong answer. It was on
another machine of the same kind, and the two commits were not alternated, so a difference as small as this
one means nothing.

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| panel p99, ms | 68.3 | 72.5 | 70.1 |
| panels per CPU-second, ingest included | 26.8 | 26.1 | 26.8 |
| peak memory of the least and the most full node, GiB | 1.00–1.43 | 1.21–1.48 | 1.08–1.59 |
