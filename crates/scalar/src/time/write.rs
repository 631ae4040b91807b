//! Writes dates and times as PostgreSQL does with `DateStyle` ISO and `IntervalStyle` postgres.

use std::fmt::{Result, Write};

use super::{Civil, DAY, Interval, SECOND, Zone, is_finite};

/// A number, after as many zeros as make it `width` long.
fn padded(number: u64, width: usize, out: &mut impl Write) -> Result {
    let mut buffer = itoa::Buffer::new();
    let digits = buffer.format(number);
    out.write_str(&"000000"[..width.saturating_sub(digits.len())])?;
    out.write_str(digits)
}

fn two_digits(before: char, number: u64, out: &mut impl Write) -> Result {
    out.write_char(before)?;
    padded(number, 2, out)
}

/// Writes a date, then whatever `rest` writes, and then the era.
fn dated<W: Write>(civil: Civil, out: &mut W, rest: impl FnOnce(&mut W) -> Result) -> Result {
    padded(if civil.year > 0 { civil.year } else { 1 - civil.year } as u64, 4, out)?;
    two_digits('-', civil.month as u64, out)?;
    two_digits('-', civil.day as u64, out)?;
    rest(out)?;
    out.write_str(if civil.year > 0 { "" } else { " BC" })
}

fn infinity(time: i64, out: &mut impl Write) -> Result {
    out.write_str(if time < 0 { "-infinity" } else { "infinity" })
}

/// Writes a date.
pub fn write_date(days: i64, out: &mut impl Write) -> Result {
    if is_finite(days) { dated(Civil::of_date(days), out, |_| Ok(())) } else { infinity(days, out) }
}

/// Writes a timestamp, on the clocks of its zone and with their offset if it has one.
pub fn write_timestamp(time: i64, zone: Option<Zone>, out: &mut impl Write) -> Result {
    if !is_finite(time) {
        return infinity(time, out);
    }
    let offset = zone.map(|zone| zone.offset_at(time));
    let civil = Civil::of(time.saturating_add(offset.unwrap_or(0)));
    dated(civil, out, |out| {
        out.write_char(' ')?;
        write_clock(civil.clock.unsigned_abs(), out)?;
        let Some(offset) = offset else { return Ok(()) };
        let seconds = (offset / SECOND).unsigned_abs();
        two_digits(if offset < 0 { '-' } else { '+' }, seconds / 3600, out)?;
        let mut units = [60, 1].into_iter().filter(|unit| !seconds.is_multiple_of(unit * 60));
        units.try_for_each(|unit| two_digits(':', seconds / unit % 60, out))
    })
}

/// Writes many timestamps as [`write_timestamp`] does. While the day and the offset stay, it spells only the clock anew.
pub struct TimestampWriter {
    zone: Option<Zone>,
    /// Those of the last timestamp.
    day_and_offset: Option<(i64, i64)>,
    /// Its text, up to the length of what came before the clock.
    text: [u8; Self::LONGEST],
    date: usize,
    /// What followed the clock, and its length.
    suffix: ([u8; 16], usize),
}

impl TimestampWriter {
    /// Room for any text, and for padding.
    pub const LONGEST: usize = 48;

    /// For timestamps in this zone, if they have one.
    pub fn new(zone: Option<Zone>) -> Self {
        Self { zone, day_and_offset: None, text: [0; _], date: 0, suffix: Default::default() }
    }

    /// Gives `put` some bytes, and how many of the first of them are the text.
    #[inline]
    pub fn write(&mut self, time: i64, put: impl FnOnce(&[u8; Self::LONGEST], usize)) {
        let offset = self.zone.filter(|_| is_finite(time)).map_or(0, |zone| zone.offset_at(time));
        let local = time.saturating_add(offset);
        let day_and_offset = is_finite(time).then_some((local.div_euclid(DAY), offset));
        let (clock, length) = clock_bytes(local.rem_euclid(DAY) as u64);
        if day_and_offset.is_some() && day_and_offset == self.day_and_offset {
            self.text[self.date..][..clock.len()].copy_from_slice(&clock);
            self.text[self.date + length..][..16].copy_from_slice(&self.suffix.0);
            return put(&self.text, self.date + length + self.suffix.1);
        }
        let mut text = String::with_capacity(Self::LONGEST);
        write_timestamp(time, self.zone, &mut text).expect("a string takes any text");
        self.text[..text.len()].copy_from_slice(text.as_bytes());
        self.day_and_offset = day_and_offset;
        if let Some((date, rest)) = text.split_once(' ') {
            (self.date, self.suffix.1) = (date.len() + 1, rest.len() - length);
            self.suffix.0[..self.suffix.1].copy_from_slice(&rest.as_bytes()[length..]);
        }
        put(&self.text, text.len());
    }
}

/// The text of a clock of under a hundred hours, with padding, and its length.
#[inline]
fn clock_bytes(micros: u64) -> ([u8; 16], usize) {
    let (seconds, fraction) = ((micros / SECOND as u64) as u32, (micros % SECOND as u64) as u32);
    let mut text = *b"00:00:00.000000 ";
    let mut put = |at: usize, number: u32| {
        (text[at], text[at + 1]) = (b'0' + (number / 10) as u8, b'0' + (number % 10) as u8);
    };
    put(0, seconds / 3600);
    put(3, seconds / 60 % 60);
    put(6, seconds % 60);
    if fraction == 0 {
        return (text, 8);
    }
    put(9, fraction / 10_000);
    put(11, fraction / 100 % 100);
    put(13, fraction % 100);
    (text, 15 - text[..15].iter().rev().take_while(|&&digit| digit == b'0').count())
}

/// Writes hours, minutes and seconds.
pub fn write_clock(micros: u64, out: &mut impl Write) -> Result {
    const HUNDRED_HOURS: u64 = 360_000 * SECOND as u64;
    if micros >= HUNDRED_HOURS {
        padded(micros / HUNDRED_HOURS, 0, out)?;
    }
    let (text, length) = clock_bytes(micros % HUNDRED_HOURS);
    out.write_str(str::from_utf8(&text[..length]).expect("it is ASCII"))
}

/// Writes an interval such as `1 year 2 mons -3 days +04:05:06`. A plus is written only after a
/// negative part.
pub fn write_interval(Interval { months, days, micros }: Interval, out: &mut impl Write) -> Result {
    let (mut space, mut plus) = ("", "");
    for (count, unit) in [(months / 12, "year"), (months % 12, "mon"), (days, "day")] {
        if count != 0 {
            let (sign, plural) =
                (if count > 0 { plus } else { "" }, if count == 1 { "" } else { "s" });
            write!(out, "{space}{sign}{count} {unit}{plural}")?;
            (space, plus) = (" ", if count < 0 { "+" } else { "" });
        }
    }
    if micros != 0 || space.is_empty() {
        write!(out, "{space}{}", if micros < 0 { "-" } else { plus })?;
        write_clock(micros.unsigned_abs(), out)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::{EARLIEST, LATEST};

    #[test]
    fn many_timestamps_are_spelt_as_each_is_by_itself() {
        let autumn = 1_761_440_400 * SECOND - DAY;
        let steps = |from: i64, by: i64| (0..300).map(move |step| from + step * by);
        let times = steps(autumn, 600 * SECOND)
            .chain(steps(autumn, 250_010))
            .chain([LATEST, LATEST, EARLIEST, 0]);
        let times = Vec::from_iter(
            times.chain(steps(-800_000 * DAY, 999 * SECOND + 1)).chain(steps(LATEST - 999, 1)),
        );
        for zone in [None, Some(Zone::UTC), Some(Zone::named("Europe/Paris").unwrap())] {
            let mut writer = TimestampWriter::new(zone);
            for &time in &times {
                let mut alone = String::new();
                write_timestamp(time, zone, &mut alone).unwrap();
                writer.write(time, |text, length| assert_eq!(&text[..length], alone.as_bytes()));
            }
        }
    }
}
