//! Numbers: the exact `numeric`, and the text forms of all kinds.

pub(crate) mod decimal;
mod numeric;
mod picture;
pub(crate) mod short;
mod transcendental;

use std::fmt::{self, LowerExp, Write};
use std::num::IntErrorKind;
use std::str::FromStr;

pub use numeric::{Numeric, Rounding};
pub(crate) use picture::{check_shift, ordinal, read_by_picture, roman, write_by_picture};
pub(crate) use transcendental::check_power;
use trefoil_model::{Error, ErrorKind, Result};

use crate::Type;
use crate::text::{excerpt, invalid_input, trim_space};

pub(crate) fn division_by_zero() -> Error {
    ErrorKind::DivisionByZero.error("division by zero")
}

pub(crate) fn out_of_range(ty: Type) -> Error {
    ErrorKind::NumberOutOfRange.error(format!("{ty} out of range"))
}

pub(crate) fn overflow() -> Error {
    ErrorKind::NumberOutOfRange.error("value out of range: overflow")
}

pub(crate) fn underflow() -> Error {
    ErrorKind::NumberOutOfRange.error("value out of range: underflow")
}

fn does_not_fit(text: &str, ty: Type) -> Error {
    let message = format!("value \"{}\" is out of range for type {ty}", excerpt(text));
    ErrorKind::NumberOutOfRange.error(message)
}

/// The digits without the underscores that may stand between them, unless one stands elsewhere.
fn without_underscores(text: &str) -> Option<String> {
    let is_digit = |at: usize| text.as_bytes().get(at).is_some_and(u8::is_ascii_hexdigit);
    let mut places = text.match_indices('_').map(|(at, _)| at);
    places.all(|at| at > 0 && is_digit(at - 1) && is_digit(at + 1)).then(|| text.replace('_', ""))
}

/// The radix that a prefix such as `0x` gives, and the digits after it.
fn radix_of(digits: &str) -> (u32, &str) {
    let radix = match digits.as_bytes() {
        [b'0', b'x' | b'X', ..] => 16,
        [b'0', b'o' | b'O', ..] => 8,
        [b'0', b'b' | b'B', ..] => 2,
        _ => return (10, digits),
    };
    (radix, digits[2..].strip_prefix('_').unwrap_or(&digits[2..]))
}

/// Whether a number has a minus, and what follows its sign.
pub(crate) fn split_sign(text: &str) -> (bool, &str) {
    (text.starts_with('-'), text.strip_prefix(['+', '-']).unwrap_or(text))
}

/// Reads a whole number that must fit `ty`.
pub fn parse_integer(text: &str, ty: Type) -> Result<i64> {
    let (is_negative, digits) = split_sign(trim_space(text));
    let (radix, digits) = radix_of(digits);
    let digits = without_underscores(digits).filter(|it| !it.starts_with('+'));
    let magnitude = u64::from_str_radix(&digits.unwrap_or_default(), radix);
    let magnitude = magnitude.map_err(|error| match error.kind() {
        IntErrorKind::PosOverflow => does_not_fit(text, ty),
        _ => invalid_input(text, ty),
    })?;
    let value = if is_negative { -i128::from(magnitude) } else { magnitude.into() };
    let fitted = match ty {
        Type::Int2 => i16::try_from(value).map(i64::from),
        Type::Int4 => i32::try_from(value).map(i64::from),
        Type::Oid => {
            u32::try_from(value).or(i32::try_from(value).map(|it| it as u32)).map(i64::from)
        }
        _ => i64::try_from(value),
    };
    fitted.map_err(|_| does_not_fit(text, ty))
}

/// Reads a float, correctly rounded. A number that would round to zero or infinity is an error.
pub fn parse_float<F: FromStr + Into<f64> + Copy>(text: &str) -> Result<F> {
    let ty = if size_of::<F>() == 4 { Type::Float4 } else { Type::Float8 };
    let value: F = trim_space(text).parse().map_err(|_| invalid_input(text, ty))?;
    let wide: f64 = value.into();
    let mut mantissa = text.bytes().take_while(|byte| !matches!(byte, b'e' | b'E'));
    if (wide == 0.0 || wide.is_infinite()) && mantissa.any(|byte| matches!(byte, b'1'..=b'9')) {
        return Err(does_not_fit(text, ty));
    }
    Ok(value)
}

/// Writes the fewest digits that read back as the same float.
pub fn write_float<F>(value: F, out: &mut impl Write) -> fmt::Result
where
    F: zmij::Float + LowerExp + Into<f64>,
{
    let (wide, large) = (value.into(), if size_of::<F>() == 4 { 1e6 } else { 1e15 });
    let small = if size_of::<F>() == 4 { 1e-4f32.into() } else { 1e-4 };
    if wide.is_nan() {
        out.write_str("NaN")
    } else if wide.is_infinite() {
        out.write_str(if wide < 0.0 { "-Infinity" } else { "Infinity" })
    } else if wide == 0.0 || (small..large).contains(&wide.abs()) {
        let mut buffer = zmij::Buffer::new();
        let digits = buffer.format_finite(value);
        out.write_str(digits.strip_suffix(".0").unwrap_or(digits))
    } else {
        let mut text = with_exponent(zmij::Buffer::new().format_finite(value));
        while let Some(digits) = digits_if_half_way(&text, wide.abs(), size_of::<F>()) {
            text = format!("{value:.digits$e}");
        }
        let (digits, exponent) = text.split_once('e').expect("it was written with an exponent");
        let (is_negative, exponent) = split_sign(exponent);
        write!(out, "{digits}e{}{exponent:0>2}", if is_negative { '-' } else { '+' })
    }
}

/// Zmij's text of a float other than zero, with one digit before the point and an exponent. Of two
/// shortest texts that are equally near, it and PostgreSQL take the even one, and `{:e}` does not.
fn with_exponent(text: &str) -> String {
    let (is_negative, text) = split_sign(text);
    let (mantissa, exponent) = text.split_once('e').unwrap_or((text, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let padded = [whole, fraction].concat();
    let digits = padded.trim_start_matches('0');
    let shift = digits.len() as i32 - fraction.len() as i32 - 1;
    let exponent = exponent.parse::<i32>().expect("Zmij wrote it") + shift;
    let (first, rest) = digits.trim_end_matches('0').split_at(1);
    let (sign, point) =
        (if is_negative { "-" } else { "" }, if rest.is_empty() { "" } else { "." });
    format!("{sign}{first}{point}{rest}e{exponent}")
}

/// How many digits a float's text has, if it lies just half-way to the next float. Such a text does
/// read back rightly, but PostgreSQL writes more digits. Only large whole numbers can have one.
fn digits_if_half_way(text: &str, magnitude: f64, bytes: usize) -> Option<usize> {
    let (mantissa, exponent) = split_sign(text).1.split_once('e')?;
    let digits = mantissa.replace('.', "");
    let zeros = (exponent.parse::<u32>().ok()? + 1).checked_sub(digits.len() as u32)?;
    let written = digits.parse::<u128>().ok()?.checked_mul(10u128.checked_pow(zeros)?)?;
    let (exact, precision) = (magnitude as u128, if bytes == 4 { 24 } else { 53 });
    let half_step = 1 << exact.checked_ilog2()?.checked_sub(precision)?;
    (written.abs_diff(exact) == half_step).then_some(digits.len())
}
