//! How an aggregate's functions are had from the store.
//!
//! Each becomes a measure. The store computes the commonest by itself, and those are the ones that its
//! summaries can answer. Any other is a formula, whose states it keeps without knowing them.
//!
//! There is one other way, for functions that need only a few of the rows, which the store finds and
//! the functions then read. `count(DISTINCT turbine)` needs one row for each turbine. `DISTINCT ON
//! (turbine) ... ORDER BY time DESC` needs the latest of each series, whatever it then does about ties.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, ScalarValue};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{Case, Cast, Expr, cast, lit, when};
use trefoil_dialect::{COUNT_DISTINCT, LAST, undivided};
use trefoil_model::{ColumnRole, Function, Grouping, Measure, Operand, WHOLE_NUMBER};

use super::{Request, conditions, position_in};

/// These keep every value, so their tiles would be larger than the rows.
const KEEPING_ALL: [&str; 3] = ["median", "percentile_cont", "percentile_disc"];
/// A row whose first argument is null changes nothing for these, nor for the functions that begin so.
const SKIPPING_NULLS: [&str; 9] =
    ["count", "sum", "avg", "min", "max", "stddev", "var_", "approx_", "bool_"];

/// What more to ask for, and the functions in terms of the answer.
pub(super) fn translate<'a>(
    keys: Request<'a>,
    functions: &[Expr],
) -> Option<(Request<'a>, Vec<Expr>)> {
    let calls = functions.iter().map(|function| match function {
        Expr::AggregateFunction(call) => Some(call),
        _ => None,
    });
    let calls: Vec<_> = calls.collect::<Option<_>>()?;
    let (mut few, mut each) = (keys.clone(), keys);
    let columns = calls.iter().map(|call| {
        as_count(&mut each, call).or_else(|| measure(&mut each, call).map(|it| each.measure(it)))
    });
    let columns: Option<Vec<Expr>> = columns.collect();

    let Grouping { tags, grid, row_keys, measures, .. } = &each.grouping;
    // The store would ask every partition for the first or last time of all. A top N asks only one.
    let is_top_n = tags.is_empty() && grid.is_none() && row_keys.is_empty();
    if is_top_n
        && matches!(measures[..], [it] if it.of == Operand::Column(each.table.time) && it.only.is_none())
    {
        return None;
    }
    let prefers_few = measures.iter().any(|it| match it.function {
        Function::Distinct => grid.is_none(),
        other => matches!(other, Function::Call { .. }),
    });
    if (prefers_few || columns.is_none())
        && let Some(functions) = from_few_rows(&mut few, &calls)
    {
        return Some((few, functions));
    }
    Some((each, columns?))
}

/// `sum(CASE WHEN condition THEN 1 ELSE 0 END)`, or the same `avg`, in terms of counts. Those need no
/// formula, so summaries can often answer them.
fn as_count(request: &mut Request, call: &AggregateFunction) -> Option<Expr> {
    let ((guard, value), name) = (else_zero(request, call)?, call.func.name());
    let ty = request.type_of(&Expr::AggregateFunction(call.clone()))?;
    (is(value, 1.0) && matches!(ty, DataType::Int64 | DataType::Float64)).then_some(())?;

    let only = Some(condition(request, std::slice::from_ref(guard))?);
    let [some, all] =
        [Measure { only, ..Measure::ROWS }, Measure::ROWS].map(|it| request.measure(it));
    let result = match name {
        "avg" => cast(some, ty.clone()) / cast(all.clone(), ty),
        _ => cast(some, ty),
    };
    when(all.gt(lit(0i64)), result).end().ok()
}

/// The condition and the value of `sum(CASE WHEN condition THEN value ELSE 0 END)`, or of the same `avg`.
fn else_zero<'e>(request: &Request, call: &'e AggregateFunction) -> Option<(&'e Expr, &'e Expr)> {
    let (params, name) = (&call.params, call.func.name());
    let is_total = ["sum", "sum_or_infinity", "avg"].contains(&name);
    let is_plain = !params.distinct && params.filter.is_none() && is_total;
    let argument = unwidened(request, params.args.first().filter(|_| is_plain)?);
    let Expr::Case(Case { expr: None, when_then_expr, else_expr: Some(other) }) = argument else {
        return None;
    };
    let [(guard, value)] = &when_then_expr[..] else { return None };
    is(other, 0.0).then_some((guard, value))
}

fn is(expr: &Expr, number: f64) -> bool {
    let value = expr.as_literal().filter(|it| it.data_type().is_numeric());
    value.is_some_and(|it| it.cast_to(&DataType::Float64).ok() == Some(number.into()))
}

/// Such a call as a measure of just its value, which summaries or vectors can often work out.
fn as_measure_else_zero(request: &mut Request, call: &AggregateFunction) -> Option<Measure> {
    let ((guard, value), mut trial, mut plain) =
        (else_zero(request, call)?, request.clone(), call.clone());
    plain.params.args[0] = value.clone();
    let (function, of) = own_measure(&mut trial, &plain).filter(|_| value.any_column_refs())?;
    let function =
        if function == Function::Sum { Function::SumElseZero } else { Function::MeanElseZero };
    let measure =
        Measure { function, of, only: Some(condition(&mut trial, std::slice::from_ref(guard))?) };
    let whole = Expr::AggregateFunction(call.clone());
    (Some(trial.result_of(measure)) == request.type_of(&whole)).then_some(())?;
    *request = trial;
    Some(measure)
}

/// The position of a condition among those of the measures.
fn condition(request: &mut Request, predicates: &[Expr]) -> Option<usize> {
    let condition = conditions::of(request, predicates)?;
    let at = position_in(&mut request.grouping.conditions, condition);
    (at < Grouping::MAX_CONDITIONS).then_some(at)
}

/// The measure that a call is, unless a replica may not run it.
fn measure(request: &mut Request, call: &AggregateFunction) -> Option<Measure> {
    if let Some(measure) = as_measure_else_zero(request, call) {
        return Some(measure);
    }
    let mut call = call.clone();
    let mut guards = Vec::from_iter(call.params.filter.take().map(|filter| *filter));
    while let Some((guard, value)) = guarded(&call, &guards) {
        position_in(&mut guards, guard);
        // The keys of `WITHIN GROUP` repeat the argument.
        let argument = std::mem::replace(&mut call.params.args[0], value.clone());
        let keys = call.params.order_by.iter_mut().filter(|key| key.expr == argument);
        keys.for_each(|key| key.expr = value.clone());
    }
    let only = if guards.is_empty() { None } else { Some(condition(request, &guards)?) };

    let (whole, mut trial) = (Expr::AggregateFunction(call.clone()), request.clone());
    if let Some((function, of)) = own_measure(&mut trial, &call)
        && let measure = (Measure { function, of, only })
        && Some(trial.result_of(measure)) == request.type_of(&whole)
    {
        *request = trial;
        return Some(measure);
    }
    let function = Function::Call { needs_only_latest: wants_latest(request, &call) };
    let whole = match (call.func.name(), &call.params.args[..]) {
        ("count", [number])
            if call.params.distinct
                && COUNT_DISTINCT.coerce_types(&[request.type_of(number)?]).is_ok() =>
        {
            COUNT_DISTINCT.call(vec![number.clone()])
        }
        _ => whole,
    };
    let formula = request.formula(&whole).filter(|_| !KEEPING_ALL.contains(&call.func.name()))?;
    Some(Measure { function, of: Operand::Formula(formula), only })
}

/// Whether a row whose first argument is null changes nothing for a call.
pub(super) fn skips_nulls(call: &AggregateFunction) -> bool {
    SKIPPING_NULLS.iter().any(|name| undivided(call.func.name()).starts_with(name))
}

/// A condition and a value, if a call is as good as one of that value with that `FILTER`, since its
/// argument is `CASE WHEN condition THEN value END`. It must skip nulls, or see only rows that have `passed` the same condition.
fn guarded(call: &AggregateFunction, passed: &[Expr]) -> Option<(Expr, Expr)> {
    let (case, around) = match call.params.args.first()? {
        Expr::Cast(cast) => (&*cast.expr, Some(cast)),
        other => (other, None),
    };
    let Expr::Case(Case { expr: None, when_then_expr, else_expr }) = case else { return None };
    let [(guard, value)] = &when_then_expr[..] else { return None };
    (skips_nulls(call) || passed.contains(guard)).then_some(())?;
    else_expr.iter().all(|it| it.as_literal().is_some_and(ScalarValue::is_null)).then_some(())?;
    let value = match around {
        Some(cast) => Expr::Cast(Cast { expr: value.clone(), field: cast.field.clone() }),
        None => (**value).clone(),
    };
    Some(((**guard).clone(), value))
}

/// The function and the operand, if the store can compute a call by itself.
fn own_measure(request: &mut Request, call: &AggregateFunction) -> Option<(Function, Operand)> {
    let (table, params) = (request.table, &call.params);
    let is_time = |expr| request.column(expr) == Some(table.time);
    (params.order_by.is_empty() && params.null_treatment.is_none()).then_some(())?;
    let (function, argument) = match (call.func.name(), &params.args[..]) {
        ("count", [tag]) if params.distinct => {
            return Some((Function::Distinct, Operand::Column(request.tag(tag)?)));
        }
        _ if params.distinct => return None,
        ("count", [it]) => {
            let is_key = request.column(it).is_some_and(|column| !table.values.contains(&column));
            if is_key || it.as_literal().is_some_and(|value| !value.is_null()) {
                return Some((Function::Count, Operand::Row));
            }
            (Function::Count, it)
        }
        ("sum" | "sum_or_infinity", [it]) => (Function::Sum, unwidened(request, it)),
        ("avg", [it]) => (Function::Mean, unwidened(request, it)),
        (name, [it]) if ["sum", "sum_or_infinity", "avg"].contains(&undivided(name)) => {
            (Function::PartOfSum, unwidened(request, it))
        }
        ("min", [time]) if is_time(time) => (Function::First, time),
        ("max", [time]) if is_time(time) => (Function::Last, time),
        ("min", [it]) => (Function::Min, it),
        ("max", [it]) => (Function::Max, it),
        ("first", [it, time]) if is_time(time) => (Function::First, it),
        ("last", [it, time]) if is_time(time) => (Function::Last, it),
        _ => return None,
    };
    let (ty, is_by_time) =
        (request.type_of(argument)?, matches!(function, Function::First | Function::Last));
    let is_number = ty.is_signed_integer() || matches!(ty, DataType::Float32 | DataType::Float64);
    if !(is_number && ty != DataType::Int8
        || is_by_time && (ty == DataType::Boolean || is_time(argument)))
    {
        return None;
    }
    match request.column(argument).filter(|column| !table.tags.contains(column)) {
        Some(column) => Some((function, Operand::Column(column))),
        None => Some((function, Operand::Formula(request.formula(argument)?))),
    }
}

/// An expression without a cast to a wider type of its own kind, which changes no value.
pub(super) fn unwidened<'e>(request: &Request, expr: &'e Expr) -> &'e Expr {
    use DataType::{Float32, Float64, Int16, Int32, Int64};
    let Expr::Cast(Cast { expr: inner, field }) = expr else { return expr };
    match (request.type_of(inner), field.data_type()) {
        (Some(Float32 | Float64), Float64)
        | (Some(Int16 | Int32 | Int64), Int64)
        | (Some(Int16), Int32) => inner,
        (Some(Int64), wide) if *wide == WHOLE_NUMBER => inner,
        _ => expr,
    }
}

fn from_few_rows(request: &mut Request, calls: &[&AggregateFunction]) -> Option<Vec<Expr>> {
    let mut functions = Vec::new();
    for &call in calls {
        let function = Expr::AggregateFunction(call.clone());
        let ignores_repeats = call.params.distinct || ["min", "max"].contains(&call.func.name());
        if let Some(tags) = request.only_tags(&function).filter(|_| ignores_repeats) {
            tags.into_iter().for_each(|tag| request.group_by(tag));
            functions.push(function);
            continue;
        }
        let passes_series = |filter| request.only_tags(filter).is_some();
        if !wants_latest(request, call) || !call.params.filter.as_deref().is_none_or(passes_series)
        {
            return None;
        }
        functions.push(of_latest_row(request, function)?);
    }
    // The functions need each combination of the tags, and are grouped by their own keys anyway.
    request.grouping.tag_keys.clear();
    // Grouped by nothing, the store has a row even where the table has none.
    (!request.grouping.tags.is_empty()).then_some(functions)
}

/// Asks for the latest row of each series, and returns an expression as it applies to those.
pub(super) fn of_latest_row(request: &mut Request, expr: Expr) -> Option<Expr> {
    let (table, mut is_whole) = (request.table, true);
    table.tags.iter().for_each(|&tag| request.group_by(tag));
    let applied = expr.transform_up(|expr| {
        let column = request.column(&expr);
        if column.is_none_or(|column| matches!(table.role(column), ColumnRole::Tag(_))) {
            return Ok(Transformed::no(expr));
        }
        let time = Column::from_name(&table.columns[table.time].name);
        let found = match LAST.call(vec![expr.clone(), time.into()]) {
            Expr::AggregateFunction(call) => measure(request, &call),
            _ => None,
        };
        is_whole &= found.is_some();
        Ok(Transformed::yes(found.map_or(expr, |found| request.measure(found))))
    });
    applied.ok().filter(|_| is_whole).map(|applied| applied.data)
}

/// Whether a call's result is that for the rows which have the latest time.
fn wants_latest(request: &Request, call: &AggregateFunction) -> bool {
    let is_time = |expr| request.column(expr) == Some(request.table.time);
    let params = &call.params;
    !params.distinct
        && params.null_treatment.is_none()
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
