//! Reads dates, times and timestamps in the forms that PostgreSQL reads.
//!
//! The parts may come in almost any order. A number means whichever field the parts before it have
//! left open, as the appendix "Date/Time Input Interpretation" of PostgreSQL's manual describes.

use trefoil_model::{ErrorKind, Result};

use super::tokens::*;
use super::*;
use crate::Type;
use crate::number::split_sign;

/// How a connection's times are read, where their text leaves that open.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimeStyle {
    /// The zone of a time that names none.
    pub zone: Zone,
    /// The order of a date's numbers.
    pub order: DateOrder,
}

impl TimeStyle {
    /// That of a connection which has set nothing.
    pub const UTC: Self = Self { zone: Zone::UTC, order: DateOrder::Mdy };
}

/// What the text of a date or a timestamp says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    /// An infinity.
    Infinite(i64),
    /// A day and a time of that day, on the clocks of a zone if one is named.
    At(i64, i64, Option<Zone>),
    /// `now`.
    Now,
    /// `today`, `tomorrow` or `yesterday`: so many days after today, at a time of that day.
    FromToday(i64, i64, Option<Zone>),
}

impl Moment {
    /// Reads a text that is wanted as `ty`.
    pub fn parse(text: &str, ty: Type) -> Result<Self> {
        Self::parse_in(text, ty, DateOrder::default())
    }

    /// The same, with a date's numbers in the given order.
    pub fn parse_in(text: &str, ty: Type, order: DateOrder) -> Result<Self> {
        Self::of_iso(text).map_or_else(|| Self::of_any_form(text, ty, order), Ok)
    }

    /// Nearly all times that are saved are like `2027-01-04T10:00:00.5Z`, so that form is read quickly.
    fn of_iso(text: &str) -> Option<Self> {
        let number = |digits: &[u8]| {
            let add = |sum, digit: &u8| {
                digit.is_ascii_digit().then(|| sum * 10 + i64::from(digit - b'0'))
            };
            digits.iter().try_fold(0, add)
        };
        let (head, rest) = text.as_bytes().split_first_chunk::<19>()?;
        let [_, _, _, _, b'-', _, _, b'-', _, _, b' ' | b'T', _, _, b':', _, _, b':', _, _] = head
        else {
            return None;
        };
        let within = |at: usize, least, most| {
            number(&head[at..at + 2]).filter(|it| (least..=most).contains(it))
        };
        let (year, month) = (number(&head[..4]).filter(|&year| year > 0)?, within(5, 1, 12)?);
        let date = days_from_civil(year, month, within(8, 1, days_in_month(year, month))?);
        let seconds = (within(11, 0, 23)? * 60 + within(14, 0, 59)?) * 60 + within(17, 0, 59)?;
        let (micros, rest) = match rest {
            [b'.', rest @ ..] => {
                let count = rest.iter().take_while(|it| it.is_ascii_digit()).count();
                let scale = 10i64.pow(9usize.checked_sub(count).filter(|_| count > 0)? as u32);
                (micros_of_nanos(number(&rest[..count])? * scale), &rest[count..])
            }
            _ => (0, rest),
        };
        let east = |sign, hours: [u8; 2], minutes: [u8; 2]| {
            let minutes = number(&hours).filter(|&it| it < 16)? * 60
                + number(&minutes).filter(|&it| it < 60)?;
            Some(Zone::Fixed(minutes as i32 * if sign == b'-' { -60 } else { 60 }))
        };
        let zone = match *rest {
            [] => None,
            [b'Z'] => Some(Zone::UTC),
            [sign @ (b'+' | b'-'), a, b] => Some(east(sign, [a, b], *b"00")?),
            [sign @ (b'+' | b'-'), a, b, b':', c, d] | [sign @ (b'+' | b'-'), a, b, c, d] => {
                Some(east(sign, [a, b], [c, d])?)
            }
            _ => return None,
        };
        Some(Self::At(date, seconds * SECOND + micros, zone))
    }

    fn of_any_form(text: &str, ty: Type, order: DateOrder) -> Result<Self> {
        let fields = Fields::read(text, false, order);
        fields.and_then(|fields| fields.moment()).map_err(|flaw| flaw.explain(text, ty))
    }

    /// The value as a date, a timestamp or a timestamp with a zone, for a connection in `zone`.
    pub fn value(self, ty: Type, zone: Zone) -> Result<i64> {
        match (self, ty) {
            (Self::Infinite(infinity), _) => Ok(infinity),
            (Self::At(date, ..), Type::Date) => checked_date(date),
            (Self::At(date, clock, _), Type::Timestamp) => at_time(date, clock),
            (Self::At(date, clock, own), _) => {
                match own.map_or(zone, |own| own.for_connection(zone)) {
                    Zone::Fixed(seconds) => at_time(date, clock - i64::from(seconds) * SECOND),
                    place => place.to_instant(at_time(date, clock)?),
                }
            }
            _ => Err(only_in_literals()),
        }
    }
}

fn only_in_literals() -> trefoil_model::Error {
    let error =
        ErrorKind::Unsupported.error("'now' and 'today' are read only in a query's literals");
    error.with_hint("Write now() or current_date.")
}

/// Reads a time of day.
pub fn parse_time(text: &str, order: DateOrder) -> Result<i64> {
    let read = |fields: Fields| match fields.special {
        Some(Moment::Now) => Err(only_in_literals().into()),
        None if fields.clock.is_some() => {
            // A place's offset depends on the date, so it needs one even though both are ignored.
            if fields.month.is_some() || matches!(fields.zone, Some(Zone::Place(_))) {
                fields.date()?;
            }
            fields.time_of_day()
        }
        _ => Err(Flaw::Syntax),
    };
    Fields::read(text, true, order).and_then(read).map_err(|flaw| flaw.explain(text, Type::Time))
}

#[derive(Default)]
struct Fields {
    year: Option<i64>,
    month: Option<i64>,
    day: Option<i64>,
    day_of_year: Option<i64>,
    clock: Option<i128>,
    zone: Option<Zone>,
    special: Option<Moment>,
    is_afternoon: Option<bool>,
    is_before_christ: Option<bool>,
    has_short_year: bool,
    has_month_name: bool,
    is_julian: bool,
    /// Whether only a time of day is wanted, so that a number is not a date.
    wants_time: bool,
    order: DateOrder,
}

/// Gives a field its value, unless it has one already.
fn set<T>(field: &mut Option<T>, value: T) -> Read<()> {
    if field.replace(value).is_some() { Err(Flaw::Syntax) } else { Ok(()) }
}

/// `+02`, `-0530` or `+05:30:15`.
fn offset(text: &str) -> Read<Zone> {
    let (is_negative, digits) = split_sign(text);
    let digits = digits.strip_suffix(':').unwrap_or(digits);
    let number = |part| {
        large_number(part).map_err(|flaw| if let Flaw::Range = flaw { Flaw::Offset } else { flaw })
    };
    let (hours, minutes, seconds) = match digits.split(':').map(number).collect::<Read<Vec<_>>>()?[..]
    {
        [joined] if digits.len() > 2 => (joined / 100, joined % 100, 0),
        [hours] => (hours, 0, 0),
        [hours, minutes] => (hours, minutes, 0),
        [hours, minutes, seconds] => (hours, minutes, seconds),
        _ => return Err(Flaw::Syntax),
    };
    if hours > 15 || minutes > 59 || seconds > 59 {
        return Err(Flaw::Offset);
    }
    let seconds = ((hours * 60 + minutes) * 60 + seconds) as i32;
    Ok(Zone::Fixed(if is_negative { -seconds } else { seconds }))
}

impl Fields {
    fn read(text: &str, wants_time: bool, order: DateOrder) -> Read<Self> {
        let mut fields = Self { wants_time, order, ..Self::default() };
        let all = split(text)?;
        let mut tokens = all.iter().map(|(shape, token)| (*shape, token.as_str()));
        while let Some(token) = tokens.next() {
            match token {
                (Shape::Word, "t") if wants_time || fields.has_date() => match tokens.next() {
                    Some((Shape::Clock, time)) => set(&mut fields.clock, clock(time, false)?)?,
                    Some((Shape::Number | Shape::Joined, time)) => fields.compact_time(time)?,
                    _ => return Err(Flaw::Syntax),
                },
                (Shape::Word, "j" | "jd" | "julian") => {
                    fields.julian(tokens.next().ok_or(Flaw::Syntax)?.1)?;
                }
                (Shape::Word, word) => fields.word(word)?,
                (Shape::Clock, time) => set(&mut fields.clock, clock(time, false)?)?,
                (Shape::Signed, text) => set(&mut fields.zone, offset(text)?)?,
                (Shape::Joined, text) => {
                    let leads = tokens.len() + 1 == all.len() && all.len() > 1;
                    let is_date =
                        if wants_time { leads } else { fields.day.and(fields.month).is_none() };
                    match text.starts_with(|it: char| it.is_ascii_digit()) {
                        _ if is_date && fields.special.is_none() => fields.joined_date(text)?,
                        true => fields.compact_time(text)?,
                        false => set(&mut fields.zone, Zone::named(text)?)?,
                    }
                }
                (Shape::Number, text) => fields.number(text)?,
            }
        }
        Ok(fields)
    }

    fn has_date(&self) -> bool {
        let has_day = self.month.and(self.day).or(self.day_of_year).is_some();
        (self.year.is_some() && has_day) || self.special.is_some()
    }

    fn word(&mut self, word: &str) -> Read<()> {
        let from_today = |days| Moment::FromToday(days, 0, None);
        match word {
            "at" | "on" => Ok(()),
            "am" | "pm" => set(&mut self.is_afternoon, word == "pm"),
            "ad" | "bc" => set(&mut self.is_before_christ, word == "bc"),
            // ISO 8601's mark for UTC, which is no place's abbreviation.
            "z" => set(&mut self.zone, Zone::UTC),
            "allballs" => set(&mut self.clock, 0).and(set(&mut self.zone, Zone::UTC)),
            "epoch" => set(&mut self.special, Moment::At(0, 0, Some(Zone::UTC))),
            "infinity" | "+infinity" => set(&mut self.special, Moment::Infinite(LATEST)),
            "-infinity" => set(&mut self.special, Moment::Infinite(EARLIEST)),
            "now" => set(&mut self.special, Moment::Now),
            "today" => set(&mut self.special, from_today(0)),
            "tomorrow" => set(&mut self.special, from_today(1)),
            "yesterday" => set(&mut self.special, from_today(-1)),
            "dst" => {
                let Some(Zone::Fixed(seconds) | Zone::Abbreviation(_, seconds)) = self.zone else {
                    return Err(Flaw::Syntax);
                };
                self.zone = Some(Zone::Fixed(seconds + 3600));
                Ok(())
            }
            _ if is_weekday(word) => Ok(()),
            _ => match (month_named(word), Zone::named(word)) {
                (Some(month), _) => {
                    // A number that was taken for the month turns out to be the day.
                    if !self.has_month_name && self.day.is_none() {
                        self.day = self.month.take_if(|day| (1..=31).contains(day));
                    }
                    self.has_month_name = true;
                    set(&mut self.month, month)
                }
                (None, Ok(zone)) => set(&mut self.zone, zone),
                (None, Err(error)) if error.kind == ErrorKind::Unsupported => Err(error.into()),
                (None, Err(_)) => Err(Flaw::Syntax),
            },
        }
    }

    /// A Julian day, perhaps with a fraction or an offset.
    fn julian(&mut self, text: &str) -> Read<()> {
        let (text, zone) = text.split_at(text.find('-').unwrap_or(text.len()));
        let (day, fraction) = split_fraction(text)?;
        let Civil { year, month, day, .. } = Civil::of_date(small_number(day)? - JULIAN_1970);
        self.is_julian = true;
        set(&mut self.year, year).and(set(&mut self.month, month)).and(set(&mut self.day, day))?;
        fraction.map_or(Ok(()), |it| set(&mut self.clock, (it * DAY as f64) as i128))?;
        if zone.is_empty() { Ok(()) } else { set(&mut self.zone, offset(zone)?) }
    }

    /// `2027-01-04`, `1/4/2027`, `4-jan-2027` or `2027.004`.
    fn joined_date(&mut self, text: &str) -> Read<()> {
        let parts =
            || text.split(|it: char| !it.is_ascii_alphanumeric()).filter(|it| !it.is_empty());
        let is_name = |part: &&str| part.starts_with(|it: char| it.is_ascii_alphabetic());
        for name in parts().filter(is_name) {
            self.has_month_name = true;
            set(&mut self.month, month_named(name).ok_or(Flaw::Syntax)?)?;
        }
        parts().filter(|part| !is_name(part)).try_for_each(|part| self.date_part(part))?;
        if self.has_date() { Ok(()) } else { Err(Flaw::Syntax) }
    }

    /// `0405`, `040506` or `040506.7`, perhaps with an offset.
    fn compact_time(&mut self, text: &str) -> Read<()> {
        let (text, zone) = text.split_at(text.find('-').unwrap_or(text.len()));
        let (digits, fraction) = split_fraction(text)?;
        if !matches!(digits.len(), 4 | 6) {
            return Err(Flaw::Syntax);
        }
        let time = format!("{}:{}:0{}", &digits[..2], &digits[2..4], &digits[4..]);
        set(&mut self.clock, clock(&time, false)? + i128::from(micros_in(fraction)))?;
        if zone.is_empty() { Ok(()) } else { set(&mut self.zone, offset(zone)?) }
    }

    fn number(&mut self, text: &str) -> Read<()> {
        let is_untouched = self.year.or(self.month).or(self.day).is_none();
        match text.contains('.') {
            _ if self.wants_time || self.has_date() => self.compact_time(text),
            true if is_untouched => self.joined_date(text),
            true => self.compact_time(text),
            false if text.len() >= 6 && (is_untouched || self.clock.is_none()) => {
                let (year, rest) = text.split_at(text.len() - 4);
                self.has_short_year = year.len() == 2;
                set(&mut self.year, small_number(year)?)?;
                set(&mut self.month, small_number(&rest[..2])?)?;
                set(&mut self.day, small_number(&rest[2..])?)
            }
            false => self.date_part(text),
        }
    }

    /// A number that is the year, the month or the day, by what is known so far.
    fn date_part(&mut self, digits: &str) -> Read<()> {
        let (value, is_long) = (small_number(digits)?, digits.len() > 2);
        let suits_year = is_long || self.order == DateOrder::Ymd;
        let field = match (self.year, self.month, self.day) {
            (Some(_), None, None) if digits.len() == 3 && (1..=366).contains(&value) => {
                &mut self.day_of_year
            }
            (None, None, None) if !suits_year && self.order == DateOrder::Dmy => &mut self.day,
            (None, None, None) if !suits_year => &mut self.month,
            (Some(_), None, None) | (None, None, Some(_)) => &mut self.month,
            (None, Some(_), None) if !(suits_year && self.has_month_name) => &mut self.day,
            // A number that was taken for the year turns out to be the day.
            (Some(_), Some(_), None) if is_long && self.has_month_name && self.has_short_year => {
                (self.day, self.has_short_year) = (self.year.take(), false);
                &mut self.year
            }
            (Some(_), Some(_), None) => &mut self.day,
            (None, ..) => {
                self.has_short_year = !is_long;
                &mut self.year
            }
            _ => return Err(Flaw::Syntax),
        };
        set(field, value)
    }

    fn time_of_day(&self) -> Read<i64> {
        let clock = self.clock.unwrap_or(0);
        let clock = i64::try_from(clock).ok().filter(|&it| it <= DAY).ok_or(Flaw::Range)?;
        match self.is_afternoon {
            Some(_) if clock >= 13 * HOUR => Err(Flaw::Range),
            Some(is_afternoon) => Ok(clock % (12 * HOUR) + i64::from(is_afternoon) * 12 * HOUR),
            None => Ok(clock),
        }
    }

    fn date(&self) -> Read<i64> {
        let year = match self.year {
            None => None,
            Some(year) if self.is_julian => Some(year),
            Some(year @ 1..) if self.is_before_christ == Some(true) => Some(1 - year),
            Some(year) if self.has_short_year && self.is_before_christ != Some(true) => {
                Some(year + if year < 70 { 2000 } else { 1900 })
            }
            Some(0) => return Err(Flaw::Range),
            year => year,
        };
        let within = |field: Option<i64>, most| field.is_none_or(|it| (1..=most).contains(&it));
        match (year, self.month, self.day, self.day_of_year) {
            _ if !within(self.month, 12) || !within(self.day, 31) => Err(Flaw::Range),
            (Some(year), None, None, Some(day)) => Ok(days_from_civil(year, 1, day)),
            (Some(year), Some(month), Some(day), None) => match day <= days_in_month(year, month) {
                true => Ok(days_from_civil(year, month, day)),
                false => Err(Flaw::Range),
            },
            _ => Err(Flaw::Syntax),
        }
    }

    fn moment(&self) -> Read<Moment> {
        let clock = self.time_of_day()?;
        match self.special {
            None => Ok(Moment::At(self.date()?, clock, self.zone)),
            Some(_) if self.year.or(self.month).is_some() => Err(Flaw::Syntax),
            Some(Moment::FromToday(days, ..)) => Ok(Moment::FromToday(days, clock, self.zone)),
            Some(_) if self.clock.is_some() || self.zone.is_some() => Err(Flaw::Syntax),
            Some(special) => Ok(special),
        }
    }
}

impl Zone {
    /// The zone of an offset east of Greenwich, as a literal writes it.
    pub(crate) fn of_offset(text: &str) -> Result<Self> {
        let invalid = |_| ErrorKind::InvalidParameter.error("a numeric time zone is out of range");
        offset(text).map_err(invalid)
    }
}

#[cfg(test)]
mod tests {
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn the_order_decides_only_what_a_date_leaves_open() {
        for (text, meanings) in [
            ("04.03.2026", "2026-04-03 2026-03-04 -"),
            ("04/03/26", "2026-04-03 2026-03-04 2004-03-26"),
            ("25-03-2026", "- 2026-03-25 -"),
            ("4 Mar 2026", "2026-03-04 2026-03-04 2026-03-04"),
            ("2026.03.04", "2026-03-04 2026-03-04 2026-03-04"),
        ] {
            let orders = [DateOrder::Mdy, DateOrder::Dmy, DateOrder::Ymd];
            for (order, meaning) in orders.into_iter().zip(meanings.split(' ')) {
                let read = Moment::parse_in(text, Type::Date, order).ok();
                assert_eq!(read, Moment::parse(meaning, Type::Date).ok(), "{text} {order:?}");
            }
        }
    }

    #[test]
    fn the_quick_reader_agrees_with_the_general_one() {
        let (mut random, mut quick) = (rand::rngs::StdRng::seed_from_u64(1), 0);
        for _ in 0..200_000 {
            let fraction = match random.random_range(0..4) {
                0 => String::new(),
                1 => format!(".{:06}5", random.random_range(0..1_000_000)),
                2 => format!(".{}", random.random::<u32>()),
                _ => [".", ".9999995", ".5", ".000000500"].choose(&mut random).unwrap().to_string(),
            };
            let mut pick = |choices: &'static str| {
                *Vec::from_iter(choices.split('|')).choose(&mut random).unwrap()
            };
            let text = [
                pick("0000|0001|0069|1969|2024|2027|9999"),
                pick("-00|-01|-02|-12|-13"),
                pick("-00|-01|-29|-31"),
                pick(" |T"),
                pick("00:00:00|23:59:59|12:30:60|24:00:00|10:60:00"),
                &fraction,
                pick("|Z|+00|-05|+15:59|-0530|+100|+16|+01:60|+1:30|-1:3"),
            ]
            .concat();
            if let Some(moment) = Moment::of_iso(&text) {
                let general = Moment::of_any_form(&text, Type::Timestamptz, DateOrder::Mdy);
                assert_eq!(general, Ok(moment), "{text}");
                quick += 1;
            }
        }
        assert!(quick > 5000, "{quick}");
    }
}
