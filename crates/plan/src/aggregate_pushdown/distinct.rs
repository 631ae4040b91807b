//! Undoes the optimiser's way with `count(DISTINCT x)`, which is to group by `x` first.
//!
//! That suits a scan. For the store it would mean a cell for each machine in each bucket of a chart,
//! where one set for each bucket will do.

use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan};

use super::{Written, inline};

/// The one aggregate that has the same result as this one and the one beneath it, if the lower only
/// has one more key, and the upper takes that key, or the least of leasts or greatest of greatests.
pub(super) fn as_written(upper: &Aggregate) -> Option<Written<'_>> {
    let LogicalPlan::Aggregate(lower) = inline::source(&upper.input) else { return None };
    let Written { scan, mut keys, calls: lower_calls } = Written::of(lower)?;
    let (extra, count) = (keys.pop()?, keys.len());
    let position = |expr: &Expr| super::position_of(expr.try_as_col()?, lower);
    let upper_keys = inline::all(&upper.group_expr, &upper.input)?;
    upper_keys.iter().map(position).eq((0..count).map(Some)).then_some(())?;

    let undo = |call: Expr| {
        let Expr::AggregateFunction(mut call) = call else { return None };
        let ([argument], params) = (&call.params.args[..], &call.params) else { return None };
        (params.filter.is_none() && params.order_by.is_empty()).then_some(())?;
        let (at, name) = (position(argument)?.checked_sub(count)?, call.func.name());
        let is_extreme = ["min", "max"].contains(&name);
        match at.checked_sub(1).map(|at| &lower_calls[at]) {
            None if name == "count" || is_extreme => {
                (call.params.args, call.params.distinct) = (vec![extra.clone()], !is_extreme);
                Some(Expr::AggregateFunction(call))
            }
            Some(same @ Expr::AggregateFunction(it)) if is_extreme && it.func == call.func => {
                Some(same.clone())
            }
            _ => None,
        }
    };
    let calls = inline::all(&upper.aggr_expr, &upper.input)?.into_iter().map(undo);
    Some(Written { scan, keys, calls: calls.collect::<Option<_>>()? })
}
