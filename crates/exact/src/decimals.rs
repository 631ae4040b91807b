//! How often each of some short decimals occurs.
//!
//! Most readings are decimals with few places, perhaps rounded to a float on their way. Each then has a
//! small integer as its *code*, so they are counted in an array, with no hashing or sorting, and take two or
//! three bytes each in a state.

use std::cell::RefCell;

use multiversion::multiversion;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::tally::tally_roughly;

const POWERS: [f64; 5] = [1e0, 1e1, 1e2, 1e3, 1e4];
/// Adding 1.5 * 2^52 rounds a double to an integer, and leaves that in its low bits.
const ROUNDER: f64 = 6_755_399_441_055_744.0;
const MAX_WHOLE: f64 = 5e8;
/// Codes are counted in an array if they span no more than this, in all and for each.
const MAX_SPAN: usize = 1 << 17;
const MAX_SPARSENESS: usize = 64;
/// The same for an array of bits.
const MAX_SET_SPAN: usize = 1 << 24;
const MAX_SET_SPARSENESS: usize = 512;
/// That array is searched so many counts at a time.
const STRIDE: usize = 64;
/// Codes that are further apart are sorted by their digits, unless they are so few.
const FEW: usize = 48;

/// Some decimals, each with its count.
#[derive(Clone, Debug, Default)]
pub struct Decimals {
    places: u8,
    /// The sum of the counts.
    total: u32,
    /// Twice a decimal's digits, plus one if it was changed by rounding to a float; and its count. The first so
    /// many are in order, and differ.
    codes: Vec<(i32, u32)>,
    tidy: usize,
}

thread_local! {
    static CODES: RefCell<Vec<i32>> = const { RefCell::new(Vec::new()) };
    /// All zeros, between calls.
    static COUNTS: RefCell<Vec<u32>> = const { RefCell::new(Vec::new()) };
}

impl Decimals {
    /// The most places that a short decimal has.
    pub const MAX_PLACES: u8 = POWERS.len() as u8 - 1;

    /// Counts some values, unless there are none or one is no short decimal. Nor is -0.
    pub fn of(values: &[f64]) -> Option<Self> {
        let (total, mut places, mut telling) =
            (values.len().try_into().ok()?, 0, &values[..values.len().min(8)]);
        values.first()?;
        CODES.with_borrow_mut(|codes| {
            codes.resize(codes.len().max(values.len()), 0);
            let ends = loop {
                let fit = |places: &usize| telling.iter().all(|&it| code_of(it, POWERS[*places]).1);
                places = (places..POWERS.len()).find(fit)?;
                if let Some(ends) = to_codes(values, POWERS[places], codes) {
                    break ends;
                }
                telling = std::slice::from_ref(
                    values.iter().find(|&&it| !code_of(it, POWERS[places]).1)?,
                );
            };
            let mut all = Self::count((places as u8, total), &codes[..values.len()], ends);
            all.tidy();
            Some(all)
        })
    }

    /// The same for the codes of decimals that have so many places. A code is twice the digits, plus one if rounding to a
    /// float has changed the decimal. They may not be [tidy](Self::tidy).
    pub fn of_codes(places: u8, codes: &[i32]) -> Option<Self> {
        (places <= Self::MAX_PLACES && !codes.is_empty()).then_some(())?;
        Some(Self::count((places, codes.len().try_into().ok()?), codes, ends_of(codes)))
    }

    fn count((places, total): (u8, u32), codes: &[i32], ends: [i32; 2]) -> Self {
        if let Some(codes) = count_densely(codes.iter().map(|&code| (code, 1)), ends) {
            return Self { places, total, tidy: codes.len(), codes };
        }
        // Their taker may have no need of an order, or may sort several batches at once.
        let mut codes = tally_roughly(codes);
        codes.shrink_to(2 * codes.len());
        Self { places, total, tidy: 0, codes }
    }

    /// How many it lists. Unless it is tidy, some may be the same.
    #[inline]
    pub(crate) fn len(&self) -> usize {
        self.codes.len()
    }

    /// How many of those may be.
    #[inline]
    pub(crate) fn untidy(&self) -> usize {
        self.codes.len() - self.tidy
    }

    /// Each with its count, nearly in order.
    #[inline]
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (f64, u32)> {
        let power = POWERS[usize::from(self.places)];
        self.codes.iter().map(move |&(code, count)| (value_of(code, power), count))
    }

    /// The first halves of what [`iter`](Self::iter) gives, worked out in vectors.
    pub(crate) fn values(&self) -> Vec<f64> {
        to_values(&self.codes, POWERS[usize::from(self.places)])
    }

    /// The second halves.
    #[inline]
    pub(crate) fn counts(&self) -> impl Iterator<Item = u32> {
        self.codes.iter().map(|it| it.1)
    }

    /// Takes in others and says so, unless its codes or counts would grow too large.
    pub(crate) fn merge(&mut self, other: &Self) -> bool {
        let places = self.places.max(other.places);
        let recoded = |of: &Self| {
            let power = POWERS[usize::from(places - of.places)];
            let recode = |&(code, count): &(i32, u32)| {
                let whole = f64::from(code >> 1) * power;
                (whole.abs() < MAX_WHOLE).then_some(((whole as i32) << 1 | code & 1, count))
            };
            of.codes.iter().map(recode).collect::<Option<Vec<_>>>()
        };
        let mut merge = || {
            let total = self.total.checked_add(other.total)?;
            if self.places < places {
                self.codes = recoded(self)?;
            }
            match other.places < places {
                true => self.codes.extend(recoded(other)?),
                false => self.codes.extend_from_slice(&other.codes),
            }
            (self.places, self.total) = (places, total);
            Some(())
        };
        merge().is_some()
    }

    /// Puts all in order, and lists each once.
    pub fn tidy(&mut self) {
        if self.untidy() == 0 {
            return;
        }
        let (old, new) = self.codes.split_at(self.tidy);
        if new.is_sorted_by(|a, b| a.0 < b.0) {
            self.codes = united(old, new);
            self.tidy = self.codes.len();
            return;
        }
        let ends = |[least, most]: [i32; 2], it: &(i32, u32)| [least.min(it.0), most.max(it.0)];
        let ends = self.codes.iter().fold([i32::MAX, i32::MIN], ends);
        if let Some(codes) = count_densely(self.codes.iter().copied(), ends) {
            self.codes = codes;
        } else {
            sort(&mut self.codes, ends);
            add_up_equals(&mut self.codes);
        }
        self.tidy = self.codes.len();
    }

    /// The same, and counts each as one.
    pub(crate) fn tidy_as_set(&mut self) {
        let ends = |[least, most]: [i32; 2], it: &(i32, u32)| [least.min(it.0), most.max(it.0)];
        let [least, most] = self.codes.iter().fold([i32::MAX, i32::MIN], ends);
        let span = most.abs_diff(least) as usize + 1;
        if self.untidy() > 0 && span <= MAX_SET_SPAN.min(MAX_SET_SPARSENESS * self.len()) {
            let mut words = vec![0u64; span.div_ceil(64)];
            for at in self.codes.drain(..).map(|it| it.0.abs_diff(least) as usize) {
                words[at / 64] |= 1 << (at % 64);
            }
            for (mut word, first) in words.into_iter().zip((0..).step_by(64)) {
                self.codes.extend((0..word.count_ones()).map(move |_| {
                    let at = first + word.trailing_zeros();
                    word &= word - 1;
                    (least.wrapping_add_unsigned(at), 1)
                }));
            }
            self.tidy = self.len();
        }
        self.tidy();
        self.codes.iter_mut().for_each(|it| it.1 = 1);
        self.codes.shrink_to(2 * self.tidy);
        self.total = self.tidy as u32;
    }

    /// Whether it is sure that no two of its codes, which are tidy, stand for one double. Two decimals may round to one float.
    pub(crate) fn are_different(&self) -> bool {
        let mut codes = vec![0; self.len()];
        to_codes(&self.values(), POWERS[usize::from(self.places)], &mut codes).is_some()
            && codes.iter().eq(self.codes.iter().map(|it| &it.0))
    }

    /// Takes out up to `count` of those that pass a test, and says how many more there should have been.
    pub(crate) fn take_out(&mut self, mut count: u64, is_it: impl Fn(f64) -> bool) -> u64 {
        let power = POWERS[usize::from(self.places)];
        self.tidy();
        self.codes.retain_mut(|(code, own)| {
            if count > 0 && is_it(value_of(*code, power)) {
                let gone = count.min((*own).into());
                (count, *own, self.total) =
                    (count - gone, *own - gone as u32, self.total - gone as u32);
            }
            *own > 0
        });
        self.tidy = self.codes.len();
        count
    }

    #[inline]
    pub(crate) fn heap_bytes(&self) -> usize {
        self.codes.capacity() * size_of::<(i32, u32)>()
    }
}

#[inline(always)]
fn value_of(code: i32, power: f64) -> f64 {
    let decimal = f64::from(code >> 1) / power;
    let [double, single] = [decimal, (decimal as f32).into()].map(f64::to_bits);
    f64::from_bits(std::hint::select_unpredictable(code & 1 == 0, double, single))
}

/// The only code that might stand for a value, and whether it does.
#[inline(always)]
fn code_of(value: f64, power: f64) -> (i32, bool) {
    let rounded = value * power + ROUNDER;
    let (whole, bits) = (rounded - ROUNDER, value.to_bits());
    let decimal = whole / power;
    let (is_double, is_single) =
        (decimal.to_bits() == bits, f64::from(decimal as f32).to_bits() == bits);
    let code = (rounded.to_bits() as i32) << 1 | i32::from(!is_double);
    (code, (is_double | is_single) & (whole.abs() < MAX_WHOLE))
}

/// Gives the least and the greatest code, if all the values have one.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn to_codes(values: &[f64], power: f64, codes: &mut [i32]) -> Option<[i32; 2]> {
    let (mut least, mut most, mut all_fit) = (i32::MAX, i32::MIN, true);
    for (own, &value) in codes.iter_mut().zip(values) {
        let (code, fits) = code_of(value, power);
        (*own, least, most, all_fit) = (code, least.min(code), most.max(code), all_fit & fits);
    }
    all_fit.then_some([least, most])
}

/// The least and the greatest.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn ends_of(codes: &[i32]) -> [i32; 2] {
    let (mut least, mut most) = (i32::MAX, i32::MIN);
    for &code in codes {
        (least, most) = (least.min(code), most.max(code));
    }
    [least, most]
}

#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn to_values(codes: &[(i32, u32)], power: f64) -> Vec<f64> {
    let mut values = vec![0.0; codes.len()];
    for (value, &(code, _)) in values.iter_mut().zip(codes) {
        *value = value_of(code, power);
    }
    values
}

/// A radix sort of codes that lie between two ends, whose digits are the longer the more codes there are.
fn sort(codes: &mut Vec<(i32, u32)>, [least, most]: [i32; 2]) {
    if codes.len() <= FEW {
        return codes.sort_unstable_by_key(|it| it.0);
    }
    let bits = most.abs_diff(least).max(1).ilog2() + 1;
    let each = bits.div_ceil(bits.div_ceil((codes.len().ilog2() + 2).min(11)));
    let (mut sorted, mut starts) = (vec![(0, 0); codes.len()], vec![0u32; 1 << each]);
    for shift in (0..bits).step_by(each as usize) {
        let digit = |code: i32| (code.wrapping_sub(least) as u32 >> shift) as usize % (1 << each);
        starts.fill(0);
        codes.iter().for_each(|it| starts[digit(it.0)] += 1);
        starts.iter_mut().fold(0, |start, it| start + std::mem::replace(it, start));
        for &item in &*codes {
            let next = &mut starts[digit(item.0)];
            (sorted[*next as usize], *next) = (item, *next + 1);
        }
        std::mem::swap(codes, &mut sorted);
    }
}

/// Makes one of neighbours that have the same code.
fn add_up_equals(codes: &mut Vec<(i32, u32)>) {
    let (Some(mut open), mut len) = (codes.first().copied(), 0) else { return };
    for at in 1..codes.len() {
        let (code, count) = codes[at];
        codes[len] = open;
        len += usize::from(code != open.0);
        open = (code, count + u32::from(code == open.0) * open.1);
    }
    codes[len] = open;
    codes.truncate(len + 1);
}

/// The codes of two tidy lists.
fn united(a: &[(i32, u32)], b: &[(i32, u32)]) -> Vec<(i32, u32)> {
    let (mut all, mut in_a, mut in_b) = (Vec::with_capacity(a.len() + b.len()), 0, 0);
    while let (Some(a), Some(b)) = (a.get(in_a), b.get(in_b)) {
        // Which comes next is as good as random, so nothing branches on it.
        let (is_a, is_b) = (a.0 <= b.0, b.0 <= a.0);
        all.push((a.0.min(b.0), u32::from(is_a) * a.1 + u32::from(is_b) * b.1));
        (in_a, in_b) = (in_a + usize::from(is_a), in_b + usize::from(is_b));
    }
    all.extend_from_slice(&a[in_a..]);
    all.extend_from_slice(&b[in_b..]);
    all
}

/// Each of some codes once and in order, with the sum of its counts, unless their two `ends` are too far apart.
#[inline]
fn count_densely(
    all: impl ExactSizeIterator<Item = (i32, u32)>,
    [least, most]: [i32; 2],
) -> Option<Vec<(i32, u32)>> {
    let span = most.abs_diff(least) as usize + 1;
    if span == 1 {
        return Some(vec![(least, all.map(|it| it.1).sum())]);
    }
    (span <= MAX_SPAN.min(MAX_SPARSENESS * all.len())).then_some(())?;
    COUNTS.with_borrow_mut(|counts| {
        counts.resize(counts.len().max(span.next_multiple_of(STRIDE)), 0);
        let counts = &mut counts[..span.next_multiple_of(STRIDE)];
        for (code, count) in all {
            counts[code.wrapping_sub(least) as u32 as usize] += count;
        }
        Some(take_counted(counts.as_chunks_mut().0, least))
    })
}

/// Lists the counts that are not zero, which are of the codes from the `first` on, and leaves zeros.
#[multiversion(targets("x86_64+avx512f+avx512bw+bmi1+popcnt", "x86_64+avx2+bmi1+popcnt"))]
fn take_counted(counts: &mut [[u32; STRIDE]], first: i32) -> Vec<(i32, u32)> {
    let (mut len, mut code) = (0u32, first);
    for &count in counts.as_flattened() {
        len += u32::from(count != 0);
    }
    let mut all = vec![(0, 0); len as usize];
    let mut rest = &mut all[..];
    for some in counts {
        let mut found = 0u64;
        for (at, &count) in some.iter().enumerate() {
            found |= u64::from(count != 0) << at;
        }
        let own;
        (own, rest) = rest.split_at_mut(found.count_ones() as usize);
        for own in own {
            let at = found.trailing_zeros() as usize % STRIDE;
            (*own, found) = ((code + at as i32, some[at]), found & (found - 1));
        }
        (*some, code) = ([0; STRIDE], code.wrapping_add(STRIDE as i32));
    }
    all
}

/// As bytes: the places, the bits of a step, the bytes of a code, the first code, and then for each code the step
/// to it and its count.
impl Serialize for Decimals {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let first = self.codes.first().map_or(0, |it| it.0);
        let steps =
            self.codes.array_windows().fold(1, |any, [a, b]| any | b.0.wrapping_sub(a.0) as u32);
        let counts = self.codes.iter().fold(1, |any, it| any | it.1);
        let (step_bits, bits) = (steps.ilog2() + 1, steps.ilog2() + counts.ilog2() + 2);
        let (each, mut before) = (bits.div_ceil(8) as usize, first);
        let mut bytes = vec![0; HEAD_BYTES + each * self.codes.len() + 8];
        bytes[..3].copy_from_slice(&[self.places, step_bits as u8, each as u8]);
        bytes[3..HEAD_BYTES].copy_from_slice(&first.to_le_bytes());
        for (at, &(code, count)) in self.codes.iter().enumerate() {
            let step = code.wrapping_sub(std::mem::replace(&mut before, code)) as u32;
            let word = u64::from(step) | u64::from(count) << step_bits;
            bytes[HEAD_BYTES + at * each..][..8].copy_from_slice(&word.to_le_bytes());
        }
        to.serialize_bytes(&bytes[..bytes.len() - 8])
    }
}

const HEAD_BYTES: usize = 7;

impl<'de> Deserialize<'de> for Decimals {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let (bytes, malformed) = (<&[u8]>::deserialize(from)?, || D::Error::custom("not decimals"));
        let &[places @ ..5, step_bits @ ..=32, each @ 1..=8, a, b, c, d, ref rest @ ..] = bytes
        else {
            return Err(malformed());
        };
        let (each, mut code, mut total) = (usize::from(each), i32::from_le_bytes([a, b, c, d]), 0);
        let mut codes = vec![(0, 0); rest.len() / each];
        for (at, own) in codes.iter_mut().enumerate() {
            // The eight bytes that end with its own.
            let word =
                bytes[HEAD_BYTES + (at + 1) * each - 8..].first_chunk().ok_or_else(malformed)?;
            let word = u64::from_le_bytes(*word) >> (64 - 8 * each);
            code = code.wrapping_add((word & ((1 << step_bits) - 1)) as i32);
            *own = (code, (word >> step_bits) as u32);
            total += u64::from(own.1);
        }
        let total = total.try_into().map_err(|_| malformed())?;
        Ok(Self { places, total, tidy: codes.len(), codes })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn codes_are_counted_however_far_apart_they_lie(
            codes in prop::collection::vec(-300..300, 1..3000),
            spacing in prop::sample::select(&[1, 7, 100_000][..]),
        ) {
            let mut codes = Vec::from_iter(codes.into_iter().map(|code| code * spacing));
            let mut counted = Decimals::of_codes(1, &codes).unwrap();
            counted.tidy();
            codes.sort_unstable();
            let expected = codes.chunk_by(|a, b| a == b).map(|same| (same[0], same.len() as u32));
            prop_assert_eq!(counted.codes, Vec::from_iter(expected));
        }
    }
}
