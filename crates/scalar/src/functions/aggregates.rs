//! The signatures of the aggregates. The query engine computes them.

use std::sync::LazyLock;

use super::Table;
use crate::Function;
use crate::function::Body;

const SIGNATURES: [&str; 14] = [
    "any_value first_value last_value max min mode(T) T; first last(T, any) T; nth_value(T, int4) T",
    "count approx_distinct(any) int8; array_agg(T) T[]; string_agg(text, text) text",
    "bool_and bool_or every(bool) bool",
    "bit_and bit_or bit_xor(int2) int2; bit_and bit_or bit_xor(int4) int4",
    "bit_and bit_or bit_xor(int8) int8",
    "sum(int2) int8; sum(int4) int8; sum(int8) numeric; sum(float4) float4",
    "avg(int2) float8; avg(int4) float8; avg(int8) float8; avg(float4) float8",
    "sum avg(float8) float8; sum avg(numeric) numeric; sum avg(interval) interval",
    "median approx_median stddev stddev_pop stddev_samp variance var_pop var_samp(float8) float8",
    "percentile_cont approx_percentile_cont(float8, float8) float8",
    "percentile_disc(float8, T) T",
    "corr covar_pop covar_samp regr_avgx regr_avgy regr_intercept(float8, float8) float8",
    "regr_r2 regr_slope regr_sxx regr_sxy regr_syy(float8, float8) float8",
    "regr_count(float8, float8) int8",
];

static TABLE: LazyLock<Table> = LazyLock::new(|| {
    let mut table = Table::default();
    SIGNATURES.iter().for_each(|it| table.add(it, Body::Comparison));
    table
});

/// Every signature of an aggregate, by name.
pub fn aggregates() -> impl Iterator<Item = &'static Function> {
    TABLE.0.values().flatten()
}
