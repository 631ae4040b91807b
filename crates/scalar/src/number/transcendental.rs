//! Roots, logarithms and powers of a `numeric`.
//!
//! Each is computed in fixed point with guard digits, and rounded to the scale that PostgreSQL
//! chooses: enough for 16 significant digits, and at least that of the arguments.

use std::f64::consts::{LN_10, LOG10_E};

use num_bigint::{BigInt, Sign};
use trefoil_model::{ErrorKind, Result};

use super::numeric::{MAX_CHOSEN_SCALE, divide, power_of_ten, too_large};
use super::{Numeric, Rounding, division_by_zero};

const GUARD_DIGITS: i64 = 24;
/// The largest result of an exponential has about this many digits.
const MAX_RESULT_DIGITS: f64 = 2606.0;

/// Fixed-point arithmetic with this many decimal digits after the point.
struct Fixed {
    digits: i64,
    one: BigInt,
}

impl Fixed {
    fn new(digits: i64) -> Self {
        let digits = digits + GUARD_DIGITS;
        Self { digits, one: power_of_ten(digits) }
    }

    fn read(&self, number: &Numeric) -> BigInt {
        let Numeric::Finite(digits, scale) = number else { return BigInt::ZERO };
        digits * &self.one / power_of_ten((*scale).into())
    }

    fn round(&self, value: &BigInt, scale: i64) -> Result<Numeric> {
        Numeric::new(divide(value, &power_of_ten(self.digits - scale), Rounding::Nearest), scale)
    }

    /// The logarithm of a value from 1 to 10, by the series of the inverse hyperbolic tangent.
    fn ln_of_mantissa(&self, mut value: BigInt) -> BigInt {
        const ROOTS: usize = 8;
        for _ in 0..ROOTS {
            value = (value * &self.one).sqrt();
        }
        let mut term = (&value - &self.one) * &self.one / (&value + &self.one);
        let (square, mut sum, mut odd) = (&term * &term / &self.one, BigInt::ZERO, 1u32);
        while term.sign() != Sign::NoSign {
            sum += &term / odd;
            (term, odd) = (term * &square / &self.one, odd + 2);
        }
        sum << (ROOTS + 1)
    }

    /// The logarithm of a positive number.
    fn ln(&self, number: &Numeric) -> BigInt {
        let Numeric::Finite(digits, scale) = number else { return BigInt::ZERO };
        let exponent = number.exponent();
        let mantissa = digits * &self.one / power_of_ten(exponent + i64::from(*scale));
        self.ln_of_mantissa(mantissa) + self.ln_of_mantissa(&self.one * 10) * exponent
    }

    /// The exponential, by halving the argument, summing the series, and squaring again.
    fn exp(&self, value: &BigInt) -> BigInt {
        let halvings = (value / &self.one).bits() + 8;
        let small = value >> halvings;
        let (mut term, mut sum, mut n) = (self.one.clone(), BigInt::ZERO, 1u32);
        while term.sign() != Sign::NoSign {
            sum += &term;
            (term, n) = (term * &small / &self.one / n, n + 1);
        }
        (0..halvings).fold(sum, |sum, _| &sum * &sum / &self.one)
    }
}

/// The scale for a result whose first digit has about this power of ten.
fn chosen_scale(exponent: i64, arguments: &[&Numeric]) -> i64 {
    let least = arguments.iter().filter_map(|it| it.scale()).max().unwrap_or(0);
    (16 - exponent).max(least).min(MAX_CHOSEN_SCALE)
}

impl Numeric {
    /// The square root.
    pub fn sqrt(&self) -> Result<Self> {
        if self.is_negative() {
            let message = "cannot take square root of a negative number";
            return Err(ErrorKind::InvalidPower.error(message));
        }
        let Some(own) = self.scale() else { return Ok(self.clone()) };
        let scale = chosen_scale(self.leading().0 * 2 + 1, &[self]);
        let fixed = Fixed::new(scale.max(own));
        fixed.round(&(fixed.read(self) * &fixed.one).sqrt(), scale)
    }

    /// The natural logarithm of the magnitude, to a double's precision, however large it is.
    fn rough_ln(&self) -> f64 {
        let Self::Finite(digits, _) = self else { return self.to_float() };
        let text = digits.magnitude().to_string();
        let mantissa: f64 = format!("0.{}", &text[..text.len().min(17)]).parse().unwrap_or(1.0);
        (mantissa * 10.0).ln() + self.exponent() as f64 * LN_10
    }

    /// About the power of ten of the first digit of the logarithm.
    fn ln_exponent(&self) -> Result<i64> {
        let excess = self.minus(&1.into())?;
        Ok(match excess.abs().compare(&Self::Finite(1.into(), 1)).is_le() {
            true => excess.exponent(),
            // PostgreSQL looks only at the first two groups of four digits.
            false => {
                let start = self.round(4 * (1 - self.leading().0), Rounding::Truncate)?;
                start.rough_ln().abs().log10() as i64
            }
        })
    }

    fn check_logarithm(&self) -> Result<()> {
        let of = match self.sign_or_special() {
            0.0 => "zero",
            ..0.0 => "a negative number",
            _ => return Ok(()),
        };
        Err(ErrorKind::InvalidLogarithm.error(format!("cannot take logarithm of {of}")))
    }

    /// The natural logarithm.
    pub fn ln(&self) -> Result<Self> {
        self.check_logarithm()?;
        if self.scale().is_none() {
            return Ok(self.clone());
        }
        let scale = chosen_scale(self.ln_exponent()?, &[self]);
        let fixed = Fixed::new(scale);
        fixed.round(&fixed.ln(self), scale)
    }

    /// The logarithm to a base.
    pub fn log(&self, base: &Self) -> Result<Self> {
        if self.to_float().is_nan() || base.to_float().is_nan() {
            return Ok(Self::Special(f64::NAN));
        }
        base.check_logarithm().and(self.check_logarithm())?;
        match (self.scale(), base.scale()) {
            (None, None) => return Ok(Self::Special(f64::NAN)),
            (None, _) => return Ok(self.clone()),
            (_, None) => return Ok(0.into()),
            _ => {}
        }
        let (own, its) = (self.ln_exponent()?, base.ln_exponent()?);
        let scale = chosen_scale(own - its, &[self, base]);
        let fixed = Fixed::new(scale + (2 * its.abs()).min(MAX_CHOSEN_SCALE));
        match fixed.ln(base) {
            zero if zero.sign() == Sign::NoSign => Err(division_by_zero()),
            divisor => fixed.round(&(fixed.ln(self) * &fixed.one / divisor), scale),
        }
    }

    /// The exponential.
    pub fn exp(&self) -> Result<Self> {
        if let Self::Special(special) = self {
            return Ok(Self::of_float(special.exp(), None));
        }
        let exponent = self.to_float() * LOG10_E;
        let scale = chosen_scale(exponent.clamp(-2000.0, 2000.0) as i64, &[self]);
        exponential(exponent, scale, 0, |fixed| fixed.read(self))
    }

    /// The number to a power.
    pub fn power(&self, exponent: &Self) -> Result<Self> {
        let whole = exponent.trimmed();
        let is_whole = whole.scale().is_none_or(|scale| scale == 0);
        check_power(self.sign_or_special(), exponent.sign_or_special(), is_whole)?;
        if self.scale().is_none() || exponent.scale().is_none() {
            // A double would lose what matters: which side of 1 the base is on, and whether the exponent is odd.
            let size = match self.abs().compare(&1.into()) {
                _ if self.scale().is_none() => 1.0,
                order => 2f64.powi(order as i32),
            };
            let is_even =
                exponent.scale().is_some() && (!is_whole || whole.modulo(&2.into())?.is_zero());
            let times = exponent.sign_or_special() * if is_even { 2.0 } else { 1.0 };
            return Ok(Self::of_float((self.sign_or_special() * size).powf(times), None));
        }
        let is_small = is_whole && whole.to_integer().is_some_and(|it| i32::try_from(it).is_ok());
        if self.is_zero() {
            let scale = if is_small { chosen_scale(0, &[self, exponent]) } else { 16 };
            return Self::from(i64::from(exponent.is_zero())).round(scale, Rounding::Nearest);
        }
        let weight = self.rough_ln() * exponent.to_float() * LOG10_E;
        // A power of ten must not come out just short of its own weight.
        let weight = if (weight - weight.round()).abs() < 1e-12 { weight.round() } else { weight };
        let scale = chosen_scale(weight.clamp(-2000.0, 2000.0) as i64, &[self, exponent]);
        // A small whole power is exact, so that a result half-way between two is seen to be.
        if let (true, Some(count @ -64..=64)) = (is_small, whole.to_integer())
            && let Self::Finite(digits, own) = self
            && digits.bits() < 512
            && *own < 200
        {
            let times = count.unsigned_abs() as u32;
            let power = Self::Finite(digits.pow(times), own * times);
            return match count {
                0.. => power.round(scale, Rounding::Nearest),
                _ => Self::from(1).quotient(&power, scale, Rounding::Nearest),
            };
        }
        // PostgreSQL multiplies a whole power out, for as long as a numeric can hold it.
        if is_small && weight > MAX_RESULT_DIGITS && weight < f64::from(1 << 17) {
            let message = format!("a power of over {MAX_RESULT_DIGITS} digits is not supported");
            return Err(ErrorKind::Unsupported.error(message).with_hint("Use its logarithm."));
        }
        let extra = exponent.exponent().clamp(0, MAX_CHOSEN_SCALE);
        let logarithm = |fixed: &Fixed| fixed.ln(&self.abs()) * fixed.read(exponent) / &fixed.one;
        let magnitude = exponential(weight, scale, extra, logarithm)?;
        let is_odd = is_whole && !whole.modulo(&2.into())?.is_zero();
        Ok(if self.is_negative() && is_odd { magnitude.negated() } else { magnitude })
    }
}

/// Fails for the powers that are undefined or complex.
pub(crate) fn check_power(base: f64, exponent: f64, is_whole: bool) -> Result<()> {
    let message = if base == 0.0 && exponent < 0.0 {
        "zero raised to a negative power is undefined"
    } else if base < 0.0 && !is_whole && !exponent.is_nan() {
        "a negative number raised to a non-integer power yields a complex result"
    } else {
        return Ok(());
    };
    Err(ErrorKind::InvalidPower.error(message))
}

/// The exponential of `argument`, whose result has about `weight` digits before its point.
fn exponential(
    weight: f64,
    scale: i64,
    extra_digits: i64,
    argument: impl Fn(&Fixed) -> BigInt,
) -> Result<Numeric> {
    if weight > MAX_RESULT_DIGITS {
        return Err(too_large());
    } else if weight < -MAX_RESULT_DIGITS {
        return Numeric::new(BigInt::ZERO, scale);
    }
    let fixed = Fixed::new(scale + weight.max(0.0) as i64 + extra_digits);
    fixed.round(&fixed.exp(&argument(&fixed)), scale)
}
