//! `date_bin` and `time_bucket`: the start of the bucket that a time falls in.
//!
//! Neighbouring rows are nearly always in the same bucket, so the last bucket is remembered and a
//! row costs one comparison instead of a division.

use std::sync::Arc;

use arrow::array::timezone::Tz;
use arrow::array::{Array, AsArray, TimestampMicrosecondArray};
use arrow::datatypes::{DataType, IntervalMonthDayNano, IntervalUnit, TimeUnit};
use chrono::{DateTime, Datelike, Months, NaiveDateTime};
use datafusion::common::{Result, ScalarValue, not_impl_err, plan_err};
use datafusion::logical_expr::sort_properties::{ExprProperties, SortProperties};
use datafusion::logical_expr::{
    ColumnarValue, ScalarFunctionArgs, ScalarUDFImpl, Signature, Volatility,
};
use trefoil_model::DateOrder;
use trefoil_model::ErrorKind;
use trefoil_scalar::time::is_finite;
use trefoil_scalar::{TimeStyle, Type, Zone, text};
use trefoil_sql::failure::into_datafusion;

pub(super) const DAY: i64 = 86_400_000_000;
const START_OF_YEAR_1: i64 = -719_162 * DAY;
const START_OF_2000: i64 = 10_957 * DAY;

/// A stretch of time in which a function has one value.
#[derive(Clone, Copy, Default)]
pub struct Span<T> {
    pub start: i64,
    pub length: u64,
    pub value: T,
}

/// The value at each time. `span_of` is asked only about a time outside the span that it last gave.
pub fn map_spans<T: Copy + Default>(
    times: &TimestampMicrosecondArray,
    span_of: impl Fn(i64) -> Result<Span<T>>,
) -> Result<Vec<T>> {
    let mut values = vec![T::default(); times.len()];
    let mut span = Span::default();
    for (row, (value, &time)) in values.iter_mut().zip(times.values()).enumerate() {
        if time.wrapping_sub(span.start) as u64 >= span.length && times.is_valid(row) {
            span = span_of(time)?;
        }
        *value = span.value;
    }
    Ok(values)
}

/// `f(width, time, ...)`, where the rest are an origin, an offset and a time zone, each if it is wanted.
///
/// Just three arguments have the rules for zones that stored views and defaults of format 15 keep. The typer adds a null offset to any other such call.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Bucket {
    name: &'static str,
    /// Where buckets start by default, if their width is fixed and if it is in months.
    origins: (i64, i64),
    signature: Signature,
}

impl Bucket {
    /// Counts from the start of 1970.
    pub fn date_bin() -> Self {
        Self::new("date_bin", (0, 0))
    }

    /// Counts from the start of 2000, or from its first Monday so that weeks start on Mondays.
    pub fn time_bucket() -> Self {
        Self::new("time_bucket", (START_OF_2000 + 2 * DAY, START_OF_2000))
    }

    fn new(name: &'static str, origins: (i64, i64)) -> Self {
        Self { name, origins, signature: Signature::user_defined(Volatility::Immutable) }
    }

    /// The width and origin of the buckets for these arguments, if all are equally wide.
    pub fn even_grid(
        &self,
        width: &ScalarValue,
        rest: &[ScalarValue],
        times: &DataType,
    ) -> Option<(i64, i64)> {
        match self.grid(width, rest, times).ok()?? {
            Grid { width: Width::Micros(width), origin, zone: None, .. } if is_finite(origin) => {
                Some((width, origin))
            }
            _ => None,
        }
    }

    /// The starts of the buckets for these arguments from 1970 to 2100, if they are of months or of whole days.
    pub fn calendar(
        &self,
        width: &ScalarValue,
        rest: &[ScalarValue],
        times: &DataType,
    ) -> Option<Vec<i64>> {
        let grid = self.grid(width, rest, times).ok()??;
        (!matches!(grid.width, Width::Micros(width) if width % DAY != 0)).then_some(())?;
        let (mut starts, mut end) = (Vec::new(), START_OF_2000 + 36_525 * DAY);
        while end > 0 {
            end = Some(grid.span(end - 1)?.value).filter(|&start| start < end)?;
            starts.push(end);
        }
        // A bucket that begins before the year 1 cannot be stored, and must not keep the later ones from that.
        let early = grid.span(grid.bounds(START_OF_YEAR_1 + DAY)?.1.checked_add(DAY)?)?.value;
        starts.extend((!grid.is_old && early < end).then_some(early));
        starts.reverse();
        Some(starts)
    }

    /// The grid that the arguments describe, unless one of them is null.
    pub(super) fn grid(
        &self,
        width: &ScalarValue,
        rest: &[ScalarValue],
        times: &DataType,
    ) -> Result<Option<Grid>> {
        let &ScalarValue::IntervalMonthDayNano(Some(width)) = width else {
            return Ok(None);
        };
        let (width, origin) = match (width.months, micros(width)) {
            (0, Some(micros @ 1..)) => (Width::Micros(micros), self.origins.0),
            (months @ 1.., Some(0)) => (Width::Months(months), self.origins.1),
            _ => {
                return plan_err!(
                    "{} takes a positive width, of whole months or without any",
                    self.name
                );
            }
        };
        let is_old = rest.len() == 1;
        let (mut zone, mut given, mut offset) = (None, None, IntervalMonthDayNano::ZERO);
        for argument in rest {
            match (argument, argument.try_as_str()) {
                (null, text) if null.is_null() && (is_old || text.is_some()) => return Ok(None),
                (null, _) if null.is_null() => {}
                (&ScalarValue::IntervalMonthDayNano(Some(it)), _) => offset = it,
                (_, Some(Some(text))) if let Some(it) = zone_of(text, times, is_old) => {
                    zone = Some(it)
                }
                _ => given = Some(origin_of(argument, times)?.ok_or_else(out_of_range)?),
            }
        }
        let origin = given.map_or(origin, |it| zone.unwrap_or(Zone::UTC).to_local(it));
        let shift = micros(offset).ok_or_else(out_of_range)?;
        let (origin, shift) = match width {
            Width::Months(_) if !is_old => (origin, (offset.months, shift)),
            _ if offset.months != 0 => {
                return not_impl_err!("these buckets take no offset of months");
            }
            _ => (origin.checked_add(shift).ok_or_else(out_of_range)?, (0, 0)),
        };
        Ok(Some(Grid { width, origin, shift, zone, is_old }))
    }
}

/// The zone that `AT TIME ZONE` would take a text for, or else 0.2.0.
fn zone_of(text: &str, times: &DataType, is_old: bool) -> Option<Zone> {
    if is_old && let Ok(zone) = text.parse::<Tz>() {
        return Some(Zone::of_arrow(zone));
    }
    let DataType::Timestamp(_, Some(own)) = times else { return None };
    Some(Zone::named(text).ok()?.for_connection(Zone::of_connection(own).ok()?))
}

/// The microseconds in an interval's days and time, if they are whole.
fn micros(interval: IntervalMonthDayNano) -> Option<i64> {
    let days = i64::from(interval.days).checked_mul(DAY)?;
    days.checked_add(interval.nanoseconds / 1000).filter(|_| interval.nanoseconds % 1000 == 0)
}

/// An origin without a zone is in that of the times, which is the connection's.
fn origin_of(origin: &ScalarValue, times: &DataType) -> Result<Option<i64>> {
    if let (Some(Some(text)), DataType::Timestamp(_, zone)) = (origin.try_as_str(), times) {
        let zone = zone.as_deref().map_or(Ok(Zone::UTC), Zone::of_connection);
        let zone = zone.map_err(into_datafusion)?;
        let read = |order| text::parse(text, Type::Timestamptz, TimeStyle { zone, order });
        let origin = read(DateOrder::Mdy).map(|it| it.int());
        // The connection's order of dates is not known here.
        if [DateOrder::Dmy, DateOrder::Ymd].iter().any(|&it| read(it).map(|it| it.int()) != origin)
        {
            let error = ErrorKind::Unsupported.error("this origin of type text is ambiguous");
            return Err(into_datafusion(error.with_hint("Cast it to timestamptz.")));
        }
        return origin.map(Some).map_err(into_datafusion);
    }
    Ok(match origin.cast_to(times)? {
        ScalarValue::TimestampMicrosecond(origin, _) => origin,
        _ => None,
    })
}

fn out_of_range() -> datafusion::common::DataFusionError {
    into_datafusion(ErrorKind::TimeOutOfRange.error("timestamp out of range"))
}

impl ScalarUDFImpl for Bucket {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        let interval = DataType::Interval(IntervalUnit::MonthDayNano);
        let time = |zone| DataType::Timestamp(TimeUnit::Microsecond, zone);
        let mut coerced = match types {
            [_, DataType::Timestamp(_, zone), ..] => vec![interval.clone(), time(zone.clone())],
            [_, _, ..] => vec![interval.clone(), time(Some("+00:00".into()))],
            _ => Vec::new(),
        };
        coerced.extend(types.iter().skip(2).map(|other| match other {
            DataType::Interval(_) | DataType::Duration(_) => interval.clone(),
            DataType::Null => time(Some("+00:00".into())),
            other => other.clone(),
        }));
        if coerced.is_empty() || coerced.len() != types.len() {
            return plan_err!("{} takes a width, a time, and perhaps an origin", self.name);
        }
        Ok(coerced)
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(self.coerce_types(types)?.swap_remove(1))
    }

    fn output_ordering(&self, inputs: &[ExprProperties]) -> Result<SortProperties> {
        // A third argument may be a time zone, whose clocks can go back.
        Ok(if inputs.len() == 2 { inputs[1].sort_properties } else { SortProperties::Unordered })
    }

    fn invoke_with_args(&self, args: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let ColumnarValue::Scalar(width) = &args.args[0] else {
            return not_impl_err!("argument 1 of {} must be a constant", self.name);
        };
        let rest_at = |row| {
            let value = |argument: &ColumnarValue| match argument {
                ColumnarValue::Scalar(value) => Ok(value.clone()),
                ColumnarValue::Array(values) => ScalarValue::try_from_array(values, row),
            };
            args.args[2..].iter().map(value).collect::<Result<Vec<_>>>()
        };
        // Each site may have a zone of its own.
        if args.args[2..].iter().any(|it| matches!(it, ColumnarValue::Array(_))) {
            let times = args.args[1].to_array(args.number_rows)?;
            let times: &TimestampMicrosecondArray = times.as_primitive();
            let start = |(row, time): (usize, Option<i64>)| {
                let both = self.grid(width, &rest_at(row)?, args.return_type())?.zip(time);
                both.map(|(grid, time)| Ok(grid.span(time).ok_or_else(out_of_range)?.value))
                    .transpose()
            };
            let starts = times
                .iter()
                .enumerate()
                .map(start)
                .collect::<Result<TimestampMicrosecondArray>>()?;
            return Ok(ColumnarValue::Array(Arc::new(
                starts.with_data_type(args.return_type().clone()),
            )));
        }
        let Some(grid) = self.grid(width, &rest_at(0)?, args.return_type())? else {
            return Ok(ScalarValue::try_from(args.return_type())?.into());
        };
        super::map(&args.args[1], |times| {
            let starts =
                map_spans(times.as_primitive(), |t| grid.span(t).ok_or_else(out_of_range))?;
            let starts = TimestampMicrosecondArray::new(starts.into(), times.nulls().cloned());
            Ok(Arc::new(starts.with_data_type(args.return_type().clone())))
        })
    }
}

#[derive(Clone, Copy)]
enum Width {
    Micros(i64),
    Months(i32),
}

/// Buckets of one width, one of which starts at `origin`, on the clocks of `zone` or else in UTC.
pub(super) struct Grid {
    width: Width,
    origin: i64,
    /// The months and then the microseconds by which each bucket of months is moved.
    shift: (i32, i64),
    zone: Option<Zone>,
    /// Whether it treats changes of the clocks as 0.2.0 does.
    is_old: bool,
}

impl Grid {
    /// The starts of the buckets that hold the times from `start` to before `finish`, if that takes at most `most` steps.
    pub(super) fn starts(&self, start: i64, finish: i64, most: usize) -> Option<Vec<i64>> {
        /// A zone's clocks change by multiples of this, which may cut a bucket short.
        const QUARTER_HOUR: i64 = 900_000_000;
        let step = match self.width {
            Width::Micros(width) if self.zone.is_none() || width < QUARTER_HOUR => width,
            Width::Months(_) => DAY,
            Width::Micros(_) => QUARTER_HOUR,
        };
        let times = (start..finish).step_by(step as usize);
        (times.size_hint().0 <= most).then_some(())?;
        let around_changes = |zone: Zone| {
            let first = (start.div_euclid(QUARTER_HOUR) + 1).saturating_mul(QUARTER_HOUR);
            let quarters = (first..finish).step_by(QUARTER_HOUR as usize).map(|it| [it - 1, it]);
            quarters.filter(move |it| zone.offset_at(it[0]) != zone.offset_at(it[1])).flatten()
        };
        let cut_short =
            self.zone.filter(|_| step <= QUARTER_HOUR).into_iter().flat_map(around_changes);
        let times = times.chain(cut_short).chain((start < finish).then_some(finish - 1));
        let mut starts =
            times.map(|time| Some(self.span(time)?.value)).collect::<Option<Vec<_>>>()?;
        starts.sort();
        starts.dedup();
        Some(starts)
    }

    fn span(&self, time: i64) -> Option<Span<i64>> {
        if !is_finite(time) {
            return Some(Span { start: time, length: 1, value: time });
        }
        // As in PostgreSQL, only a time that needs the origin fails for it.
        if !is_finite(self.origin) {
            return None;
        }
        let Some(zone) = self.zone else {
            let (start, end) = self.bounds(time)?;
            return Some(Span { start, length: end.abs_diff(start), value: start });
        };
        let (start, end) = self.bounds(zone.to_local(time))?;
        // If the clocks skip a start, it is taken by those of the day before.
        let as_before = |local: i64| local.checked_sub(zone.offset_at(local.checked_sub(DAY)?));
        let first = |local| {
            as_before(local)
                .filter(|&it| zone.to_local(it) == local)
                .or_else(|| zone.to_instant(local).ok())
        };
        let is_of_days = !matches!(self.width, Width::Micros(width) if width % DAY != 0);
        // If they show it twice, a day begins the first time, and a shorter bucket both times.
        let value = match is_of_days && !self.is_old {
            true => first(end).filter(|&it| it <= time).or_else(|| first(start))?,
            false => Some(zone.to_instant(start).ok()?)
                .filter(|&it| it <= time)
                .or_else(|| as_before(start))?,
        };
        if value <= time || self.is_old {
            return Some(Span { start: time, length: 1, value });
        }
        // Until a skipped start has come, the last bucket before the change goes on.
        let (mut before, mut after) = (time.checked_sub(DAY)?, time);
        while after - before > 1 {
            match before.midpoint(after) {
                middle if zone.offset_at(middle) == zone.offset_at(time) => after = middle,
                middle => before = middle,
            }
        }
        Some(Span { start: time, ..self.span(before)? })
    }

    /// The start of the bucket that holds `time`, and of the next.
    fn bounds(&self, time: i64) -> Option<(i64, i64)> {
        match self.width {
            Width::Micros(width) => {
                let start = time.checked_sub(time.checked_sub(self.origin)?.rem_euclid(width))?;
                Some((start, start.checked_add(width)?))
            }
            Width::Months(width) => {
                let (origin, date) =
                    (calendar(self.origin)?, calendar(time.checked_sub(self.shift.1)?)?);
                let start_of = |bucket: i32| {
                    let months = bucket.checked_mul(width)?.checked_add(self.shift.0)?;
                    let step = Months::new(months.unsigned_abs());
                    let start = match months {
                        0.. => origin.checked_add_months(step),
                        _ => origin.checked_sub_months(step),
                    };
                    start?.and_utc().timestamp_micros().checked_add(self.shift.1)
                };
                let month = |date: NaiveDateTime| date.year() * 12 + date.month() as i32;
                let bucket =
                    (month(date) - month(origin)).checked_sub(self.shift.0)?.div_euclid(width);
                let bucket = bucket - i32::from(start_of(bucket)? > time);
                Some((start_of(bucket)?, start_of(bucket + 1)?))
            }
        }
    }
}

fn calendar(micros: i64) -> Option<NaiveDateTime> {
    Some(DateTime::from_timestamp_micros(micros)?.naive_utc())
}
