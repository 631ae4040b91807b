//! Exact arithmetic for the last step of an aggregate, and the one rounding that ends it.
//!
//! Doubles are integers times powers of two, and so are their sums and products. Only a quotient
//! or a root leaves that set. Each is computed to more bits than a double holds, with a note of
//! whether anything was left over, which is all that rounding to nearest needs to know.

use std::ops::{Mul, Sub};

use num_bigint::{BigInt, BigUint, Sign};

/// `integer * 2^exponent`.
#[derive(Clone, Debug, Default)]
pub(crate) struct Dyadic {
    pub integer: BigInt,
    pub exponent: i64,
}

impl Dyadic {
    pub fn whole(integer: impl Into<BigInt>) -> Self {
        Self { integer: integer.into(), exponent: 0 }
    }

    pub fn is_zero(&self) -> bool {
        self.integer.sign() == Sign::NoSign
    }

    pub fn is_negative(&self) -> bool {
        self.integer.sign() == Sign::Minus
    }

    /// The double nearest to `self / divisor`. The divisor is positive.
    pub fn over(&self, divisor: &Self) -> f64 {
        let (quotient, inexact, exponent) = self.divide(divisor, 64);
        let magnitude = round(narrow(&quotient), inexact, exponent);
        if self.is_negative() { -magnitude } else { magnitude }
    }

    /// The double nearest to the square root of `self / divisor`. Neither is negative.
    pub fn root_over(&self, divisor: &Self) -> f64 {
        let (quotient, inexact, exponent) = self.divide(divisor, 120);
        let square = narrow(&quotient);
        let root = square.isqrt();
        round(root, inexact || root * root != square, exponent / 2)
    }

    /// The magnitude of the quotient, cut off after `bits` to `bits + 2` bits; whether that lost
    /// anything; and its exponent, which is even.
    fn divide(&self, divisor: &Self, bits: i64) -> (BigUint, bool, i64) {
        assert_eq!(divisor.integer.sign(), Sign::Plus, "a divisor is positive");
        let (top, bottom) = (self.integer.magnitude(), divisor.integer.magnitude());
        let mut shift = bits + bottom.bits() as i64 - top.bits() as i64;
        shift += (self.exponent - divisor.exponent - shift) & 1;
        let (top, bottom) = (top << shift.max(0), bottom << (-shift).max(0));
        let quotient = &top / &bottom;
        let inexact = &quotient * bottom != top;
        (quotient, inexact, self.exponent - divisor.exponent - shift)
    }

    /// The integer that gives the same value with an exponent that is no greater.
    fn at(&self, exponent: i64) -> BigInt {
        &self.integer << (self.exponent - exponent)
    }
}

fn narrow(quotient: &BigUint) -> u128 {
    quotient.try_into().expect("a quotient is cut off below 128 bits")
}

/// The double nearest to `integer * 2^exponent`, with ties to even.
///
/// `inexact` says that the true value is a little more, by less than `2^exponent`. The integer
/// must then have more bits than a double.
pub(crate) fn round(integer: u128, inexact: bool, exponent: i64) -> f64 {
    if integer == 0 {
        return 0.0;
    }
    let spare = integer.leading_zeros();
    let (integer, exponent) = (integer << spare, exponent - i64::from(spare));
    // The exponent of the result's last bit: 53 bits are kept, or fewer of a subnormal.
    let last = (exponent + 128 - 53).max(-1074);
    if last > 1023 - 52 {
        return f64::INFINITY;
    }
    let dropped = last - exponent;
    if dropped > 128 {
        return 0.0;
    }
    let kept = integer.unbounded_shr(dropped as u32) as u64;
    let (tail, half) = (integer << (128 - dropped), 1 << 127);
    let up = tail > half || (tail == half && (inexact || kept % 2 == 1));
    // The leading bit, and any carry out of the mantissa, add themselves to the exponent field.
    f64::from_bits((((last + 1074) as u64) << 52) + kept + u64::from(up))
}

impl Sub for &Dyadic {
    type Output = Dyadic;

    fn sub(self, other: Self) -> Dyadic {
        let exponent = self.exponent.min(other.exponent);
        Dyadic { integer: self.at(exponent) - other.at(exponent), exponent }
    }
}

impl Mul for &Dyadic {
    type Output = Dyadic;

    fn mul(self, other: Self) -> Dyadic {
        Dyadic { integer: &self.integer * &other.integer, exponent: self.exponent + other.exponent }
    }
}
