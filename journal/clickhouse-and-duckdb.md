# Setting up ClickHouse and DuckDB

A comparison is worth only as much as the care taken over the other side. These are the set-ups that were tried for
`cargo xtask peers` ([docs/benchmark.md](../docs/benchmark.md#beside-clickhouse-and-duckdb)), with ClickHouse 26.9 and
DuckDB 2.0.1, on ten minutes of `shard` (68M rows). The machine was overloaded with other work, so only figures from one
table can be compared. To repeat one, change the constants at the top of the files in [tests/peers](../tests/peers).

## ClickHouse

CPU-milliseconds for the five classes of panel that favour `by_sensor`, on that order. Each query ran twice on every set-up
in turn, and the lesser time counted.

| set-up | ms | |
| --- | --- | --- |
| enums, LZ4, one thread | 8.3 | |
| **the same, with a cache of uncompressed blocks** | **7.4** | chosen; embedded, that cache has a size of 0 unless it is given one |
| `LowCardinality` instead of enums | 8.8 | |
| no compression | 7.9 | seven times the disk |
| ZSTD(1) | 9.8 | |
| ALP for the value | 8.2 | |
| skipping indexes on site and turbine | 8.6 | 7.5 with the cache; a granule has all of a model's sites |
| those, and granules of 2,048 rows | 8.7 | |
| four threads | 10.2 | |
| no `PREWHERE` | 11.3 | |
| no compiling; `pread`; `mmap` | 8.4; 8.4; 8.3 | |

`SELECT 1` alone takes 1.6 ms, and no panel much under 6. That fixed cost is why a rollup gains it so little here.

Our first attempt ran each set-up's queries in a block of their own. It found ZSTD(9) a third quicker than LZ4, which was only
the machine's load changing. Hence the turns.

**Size**, in bytes a row of `by_sensor`: LZ4 3.36; double delta, ALP and ZSTD(3) 1.78; ALP and ZSTD(9) 1.70; **ZSTD(9) without
ALP 1.42** (with deltas for the keys). We had expected ALP to win. Half of the models send floats widened to doubles, which
are not decimals.

**Ingest.** Parsing Arrow with dictionaries into enums cost 195 ns a row, against 25 for its native format, and would have been
a quarter of its bill. So the table that is measured is fed from another table.

## DuckDB

The whole mix on the best order, on one thread; the two ran at the same time.

| tags | ms | bytes a row of `by_sensor` |
| --- | --- | --- |
| **enums** | **12.0** | 6.0 |
| text | 26.4 | 6.9 |

`EXPLAIN ANALYZE` shows that conditions on enums prune row groups, `IN` included.

## Not flattering ourselves

- Trefoil keeps partial results and the peers do not, so a few queries asked again and again would measure a cache. It gets the
  benchmark's whole population of dashboards, with windows that move, for a whole minute.
- A partition that has been quiet for five minutes is sealed, and is cheaper to query. That is turned off.
- Rows at rest are the easy case. The figure while writing is of the real load, and is held against the peers at rest.
- Only the nodes' own processes were counted at rest, and not their workers, which plan every new query and run the joins. That was
  missed when workers came. They are counted, and a test holds the count against `system.nodes`.
- First sight has no cached plan either, since the peers plan every query. On a tiny table that decides the figure: 2.4 times the better
  peer's CPU, against 0.85 with plans cached (fixed panels, 12 turbines, six minutes, a build with checks). It leaves out what storing the tiles costs.
  A restart before each panel would have counted that, but also cold indexes and new workers, against peers that are warm.

## Any panel, and not only nine

The peers' SQL was made from Trefoil's by regular expressions, which knew nine panels and six studies. A grammar has no such list.

| way | |
| --- | --- |
| more regular expressions | A rollup needs to know what a measure means: the mean of `value * 3.6` is in one, and that of `abs(value)` is not. |
| a general translator, such as SQLGlot | Not tried. It keeps a query's structure, so a `LATERAL` would stay one where ClickHouse's users write `argMax`. |
| **from the description that the checker uses** | Chosen. The tape gives it as JSON, and a new shape does not compile until it is described. |

Where it is not clear which spelling is quicker, a shape has both and they race: window functions against sorted arrays in ClickHouse, a join against a
pivot for the power curve, and a join on a range against one on buckets for `after_events`. That last is no `ASOF` join, since its spans overlap.

**Checking must not slow the peers down.** Trefoil's `last` takes the greatest value among rows of one time, which needs `argMax(value, (time, value))`,
and nobody would write that. So the plain form is timed, and the strict one is run only if the plain one's answer differs. On three seeds of about 870 mixed queries, 15 to 37
needed it, and none then differed. The checks found that the tape's models are not in the order of their names, so that enums sorted
wrongly, and that `stddevSampStable` of one row is infinity.

DuckDB's CPU-milliseconds on `(sensor, site, turbine, time)`, for mixed panels on an hour of 40 turbines (16M rows). The least of three tries counted, on a busy machine.

| choice | one way | the other | |
| --- | --- | --- | --- |
| an approximate percentile (22 queries) | **`quantile_cont`, 12.7** | `approx_quantile`, 13.8 | the exact one is no slower |
| a window's two ends beside the rollup (167) | a scan for each, 17.1 | one with `OR`, 12.6 | We had guessed the opposite. Both race, since an order by time may prune two scans better. |
| rows in a row group (610) | 122,880, the default: 8.7 | **16,384: 7.7** | A table gets about 1,000 groups, within those two sizes. Not tried on a larger table. |
| the same with the rollup (206) | 12.9 | **10.1** | |
| the call from Python (303, on 1.4M rows, mean of three) | `sql`, 4.4 | `execute`, 3.6 | `execute` ran second, and copies the answer once more. A query has one try with each. |

## What the mixed panels leave out

On the same table, 64 of 134 `beyond` panels and 48 of 127 `events` panels found no row: a level is drawn from any turbine at any time, so one site's hour
tends to be all on one side of it. An empty answer is the worst case for a search from the newest row back, and the best for pruning by maxima, so both sorts were kept. The report
counts the empty answers of each kind. 102 of 150 overlays had no earlier period, which only more history mends, and a shift of a day needs more than `day` has.
