//! Doubles in four bytes and a bit.
//!
//! A reading is nearly always a short decimal, or a float that was widened. Either fits 32 bits, and
//! a bit says which it is. That is smaller than LZ4 makes them, and several times as quick. A value
//! that is neither is listed whole, so nothing depends on the guess.
//!
//! ```text
//! decimals | a word for each value | a bit for each value | (position, value) of the others ...
//! ```

use multiversion::multiversion;

/// The decimals that are tried.
pub(super) const POWERS: [f64; 7] = [1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6];
/// The values whose bits make a word.
const BLOCK: usize = 64;
/// The values that choose among them.
const SAMPLE: usize = 128;
/// Beyond one in so many, the values that are listed whole outweigh the saving.
const WHOLE_SHARE: usize = 4;

/// The value as a decimal, and whether that is exact.
#[inline(always)]
fn as_decimal(value: f64, power: f64) -> (u32, bool) {
    // Adding 1.5 * 2^52 rounds a double to an integer, and leaves that in its low bits.
    let word = (value * power + 6_755_399_441_055_744.0).to_bits() as u32;
    (word, widen(word, true, power).to_bits() == value.to_bits())
}

/// What a conversion does to a NaN depends on the machine, and no NaN is equal to itself.
#[inline(always)]
pub(super) fn is_float(value: f64) -> bool {
    f64::from(value as f32) == value
}

/// Whether these are all the bits of doubles that were floats once.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
pub(super) fn are_floats(doubles: &[u64]) -> bool {
    doubles.iter().fold(true, |all, &bits| all & is_float(f64::from_bits(bits)))
}

#[inline(always)]
fn widen(word: u32, is_decimal: bool, power: f64) -> f64 {
    let (decimal, float) = (f64::from(word as i32) / power, f64::from(f32::from_bits(word)));
    std::hint::select_unpredictable(is_decimal, decimal, float)
}

/// The narrow form of `values`, unless too many have none.
pub(super) fn put(values: &[f64]) -> Option<Vec<u8>> {
    let sample = || values.iter().step_by((values.len() / SAMPLE) | 1).filter(|&&it| !is_float(it));
    let misfits = |at: usize| sample().filter(|&&it| !as_decimal(it, POWERS[at]).1).count();
    // The sample may have missed the longest decimals or the largest, so leave room for both.
    let misfits: [usize; POWERS.len()] = std::array::from_fn(misfits);
    let is_best = |count: &usize| Some(count) == misfits.iter().min();
    let (fewest, most) = (misfits.iter().position(is_best)?, misfits.iter().rposition(is_best)?);
    let decimals = fewest.midpoint(most);
    put_with(values, if is_best(&misfits[decimals]) { decimals } else { fewest })
}

#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn put_with(values: &[f64], decimals: usize) -> Option<Vec<u8>> {
    let (power, len) = (POWERS[decimals], values.len());
    let mut out = vec![0; 1 + 4 * len + len.div_ceil(8)];
    out[0] = decimals as u8;
    let (words, kinds) = out[1..].split_at_mut(4 * len);
    let mut whole = Vec::new();
    let blocks = values.chunks(BLOCK).zip(words.chunks_mut(4 * BLOCK)).zip(kinds.chunks_mut(8));
    for (first, ((values, words), kinds)) in (0u32..).step_by(BLOCK).zip(blocks) {
        let (mut all_fit, mut are_decimals) = (true, 0u64);
        for (at, (&value, word)) in values.iter().zip(words.as_chunks_mut().0).enumerate() {
            let ((decimal, is_decimal), float) = (as_decimal(value, power), value as f32);
            *word =
                std::hint::select_unpredictable(is_decimal, decimal, float.to_bits()).to_le_bytes();
            are_decimals |= u64::from(is_decimal) << at;
            all_fit &= is_decimal | is_float(value);
        }
        kinds.iter_mut().zip(are_decimals.to_le_bytes()).for_each(|(kinds, own)| *kinds = own);
        if !all_fit {
            for (at, &value) in (first..).zip(values) {
                if !as_decimal(value, power).1 && !is_float(value) {
                    whole.push((at, value));
                }
            }
            (whole.len() <= len / WHOLE_SHARE).then_some(())?;
        }
    }
    for (at, value) in whole {
        out.extend(at.to_le_bytes());
        out.extend(value.to_le_bytes());
    }
    Some(out)
}

/// The `len` values that `bytes` were made from.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
pub(super) fn take(bytes: &[u8], len: usize) -> Option<Vec<f64>> {
    let (&decimals, bytes) = bytes.split_first()?;
    let power = *POWERS.get(usize::from(decimals))?;
    let (words, bytes) = bytes.split_at_checked(4 * len)?;
    let (kinds, whole) = bytes.split_at_checked(len.div_ceil(8))?;

    let mut values = Vec::with_capacity(len);
    for (words, kinds) in words.chunks(4 * BLOCK).zip(kinds.chunks(8)) {
        let kinds = kinds.iter().rev().fold(0, |all, &some| all << 8 | u64::from(some));
        let mut block = [0.0; BLOCK];
        for (at, (value, &word)) in block.iter_mut().zip(words.as_chunks().0).enumerate() {
            *value = widen(u32::from_le_bytes(word), kinds >> at & 1 == 1, power);
        }
        values.extend_from_slice(&block[..words.len() / 4]);
    }
    for listed in whole.chunks(12) {
        let (at, value) = listed.split_first_chunk()?;
        *values.get_mut(u32::from_le_bytes(*at) as usize)? =
            f64::from_le_bytes(value.try_into().ok()?);
    }
    Some(values)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn readings() -> impl Strategy<Value = f64> {
        let decimal = (-9_999_999..9_999_999, 0..3usize);
        let decimal = decimal.prop_map(|(digits, decimals)| f64::from(digits) / POWERS[decimals]);
        prop_oneof![decimal, (-1e9f32..1e9).prop_map(f64::from)]
    }

    proptest! {
        #[test]
        fn decimals_and_floats_take_four_bytes_and_a_bit(
            values in prop::collection::vec(readings(), 0..99),
        ) {
            let len = values.len();
            prop_assert_eq!(put(&values).unwrap().len(), 1 + 4 * len + len.div_ceil(8));
        }

        #[test]
        fn every_value_comes_back_bit_for_bit(
            values in prop::collection::vec(prop_oneof![
                20 => readings(),
                1 => any::<u64>().prop_map(f64::from_bits),
                1 => any::<u64>().prop_map(|bits| f64::from_bits(bits | 0x7ff << 52)),
                1 => prop::sample::select(vec![-0.0, f64::INFINITY, f64::NAN, 3e9 + 0.1]),
            ], 0..400),
        ) {
            let bits = |values: &[f64]| values.iter().map(|it| it.to_bits()).collect::<Vec<_>>();
            if let Some(bytes) = put(&values) {
                prop_assert_eq!(bits(&take(&bytes, values.len()).unwrap()), bits(&values));
                prop_assert!(take(&bytes[..bytes.len() - 1], values.len()).is_none());
            }
        }
    }

    #[test]
    fn doubles_of_full_precision_are_left_as_they_are() {
        let values: Vec<f64> = (1..100).map(|at| f64::from(at).ln()).collect();
        assert_eq!(put(&values), None);
    }
}
