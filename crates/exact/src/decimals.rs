//! How often each of some short decimals occurs.
//!
//! Most readings are decimals with few places, perhaps rounded to a float on their way. Each then has a
//! small integer as its *code*, so they are counted in an array, with no hashing or sorting, and take two or
//! three bytes each in a state.

use std::cell::RefCell;

use multiversion::multiversion;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::entries::{self, Encoded, Entry};
use crate::tally::tally_roughly;

const POWERS: [f64; 5] = [1e0, 1e1, 1e2, 1e3, 1e4];
/// Adding 1.5 * 2^52 rounds a double to an integer, and leaves that in its low bits.
const ROUNDER: f64 = 6_755_399_441_055_744.0;
const MAX_WHOLE: f64 = 5e8;

/// Some decimals, each with its count.
#[derive(Clone, Debug, Default)]
pub struct Decimals {
    places: u8,
    /// The sum of the counts.
    total: u32,
    /// Twice a decimal's digits, plus one if it was changed by rounding to a float; and its count. The first so
    /// many are in order, and differ.
    codes: Vec<Entry>,
    tidy: usize,
}

thread_local! {
    static CODES: RefCell<Vec<i32>> = const { RefCell::new(Vec::new()) };
}

impl Decimals {
    /// The most places that a short decimal has.
    pub const MAX_PLACES: u8 = POWERS.len() as u8 - 1;

    /// Counts some values, unless there are none or one is no short decimal. Nor is -0.
    pub fn of(values: &[f64]) -> Option<Self> {
        let total = values.len().try_into().ok()?;
        let mut all =
            with_codes(values, |places, it, ends| Self::count((places, total), it, ends))?;
        all.tidy();
        Some(all)
    }

    /// The same for the codes of decimals that have so many places. A code is twice the digits, plus one if rounding to a
    /// float has changed the decimal. They may not be [tidy](Self::tidy).
    pub fn of_codes(places: u8, codes: &[i32]) -> Option<Self> {
        (places <= Self::MAX_PLACES && !codes.is_empty()).then_some(())?;
        Some(Self::count((places, codes.len().try_into().ok()?), codes, ends_of(codes)))
    }

    fn count((places, total): (u8, u32), codes: &[i32], ends: [i32; 2]) -> Self {
        if let Some(codes) = entries::of_each(codes, ends, |code| (code, 1), add) {
            return Self { places, total, tidy: codes.len(), codes };
        }
        // Their taker may have no need of an order, or may sort several batches at once.
        let mut codes = tally_roughly(codes);
        codes.shrink_to(2 * codes.len());
        Self { places, total, tidy: 0, codes }
    }

    /// There are none if they are too many.
    pub(crate) fn decode(encoded: Encoded) -> Option<Self> {
        let (codes, total) = (encoded.list(), encoded.total().try_into().ok()?);
        Some(Self { places: encoded.places, total, tidy: codes.len(), codes })
    }

    /// All of some that have the same places, if they are near enough to be counted straight from their bytes.
    pub(crate) fn of_all(all: &[Encoded]) -> Option<Self> {
        let total = all.iter().map(|it| it.total()).sum::<u64>().try_into().ok()?;
        let codes = entries::of_encoded(all, add)?;
        Some(Self { places: all[0].places, total, tidy: codes.len(), codes })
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
    pub(crate) fn counts(&self) -> impl Iterator<Item = u32> + Clone {
        self.codes.iter().map(|it| it.1)
    }

    /// Takes in others and says so, unless its codes or counts would grow too large.
    pub(crate) fn merge(&mut self, other: &Self) -> bool {
        let places = self.places.max(other.places);
        let codes_of = |of: &Self| {
            let recode = |&(code, count): &Entry| Some((recoded(code, places - of.places)?, count));
            of.codes.iter().map(recode).collect::<Option<Vec<_>>>()
        };
        let mut merge = || {
            let total = self.total.checked_add(other.total)?;
            if self.places < places {
                self.codes = codes_of(self)?;
            }
            match other.places < places {
                true => self.codes.extend(codes_of(other)?),
                false => self.codes.extend_from_slice(&other.codes),
            }
            (self.places, self.total) = (places, total);
            Some(())
        };
        merge().is_some()
    }

    /// Puts all in order, and lists each once.
    pub fn tidy(&mut self) {
        entries::tidy(&mut self.codes, self.tidy, add);
        self.tidy = self.codes.len();
    }

    /// Takes out up to `count` of those whose positions pass a test, and says how many more there should have been. It is tidy.
    pub(crate) fn take_out(&mut self, mut count: u64, is_it: impl Fn(usize) -> bool) -> u64 {
        debug_assert_eq!(self.untidy(), 0);
        for at in (0..self.len()).rev().filter(|&at| is_it(at)) {
            let own = &mut self.codes[at].1;
            let gone = count.min((*own).into());
            (count, *own, self.total) =
                (count - gone, *own - gone as u32, self.total - gone as u32);
            if *own == 0 {
                self.codes.remove(at);
            }
            if count == 0 {
                break;
            }
        }
        self.tidy = self.codes.len();
        count
    }

    #[inline]
    pub(crate) fn heap_bytes(&self) -> usize {
        self.codes.capacity() * size_of::<Entry>()
    }
}

/// Counts are known not to overflow, since their total does not.
#[inline(always)]
fn add(a: u32, b: u32) -> u32 {
    a.wrapping_add(b)
}

/// What `take` makes of the fewest places that fit some values, their codes, and the least and the greatest of those. There is
/// nothing if there are no values, or one is no short decimal.
pub(crate) fn with_codes<T>(
    values: &[f64],
    take: impl FnOnce(u8, &[i32], [i32; 2]) -> T,
) -> Option<T> {
    let (mut places, mut telling) = (0, &values[..values.len().min(8)]);
    values.first()?;
    CODES.with_borrow_mut(|codes| {
        codes.resize(codes.len().max(values.len()), 0);
        loop {
            let fit = |places: &usize| telling.iter().all(|&it| code_of(it, POWERS[*places]).1);
            places = (places..POWERS.len()).find(fit)?;
            if let Some(ends) = to_codes(values, POWERS[places], codes) {
                return Some(take(places as u8, &codes[..values.len()], ends));
            }
            telling =
                std::slice::from_ref(values.iter().find(|&&it| !code_of(it, POWERS[places]).1)?);
        }
    })
}

/// The code of the same decimal with so many `more` places, unless that is too large.
#[inline]
pub(crate) fn recoded(code: i32, more: u8) -> Option<i32> {
    let whole = f64::from(code >> 1) * POWERS[usize::from(more)];
    (whole.abs() < MAX_WHOLE).then_some((whole as i32) << 1 | code & 1)
}

/// The double that a code of so many places stands for.
#[inline]
pub(crate) fn decoded(code: i32, places: u8) -> f64 {
    value_of(code, POWERS[usize::from(places)])
}

/// Whether a code is the one that its double would get. Two long decimals may round to one float.
#[inline]
pub(crate) fn is_usual(code: i32, places: u8) -> bool {
    code_of(decoded(code, places), POWERS[usize::from(places)]) == (code, true)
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
pub(crate) fn ends_of(codes: &[i32]) -> [i32; 2] {
    let (mut least, mut most) = (i32::MAX, i32::MIN);
    for &code in codes {
        (least, most) = (least.min(code), most.max(code));
    }
    [least, most]
}

#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn to_values(codes: &[Entry], power: f64) -> Vec<f64> {
    let mut values = vec![0.0; codes.len()];
    for (value, &(code, _)) in values.iter_mut().zip(codes) {
        *value = value_of(code, power);
    }
    values
}

impl Serialize for Decimals {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        entries::serialize(self.places, &self.codes, to)
    }
}

impl<'de> Deserialize<'de> for Decimals {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Self::decode(Encoded::deserialize(from)?).ok_or_else(|| D::Error::custom("not decimals"))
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
            spacing in prop::sample::select(&[0, 1, 7, 200, 100_000][..]),
            crowding in prop::sample::select(&[1, 50][..]),
        ) {
            let mut codes = Vec::from_iter(codes.into_iter().map(|code| code / crowding * spacing));
            let mut counted = Decimals::of_codes(1, &codes).unwrap();
            counted.tidy();
            codes.sort_unstable();
            let expected = codes.chunk_by(|a, b| a == b).map(|same| (same[0], same.len() as u32));
            prop_assert_eq!(counted.codes, Vec::from_iter(expected));
        }
    }
}
