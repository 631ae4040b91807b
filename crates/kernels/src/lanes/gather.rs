//! Listing the values of parts of some rows, one part after another.

use super::simd::Simd;
use super::{Digits, LANES, Portions, Row};

kernel!(
    /// Lists the doubles of each of some sets of lanes in each band, and replaces the second of `out` by where each of
    /// those ends. The first has room for a row more than that.
    pub fn gather(rows: &[Row], portions: Portions, sets: &[u16], out: (&mut [f64], &mut Vec<u32>)) = gather
);

#[inline(always)]
fn gather<S: Simd>(
    simd: S,
    rows: &[Row],
    portions: Portions,
    sets: &[u16],
    (values, ends): (&mut [f64], &mut Vec<u32>),
) {
    let mut len = 0;
    ends.clear();
    for band in portions.bands {
        for &set in sets {
            if set.is_power_of_two() {
                let lane = set.trailing_zeros() as usize % LANES;
                for (row, mask) in band.of(rows, portions.masks) {
                    values[len] = f64::from_bits(row.0[lane]);
                    len += usize::from(mask & set != 0);
                }
            } else {
                for (row, mask) in band.of(rows, portions.masks) {
                    let out = values[len..len + LANES].first_chunk_mut().expect("it is that long");
                    simd.compress(mask & set, simd.load(row), out);
                    len += (mask & set).count_ones() as usize;
                }
            }
            ends.push(len as u32);
        }
    }
}

kernel!(
    /// The same for the codes that digits have as [`Decimals`](trefoil_exact::Decimals).
    pub fn gather_codes(digits: Digits, portions: Portions, sets: &[u16], out: (&mut [i32], &mut Vec<u32>)) = gather_codes
);

#[inline(always)]
fn gather_codes<S: Simd>(
    simd: S,
    Digits { rows, scale, .. }: Digits,
    portions: Portions,
    sets: &[u16],
    (codes, ends): (&mut [i32], &mut Vec<u32>),
) {
    // A float holds a decimal as it is just if a power of five divides its digits. Their product with that power's inverse
    // is then the quotient, and is otherwise greater than any quotient.
    const INVERSE_OF_FIVE: i32 = 0xcccc_cccd_u32 as i32;
    let own_inverse = INVERSE_OF_FIVE.wrapping_pow(scale.places.into());
    let own_greatest = i32::MAX / 5i32.pow(scale.places.into());
    let (inverse, greatest) = (simd.splat32(own_inverse), simd.splat32(own_greatest));
    let (rounded, mut len) = (simd.keep32(scale.rounded, simd.splat32(1)), 0);
    ends.clear();
    for band in portions.bands {
        for &set in sets {
            if set.is_power_of_two() {
                let (lane, is_rounded) =
                    (set.trailing_zeros() as usize % LANES, scale.rounded & set != 0);
                for (row, mask) in band.of(rows, portions.masks) {
                    let size = row.0[lane].wrapping_mul(own_inverse).unsigned_abs();
                    codes[len] =
                        row.0[lane] << 1 | i32::from(is_rounded & (size > own_greatest as u32));
                    len += usize::from(mask & set != 0);
                }
                ends.push(len as u32);
                continue;
            }
            for (row, mask) in band.of(rows, portions.masks) {
                let digits = simd.load32(&row.0);
                let mut own = simd.plus32(digits, digits);
                if scale.rounded != 0 {
                    let product = simd.times32(digits, inverse);
                    let size = simd.max32(product, simd.minus32(simd.splat32(0), product));
                    let changes = simd.right32(simd.minus32(greatest, size), simd.splat32(31));
                    own = simd.or32(own, simd.and32(changes, rounded));
                }
                let out = codes[len..len + LANES].first_chunk_mut().expect("it is that long");
                simd.compress32(mask & set, own, out);
                len += (mask & set).count_ones() as usize;
            }
            ends.push(len as u32);
        }
    }
}
