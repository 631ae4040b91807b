//! Values as PostgreSQL's clients write them.

mod time;

use std::num::IntErrorKind;
use std::str::FromStr;

pub use time::{POSTGRES_EPOCH, duration, timestamp};
pub(super) use time::{local_to_utc, zone};
use trefoil_model::{Error, ErrorKind, Result};

/// Checks that bytes can be a text value.
pub fn text(bytes: &[u8]) -> Result<&str> {
    match str::from_utf8(bytes) {
        Ok(text) if !bytes.contains(&0) => Ok(text),
        _ => Err(ErrorKind::BadData.error("text must be valid UTF-8, without zero bytes")),
    }
}

/// Parses a whole number.
pub fn integer(text: &str) -> Result<i64> {
    text.trim_ascii().parse().map_err(|error: std::num::ParseIntError| match error.kind() {
        IntErrorKind::PosOverflow | IntErrorKind::NegOverflow => out_of_range(text, "bigint"),
        _ => invalid(text, "an integer"),
    })
}

/// Parses a float, correctly rounded. A number that would round to zero or infinity is an error.
pub fn float<F: FromStr + Into<f64> + Copy>(text: &str) -> Result<F> {
    let value: F = text.trim_ascii().parse().map_err(|_| invalid(text, "a number"))?;
    let wide: f64 = value.into();
    if wide == 0.0 || wide.is_infinite() {
        let mut mantissa = text.bytes().take_while(|byte| !matches!(byte, b'e' | b'E'));
        if mantissa.any(|byte| matches!(byte, b'1'..=b'9')) {
            let ty = if size_of::<F>() == 4 { "real" } else { "double precision" };
            return Err(out_of_range(text, ty));
        }
    }
    Ok(value)
}

/// Parses a boolean.
pub fn boolean(text: &str) -> Result<bool> {
    let among =
        |words: [&str; 6]| words.iter().any(|it| it.eq_ignore_ascii_case(text.trim_ascii()));
    if among(["t", "true", "y", "yes", "on", "1"]) {
        Ok(true)
    } else if among(["f", "false", "n", "no", "off", "0"]) {
        Ok(false)
    } else {
        Err(invalid(text, "a boolean"))
    }
}

/// The bytes of a binary value whose type has a fixed size.
pub fn fixed<const N: usize>(bytes: &[u8]) -> Result<[u8; N]> {
    bytes.try_into().map_err(|_| {
        let message = format!("a binary value has {} bytes, and its type has {N}", bytes.len());
        ErrorKind::InvalidBinary.error(message)
    })
}

/// Whether this is one of the names of UTF-8.
pub(super) fn names_utf8(encoding: &str) -> bool {
    // PostgreSQL ignores all but letters and digits here, and asyncpg sends 'utf-8' with its quotes.
    let encoding: String = encoding.chars().filter(char::is_ascii_alphanumeric).collect();
    ["utf8", "unicode"].iter().any(|name| name.eq_ignore_ascii_case(&encoding))
}

/// Reads what follows a backslash: the byte that it stands for, and the rest.
pub(super) fn unescape(bytes: &[u8]) -> Option<(u8, &[u8])> {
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

pub(super) fn out_of_range(text: &str, ty: &str) -> Error {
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
