//! Takes the keys that are the same in every row out of a `GROUP BY` or a `DISTINCT`.
//!
//! As a key, the `now()` of `SELECT DISTINCT site, now()` would be worked out for each row, so that
//! all of them would be read. It would also make another grouping of each refresh, which no cache knows.

use std::sync::Arc;

use datafusion::common::Column;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::functions_aggregate::count::count;
use datafusion::logical_expr::{Aggregate, Expr, Filter, LogicalPlan, Projection, lit};
use trefoil_dialect::Rewritten;

use super::aggregate_pushdown::{inline, named};
use super::table::UserTable;

/// It starts with an invisible character, as no column of a query would.
const ROWS: &str = "\u{2063}rows";

/// The optimiser's rule that computes such keys once for each group, above the aggregate.
pub(super) fn constant_keys(plan: LogicalPlan) -> Rewritten {
    let LogicalPlan::Aggregate(aggregate) = &plan else { return Ok(Transformed::no(plan)) };
    let Aggregate { input, group_expr, aggr_expr, schema, .. } = aggregate;
    let constants = Vec::from_iter(group_expr.iter().map(|key| as_constant(key, input)));
    let is_table = |node: &LogicalPlan| {
        Ok(matches!(node, LogicalPlan::TableScan(scan) if UserTable::of(scan).is_some()))
    };
    if constants.iter().all(Option::is_none)
        || schema.fields().len() != group_expr.len() + aggr_expr.len()
        || !input.exists(is_table)?
    {
        return Ok(Transformed::no(plan));
    }
    let varying = group_expr.iter().zip(&constants).filter(|it| it.1.is_none());
    let (keys, mut calls) = (Vec::from_iter(varying.map(|it| it.0.clone())), aggr_expr.clone());
    // Without keys there would be a group even of no rows.
    let has_no_keys = keys.is_empty();
    calls.extend(has_no_keys.then(|| count(lit(1i64)).alias(ROWS)));
    let mut groups = LogicalPlan::Aggregate(Aggregate::try_new(input.clone(), keys, calls)?);
    if has_no_keys {
        let has_rows = Expr::from(Column::from_name(ROWS)).gt(lit(0i64));
        groups = LogicalPlan::Filter(Filter::try_new(has_rows, Arc::new(groups))?);
    }
    let mut constants = constants.into_iter();
    let column = |column: Column| constants.next().flatten().unwrap_or(column.into());
    let columns = named(schema.columns().into_iter().map(column).collect(), schema);
    Ok(Transformed::yes(LogicalPlan::Projection(Projection::try_new(columns, groups.into())?)))
}

/// What a key stands for, if that depends on no row.
fn as_constant(key: &Expr, input: &LogicalPlan) -> Option<Expr> {
    let varies = |part: &Expr| {
        Ok(matches!(
            part,
            Expr::Column(_)
                | Expr::GroupingSet(_)
                | Expr::OuterReferenceColumn(..)
                | Expr::ScalarSubquery(_)
                | Expr::Exists(_)
                | Expr::InSubquery(_)
                | Expr::SetComparison(_)
        ))
    };
    let key = inline::all(std::slice::from_ref(key), input)?.pop()?;
    matches!(key.exists(varies), Ok(false)).then_some(key)
}
