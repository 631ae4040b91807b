# What a panel costs besides its rows

## The problem

The whole fleet has 64 shards on six nodes and 1,200 panels a second, a hundred of them new. A wholly cached panel took 1.9 to 3.8 ms, where its bare
messages take 0.25 to 0.44. A shard that was asked cost 0.2 ms, `SELECT 1` 2 ms, and a new shape 20.

To see only those costs, the benchmark ran with 64 thin shards: `--profile wide --panels varied --turbines 256 --sites 128 --shards 64 --panel-rate 120` on six nodes.
The host was shared, at a load of 15 to 280 on 32 cores, and the same work took up to twice the CPU time from one run to the next. So the figures are single runs, and small differences mean nothing.

## What was changed

| change | what showed the need | its gain |
| --- | --- | --- |
| [The directory of tags](directory-of-tags.md) | Two requests in three found nothing. | Query threads went from 5.8 to 3.8 ms a panel, but the writes' threads, which it does not touch, fell by a quarter too. A turbine's chart now costs what a site's does: 0.89 and 0.80 ms. |
| Three shards speak for the rest in quotes | Quoting was 0.63 ms of 6.8 a panel on the replicas alone. | 9 quotes in place of 192. 3.8 to 3.5 ms a panel, which is within the noise. |
| Constant answers are kept | `SELECT 1` needed a worker. | 2 ms to 0.035 |
| One probe for each node | Each late replica was probed by a call of its own, ten times a second by each node. | Not measured by itself. |
| [Detours](detours.md) | A third of the replicas' time went to the wrong layouts. | In the whole fleet's last 1,000 queries, the share of the replicas' time in scans of mixed layouts went from 40% to 28%, and then to 58% in a run that refused less. The second round of changes has no measurement here. |
| A request is a few tasks that each plan and run | All eleven shares were planned on a query thread, and each then woke two threads. | Not measured by itself. |
| Exact locks for single flight | With 4,096 shared locks and a hundred held by scans of a low priority, most panels of 64 shards would wait for a stranger. Found by reading. | Not measured by itself. |
| A worker hands a new panel back | It crossed between the processes five times, read all 40,000 assets again, and was held for as long as rows were read. | With 40,000 assets, a first sight by subquery went from 18 to 13 ms for a farm, and from 23 to 17 for a region, with other changes between the runs. One without a subquery went from 10 to 13, since its template is now built twice at once, and its second sight from 2.2 to 1.1. |

A witness with no rows makes a scan ask every partition after all. Without that, a filter that the directory cannot judge would be priced at nothing, and read from the first layout.

## Distance to the floor

The CPU time of the nodes' query threads for one chart of 300 points, asked again and again by one client, in the quietest and the last run:

| ms | before | now | bare messages | aim |
| --- | --- | --- | --- | --- |
| `SELECT 1` | 2 | 0.02 to 0.035 | | |
| a site | 1.9 | 0.80 to 1.14 | 0.25 | 0.7 |
| a turbine | 3.8 | 0.89 to 0.90 | 0.25 | 0.7 |
| all 64 shards | | 5.7 to 6.2 | 0.44 | |
| each further shard | 0.2 | 0.07 to 0.08 | | 0.04 |

The first column is from an earlier study on another cluster. Both aims are missed. Of a shard's time, over half is the store's: planning its tiles, and reading the window's edge.
The mix of varied panels went from 5.8 to 3.2 ms a panel on the query threads, with all of the store's changes, while the writes' threads fell by two fifths from the host alone. So that ratio shows little.

## Wrong guesses, and what was left

- **Long lists were expected to dominate.** A subquery for 5,000 turbines is hashed, sent to six nodes and decoded at each refresh. Measured, all that is about 0.4 ms, on one panel in fifteen. So no protocol for prepared scans was built.
- **Routes are not kept between refreshes.** Routing takes 4 µs a shard, which is 0.07 cores for the whole fleet.
- **Planning has no hot spot.** A plain chart takes 1.5 ms to parse, bind and optimise, and no function has a twentieth of it.
- **The allocator is a tenth of the query threads' time,** nearly all of it the first touch of a cold block.
- **Link-time optimisation** was not weighed: one cold build of DataFusion for each setting was more than the shared host could spare. `codegen-units` cannot be set for releases without changing
  the `checked` profile, which inherits it; `lto` can.

## On the whole fleet

The largest gain was [huge pages](huge-pages.md). The rest were trimmings. These are cores in single profiles of the whole fleet, with different histories, and the first with another seed.
Huge pages and other work are in the two later ones too. No change was built by itself.

| change | what is counted | 5 min, before | 20 min, before | 10 min, after, twice |
| --- | --- | ---: | ---: | ---: |
| A live partition passes long states on unmerged. Sketches add to their buckets in place, sort sparse decimals by digits, and are not copied to be written. | merging calls' states | 1.73 | 1.78 | 1.05, 2.10 |
| Aggregates share a busy file's descriptor for a second. | `openat` | 0.14 | 0.24 | 0.06, 0.05 |
| A selection remembers its ranks as runs, and a search of blocks probes eight at once. | comparing ranks | 0.38 | 0.60 | 0.31, 0.26 |

So **no gain is shown for the states.** The run with 1.05 missed 209 panels, and the one with 2.10 missed 21.

Three later changes have no measurement: an exact percentile counts its values before they travel, a scan no longer copies its version for each batch, and a long list of tags is not looked through for a bound.

**What failed.** A study of one second decodes every run from its start, one value after another. Decoding 16 runs abreast, with the kernels of strips, was expected to be over twice as quick. Against the time of expanding the same rows' keys,
it went from 1.9 to 1.9 with AVX-512, and from 2.1 to 2.3 with AVX2. Unpacking the residuals and turning the lanes back into rows cost what the predictions had. It is `segment/abreast.rs` in 040fbc06.

**What is left,** in cores: system calls 2.3, planning on replicas 1.6, the allocator 1.0, merging states up to 2.1, studies 1.0, planning new shapes 0.6, and quotes 0.4. The aim was to take out four. By these figures and the paired trial of huge pages, two or three are, but the whole fleet is still saturated and cannot confirm that. Planning's floor is a few dozen misses of the cache, or 10 µs a partition, and it takes about 70.
A study is late not for its cost but for its priority: on a saturated host it gets no core.
