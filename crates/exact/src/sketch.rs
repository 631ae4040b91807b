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

use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use crate::order::{canonical, interpolate, rank, unrank};

/// A summary of a set of doubles, of bounded size, that gives its percentiles nearly.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sketch {
    shift: u32,
    buckets: HashMap<i64, Bucket>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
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
        let rank = rank(canonical(value));
        self.insert(Bucket { count: 1, least: rank, greatest: rank });
        self.fit();
    }

    /// Adds all that was added to `other`.
    pub fn merge(&mut self, other: &Self) {
        if other.shift > self.shift {
            self.coarsen(other.shift);
        }
        other.buckets.values().for_each(|&bucket| self.insert(bucket));
        self.fit();
    }

    /// An estimate of the value that `fraction` of the others precede, as `percentile_cont`
    /// defines it. Fractions of 0 and 1 give the exact extremes. There is none of an empty set.
    pub fn percentile(&self, fraction: f64) -> Option<f64> {
        assert!((0.0..=1.0).contains(&fraction));
        let mut buckets: Vec<Bucket> = self.buckets.values().copied().collect();
        buckets.sort_unstable_by_key(|bucket| bucket.least);
        let last = buckets.iter().map(|bucket| bucket.count).sum::<u64>().checked_sub(1)?;
        let position = fraction * last as f64;
        let [below, above] = [position.floor(), position.ceil()]
            .map(|index| nth(&buckets, (index as u64).min(last)));
        Some(interpolate(below, above, position.fract()))
    }

    /// The memory that it holds besides its own size.
    #[inline]
    pub fn heap_bytes(&self) -> usize {
        self.buckets.capacity() * size_of::<(i64, Bucket)>()
    }

    #[inline]
    fn insert(&mut self, new: Bucket) {
        // Infinities and NaN are alone in their buckets, so that they blur no finite value.
        // Their keys are those of a shift of zero, which are beyond any finite value's.
        let shift = if unrank(new.least).is_finite() { self.shift } else { 0 };
        self.buckets
            .entry(new.least >> shift)
            .and_modify(|bucket| {
                bucket.count += new.count;
                bucket.least = bucket.least.min(new.least);
                bucket.greatest = bucket.greatest.max(new.greatest);
            })
            .or_insert(new);
    }

    #[inline]
    fn fit(&mut self) {
        while self.buckets.len() > Self::BUCKETS {
            self.coarsen(self.shift + 1);
        }
    }

    #[cold]
    fn coarsen(&mut self, shift: u32) {
        self.shift = shift;
        let buckets: Vec<Bucket> = self.buckets.drain().map(|(_, bucket)| bucket).collect();
        buckets.into_iter().for_each(|bucket| self.insert(bucket));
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
