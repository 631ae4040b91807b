//! Reads times in the format that `--time-format` gives.

use std::sync::Arc;

use anyhow::{Context, bail};
use arrow::array::{ArrayRef, StringViewArray, TimestampNanosecondArray};
use chrono::format::{Item, Numeric, Parsed, StrftimeItems, parse_and_remainder};
use trefoil_model::ErrorKind;
use trefoil_scalar::text::excerpt;

use super::values::Converted;

/// The day that spreadsheets give to 1 January 1970.
const SPREADSHEET_EPOCH: f64 = 25_569.0;

#[derive(Clone)]
pub enum TimeFormat {
    /// A count since 1970, in units of which a second has 10 to this power.
    Unix(u32),
    /// A spreadsheet's days, by a local clock.
    Excel,
    Pattern {
        items: Vec<Item<'static>>,
        has_zone: bool,
    },
}

impl TimeFormat {
    pub fn named(name: &str) -> anyhow::Result<Self> {
        Ok(match name {
            "unix" | "%s" => Self::Unix(0),
            "unix-ms" => Self::Unix(3),
            "unix-us" => Self::Unix(6),
            "unix-ns" => Self::Unix(9),
            "excel" => Self::Excel,
            _ if name.contains("%Z") => bail!("a zone's name cannot be read so; give --time-zone"),
            _ if name.contains('%') => Self::Pattern {
                items: StrftimeItems::new(&name.replace(".%f", "%.f"))
                    .parse_to_owned()
                    .context("strftime has no such field")?,
                has_zone: ["%s", "%+", "%z", "%#z", ":z"].iter().any(|it| name.contains(it)),
            },
            _ => bail!(
                "it must be like \"%d/%m/%Y %H:%M\", or unix, unix-ms, unix-us, unix-ns or excel"
            ),
        })
    }

    /// The same, but it reads a clock as it is written, whatever offset follows.
    pub fn without_offset(mut self) -> Self {
        if let Self::Pattern { items, has_zone } = &mut self {
            *has_zone = items.iter().any(|it| matches!(it, Item::Numeric(Numeric::Timestamp, _)));
        }
        self
    }

    /// An array of times, which has a zone if the format says which instants they are.
    pub fn read(&self, texts: &StringViewArray) -> Converted<ArrayRef> {
        let read = |(row, text): (usize, Option<&str>)| {
            let refusal = || {
                let message = format!(
                    "\"{}\" is not a time in that --time-format",
                    excerpt(texts.value(row))
                );
                (row, ErrorKind::InvalidText.error(message).with_hint(super::times::NOT_DATA))
            };
            text.map(|text| self.nanoseconds(text.trim()).ok_or_else(refusal)).transpose()
        };
        let times =
            texts.iter().enumerate().map(read).collect::<Converted<TimestampNanosecondArray>>()?;
        Ok(Arc::new(times.with_timezone_opt(self.has_zone().then_some("+00:00"))))
    }

    fn has_zone(&self) -> bool {
        matches!(self, Self::Unix(_) | Self::Pattern { has_zone: true, .. })
    }

    fn nanoseconds(&self, text: &str) -> Option<i64> {
        match self {
            Self::Unix(power) => trefoil_sql::literal::whole(&match text.split_once('.') {
                None => format!("{text}{}", &"000000000"[*power as usize..]),
                Some((whole, fraction)) => {
                    format!("{whole}{fraction:0<digits$.digits$}", digits = 9 - *power as usize)
                }
            })
            .ok()
            .filter(|_| {
                text.bytes().all(|it| it.is_ascii_digit() || b"-.".contains(&it))
                    && text.ends_with(char::is_numeric)
            }),
            // Their days have too few digits for less than a millisecond.
            Self::Excel => {
                let days =
                    text.replace(',', ".").parse::<f64>().ok().filter(|it| it.is_finite())?;
                (((days - SPREADSHEET_EPOCH) * 86_400e3).round() as i64).checked_mul(1_000_000)
            }
            Self::Pattern { items, has_zone } => {
                let mut parsed = parse(text, items)?;
                if parsed.timestamp().is_none() {
                    if parsed.hour_mod_12().is_none() {
                        parsed.set_hour(0).ok()?;
                    }
                    parsed.set_minute(parsed.minute().unwrap_or(0).into()).ok()?;
                }
                match has_zone {
                    true => parsed.to_datetime().ok()?.timestamp_nanos_opt(),
                    false => parsed
                        .to_naive_datetime_with_offset(0)
                        .ok()?
                        .and_utc()
                        .timestamp_nanos_opt(),
                }
            }
        }
    }
}

/// `%f` is a fraction of a second, as in Python. To chrono it is a count of nanoseconds.
fn parse(mut text: &str, items: &[Item]) -> Option<Parsed> {
    let mut parsed = Parsed::new();
    for item in items {
        text = if let Item::Numeric(Numeric::Nanosecond, _) = item {
            let (digits, rest) = text.split_at(text.bytes().take_while(u8::is_ascii_digit).count());
            let nanoseconds = format!("{digits:0<9.9}").parse().ok().filter(|_| !digits.is_empty());
            parsed.set_nanosecond(nanoseconds?).ok()?;
            rest
        } else {
            parse_and_remainder(&mut parsed, text, [item].into_iter()).ok()?
        };
    }
    text.is_empty().then_some(parsed)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_format_gives_the_same_time() {
        for (format, text) in [
            ("%s", "1772323200.5"),
            ("unix-ms", "1772323200500"),
            ("unix-ns", "1772323200500000000"),
            ("excel", "46082.00000578704"),
            ("%d/%m/%y %H%M%S.%f", "01/03/26 000000.5"),
            ("%F %I:%M:%S%.f %p %z", "2026-03-01 01:00:00.5 AM +0100"),
        ] {
            let format = TimeFormat::named(format).unwrap();
            assert_eq!(format.nanoseconds(text), Some(1_772_323_200_500_000_000), "{text}");
            assert_eq!((format.nanoseconds(""), format.nanoseconds("Total")), (None, None));
        }
    }
}
