"""The pieces of SQL that DuckDB and ClickHouse spell differently."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Dialect:
    #: Templates, by what they mean. Where the quickest way to write one is not exact, `strict NAME` is.
    words: dict[str, str]
    #: Whether it is ClickHouse's, with suffixes such as `If`, `ARRAY JOIN` and `WITH FILL`.
    is_clickhouse: bool


DUCKDB = Dialect(
    {
        "table": "{0}.readings",
        "milliseconds": "epoch_ms({0})",
        "bucket number": "(epoch_us({0}){2}) // {1}000000",
        "later by": " + {0}000000",
        "local start": "epoch(timezone('{2}', date_trunc('{1}', timezone('{2}', to_timestamp({0})))))::bigint",
        "at least": "arg_min({0}, {1})",
        "strict at least": "arg_min({0}, ({1}, {2}))",
        "at greatest": "arg_max({0}, {1})",
        "strict at greatest": "arg_max({0}, ({1}, {2}))",
        "distinct": "count(DISTINCT {0})",
        "deviation": "stddev_samp({0})",
        "correlation": "corr({0}, {1})",
        "approximate percentile": "quantile_cont({0}, {1})",
        "interpolated percentiles": "quantile_cont(value, [{0}, {1}])",
        "discrete percentiles": "quantile_disc(value, [{0}, {1}])",
        "previous": "lag({0})",
        "each of": "unnest([{0}])",
    },
    is_clickhouse=False,
)

CLICKHOUSE = Dialect(
    {
        "table": "{0}",
        "milliseconds": "toUnixTimestamp64Milli({0})",
        "bucket number": "intDiv(toUnixTimestamp64Milli({0}){2}, {1}000)",
        "later by": " + {0}000",
        "local start": "toInt64(toDateTime(dateTrunc('{1}', toDateTime({0}, '{2}')), '{2}'))",
        "at least": "argMin({0}, {1})",
        "strict at least": "argMin({0}, ({1}, {2}))",
        "at greatest": "argMax({0}, {1})",
        "strict at greatest": "argMax({0}, ({1}, {2}))",
        "distinct": "uniqExact({0})",
        "deviation": "stddevSamp({0})",
        "strict deviation": "stddevSampStable({0})",
        "correlation": "corr({0}, {1})",
        "strict correlation": "if(min({0}) < max({0}) AND min({1}) < max({1}), corrStable({0}, {1}), NULL)",
        "approximate percentile": "quantile({1})({0})",
        "strict approximate percentile": "quantileExactInclusive({1})({0})",
        "interpolated percentiles": "quantilesExactInclusive({0}, {1})(value)",
        # On a boundary between two ranks it takes the higher, where the standard takes the lower.
        "discrete percentiles": "quantilesExact({0} - 1e-12, {1} - 1e-12)(value)",
        "previous": "lagInFrame(toNullable({0}))",
        "each of": "arrayJoin([{0}])",
    },
    is_clickhouse=True,
)
