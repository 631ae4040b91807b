//! The operators and functions on arrays.

use trefoil_model::Result;

use super::Table;
use crate::function::{Context, check_size};
use crate::{Type, Value, text};

pub(super) fn add_to(table: &mut Table) {
    // These three are `ARRAY[...]`, `array[i]` and `array[i:j]`.
    table.lenient("array(T...) T[]", |a, _| Ok(Value::Array(a.iter().map(Value::owned).collect())));
    table.strict("subscript(T[], int4) T", |a, _| {
        Ok(a[0].items().get((a[1].int() as usize).wrapping_sub(1)).cloned().into())
    });
    table.strict("subscript(T[], int4, int4) T[]", |a, _| {
        let items = a[0].items().iter().take(a[2].int().max(0) as usize);
        Ok(Value::Array(items.skip(a[1].int().max(1) as usize - 1).cloned().collect()))
    });

    table.lenient("|| array_cat(T[], T[]) T[]", |a, _| {
        Ok((!a.iter().all(Value::is_null)).then(|| [items(&a[0]), items(&a[1])].concat()).into())
    });
    table.lenient("|| array_append(T[], T) T[]", |a, _| {
        Ok([items(&a[0]), &[a[1].owned()]].concat().into())
    });
    table.lenient("|| array_prepend(T, T[]) T[]", |a, _| {
        Ok([&[a[0].owned()], items(&a[1])].concat().into())
    });
    table.strict("@>(T[], T[]) bool", |a, _| Ok(found(&a[1], &a[0]).all(|it| it).into()));
    table.strict("<@(T[], T[]) bool", |a, _| Ok(found(&a[0], &a[1]).all(|it| it).into()));
    table.strict("&&(T[], T[]) bool", |a, _| Ok(found(&a[0], &a[1]).any(|it| it).into()));

    table.strict("cardinality(T[]) int4", |a, _| Ok(a[0].items().len().into()));
    table.strict("array_ndims(T[]) int4", |a, _| Ok(length(a).map(|_| 1i64).into()));
    table.strict("array_dims(T[]) text", |a, _| Ok(length(a).map(|it| format!("[1:{it}]")).into()));
    table.strict("array_lower(T[], int4) int4", |a, _| Ok(length(a).map(|_| 1i64).into()));
    table.strict("array_length array_upper(T[], int4) int4", |a, _| Ok(length(a).into()));
    table.lenient("array_position(T[], T) int4", |a, _| Ok(positions(a).next().into()));
    table.lenient("array_positions(T[], T) int4[]", |a, _| {
        Ok(a[0].non_null().map(|_| positions(a).collect::<Vec<_>>()).into())
    });
    table.lenient("array_remove(T[], T) T[]", |a, _| {
        let kept = items(&a[0]).iter().filter(|it| it.compare(&a[1]).is_ne()).cloned();
        Ok(a[0].non_null().map(|_| kept.collect::<Vec<_>>()).into())
    });
    table.lenient("array_replace(T[], T, T) T[]", |a, _| {
        check_size(items(&a[0]).len() * a[2].heap_bytes())?;
        let all = items(&a[0])
            .iter()
            .map(|it| if it.compare(&a[1]).is_eq() { a[2].owned() } else { it.clone() });
        Ok(a[0].non_null().map(|_| all.collect::<Vec<_>>()).into())
    });
    table.strict("array_reverse(T[]) T[]", |a, _| {
        Ok(Value::Array(a[0].items().iter().rev().cloned().collect()))
    });
    table.strict("array_sort(T[]) T[]", |a, _| {
        let mut items = a[0].items().to_vec();
        items.sort_by(|left, right| left.compare(right));
        Ok(items.into())
    });
    table.lenient("array_to_string(T[], text) text; array_to_string(T[], text, text) text", joined);
    table.lenient(
        "string_to_array(text, text) text[]; string_to_array(text, text, text) text[]",
        |a, _| {
            let Some(whole) = a[0].non_null().map(Value::text) else { return Ok(Value::Null) };
            check_size(whole.len() * size_of::<Value>())?;
            let parts: Vec<_> = match a[1].non_null().map(Value::text) {
                _ if whole.is_empty() => Vec::new(),
                None => whole.split_inclusive(|_| true).collect(),
                Some("") => vec![whole],
                Some(separator) => whole.split(separator).collect(),
            };
            let null = a.get(2).and_then(Value::non_null).map(Value::text);
            Ok(Value::Array(
                parts.into_iter().map(|it| (Some(it) != null).then_some(it).into()).collect(),
            ))
        },
    );
}

/// The elements of an array that may be null.
fn items<'a>(array: &'a Value) -> &'a [Value<'static>] {
    array.non_null().map_or(&[], Value::items)
}

/// The length of an array, if it has the dimension that is asked about.
fn length(a: &[Value]) -> Option<usize> {
    Some(a[0].items().len()).filter(|&it| it > 0 && a.get(1).is_none_or(|it| it.int() == 1))
}

fn positions(a: &[Value]) -> impl Iterator<Item = Value<'static>> {
    let places = items(&a[0]).iter().zip(1i64..);
    places.filter(|(it, _)| it.compare(&a[1]).is_eq()).map(|(_, place)| place.into())
}

/// For each element of one array, whether another has it.
fn found<'a>(sought: &'a Value, among: &'a Value) -> impl Iterator<Item = bool> {
    let mut among: Vec<_> = among.items().iter().filter_map(Value::non_null).collect();
    among.sort_by(|left, right| left.compare(right));
    sought.items().iter().map(move |it| among.binary_search_by(|other| other.compare(it)).is_ok())
}

fn joined(a: &[Value], cx: &Context) -> Result<Value<'static>> {
    if a[0].is_null() || a[1].is_null() {
        return Ok(Value::Null);
    }
    let (ty, null) =
        (cx.types[0].element().unwrap_or(Type::Text), a.get(2).and_then(Value::non_null));
    check_size(a[0].items().len() * (a[1].heap_bytes() + null.map_or(0, Value::heap_bytes)))?;
    let shown = |item: &Value| match item {
        Value::Null => null.map(|it| it.text().to_owned()),
        _ => Some(text::shown(item, ty, cx.zone)),
    };
    Ok(a[0].items().iter().filter_map(shown).collect::<Vec<_>>().join(a[1].text()).into())
}
