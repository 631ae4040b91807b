//! Comparisons, and the functions that choose a value by comparing.

use std::cmp::Ordering;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Float64Array};
use arrow::compute::is_not_null;
use arrow::compute::kernels::zip::zip;
use arrow::datatypes::Float64Type;
use trefoil_model::Result;

use super::{MIXED_NUMBERS, Table};
use crate::column::internal;
use crate::function::{Body, Context};
use crate::text::is_like;
use crate::{Argument, Type, Value};

const OPERATORS: &str = "= <> < <= > >=";

pub(super) fn add_to(table: &mut Table) {
    let types = Type::scalars().filter(|&ty| ty != Type::Varchar).map(Type::name);
    for ty in types.chain(["T[]"]) {
        table.add(&format!("{OPERATORS}({ty}, {ty}) bool"), Body::Comparison);
    }
    let times = [("date", "timestamp"), ("date", "timestamptz"), ("timestamp", "timestamptz")];
    for (narrow, wide) in MIXED_NUMBERS.into_iter().chain(times) {
        let both =
            format!("{OPERATORS}({narrow}, {wide}) bool; {OPERATORS}({wide}, {narrow}) bool");
        table.widened(&both, &format!("{wide}, {wide}"));
    }

    table.strict("compare(T[], T[]) int4", |a, _| Ok((a[0].compare(&a[1]) as i64).into()));
    table.lenient("compare_with_nulls(T[], T[]) int4", |a, _| {
        Ok((a[0].compare(&a[1]) as i64).into())
    });
    for ty in ["time", "timestamp", "timestamptz"] {
        table.lenient(&format!("overlaps({ty}, {ty}, {ty}, {ty}) bool"), |a, _| {
            Ok(overlaps(a).into())
        });
    }

    // This is `coalesce`, for arguments that have all been computed.
    table.add("first_present(T...) T", Body::LenientBatch(first_present));
    table.lenient("greatest(T...) T", |a, _| Ok(extreme(a, Ordering::Greater)));
    table.lenient("least(T...) T", |a, _| Ok(extreme(a, Ordering::Less)));
    table.quick("greatest", |a, rows| extreme_doubles(a, rows, is_above));
    table.quick("least", |a, rows| extreme_doubles(a, rows, |it, best| is_above(best, it)));
    table.lenient("num_nulls(any...) int4", |a, _| {
        Ok(a.iter().filter(|it| it.is_null()).count().into())
    });
    table.lenient("num_nonnulls(any...) int4", |a, _| {
        Ok(a.iter().filter_map(Value::non_null).count().into())
    });
    // `x op ANY (array)` and `x op ALL (array)`, with the operator as the last argument.
    table.lenient("any(T, T[], text) bool", |a, cx| quantified(a, cx, true));
    table.lenient("all(T, T[], text) bool", |a, cx| quantified(a, cx, false));
}

/// The first of the greatest or least values that are not null.
fn extreme(values: &[Value], better: Ordering) -> Value<'static> {
    let values = values.iter().filter_map(Value::non_null);
    let best = values.reduce(|best, it| if it.compare(best) == better { it } else { best });
    best.map_or(Value::Null, Value::owned)
}

/// The same for a batch of doubles, if none is null. Dashboards clip readings in this way.
fn extreme_doubles(
    arguments: &[Argument],
    rows: usize,
    is_better: impl Fn(f64, f64) -> bool,
) -> Option<ArrayRef> {
    let mut best = Vec::new();
    for Argument { values, is_constant } in arguments {
        let doubles =
            values.as_primitive_opt::<Float64Type>().filter(|_| values.null_count() == 0)?;
        let keep = |best: &mut f64, it: f64| *best = if is_better(it, *best) { it } else { *best };
        match (best.is_empty(), is_constant, &doubles.values()[..]) {
            (true, true, &[only]) => best.resize(rows, only),
            (true, _, all) => best.extend_from_slice(all),
            (false, true, &[only]) => best.iter_mut().for_each(|best| keep(best, only)),
            (false, _, all) => best.iter_mut().zip(all).for_each(|(best, &it)| keep(best, it)),
        }
    }
    Some(Arc::new(Float64Array::from(best)))
}

/// NaN is above all numbers.
fn is_above(a: f64, b: f64) -> bool {
    (a > b) | (a.is_nan() & !b.is_nan())
}

/// Whether a comparison or a match holds for two values that are not null.
pub(super) fn holds(operator: &str, left: &Value, right: &Value, cx: &Context) -> Result<bool> {
    Ok(match operator {
        "=" => left.compare(right).is_eq(),
        "<>" => left.compare(right).is_ne(),
        "<" => left.compare(right).is_lt(),
        "<=" => left.compare(right).is_le(),
        ">" => left.compare(right).is_gt(),
        ">=" => left.compare(right).is_ge(),
        _ if operator.contains("~~") => {
            let ignores_case = operator.ends_with('*');
            let fold = |it| if ignores_case { cx.letters.lower(it) } else { it };
            is_like(left.text(), right.text(), fold)? != operator.starts_with('!')
        }
        _ => {
            let pattern =
                cx.pattern(right.text(), if operator.ends_with('*') { "i" } else { "" })?;
            pattern.is_match(left.text()) != operator.starts_with('!')
        }
    })
}

/// `decisive` is the outcome of one comparison that settles the whole.
fn quantified(a: &[Value], cx: &Context, decisive: bool) -> Result<Value<'static>> {
    let Some(array) = a[1].non_null() else { return Ok(Value::Null) };
    let mut outcome = Some(!decisive);
    for item in array.items() {
        if item.is_null() || a[0].is_null() {
            outcome = None;
        } else if holds(a[2].text(), &a[0], item, cx)? == decisive {
            return Ok(decisive.into());
        }
    }
    Ok(outcome.into())
}

fn first_present(arguments: &[Argument], rows: usize) -> Result<ArrayRef> {
    let choose = |later: Argument, earlier: &Argument| {
        let mask = match earlier.is_constant {
            true => vec![earlier.values.is_valid(0); rows].into(),
            false => is_not_null(&earlier.values).map_err(internal)?,
        };
        Ok(Argument { values: zip(&mask, earlier, &later).map_err(internal)?, is_constant: false })
    };
    let mut backwards = arguments.iter().rev();
    let last = backwards.next().expect("it takes at least one argument").clone();
    backwards.try_fold(last, choose).map(|chosen| chosen.values)
}

/// Whether two periods share a moment. Each holds its start but not its end, and either may be null.
fn overlaps(a: &[Value]) -> Option<bool> {
    let period = |ends: &[Value]| {
        let mut known: Vec<_> = ends.iter().filter_map(Value::non_null).map(Value::int).collect();
        known.sort();
        Some((*known.first()?, known.get(1).copied()))
    };
    let (mut first, mut second) = (period(&a[..2])?, period(&a[2..])?);
    if second.0 < first.0 {
        std::mem::swap(&mut first, &mut second);
    }
    match first.1? {
        end if first.0 < second.0 && second.0 < end => Some(true),
        _ => second.1.map(|_| first.0 == second.0),
    }
}
