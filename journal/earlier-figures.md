# Figures of earlier versions

[performance.md](../docs/performance.md) has only the release's figures. These older ones were not repeated on it, and still show where the limits lay. Each names its commit.
Unless it says otherwise, a figure is from one run of `scripts/bench.sh --check-time 3s --timeout 10s`, with six nodes on one quiet 32-core host.

## The whole fleet

With the nine fixed panels, on `wide`: 40,000 turbines, which is 4.6M rows/s after the missing readings, 1,200 panels/s, and five analysts' queries a second. There were 50 minutes of history, so an hour's
window was full from the tenth minute on. A day's never was. **The data was in tmpfs**, since the disk could not hold its 23 billion rows, so writes paid for no fsync.

```
TMPDIR=/dev/shm ... --profile wide --seed 8201 --history 50m --scenario loss --warmup 45s --duration 15m
```

| b64250c; waits in ms; misses in bold | target | 15 minutes, healthy | 15 minutes from the loss of a node | 8bf3a24, on 3 minutes of history |
| --- | --- | --- | --- | --- |
| all panels: p50, p99 | | 5.7, 46 | 7.3, 93 | 13, 205; **12.5% refused** after the loss |
| their worst 10 s | 300 after the first 2 s | 64 | 691 in the first, and then at most 222 | |
| p99 of the worst class about a site or turbine | 100; 300 with a node lost | 26 | 70 | 69 |
| `region_model`, p99 | 100; 300 | 34 | 70 | **249** |
| `top_ten`, p99 | 100; 300 | 53 | 159 | **240** |
| `fleet_sensor`, p99 | 1,000; 3,000 | 49 | 126 | 267 |
| `reporting`, p99 | 1,000; 3,000 | 119 | 217 | 499 |
| panels refused | none | 0 | 0 | |
| longest panel, and write | 2,000 | 1,374 (one that the loss caught), 161 | 1,362, 1,173 | **4,614** after the loss |
| analysts, p95 | 10,000 | 365 | 1,596; five of 4,468 took over 10 s | 638 |
| writes, p99 | 100 | 21 | 27 | 46; **180** after the loss |
| cores that the nodes kept busy | | 20.0 | 22.6, and all of them for the first minutes | 19.4 |
| fullest node, GiB | 4 | 3.2 to 4.0, sampled | **5.02** at its peak, and over 4 to the end | **4.36** after the loss |
| rebuild, seconds after the loss | | | 11 to 411 | |

- The worst 10 s after the first two are 4.1 or 4.8 times the healthy p99, as the windows are cut, where `shard`'s bar is **3**.
- The report has no windows by class. `top_ten` is a tenth of the panels and the slowest of those with a target of 100 ms, so **it very likely passed 300 ms** in some windows of the rebuild.
- Merges fall due every five minutes and are spread over four. Each wave ended before the next, but for the one that the rebuild met.
- A row took 2.88 bytes. The driver checked the totals of all rows, 1% of the panels and 7% of the studies.
- **A worse run**: on 10e8c26, before repair gave way to large panels, with 11 minutes of history and seed 8104, the third 10 s after the loss had a p99 of 412 ms. With compilers running on the same
  host, builds just before that refused panels with no node lost. The margin is about a third of the host.

**Where the time goes**, in cores, by `perf` on 10e8c26. Healthy: the query threads 9, large aggregations 2.8, analysts 2.2, flushing 1.5, applying 1.3, merging 1, and the log, control and intake 2. In the
rebuild, large aggregations take 5.5, analysts 5.5, and checking and sorting the copies 6.5. No function of the panels' is above 6%: they wait for memory, in the buffer's chunks, the cached tiles and the allocator.
[cohorts.md](cohorts.md) has the designs that were tried. Memory was not profiled. The caches may hold 1.2 GiB, the buffers 0.75 and queries 1, and five nodes hold six nodes' dictionaries.

### Bursts, and twice the rows

6f8cc66, with a real disk, in stages of only 30 s: `--profile wide --seed 8202 --history 5m --scenario double,burst --warmup 25s --duration 30s`. Nothing was refused, and the fullest
node's peak was 2.8 GiB. Five minutes of history are cheaper than an hour, as the first row shows.

| waits in ms | panel p99 | write p99 | cores |
| --- | --- | --- | --- |
| steady | 29 and 32 | 14 and 20 | 13 |
| 9.2M rows/s | 31 | 20 | 17 |
| 3,600 panels/s | 82; `top_ten` **133** | 43 | 24 |

### On separate machines

bb42346, with real disks, `--scenario loss --warmup 40s --duration 90s`, and the driver on a seventh VM. The node that was lost led the catalog, and had its power cut.

| waits in ms | six 8-core VMs: `--seed 810417 --history 11m` | six 4-core VMs: `--seed 410418 --history 6m` |
| --- | --- | --- |
| healthy: panel p99, write p99, cores | 59, 56, 13.2 | **545, with 0.3% refused**; 82, 11.8 |
| after the loss: p99 of each 10 s | 1,045 in the first, and then 194 down to 77 | **15% refused** |
| longest panel, and write | **2,075**, 970 | refused, **60,076** |
| fullest node's peak, GiB | 3.53 | 3.15 |
| rebuild, seconds | 83 | 99 |

So 48 cores hold it, but for one stall just over 2 s, and 24 do not. Nothing between was tried. The write of 60 s ended by the driver's own time-out. We suppose that it was waiting on its
connection to the dead machine, since it sends no keepalives, but did not confirm that.

## Faults and skew on `shard`

Here **each cluster and its driver had 8 cores**, on 0c9975d. Four ran at once, each after a `steady` stage that let the merges settle. A ratio is to the steady p99, or to 25 ms if that is greater.

| bar | figure | holds? | arguments |
| --- | --- | --- | --- |
| the router reads within 10% of the fewest blocks for 95% of queries | 99% of 251, and 96% of 330; 99% on [a thin `deep`](history.md) | yes, but [not by real cost](prices.md#the-price), which the scenario now measures | `--seed 9312 --scenario steady,analysts,routing --warmup 10s --duration 25s`; seed 9313 |
| 50 analysts' queries a second: p99 at most 2× | 0.62× (12 to 15 ms) | yes | the same |
| backfill: p99 at most 2× | 1.3× (11 to 32 ms), resending 13M rows/s | yes | `--seed 9312 --scenario steady,burst,backfill --warmup 10s --duration 20s` |
| lag: p99 at most 1.5× | 0.58× and 0.65× (10 to 15 and 16 ms) | yes | `--seed 9311 --scenario steady,lag --warmup 3s --duration 18s`; seed 9312 |
| overload: 80% of capacity, and recovery | 124% of 5,188 panels/s; recovered at once, but for 40 more refusals | yes | `--seed 9312 --scenario steady,overload --panel-rate 1000 --step 4s --warmup 12s --duration 20s` |
| overload: the excess is refused at once | 1.3 s at p99, of which 0.6 s in the server | **no**: [what was tried](router.md#refusing-sooner) | the same |
| skew: 80% of an even mix's throughput | 60%: both searches ended at 3,668 panels/s, and a skewed panel costs 0.6 | **no** | `--seed 9311 --scenario steady,steady,skew --panel-rate 1000 --step 4s --warmup 10s --duration 8s` |
| loss at 60% of capacity: no stall over 2 s, no refusal, no window over 3× | 2,200 panels/s: longest panel 1.1 s, write 0.2 s; **312 refused** as the rebuild began; rebuilt from 11 s to 28 s | **no** | `--seed 9311 --scenario steady,capacity,loss --panel-rate 1000 --step 4s --warmup 12s --duration 20s` |

Those two were run again on 3a921a1, where repair gives way to large panels, with `--panel-rate 1000 --step 6s --warmup 15s`, and each cluster and its driver alone on an eight-core VM. The capacities came out higher.

| seed | capacity, panels/s | |
| --- | --- | --- |
| 8310, 8311, 8312 | 7,336; 7,336; 6,169 | `loss` at 60% of that, for 25 s: **3,078, 22,020 and 5,266 panels were refused**. No panel took over 1.9 s, and each rebuild ended within 36 s. |
| 8313, 8314 | 3,668 and 5,188; skewed, 3,668 and 6,169 | `skew` at the same cost: **78%** and 84% |

The nodes went from 4 or 5 cores to about 7 with the loss, which is all there were. `shard`'s cohorts are too small to have summaries, so its fallbacks are still dear. We have no profile of that stage.
At 2,200 panels/s on the host above, 3a921a1 refused none, but its worst 10 s were still **5.4 times** the healthy p99.

| panel p99, ms (seed 9311, 18 s with the onset) | `adaptive` | `fewest_blocks` | `round_robin` |
| --- | --- | --- | --- |
| healthy | 10 | 11 | 28 |
| a node lags | **15** | 311 | 312 |
| a node is slowed | 37 | 35 | 72 |

## What three layouts are worth

**Cold**, the best of three layouts for each query reads a third of what the best single layout does. This is the [`cold` scenario](../docs/benchmark.md#scenarios) on one
partition of 1.6 billion rows, on an eight-core VM, with three queries of each shape on 6e7019f and two on ee4471f. A cost is the megabytes read, plus 32 KiB for each request.

| | 6e7019f | ee4471f, with [runs](runs.md) | the bar |
| --- | --- | --- | --- |
| the cheapest layout's cost, as a geometric mean of 18 shapes | 3.93 | 1.50 | 1.31: **missed** |
| a turbine's four sensors for an hour; one series for five | 13; 26 | 1.1; 4.7 | a tenth: met; **missed** |
| the best single layout's cost over that | 2.15 | 3.00 | 3 |
| the same with shortcuts off | 2.9 | 3.7 | |
| the same for CPU time when warm, with shortcuts on and off | 1.7, 1.5 | 1.4, 1.3 | |
| each layout's lead on its best shape, at least | 1.2 | 5.0 | 2 |
| queries whose route cost within 10% of the cheapest | 17% | 42% | 95%: **missed** |
| bytes a row, in all three replicas | 2.77 | 1.80 | 1.8 |

```sh
NODES=3 scripts/bench.sh --scenario cold --turbines 625 --sites 6 --shards 1 --history 370m --seed 11
```

On 0ba92c0d, with `--history 70m --draws 1`, the best single layout cost 2.86 times the cheapest, and 39% of the routes were within 10% of that. Both miss their bars.

**Warm**, with the fixed panels and the earlier format: on 8 cores each, with `--seed 9313 --panel-rate 100 --warmup 25s --duration 15s --versus trefoil.shortcuts=off`, and then `--only-layout by_sensor` too.
The cores include ingest, and merges that were still going on. **At this size and with shortcuts, the layouts are worth nothing.** We have not made the comparison on `wide`.

| 0c9975d | three layouts | three copies of `by_sensor` |
| --- | --- | --- |
| panel p99 and cores | 19 ms, 1.3 | 20 ms, 1.2 |
| the same with shortcuts off | 111 ms, 2.3 | 143 ms, 2.8 |
| bytes a row | 2.69 | 2.85 |

## The Time Series Benchmark Suite

These are milliseconds of CPU for each query of `cpu-only`, in its default form, sent by the suite's own runner. They are from one run on 8-core machines, with 36 million rows
at either size: a row every 10 seconds for 4,000 hosts, and every 100 for 40,000. Trefoil's are the sum of three nodes and their workers, with its caches on. The answers were not compared.
ClickHouse ran on an overloaded host, with a sixth and a third of the rows, so its figures are only a guide. Misses are in bold.

```sh
PYTHONPATH=tests python -m measure.tsbs TSBS_BIN DIR --hosts 40000 --interval 100s
```

| type | 4,000 hosts: Trefoil | DuckDB | ClickHouse | 40,000 hosts: Trefoil | DuckDB | ClickHouse |
| --- | --- | --- | --- | --- | --- | --- |
| `single-groupby-1-1-1` | 4.3 | 5.1 | 13.4 | **10.2** | 5.6 | 7.9 |
| `single-groupby-1-1-12` | 4.0 | 5.7 | 12.4 | 2.9 | 7.8 | 5.1 |
| `single-groupby-1-8-1` | 4.2 | 8.7 | 15.1 | **11.2** | 12.3 | 10.6 |
| `single-groupby-5-1-1` | 2.9 | 7.5 | 14.5 | 2.2 | 8.6 | 11.0 |
| `single-groupby-5-1-12` | 4.3 | 8.1 | 15.2 | 3.4 | 8.8 | 9.1 |
| `single-groupby-5-8-1` | 3.6 | 11.0 | 19.0 | 3.2 | 14.2 | 19.5 |
| `cpu-max-all-1` | 3.5 | 7.3 | 17.4 | 3.1 | 9.9 | 15.7 |
| `cpu-max-all-8` | 8.5 | 13.7 | 25.1 | 7.1 | 16.4 | 26.5 |
| `cpu-max-all-32-24` | 13.2 | 51.0 | 33.5 | 20.1 | 31.0 | 46.7 |
| `high-cpu-1` | 5.2 | 6.8 | 11.2 | **9.3** | 7.4 | 8.3 |
| `groupby-orderby-limit` | 7.1 | 885 | 54 | 69 | 1,069 | 217 |
| `lastpoint` | 46 | 389 | 464 | 458 | 1,067 | 2,421 |
| `double-groupby-1` | 49 | 1,165 | 97 | **4,844** | 1,089 | 497 |
| `double-groupby-5` | 142 | 1,152 | 309 | **10,795** | 2,087 | 1,335 |
| `double-groupby-all` | 248 | 1,315 | 642 | not run | 1,863 | 2,362 |

The three small misses go with being early in a run. After a restart, whichever types came first cost 11 to 12 ms. `single-groupby-1-1-1`, run fourth, cost 2.3, and the other two
cost 2.2 and 3.6 when their queries were repeated. `double-groupby` returns 520,000 rows at 40,000 hosts, and costs a hundred times what it does at 4,000. [Queries like it](local-plans.md#figures) are now up to 1.7 times cheaper, but the suite has not been run again.
`high-cpu-all` was not run.
