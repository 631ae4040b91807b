//! Judges whether the operators that a replica is sent are [bounded](trefoil_dialect::bounded).

use arrow::datatypes::{DataType, Schema};
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::limit::LocalLimitExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::windows::BoundedWindowAggExec;
use trefoil_dialect::bounded::{Footprint, MAX_GROUPING_SETS, is_fixed};

use super::ScanExec;
use crate::barrier::{self, BarrierKind};
use crate::operators::stand_in::Plan;
use crate::operators::{join, sort, window};

/// Protobuf decodes at most a hundred nested messages. An operator takes two, an expression three.
/// A local plan may have more, and is decoded once before it is relied on.
const MAX_OPERATORS: usize = 8;
/// The best so many rows are sorted in one step.
const MAX_TOP_ROWS: usize = 1 << 20;
/// What an expression may make of each row, if it is worked out for all the rows of a piece in one step.
const MAX_BYTES_AT_ONCE: usize = 256;

/// What a fragment makes of each row that it scans, if it is bounded.
pub fn of(top: &Plan) -> Option<Footprint> {
    let mut footprint = Footprint::default();
    add_all(&mut footprint, top, Some(MAX_OPERATORS)).map(|()| footprint)
}

/// `room` is how many operators there may be, outside a local plan.
fn add_all(all: &mut Footprint, plan: &Plan, room: Option<usize>) -> Option<()> {
    if plan.is::<ScanExec>() {
        return Some(());
    }
    let room = match room {
        Some(room) if barrier::kind_of(plan) != Some(BarrierKind::Pieces) => {
            Some(room.checked_sub(1)?)
        }
        _ => None,
    };
    plan.children().into_iter().try_for_each(|input| add_all(all, input, room))?;
    let input = plan.children().first()?.schema();
    if room.is_some() { add_operator(all, plan, &input) } else { add_local(all, plan, &input) }?;
    all.end_operator();
    Some(())
}

fn add_local(all: &mut Footprint, plan: &Plan, input: &Schema) -> Option<()> {
    if let Some(join) = plan.downcast_ref::<HashJoinExec>().filter(|_| join::suits(plan)) {
        for (left, right) in join.on() {
            all.add_key(left, input)?;
            all.add_key(right, &join.right().schema())?;
        }
        join.filter().map_or(Some(()), |it| add_at_once(all, it.expression(), it.schema()))
    } else if let Some(sort) = plan.downcast_ref::<SortExec>().filter(|_| sort::suits(plan)) {
        sort.expr().iter().try_for_each(|key| add_at_once(all, &key.expr, input))
    } else if let Some(window) = plan.downcast_ref::<BoundedWindowAggExec>() {
        let is_small = |ty: &DataType| is_fixed(ty) || *ty == DataType::Utf8View;
        (window::suits(plan) && plan.schema().fields().iter().all(|it| is_small(it.data_type())))
            .then_some(())?;
        window.window_expr().iter().try_for_each(|call| {
            let order = call.order_by().iter().map(|key| key.expr.clone());
            let mut read =
                call.expressions().into_iter().chain(order).chain(call.partition_by().to_vec());
            read.try_for_each(|expr| add_at_once(all, &expr, input))
        })
    } else if barrier::kind_of(plan).is_some() {
        Some(())
    } else {
        add_operator(all, plan, input)
    }
}

/// Adds an expression that is not worked out in short steps. So it must make little, and of no text.
fn add_at_once(all: &mut Footprint, expr: &PhysicalExprRef, input: &Schema) -> Option<()> {
    let is_number = |column: &Column| is_fixed(input.field(column.index()).data_type());
    (expr.is::<Column>() || collect_columns(expr).iter().all(is_number)).then_some(())?;
    let before = all.fixed_bytes();
    all.add(expr, input).filter(|()| all.fixed_bytes() - before <= MAX_BYTES_AT_ONCE)
}

fn add_operator(all: &mut Footprint, plan: &Plan, input: &Schema) -> Option<()> {
    if let Some(filter) = plan.downcast_ref::<FilterExec>() {
        all.add(filter.predicate(), input)
    } else if let Some(projection) = plan.downcast_ref::<ProjectionExec>() {
        projection.expr().iter().try_for_each(|column| all.add(&column.expr, input))
    } else if let Some(sort) = plan.downcast_ref::<SortExec>() {
        sort.fetch().filter(|&rows| rows <= MAX_TOP_ROWS)?;
        sort.expr().iter().try_for_each(|key| all.add_key(&key.expr, input))
    } else if let Some(aggregate) = plan.downcast_ref::<AggregateExec>() {
        let keys = aggregate.group_expr();
        keys.expr().iter().try_for_each(|(key, _)| all.add_key(key, input))?;
        let mut calls = aggregate.aggr_expr().iter().zip(aggregate.filter_expr());
        calls.try_for_each(|(call, filter)| all.add_aggregate(call, filter.as_ref(), input))?;
        (keys.groups().len() <= MAX_GROUPING_SETS).then_some(())
    } else {
        // Protobuf has 32 bits for a limit, and one that large saves nothing anyway.
        i32::try_from(plan.downcast_ref::<LocalLimitExec>()?.fetch()).ok().map(drop)
    }
}
