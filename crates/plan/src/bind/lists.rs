//! The order in which the aggregates of one `SELECT` list their values.
//!
//! PostgreSQL gives all of them the rows in one order, so the elements of two arrays pair. Here rows come in no order,
//! and each call sorts its own. So calls that are to pair get the same keys, which tell apart all rows that differ in any of them.

use datafusion::logical_expr::expr::{AggregateFunction, AggregateFunctionParams};
use datafusion::logical_expr::{Case, Expr, SortExpr};
use trefoil_dialect::ORDERED;

use super::is_constant;

/// The calls whose elements pair. `(array_agg(x))[n]` is bound as `nth_value`.
const PAIRED: [&str; 3] = ["array_agg", "string_agg", "nth_value"];

/// Orders the lists among all the calls of a `SELECT`, whose input has the order `inherited`.
pub(super) fn order_lists<'a>(calls: impl Iterator<Item = &'a mut Expr>, inherited: &[SortExpr]) {
    let mut alike: Vec<Vec<&mut AggregateFunctionParams>> = Vec::new();
    for call in calls {
        let Expr::AggregateFunction(AggregateFunction { func, params }) = call else { continue };
        if params.distinct || !ORDERED.contains(&func.name()) {
            continue;
        }
        if params.order_by.is_empty() {
            params.order_by = inherited.to_vec();
        }
        if PAIRED.contains(&func.name()) {
            match alike.iter_mut().find(|it| it[0].order_by == params.order_by) {
                Some(others) => others.push(params),
                None => alike.push(vec![params]),
            }
        }
    }
    for calls in alike.into_iter().filter(|it| it.len() > 1) {
        let mut order = calls[0].order_by.clone();
        for key in calls.iter().filter_map(|it| key_of(it)) {
            if order.iter().all(|it| it.expr != key) {
                order.push(key.sort(true, false));
            }
        }
        calls.into_iter().for_each(|it| it.order_by.clone_from(&order));
    }
}

/// A call's value, as a key of the other calls. It is computed only where the call's `FILTER` passes, since it may fail elsewhere.
fn key_of(call: &AggregateFunctionParams) -> Option<Expr> {
    let value = call.args[0].clone();
    if is_constant(&value) {
        return None;
    }
    let key = match call.filter.clone().filter(|_| value.try_as_col().is_none()) {
        Some(filter) => Expr::Case(Case::new(None, vec![(filter, Box::new(value))], None)),
        None => value,
    };
    // Each copy of `random()` would be drawn anew.
    (!key.is_volatile()).then_some(key)
}
