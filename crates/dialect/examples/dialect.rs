//! Times Trefoil's aggregates, buckets and tie-breaking against DataFusion's own.
//!
//! `cargo run --release -p trefoil-dialect --example dialect [-- WORD]` runs the cases whose name has
//! that word. Each query runs on one thread over rows in memory, so nothing hides its arithmetic.
//! The two take turns, and the best of each one's runs is shown.

use std::sync::Arc;
use std::time::Instant;

use arrow::array::{
    ArrayRef, Float64Array, Int64Array, RecordBatch, StringViewArray, TimestampMicrosecondArray,
};
use datafusion::common::Result;
use datafusion::datasource::MemTable;
use datafusion::execution::SessionStateBuilder;
use datafusion::physical_plan::execute_stream;
use datafusion::prelude::{SessionConfig, SessionContext};
use futures::TryStreamExt;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const BATCH: usize = 8192;
const ROWS: usize = 2048 * BATCH;
const TURBINES: usize = 100;
const RUNS: usize = 9;

const CASES: &[(&str, &str)] = &[
    ("sum", "SELECT sum(value) FROM t"),
    ("sum, any magnitudes", "SELECT sum(wild) FROM t"),
    ("sum of integers", "SELECT sum(turbine_id) FROM t"),
    ("sum, groups in runs", "SELECT sum(value) FROM t GROUP BY minute"),
    ("sum, groups interleaved", "SELECT sum(value) FROM t GROUP BY turbine_id"),
    ("sum, 2M groups", "SELECT sum(value) FROM t GROUP BY series"),
    ("avg, groups by text", "SELECT avg(value) FROM t GROUP BY turbine"),
    ("avg, 2M groups", "SELECT avg(value) FROM t GROUP BY series"),
    ("min and max", "SELECT min(value), max(value) FROM t"),
    ("min and max, in runs", "SELECT min(value), max(value) FROM t GROUP BY minute"),
    ("min and max, interleaved", "SELECT min(value), max(value) FROM t GROUP BY turbine_id"),
    ("stddev", "SELECT stddev(value) FROM t GROUP BY turbine_id"),
    ("corr", "SELECT corr(value, turbine_id) FROM t GROUP BY minute"),
    ("median", "SELECT median(value) FROM t GROUP BY turbine_id"),
    ("approximate median", "SELECT approx_median(value) FROM t GROUP BY turbine_id"),
    ("comparison of floats", "SELECT count(*) FROM t WHERE value > 4990"),
    (
        "panel by date_bin",
        "SELECT date_bin(interval '1 minute', time), avg(value), min(value), max(value) FROM t
         GROUP BY 1 ORDER BY 1",
    ),
    (
        "panel by epoch",
        "SELECT floor(extract(epoch from time)/60)*60, avg(value), min(value), max(value) FROM t
         GROUP BY 1 ORDER BY 1",
    ),
    ("panel, top ten", "SELECT turbine, avg(value) FROM t GROUP BY 1 ORDER BY 2 DESC LIMIT 10"),
    ("ties, top rows", "SELECT time, turbine, value FROM t ORDER BY value DESC LIMIT 10"),
    ("ties, limit alone", "SELECT time, turbine, value FROM t LIMIT 10"),
    ("ties, sort", "SELECT time, turbine, value FROM t WHERE minute < 200 ORDER BY time DESC"),
    (
        "ties, latest rows",
        "SELECT DISTINCT ON (turbine) turbine, time, value FROM t ORDER BY turbine, time DESC",
    ),
    (
        "ties, lag",
        "SELECT value - lag(value) OVER (PARTITION BY turbine ORDER BY time) FROM t
         WHERE minute < 200",
    ),
    (
        "ties, moving average",
        "SELECT avg(value) OVER (PARTITION BY turbine ORDER BY time ROWS 59 PRECEDING) FROM t
         WHERE minute < 200",
    ),
];

/// Rows in time order. Values have two decimals, and half are floats widened to doubles.
fn batch(first: usize, rng: &mut StdRng) -> Result<RecordBatch> {
    let rows = || first..first + BATCH;
    let integers = |of: &dyn Fn(usize) -> usize| -> ArrayRef {
        Arc::new(Int64Array::from_iter_values(rows().map(|row| of(row) as i64)))
    };
    let times = rows().map(|row| (1_800_000_000 + row / TURBINES) as i64 * 1_000_000);
    let time = TimestampMicrosecondArray::from_iter_values(times).with_timezone("+00:00");
    let names = rows().map(|row| format!("T{:05}", row % TURBINES));
    let value = Float64Array::from_iter_values(rows().map(|row| {
        let value = f64::from(rng.random_range(0..500_000)) / 100.0;
        if row % 2 == 0 { value } else { f64::from(value as f32) }
    }));
    let wild = rows().map(|_| 10f64.powf(rng.random_range(-100.0..100.0)));
    Ok(RecordBatch::try_from_iter([
        ("time", Arc::new(time) as ArrayRef),
        ("turbine", Arc::new(StringViewArray::from_iter_values(names))),
        ("turbine_id", integers(&|row| row % TURBINES)),
        ("minute", integers(&|row| row / TURBINES / 60)),
        ("series", integers(&|row| row % (1 << 21))),
        ("value", Arc::new(value)),
        ("wild", Arc::new(Float64Array::from_iter_values(wild))),
    ])?)
}

/// The milliseconds that it takes to plan a query, and to run it.
async fn time(context: &SessionContext, sql: &str) -> Result<[f64; 2]> {
    let (state, task) = (context.state(), context.task_ctx());
    let start = Instant::now();
    let logical = state.optimize(&state.create_logical_plan(sql).await?)?;
    let planning = start.elapsed();
    let plan = state.query_planner().create_physical_plan(&logical, &state).await?;
    let start = Instant::now();
    execute_stream(plan, task)?.try_for_each(async |_| Ok(())).await?;
    Ok([planning, start.elapsed()].map(|time| time.as_secs_f64() * 1e3))
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let word = std::env::args().nth(1).unwrap_or_default();
    let mut rng = StdRng::seed_from_u64(1);
    let batches = (0..ROWS).step_by(BATCH).map(|first| batch(first, &mut rng));
    let batches = batches.collect::<Result<Vec<_>>>()?;
    let table = Arc::new(MemTable::try_new(batches[0].schema(), vec![batches])?);
    let builder = || {
        let config = SessionConfig::new().with_target_partitions(1);
        SessionStateBuilder::new().with_config(config).with_default_features()
    };
    let contexts = [builder(), trefoil_dialect::install(builder(), |_, _| false)]
        .map(|builder| SessionContext::new_with_state(builder.build()));
    for context in &contexts {
        context.register_table("t", table.clone())?;
    }

    println!("{ROWS} rows. Milliseconds to run, and to make the logical plan.\n");
    println!("| query | DataFusion | Trefoil | ratio | DataFusion's plan | Trefoil's plan |");
    println!("| --- | --- | --- | --- | --- | --- |");
    for (name, sql) in CASES.iter().filter(|(name, _)| name.contains(&word)) {
        let mut best = [[f64::INFINITY; 2]; 2];
        for _ in 0..RUNS {
            for (context, best) in contexts.iter().zip(&mut best) {
                let [plan, run] = time(context, sql).await?;
                *best = [best[0].min(plan), best[1].min(run)];
            }
        }
        let [[their_plan, theirs], [our_plan, ours]] = best;
        let ratio = ours / theirs;
        println!(
            "| {name} | {theirs:.1} | {ours:.1} | {ratio:.2} | {their_plan:.2} | {our_plan:.2} |"
        );
    }
    Ok(())
}
