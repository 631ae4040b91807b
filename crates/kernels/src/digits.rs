//! The decimal digits of doubles, without a search for the shortest text.
//!
//! Most readings are *short decimals*: at most eight digits before the point, and six after it. No other decimal of so
//! few digits gives the same double, so those digits are its shortest text.

use multiversion::multiversion;

/// Stands for the digits of a double that is no short decimal, or is so small that it is written with an exponent.
pub const NOT_SHORT: u64 = u64::MAX;

/// Adding this leaves the nearest integer in a double's low bits.
const ROUNDER: f64 = (1_u64 << 52) as f64;

/// Gives each value's eight digits before the point, or [`NOT_SHORT`], and its eight after it. A word has a digit in
/// each byte, and the first in the lowest. Signs are ignored.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
pub fn of_short_decimals(values: &[f64], wholes: &mut [u64], fractions: &mut [u64]) {
    for ((whole, fraction), &value) in wholes.iter_mut().zip(fractions).zip(values) {
        (*whole, *fraction) = of_one(value);
    }
}

#[inline(always)]
fn of_one(value: f64) -> (u64, u64) {
    let millionths = value.abs() * 1e6 + ROUNDER - ROUNDER;
    let is_in_range = (100.0..1e14).contains(&millionths) | (millionths == 0.0);
    let is_short = is_in_range & (millionths / 1e6 == value.abs());
    // The product is at least 5e-7 from a half, and its error is under 1e-7.
    let whole = (millionths - 499_999.5) * 1e-6 + 1.5 * ROUNDER;
    let fraction = (millionths - (whole - 1.5 * ROUNDER) * 1e6) * 100.0 + ROUNDER;
    let [whole, fraction] = [whole.to_bits() as u32, fraction.to_bits() as u32];
    (eight_digits(whole) | if is_short { 0 } else { NOT_SHORT }, eight_digits(fraction))
}

/// Two halves, then four pairs, then eight digits. A larger number gives nonsense.
#[inline(always)]
fn eight_digits(number: u32) -> u64 {
    let rest = |all: u64, high: u64, base: u64| all.wrapping_sub(high.wrapping_mul(base));
    let first = (u64::from(number) * 109_951_163) >> 40;
    let halves = first | rest(number.into(), first, 10_000) << 32;
    let hundreds = (halves.wrapping_mul(10_486) >> 20) & 0x7f_0000_007f;
    let pairs = hundreds | rest(halves, hundreds, 100) << 16;
    let tens = (pairs.wrapping_mul(103) >> 10) & 0x000f_000f_000f_000f;
    tens | rest(pairs, tens, 10) << 8
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn digits_are_those_of_the_shortest_text_if_that_is_short() {
        let mut rng = StdRng::seed_from_u64(1);
        let mut values = vec![0.0, -0.0, f64::NAN, f64::INFINITY, f64::MAX, 5e-324, 1e-4, 9.9e-5];
        values.extend([1e8, 99_999_999.999_999, 99_999_999.0, 0.999_999, 1.0]);
        for _ in 0..100_000 {
            let digits = rng.random::<i64>() >> rng.random_range(14..64);
            let value = digits as f64 / [1e0, 1e1, 1e2, 1e4, 1e6, 1e7].choose(&mut rng).unwrap();
            let last_below = (value.trunc() * 1e6 - 1.0) / 1e6;
            values.extend([value, value.next_up(), last_below]);
        }
        let (mut wholes, mut fractions) = (vec![0; values.len()], vec![0; values.len()]);
        of_short_decimals(&values, &mut wholes, &mut fractions);
        for (at, &value) in values.iter().enumerate() {
            let text = value.abs().to_string();
            let (whole, fraction) = text.split_once('.').unwrap_or((&text, ""));
            let is_short =
                fraction.len() <= 6 && (value == 0.0 || (1e-4..1e8).contains(&value.abs()));
            let expected = is_short.then(|| format!("{whole:0>8}{fraction:0<8}").into_bytes());
            for (whole, fraction) in [(wholes[at], fractions[at]), of_one(value)] {
                let digits = [whole, fraction].into_iter().flat_map(u64::to_le_bytes);
                let found = (whole != NOT_SHORT).then(|| digits.map(|it| it + b'0').collect());
                assert_eq!(found, expected, "{value}");
            }
        }
    }
}
