//! `to_char` and `to_number` for numbers, by a picture such as `'FM999,990.00'`.

use trefoil_model::{Error, ErrorKind, Result};

use super::{Numeric, Rounding};
use crate::function::check_size;

/// The patterns, with any that begins another after that one.
const PATTERNS: [&str; 18] = [
    "EEEE", "FM", "MI", "PL", "PR", "RN", "SG", "TH", "9", "0", ".", ",", "D", "G", "L", "S", "V",
    "B",
];

#[derive(Clone, Copy, PartialEq)]
enum Item {
    /// A pattern, and whether it was written in lower case.
    Pattern(&'static str, bool),
    Literal(char),
}

#[derive(Default)]
struct Picture {
    items: Vec<Item>,
    /// Places for digits before the point and after it.
    whole: usize,
    fraction: usize,
    /// Digits after a `V`, by which the point moves.
    shift: usize,
    /// The first place before the point that shows a leading zero.
    first_zero: Option<usize>,
    /// How many places after the point show a trailing zero even with `FM`.
    kept_zeros: usize,
    /// Whether an `S` comes after the digits.
    sign_is_last: bool,
}

fn syntax(message: &str) -> Error {
    ErrorKind::Syntax.error(message)
}

impl Picture {
    fn read(mut text: &str) -> Result<Self> {
        check_size(text.len() * 32)?;
        let (mut picture, mut is_quoted) = (Self::default(), false);
        while let Some(first) = text.chars().next() {
            let starts = |pattern: &&str| {
                text.starts_with(*pattern) || text.starts_with(&pattern.to_ascii_lowercase())
            };
            if let Some(pattern) = PATTERNS.into_iter().find(starts).filter(|_| !is_quoted) {
                picture.add(pattern, first.is_lowercase())?;
                text = &text[pattern.len()..];
                continue;
            }
            text = &text[first.len_utf8()..];
            match (first, text.chars().next()) {
                ('"', _) => is_quoted = !is_quoted,
                ('\\', Some(next)) if is_quoted || next == '"' => {
                    picture.items.push(Item::Literal(next));
                    text = &text[next.len_utf8()..];
                }
                _ => picture.items.push(Item::Literal(first)),
            }
        }
        Ok(picture)
    }

    fn add(&mut self, pattern: &'static str, is_lower: bool) -> Result<()> {
        let has_point = self.has(&[".", "D"]);
        match pattern {
            _ if self.has(&["EEEE"]) => return Err(syntax("\"EEEE\" must be the last pattern")),
            "9" | "0" if self.has(&["PR"]) => return Err(syntax("digits must be ahead of \"PR\"")),
            "9" | "0" if has_point => {
                self.fraction += 1;
                self.kept_zeros = if pattern == "0" { self.fraction } else { self.kept_zeros };
            }
            "9" | "0" => {
                self.shift += usize::from(self.has(&["V"]) && pattern == "9");
                self.first_zero = self.first_zero.or((pattern == "0").then_some(self.whole));
                self.whole += 1;
            }
            "." | "D" | "V" if has_point || (pattern != "V" && self.has(&["V"])) => {
                return Err(syntax("a picture has one decimal point, or a \"V\""));
            }
            "S" | "PR" if self.has(&["S", "PL", "MI", "SG", "PR"]) => {
                return Err(syntax("a picture has one kind of sign"));
            }
            "PL" | "MI" | "SG" if self.has(&["S"]) => {
                return Err(syntax("a picture has one kind of sign"));
            }
            _ => {}
        }
        match pattern {
            "S" => self.sign_is_last = self.whole > 0 || has_point,
            "9" | "0" if !has_point => self.sign_is_last = false,
            _ => {}
        }
        self.items.push(Item::Pattern(pattern, is_lower));
        Ok(())
    }

    fn has(&self, patterns: &[&str]) -> bool {
        self.items.iter().any(|item| matches!(item, Item::Pattern(it, _) if patterns.contains(it)))
    }

    fn scientific(&self, number: &Numeric) -> Result<String> {
        let Numeric::Finite(digits, _) = number else {
            return Ok(format!(" {}.{}", "#".repeat(self.whole), "#".repeat(self.fraction + 4)));
        };
        let exponent = number.exponent();
        let mantissa = Numeric::new(digits.clone(), exponent + number.scale().unwrap_or(0))?;
        let mantissa = mantissa.round(self.fraction as i64, Rounding::Nearest)?;
        Ok(format!("{}{mantissa}e{exponent:+03}", if number.is_negative() { "" } else { " " }))
    }
}

/// `st`, `nd`, `rd` or `th`, for a number with these digits.
pub(crate) fn ordinal(digits: &str, is_lower: bool) -> String {
    let suffix = match digits.as_bytes() {
        [.., b'1', _] => "th",
        [.., b'1'] => "st",
        [.., b'2'] => "nd",
        [.., b'3'] => "rd",
        _ => "th",
    };
    if is_lower { suffix.into() } else { suffix.to_uppercase() }
}

/// A number from 1 to 3999 in Roman numerals.
pub(crate) fn roman(mut number: i64) -> String {
    let values = [1000, 900, 500, 400, 100, 90, 50, 40, 10, 9, 5, 4, 1];
    let mut text = String::new();
    for (value, numeral) in values.into_iter().zip("M CM D CD C XC L XL X IX V IV I".split(' ')) {
        text += &numeral.repeat((number / value) as usize);
        number %= value;
    }
    text
}

/// Fails if a picture's `V` shifts an `integer` beyond its range, where PostgreSQL's digits wrap around.
pub(crate) fn check_shift(integer: i64, picture: &str) -> Result<()> {
    let factor = 10i32.checked_pow(Picture::read(picture)?.shift as u32);
    if factor.is_some_and(|factor| i32::try_from(integer * i64::from(factor)).is_ok()) {
        return Ok(());
    }
    let error = ErrorKind::Unsupported.error("a \"V\" cannot shift an integer beyond its range");
    Err(error.with_hint("Cast it to numeric."))
}

/// Writes a number. A float shows no more digits than `precision`, and rounds as its bits say.
pub(crate) fn write_by_picture(
    number: &Numeric,
    float: Option<(f64, usize)>,
    picture: &str,
) -> Result<String> {
    let mut picture = Picture::read(picture)?;
    let fills = picture.has(&["FM"]);
    if picture.has(&["EEEE"]) {
        return match float.filter(|(float, _)| float.is_finite()) {
            // A numeric has no negative zero, so the sign is put in afterwards.
            Some((float, _)) => {
                let size = format!("{:.*e}", picture.fraction.min(400), float.abs());
                let text = picture.scientific(&Numeric::parse(&size)?)?;
                Ok(if float.is_sign_negative() { text.replacen(' ', "-", 1) } else { text })
            }
            None => picture.scientific(number),
        };
    }
    let text = match float {
        Some((float, precision)) if !float.is_finite() => {
            let shown = number.to_string();
            picture.fraction =
                picture.fraction.min(precision.saturating_sub(shown.trim_start_matches('-').len()));
            shown
        }
        Some((float, precision)) => {
            let float = float * 10f64.powi(picture.shift as i32);
            let whole = format!("{:.0}", float.abs()).len();
            picture.fraction = picture.fraction.min(precision.saturating_sub(whole));
            // The shift may have overflowed, in a `real` too.
            let is_infinite =
                float.is_infinite() || (precision < 15 && (float as f32).is_infinite());
            match is_infinite {
                true => Numeric::Special(f64::INFINITY.copysign(float)).to_string(),
                false => format!("{float:.*}", picture.fraction),
            }
        }
        None => (number.times(&Numeric::new(1.into(), -(picture.shift as i64))?)?)
            .round(picture.fraction as i64, Rounding::Nearest)?
            .to_string(),
    };
    let (is_negative, text) = super::split_sign(&text);
    let (mut whole, mut fraction) = text.split_once('.').unwrap_or((text, ""));
    let has_point = text.contains('.') || whole.len() > picture.whole;
    let hashes = "#".repeat(picture.whole.max(picture.fraction));
    if whole.len() > picture.whole {
        (whole, fraction) = (&hashes[..picture.whole], &hashes[..picture.fraction]);
    }
    if fills {
        let kept = fraction.trim_end_matches('0').len().max(picture.kept_zeros);
        fraction = &fraction[..kept.min(fraction.len())];
    }
    // A lone zero before the point is left out, unless the picture asks for zeros.
    let hides_zero = whole == "0" && picture.first_zero.is_none() && picture.fraction > 0;
    let hides_zero = hides_zero && !(fills && fraction.is_empty());
    let first_digit = picture.whole - whole.len();
    let first_shown = picture.first_zero.unwrap_or(usize::MAX).min(first_digit);
    let first_shown = first_shown + usize::from(hides_zero);

    let (sign, blank) = (if is_negative { "-" } else { "+" }, if fills { "" } else { " " });
    let if_negative = |text| if is_negative { text } else { blank };
    let (mut opening, closing) = match () {
        _ if picture.has(&["S"]) && picture.sign_is_last => ("", sign),
        _ if picture.has(&["S"]) => (sign, ""),
        _ if picture.has(&["PR"]) => (if_negative("<"), if_negative(">")),
        _ if picture.has(&["MI", "SG"]) => ("", ""),
        _ => (if_negative("-"), ""),
    };
    let is_place = |item: &Item| matches!(item, Item::Pattern("9" | "0" | "." | "D", _));
    let last_place = picture.items.iter().rposition(is_place);
    let (mut out, mut place, mut has_begun) = (String::new(), 0, false);
    for (at, &item) in picture.items.iter().enumerate() {
        if is_place(&item) && place >= first_shown {
            out += std::mem::take(&mut opening);
        }
        match item {
            Item::Literal(literal) => out.push(literal),
            // As in PostgreSQL, the text ends where the picture asks for more than the number has.
            Item::Pattern("." | "D", _) if !has_point => break,
            Item::Pattern("9" | "0", _) if !fills && place >= picture.whole + fraction.len() => {
                break;
            }
            Item::Pattern("9" | "0", _) => {
                let digit = match place.checked_sub(picture.whole) {
                    Some(after) => fraction.get(after..=after).unwrap_or(""),
                    None if place < first_shown => blank,
                    None if place < first_digit => "0",
                    None => &whole[place - first_digit..=place - first_digit],
                };
                (has_begun, place) = (has_begun || place >= first_shown, place + 1);
                out += digit;
            }
            Item::Pattern("." | "D", _) => out.push('.'),
            Item::Pattern("," | "G", _) => out += if has_begun { "," } else { blank },
            Item::Pattern("L", _) => out.push(' '),
            Item::Pattern("MI", _) => out += if_negative("-"),
            Item::Pattern("PL", _) => out += if is_negative { blank } else { "+" },
            Item::Pattern("SG", _) => out += sign,
            Item::Pattern("TH", is_lower)
                if !is_negative && !whole.contains('#') && !picture.has(&[".", "D", "RN"]) =>
            {
                out += &ordinal(whole, is_lower);
            }
            Item::Pattern("RN", is_lower) => {
                let rounded = float.map(|(float, _)| float.round_ties_even() as i64);
                let number = rounded.or_else(|| number.to_integer());
                let number = number.filter(|it| (1..4000).contains(it));
                let numeral = number.map_or("#".repeat(15), roman);
                let numeral = if is_lower { numeral.to_lowercase() } else { numeral };
                out += &format!("{numeral:>width$}", width = if fills { 0 } else { 15 });
            }
            Item::Pattern(..) => {}
        }
        if Some(at) == last_place {
            out += closing;
        }
    }
    Ok(out)
}

/// Reads a number, taking one character for each place of the picture.
pub(crate) fn read_by_picture(text: &str, picture: &str) -> Result<Numeric> {
    let picture = Picture::read(picture)?;
    if picture.has(&["EEEE", "RN", "V", "TH", "L"]) {
        let message = "to_number does not take the patterns EEEE, RN, V, TH and L";
        return Err(ErrorKind::Unsupported.error(message).with_hint("Cast the text to numeric."));
    }
    let mut rest = text.chars().peekable();
    let (mut digits, mut is_negative, mut after_point) = (String::new(), false, None);
    for &item in &picture.items {
        match item {
            Item::Pattern("9" | "0" | "." | "D", _) => {
                rest.next_if_eq(&' ');
                if digits.is_empty() {
                    let sign = rest.next_if(|it| matches!(it, '-' | '+' | '<'));
                    is_negative |= sign.is_some_and(|sign| sign != '+');
                }
                match rest.next() {
                    Some('0'..='9') if after_point == Some(picture.fraction) => {}
                    Some(digit @ '0'..='9') => {
                        digits.push(digit);
                        after_point = after_point.map(|count| count + 1);
                    }
                    Some('.') if after_point.is_none() && picture.has(&[".", "D"]) => {
                        digits.push('.');
                        after_point = Some(0);
                    }
                    Some('-') if !picture.has(&["S"]) => is_negative = true,
                    _ => {}
                }
                if picture.has(&["S"]) && !digits.is_empty() {
                    is_negative |= rest.next_if(|it| matches!(it, '-' | '+')) == Some('-');
                }
            }
            Item::Pattern("," | "G", _) => drop(rest.next_if_eq(&',')),
            Item::Pattern("MI" | "PL" | "SG", _) => {
                is_negative |= rest.next_if(|it| !it.is_ascii_digit()) == Some('-');
            }
            Item::Literal(_) => drop(rest.next()),
            Item::Pattern(..) => {}
        }
    }
    let number = Numeric::parse(&digits)?;
    Ok(if is_negative { number.negated() } else { number })
}
