"""Trefoil beside ClickHouse and DuckDB, on the same rows, queries and cores.

| module | its job |
| --- | --- |
| `comparison` | the steps of a run |
| `ours` | Trefoil: the benchmark itself, and then its queries again on the table at rest |
| `tape` | the rows and queries of that run, for the peers |
| `clickhouse`, `duck` | each peer's tables |
| `shapes`, `writer`, `dialects` | a query's description as SQL for one set-up of a peer |
| `race` | a peer's best set-up for each query |
| `answers` | whether two answers agree |
| `summary`, `tuned` | the figures, and the bars that they are held against |

docs/benchmark.md says what is measured, and journal/clickhouse-and-duckdb.md how the peers' set-ups were chosen.
"""
