//! Judges whether the operators that a replica is sent are [bounded](trefoil_dialect::bounded).

use std::sync::Arc;

use arrow::datatypes::Schema;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::limit::LocalLimitExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use trefoil_dialect::bounded::{Footprint, MAX_GROUPING_SETS};

use super::ScanExec;

/// Protobuf decodes at most a hundred nested messages. An operator takes two, an expression three.
const MAX_OPERATORS: usize = 8;
/// The best so many rows are sorted in one step.
const MAX_TOP_ROWS: usize = 1 << 20;

/// What a fragment makes of each row that it scans, if it is bounded.
pub fn of(top: &Arc<dyn ExecutionPlan>) -> Option<Footprint> {
    let chain = std::iter::successors(Some(top), |operator| operator.children().pop());
    let chain: Vec<_> = chain.take(MAX_OPERATORS + 1).collect();
    let (scan, chain) = chain.split_last()?;
    let mut footprint = scan.is::<ScanExec>().then(Footprint::default)?;
    for operator in chain.iter().rev() {
        let [input] = operator.children()[..] else { return None };
        add_operator(&mut footprint, operator, &input.schema())?;
        footprint.end_operator();
    }
    Some(footprint)
}

fn add_operator(all: &mut Footprint, plan: &Arc<dyn ExecutionPlan>, input: &Schema) -> Option<()> {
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
