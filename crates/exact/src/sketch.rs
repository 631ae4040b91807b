//! Approximate percentiles from a histogram that the order of its values cannot change.
//!
//! A value's bucket is its [`rank`] without the last `shift` bits, so buckets are evenly spaced
//! within each power of two, as in DDSketch, with no logarithm to compute. When there are too many,
//! the shift grows by one and neighbours join, as in UDDSketch. It therefore ends as the least
//! shift at which the whole set of values fits, however they arrived, and each bucket holds a
//! count, a least and a greatest value, none of which knows of order either.
//!
//! Up to [`Sketch::BUCKETS`] different values are kept exactly. Beyond that, precision follows the
//! range of the data: readings between 49.9 and 50.1 get buckets a ten-thousandth wide.
//!
//! A refresh of a panel decodes and merges dozens of sketches for each that it adds a value to. So the
//! buckets are kept in order, which makes a merge one pass, and new values wait until there are
//! enough to be sorted together.

use std::borrow::Cow;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::order::{canonical, interpolate, rank, unrank};

/// So many values wait at most.
const WAITING: usize = 2048;

/// A summary of a set of doubles, of bounded size, that gives its percentiles nearly.
#[derive(Clone, Debug, Default)]
pub struct Sketch {
    shift: u8,
    /// In order.
    buckets: Vec<Bucket>,
    /// The ranks of the values that are in no bucket yet.
    waiting: Vec<i64>,
}

#[derive(Clone, Copy, Debug)]
struct Bucket {
    count: u64,
    /// The ranks of its least and greatest values.
    least: i64,
    greatest: i64,
}

impl Sketch {
    /// The most buckets that a sketch has.
    pub const BUCKETS: usize = 2048;

    /// Adds a value.
    #[inline]
    pub fn add(&mut self, value: f64) {
        self.add_all(&[value]);
    }

    /// Adds some values.
    #[inline]
    pub fn add_all(&mut self, values: &[f64]) {
        self.waiting.extend(values.iter().map(|&value| rank(canonical(value))));
        if self.waiting.len() >= WAITING {
            self.settle();
        }
    }

    /// Adds all that was added to `other`.
    pub fn merge(&mut self, other: &Self) {
        let other = other.settled();
        self.shift = self.shift.max(other.shift);
        self.take_in(&other.buckets);
    }

    /// An estimate of the value that `fraction` of the others precede, as `percentile_cont`
    /// defines it. Fractions of 0 and 1 give the exact extremes. There is none of an empty set.
    pub fn percentile(&self, fraction: f64) -> Option<f64> {
        assert!((0.0..=1.0).contains(&fraction));
        let buckets = &self.settled().buckets;
        let last = buckets.iter().map(|bucket| bucket.count).sum::<u64>().checked_sub(1)?;
        let position = fraction * last as f64;
        let [below, above] =
            [position.floor(), position.ceil()].map(|index| nth(buckets, (index as u64).min(last)));
        Some(interpolate(below, above, position.fract()))
    }

    /// The memory that it holds besides its own size.
    #[inline]
    pub fn heap_bytes(&self) -> usize {
        self.buckets.capacity() * size_of::<Bucket>() + self.waiting.capacity() * size_of::<i64>()
    }

    fn settled(&self) -> Cow<'_, Self> {
        let mut settled = Cow::Borrowed(self);
        if !self.waiting.is_empty() {
            settled.to_mut().settle();
        }
        settled
    }

    /// Puts the waiting values into buckets.
    fn settle(&mut self) {
        self.take_in(&counted(&self.waiting));
        self.waiting = Vec::new();
    }

    /// Adds buckets that are in order, and no wider than its own.
    fn take_in(&mut self, others: &[Bucket]) {
        let (mut own, mut others) = (&self.buckets[..], others);
        let mut all = Vec::with_capacity(own.len() + others.len());
        while let ([a, ..], [b, ..]) = (own, others) {
            // Which comes next is as good as random, so nothing branches on it.
            let is_own = a.least <= b.least;
            all.push(*std::hint::select_unpredictable(is_own, a, b));
            (own, others) = (&own[usize::from(is_own)..], &others[usize::from(!is_own)..]);
        }
        all.extend_from_slice(own);
        all.extend_from_slice(others);
        join(&mut all, self.shift);
        if all.len() > Self::BUCKETS {
            self.shift = least_shift(&all);
            join(&mut all, self.shift);
        }
        all.shrink_to_fit();
        self.buckets = all;
    }
}

/// A bucket for each of the different ranks, in order. Readings repeat a great deal, so they are
/// counted before they are sorted.
fn counted(ranks: &[i64]) -> Vec<Bucket> {
    let bits = (2 * ranks.len()).next_power_of_two().ilog2().max(1);
    let (mut places, mut counts) = (vec![0u32; 1 << bits], Vec::<(i64, u64)>::new());
    for &rank in ranks {
        // A rank that finds its place taken is listed again, and joined with its equals later.
        let hash = (rank as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - bits);
        match counts.get_mut(places[hash as usize] as usize) {
            Some((known, count)) if *known == rank => *count += 1,
            _ => {
                places[hash as usize] = counts.len() as u32;
                counts.push((rank, 1));
            }
        }
    }
    counts.sort_unstable_by_key(|&(rank, _)| rank);
    counts.into_iter().map(|(rank, count)| Bucket { count, least: rank, greatest: rank }).collect()
}

/// The least at which some buckets, which are in order and apart, become few enough. Two neighbours
/// join once the shift has passed the highest bit in which they differ.
fn least_shift(buckets: &[Bucket]) -> u8 {
    let (finite, mut joining) = (rank(f64::MIN)..=rank(f64::MAX), [0; 65]);
    for [a, b] in buckets.array_windows() {
        let can_join = finite.contains(&a.least) & finite.contains(&b.least);
        joining[(u64::BITS - (a.least ^ b.least).leading_zeros()) as usize] +=
            usize::from(can_join);
    }
    let mut left = buckets.len();
    let fits = |joining: usize| {
        left -= joining;
        left <= Sketch::BUCKETS
    };
    joining.into_iter().position(fits).expect("there are few powers of two") as u8
}

/// Makes one of those buckets, which are in order, that are the same at this shift.
fn join(buckets: &mut Vec<Bucket>, shift: u8) {
    // Infinities and NaN are alone in their buckets, so that they blur no finite value.
    let finite = rank(f64::MIN)..=rank(f64::MAX);
    let key = |it: &Bucket| if finite.contains(&it.least) { it.least >> shift } else { it.least };
    let (Some(mut open), mut len) = (buckets.first().copied(), 0) else { return };
    for at in 1..buckets.len() {
        let next = buckets[at];
        let is_same = key(&next) == key(&open);
        let joined = Bucket {
            count: open.count + next.count,
            greatest: open.greatest.max(next.greatest),
            ..open
        };
        buckets[len] = open;
        len += usize::from(!is_same);
        open = std::hint::select_unpredictable(is_same, joined, next);
    }
    buckets[len] = open;
    buckets.truncate(len + 1);
}

/// As bytes: the shift, the width of a count, and then for each bucket its least value, its greatest
/// unless the shift is zero, and its count.
impl Serialize for Sketch {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Self { shift, buckets, .. } = &*self.settled();
        let most = buckets.iter().fold(1, |most, bucket| most | bucket.count);
        let width = most.ilog2() as usize / 8 + 1;
        let mut bytes = Vec::with_capacity(10 + buckets.len() * (16 + width));
        bytes.extend([*shift, width as u8]);
        for bucket in buckets {
            bytes.extend_from_slice(&bucket.least.to_le_bytes());
            if *shift > 0 {
                bytes.extend_from_slice(&bucket.greatest.to_le_bytes());
            }
            bytes.extend_from_slice(&bucket.count.to_le_bytes());
            bytes.truncate(bytes.len() - 8 + width);
        }
        to.serialize_bytes(&bytes)
    }
}

impl<'de> Deserialize<'de> for Sketch {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let &[shift @ ..64, width @ 1..=8, ref bytes @ ..] = <&[u8]>::deserialize(from)? else {
            return Err(D::Error::custom("not a sketch"));
        };
        let (greatest, width) = (if shift > 0 { 8 } else { 0 }, usize::from(width));
        let bucket = |bytes: &[u8]| {
            let word = |at: usize| u64::from_le_bytes(*bytes[at..].first_chunk().expect("it fits"));
            let count = word(greatest + width) >> (64 - 8 * width);
            Bucket { count, least: word(0) as i64, greatest: word(greatest) as i64 }
        };
        let buckets = bytes.chunks_exact(8 + greatest + width).map(bucket).collect();
        Ok(Self { shift, buckets, waiting: Vec::new() })
    }
}

/// The value at `index`, if each bucket's values were evenly spaced.
fn nth(buckets: &[Bucket], mut index: u64) -> f64 {
    for bucket in buckets {
        if index + 1 == bucket.count {
            return unrank(bucket.greatest);
        } else if index < bucket.count {
            let fraction = index as f64 / (bucket.count - 1) as f64;
            return interpolate(unrank(bucket.least), unrank(bucket.greatest), fraction);
        }
        index -= bucket.count;
    }
    unreachable!("the index is less than the count")
}
