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
use std::hint::select_unpredictable;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::order::{canonical, interpolate, rank, unrank};
use crate::tally::tally;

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

    /// The sketch of all but `some` of its values, if it has kept each value exactly.
    pub fn without(self, some: &Self) -> Option<Self> {
        let mut rest = Some(self.settled().into_owned()).filter(|it| it.shift == 0)?;
        for gone in &some.settled().buckets {
            let at = rest.buckets.binary_search_by_key(&gone.least, |it| it.least).ok()?;
            rest.buckets[at].count = rest.buckets[at].count.checked_sub(gone.count)?;
        }
        rest.buckets.retain(|bucket| bucket.count > 0);
        Some(rest)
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
        let each =
            |(rank, count): (i64, u32)| Bucket { count: count.into(), least: rank, greatest: rank };
        let binned = (self.shift > 0).then(|| binned(&self.waiting, self.shift)).flatten();
        self.take_in(
            &binned.unwrap_or_else(|| tally(&self.waiting).into_iter().map(each).collect()),
        );
        self.waiting = Vec::new();
    }

    /// Adds buckets that are in order, and no wider than its own.
    fn take_in(&mut self, others: &[Bucket]) {
        let mut all = Vec::with_capacity(self.buckets.len() + others.len());
        let (mut own, mut others) = (&self.buckets[..], others);
        while let ([a, ..], [b, ..]) = (own, others) {
            // Which comes next is as good as random, so nothing branches on it.
            let (is_own, is_other) = (a.least <= b.least, b.least <= a.least);
            let count = u64::from(is_own) * a.count + u64::from(is_other) * b.count;
            let [of_own, of_other] = [(is_own, a), (is_other, b)]
                .map(|(is, it)| select_unpredictable(is, it.greatest, i64::MIN));
            all.push(Bucket { count, least: a.least.min(b.least), greatest: of_own.max(of_other) });
            (own, others) = (&own[usize::from(is_own)..], &others[usize::from(is_other)..]);
        }
        all.extend_from_slice(own);
        all.extend_from_slice(others);
        // Without a shift, only equal values share a bucket, and those have just been joined.
        if self.shift > 0 {
            join(&mut all, self.shift);
        }
        if all.len() > Self::BUCKETS {
            self.shift = least_shift(&all);
            join(&mut all, self.shift);
        }
        all.shrink_to_fit();
        self.buckets = all;
    }
}

/// The buckets of some ranks at a shift, in order, if they are finite and lie in few enough to need no sort.
fn binned(ranks: &[i64], shift: u8) -> Option<Vec<Bucket>> {
    let ends = |[least, most]: [i64; 2], &rank: &i64| [least.min(rank), most.max(rank)];
    let [least, most] = ranks.iter().fold([i64::MAX, i64::MIN], ends);
    let (first, span) = (least >> shift, (most >> shift).abs_diff(least >> shift));
    (rank(f64::MIN) <= least && most <= rank(f64::MAX) && span < 2 * ranks.len() as u64)
        .then_some(())?;
    let mut all = vec![Bucket { count: 0, least: i64::MAX, greatest: i64::MIN }; span as usize + 1];
    for &rank in ranks {
        let it = &mut all[((rank >> shift) - first) as usize];
        *it = Bucket {
            count: it.count + 1,
            least: it.least.min(rank),
            greatest: it.greatest.max(rank),
        };
    }
    all.retain(|bucket| bucket.count > 0);
    Some(all)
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
        open = select_unpredictable(is_same, joined, next);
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
        let (greatest, mut bytes) = (if *shift > 0 { 8 } else { 0 }, vec![*shift, width as u8]);
        let each = 8 + greatest + width;
        bytes.resize(2 + buckets.len() * each + 8, 0);
        for (at, bucket) in buckets.iter().enumerate() {
            let own = &mut bytes[2 + at * each..][..16 + greatest];
            own[greatest..][..8].copy_from_slice(&bucket.greatest.to_le_bytes());
            own[..8].copy_from_slice(&bucket.least.to_le_bytes());
            own[greatest + 8..].copy_from_slice(&bucket.count.to_le_bytes());
        }
        bytes.truncate(bytes.len() - 8);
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
