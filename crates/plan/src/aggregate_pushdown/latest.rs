//! Finds `row_number() OVER (PARTITION BY tags ORDER BY time DESC) = 1`, the portable way to ask for
//! the latest rows.
//!
//! A row that is not the latest of its series is never the first of its partition. So the window
//! need see only the latest of each, which the store finds without reading the past.
//!
//! Where a `row_number` goes by a value instead, the window need see only each partition's best row, which the store keeps in tiles.

use std::collections::HashSet;

use arrow::datatypes::DataType;
use datafusion::common::{Column, ScalarValue};
use datafusion::logical_expr::expr::{AggregateFunction, WindowFunction};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, Expr, Filter, LogicalPlan, Operator, TableScan};
use trefoil_dialect::{CANONICAL, FIRST_VALUE};
use trefoil_model::Grouping;
use trefoil_scan::states::ZoneStates;

use super::{Found, Request, Written, functions, inline};
use crate::table::UserTable;

/// A group's best row costs as much to keep and send as many rows do to sort, so its buckets must be at least so wide.
const MIN_BUCKET: i64 = 300_000_000;

/// If a filter keeps only such rows: the scan under it, what to ask for in its place, and the scan's
/// columns in terms of the answer.
pub(super) fn find<'a>(
    filter: &'a Filter,
    states: &'a ZoneStates,
) -> Option<(&'a TableScan, Request<'a>, Vec<Expr>)> {
    let LogicalPlan::Window(window) = inline::source(&filter.input) else { return None };
    let scan = inline::scan_under(&window.input)?;
    let source = UserTable::of(scan)?;
    let table = &*source.entry.table;
    let mut request = Request::new(source, scan, states)?;

    let number = window.schema.fields().last()?.name();
    let keeps_first = |predicate: &Expr| {
        let Expr::BinaryExpr(BinaryExpr { left, op, right }) = predicate else { return false };
        let left = inline::all(std::slice::from_ref(left), &filter.input).unwrap_or_default();
        let column = match &left[..] {
            [Expr::Cast(cast)] if cast.field.data_type().is_integer() => &*cast.expr,
            [other] => other,
            _ => return false,
        };
        let bound = right.as_literal().filter(|it| it.data_type().is_integer());
        let bound = bound.and_then(|it| it.cast_to(&DataType::Int64).ok());
        column.try_as_col().is_some_and(|column| column.name == *number)
            && matches!(
                (op, bound),
                (Operator::Eq | Operator::LtEq, Some(ScalarValue::Int64(Some(1))))
                    | (Operator::Lt, Some(ScalarValue::Int64(Some(2))))
            )
    };
    let [Expr::WindowFunction(call)] = &inline::all(&window.window_expr, &window.input)?[..] else {
        return None;
    };
    let key = call.params.order_by.first()?;
    let qualifies = ["row_number", "rank", "dense_rank"].contains(&call.fun.name())
        && call.params.filter.is_none()
        && split_conjunction(&filter.predicate).into_iter().any(keeps_first)
        && window.input.schema().fields().iter().all(|field| field.name() != number);
    if !qualifies {
        return None;
    }
    let is_for_latest = call.params.partition_by.iter().all(|key| request.only_tags(key).is_some())
        && request.column(&key.expr) == Some(table.time)
        && !key.asc
        // Grouped by nothing, the store has a row even where the table has none.
        && !table.tags.is_empty();
    if !is_for_latest {
        return best_rows(call, (scan, &request))
            .map(|(request, columns)| (scan, request, columns));
    }
    let columns = scan.projected_schema.fields().iter().map(|it| Column::from_name(it.name()));
    let columns = columns.map(|column| functions::of_latest_row(&mut request, column.into()));
    let columns = columns.collect::<Option<_>>()?;
    Some((scan, request, columns))
}

/// What to ask for the first row of each of a window's partitions, and the scan's columns in terms of the answer.
fn best_rows<'a>(
    call: &WindowFunction,
    (scan, rows): (&'a TableScan, &Request<'a>),
) -> Option<(Request<'a>, Vec<Expr>)> {
    let (keys, mut order) = (call.params.partition_by.clone(), call.params.order_by.clone());
    let value = match &order.first()?.expr {
        Expr::ScalarFunction(it) if it.func == *CANONICAL => &it.args[0],
        other => other,
    };
    (call.fun.name() == "row_number" && !keys.is_empty()).then_some(())?;
    rows.number(value)?;
    let columns =
        scan.projected_schema.fields().iter().map(|it| Column::from_name(it.name()).into());
    let columns: Vec<Expr> = columns.collect();
    // All the calls must pick the same row.
    order.extend(columns.iter().map(|it| it.clone().sort(true, false)));
    let mut seen = HashSet::new();
    order.retain(|key| !keys.contains(&key.expr) && seen.insert(key.expr.clone()));
    let is_key = |column: &Expr| keys.contains(column) && rows.tag(column).is_some();
    let first = |column: &Expr| {
        let (function, arguments) = (FIRST_VALUE.clone(), vec![column.clone()]);
        let call =
            AggregateFunction::new_udf(function, arguments, false, None, order.clone(), None);
        Expr::AggregateFunction(call)
    };
    let calls = columns.iter().filter(|it| !is_key(it)).map(first).collect();
    let found = Found::of(Written { scan, keys: keys.clone(), calls }, rows.states)?;
    let Grouping { grid, row_keys, .. } = &found.request.grouping;
    let are_large = row_keys.is_empty() && grid.is_none_or(|it| it.width >= MIN_BUCKET);
    (are_large && !found.regroups()).then_some(())?;
    let mut firsts = found.functions.into_iter();
    let columns = columns.into_iter().map(|it| if is_key(&it) { Some(it) } else { firsts.next() });
    Some((found.request, columns.collect::<Option<_>>()?))
}
