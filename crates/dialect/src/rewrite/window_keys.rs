//! Gives windows keys that DataFusion can reason about: plain columns, and none of them twice.
//!
//! It sorts by a window's keys, and later proves to itself that the rows are in that order. The
//! proof fails, and the query with it, for some computed keys and for an `ORDER BY` that repeats a
//! key of the `PARTITION BY`.

use std::sync::Arc;

use datafusion::common::{Column, Result};
use datafusion::logical_expr::{Expr, LogicalPlan, Projection};

use super::expressions::unaliased;
use super::keys;

/// The same calls, over an input that has a further column for each key that they compute.
pub fn simplify(
    input: Arc<LogicalPlan>,
    calls: Vec<Expr>,
) -> Result<(Arc<LogicalPlan>, Vec<Expr>)> {
    let mut columns: Vec<Expr> = keys::columns(input.schema()).collect();
    let given = columns.len();
    let mut as_column = |key: &mut Expr| {
        *key = unaliased(std::mem::take(key));
        if !matches!(key, Expr::Column(_) | Expr::Literal(..)) {
            let place = columns.iter().position(|column| super::expressions::bare(column) == key);
            let name = format!("__key_{}", place.unwrap_or(columns.len()));
            if place.is_none() {
                columns.push(key.clone().alias(&name));
            }
            *key = Expr::Column(Column::from_name(name));
        }
    };

    let mut calls: Vec<Expr> = calls.into_iter().map(unaliased).collect();
    for call in &mut calls {
        let Expr::WindowFunction(call) = call else { continue };
        let (partition_by, order_by) = (&mut call.params.partition_by, &mut call.params.order_by);
        partition_by.iter_mut().for_each(&mut as_column);
        order_by.iter_mut().for_each(|key| as_column(&mut key.expr));
        // Such a key orders nothing. But a RANGE or GROUPS frame needs one, so the last is kept.
        let first = order_by.first().map(|key| key.expr.clone().sort(true, false));
        order_by.retain(|key| !partition_by.contains(&key.expr));
        if order_by.is_empty() {
            order_by.extend(first);
        }
    }
    if columns.len() == given {
        return Ok((input, calls));
    }
    Ok((Arc::new(LogicalPlan::Projection(Projection::try_new(columns, input)?)), calls))
}
