//! Keeps a condition such as `random() < 0.1` where the query has it.
//!
//! DataFusion moves it like any other, below groups, windows and joins. It is then drawn for other
//! rows than the query says, and a sample of groups becomes all groups, each with part of its rows.

use std::sync::Arc;

use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{Expr, Filter, LogicalPlan};

use super::rule::{Inner, Rewritten};

/// The rule that moves filters down, for only those conditions that may be moved.
pub(super) fn around_volatile(plan: LogicalPlan, push_down: Inner) -> Rewritten {
    // The rule takes adjacent filters, and the condition of a join below them, in one step.
    let (mut conditions, mut below) = (Vec::new(), &plan);
    while let LogicalPlan::Filter(filter) = below {
        conditions.splice(..0, split_conjunction(&filter.predicate));
        below = &filter.input;
    }
    if matches!(below, LogicalPlan::Join(join) if join.filter.iter().any(Expr::is_volatile)) {
        return Ok(Transformed::no(plan));
    }
    if !conditions.iter().any(|condition| condition.is_volatile()) {
        return push_down(plan);
    }
    // The others go into a filter of their own, which is the next to be visited.
    let (fixed, movable): (Vec<_>, Vec<_>) =
        conditions.into_iter().cloned().partition(Expr::is_volatile);
    let mut plan = below.clone();
    for condition in [movable, fixed].into_iter().filter_map(conjunction) {
        plan = LogicalPlan::Filter(Filter::try_new(condition, Arc::new(plan))?);
    }
    Ok(Transformed::yes(plan))
}
