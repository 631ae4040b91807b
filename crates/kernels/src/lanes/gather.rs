//! Listing the values of parts of some rows, one part after another.

use super::simd::Simd;
use super::{LANES, Portions, Row};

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
