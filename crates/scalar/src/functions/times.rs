//! The operators and functions on dates, times and intervals.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, TimestampMicrosecondArray};
use arrow::datatypes::{Float64Type, IntervalMonthDayNanoType, TimestampMicrosecondType};
use trefoil_model::{ErrorKind, Result};

use super::Table;
use crate::column::reader;
use crate::function::Context;
use crate::time::*;
use crate::{Argument, Type, Value};

pub(super) fn add_to(table: &mut Table) {
    operators(table);
    table.quick("+", |arguments, _| shifted(arguments, 1));
    table.quick("-", |arguments, _| shifted(arguments, -1));
    fields(table);
    constructors(table);
    table.strict(
        "age(timestamp, timestamp) interval; age(timestamptz, timestamptz) interval",
        |a, cx| Ok(age(a[0].int(), a[1].int(), zone_of(cx, 0))?.into()),
    );
    table.strict("justify_hours(interval) interval", |a, _| {
        Ok(a[0].interval().justified_hours()?.into())
    });
    table.strict("justify_days(interval) interval", |a, _| {
        Ok(a[0].interval().justified_days()?.into())
    });
    table.strict("justify_interval(interval) interval", |a, _| {
        Ok(a[0].interval().justified()?.into())
    });
    table.strict(
        "isfinite(date) bool; isfinite(timestamp) bool; isfinite(timestamptz) bool",
        |a, _| Ok(is_finite(a[0].int()).into()),
    );
    table.strict("isfinite(interval) bool", |_, _| Ok(true.into()));

    for more in ["", ", text"] {
        table.strict(&format!("date_add(timestamptz, interval{more}) timestamptz"), |a, cx| {
            Ok(shift(
                a[0].int(),
                a[1].interval(),
                a.get(2).map_or(Ok(cx.zone), |name| calendar_named(name, cx))?,
            )?
            .into())
        });
        table.strict(
            &format!("date_subtract(timestamptz, interval{more}) timestamptz"),
            |a, cx| {
                let zone = a.get(2).map_or(Ok(cx.zone), |name| calendar_named(name, cx))?;
                Ok(shift(a[0].int(), a[1].interval().negated()?, zone)?.into())
            },
        );
    }

    // These are `AT LOCAL` and `AT TIME ZONE`.
    table
        .strict("timezone(timestamptz) timestamp", |a, cx| Ok(cx.zone.to_local(a[0].int()).into()));
    table.strict("timezone(timestamp) timestamptz", |a, cx| {
        Ok(cx.zone.to_instant(a[0].int())?.into())
    });
    table.strict(
        "timezone(text, timestamptz) timestamp; timezone(interval, timestamptz) timestamp",
        |a, cx| Ok(zone_for(&a[0], a[1].int(), cx)?.to_local(a[1].int()).into()),
    );
    table.strict(
        "timezone(text, timestamp) timestamptz; timezone(interval, timestamp) timestamptz",
        |a, cx| Ok(zone_for(&a[0], a[1].int(), cx)?.to_instant(a[1].int())?.into()),
    );

    table.strict("to_char(timestamp, text) text; to_char(timestamptz, text) text", |a, cx| {
        let subject =
            Subject::Timestamp(a[0].int(), (cx.types[0] == Type::Timestamptz).then_some(cx.zone));
        let is_shown = is_finite(a[0].int()) && !a[1].text().is_empty();
        Ok(is_shown.then(|| write_by_picture(subject, a[1].text())).transpose()?.into())
    });
    table.strict("to_char(interval, text) text", |a, _| {
        let write = || write_by_picture(Subject::Interval(a[0].interval()), a[1].text());
        Ok((!a[1].text().is_empty()).then(write).transpose()?.into())
    });
    table.strict("to_timestamp(text, text) timestamptz; to_date(text, text) date", |a, cx| {
        Ok(read_by_picture(a[0].text(), a[1].text())?.value(cx.result, cx.zone)?.into())
    });
}

/// The zone on whose clocks an argument is read. One without a zone is held as if it were in UTC.
fn zone_of(cx: &Context, at: usize) -> Zone {
    if cx.types[at] == Type::Timestamptz { cx.zone } else { Zone::UTC }
}

fn zone_named(name: &Value, cx: &Context) -> Result<Zone> {
    match *name {
        Value::Interval(Interval { months: 0, days: 0, micros }) if micros.abs() < 7 * DAY => {
            Ok(Zone::Fixed((micros / SECOND) as i32))
        }
        Value::Interval(_) => {
            Err(ErrorKind::InvalidParameter
                .error("interval time zone must not include months or days"))
        }
        _ => Ok(Zone::named(name.text())?.for_connection(cx.zone)),
    }
}

/// The zone in which days are counted. As in PostgreSQL, an abbreviation that the connection's zone
/// has used for several offsets stands for that zone itself.
fn calendar_named(name: &Value, cx: &Context) -> Result<Zone> {
    let zone = zone_named(name, cx)?;
    Ok(if matches!(zone, Zone::Meanings(_)) { cx.zone } else { zone })
}

/// An infinite time is the same in every zone, so PostgreSQL does not look at the zone's name.
fn zone_for(name: &Value, time: i64, cx: &Context) -> Result<Zone> {
    if is_finite(time) { zone_named(name, cx) } else { Ok(Zone::UTC) }
}

fn operators(table: &mut Table) {
    fn days_after(date: i64, days: i64) -> Result<Value<'static>> {
        Ok(if is_finite(date) { checked_date(date + days)? } else { date }.into())
    }
    table.strict("+(date, int4) date", |a, _| days_after(a[0].int(), a[1].int()));
    table.strict("+(int4, date) date", |a, _| days_after(a[1].int(), a[0].int()));
    table.strict("-(date, int4) date", |a, _| days_after(a[0].int(), -a[1].int()));
    table.strict("-(date, date) int4", |a, _| {
        match is_finite(a[0].int()) && is_finite(a[1].int()) {
            true => Ok((a[0].int() - a[1].int()).into()),
            false => Err(ErrorKind::TimeOutOfRange.error("cannot subtract infinite dates")),
        }
    });
    table.strict("+(date, time) timestamp", |a, _| Ok(at_time(a[0].int(), a[1].int())?.into()));
    table.strict("+(time, date) timestamp", |a, _| Ok(at_time(a[1].int(), a[0].int())?.into()));
    table.widened("+ -(date, interval) timestamp", "timestamp, interval");
    table.widened("+(interval, date) timestamp", "interval, timestamp");

    for ty in ["timestamp", "timestamptz"] {
        table.strict(&format!("+({ty}, interval) {ty}"), |a, cx| {
            Ok(shift(a[0].int(), a[1].interval(), zone_of(cx, 0))?.into())
        });
        table.strict(&format!("+(interval, {ty}) {ty}"), |a, cx| {
            Ok(shift(a[1].int(), a[0].interval(), zone_of(cx, 1))?.into())
        });
        table.strict(&format!("-({ty}, interval) {ty}"), |a, cx| {
            Ok(shift(a[0].int(), a[1].interval().negated()?, zone_of(cx, 0))?.into())
        });
        table.strict(&format!("-({ty}, {ty}) interval"), |a, _| {
            Ok(difference(a[0].int(), a[1].int())?.into())
        });
    }

    table.strict("+(time, interval) time", |a, _| {
        Ok((a[0].int() + a[1].interval().micros).rem_euclid(DAY).into())
    });
    table.strict("+(interval, time) time", |a, _| {
        Ok((a[1].int() + a[0].interval().micros).rem_euclid(DAY).into())
    });
    table.strict("-(time, interval) time", |a, _| {
        Ok((a[0].int() - a[1].interval().micros).rem_euclid(DAY).into())
    });
    table.strict("-(time, time) interval", |a, _| {
        Ok(Interval::new(0, 0, (a[0].int() - a[1].int()).into())?.into())
    });

    table.strict("-(interval) interval", |a, _| Ok(a[0].interval().negated()?.into()));
    table.strict("+(interval, interval) interval", |a, _| {
        Ok(a[0].interval().plus(a[1].interval())?.into())
    });
    table.strict("-(interval, interval) interval", |a, _| {
        Ok(a[0].interval().minus(a[1].interval())?.into())
    });
    table.strict("*(interval, float8) interval", |a, _| {
        Ok(a[0].interval().times(a[1].float())?.into())
    });
    table.strict("*(float8, interval) interval", |a, _| {
        Ok(a[1].interval().times(a[0].float())?.into())
    });
    table.strict("/(interval, float8) interval", |a, _| {
        Ok(a[0].interval().over(a[1].float())?.into())
    });
}

fn fields(table: &mut Table) {
    for ty in ["time", "timestamp", "timestamptz", "interval"] {
        table.strict(&format!("date_part(text, {ty}) float8"), field_in_doubles);
        table.strict(&format!("extract(text, {ty}) decimal"), field);
    }
    table.strict("extract(text, date) decimal", field);
    table.widened("date_part(text, date) float8", "text, timestamp");
    table.quick("date_part", |arguments, _| epochs(arguments, |time| time as f64 / 1e6));
    table.quick("extract", |arguments, _| {
        epochs(arguments, |time| crate::time::in_seconds(time.into()))
    });

    table.strict(
        "date_trunc(text, timestamp) timestamp; date_trunc(text, timestamptz) timestamptz",
        |a, cx| {
            Ok(unit_for(a[0].text(), cx.result, |unit| {
                truncate(unit, a[1].int(), zone_of(cx, 1))
            })??
            .into())
        },
    );
    table.strict("date_trunc(text, timestamptz, text) timestamptz", |a, cx| {
        let zone = calendar_named(&a[2], cx)?;
        Ok(unit_for(a[0].text(), cx.result, |unit| truncate(unit, a[1].int(), zone))??.into())
    });
    table.named("date_trunc").for_each(|it| it.run_starts = Some(new_periods));
    table.strict("date_trunc(text, interval) interval", |a, cx| {
        Ok(unit_for(a[0].text(), cx.result, |unit| truncate_interval(unit, a[1].interval()))?
            .into())
    });
}

/// For `date_trunc`: the rows that are in another local hour than the row before, or minute if that is the unit.
fn new_periods(arguments: &[Argument], cx: &Context) -> Option<Vec<usize>> {
    let constant = |at: usize| arguments[at].is_constant.then(|| reader(&arguments[at].values)(0));
    let unit =
        unit_for(constant(0)?.text(), cx.result, Some).ok().filter(|&it| it >= Unit::Minute)?;
    let length = if unit == Unit::Minute { unit } else { Unit::Hour }.micros()?;
    let zone =
        if arguments.len() > 2 { calendar_named(&constant(2)?, cx).ok()? } else { zone_of(cx, 1) };
    let times = ordinary_times(&arguments[1]).filter(|times| times.null_count() == 0)?;
    let (mut starts, mut period) = (Vec::new(), 0..0);
    for (row, &time) in times.values().iter().enumerate() {
        if !period.contains(&time) {
            let offset = zone.offset_at(time);
            let start = time - (time + offset).rem_euclid(length);
            let is_even = [start, start + length - 1].map(|end| zone.offset_at(end)) == [offset; 2];
            period = if is_even { start..start + length } else { time..time + 1 };
            starts.push(row);
        }
    }
    Some(starts)
}

/// Times plus so many times a constant interval, if that has no months or days.
fn shifted(arguments: &[Argument], factor: i64) -> Option<ArrayRef> {
    let [times, by] = arguments else { return None };
    let by = by
        .values
        .as_primitive_opt::<IntervalMonthDayNanoType>()
        .filter(|_| by.is_constant)?
        .value(0);
    let times = ordinary_times(times)
        .filter(|_| (by.months, by.days, by.nanoseconds % 1000) == (0, 0, 0))?;
    let later =
        times.unary::<_, TimestampMicrosecondType>(|time| time + factor * (by.nanoseconds / 1000));
    Some(Arc::new(later.with_data_type(times.data_type().clone())))
}

/// A column of times, if all are within two thousand years of 1970, and so far from the ends of their type.
fn ordinary_times(argument: &Argument) -> Option<&TimestampMicrosecondArray> {
    let times = argument
        .values
        .as_primitive_opt::<TimestampMicrosecondType>()
        .filter(|_| !argument.is_constant)?;
    (times.values().iter().fold(0, |all, time| all | time.unsigned_abs()) < 1 << 56)
        .then_some(times)
}

fn field(a: &[Value], cx: &Context) -> Result<Value<'static>> {
    Ok(unit_for(a[0].text(), cx.types[1], |unit| field_of(unit, &a[1], cx))?.into())
}

fn field_of(unit: Unit, value: &Value, cx: &Context) -> Option<Option<f64>> {
    match cx.types[1] {
        Type::Interval => field_of_interval(unit, value.interval()).map(Some),
        Type::Time => field_of_clock(unit, value.int()).map(Some),
        ty => field_of_moment(unit, value.int(), ty, cx.zone),
    }
}

/// `extract` is exact, but PostgreSQL's `date_part` adds up a field's parts as doubles, and so rounds
/// after each.
fn field_in_doubles(a: &[Value], cx: &Context) -> Result<Value<'static>> {
    let seconds = |scale: f64| {
        let sum = |micros: f64| (micros / 1e6).trunc() * scale + micros % 1e6 / (1e6 / scale);
        Some(field_of(Unit::Microsecond, &a[1], cx)?.map(sum))
    };
    let field = unit_for(a[0].text(), cx.types[1], |unit| match unit {
        Unit::Second => seconds(1.0),
        Unit::Millisecond => seconds(1e3),
        Unit::Epoch if cx.types[1] == Type::Interval => {
            let Interval { months, days, micros } = a[1].interval();
            let parts = [(months / 12, 365.25), (months % 12, 30.0), (days, 1.0)];
            let add = |sum, (count, days): (i32, f64)| sum + days * 86_400.0 * f64::from(count);
            Some(Some(parts.into_iter().fold(micros as f64 / 1e6, add)))
        }
        Unit::Epoch if crate::time::is_finite(a[1].int()) => Some(Some(a[1].int() as f64 / 1e6)),
        _ => field_of(unit, &a[1], cx),
    });
    Ok(field?.into())
}

fn constructors(table: &mut Table) {
    fn date(a: &[Value]) -> Result<i64> {
        let (year, month, day) = (a[0].int() + i64::from(a[0].int() < 0), a[1].int(), a[2].int());
        if a[0].int() == 0
            || !(1..=12).contains(&month)
            || !(1..=days_in_month(year, month)).contains(&day)
        {
            return Err(out_of_range("date field value"));
        }
        checked_date(days_from_civil(year, month, day))
    }
    fn clock(a: &[Value]) -> Result<i64> {
        let (hour, minute, micros) =
            (a[0].int(), a[1].int(), (a[2].float() * 1e6).round_ties_even());
        let are_valid = hour >= 0 && (0..60).contains(&minute) && (0.0..=6e7).contains(&micros);
        let clock = are_valid.then(|| hour * HOUR + minute * MINUTE + micros as i64);
        clock.filter(|&it| it <= DAY).ok_or_else(|| out_of_range("time field value"))
    }
    const PARTS: &str = "int4, int4, int4, int4, int4, float8";
    table.strict("make_date(int4, int4, int4) date", |a, _| Ok(date(a)?.into()));
    table.strict("make_time(int4, int4, float8) time", |a, _| Ok(clock(a)?.into()));
    table.strict(
        &format!("make_timestamp({PARTS}) timestamp; make_timestamptz({PARTS}) timestamptz"),
        |a, cx| Ok(Moment::At(date(a)?, clock(&a[3..])?, None).value(cx.result, cx.zone)?.into()),
    );
    table.strict(&format!("make_timestamptz({PARTS}, text) timestamptz"), |a, cx| {
        // PostgreSQL reports a wrong field before a wrong zone.
        let (date, clock) = (date(a)?, clock(&a[3..])?);
        Moment::At(date, clock, None).value(Type::Timestamp, cx.zone)?;
        // Here, as in a literal, a bare offset counts eastwards.
        let zone = match a[6].text() {
            name if name.starts_with(['+', '-']) => Zone::of_offset(name)?,
            name if name.starts_with(|it: char| it.is_ascii_digit()) => {
                return Err(
                    ErrorKind::InvalidParameter.error("a numeric time zone must have a sign")
                );
            }
            name => Zone::named(name)?,
        };
        Ok(Moment::At(date, clock, Some(zone)).value(cx.result, cx.zone)?.into())
    });
    table.strict("make_interval(int4, int4, int4, int4, int4, int4, float8) interval", |a, _| {
        let [years, months, weeks, days, hours, minutes] =
            [0, 1, 2, 3, 4, 5].map(|at| i128::from(a[at].int()));
        let micros = Some((a[6].float() * 1e6).round_ties_even()).filter(|it| it.abs() < 1e19);
        let micros = micros.ok_or_else(|| out_of_range("interval"))? as i128;
        let micros = (hours * 60 + minutes) * i128::from(MINUTE) + micros;
        Ok(Interval::new(years * 12 + months, weeks * 7 + days, micros)?.into())
    });
    table.strict("to_timestamp(float8) timestamptz", |a, _| Ok(of_epoch(a[0].float())?.into()));
}

/// `extract(epoch from ...)` for a batch of finite timestamps, on which buckets and trends are built.
fn epochs(arguments: &[Argument], in_seconds: impl Fn(i64) -> f64) -> Option<ArrayRef> {
    let [unit, times] = arguments else { return None };
    let is_epoch = unit.is_constant && unit.values.as_string_view_opt()?.value(0) == "epoch";
    let times = times.values.as_primitive_opt::<TimestampMicrosecondType>().filter(|_| is_epoch)?;
    let seconds = || times.unary::<_, Float64Type>(in_seconds);
    times
        .values()
        .iter()
        .all(|&time| crate::time::is_finite(time))
        .then(|| Arc::new(seconds()) as ArrayRef)
}
