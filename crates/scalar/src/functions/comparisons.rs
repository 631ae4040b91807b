//! Comparisons, and the functions that choose a value by comparing.

use std::cmp::Ordering;

use trefoil_model::Result;

use super::{MIXED_NUMBERS, Table};
use crate::function::{Body, Context};
use crate::text::like;
use crate::{Type, Value};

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

    table.lenient("greatest(T...) T", |a, _| Ok(extreme(a, Ordering::Greater)));
    table.lenient("least(T...) T", |a, _| Ok(extreme(a, Ordering::Less)));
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

/// Whether a comparison or a match holds for two values that are not null.
pub(super) fn holds(operator: &str, left: &Value, right: &Value, cx: &Context) -> Result<bool> {
    Ok(match operator {
        "=" => left.compare(right).is_eq(),
        "<>" => left.compare(right).is_ne(),
        "<" => left.compare(right).is_lt(),
        "<=" => left.compare(right).is_le(),
        ">" => left.compare(right).is_gt(),
        ">=" => left.compare(right).is_ge(),
        _ => {
            let source = if operator.contains("~~") { &like(right.text())? } else { right.text() };
            let pattern = cx.pattern(source, if operator.ends_with('*') { "i" } else { "" })?;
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
