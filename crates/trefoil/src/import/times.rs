//! Reads a file's times, and refuses any that it would have to guess.

use anyhow::Context;
use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::{DataType, Int64Type, TimestampMicrosecondType};
use trefoil_model::{ColumnType, ErrorKind, Result};
use trefoil_scalar::text::excerpt;
use trefoil_scalar::time::{DAY, DateOrder, EARLIEST, LATEST, Moment, Place, is_finite};
use trefoil_scalar::{Type, Zone};
use trefoil_session::RoundedOff;

use super::periods;
use super::time_format::TimeFormat;
use super::values::{Converted, convert, plain};
use crate::client::Client;

const ORDERS: [(&str, DateOrder); 3] =
    [("dmy", DateOrder::Dmy), ("mdy", DateOrder::Mdy), ("ymd", DateOrder::Ymd)];

/// The abbreviations that the IANA database uses for more than one offset today.
const SHARED_ABBREVIATIONS: [&str; 4] = ["cdt", "cst", "ist", "pst"];

/// What to do about a time that is none at all.
pub const NOT_DATA: &str =
    "A row of units or of totals is left out by --skip-after-header or --skip-footer.";

#[derive(clap::Args)]
#[command(next_help_heading = "Times")]
pub struct TimeOptions {
    /// How times are written: as for strftime, such as "%d/%m/%Y %H:%M", or unix, unix-ms, unix-us, unix-ns or
    /// excel [default: in any way that SQL takes]
    #[arg(long, value_name = "FORMAT", value_parser = TimeFormat::named)]
    time_format: Option<TimeFormat>,

    /// The zone of times that name none: a place such as Europe/Paris, or an offset such as +01:00 for an
    /// hour east of Greenwich [default: the connection's, as PGTZ or PGOPTIONS sets it, or else UTC]
    #[arg(long, alias = "timezone", value_name = "ZONE", allow_hyphen_values = true)]
    #[arg(value_parser = zone_named)]
    time_zone: Option<Zone>,

    /// The order of day, month and year in dates such as 04.03.2026: dmy, mdy or ymd
    #[arg(long, value_name = "ORDER", value_parser = order_named)]
    date_order: Option<DateOrder>,

    /// What is meant by a local time that comes twice, as the clocks go back in autumn
    #[arg(long, value_name = "WHICH")]
    repeated_hour: Option<RepeatedHour>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum RepeatedHour {
    /// The earlier instant until a series' clock goes back, and then the later one. The files count as one
    InOrder,
    /// The earlier instant, in summer time
    Earlier,
    /// The later instant, in winter time
    Later,
}

fn order_named(name: &str) -> anyhow::Result<DateOrder> {
    let found = ORDERS.iter().find(|(own, _)| own.eq_ignore_ascii_case(name));
    found.map(|it| it.1).context("it must be dmy, mdy or ymd")
}

/// Reads `+0100` as ISO 8601 does, and not as a hundred hours.
fn zone_named(name: &str) -> anyhow::Result<Zone> {
    let zone = match name.as_bytes() {
        [b'+' | b'-', digits @ ..]
            if digits.len() == 4 && digits.iter().all(u8::is_ascii_digit) =>
        {
            Zone::of_connection(&format!("{}:{}", &name[..3], &name[3..]))?
        }
        _ => Zone::of_connection(name)?,
    };
    anyhow::ensure!(zone.offset_at(0).abs() < DAY, "an offset is written like +01:00");
    Ok(zone)
}

/// What a time means in the first pass of a repeated hour, and what it means in the second.
pub type Instants = [i64; 2];

pub struct Times {
    format: Option<TimeFormat>,
    zone: Zone,
    /// For a `timestamp` or a `date`. As in SQL, a zone in a text is ignored, and an instant gets this one's clock.
    clocks_of: Option<Zone>,
    order: Option<DateOrder>,
    repeated_hour: Option<RepeatedHour>,
}

impl Times {
    /// What the flags leave open comes from the connection, which was made with `settings`.
    pub async fn new(flags: TimeOptions, client: &Client, settings: &str) -> anyhow::Result<Self> {
        let (zone, style) = (client.show("TimeZone").await?, client.show("DateStyle").await?);
        let zone =
            Place::named(&zone).map_or_else(|| Zone::named(&zone), |it| Ok(Zone::Place(it)))?;
        let order = order_named(style.rsplit(' ').next().unwrap_or_default())?;
        let mut words = settings.split([' ', ',', '=', '\\']);
        let was_given = order != DateOrder::Mdy || words.any(|it| it.eq_ignore_ascii_case("mdy"));
        Ok(Self {
            format: flags.time_format,
            clocks_of: None,
            zone: flags.time_zone.unwrap_or(zone),
            order: flags.date_order.or(was_given.then_some(order)),
            repeated_hour: flags.repeated_hour,
        })
    }

    /// For times that are kept as their clocks show them.
    pub fn of_clocks(&self) -> Self {
        let format = self.format.clone().map(TimeFormat::without_offset);
        Self { format, zone: Zone::UTC, clocks_of: Some(self.zone), ..*self }
    }

    /// Whether the order of the rows says what a time in a repeated hour means.
    pub fn are_in_order(&self) -> bool {
        matches!(self.repeated_hour, Some(RepeatedHour::InOrder))
    }

    /// To the nearest microsecond, as SQL saves them.
    pub fn read_rounded(&self, array: &ArrayRef) -> Converted<Vec<Option<Instants>>> {
        let (times, rest) = self.read(array)?;
        // SQL's own reading of a text has rounded it already, and a half may have gone down.
        let is_rounded = self.format.is_none() && !array.data_type().is_temporal();
        let round = |(row, time): (usize, Option<Instants>)| {
            Some(time?.map(|it| it + i64::from(!is_rounded && rest.of(row) >= 500)))
        };
        Ok(times.into_iter().enumerate().map(round).collect())
    }

    /// Also returns what was rounded off them.
    pub fn read(&self, array: &ArrayRef) -> Converted<(Vec<Option<Instants>>, RoundedOff)> {
        let (array, plain) = match self.format.as_ref().filter(|_| !array.data_type().is_temporal())
        {
            Some(format) => {
                let times = format.read(plain(array, ColumnType::Text)?.as_string_view())?;
                (times.clone(), times)
            }
            None => (array.clone(), plain(array, ColumnType::Timestamp)?),
        };
        let mut rounded_off = RoundedOff::default();
        let times = self.read_plain(&plain).map_err(|(row, error)| {
            match plain.data_type().is_numeric() {
                true => (
                    row,
                    error.with_hint("Give its unit with --time-format, such as unix or unix-ms."),
                ),
                false => (row, error),
            }
        })?;
        let earlier = Vec::from_iter(times.iter().map(|it| it.unwrap_or_default()[0]));
        rounded_off.note_array(
            0,
            if plain.data_type().is_string() { &plain } else { &array },
            &earlier,
        );
        Ok((times, rounded_off))
    }

    fn read_plain(&self, plain: &ArrayRef) -> Converted<Vec<Option<Instants>>> {
        if plain.data_type().is_string() {
            let texts = convert(plain, ColumnType::Text)?;
            let texts = texts.as_string_view();
            if self.clocks_of.is_none()
                && let Some(row) = periods::first_of_periods(texts)
            {
                return Err((row, periods::refusal(texts.value(row))));
            }
            return each(texts, |text| self.of_text(text));
        }
        let has_zone = matches!(plain.data_type(), DataType::Timestamp(_, Some(_)));
        let times = convert(plain, ColumnType::Timestamp)?;
        let times = times.as_primitive::<TimestampMicrosecondType>();
        let has_overflowed = |&row: &usize| {
            times.is_valid(row) && !is_finite(times.value(row)) && !is_infinity(plain, row)
        };
        if let Some(row) = (0..times.len()).find(has_overflowed) {
            return Err((row, ErrorKind::TimeOutOfRange.error("the time is out of range")));
        }
        let read = |time| match self.clocks_of.filter(|_| is_finite(time)) {
            // DuckDB's -infinity.
            _ if time == -LATEST => Ok([EARLIEST; 2]),
            _ if !has_zone => self.of_clock(time, self.zone),
            Some(zone) => Ok([zone.to_local(time); 2]),
            None => Ok([time; 2]),
        };
        each(times, read)
    }

    fn of_text(&self, text: &str) -> Result<Instants> {
        match self.moment(text)? {
            moment @ Moment::At(_, _, own) => {
                let local = moment.value(Type::Timestamp, self.zone)?;
                let own = own.filter(|_| self.clocks_of.is_none());
                if matches!(own, Some(Zone::Fixed(offset)) if periods::is_no_zone(text, offset, local))
                {
                    return Err(periods::refusal(text));
                }
                self.of_clock(local, own.map_or(Ok(self.zone), |own| self.meant(own, text))?)
            }
            Moment::Infinite(time) => Ok([time; 2]),
            _ => {
                Err(ErrorKind::InvalidText.error(format!("\"{}\" is no fixed time", excerpt(text))))
            }
        }
    }

    /// What a `text` means by the zone that it names.
    fn meant(&self, named: Zone, text: &str) -> Result<Zone> {
        let zone = named.for_connection(self.zone);
        // A place that has never used an abbreviation leaves it the offset that it is given.
        let is_used_here =
            |name| Zone::Abbreviation(name, 0).for_connection(self.zone) != Zone::UTC;
        let why = match named {
            Zone::Fixed(offset) if offset != 0 && has_offset_after_name(text) => {
                "SQL counts such an offset westwards, and most programs eastwards; write it \
                 without the letters, as in 12:00+01:00"
            }
            Zone::Abbreviation(name, _)
                if SHARED_ABBREVIATIONS.contains(&name)
                    && zone != self.zone
                    && !is_used_here(name) =>
            {
                "several zones have that abbreviation; give the place with --time-zone"
            }
            _ => return Ok(zone),
        };
        let message = format!("the zone in \"{}\" is ambiguous: {why}", excerpt(text));
        Err(ErrorKind::InvalidText.error(message))
    }

    fn moment(&self, text: &str) -> Result<Moment> {
        let text = text.trim_ascii();
        let digits = text.bytes().take_while(u8::is_ascii_digit).count();
        // SQL reads 040326 as year, month and day, whatever the order.
        let parted = (digits == 6 && !text[6..].starts_with('-')).then(|| {
            let rest = text[6..].trim_start_matches('T');
            format!("{}-{}-{} {rest}", &text[..2], &text[2..4], &text[4..6])
        });
        let read =
            |order| Moment::parse_in(parted.as_deref().unwrap_or(text), Type::Timestamptz, order);
        let begins_with_year = digits == 4;
        let moment = match self.order.or(begins_with_year.then_some(DateOrder::Ymd)) {
            Some(order) => read(order),
            None => {
                let mut meanings = ORDERS.iter().filter_map(|&(_, order)| read(order).ok());
                let first = meanings.next();
                if meanings.any(|it| Some(it) != first) {
                    return Err(ErrorKind::InvalidText.error(format!(
                        "the order of day, month and year in \"{}\" is ambiguous; give \
                         --date-order dmy, mdy or ymd",
                        excerpt(text)
                    )));
                }
                first.map_or_else(|| read(DateOrder::Mdy), Ok)
            }
        };
        moment.map_err(|error| match error.kind {
            ErrorKind::Unsupported => error,
            _ => ErrorKind::InvalidText
                .error(format!("\"{}\" is not a time", excerpt(text)))
                .with_hint(format!(
                    "Give --time-format, such as \"%d/%m/%Y %H:%M\", unix or excel. {NOT_DATA}"
                )),
        })
    }

    /// When the clocks of `zone` showed `local`.
    fn of_clock(&self, local: i64, zone: Zone) -> Result<Instants> {
        if !is_finite(local) {
            return Ok([local; 2]);
        }
        let instant = |around| local.saturating_sub(zone.offset_at(local.saturating_add(around)));
        let (earlier, later) = (instant(-DAY), instant(DAY));
        if earlier == later {
            return Ok([later; 2]);
        }
        let refuse = |why: &str| {
            let shown = chrono::DateTime::from_timestamp_micros(local).unwrap_or_default();
            Err(ErrorKind::TimeOutOfRange.error(format!("{} {why}", shown.naive_utc())))
        };
        match ([earlier, later].map(|it| zone.to_local(it) == local), self.repeated_hour) {
            ([false, false], _) => refuse(
                "never came in this zone, since the clocks went forward over it; if the file's \
                 clock keeps no summer time, give its offset, as in --time-zone +01:00",
            ),
            ([true, false], _) | ([true, true], Some(RepeatedHour::Earlier)) => Ok([earlier; 2]),
            ([false, true], _) | ([true, true], Some(RepeatedHour::Later)) => Ok([later; 2]),
            ([true, true], Some(RepeatedHour::InOrder)) => Ok([earlier, later]),
            ([true, true], None) => refuse(
                "is ambiguous, since the clocks went back and showed it twice; give \
                 --repeated-hour in-order, earlier or later",
            ),
        }
    }
}

/// The ends of a type's range stand for the infinities.
fn is_infinity(times: &ArrayRef, row: usize) -> bool {
    let end =
        if *times.data_type() == DataType::Date32 { i32::MAX as u64 } else { i64::MAX as u64 };
    let count = arrow::compute::cast(&times.slice(row, 1), &DataType::Int64);
    count.is_ok_and(|it| it.as_primitive::<Int64Type>().value(0).unsigned_abs() >= end)
}

/// Whether its clock is followed by something like `UTC+1`.
fn has_offset_after_name(text: &str) -> bool {
    let rest = text.split_once(':').map_or(text, |it| it.1).as_bytes();
    rest.windows(2).any(|pair| pair[0].is_ascii_alphabetic() && b"+-".contains(&pair[1]))
}

/// Neighbouring rows mostly share their time, which is then read once.
fn each<T: Copy + PartialEq>(
    times: impl IntoIterator<Item = Option<T>>,
    read: impl Fn(T) -> Result<Instants>,
) -> Converted<Vec<Option<Instants>>> {
    let mut last = (None, None);
    let read = |(row, time): (usize, Option<T>)| {
        if time != last.0 {
            last = (time, time.map(&read).transpose().map_err(|error| (row, error))?);
        }
        Ok(last.1)
    };
    times.into_iter().enumerate().map(read).collect()
}
