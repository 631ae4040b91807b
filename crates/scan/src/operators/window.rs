//! `lag`, `lead`, the ranks and aggregates over frames, a whole partition at a time.
//!
//! These functions can work on arrays, but the operator that streams calls them for each row.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, UInt32Array};
use arrow::compute::{concat, take_record_batch};
use arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::{Result, ScalarValue};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_expr::expressions::{BinaryExpr, CastExpr, Column, Literal};
use datafusion::physical_expr::split_conjunction;
use datafusion::physical_expr::window::{
    PlainAggregateWindowExpr, SlidingAggregateWindowExpr, StandardWindowExpr,
};
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowUDFExpr};
use datafusion::physical_plan::{ExecutionPlan, InputOrderMode, WindowExpr};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use trefoil_dialect::Framed;

use super::coded::{self, Batches};
use super::sort::{self, Leading};
use super::stand_in::{Plan, StandIn, over};
use super::{frames, gather, words};
use crate::barrier;

/// The memory of results is reserved in steps of this size.
const RESERVED_AT_ONCE: usize = 1 << 20;

pub(crate) fn suits(plan: &Plan) -> bool {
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

/// The stand-in for a window that suits. It does the work of a sort right below it too, so the rows are gathered once.
pub(super) fn stand_in(window: &Plan, leading: Option<Leading>) -> Result<Plan> {
    let below = StandIn::original(window.children()[0]);
    let window =
        if sort::suits(below) { over(window, vec![below.clone()])? } else { window.clone() };
    Ok(StandIn::plan(window, move |window, lane, task| run(window, leading, lane, task)))
}

/// If a filter passes only the first rows of a window's partitions, the same over a window that drops most others early.
pub(super) fn for_leading_rows(plan: &Plan) -> Option<Plan> {
    let filter = plan.downcast_ref::<FilterExec>()?;
    split_conjunction(filter.predicate()).into_iter().find_map(|test| {
        let test = test.downcast_ref::<BinaryExpr>()?;
        let bound = test.right().downcast_ref::<Literal>()?.value();
        let is_upper = matches!(test.op(), Operator::Eq | Operator::Lt | Operator::LtEq);
        (is_upper && bound.data_type().is_integer()).then_some(())?;
        let ScalarValue::UInt32(Some(rows)) = bound.cast_to(&DataType::UInt32).ok()? else {
            return None;
        };
        over(plan, vec![with_leading(filter.input(), test.left(), rows as usize)?]).ok()
    })
}

fn with_leading(plan: &Plan, place: &PhysicalExprRef, rows: usize) -> Option<Plan> {
    let widened = place.downcast_ref::<CastExpr>().filter(|it| *it.cast_type() == DataType::Int64);
    let column = widened.map_or(place, CastExpr::expr).downcast_ref::<Column>()?.index();
    let [input] = plan.children()[..] else { return None };
    if let Some(projection) = plan.downcast_ref::<ProjectionExec>() {
        return over(plan, vec![with_leading(input, &projection.expr()[column].expr, rows)?]).ok();
    } else if barrier::only_forgets(plan) {
        return over(plan, vec![with_leading(input, place, rows)?]).ok();
    }
    let window = Some(StandIn::original(plan)).filter(|_| plan.is::<StandIn>())?;
    let [call] = window.downcast_ref::<BoundedWindowAggExec>()?.window_expr() else { return None };
    let function = call.as_any().downcast_ref::<StandardWindowExpr>()?.get_standard_func_expr();
    let name = function.as_any().downcast_ref::<WindowUDFExpr>()?.fun().name();
    // A sort may have more keys than the window has, and those would part rows of one rank.
    let sorted_by = input.downcast_ref::<SortExec>()?.expr();
    let is_own = |key: &PhysicalExprRef| {
        call.partition_by().contains(key) || call.order_by().iter().any(|it| it.expr.eq(key))
    };
    let suits = ["row_number", "rank"].contains(&name)
        && column == input.schema().fields().len()
        && sorted_by.iter().all(|key| is_own(&key.expr));
    suits.then(|| stand_in(window, Some(Leading { keys: call.partition_by().len(), rows })).ok())?
}

fn run(
    plan: &Plan,
    leading: Option<Leading>,
    lane: usize,
    task: Arc<TaskContext>,
) -> Result<Batches> {
    let calls = plan.downcast_ref::<BoundedWindowAggExec>().expect("it suits").window_expr();
    let (calls, schema, size) = (calls.to_vec(), plan.schema(), task.session_config().batch_size());
    let (below, input) = (plan.children()[0], plan.children()[0].schema());
    let keys =
        below.downcast_ref::<SortExec>().filter(|_| sort::suits(below)).map(|it| it.expr().clone());
    let chain = [below.clone(), plan.clone()];
    let reserved = MemoryConsumer::new("window results").register(task.memory_pool());
    gather::run_chain(&chain[usize::from(keys.is_none())..], lane, task, move |mut rows| {
        if let Some(keys) = keys {
            let order = sort::order_of(&rows, &input, &keys, leading)?;
            rows = take_record_batch(&rows, &UInt32Array::from(order))?;
        }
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
            reserved.free();
            let hold = |bytes: usize| match bytes > reserved.size() + RESERVED_AT_ONCE {
                true => reserved.try_resize(bytes),
                false => Ok(()),
            };
            Some(with_results(&rows, &rest[..count], &calls, &schema, hold))
        });
        Ok(stream::iter(some_partitions)
            .map_ok(move |rows| split(rows, size))
            .try_flatten()
            .boxed())
    })
}

/// The partitions that lie between these rows, with a further column for each call. `hold` is told how
/// much memory their [long values](Framed::over) take in all, and fails if that is too much.
pub fn with_results(
    rows: &RecordBatch,
    starts: &[usize],
    calls: &[Arc<dyn WindowExpr>],
    schema: &SchemaRef,
    mut hold: impl FnMut(usize) -> Result<()>,
) -> Result<RecordBatch> {
    let mut held = 0;
    let between = |start: usize, end: usize| rows.slice(start, end - start);
    let (_, mut columns, count) = between(starts[0], starts[starts.len() - 1]).into_parts();
    for call in calls {
        let framed = framed(&**call);
        let results = starts.windows(2).map(|ends| {
            let rows = between(ends[0], ends[1]);
            let Some(fold) = &framed else { return call.evaluate(&rows) };
            let (args, frames) = (call.evaluate_args(&rows)?, frames::of(&**call, &rows)?);
            let result = fold.over(&args, &frames, &mut |bytes| hold(held + bytes))?;
            held += 2 * Framed::held_for(&result);
            Ok(result)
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
