//! Writes dates and times as PostgreSQL does with `DateStyle` ISO and `IntervalStyle` postgres.

use std::fmt::{Result, Write};

use super::{Civil, Interval, SECOND, Zone, is_finite};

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

/// Writes hours, minutes and seconds.
pub fn write_clock(micros: u64, out: &mut impl Write) -> Result {
    let (seconds, mut fraction) = (micros / SECOND as u64, micros % SECOND as u64);
    padded(seconds / 3600, 2, out)?;
    two_digits(':', seconds / 60 % 60, out)?;
    two_digits(':', seconds % 60, out)?;
    if fraction == 0 {
        return Ok(());
    }
    let mut width = 6;
    while fraction % 10 == 0 {
        (fraction, width) = (fraction / 10, width - 1);
    }
    out.write_char('.')?;
    padded(fraction, width, out)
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
