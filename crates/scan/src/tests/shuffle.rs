//! Runs a query on shuffled copies of a table `t`.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, Float64Array, Int64Array, RecordBatch, StringViewArray, TimestampMicrosecondArray,
    UInt32Array,
};
use arrow::compute::{concat_batches, take_record_batch};
use arrow::row::{RowConverter, SortField};
use arrow::util::display::{ArrayFormatter, FormatOptions};
use datafusion::common::Result;
use datafusion::datasource::MemTable;
use datafusion::execution::SessionStateBuilder;
use datafusion::physical_plan::collect;
use datafusion::prelude::{SessionConfig, SessionContext};
use datafusion_proto::bytes::{physical_plan_from_bytes, physical_plan_to_bytes};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

/// 2027-01-04 00:00 UTC, a Monday, in seconds.
pub const MONDAY: i64 = 1_799_020_800;

/// `t(time, tag, n, v)`, from seconds after [`MONDAY`], a tag and a value. `n` is the seconds again.
pub fn table(rows: &[(i64, &str, Option<f64>)]) -> RecordBatch {
    let times = rows.iter().map(|row| (MONDAY + row.0) * 1_000_000);
    let time = TimestampMicrosecondArray::from_iter_values(times).with_timezone("+00:00");
    RecordBatch::try_from_iter_with_nullable([
        ("time", Arc::new(time) as ArrayRef, false),
        ("tag", Arc::new(StringViewArray::from_iter_values(rows.iter().map(|row| row.1))), false),
        ("n", Arc::new(Int64Array::from_iter_values(rows.iter().map(|row| row.0))), false),
        ("v", Arc::new(rows.iter().map(|row| row.2).collect::<Float64Array>()), true),
    ])
    .unwrap()
}

/// A table with these values, one a second, under one tag.
pub fn values(values: &[f64]) -> RecordBatch {
    table(&(0..).zip(values).map(|(second, &v)| (second, "a", Some(v))).collect::<Vec<_>>())
}

/// Rows full of ties, nulls and sums that round. Tag `odd` has the zeros, NaNs and infinities.
pub fn awkward() -> RecordBatch {
    let odd = [0.0, -0.0, f64::NAN, -f64::NAN, f64::from_bits(u64::MAX), f64::INFINITY, 1.0];
    let mut rng = StdRng::seed_from_u64(0);
    let rows: Vec<_> = (0..400)
        .map(|_| {
            let tag = ["a", "b", "a tag too long to be inline", "odd"][rng.random_range(0..4)];
            let value = match (tag, rng.random_range(0..8)) {
                (_, 0) => None,
                ("odd", _) => Some(odd[rng.random_range(0..odd.len())]),
                (_, 1) => Some(rng.random_range(-1e15..1e15)),
                _ => Some(f64::from(rng.random_range(-20..20)) / 10.0),
            };
            (rng.random_range(0..25), tag, value)
        })
        .collect();
    table(&rows)
}

pub fn context(config: SessionConfig) -> SessionContext {
    let builder = SessionStateBuilder::new().with_config(config).with_default_features();
    SessionContext::new_with_state(trefoil_dialect::install(builder, |_, _| false).build())
}

/// One run. Odd seeds pass the plan through its encoding, as a plan for another node would.
/// Even ones give it stand-ins.
pub async fn run(rows: &RecordBatch, sql: &str, seed: usize) -> Result<RecordBatch> {
    let (partitions, batch) = [(1, 8192), (3, 7), (4, 2), (2, 50)][seed % 4];
    let mut config = SessionConfig::new().with_target_partitions(partitions).with_batch_size(batch);
    config.options_mut().optimizer.enable_physical_uncorrelated_scalar_subquery = false;
    if seed % 4 == 2 {
        // Partial aggregates give up on grouping, and send a state for each row.
        config.options_mut().execution.skip_partial_aggregation_probe_rows_threshold = 1;
        config.options_mut().execution.skip_partial_aggregation_probe_ratio_threshold = 0.0;
    }
    let mut order: Vec<u32> = (0..rows.num_rows() as u32).collect();
    if seed > 0 {
        order.shuffle(&mut StdRng::seed_from_u64(seed as u64));
    }
    let mut split = vec![Vec::new(); partitions];
    for (index, chunk) in order.chunks(batch).enumerate() {
        split[index % partitions]
            .push(take_record_batch(rows, &UInt32Array::from(chunk.to_vec()))?);
    }
    let context = context(config);
    context.register_table("t", Arc::new(MemTable::try_new(rows.schema(), split)?))?;
    let mut plan = context.sql(sql).await?.create_physical_plan().await?;
    if seed % 2 == 1 {
        plan = physical_plan_from_bytes(&physical_plan_to_bytes(plan)?, &context.task_ctx())?;
    } else {
        plan = crate::operators::with_stand_ins(plan)?;
    }
    let schema = plan.schema();
    Ok(concat_batches(&schema, &collect(plan, context.task_ctx()).await?)?)
}

/// The one answer: columns joined by spaces, and rows by commas.
///
/// Rows are compared in order if the query ends in an `ORDER BY`, and otherwise are sorted first.
pub async fn answer(rows: &RecordBatch, sql: &str) -> String {
    let outermost = sql.rsplit_once("ORDER BY").map(|(_, tail)| tail);
    let is_ordered =
        outermost.is_some_and(|tail| tail.matches('(').count() == tail.matches(')').count());
    let mut answers = Vec::new();
    for seed in 0..6 {
        let batch = run(rows, sql, seed).await.unwrap_or_else(|error| panic!("{sql}: {error}"));
        let mut lines = lines(&batch);
        if !is_ordered {
            lines.sort();
        }
        answers.push(lines);
        let differs = answers[0].iter().zip(&answers[seed]).find(|(first, this)| first != this);
        assert_eq!(differs, None, "order {seed} changes the answer to {sql}");
        assert_eq!(answers[0].len(), answers[seed].len(), "{sql}");
    }
    answers.swap_remove(0).into_iter().map(|(_, text)| text).collect::<Vec<_>>().join(", ")
}

/// Each row's bits, and its text.
fn lines(batch: &RecordBatch) -> Vec<(Vec<u8>, String)> {
    let fields = batch.columns().iter().map(|column| SortField::new(column.data_type().clone()));
    let bits =
        RowConverter::new(fields.collect()).unwrap().convert_columns(batch.columns()).unwrap();
    let options = FormatOptions::new().with_null("null");
    let columns = batch.columns().iter().map(|c| ArrayFormatter::try_new(c, &options).unwrap());
    let columns: Vec<_> = columns.collect();
    let text = |row| columns.iter().map(|c| c.value(row).to_string()).collect::<Vec<_>>().join(" ");
    (0..batch.num_rows()).map(|row| (bits.row(row).data().to_vec(), text(row))).collect()
}

/// Checks a table of queries and their answers, and reports all that are wrong.
pub async fn check(rows: &RecordBatch, cases: &[(&str, &str)]) {
    let mut wrong = Vec::new();
    for &(sql, want) in cases {
        let got = answer(rows, sql).await;
        if got != want {
            wrong.push(format!("{sql}\n   got: {got}\n  want: {want}"));
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

/// Checks that a query fails in every order, with an error that says this.
pub async fn check_refused(rows: &RecordBatch, sql: &str, message: &str) {
    for seed in 0..4 {
        let error = run(rows, sql, seed).await.expect_err(sql).to_string();
        assert!(error.contains(message), "{sql}: {error}");
    }
}
