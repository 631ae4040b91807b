//! Arithmetic on the doubles that stand for `numeric`s, such as the results of `extract`.
//!
//! No double is 0.1, so in doubles 1772323200.3 / 0.1 falls just short of a whole number, and its `floor` is one too low.
//! An operand that has few decimal places is therefore read as that decimal, and the exact result is rounded once.

use trefoil_exact::quotient;

/// The decimal places that are tried, with their powers of ten.
const PLACES: [(i32, f64); 4] = [(0, 1.0), (3, 1e3), (6, 1e6), (9, 1e9)];
/// Every integer below this is a double.
const EXACT: f64 = (1u64 << f64::MANTISSA_DIGITS) as f64;

/// The number `digits / 10^places`.
#[derive(Clone, Copy)]
pub struct Decimal {
    digits: i64,
    places: i32,
}

impl Decimal {
    /// The decimal of up to nine places whose nearest double this is, if there is one of up to 53 bits.
    #[inline]
    pub fn of(value: f64) -> Option<Self> {
        let whole = value as i64;
        let fraction = value - whole as f64;
        let fitting = PLACES.into_iter().take_while(|(_, power)| value.abs() * power < EXACT);
        let mut all = fitting.map(|(places, power)| {
            let rest = (fraction * power + 0.5_f64.copysign(fraction)) as i64;
            (Self { digits: whole * power as i64 + rest, places }, power)
        });
        all.find(|(it, power)| it.digits as f64 / power == value).map(|it| it.0)
    }

    /// The same number without trailing zeros, whose products fit a double more often.
    pub fn trimmed(mut self) -> Self {
        while self.digits != 0 && self.digits % 10 == 0 {
            (self.digits, self.places) = (self.digits / 10, self.places - 1);
        }
        self
    }

    /// The double nearest to `self operator other`, unless that takes integers of over 128 bits.
    #[inline]
    pub fn apply(self, operator: char, other: Self) -> Option<f64> {
        let power = |exponent: i32| 10_i128.checked_pow(exponent.max(0) as u32);
        let scaled = |digits: i128, exponent: i32| digits.checked_mul(power(exponent)?);
        let (left, right) = (i128::from(self.digits), i128::from(other.digits));
        let (digits, places, divisor) = match operator {
            '*' => (left * right, self.places + other.places, 1),
            '/' => (left * right.signum(), self.places - other.places, right.abs()),
            _ => {
                let places = self.places.max(other.places);
                let left = scaled(left, places - self.places)?;
                let right = scaled(right, places - other.places)?;
                let digits = match operator {
                    '+' => left.checked_add(right),
                    '-' => left.checked_sub(right),
                    _ => left.checked_rem(right),
                };
                (digits?, places, 1)
            }
        };
        let divisor = u64::try_from(scaled(divisor, places)?).ok().filter(|&it| it != 0)?;
        Some(quotient(scaled(digits, -places)?, divisor))
    }
}

/// Whether a double has no fraction.
#[inline]
pub fn is_whole(value: f64) -> bool {
    value as i64 as f64 == value
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn apply(left: &str, operator: char, right: &str) -> f64 {
        let [left, right] = [left, right].map(|it| Decimal::of(it.parse().unwrap()).unwrap());
        left.apply(operator, right.trimmed()).unwrap()
    }

    #[test]
    fn results_are_those_of_the_decimals() {
        for (left, operator, right, result) in [
            ("1772323200.3", '/', "0.1", "17723232003"),
            ("-0.3", '/', "-0.1", "3"),
            ("17723232003", '*', "0.1", "1772323200.3"),
            ("1772323200.000003", '*', "7", "12406262400.000021"),
            ("1772323200.3", '-', "1772323200.1", "0.2"),
            ("0.1", '+', "0.2", "0.3"),
            ("1772323200.3", '%', "0.1", "0"),
            ("-7.5", '%', "2", "-1.5"),
        ] {
            assert_eq!(apply(left, operator, right), result.parse::<f64>().unwrap());
        }
        assert!(
            [1.0 / 3.0, f64::NAN, f64::INFINITY, 1e300]
                .map(Decimal::of)
                .iter()
                .all(Option::is_none)
        );
    }

    #[test]
    fn every_microsecond_until_2112_falls_in_its_bucket() {
        let mut rng = StdRng::seed_from_u64(0);
        for width in [1_000_i64, 20_000, 100_000, 200_000, 250_000, 300_000, 1_500_000] {
            for _ in 0..2000 {
                let time = rng.random_range(1..1 << 52) / width * width + rng.random_range(-1..=1);
                let seconds = |it: i64| format!("{}.{:06}", it / 1_000_000, it % 1_000_000);
                let bucket = apply(&seconds(time), '/', &seconds(width)).floor();
                assert_eq!(bucket, (time / width) as f64, "{time} in buckets of {width}");
            }
        }
    }
}
