//! Exact aggregates of one group, in arithmetic that has nothing in common with the engine's.
//!
//! The engine must sum any doubles. The checker need only sum the fleet's, which are all multiples
//! of 2^-64 and below 2^20, so one 128-bit integer holds the sum of trillions of them exactly.

use std::collections::BTreeSet;

use crate::clock::Micros;
use crate::traffic::Measure;

const FRACTION_BITS: i32 = 64;

#[derive(Clone, Debug, PartialEq)]
pub struct Tally {
    pub count: u64,
    /// In units of 2^-64.
    sum: i128,
    min: f64,
    max: f64,
    last: (Micros, f64),
    /// Filled only for a query that counts them.
    pub turbines: BTreeSet<usize>,
}

impl Default for Tally {
    fn default() -> Self {
        let (min, max) = (f64::INFINITY, f64::NEG_INFINITY);
        Self { count: 0, sum: 0, min, max, last: (Micros::MIN, 0.0), turbines: BTreeSet::new() }
    }
}

impl Tally {
    pub fn add(&mut self, time: Micros, value: f64) {
        self.absorb(1, fixed(value), value, value, (time, value));
    }

    pub fn merge(&mut self, other: &Self) {
        self.absorb(other.count, other.sum, other.min, other.max, other.last);
        self.turbines.extend(&other.turbines);
    }

    fn absorb(&mut self, count: u64, sum: i128, min: f64, max: f64, last: (Micros, f64)) {
        self.count += count;
        self.sum += sum;
        self.min = self.min.min(min);
        self.max = self.max.max(max);
        if last.0 > self.last.0 {
            self.last = last;
        }
    }

    /// The integer, or the bits of the float, that the cluster must return. The group has rows.
    pub fn cell(&self, measure: Measure) -> u64 {
        match measure {
            Measure::Count => self.count,
            Measure::DistinctTurbines => self.turbines.len() as u64,
            Measure::Sum => quotient(self.sum, 1).to_bits(),
            Measure::Avg => quotient(self.sum, self.count).to_bits(),
            Measure::Min => self.min.to_bits(),
            Measure::Max => self.max.to_bits(),
            Measure::Last => self.last.1.to_bits(),
        }
    }
}

/// The value in units of 2^-64.
fn fixed(value: f64) -> i128 {
    if value == 0.0 {
        return 0;
    }
    let bits = value.to_bits();
    let mantissa = i128::from(bits & ((1 << 52) - 1) | 1 << 52);
    let shift = ((bits >> 52) & 0x7ff) as i32 - 1075 + FRACTION_BITS;
    assert!((0..32).contains(&shift), "the fleet sent {value}, which cannot be summed exactly");
    (if value < 0.0 { -mantissa } else { mantissa }) << shift
}

/// `sum / count`, rounded once to the nearest double, ties to even.
pub fn quotient(sum: i128, count: u64) -> f64 {
    if sum == 0 {
        return 0.0;
    }
    // With the dividend filling 128 bits the quotient has at least 64, well over a double's 53. So
    // its lowest bit can stand for the remainder, and the conversion's one rounding is the right one.
    let shift = sum.unsigned_abs().leading_zeros();
    let (dividend, divisor) = (sum.unsigned_abs() << shift, u128::from(count));
    let sticky = (dividend / divisor) | u128::from(dividend % divisor != 0);
    let scale = f64::from_bits(((1023 - FRACTION_BITS - shift as i32) as u64) << 52);
    sticky as f64 * scale * sum.signum() as f64
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::chance::Chance;

    fn measure(values: &[f64], measure: Measure) -> f64 {
        let mut tally = Tally::default();
        values.iter().for_each(|&value| tally.add(0, value));
        f64::from_bits(tally.cell(measure))
    }

    #[test]
    fn a_sum_is_rounded_once() {
        assert_eq!(measure(&[0.1; 10], Measure::Sum), 1.0);
        assert_eq!(measure(&[99_999.9, 0.01, -99_999.9], Measure::Sum), 0.01);
        assert_eq!(measure(&[0.3, -0.3], Measure::Sum).to_bits(), 0);
    }

    #[test]
    fn an_average_is_rounded_once() {
        // Rounding the sum first gives 0.10000000000000002.
        assert_eq!(measure(&[0.1; 3], Measure::Avg), 0.1);
        assert_eq!(measure(&[-0.1; 3], Measure::Avg), -0.1);
        // Halfway between two doubles, it takes the even one.
        let above = |steps| f64::from_bits(1f64.to_bits() + steps);
        assert_eq!(measure(&[above(0), above(1)], Measure::Avg), above(0));
        assert_eq!(measure(&[above(1), above(2)], Measure::Avg), above(2));
    }

    #[test]
    fn a_quotient_is_the_processors_wherever_that_is_given_exact_operands() {
        let mut dice = Chance::new(1).dice();
        for _ in 0..100_000 {
            let (sum, count) =
                (dice.within(-9_000_000..9_000_000) as f64 / 100.0, dice.within(1..1 << 40));
            assert_eq!(quotient(fixed(sum), count as u64), sum / count as f64);
        }
    }
}
