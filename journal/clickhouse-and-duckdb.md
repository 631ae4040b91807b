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
