//! Splits an aggregate over a `UNION ALL` into one over each branch, and one over those.
//!
//! The store can then work out the part that is over a scan, from its summaries and tiles. That is how years of a
//! continuous aggregate are added up, together with its latest buckets. Sums of doubles stay exact on the way.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Column, ScalarValue};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{
    Aggregate, Expr, ExprSchemable, LogicalPlan, Projection, Union, lit,
};
use trefoil_dialect::{Rewritten, SUM, in_parts};

use super::aggregate_pushdown::{inline, named};
use super::table::UserTable;

/// The optimiser's rule that does so, if a branch reads a continuous aggregate's stored buckets.
pub(super) fn aggregate_of_union(plan: LogicalPlan) -> Rewritten {
    let LogicalPlan::Aggregate(aggregate) = &plan else { return Ok(Transformed::no(plan)) };
    Ok(split(aggregate).map_or(Transformed::no(plan), Transformed::yes))
}

fn split(
    Aggregate { input, group_expr, aggr_expr, schema, .. }: &Aggregate,
) -> Option<LogicalPlan> {
    let LogicalPlan::Union(union) = inline::source(input) else { return None };
    let scans = union.inputs.iter().filter_map(|it| inline::scan_under(it));
    scans.filter_map(UserTable::of).find(|it| it.entry.table.continuous().is_some())?;
    (!group_expr.iter().any(|it| matches!(it, Expr::GroupingSet(_)))).then_some(())?;

    // They start with an invisible character, as no column of a query would.
    let name = |at: usize| format!("\u{2063}part {at}");
    let column = |at| Expr::from(Column::from_name(name(at)));
    let (mut parts, mut wholes) = (inline::all(group_expr, input)?, Vec::new());
    for call in inline::all(aggr_expr, input)? {
        let Expr::AggregateFunction(AggregateFunction { func, params }) = call else { return None };
        let ([argument], false, []) = (&params.args[..], params.distinct, &params.order_by[..])
        else {
            return None;
        };
        let own = column(parts.len());
        let (part, whole) = match (func.name(), argument.get_type(&union.schema).ok()?) {
            ("min" | "max", _) | ("sum", DataType::Int64 | DataType::Decimal128(..)) => {
                (&func, func.call(vec![own]))
            }
            ("count", _) => (&func, SUM.call(vec![own])),
            (name @ ("sum" | "avg"), DataType::Float64) => {
                let (steps, nothing) = (in_parts(name)?, lit(ScalarValue::Float64(None)));
                (&steps.part, steps.whole.call(vec![nothing, lit(0i64), own]))
            }
            _ => return None,
        };
        wholes.push(whole);
        parts.push(Expr::AggregateFunction(AggregateFunction { func: part.clone(), params }));
    }
    let over = |branch: &Arc<LogicalPlan>| {
        let own = |column: &Column| {
            let at = union.schema.maybe_index_of_column(column)?;
            Some(Column::from(branch.schema().qualified_field(at)).into())
        };
        let parts = parts.iter().enumerate();
        let parts =
            parts.map(|(at, it)| Some(inline::with_columns(it.clone(), own)?.alias(name(at))));
        let mut keys: Vec<_> = parts.collect::<Option<_>>()?;
        let calls = keys.split_off(group_expr.len());
        Some(Arc::new(LogicalPlan::Aggregate(
            Aggregate::try_new(branch.clone(), keys, calls).ok()?,
        )))
    };
    let branches = Union::try_new(union.inputs.iter().map(over).collect::<Option<_>>()?).ok()?;
    let keys = (0..group_expr.len()).map(column).collect();
    let whole = Aggregate::try_new(LogicalPlan::Union(branches).into(), keys, wholes).ok()?;
    let columns = named(whole.schema.columns().into_iter().map(Expr::from).collect(), schema);
    let renamed = Projection::try_new(columns, LogicalPlan::Aggregate(whole).into());
    renamed.ok().map(LogicalPlan::Projection)
}
