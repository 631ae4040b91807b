# An export answered in UTC, and changed two kinds of value in Parquet

**Found by** independent tests of a data engineer's day and of the operator's tools.

| how it showed | cause | fix |
| --- | --- | --- |
| With `PGTZ`, daily sums differed from those of `trefoil sql`. | The command set the zone, although it spells times itself. | It leaves the zone alone. |
| DuckDB read `-infinity` as a day in 290309 BC. | DuckDB's is the negative of the largest count, and ours the smallest. | That is written, and both are read. |
| `1.50` beside `2.5` came back as `1.5`. | A column of Parquet has one scale. | The command says so. The numbers are equal, and writing texts instead would break every reader that sums the column. |

**Tests.** `test_an_export_answers_in_the_connections_zone_and_spells_times_in_utc`, `test_duckdb_reads_exported_infinities_as_such` and `test_an_export_says_if_parquet_cannot_keep_last_zeros`.
