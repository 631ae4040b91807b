//! The exact sum of doubles.
//!
//! The rounding error of an addition is itself a double, and six additions find it (Knuth's
//! two-sum). So the sum is kept as two doubles: the running sum, and the running sum of its errors.
//! Together they hold about 106 bits, which is all that real readings need, so the second addition
//! nearly never rounds. When it does, its error goes to a [`Wide`] accumulator on the heap, which
//! holds anything. No bit is ever lost, so order cannot matter.

use multiversion::multiversion;
use serde::{Deserialize, Serialize};

use crate::block;
use crate::dyadic::{Dyadic, round};
use crate::order::canonical;
use crate::wide::{Number, Wide};

/// An exact sum of doubles, in 24 bytes unless their magnitudes are wildly different.
///
/// ```
/// let mut sum = trefoil_exact::Sum::default();
/// sum.add_all(&[1e100, 1.0, -1e100]);
/// assert_eq!(sum.value(), 1.0);
/// ```
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sum {
    // The sum is `high + low + rest`. Both doubles are always finite.
    high: f64,
    low: f64,
    rest: Option<Box<Rest>>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Rest {
    finite: Wide,
    /// The plain sum of the infinities and NaNs, which is the same in any order, or zero.
    special: f64,
}

/// The rounded sum, and what it lacks. The second is NaN or infinite if anything overflowed.
#[inline]
fn two_sum(a: f64, b: f64) -> (f64, f64) {
    let sum = a + b;
    let from_b = sum - a;
    (sum, (a - (sum - from_b)) + (b - from_b))
}

impl Sum {
    /// The sum of two doubles, if both are finite.
    #[inline]
    pub fn of_pair(high: f64, low: f64) -> Option<Self> {
        (high.is_finite() && low.is_finite()).then_some(Self { high, low, rest: None })
    }

    /// The nearest double and what it lacks, if those two hold it. Equal sums give equal pairs.
    pub fn pair(&self) -> Option<(f64, f64)> {
        self.rest.is_none().then(|| two_sum(self.high, self.low))
    }

    /// Adds one value.
    #[inline]
    pub fn add(&mut self, value: f64) {
        let (high, error) = two_sum(self.high, value);
        let (low, lost) = two_sum(self.low, error);
        if lost == 0.0 {
            (self.high, self.low) = (high, low);
        } else {
            self.add_awkward(value);
        }
    }

    /// Adds two values, of which the second is mostly far smaller.
    #[inline]
    pub fn add_pair(&mut self, high: f64, low: f64) {
        let (sum, error) = two_sum(self.high, high);
        let (lows, lost) = two_sum(self.low, low);
        let (lows, also_lost) = two_sum(lows, error);
        if (lost == 0.0) & (also_lost == 0.0) {
            (self.high, self.low) = (sum, lows);
        } else {
            self.add(high);
            self.add(low);
        }
    }

    /// The same for two finite values, where it has most likely had none yet.
    #[inline]
    pub fn add_first_pair(&mut self, high: f64, low: f64) {
        match self.high.to_bits() | self.low.to_bits() {
            0 => (self.high, self.low) = (high + 0.0, low + 0.0),
            _ => self.add_pair(high, low),
        }
    }

    #[cold]
    fn add_awkward(&mut self, value: f64) {
        let Some(number) = Number::finite(value) else {
            self.rest.get_or_insert_default().special += value;
            return;
        };
        if let Some(rest) = &mut self.rest {
            return rest.finite.add(number);
        }
        let (high, error) = two_sum(self.high, value);
        let (low, lost) = two_sum(self.low, error);
        // Errors pile up in `low` until it overlaps `high`. Moving the overlap often makes room.
        let (high, low) = two_sum(high, low);
        let (low, lost) = two_sum(low, lost);
        match Number::finite(lost) {
            Some(lost) => {
                (self.high, self.low) = (high, low);
                if lost.magnitude != 0 {
                    self.rest.get_or_insert_default().finite.add(lost);
                }
            }
            None => self.rest.get_or_insert_default().finite.add(number),
        }
    }

    /// Adds many values, several times faster than one by one.
    pub fn add_all(&mut self, values: &[f64]) {
        let (blocks, tail) = values.split_at(values.len() - values.len() % block::LANES);
        let mut ceiling = block::ceiling_for(blocks.first().copied().unwrap_or_default());
        for values in blocks.chunks(block::LEN) {
            let parts = block::sum(values, &mut ceiling);
            parts.as_ref().map_or(values, |parts| parts).iter().for_each(|&value| self.add(value));
        }
        tail.iter().for_each(|&value| self.add(value));
    }

    /// Adds all that was added to `other`.
    #[inline]
    pub fn merge(&mut self, other: &Self) {
        self.add_pair(other.high, other.low);
        if let Some(other) = &other.rest {
            let rest = self.rest.get_or_insert_default();
            rest.finite.merge(&other.finite);
            rest.special += other.special;
        }
    }

    /// Takes out values that were added, given their sum, and says whether it could. If not, nothing has changed.
    #[must_use]
    pub fn take_out(&mut self, some: &Self) -> bool {
        some.rest.is_none() && {
            self.add_pair(-some.high, -some.low);
            true
        }
    }

    /// The double nearest to the sum, with ties to even. A sum of zero is 0, never -0.
    ///
    /// It is NaN if a NaN or both infinities were added, and infinite if one infinity was, or if
    /// the sum itself is out of range. Being out of range on the way does no harm.
    pub fn value(&self) -> f64 {
        if self.rest.is_none() { self.high + self.low } else { self.mean(1) }
    }

    /// The same, unless the values are finite and their sum is out of range.
    #[inline]
    pub fn checked_value(&self) -> Option<f64> {
        let is_of_special = || self.rest.as_ref().is_some_and(|rest| rest.special != 0.0);
        Some(self.value()).filter(|it| it.is_finite() || is_of_special())
    }

    /// The double nearest to the exact sum divided by `count`, which is not zero.
    #[inline]
    pub fn mean(&self, count: u64) -> f64 {
        let quick = divide_in_doubles(self.parts(), count);
        if quick.is_nan() { self.mean_in_integers(count) } else { quick }
    }

    /// The [`mean`](Self::mean) of the sum at each of some positions, given its count. It is zero if that is.
    pub fn means(all: &[Self], positions: &[usize], counts: &[u64]) -> Vec<f64> {
        let parts = Vec::from_iter(positions.iter().map(|&at| all[at].parts()));
        let mut means = divide_all(&parts, counts);
        for (at, mean) in means.iter_mut().enumerate().filter(|it| it.1.is_nan()) {
            *mean =
                if counts[at] == 0 { 0.0 } else { all[positions[at]].mean_in_integers(counts[at]) };
        }
        means
    }

    /// Two doubles that add up to it, or else a NaN.
    #[inline]
    fn parts(&self) -> [f64; 2] {
        [if self.rest.is_none() { self.high } else { f64::NAN }, self.low]
    }

    fn mean_in_integers(&self, count: u64) -> f64 {
        let (high, low) = two_sum(self.high, self.low);
        match (&self.rest, Number::finite(high), Number::finite(low)) {
            (Some(rest), ..) if rest.special != 0.0 => canonical(rest.special),
            // Division rounds correctly.
            (None, ..)
                if low == 0.0 && (1.0..f64::MAX).contains(&high.abs()) && count < 1 << 53 =>
            {
                high / count as f64
            }
            (None, Some(high), Some(low)) => divide_pair(high, low, count),
            _ => self.exact().over(&Dyadic::whole(count)),
        }
    }

    fn exact(&self) -> Dyadic {
        let mut total = self.rest.as_ref().map(|rest| rest.finite.clone()).unwrap_or_default();
        [self.high, self.low].into_iter().filter_map(Number::finite).for_each(|x| total.add(x));
        total.value()
    }

    /// The memory that it holds besides its own size.
    #[inline]
    pub fn heap_bytes(&self) -> usize {
        self.rest.as_ref().map_or(0, |rest| size_of::<Rest>() + rest.finite.heap_bytes())
    }
}

#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn divide_all(parts: &[[f64; 2]], counts: &[u64]) -> Vec<f64> {
    let mut means = vec![0.0; parts.len()];
    for (mean, (&parts, &count)) in means.iter_mut().zip(parts.iter().zip(counts)) {
        *mean = divide_in_doubles(parts, count);
    }
    means
}

/// `(high + low) / count`, or a NaN if that is too near a tie to tell. Nothing branches, so that many are worked out at once.
#[inline(always)]
fn divide_in_doubles([high, low]: [f64; 2], count: u64) -> f64 {
    const DOUBT: f64 = 1e-12;
    const HALF: u32 = 26;
    /// An integer below this is the low bits of their sum.
    const WHOLE: f64 = (1u64 << 52) as f64;
    let upper_half = |value: f64| f64::from_bits(value.to_bits() & u64::MAX << HALF);
    let (high, low) = two_sum(high, low);
    let is_usual = (high == 0.0) | (1e-200 <= high.abs()) & (high.abs() < 1e200);
    let (is_usual, count) =
        (is_usual & (count >> HALF == 0), f64::from_bits(WHOLE.to_bits() | count) - WHOLE);
    let quotient = high / count;
    // Each half of the quotient has an exact product with the count, so this is exactly what is left of `high`.
    let upper = upper_half(quotient);
    let (left, lost) = two_sum(high - upper * count - (quotient - upper) * count, low);
    let correction = left / count;
    let [less, more] = [1.0 - DOUBT, 1.0 + DOUBT].map(|it| quotient + correction * it);
    // Means of a few readings are often ties. The correction is then short and exact, so that adding it rounds rightly.
    let is_exact = (lost == 0.0) & (upper_half(correction) * count == left);
    let mean = if is_exact { quotient + upper_half(correction) } else { less };
    if is_usual & (is_exact | (less == more)) { mean + 0.0 } else { f64::NAN }
}

/// The same in any case, without allocating.
fn divide_pair(high: Number, low: Number, count: u64) -> f64 {
    const ROOM: i32 = 73;
    let exponent = high.exponent - ROOM;
    let low_integer =
        i128::from(low.magnitude) * if low.negative == high.negative { 1 } else { -1 };
    // A shift to the right rounds down whatever the sign, so what it drops is a small excess.
    let (aligned, dropped) = match low.exponent - exponent {
        left @ 0.. => (low_integer << left, false),
        right => {
            let right = (-right).min(64);
            (low_integer >> right, low_integer & ((1 << right) - 1) != 0)
        }
    };
    let total = ((i128::from(high.magnitude) << ROOM) + aligned) as u128;
    let quotient = total / u128::from(count);
    let inexact = dropped || quotient * u128::from(count) != total;
    let magnitude = round(quotient, inexact, exponent.into());
    if high.negative { -magnitude } else { magnitude }
}

/// The double nearest to `total / count`, for the mean of integers. The count is not zero.
pub fn quotient(total: i128, count: u64) -> f64 {
    const EXACT: u64 = 1 << 53;
    if total.unsigned_abs() <= EXACT.into() && count <= EXACT {
        total as f64 / count as f64
    } else {
        Dyadic::whole(total).over(&Dyadic::whole(count))
    }
}
