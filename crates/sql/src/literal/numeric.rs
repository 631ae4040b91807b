//! The binary format of `numeric`, to and from decimal text.
//!
//! A value is four words (the number of digits, the power of 10,000 of the first, the sign, and the
//! decimals to show) and then digits in base 10,000.

use bytes::{BufMut, BytesMut};
use trefoil_model::{ErrorKind, Result};

const POSITIVE: u16 = 0x0000;
const NEGATIVE: u16 = 0x4000;
const NAN: u16 = 0xc000;
const INFINITY: u16 = 0xd000;
const MINUS_INFINITY: u16 = 0xf000;

/// `text` is digits, with perhaps a minus before them and a point among them, or a special value.
pub fn write_numeric(text: &str, out: &mut BytesMut) {
    let specials = [("NaN", NAN), ("Infinity", INFINITY), ("-Infinity", MINUS_INFINITY)];
    if let Some((_, sign)) = specials.into_iter().find(|special| special.0 == text) {
        // PostgreSQL sends an infinity with this scale.
        return [0, 0, sign, if sign == NAN { 0 } else { 32 }]
            .into_iter()
            .for_each(|word| out.put_u16(word));
    }
    let (sign, text) = text.strip_prefix('-').map_or((POSITIVE, text), |rest| (NEGATIVE, rest));
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    let (before, after) = (whole.len().next_multiple_of(4), fraction.len().next_multiple_of(4));
    let padded = format!("{whole:0>before$}{fraction:0<after$}");
    let digit = |four: &[u8]| four.iter().fold(0, |sum, byte| sum * 10 + u16::from(byte - b'0'));
    let mut digits: Vec<u16> = padded.as_bytes().chunks(4).map(digit).collect();
    while digits.pop_if(|digit| *digit == 0).is_some() {}
    let zeros = digits.iter().take_while(|&&digit| digit == 0).count();

    out.put_u16((digits.len() - zeros) as u16);
    out.put_i16(if zeros == digits.len() { 0 } else { (before / 4) as i16 - 1 - zeros as i16 });
    out.put_u16(sign);
    out.put_u16(fraction.len() as u16);
    digits[zeros..].iter().for_each(|&digit| out.put_u16(digit));
}

/// The text of a `numeric` in PostgreSQL's binary format.
pub fn numeric(bytes: &[u8]) -> Result<String> {
    /// Beyond what a double can hold, in either direction.
    const MAX_WEIGHT: u16 = 100;

    let invalid = || ErrorKind::InvalidBinary.error("a binary numeric is malformed or too large");
    let words = Vec::from_iter(bytes.as_chunks().0.iter().copied().map(u16::from_be_bytes));
    let (&[count, weight, sign, scale], digits) = words.split_first_chunk().ok_or_else(invalid)?;
    let (weight, scale) = (weight as i16, usize::from(scale));
    let digits = digits.get(..count.into()).ok_or_else(invalid)?;
    let mut text = match sign {
        NAN => return Ok("NaN".into()),
        INFINITY => return Ok("Infinity".into()),
        MINUS_INFINITY => return Ok("-Infinity".into()),
        POSITIVE => String::new(),
        NEGATIVE => String::from("-"),
        _ => return Err(invalid()),
    };
    if weight.unsigned_abs() > MAX_WEIGHT || digits.iter().any(|&digit| digit > 9999) {
        return Err(invalid());
    }

    let weight = i32::from(weight);
    let at_power = |power: i32| {
        let digit = usize::try_from(weight - power).ok().and_then(|at| digits.get(at));
        format!("{:04}", digit.unwrap_or(&0))
    };
    let whole: String = (0..=weight).rev().map(at_power).collect();
    let fraction: String = (weight + 1 - i32::from(count)..0).rev().map(at_power).collect();
    text += &format!("{:0>1}", whole.trim_start_matches('0'));
    text += format!(".{:0<scale$}", fraction.trim_end_matches('0')).trim_end_matches('.');
    Ok(text)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_comes_back_as_it_was_written() {
        for text in ["0", "10000", "-12345.678", "0.00001", "1.50", "NaN", "9007199254740993"] {
            let mut bytes = BytesMut::new();
            write_numeric(text, &mut bytes);
            assert_eq!(numeric(&bytes).unwrap(), text);
        }
        let words = [3u16, 1, NEGATIVE, 3, 1, 2345, 6780].map(u16::to_be_bytes).concat();
        assert_eq!(numeric(&words).unwrap(), "-12345.678");
    }
}
