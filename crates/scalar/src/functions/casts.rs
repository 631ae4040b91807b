//! Casts. Each is a function that is named for the type it gives, such as `int4` or `int4_array`.
//! [`Type::coercion`] says which exist. One that reads dates in another order than the usual has that at
//! the end of its name, so that it means the same on any node.

use arrow::datatypes::IntervalMonthDayNano;
use trefoil_model::{ErrorKind, Result, cut_name};

use super::{Table, named};
use crate::function::Context;
use crate::number::{out_of_range, overflow, short, underflow};
use crate::time::{self, DAY, DateOrder, Interval, Unit};
use crate::{Function, Numeric, Rounding, TimeStyle, Type, Value, text};

/// 2000-01-01, from which PostgreSQL counts, and so away from which it rounds halves.
const START_OF_2000: i64 = 10_957 * DAY;

/// The types whose text can have a date in it.
const DATED: [Type; 4] = [Type::Date, Type::Time, Type::Timestamp, Type::Timestamptz];

/// The function that casts between two different types, for a connection with this order of dates.
pub fn cast(from: Type, to: Type, order: DateOrder) -> &'static Function {
    let name = if to.element().unwrap_or(to) == Type::Decimal { "float8" } else { to.name() };
    let reads_dates =
        from.element().unwrap_or(from).is_string() && DATED.contains(&to.element().unwrap_or(to));
    let order = match order {
        DateOrder::Dmy if reads_dates => "_dmy",
        DateOrder::Ymd if reads_dates => "_ymd",
        _ => "",
    };
    let signatures =
        named(&format!("{name}{}{order}", if to.element().is_some() { "_array" } else { "" }));
    let is_decimal = from.element().unwrap_or(from) == Type::Decimal;
    signatures.iter().find(|it| it.takes_decimal() == is_decimal).unwrap_or(&signatures[0])
}

/// The type that the function with this name casts to, if it is a cast.
pub fn cast_target(name: &str) -> Option<Type> {
    let name = name.trim_end_matches("_dmy").trim_end_matches("_ymd");
    name.strip_suffix("_array").map_or(Type::named(name), |it| Some(Type::named(it)?.array()))
}

pub(super) fn add_to(table: &mut Table) {
    for ty in Type::scalars().filter(|&ty| ty != Type::Decimal).map(Type::name) {
        let signatures = format!("{ty}(any) {ty}; {ty}_array(any) {ty}[]");
        table.strict(&signatures, |a, cx| convert_argument(a, cx, DateOrder::Mdy));
    }
    for ty in DATED.map(Type::name) {
        let both = |order| format!("{ty}_{order}(any) {ty}; {ty}_array_{order}(any) {ty}[]");
        table.strict(&both("dmy"), |a, cx| convert_argument(a, cx, DateOrder::Dmy));
        table.strict(&both("ymd"), |a, cx| convert_argument(a, cx, DateOrder::Ymd));
    }
    for ty in ["int2", "int4", "int8", "numeric"] {
        let signatures = format!("{ty}(decimal) {ty}; {ty}_array(decimal[]) {ty}[]");
        table.strict(&signatures, |a, cx| convert(&a[0], Type::Decimal, cx.result, TimeStyle::UTC));
    }
    table.quick("numeric", |a, _| short::of_integers(&a[0].values));

    table.strict("as_name(text) text", |a, _| Ok(cut_name(a[0].text()).into()));
    table.strict("as_names(text[]) text[]", |a, _| {
        let cut = |it: &Value| {
            it.non_null().map_or(Value::Null, |it| Value::from(cut_name(it.text())).owned())
        };
        Ok(Value::Array(a[0].items().iter().map(cut).collect()))
    });
    table.strict("as_regtype(text) text", |a, _| Ok(a[0].text().into()));
    table.strict("as_char(text) text", |a, _| match a[0].text().as_bytes() {
        [0x80..=0xff, ..] | [b'\\', b'0'..=b'7', b'0'..=b'7', b'0'..=b'7'] => {
            let error = ErrorKind::Unsupported.error("a \"char\" must be written in ASCII");
            Err(error.with_hint("Use left(x, 1)."))
        }
        _ => Ok(a[0].text().get(..1).unwrap_or_default().into()),
    });

    // The casts of a comparison, in which a date beyond all timestamps comes just before infinity.
    table.strict(
        "as_timestamp(date) timestamp; as_timestamptz(date) timestamptz; as_timestamptz(timestamp) timestamptz",
        |a, cx| {
            let beyond = if a[0].int() < 0 { time::EARLIEST + 1 } else { time::LATEST - 1 };
            Ok(convert_argument(a, cx, DateOrder::Mdy).unwrap_or(beyond.into()))
        },
    );

    // These apply the modifiers of a type, as in `numeric(10, 2)`.
    table.strict("modified(numeric, int4, int4) numeric", |a, _| {
        with_precision(a[0].numeric(), a[1].int(), a[2].int())
    });
    table.strict("modified(varchar, int4) varchar", |a, _| {
        Ok(a[0].text().chars().take(a[1].int() as usize).collect::<String>().into())
    });
    table.strict("modified(time, int4) time", |a, _| {
        Ok(time::round_to(a[0].int(), a[1].int(), 0).into())
    });
    table.strict(
        "modified(timestamp, int4) timestamp; modified(timestamptz, int4) timestamptz",
        |a, _| Ok(time::round_to(a[0].int(), a[1].int(), START_OF_2000).into()),
    );
    table.strict("modified(interval, int4, text) interval", |a, _| {
        let (span, last) =
            (a[0].interval(), Unit::named(a[2].text()).filter(|&it| it > Unit::Second));
        let rounded = Interval { micros: time::round_to(span.micros, a[1].int(), 0), ..span };
        Ok(last.and_then(|unit| time::truncate_interval(unit, span)).unwrap_or(rounded).into())
    });
}

fn with_precision(number: &Numeric, precision: i64, scale: i64) -> Result<Value<'static>> {
    let rounded = number.round(scale, Rounding::Nearest)?;
    let is_too_large = match rounded.scale() {
        None => rounded.to_float().is_infinite(),
        Some(_) => !rounded.is_zero() && rounded.exponent() >= precision - scale,
    };
    if is_too_large {
        return Err(ErrorKind::NumberOutOfRange.error("numeric field overflow"));
    }
    Ok(rounded.into())
}

/// A value as a column of a type with these modifiers keeps it. A text is read as a literal would be.
pub fn assign(
    value: &Value,
    from: Type,
    (to, modifiers): (Type, &[i32]),
    style: TimeStyle,
) -> Result<Value<'static>> {
    if !from.is_string() && !from.can_be_assigned_to(to) {
        return Err(
            ErrorKind::DatatypeMismatch.error(format!("its type is {to}, and this is {from}"))
        );
    }
    check_range(value, from)?;
    let assigned = match (convert(value, from, to, style)?, modifiers) {
        (Value::Numeric(it), &[precision, scale]) => {
            with_precision(&it, precision.into(), scale.into())?
        }
        // Only spaces are cut off.
        (Value::Text(it), &[most]) => match it.char_indices().nth(most as usize) {
            None => Value::Text(it),
            Some((end, _)) if it[end..].bytes().all(|it| it == b' ') => it[..end].to_owned().into(),
            Some(_) => {
                let message = format!("value too long for type character varying({most})");
                return Err(ErrorKind::TextTooLong.error(message));
            }
        },
        (Value::Int(it), &[digits]) => {
            time::round_to(it, digits.into(), if to == Type::Time { 0 } else { START_OF_2000 })
                .into()
        }
        (other, _) => other,
    };
    check_range(&assigned, to).map(|()| assigned)
}

/// Fails unless a value is one of its type's. Arrow and the binary formats have room for others, and so has a [`Value`].
fn check_range(value: &Value, ty: Type) -> Result<()> {
    match (value, ty) {
        (Value::Array(items), Type::Array(ty)) => {
            items.iter().try_for_each(|it| check_range(it, *ty))
        }
        (&Value::Interval(it), _) => IntervalMonthDayNano::try_from(it).map(drop),
        (&Value::Int(it), Type::Int2) if i16::try_from(it).is_err() => Err(out_of_range(ty)),
        (&Value::Int(it), Type::Int4) if i32::try_from(it).is_err() => Err(out_of_range(ty)),
        (&Value::Int(it), Type::Time) if !(0..=DAY).contains(&it) => {
            Err(time::out_of_range("time"))
        }
        (&Value::Int(it), Type::Date) if time::is_finite(it) => time::checked_date(it).map(drop),
        (&Value::Int(it), Type::Timestamp | Type::Timestamptz) if time::is_finite(it) => {
            time::checked_timestamp(it.into()).map(drop)
        }
        _ => Ok(()),
    }
}

/// A decimal that took 17 digits to write has been rounded on the way, as 0.1 + 0.2 has. Its first
/// 15 are nearer to what a `numeric` would have held.
fn numeric_of_decimal(float: f64) -> Numeric {
    let to_16 = Numeric::of_float(float, Some(16));
    let is_exact = to_16.to_float() == float;
    Numeric::of_float(float, if is_exact { None } else { Some(15) })
}

fn convert_argument(a: &[Value], cx: &Context, order: DateOrder) -> Result<Value<'static>> {
    convert(&a[0], cx.types[0], cx.result, TimeStyle { zone: cx.zone, order })
}

fn convert(value: &Value, from: Type, to: Type, style: TimeStyle) -> Result<Value<'static>> {
    use Type::{
        Array, Bool, Date, Decimal, Float4, Float8, Int4, Oid, Time, Timestamp, Timestamptz,
    };
    let zone = style.zone;
    Ok(match (value, from, to) {
        (Value::Null, ..) => Value::Null,
        (Value::Array(items), _, Array(to)) => {
            let each = |item| convert(item, from.element().unwrap_or(from), *to, style);
            Value::Array(items.iter().map(each).collect::<Result<_>>()?)
        }
        (Value::Text(it), ..) => text::parse(it, to, style)?,
        (Value::Bool(it), ..) if to.is_string() => it.to_string().into(),
        _ if to.is_string() => text::shown(value, from, zone).into(),
        (&Value::Bool(it), _, Int4) => i64::from(it).into(),
        (&Value::Int(it), _, Bool) => (it != 0).into(),

        (&Value::Int(it), _, Type::Numeric) => Numeric::from(it).into(),
        (&Value::Int(it), _, Float4) => f64::from(it as f32).into(),
        (&Value::Int(it), _, Float8) => (it as f64).into(),
        (&Value::Int(it), Type::Int2 | Int4, Oid) => i64::from(it as u32).into(),
        (&Value::Int(it), Oid, Int4) => i64::from(it as i32).into(),
        (&Value::Float(it), Decimal, Type::Numeric) => numeric_of_decimal(it).into(),
        (&Value::Float(it), _, Type::Numeric) => {
            Numeric::of_float(it, Some(if from == Float4 { 6 } else { 15 })).into()
        }
        (&Value::Float(it), _, Float4) => match it as f32 {
            narrow if narrow.is_infinite() && it.is_finite() => return Err(overflow()),
            0.0 if it != 0.0 => return Err(underflow()),
            narrow => f64::from(narrow).into(),
        },
        (&Value::Float(it), ..) if to.is_integer() => {
            let whole = if from == Decimal { it.round() } else { it.round_ties_even() };
            let fits = (i64::MIN as f64..i64::MAX as f64).contains(&whole);
            fits.then_some(whole as i64).ok_or_else(|| out_of_range(to))?.into()
        }
        (Value::Numeric(it), _, Float4 | Float8) => text::parse(&it.to_string(), to, style)?,
        (Value::Numeric(it @ Numeric::Special(_)), ..) if to.is_integer() => {
            let error = ErrorKind::Unsupported.error(format!("cannot convert {it} to {to}"));
            return Err(error.with_hint("Leave such values out first."));
        }
        (Value::Numeric(it), ..) if to.is_integer() => {
            it.to_integer().ok_or_else(|| out_of_range(to))?.into()
        }

        (&Value::Int(it), Date, Timestamp) => time::at_time(it, 0)?.into(),
        (&Value::Int(it), Date, Timestamptz) => zone.to_instant(time::at_time(it, 0)?)?.into(),
        (&Value::Int(it), Timestamp, Timestamptz) => zone.to_instant(it)?.into(),
        (&Value::Int(it), Timestamptz, Date | Time | Timestamp) => {
            convert(&zone.to_local(it).into(), Timestamp, to, style)?
        }
        (&Value::Int(it), Timestamp, Date) => time::date_of(it).into(),
        (&Value::Int(it), Timestamp, Time) => {
            time::is_finite(it).then(|| it.rem_euclid(DAY)).into()
        }
        (&Value::Int(micros), Time, Type::Interval) => {
            Interval { micros, ..Interval::default() }.into()
        }
        (Value::Interval(it), _, Time) => it.micros.rem_euclid(DAY).into(),
        // An integer's range is checked as its array is built.
        _ => value.owned(),
    })
}
