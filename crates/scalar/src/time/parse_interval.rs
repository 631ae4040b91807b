//! Reads intervals: `1 day 2 hours ago`, `1-2 3 4:05:06`, and ISO 8601's `P1Y2M3DT4H`.

use trefoil_model::Result;

use super::interval::infinite;
use super::tokens::*;
use super::{DAY, Interval, Unit};
use crate::Type;
use crate::number::split_sign;

/// Reads an interval whose type is qualified by the fields `first TO last`, if any. A number
/// without a unit counts the last of them, or else seconds.
pub fn parse_interval(text: &str, fields: Option<(Unit, Unit)>) -> Result<Interval> {
    let sum = match text.strip_prefix('P') {
        Some(rest) if !rest.is_empty() => iso(rest),
        _ => split(text).and_then(|tokens| verbose(&tokens, fields)),
    };
    let Sum { years, months, days, micros } = sum.map_err(|it| it.explain(text, Type::Interval))?;
    Interval::new(years * 12 + months, days, micros)
}

#[derive(Default)]
struct Sum {
    years: i128,
    months: i128,
    days: i128,
    micros: i128,
}

impl Sum {
    /// Adds an amount of a unit. Its fraction spills into smaller units.
    fn add(&mut self, whole: i128, fraction: f64, unit: Unit) -> Read<()> {
        // Half a microsecond is dropped.
        let micros_in = |fraction: f64, unit: i64| {
            let micros = fraction * unit as f64;
            micros as i128 + if micros.fract().abs() > 0.5 { micros.signum() as i128 } else { 0 }
        };
        let mut add_days = |days: f64| {
            self.days += days as i128;
            self.micros += micros_in(days.fract(), DAY);
        };
        match (unit, unit.micros(), unit.months()) {
            (Unit::Day | Unit::Week, Some(length), _) => {
                add_days(fraction * (length / DAY) as f64);
                self.days += whole * i128::from(length / DAY);
            }
            (_, Some(length), _) => {
                self.micros += whole * i128::from(length) + micros_in(fraction, length);
            }
            (Unit::Month, ..) => {
                add_days(fraction * 30.0);
                self.months += whole;
            }
            (Unit::Year | Unit::Decade | Unit::Century | Unit::Millennium, _, Some(length)) => {
                self.years += whole * i128::from(length / 12);
                self.months += (fraction * (length / 12) as f64 * 12.0).round_ties_even() as i128;
            }
            _ => return Err(Flaw::Syntax),
        }
        self.check()
    }

    fn check(&self) -> Read<()> {
        let fits = [self.years, self.months, self.days].iter().all(|&it| i32::try_from(it).is_ok());
        if fits && i64::try_from(self.micros).is_ok() { Ok(()) } else { Err(Flaw::Range) }
    }
}

/// The parts are read from the last to the first, so that each unit is met before its amount.
fn verbose(tokens: &[(Shape, String)], fields: Option<(Unit, Unit)>) -> Read<Sum> {
    let (tokens, is_ago) = match tokens {
        [before @ .., (_, last)] if last == "ago" => (before, true),
        [(_, only)] if split_sign(only).1 == "infinity" => return Err(infinite().into()),
        _ => (tokens, false),
    };
    let (mut sum, mut seen) = (Sum::default(), Vec::new());
    let mut note = |units: &[Unit]| {
        let is_new = units.iter().all(|unit| !seen.contains(unit));
        seen.extend(units);
        if is_new { Ok(()) } else { Err(Flaw::Syntax) }
    };
    let seconds = [Unit::Second, Unit::Millisecond, Unit::Microsecond];
    let (mut unit, mut awaits_amount) = (fields.map_or(Unit::Second, |(_, last)| last), false);
    for (shape, token) in tokens.iter().rev() {
        let (is_negative, digits) = split_sign(token);
        let sign = if is_negative { -1 } else { 1 };
        if *shape == Shape::Word {
            unit = Unit::named(token).filter(|_| !awaits_amount).ok_or(Flaw::Syntax)?;
        } else if digits.contains(':') {
            sum.micros += sign * clock(digits, fields == Some((Unit::Minute, Unit::Second)))?;
            note(&seconds).and(note(&[Unit::Minute, Unit::Hour])).and(sum.check())?;
            unit = Unit::Day;
        } else if let Some((years, months)) = digits.split_once('-') {
            let (years, months) = (large_number(years)?, large_number(months)?);
            let months = i128::from(years) * 12
                + i128::from((months < 12).then_some(months).ok_or(Flaw::Range)?);
            unit = Unit::Month;
            sum.add(sign * months, 0.0, unit).and(note(&[unit]))?;
        } else {
            let (whole, fraction) = split_fraction(digits)?;
            let whole = match whole {
                "" => 0,
                "9223372036854775808" => 1 << 63,
                _ => i128::from(large_number(whole)?),
            };
            let fraction = fraction.unwrap_or(0.0) * sign as f64;
            sum.add(sign * whole, fraction, unit)?;
            note(if unit == Unit::Second && fraction != 0.0 {
                &seconds
            } else {
                std::slice::from_ref(&unit)
            })?;
            unit = if unit == Unit::Hour { Unit::Day } else { unit };
        }
        awaits_amount = *shape == Shape::Word;
    }
    if awaits_amount || tokens.is_empty() {
        return Err(Flaw::Syntax);
    } else if is_ago {
        sum = Sum { years: -sum.years, months: -sum.months, days: -sum.days, micros: -sum.micros };
    }
    sum.check().map(|()| sum)
}

/// What follows the `P`: amounts with letters after them, or a date and a time as on a clock.
fn iso(text: &str) -> Read<Sum> {
    use Unit::{Day, Hour, Minute, Month, Second, Week, Year};
    let (date, time) = text.split_once('T').unwrap_or((text, ""));
    let mut sum = Sum::default();
    let mut add = |amount: &str, unit| match amount.parse::<f64>() {
        Ok(amount) if amount.abs() <= 1e15 => sum.add(amount as i128, amount.fract(), unit),
        Ok(_) => Err(Flaw::Range),
        Err(_) => Err(Flaw::Syntax),
    };
    let halves: [(_, &[_], _); 2] = [
        (date, &[('Y', Year), ('M', Month), ('D', Day), ('W', Week)], ('-', 8)),
        (time, &[('H', Hour), ('M', Minute), ('S', Second)], (':', 6)),
    ];
    for (mut rest, units, (separator, compact_length)) in halves {
        let is_lettered = rest.ends_with(char::is_uppercase);
        while let Some(at) = rest.find(|it: char| it.is_ascii_uppercase() && it != 'E') {
            let unit = units.iter().find(|unit| rest[at..].starts_with(unit.0) && is_lettered);
            add(&rest[..at], unit.ok_or(Flaw::Syntax)?.1)?;
            rest = &rest[at + 1..];
        }
        let amounts: Vec<_> = match rest.bytes().take_while(u8::is_ascii_digit).count() {
            _ if rest.is_empty() => continue,
            length if length == compact_length => {
                vec![&rest[..length - 4], &rest[length - 4..length - 2], &rest[length - 2..]]
            }
            _ => rest.splitn(3, separator).collect(),
        };
        amounts.into_iter().zip(units).try_for_each(|(amount, unit)| add(amount, unit.1))?;
    }
    Ok(sum)
}
