//! One order for doubles: minus infinity, the numbers, infinity, and then every NaN.

use multiversion::multiversion;

/// How many bit patterns are NaNs with the sign bit set.
const NEGATIVE_NANS: i64 = (1 << 52) - 1;

/// The one value that stands for all those equal to `value`: 0 for -0, and one NaN for every NaN.
#[inline]
pub fn canonical(value: f64) -> f64 {
    if value.is_nan() { f64::NAN } else { value + 0.0 }
}

/// An integer that sorts as `value` does, and that no other bit pattern shares.
///
/// So -0 comes just before 0, and NaNs come last, in the order of their bits.
#[inline]
pub fn rank(value: f64) -> i64 {
    // IEEE's total order starts with the negative NaNs. Rotating it carries them to the end.
    flip_negative(value.to_bits() as i64).wrapping_sub(NEGATIVE_NANS)
}

/// The double that has this [`rank`].
#[inline]
pub fn unrank(rank: i64) -> f64 {
    f64::from_bits(flip_negative(rank.wrapping_add(NEGATIVE_NANS)) as u64)
}

/// The least [`rank`] among the values, or `i64::MAX` if there are none.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
pub fn least_rank(values: &[f64]) -> i64 {
    values.iter().fold(i64::MAX, |least, &value| least.min(rank(value)))
}

/// The greatest [`rank`] among the values, or `i64::MIN` if there are none.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
pub fn greatest_rank(values: &[f64]) -> i64 {
    values.iter().fold(i64::MIN, |greatest, &value| greatest.max(rank(value)))
}

/// Converts between sign-and-magnitude order and two's complement order, in either direction.
#[inline]
fn flip_negative(bits: i64) -> i64 {
    bits ^ ((bits >> 63) & i64::MAX)
}

/// The point that lies `fraction` of the way from `from` to `to`, for a fraction in [0, 1).
pub fn interpolate(from: f64, to: f64, fraction: f64) -> f64 {
    let span = to - from;
    canonical(if fraction == 0.0 || from == to {
        from
    } else if span.is_finite() {
        from + span * fraction
    } else {
        from * (1.0 - fraction) + to * fraction
    })
}
