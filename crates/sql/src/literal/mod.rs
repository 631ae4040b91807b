//! Values as PostgreSQL's clients write them.
//!
//! What a text means is left to [`trefoil_scalar`], as it is in a query, so that a value which was saved
//! is found by the same text. Here are only the errors of a write, and quicker ways for the usual forms.

mod array;
mod binary;
mod encoding;
mod numeric;
mod time;

use std::str::FromStr;

pub use array::elements;
pub use binary::binary;
pub use encoding::Charset;
pub(super) use encoding::names_utf8;
pub use numeric::{numeric, write_numeric};
pub(super) use time::zone;
pub use time::{POSTGRES_EPOCH, duration, timestamp};
use trefoil_model::{Error, ErrorKind, Result};
use trefoil_scalar::Type;
use trefoil_scalar::number::{parse_float, parse_integer};

/// Checks that bytes can be a text value.
pub fn text(bytes: &[u8]) -> Result<&str> {
    match str::from_utf8(bytes) {
        Ok(text) if !bytes.contains(&0) => Ok(text),
        _ => Err(ErrorKind::BadData.error("text must be valid UTF-8, without zero bytes")),
    }
}

/// Parses a whole number.
pub fn integer(text: &str) -> Result<i64> {
    text.parse().or_else(|_| parse_integer(text, Type::Int8)).map_err(|error| match error.kind {
        ErrorKind::NumberOutOfRange => out_of_range(text, "bigint"),
        _ => invalid(text, "an integer"),
    })
}

/// Parses a decimal number that must be whole, such as `12.0` or `1.2e1`, without rounding it.
pub fn whole(number: &str) -> Result<i64> {
    if let Ok(integer) = number.parse() {
        return Ok(integer);
    }
    let (not_whole, too_large) =
        (|| invalid(number, "an integer"), || out_of_range(number, "bigint"));
    let unsigned = number.strip_prefix(['+', '-']).unwrap_or(number);
    let (mantissa, exponent) = unsigned.split_once(['e', 'E']).unwrap_or((unsigned, "0"));
    let (before, after) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let padded = [before, after].concat();
    if padded.is_empty() || !padded.bytes().all(|byte| byte.is_ascii_digit()) {
        return Err(not_whole());
    }
    let digits = padded.trim_end_matches('0');
    let exponent = i64::from(exponent.parse::<i32>().map_err(|_| too_large())?);
    if digits.is_empty() {
        return Ok(0);
    }
    let zeros = u32::try_from(exponent + before.len() as i64 - digits.len() as i64)
        .map_err(|_| not_whole())?;
    let sign = if number.starts_with('-') { -1 } else { 1 };
    let scaled = |digits: i128| digits.checked_mul(10i128.checked_pow(zeros)?);
    digits
        .parse()
        .ok()
        .and_then(scaled)
        .and_then(|it| i64::try_from(sign * it).ok())
        .ok_or_else(too_large)
}

/// Parses a float, correctly rounded. A number that would round to zero or infinity is an error.
pub fn float<F: FromStr + Into<f64> + Copy>(text: &str) -> Result<F> {
    parse_float(text).map_err(|error| match error.kind {
        ErrorKind::NumberOutOfRange if size_of::<F>() == 4 => out_of_range(text, "real"),
        ErrorKind::NumberOutOfRange => out_of_range(text, "double precision"),
        _ => invalid(text, "a number"),
    })
}

/// Parses a boolean.
pub fn boolean(text: &str) -> Result<bool> {
    match text {
        "t" | "true" => Ok(true),
        "f" | "false" => Ok(false),
        _ => trefoil_scalar::text::parse_bool(text).map_err(|_| invalid(text, "a boolean")),
    }
}

/// The bytes of a binary value whose type has a fixed size.
pub fn fixed<const N: usize>(bytes: &[u8]) -> Result<[u8; N]> {
    bytes.try_into().map_err(|_| {
        let message = format!("a binary value has {} bytes, and its type has {N}", bytes.len());
        ErrorKind::InvalidBinary.error(message)
    })
}

/// Reads what follows a backslash: the byte that it stands for, and the rest.
pub fn unescape(bytes: &[u8]) -> Option<(u8, &[u8])> {
    fn number(bytes: &[u8], radix: u32, most: usize) -> (u8, &[u8]) {
        let digits = bytes.iter().take(most).map_while(|&byte| char::from(byte).to_digit(radix));
        let (value, count) = digits.fold((0, 0), |(sum, n), digit| (sum * radix + digit, n + 1));
        (value as u8, &bytes[count..])
    }

    let (&first, rest) = bytes.split_first()?;
    Some(match first {
        b'0'..=b'7' => number(bytes, 8, 3),
        b'x' if rest.first().is_some_and(u8::is_ascii_hexdigit) => number(rest, 16, 2),
        b'b' => (0x08, rest),
        b'f' => (0x0c, rest),
        b'n' => (b'\n', rest),
        b'r' => (b'\r', rest),
        b't' => (b'\t', rest),
        b'v' => (0x0b, rest),
        other => (other, rest),
    })
}

/// As much of a client's bytes as an error message should repeat.
pub fn excerpt(bytes: &[u8]) -> String {
    const MOST: usize = 60;
    let shown = String::from_utf8_lossy(&bytes[..bytes.len().min(MOST)]).replace('\0', "\\0");
    if bytes.len() > MOST { shown + "..." } else { shown }
}

fn invalid(text: &str, what: &str) -> Error {
    ErrorKind::InvalidText.error(format!("\"{}\" is not {what}", excerpt(text.as_bytes())))
}

/// The error for a literal that does not fit its type.
pub fn out_of_range(text: &str, ty: &str) -> Error {
    let message = format!("{} is out of range for type {ty}", excerpt(text.as_bytes()));
    ErrorKind::NumberOutOfRange.error(message)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn floats_keep_every_bit() {
        for (text, expected) in [
            ("-0", -0.0),
            (" 161.1999969482422 ", f64::from(161.2f32)),
            ("4.9e-324", f64::from_bits(1)),
            ("0e999", 0.0),
            ("-Infinity", f64::NEG_INFINITY),
            ("NaN", f64::NAN),
        ] {
            assert_eq!(float::<f64>(text).unwrap().to_bits(), expected.to_bits(), "{text}");
        }
        // Just above a tie, which rounding to a double first would turn into a tie.
        assert_eq!(float::<f32>("16777217.0000000001"), Ok(16_777_218.0));
    }

    #[test]
    fn a_whole_number_is_read_exactly_however_it_is_written() {
        use ErrorKind::{InvalidText, NumberOutOfRange};
        for (text, expected) in [
            ("1.234567890123456789e18", Ok(1_234_567_890_123_456_789)),
            ("-9.223372036854775808E+18", Ok(i64::MIN)),
            ("9007199254740993.000", Ok(9_007_199_254_740_993)),
            ("1200e-2", Ok(12)),
            (".0", Ok(0)),
            ("0e-999", Ok(0)),
            ("9.223372036854775808e18", Err(NumberOutOfRange)),
            ("1e999999", Err(NumberOutOfRange)),
            ("1.00000000000000000001e0", Err(InvalidText)),
            ("1e-999", Err(InvalidText)),
            ("NaN", Err(InvalidText)),
        ] {
            assert_eq!(whole(text).map_err(|error| error.kind), expected, "{text}");
        }
    }

    #[test]
    fn numbers_that_do_not_fit_are_out_of_range() {
        for error in [
            float::<f64>("1e999").unwrap_err(),
            float::<f64>("1e-999").unwrap_err(),
            float::<f32>("1e39").unwrap_err(),
            integer("9223372036854775808").unwrap_err(),
        ] {
            assert_eq!(error.kind, ErrorKind::NumberOutOfRange);
        }
    }
}
