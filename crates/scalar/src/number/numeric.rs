//! PostgreSQL's `numeric`: a decimal number of any size, which remembers how many digits it shows.
//!
//! Arrow's decimal types fix the scale of a whole column, while each `numeric` has its own. So a
//! column of them is a `LargeBinary`, in an encoding whose bytes sort as the numbers do.

use std::cmp::Ordering;
use std::fmt;

use num_bigint::{BigInt, Sign};
use trefoil_model::{Error, ErrorKind, Result};

use super::{division_by_zero, radix_of, split_sign, without_underscores};
use crate::Type;
use crate::text::{invalid_input, trim_space};

/// The most digits on either side of the point. It bounds the time that one operation takes.
const MAX_DIGITS: i64 = 16_383;
/// The most digits that a division or the like chooses to show after the point.
pub(super) const MAX_CHOSEN_SCALE: i64 = 1000;

/// A `numeric`.
#[derive(Clone, Debug, PartialEq)]
pub enum Numeric {
    /// An integer, divided by ten to the power of the scale.
    Finite(BigInt, u32),
    /// NaN or an infinity.
    Special(f64),
}

/// Where a number goes when digits are dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rounding {
    /// To the nearest, and away from zero if it is half-way.
    Nearest,
    /// Towards zero.
    Truncate,
    /// Down.
    Floor,
    /// Up.
    Ceiling,
}

pub(super) fn power_of_ten(exponent: i64) -> BigInt {
    match exponent {
        ..=38 => 10u128.pow(exponent as u32).into(),
        _ => BigInt::from(10).pow(exponent as u32),
    }
}

/// The quotient by a positive divisor.
pub(super) fn divide(dividend: &BigInt, divisor: &BigInt, rounding: Rounding) -> BigInt {
    let (quotient, rest) = (dividend / divisor, dividend % divisor);
    let moves_outwards = match rounding {
        Rounding::Nearest => rest.magnitude() * 2u32 >= *divisor.magnitude(),
        Rounding::Truncate => false,
        Rounding::Floor => rest.sign() == Sign::Minus,
        Rounding::Ceiling => rest.sign() == Sign::Plus,
    };
    match (moves_outwards, rest.sign()) {
        (true, Sign::Minus) => quotient - 1,
        (true, _) => quotient + 1,
        _ => quotient,
    }
}

pub(super) fn too_large() -> Error {
    ErrorKind::NumberOutOfRange.error("value overflows numeric format")
}

impl From<i64> for Numeric {
    fn from(integer: i64) -> Self {
        Self::Finite(integer.into(), 0)
    }
}

impl Numeric {
    /// `digits` divided by ten to the power of `scale`, which may be negative.
    pub fn new(digits: BigInt, scale: i64) -> Result<Self> {
        let whole_digits = (digits.bits() as f64 * std::f64::consts::LOG10_2) as i64 - scale;
        if scale > MAX_DIGITS || whole_digits > 1 << 17 {
            return Err(too_large());
        }
        if whole_digits > MAX_DIGITS {
            let message = format!("a numeric has at most {MAX_DIGITS} digits before its point");
            return Err(ErrorKind::Unsupported.error(message).with_hint("Use its logarithm."));
        }
        Ok(match scale {
            0.. => Self::Finite(digits, scale as u32),
            _ => Self::Finite(digits * power_of_ten(-scale), 0),
        })
    }

    /// Reads a number such as `-1.50`, `1e-3` or `NaN`.
    pub fn parse(text: &str) -> Result<Self> {
        let invalid = || invalid_input(text, Type::Numeric);
        let (is_negative, number) = split_sign(trim_space(text));
        if number.eq_ignore_ascii_case("inf") || number.eq_ignore_ascii_case("infinity") {
            return Ok(Self::Special(if is_negative { -f64::INFINITY } else { f64::INFINITY }));
        } else if trim_space(text).eq_ignore_ascii_case("nan") {
            return Ok(Self::Special(f64::NAN));
        } else if number.len() > 4 * MAX_DIGITS as usize {
            return Err(too_large());
        }
        let (radix, number) = radix_of(number);
        let number = without_underscores(number).ok_or_else(invalid)?;
        let split = |text, marks: &[char]| str::split_once(text, marks).filter(|_| radix == 10);
        let (mantissa, exponent) = split(&number, &['e', 'E']).unwrap_or((&number, "0"));
        let (whole, fraction) = split(mantissa, &['.']).unwrap_or((mantissa, ""));
        let digits = [whole, fraction].concat();
        let is_digits = |it: &str, radix| !it.is_empty() && it.chars().all(|it| it.is_digit(radix));
        if !is_digits(&digits, radix) || !is_digits(split_sign(exponent).1, 10) {
            return Err(invalid());
        }
        let exponent: i32 = exponent.parse().map_err(|_| too_large())?;
        let digits = BigInt::parse_bytes(digits.as_bytes(), radix).ok_or_else(invalid)?;
        let digits = if is_negative { -digits } else { digits };
        Self::new(digits, fraction.len() as i64 - i64::from(exponent))
    }

    /// A float to so many significant digits, or else to the fewest that read back as it.
    pub fn of_float(float: f64, digits: Option<usize>) -> Self {
        let text = match digits {
            _ if !float.is_finite() => return Self::Special(float),
            Some(digits) => format!("{float:.*e}", digits - 1),
            None => format!("{float:e}"),
        };
        Self::parse(&text).expect("a finite float is a number").trimmed()
    }

    /// The nearest double, which may be zero or infinite.
    pub fn to_float(&self) -> f64 {
        match self {
            Self::Special(special) => *special,
            Self::Finite(digits, scale) => format!("{digits}e-{scale}").parse().unwrap_or(f64::NAN),
        }
    }

    /// Whether the nearest double is written as this number.
    pub fn is_a_double(&self) -> bool {
        Self::of_float(self.to_float(), None).compare(self).is_eq()
    }

    /// The nearest integer, if it fits.
    pub fn to_integer(&self) -> Option<i64> {
        let Self::Finite(digits, _) = self.round(0, Rounding::Nearest).ok()? else { return None };
        digits.try_into().ok()
    }

    /// The digits that it shows after the point, if it is finite.
    pub fn scale(&self) -> Option<i64> {
        if let Self::Finite(_, scale) = self { Some((*scale).into()) } else { None }
    }

    /// -1, 0 or 1 for a finite number, and otherwise the special value. Arithmetic on these gives
    /// the result of any operation in which a special value takes part.
    pub(super) fn sign_or_special(&self) -> f64 {
        match self {
            Self::Special(special) => *special,
            Self::Finite(digits, _) => f64::from(digits.sign() as i8) - 1.0,
        }
    }

    /// -1, 0, 1 or NaN.
    pub fn sign(&self) -> Self {
        Self::of_float(self.sign_or_special().clamp(-1.0, 1.0), None)
    }

    /// Whether it is below zero.
    pub fn is_negative(&self) -> bool {
        self.sign_or_special() < 0.0
    }

    /// Whether it is zero.
    pub fn is_zero(&self) -> bool {
        self.sign_or_special() == 0.0
    }

    /// The same number without zeros at the end of its fraction.
    pub fn trimmed(&self) -> Self {
        let Self::Finite(digits, scale) = self else { return self.clone() };
        let zeros = digits.to_string().bytes().rev().take_while(|&digit| digit == b'0').count();
        let zeros = if self.is_zero() { *scale } else { (*scale).min(zeros as u32) };
        Self::Finite(digits / power_of_ten(zeros.into()), scale - zeros)
    }

    /// The number with `scale` digits after the point. A negative scale rounds to tens and so on.
    pub fn round(&self, scale: i64, rounding: Rounding) -> Result<Self> {
        let Self::Finite(digits, own) = self else { return Ok(self.clone()) };
        let scale = scale.clamp(-MAX_DIGITS - 2, MAX_DIGITS);
        match scale - i64::from(*own) {
            more @ 0.. => Self::new(digits * power_of_ten(more), scale),
            fewer => match divide(digits, &power_of_ten(-fewer), rounding) {
                zero if zero.sign() == Sign::NoSign => Self::new(zero, scale.max(0)),
                digits => Self::new(digits, scale),
            },
        }
    }

    /// The digits of both at the greater of their scales, and that scale, if both are finite.
    pub(crate) fn aligned(&self, other: &Self) -> Option<(BigInt, BigInt, i64)> {
        let (Self::Finite(left, own), Self::Finite(right, its)) = (self, other) else {
            return None;
        };
        let scale = *own.max(its);
        let widen = |digits: &BigInt, from: u32| digits * power_of_ten((scale - from).into());
        Some((widen(left, *own), widen(right, *its), scale.into()))
    }

    /// SQL's order, in which NaN is the greatest.
    pub fn compare(&self, other: &Self) -> Ordering {
        if let Some((left, right, _)) = self.aligned(other) {
            return left.cmp(&right);
        }
        let (left, right) = (self.sign_or_special(), other.sign_or_special());
        left.partial_cmp(&right).unwrap_or_else(|| left.is_nan().cmp(&right.is_nan()))
    }

    /// The number with the other sign.
    pub fn negated(&self) -> Self {
        match self {
            Self::Finite(digits, scale) => Self::Finite(-digits, *scale),
            Self::Special(special) => Self::Special(-special),
        }
    }

    /// The magnitude.
    pub fn abs(&self) -> Self {
        if self.is_negative() { self.negated() } else { self.clone() }
    }

    /// The exact sum.
    pub fn plus(&self, other: &Self) -> Result<Self> {
        match self.aligned(other) {
            Some((left, right, scale)) => Self::new(left + right, scale),
            None => Ok(Self::Special(self.sign_or_special() + other.sign_or_special())),
        }
    }

    /// The exact difference.
    pub fn minus(&self, other: &Self) -> Result<Self> {
        self.plus(&other.negated())
    }

    /// The exact product.
    pub fn times(&self, other: &Self) -> Result<Self> {
        let (Self::Finite(left, own), Self::Finite(right, its)) = (self, other) else {
            return Ok(Self::Special(self.sign_or_special() * other.sign_or_special()));
        };
        Self::Finite(left * right, own + its).round((own + its).into(), Rounding::Nearest)
    }

    /// The quotient, to at least 16 significant digits and at least the scale of either operand.
    pub fn over(&self, other: &Self) -> Result<Self> {
        let ((own_weight, own_first), (its_weight, its_first)) = (self.leading(), other.leading());
        let weight = own_weight - its_weight - i64::from(own_first <= its_first);
        let least = self.scale().max(other.scale()).unwrap_or(0);
        self.quotient(other, (16 - 4 * weight).max(least).min(MAX_CHOSEN_SCALE), Rounding::Nearest)
    }

    /// The quotient to a given scale.
    pub fn quotient(&self, other: &Self, scale: i64, rounding: Rounding) -> Result<Self> {
        if other.is_zero() && !self.sign_or_special().is_nan() {
            return Err(division_by_zero());
        }
        let Some((left, right, _)) = self.aligned(other) else {
            return Ok(Self::of_float(self.sign_or_special() / other.sign_or_special(), None));
        };
        let (left, right) = if other.is_negative() { (-left, -right) } else { (left, right) };
        Self::new(divide(&(left * power_of_ten(scale)), &right, rounding), scale)
    }

    /// The remainder, which has the sign of the dividend.
    pub fn modulo(&self, other: &Self) -> Result<Self> {
        if other.is_zero() && !self.sign_or_special().is_nan() {
            return Err(division_by_zero());
        }
        match self.aligned(other) {
            Some((left, right, scale)) => Self::new(left % right, scale),
            None if (self.sign_or_special() % other.sign_or_special()).is_nan() => {
                Ok(Self::Special(f64::NAN))
            }
            None => Ok(self.clone()),
        }
    }

    /// The power of ten of its first digit, or 0 for zero.
    pub(crate) fn exponent(&self) -> i64 {
        match self {
            Self::Finite(digits, scale) if !self.is_zero() => {
                digits.magnitude().to_string().len() as i64 - 1 - i64::from(*scale)
            }
            _ => 0,
        }
    }

    /// The place and the value of its first digit in base 10,000. PostgreSQL stores numbers in that
    /// base, and it shows in the scales that it chooses.
    pub(super) fn leading(&self) -> (i64, u32) {
        let Self::Finite(digits, _) = self else { return (0, 0) };
        let (exponent, text) = (self.exponent(), format!("{}000", digits.magnitude()));
        (exponent.div_euclid(4), text[..=exponent.rem_euclid(4) as usize].parse().unwrap_or(0))
    }

    pub(crate) fn heap_bytes(&self) -> usize {
        // The zeros after the point count too, since they take room once it is written out.
        if let Self::Finite(digits, scale) = self {
            (digits.bits() as usize / 3).max(*scale as usize)
        } else {
            0
        }
    }

    /// Bytes that sort as numbers do, and equal numbers by their scale.
    ///
    /// They are a class (minus infinity, negative, zero, positive, infinity or NaN), the exponent,
    /// the significant digits, a zero byte, and the scale. For a negative number, the exponent, the
    /// digits and the zero byte are inverted.
    pub fn encode(&self) -> Vec<u8> {
        let (digits, scale) = match self {
            Self::Special(special) if special.is_nan() => return vec![5],
            Self::Special(special) => return vec![if *special < 0.0 { 0 } else { 4 }],
            Self::Finite(digits, scale) => (digits, *scale),
        };
        let mut bytes = vec![1 + digits.sign() as u8];
        if !self.is_zero() {
            let text = digits.magnitude().to_string();
            bytes.extend(((text.len() as i64 - i64::from(scale) + 0x8000) as u16).to_be_bytes());
            bytes.extend(text.trim_end_matches('0').bytes().chain([0]));
            if self.is_negative() {
                bytes[1..].iter_mut().for_each(|byte| *byte = !*byte);
            }
        }
        bytes.extend((scale as u16).to_be_bytes());
        bytes
    }

    /// About how many digits the number has that these bytes [stand for](Self::decode). They leave out its zeros.
    pub fn digits_of(bytes: &[u8]) -> usize {
        if let [2, high, low] = *bytes {
            return 1 + usize::from(u16::from_be_bytes([high, low]));
        }
        let [class @ (1 | 3), first, second, .., _, high, low] = *bytes else { return 1 };
        let mask = if class == 1 { 0xff } else { 0 };
        let whole = usize::from(u16::from_be_bytes([first ^ mask, second ^ mask]));
        whole.saturating_sub(0x8000) + usize::from(u16::from_be_bytes([high, low]))
    }

    /// The number that [`Self::encode`] made these bytes of. Any other bytes are NaN.
    pub fn decode(bytes: &[u8]) -> Self {
        match *bytes {
            [0] => Self::Special(-f64::INFINITY),
            [4] => Self::Special(f64::INFINITY),
            [2, high, low] => Self::Finite(BigInt::ZERO, u16::from_be_bytes([high, low]).into()),
            [class @ (1 | 3), first, second, ref digits @ .., _, high, low] => {
                let mask = if class == 1 { 0xff } else { 0 };
                let whole = i64::from(u16::from_be_bytes([first ^ mask, second ^ mask])) - 0x8000;
                let scale = u16::from_be_bytes([high, low]);
                let mut digits: Vec<_> = digits.iter().map(|digit| (digit ^ mask) & 0xf).collect();
                digits.resize((whole + i64::from(scale)).max(0) as usize, 0);
                let sign = if class == 1 { Sign::Minus } else { Sign::Plus };
                BigInt::from_radix_be(sign, &digits, 10)
                    .map_or(Self::Special(f64::NAN), |digits| Self::Finite(digits, scale.into()))
            }
            _ => Self::Special(f64::NAN),
        }
    }
}

impl fmt::Display for Numeric {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (digits, scale) = match self {
            Self::Special(special) => return super::write_float(*special, f),
            Self::Finite(digits, scale) => (digits.magnitude().to_string(), *scale as usize),
        };
        let padded = "0".repeat((scale + 1).saturating_sub(digits.len())) + &digits;
        let (whole, fraction) = padded.split_at(padded.len() - scale);
        let (sign, point) =
            (if self.is_negative() { "-" } else { "" }, if scale > 0 { "." } else { "" });
        write!(f, "{sign}{whole}{point}{fraction}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_encoding_keeps_the_order_and_the_digits_shown() {
        let ascending = "-Infinity -1000 -10.5 -10 -9.99 -0.0012 -0.001 0 0.00 0.001 0.0010 0.0012 \
                         1 1.0 1.01 10 99.9 100 Infinity NaN";
        let texts: Vec<_> = ascending.split(' ').collect();
        let bytes: Vec<_> = texts.iter().map(|it| Numeric::parse(it).unwrap().encode()).collect();
        assert!(bytes.is_sorted_by(|a, b| a < b));
        let again: Vec<_> = bytes.iter().map(|it| Numeric::decode(it).to_string()).collect();
        assert_eq!(again, texts);
    }
}
