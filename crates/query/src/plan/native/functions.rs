//! The ways in which an aggregate's functions can be had from the store's measures.
//!
//! 1. Each is a measure, as in `avg(value)`.
//! 2. Each is a measure of the rows with one value of one tag, as in `avg(value) FILTER (WHERE
//!    sensor = 'wind')`. The store groups by that tag as well, and each function picks its group.
//! 3. None needs more than a few of the rows, which the store finds and the functions then read.
//!    `count(DISTINCT turbine)` needs one row for each turbine. `DISTINCT ON (turbine) ... ORDER BY
//!    time DESC` needs the latest of each series, whatever it then does about ties between series.

use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{BinaryExpr, Case, Cast, Expr, Operator};
use trefoil_model::{ColumnRole, Measure, WHOLE_NUMBER};

use super::Request;
use crate::dialect::MAX;

type Way = fn(&mut Request, &[&AggregateFunction]) -> Option<Vec<Expr>>;

/// What more to ask for, and the functions in terms of the answer.
pub(super) fn translate<'a>(
    keys: Request<'a>,
    functions: &[Expr],
) -> Option<(Request<'a>, Vec<Expr>)> {
    let calls = functions.iter().map(|function| match function {
        Expr::AggregateFunction(call) if call.params.null_treatment.is_none() => Some(call),
        _ => None,
    });
    let calls: Vec<_> = calls.collect::<Option<_>>()?;
    let ways: [Way; 3] = [as_measures, as_pivot, from_few_rows];
    let (request, functions) = ways.into_iter().find_map(|way| {
        let mut request = keys.clone();
        way(&mut request, &calls).map(|functions| (request, functions))
    })?;
    // The store would ask every partition for the latest time of all. Its edge has to ask only one.
    let is_edge = keys.grouping == Default::default()
        && matches!(request.grouping.measures[..], [Measure::LastTime(_)]);
    (!is_edge).then_some((request, functions))
}

fn as_measures(request: &mut Request, calls: &[&AggregateFunction]) -> Option<Vec<Expr>> {
    let column = |call: &&AggregateFunction| {
        let found =
            measure(request, call, &call.params.args).filter(|_| call.params.filter.is_none())?;
        Some(request.measure(found))
    };
    calls.iter().map(column).collect()
}

fn as_pivot(request: &mut Request, calls: &[&AggregateFunction]) -> Option<Vec<Expr>> {
    let mut pivot = None;
    let pick = |call: &&AggregateFunction| {
        let (condition, arguments) = match (&call.params.filter, &call.params.args[..]) {
            (Some(condition), arguments) => (condition, arguments),
            (None, [Expr::Case(Case { expr: None, when_then_expr, else_expr: None })]) => {
                let [(condition, argument)] = &when_then_expr[..] else { return None };
                (condition, std::slice::from_ref(&**argument))
            }
            _ => return None,
        };
        let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = &**condition else {
            return None;
        };
        let tag = request.tag(left).filter(|_| right.as_literal().is_some())?;
        let found = measure(request, call, arguments)?;
        // The count of a group that is missing is not null, but zero.
        if *pivot.get_or_insert(tag) != tag || matches!(found, Measure::Rows | Measure::Count(_)) {
            return None;
        }
        request.group_by(tag);
        let (only, filter) = (vec![request.measure(found)], Some(condition.clone()));
        let pick = AggregateFunction::new_udf(MAX.clone(), only, false, filter, Vec::new(), None);
        Some(Expr::AggregateFunction(pick))
    };
    calls.iter().map(pick).collect()
}

fn from_few_rows(request: &mut Request, calls: &[&AggregateFunction]) -> Option<Vec<Expr>> {
    let mut functions = Vec::new();
    for &call in calls {
        let function = Expr::AggregateFunction(call.clone());
        let ignores_repeats = call.params.distinct || ["min", "max"].contains(&call.func.name());
        if let Some(tags) = only_tags(request, &function).filter(|_| ignores_repeats) {
            tags.into_iter().for_each(|tag| request.group_by(tag));
            functions.push(function);
            continue;
        }
        let passes_series = |filter| only_tags(request, filter).is_some();
        if !wants_latest(request, call) || !call.params.filter.as_deref().is_none_or(passes_series)
        {
            return None;
        }
        functions.push(of_latest_row(request, function)?);
    }
    // Grouped by nothing, the store has a row even where the table has none.
    (!request.grouping.tags.is_empty()).then_some(functions)
}

/// Asks for the latest row of each series, and returns an expression as it applies to those.
pub(super) fn of_latest_row(request: &mut Request, expr: Expr) -> Option<Expr> {
    let (table, mut is_whole) = (request.table, true);
    table.tags.iter().for_each(|&tag| request.group_by(tag));
    let applied = expr.transform_up(|expr| {
        let found = match request.column(&expr).map(|column| table.role(column)) {
            Some(ColumnRole::Time) => last_time(request),
            Some(ColumnRole::Value(_)) => number(request, &expr).map(Measure::Last),
            Some(ColumnRole::Tag(_)) | None => return Ok(Transformed::no(expr)),
        };
        is_whole &= found.is_some();
        Ok(Transformed::yes(found.map_or(expr, |found| request.measure(found))))
    });
    applied.ok().filter(|_| is_whole).map(|applied| applied.data)
}

/// The columns of an expression, in order, if all are tags.
pub(super) fn only_tags(request: &Request, expr: &Expr) -> Option<Vec<usize>> {
    let columns = expr.column_refs().into_iter();
    let mut tags: Vec<_> =
        columns.map(|it| request.tag(&it.clone().into())).collect::<Option<_>>()?;
    tags.sort_unstable();
    Some(tags)
}

/// Whether a call's result is that for the rows which have the latest time.
fn wants_latest(request: &Request, call: &AggregateFunction) -> bool {
    let is_time = |expr| request.column(expr) == Some(request.table.time);
    let params = &call.params;
    !params.distinct
        && match (call.func.name(), &params.args[..], params.order_by.first()) {
            ("max", [time], None) | ("last", [_, time], None) => is_time(time),
            ("first_value", _, Some(key))
            | ("nth_value", [_, Expr::Literal(ScalarValue::Int64(Some(1)), _)], Some(key)) => {
                is_time(&key.expr) && !key.asc
            }
            ("last_value", _, Some(key)) => is_time(&key.expr) && key.asc,
            _ => false,
        }
}

/// The measure that a call would be, with these arguments and without its filter.
fn measure(request: &Request, call: &AggregateFunction, arguments: &[Expr]) -> Option<Measure> {
    let table = request.table;
    let is_time = |expr| request.column(expr) == Some(table.time);
    // Sums are of the widest type of their kind, which changes no value.
    let widened = |expr: &Expr| match expr {
        Expr::Cast(Cast { expr, field }) => number(request, expr).filter(|&column| {
            let is_float = table.columns[column].ty.arrow().is_floating();
            *field.data_type()
                == match table.columns[column].ty.arrow() {
                    DataType::Int64 if call.func.name() == "sum" => WHOLE_NUMBER,
                    _ if is_float => DataType::Float64,
                    _ => DataType::Int64,
                }
        }),
        other => number(request, other),
    };
    if call.params.distinct || !call.params.order_by.is_empty() {
        return None;
    }
    Some(match (call.func.name(), arguments) {
        ("count", [Expr::Literal(value, _)]) if !value.is_null() => Measure::Rows,
        ("count", [argument]) => match table.role(request.column(argument)?) {
            ColumnRole::Value(_) => Measure::Count(number(request, argument)?),
            ColumnRole::Time | ColumnRole::Tag(_) => Measure::Rows,
        },
        ("sum", [argument]) => Measure::Sum(widened(argument)?),
        ("avg", [argument]) => Measure::Mean(widened(argument)?),
        ("min", [argument]) => Measure::Min(number(request, argument)?),
        ("max", [time]) if is_time(time) => last_time(request)?,
        ("max", [argument]) => Measure::Max(number(request, argument)?),
        ("last", [argument, time]) if is_time(time) => Measure::Last(number(request, argument)?),
        _ => return None,
    })
}

/// The value that `expr` is, if the store can measure it.
pub(super) fn number(request: &Request, expr: &Expr) -> Option<usize> {
    request.column(expr).filter(|&column| numbers(request).any(|number| number == column))
}

fn numbers(request: &Request) -> impl Iterator<Item = usize> {
    let values = request.table.values.iter().copied();
    values.filter(|&column| request.table.columns[column].ty.arrow().is_numeric())
}

fn last_time(request: &Request) -> Option<Measure> {
    numbers(request).next().map(Measure::LastTime)
}
