# Figures of 0.2.0

**One 32-core host carries the whole fleet, but misses its targets with varied panels.** It misses up to 1% of 1,200 a second, and 8% while a lost node is rebuilt. Their p99 is 265 ms at best. With fixed panels and no node lost, the targets hold.

Figures are of 0.2.0, unless they name a commit from the hours before it. 9b22ba1 is the version before, and v0.1.0 the first. Lists give every run, and misses are in bold.
No checked answer was wrong. [benchmark.md](../docs/benchmark.md) explains the terms, and [the journal](measuring-the-release.md) has more of each run.

The *quiet host* ran six nodes and the driver, and nothing else: 32 virtual cores of an AMD EPYC (Zen 3, without AVX-512), 128 GiB, and a real disk. The *crowded host* gave eight shared cores with AVX-512, and tmpfs, so only its CPU times count.

## The whole fleet

40,000 turbines write 4.5 million rows a second, beside 1,200 varied panels and five studies. The versions took turns on the quiet host, with seeds 74601 to 74603. The history is shorter than most windows, which flatters both.

```sh
TREFOIL_MEMORY=8GiB scripts/bench.sh --profile wide --panels varied --seed 74601 \
    --history 10m --warmup 80s --duration 30s --timeout 5s --check-time 5s
```

| waits in ms | target | 9b22ba1 | 0.2.0 | 0.2.0 with a node lost |
| --- | --- | --- | --- | --- |
| panels refused or timed out | none | 48%, 51%, 53% | **0.01%, 0.14%, 1.04%** | **8.3%** |
| all panels: p50 | | 373, missed, missed | 15, 29, 31 | 62 |
| all panels: p99 | | missed | 353, 583, missed | missed |
| p99: a turbine | 100 | missed | 89, **135, 158** | **3,055** |
| a site | 100 | missed | **127, 206, 272** | **3,247** |
| a region | 100 | missed | **824, 2,221, missed** | **missed** |
| a model | 100 | missed | **391, 649, 886** | **missed** |
| the fleet | 1,000 | missed | 957, **1,930, missed** | **missed** |
| writes | 100 | 207, 202, 191 | 48, 60, 62 | 77 |
| studies refused or over 5 s | | 29%, 31%, 10% | none, none, 7% | 30% |
| cores that the nodes kept busy | | 29.8, 29.8, 30.0 | 20.7, 28.5, 29.3 | 28.7 |
| fullest node's peak, GiB | 8 | 4.7, 5.2, 5.1 | 6.6, 6.7, 6.5 | |
| loading the history, ns of CPU a row | | 823, 766, 735 | 483, 490, 457 | |

A percentile is *missed* if it falls among the panels that got no answer. The last column continues the first run (`--scenario loss`), for the 60 s until the node was rebuilt. Ten of those were `grace`, whose default is 5 minutes. No write was refused.

### An hour of history

One run, with `--seed 88123 --history 1h --duration 120s --check-time 15s`, had all 32 cores of the crowded host to itself. They are quicker than the quiet host's, and its files were in memory.
**0.08%** of the panels timed out, and no study. The p50 was 11 ms and the p99 **265**, on 29.5 cores. A turbine's p99 was 50, a site's 75, a region's **915**, a model's **246**, the fleet's **2,917** and the writes' 24.
Its 18.5 billion rows took 1.82 bytes each.

### Other loads

These are single runs, with those flags changed. Waits are in ms.

| commit | flags | panels missed | p50 | p99 | writes' p99 | cores |
| --- | --- | --- | --- | --- | --- | --- |
| bf39f63e | `--history 1h --duration 80s --seed 31877` | **7.0%** | 93 | **missed** | **185** | 30.7 |
| d0e001a7 | `--panels mixed --warmup 60s --duration 20s --seed 55303` | **5.9%** | 41 | **missed** | **122** | 23.2 |
| d0e001a7 | `--panels fixed --scenario loss --warmup 40s --seed 55302` | none | 5.4 | 46 | 21 | 11.1 |
| | the same, until the lost node was rebuilt | none | 6.8 | 158 | 37 | 19.8 |

After that loss, the worst class reached **3.4 times** its target in one window of 10 s, where 3 are allowed.

**Capacity** with varied panels was **389 a second**, on 12 cores, after the second run above (`--scenario steady,capacity`). That takes the classes of one target together: a region's p99 was still 210 ms.
With fixed panels, on 34b06095 (`--scenario capacity --warmup 20s --duration 20s --seed 66212`), the search held 3,400 and 3,700 a second, but 3,700 then failed the longer stage.

## Against v0.1.0

1,000 turbines, an hour of history and 300 fixed panels a second, in turns on the quiet host: `TREFOIL_MEMORY=8GiB scripts/bench.sh --warmup 15s --duration 20s --timeout 5s --seed 66201`, and the next two seeds.

| | v0.1.0 | 34b06095 |
| --- | --- | --- |
| panels' p99, ms | 72, 73, 85 | 7.6, 8.0, 7.0 |
| writes' p99, ms | 33, 32, 59 | 8.4, 7.4, 7.1 |
| cores | 10.0, 11.1, 9.1 | 1.1, 1.0, 0.9 |
| bytes a row, in all three replicas | 2.52, 2.53, 2.54 | 1.84, 1.86, 1.85 |

## Ingest, disk and rebuilding

One partition of full size, with 148 million rows, on four nodes of the crowded host. The two versions ran side by side: `PYTHONPATH=tests python -m measure.partition 84311`, and the next two seeds.
Times are ns of CPU a row, with all three replicas, their merging, and what idle nodes cost.

| | 9b22ba1 | 0.2.0 | aim |
| --- | --- | --- | --- |
| in bulk | 560, 609, 633 | **339, 371, 390** | a quarter of the old |
| live, a second at a time | 1,576, 1,762, 1,714 | **1,402, 1,520, 1,535** | a third |
| rebuilding `by_time` | 110, 109, 103 | **55, 50, 48** | a fifth |
| `by_region` | 88, 81, 78 | **36, 39, 41** | a fifth |
| `by_sensor` | 100, 92, 76 | **27, 24, 24** | a fifth |
| bytes a row, merged | 1.99, 1.92, 1.97 | 1.96, 1.88, 1.96 | 2 |

## Against ClickHouse and DuckDB

Trefoil's CPU time over that of the better [tuned peer](../docs/benchmark.md), as geometric means of the kinds of query, on the crowded host. The peers run embedded, without replicas or a network.

```sh
cargo xtask peers --panels mixed --turbines 400 --history 30m --panel-rate 30 --studies 66 \
    --duration 20 --together --seed 84301    # and the next two
```

| | three runs | aim | the worst kind (aim 1.5) |
| --- | --- | --- | --- |
| a refresh | **0.42, 0.30, 0.27** | 0.15 | **1.6**, 0.6, 0.9 |
| a first sight | **2.14, 1.45, 1.48** | 0.5 | **7.9, 3.6, 5.1** |
| the same, with its plan cached | 0.84, 0.61, 0.60 | | |
| a study | **2.06, 1.63, 1.51** | 0.5 | **5.0, 5.5, 4.6** |
| bulk rows: three replicas over one ClickHouse table | **0.60, 0.53, 0.65** | 0.5 | |
| live rows, in partitions of a twentieth of full size | **11, 8, 8** | 1 | |

## What three layouts are worth

One run of [`cold`](../docs/benchmark.md) on 1.6 billion rows, on the crowded host:

```sh
NODES=3 scripts/bench.sh --scenario cold --turbines 625 --sites 6 --shards 1 --history 370m --draws 2 --seed 84321
```

From disk, the best single layout costs **3.9 times** the reads of the best of three for each query, where the aim is 5. In memory it costs 1.5 times the CPU.
The router does not get all of that: only **28%** of its choices cost within 10% of the cheapest, where the aim is 95%.

## Ways in and out

Ns of CPU for a narrow row, by `PYTHONPATH=tests python -m measure.ways` on the crowded host: the median and the worst of three alternating runs. [The journal](ways-in-and-out.md) has every way, and wide rows.

| | 9b22ba1 | 61d6ae92 |
| --- | --- | --- |
| out: `SELECT` as text | 720, 883 | 167, 257 |
| out: Flight | 496, 667 | 124, 129 |
| out: HTTP as JSON | 1,044, 1,197 | 123, 149 |
| out: `export` as Parquet | 1,322, 1,430 | 367, 399 |
| in: `INSERT` | 3,429, 3,774 | 1,880, 2,563 |
| in: Flight | 1,069, 1,339 | 1,032, 1,362 |
| in: binary `COPY` | 888, 933 | **1,014, 1,320** |
| in: line protocol | 1,453, 1,523 | **1,814, 1,961** |
| in: `import` of CSV | 1,183, 1,338 | **1,646, 1,953** |

## Scale

These are single runs. The first two have the whole fleet and varied panels, on EPYC VMs with AVX-512, by [`scripts/machines.py`](more-machines.md).

- **Twelve machines of 8 cores, with an hour of history**, missed 2 panels of 108,000, at a p99 of 118 ms. A site's p99 was 82, a region's **183** and the writes' **113**.
  After a node was lost they missed **1.7%** over 90 s, nearly all in the 37 s before it was rebuilt.
- **Four times the machines** (24 of 4 cores, against 6) answered 4.3 and 3.9 times the panels within their targets, on two seeds.
- **1,000 nodes on one 32-core host** took 400 one-row writes and 1,200 panels a second at a p99 of 68 ms. No request failed when 30 were killed. A site's panel took 1.8 ms, against 0.7 on six nodes,
  and an idle node 0.6% of a core and 23 MiB. [The command](scale.md) is `cargo xtask scale --nodes 1000 --favour-voters --seconds 12`.

## Not measured

- The whole fleet for 15 minutes, with a day of history, with a zone lost, or with bursts. An hour of history on the quiet host only before the last tuning.
- `day` and `deep` at their full sizes, and any table larger than memory.
- Rebuilding a partition of billions of rows.
- Lag, skew and the Time Series Benchmark Suite. [Earlier versions' figures](earlier-figures.md) are in the journal.
