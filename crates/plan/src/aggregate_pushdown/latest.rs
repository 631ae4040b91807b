//! Finds `row_number() OVER (PARTITION BY tags ORDER BY time DESC) = 1`, the portable way to ask for
//! the latest rows.
//!
//! A row that is not the latest of its series is never the first of its partition. So the window
//! need see only the latest of each, which the store finds without reading the past.

use arrow::datatypes::DataType;
use datafusion::common::{Column, ScalarValue};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, Expr, Filter, LogicalPlan, Operator, TableScan};
use trefoil_scan::states::ZoneStates;

use super::{Request, functions, inline};
use crate::table::UserTable;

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
        && call.params.partition_by.iter().all(|key| request.only_tags(key).is_some())
        && request.column(&key.expr) == Some(table.time)
        && !key.asc
        && split_conjunction(&filter.predicate).into_iter().any(keeps_first)
        && window.input.schema().fields().iter().all(|field| field.name() != number)
        // Grouped by nothing, the store has a row even where the table has none.
        && !table.tags.is_empty();
    if !qualifies {
        return None;
    }
    let columns = scan.projected_schema.fields().iter().map(|it| Column::from_name(it.name()));
    let columns = columns.map(|column| functions::of_latest_row(&mut request, column.into()));
    let columns = columns.collect::<Option<_>>()?;
    Some((scan, request, columns))
}
