//! `lag`, `lead`, the ranks and aggregates over frames, a whole partition at a time.
//!
//! These functions can work on arrays, but the operator that streams calls them for each row.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, UInt32Array};
use arrow::compute::concat;
use arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_expr::window::{
    PlainAggregateWindowExpr, SlidingAggregateWindowExpr, StandardWindowExpr,
};
use datafusion::physical_plan::windows::BoundedWindowAggExec;
use datafusion::physical_plan::{ExecutionPlan, InputOrderMode, WindowExpr};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use trefoil_dialect::Framed;

use super::coded::{self, Batches};
use super::stand_in::Plan;
use super::{frames, gather, words};

pub(super) fn suits(plan: &Plan) -> bool {
    let Some(window) = plan.downcast_ref::<BoundedWindowAggExec>() else { return false };
    let (calls, schema) = (window.window_expr(), window.input().schema());
    let suits = |call: &Arc<dyn WindowExpr>| {
        let function = call.as_any().downcast_ref::<StandardWindowExpr>();
        let evaluator = function.and_then(|it| it.get_standard_func_expr().create_evaluator().ok());
        (evaluator.is_some_and(|evaluator| !evaluator.uses_window_frame())
            || framed(&**call).is_some())
            && call.partition_by() == calls[0].partition_by()
            && call.partition_by().iter().all(|key| words::is_ordered(key, &schema))
    };
    window.input_order_mode == InputOrderMode::Sorted
        && gather::suits(&window.schema())
        && calls.iter().all(suits)
}

/// The call's aggregate, if it is one that can take all its frames at once.
fn framed(call: &dyn WindowExpr) -> Option<Framed> {
    let sliding = call.as_any().downcast_ref::<SlidingAggregateWindowExpr>();
    let growing = call.as_any().downcast_ref::<PlainAggregateWindowExpr>();
    // The dialect leaves no call a `FILTER`.
    let aggregate =
        sliding.map(|it| it.get_aggregate_expr()).or(growing.map(|it| it.get_aggregate_expr()));
    Framed::of(aggregate?)
}

pub(super) fn run(plan: &Plan, lane: usize, task: Arc<TaskContext>) -> Result<Batches> {
    let calls = plan.downcast_ref::<BoundedWindowAggExec>().expect("it suits").window_expr();
    let (calls, schema, size) = (calls.to_vec(), plan.schema(), task.session_config().batch_size());
    let input = plan.children()[0].schema();
    gather::run(plan, lane, task, move |rows| {
        let order = calls.iter().flat_map(|call| call.order_by()).map(|key| key.expr.clone());
        let read: Vec<_> = calls.iter().flat_map(|call| call.expressions()).chain(order).collect();
        let rows = coded::plain_for(&rows, &input, &read)?;
        let starts = partitions(&rows, &input, calls[0].partition_by())?;
        // Small partitions share a batch, and large ones have several.
        let mut at = 0;
        let some_partitions = std::iter::from_fn(move || {
            let rest = starts.get(at..).filter(|rest| rest.len() > 1)?;
            let count = rest.partition_point(|&start| start <= rest[0] + size).max(2);
            at += count - 1;
            Some(with_results(&rows, &rest[..count], &calls, &schema))
        });
        Ok(stream::iter(some_partitions)
            .map_ok(move |rows| split(rows, size))
            .try_flatten()
            .boxed())
    })
}

/// The partitions that lie between these rows, with a further column for each call.
pub fn with_results(
    rows: &RecordBatch,
    starts: &[usize],
    calls: &[Arc<dyn WindowExpr>],
    schema: &SchemaRef,
) -> Result<RecordBatch> {
    let between = |start: usize, end: usize| rows.slice(start, end - start);
    let (_, mut columns, count) = between(starts[0], starts[starts.len() - 1]).into_parts();
    for call in calls {
        let framed = framed(&**call);
        let results = starts.windows(2).map(|ends| {
            let rows = between(ends[0], ends[1]);
            match &framed {
                Some(fold) => fold.over(&call.evaluate_args(&rows)?, &frames::of(&**call, &rows)?),
                None => call.evaluate(&rows),
            }
        });
        let results: Vec<ArrayRef> = results.collect::<Result<_>>()?;
        columns.push(concat(&results.iter().map(AsRef::as_ref).collect::<Vec<_>>())?);
    }
    Ok(coded::batch(schema, columns, count)?)
}

/// Copies, since an operator above would count all of a buffer against each slice of it.
fn split(rows: RecordBatch, size: usize) -> impl Stream<Item = Result<RecordBatch>> {
    gather::in_order(UInt32Array::from_iter_values(0..rows.num_rows() as u32), rows, size)
}

/// The row at which each partition of sorted rows begins, and then their number.
fn partitions(
    rows: &RecordBatch,
    schema: &SchemaRef,
    keys: &[PhysicalExprRef],
) -> Result<Vec<usize>> {
    let mut starts = vec![0, rows.num_rows()];
    for key in keys {
        let (nulls, words) = words::with_nulls(&words::evaluate(key, rows, schema)?)?;
        for words in nulls.iter().chain([&words]) {
            starts.extend((1..words.len()).filter(|&row| words[row] != words[row - 1]));
        }
    }
    starts.sort_unstable();
    starts.dedup();
    Ok(starts)
}
