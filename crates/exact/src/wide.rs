//! A fixed-point accumulator wide enough for any double, or any product of two.
//!
//! It is a row of digits in base 2^64, of which only the stretch that was touched is stored. Each
//! digit is kept in 128 bits, so 2^62 terms can be added before a carry has to move, and carries
//! are settled only when the value is read.

use num_bigint::BigInt;
use serde::{Deserialize, Serialize};

use crate::dyadic::Dyadic;

/// A finite double or a 64-bit integer, held exactly.
#[derive(Clone, Copy, Debug)]
pub struct Number {
    pub(crate) negative: bool,
    pub(crate) magnitude: u64,
    pub(crate) exponent: i32,
}

impl Number {
    /// The value of a double, unless it is infinite or NaN.
    #[inline]
    pub fn finite(value: f64) -> Option<Self> {
        let bits = value.to_bits();
        let (field, fraction) = ((bits >> 52) as i32 & 0x7ff, bits & ((1 << 52) - 1));
        value.is_finite().then(|| Self {
            negative: value.is_sign_negative(),
            magnitude: fraction | u64::from(field != 0) << 52,
            exponent: field.max(1) - 1075,
        })
    }
}

impl From<i64> for Number {
    #[inline]
    fn from(value: i64) -> Self {
        Self { negative: value < 0, magnitude: value.unsigned_abs(), exponent: 0 }
    }
}

/// The sum of `digits[i] * 2^(64 * (first + i))`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Wide {
    first: i8,
    digits: Box<[i128]>,
}

impl Wide {
    #[inline]
    pub fn add(&mut self, x: Number) {
        let shifted = u128::from(x.magnitude) << (x.exponent & 63);
        self.add_digits(x.negative, x.exponent >> 6, [shifted as u64, (shifted >> 64) as u64]);
    }

    #[inline]
    pub fn add_product(&mut self, x: Number, y: Number) {
        let product = u128::from(x.magnitude) * u128::from(y.magnitude);
        self.add_wide(x.negative != y.negative, product, x.exponent + y.exponent);
    }

    /// Adds an integer times two to an exponent.
    pub fn add_scaled(&mut self, (integer, exponent): (i128, i32)) {
        self.add_wide(integer < 0, integer.unsigned_abs(), exponent);
    }

    #[inline]
    fn add_wide(&mut self, negative: bool, magnitude: u128, exponent: i32) {
        let shift = (exponent & 63) as u32;
        let (low, high) = (magnitude << shift, (magnitude >> 64) << shift);
        let digits = [low as u64, (low >> 64) as u64, (high >> 64) as u64];
        self.add_digits(negative, exponent >> 6, digits);
    }

    #[inline]
    fn add_digits<const N: usize>(&mut self, negative: bool, first: i32, digits: [u64; N]) {
        // Zero has the lowest exponent of all, and would stretch the row for nothing.
        if digits.iter().fold(0, |any, digit| any | digit) == 0 {
            return;
        }
        // Signs are often random, so they are applied without a branch.
        let sign = -i128::from(negative);
        for (sum, digit) in self.stretch(first, N).iter_mut().zip(digits) {
            *sum += (i128::from(digit) ^ sign) - sign;
        }
    }

    pub fn merge(&mut self, other: &Self) {
        if !other.digits.is_empty() {
            let sums = self.stretch(other.first.into(), other.digits.len());
            sums.iter_mut().zip(&other.digits).for_each(|(sum, digit)| *sum += digit);
        }
    }

    pub fn negated(&self) -> Self {
        Self { first: self.first, digits: self.digits.iter().map(|digit| -digit).collect() }
    }

    /// The `len` digits from position `first` up.
    #[inline]
    fn stretch(&mut self, first: i32, len: usize) -> &mut [i128] {
        let start = first - i32::from(self.first);
        if start < 0 || start as usize + len > self.digits.len() {
            self.grow(first, len);
        }
        &mut self.digits[(first - i32::from(self.first)) as usize..][..len]
    }

    #[cold]
    fn grow(&mut self, first: i32, len: usize) {
        let old_first = if self.digits.is_empty() { first } else { self.first.into() };
        let new_first = first.min(old_first);
        let end = (first + len as i32).max(old_first + self.digits.len() as i32);
        let mut digits = vec![0; (end - new_first) as usize];
        digits[(old_first - new_first) as usize..][..self.digits.len()]
            .copy_from_slice(&self.digits);
        self.first = new_first.try_into().expect("products of doubles span 66 digits");
        self.digits = digits.into();
    }

    pub fn value(&self) -> Dyadic {
        let integer = self.digits.iter().rfold(BigInt::ZERO, |high, &digit| (high << 64) + digit);
        Dyadic { integer, exponent: i64::from(self.first) * 64 }
    }

    #[inline]
    pub fn heap_bytes(&self) -> usize {
        size_of_val(&*self.digits)
    }
}
