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
//! Putting values into buckets, and merging buckets, is slow. So as long as they are not very many different
//! [decimals](crate::decimals), a sketch only counts them, and makes their buckets when it is asked for a percentile.

use std::borrow::Cow;
use std::hint::select_unpredictable;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::bins::binned;
use crate::entries::Encoded;
use crate::order::{canonical, interpolate, rank, unrank};
use crate::tally::tally;
use crate::{Decimals, Step};

/// So many values wait at most.
const WAITING: usize = 2048;
/// So many values are worth counting at once.
const MANY: usize = 256;
/// So many are worth [binning](crate::bins), with those that it has.
const VERY_MANY: usize = 3 * Sketch::BUCKETS / 2;
/// So many different decimals are counted at most.
const MAX_COUNTED: usize = 8192;
/// A merge lists so many before it tidies them, which takes a pass over all.
const MAX_UNTIDY: usize = 4 * MAX_COUNTED;
/// Buckets that are so many times fewer than its own find their places by a search.
const FEWER: usize = 12;

/// A summary of a set of doubles, of bounded size, that gives its percentiles nearly.
#[derive(Clone, Debug, Default)]
pub struct Sketch {
    shift: u8,
    /// In order.
    buckets: Vec<Bucket>,
    /// These two have the values that are in no bucket yet.
    counted: Option<Box<Counted>>,
    waiting: Vec<f64>,
}

/// What some steps make of some decimals.
#[derive(Clone, Debug, Serialize)]
struct Counted {
    steps: Vec<Step>,
    decimals: Decimals,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Bucket {
    pub count: u64,
    /// The ranks of its least and greatest values.
    pub least: i64,
    pub greatest: i64,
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
        match values.len() < MANY {
            true => self.wait(values.iter().copied()),
            false => self.add_after(&[], values),
        }
    }

    /// Adds what some steps make of each of some values.
    pub fn add_after(&mut self, steps: &[Step], values: &[f64]) {
        match Decimals::of(values) {
            Some(decimals) => self.add_decimals(steps, decimals),
            None if steps.is_empty() && values.len() >= WAITING => self.take_in_values(values),
            None => self.wait(values.iter().map(|&value| Step::apply_all(steps, value))),
        }
    }

    /// The same for values that have been counted.
    pub fn add_decimals(&mut self, steps: &[Step], decimals: Decimals) {
        self.count(Counted { steps: steps.into(), decimals }.into(), MAX_COUNTED);
    }

    /// Adds all that was added to `other`.
    pub fn merge(&mut self, other: Self) {
        self.wait(other.waiting.into_iter());
        other.counted.into_iter().for_each(|counted| self.count(counted, MAX_UNTIDY));
        if other.shift > self.shift {
            self.shift = other.shift;
            join(&mut self.buckets, self.shift);
        }
        self.take_in(other.buckets);
    }

    /// The same for several that are still bytes. It gives nothing if one is malformed.
    ///
    /// The decimals of most are counted in one array, and are never listed by themselves.
    pub fn merge_all(&mut self, others: &[EncodedSketch]) -> Option<()> {
        let mut lists = Vec::new();
        for other in others.iter().filter(|it| it.has_buckets()) {
            lists.push(other.buckets()?);
        }
        let (len, widest) = (lists.iter().map(|it| it.1.len()).sum(), lists.iter().map(|it| it.0));
        if self.take_in_many(lists.iter().flat_map(|it| it.1.clone()), len, widest.max()) {
            lists.clear();
        }
        // Once it has the widest buckets, nearly all others lie in one of its own.
        lists.sort_by_key(|it| (it.0, it.1.len()));
        while let Some((shift, buckets)) = lists.pop_if(|it| self.shift < it.0.max(1)) {
            self.merge(Self { shift, buckets: buckets.collect(), ..Self::default() });
        }
        if lists.iter().map(|it| it.1.len()).sum::<usize>() >= MANY {
            self.bin(lists.into_iter().flat_map(|it| it.1));
        } else {
            lists.into_iter().for_each(|it| self.take_in(it.1.collect()));
        }
        let counted = || others.iter().filter_map(|it| it.counted.as_ref());
        let Some((steps, longest)) = counted().max_by_key(|it| it.1.len()) else { return Some(()) };
        let is_alike = |it: &&(Vec<Step>, Encoded)| it.0 == *steps && it.1.places == longest.places;
        let alike = Vec::from_iter(counted().filter(is_alike).map(|it| it.1));
        let all = (alike.len() > 1).then(|| Decimals::of_all(&alike)).flatten();
        let are_counted = all.map(|it| self.add_decimals(steps, it)).is_some();
        for (steps, list) in counted().filter(|it| !(are_counted && is_alike(it))) {
            let decimals = Decimals::decode(*list)?;
            self.count(Counted { steps: steps.clone(), decimals }.into(), MAX_UNTIDY);
        }
        Some(())
    }

    /// The sketch of all but `some` of its values, unless one of those is an end of a bucket that has been joined.
    ///
    /// Those ends are all that decides the shift, so it stays the least at which the rest fit.
    pub fn without(mut self, some: &Self) -> Option<Self> {
        let some = Some(some.settled()).filter(|it| it.shift == 0)?;
        self.tidy();
        for gone in &some.buckets {
            let mut count = gone.count;
            if let Some(counted) = &mut self.counted {
                let values = counted.values();
                count = counted.decimals.take_out(count, |at| key(values[at]) == gone.least);
            }
            if count > 0 {
                let at = self.buckets.partition_point(|it| it.greatest < gone.least);
                let own = self.buckets.get_mut(at).filter(|it| it.least <= gone.least)?;
                own.count = own.count.checked_sub(count)?;
                let stays = match own.least == own.greatest {
                    true => own.count > 0,
                    false => own.least < gone.least && gone.least < own.greatest && own.count >= 2,
                };
                (stays || self.shift == 0).then_some(())?;
            }
        }
        self.buckets.retain(|bucket| bucket.count > 0);
        Some(self)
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
        let counted =
            self.counted.as_ref().map_or(0, |it| size_of::<Counted>() + it.decimals.heap_bytes());
        self.buckets.capacity() * size_of::<Bucket>()
            + self.waiting.capacity() * size_of::<f64>()
            + counted
    }

    /// The same, with all its values in buckets.
    fn settled(&self) -> Cow<'_, Self> {
        let mut settled = self.tidied();
        if settled.counted.is_some() {
            settled.to_mut().take_in_counted();
        }
        settled
    }

    /// The same, as small as it can be without that.
    fn tidied(&self) -> Cow<'_, Self> {
        let mut tidied = Cow::Borrowed(self);
        if !self.waiting.is_empty()
            || self.counted.as_ref().is_some_and(|it| self.shift > 0 || it.decimals.untidy() > 0)
        {
            tidied.to_mut().tidy();
        }
        tidied
    }

    /// Makes it as small as it can be, which serialising it or asking for a percentile would otherwise do to a copy.
    pub fn tidy(&mut self) {
        self.end_waiting();
        self.tidy_counted();
    }

    #[inline]
    fn wait(&mut self, values: impl Iterator<Item = f64>) {
        self.waiting.extend(values);
        if self.waiting.len() >= WAITING {
            self.end_waiting();
        }
    }

    fn end_waiting(&mut self) {
        let values = std::mem::take(&mut self.waiting);
        match Decimals::of(&values) {
            Some(decimals) => {
                self.count(Counted { steps: Vec::new(), decimals }.into(), MAX_COUNTED)
            }
            None => self.take_in_values(&values),
        }
    }

    /// If they cannot be counted with its own, the fewer go into buckets.
    fn count(&mut self, new: Box<Counted>, most_untidy: usize) {
        if let Some(own) = &mut self.counted {
            if own.steps == new.steps && own.decimals.merge(&new.decimals) {
                if own.decimals.untidy() >= most_untidy {
                    self.tidy_counted();
                }
                return;
            } else if new.decimals.len() <= own.decimals.len() {
                return self.take_in(new.buckets());
            }
            self.take_in_counted();
        }
        let are_many = new.decimals.len() > MAX_COUNTED;
        self.counted = Some(new);
        if are_many {
            self.tidy_counted();
        }
    }

    fn tidy_counted(&mut self) {
        if let Some(own) = &mut self.counted {
            // Once buckets have joined, there is no need to sort decimals, and no gain in keeping them.
            if self.shift == 0 {
                own.decimals.tidy();
            }
            if self.shift > 0 || own.decimals.len() > MAX_COUNTED {
                self.take_in_counted();
            }
        }
    }

    fn take_in_counted(&mut self) {
        let Some(counted) = self.counted.take() else { return };
        let len = counted.decimals.len();
        if len >= if self.shift > 0 { MANY } else { VERY_MANY } {
            let keys = Vec::from_iter(counted.values().into_iter().map(key));
            let each = keys.iter().copied().zip(counted.decimals.counts()).map(Bucket::of);
            if self.take_in_many(each.clone(), len, None) {
                return;
            } else if self.shift > 0 {
                return self.bin(each);
            }
        }
        self.take_in(counted.buckets());
    }

    fn take_in_values(&mut self, values: &[f64]) {
        let keys = Vec::from_iter(values.iter().map(|&value| key(value)));
        let each = keys.iter().map(|&key| Bucket::of((key, 1)));
        if keys.is_empty() || self.take_in_many(each.clone(), keys.len(), None) {
            return;
        }
        match self.shift > 0 && keys.len() >= MANY {
            true => self.bin(each),
            false => self.take_in(tally(&keys).into_iter().map(Bucket::of).collect()),
        }
    }

    /// Adds so many buckets in any order, with the `widest` shift of their sketches, and says so. It does not if they are
    /// few, or cannot be [binned](crate::bins).
    fn take_in_many(
        &mut self,
        others: impl Iterator<Item = Bucket> + Clone,
        len: usize,
        widest: Option<u8>,
    ) -> bool {
        if len < MANY || len + self.buckets.len() < VERY_MANY {
            return false;
        }
        let known = widest.unwrap_or_default().max(self.shift);
        let Some((shift, all)) = binned(self.buckets.iter().copied().chain(others), known) else {
            return false;
        };
        self.shift = shift;
        self.set_buckets(all);
        true
    }

    /// Adds buckets in any order, which are no wider than its own. Most of them find theirs by one look in a table.
    fn bin(&mut self, others: impl Iterator<Item = Bucket>) {
        const SLOTS: usize = 4 * Sketch::BUCKETS;
        const VACANT: u16 = u16::MAX;
        let mut others = others.peekable();
        while others.peek().is_some() {
            let (shift, known, mut table) = (self.shift, self.buckets.len(), [VACANT; SLOTS]);
            let mut keys = Vec::from_iter(self.buckets.iter().map(|it| it.key(shift)));
            let slot_of = |key: i64, table: &[u16; SLOTS], keys: &[i64]| {
                let hash = (key as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
                let mut slot = (hash >> (u64::BITS - SLOTS.ilog2())) as usize;
                while keys.get(usize::from(table[slot])).is_some_and(|&it| it != key) {
                    slot = (slot + 1) % SLOTS;
                }
                slot
            };
            for (at, &key) in keys.iter().enumerate() {
                table[slot_of(key, &table, &keys)] = at as u16;
            }
            for new in others.by_ref() {
                let slot = slot_of(new.key(shift), &table, &keys);
                if let Some(own) = self.buckets.get_mut(usize::from(table[slot])) {
                    own.take_in(new);
                    continue;
                }
                table[slot] = keys.len() as u16;
                keys.push(new.key(shift));
                self.buckets.push(new);
                if keys.len() == SLOTS / 2 {
                    break;
                }
            }
            let mut new = self.buckets.split_off(known);
            new.sort_unstable_by_key(|it| it.least);
            self.take_in(new);
        }
    }

    /// Adds buckets that are in order, and no wider than its own.
    fn take_in(&mut self, mut others: Vec<Bucket>) {
        // Without a shift, only equal values share a bucket, and uniting joins those.
        if self.shift > 0 {
            add_to_equals(&mut self.buckets, &mut others, self.shift);
            join(&mut others, self.shift);
        }
        if others.is_empty() {
            return;
        }
        self.set_buckets(if self.buckets.is_empty() {
            others
        } else {
            united(&self.buckets, &others)
        });
    }

    /// Has these, which are in order and apart at its shift, once it has made them few enough.
    fn set_buckets(&mut self, mut all: Vec<Bucket>) {
        if all.len() > Self::BUCKETS {
            self.shift = least_shift(&all);
            join(&mut all, self.shift);
        }
        all.shrink_to(all.len() + all.len() / 2);
        self.buckets = all;
    }
}

/// Moves those of `others` that are the same at this shift as one of `own` into that. Both are in order.
///
/// A sketch that has a shift has nearly all the buckets that it will ever have, so few are left.
fn add_to_equals(mut own: &mut [Bucket], others: &mut Vec<Bucket>, shift: u8) {
    others.retain(|other| {
        let key = other.key(shift);
        while own.first().is_some_and(|it| it.key(shift) < key) {
            own.split_off_first_mut();
        }
        let Some(own) = own.first_mut().filter(|it| it.key(shift) == key) else { return true };
        own.take_in(*other);
        false
    });
}

/// The buckets of two lists, in order. Those that have the same least value become one.
fn united(a: &[Bucket], b: &[Bucket]) -> Vec<Bucket> {
    let mut all = Vec::with_capacity(a.len() + b.len());
    let (mut more, mut fewer) = if a.len() < b.len() { (b, a) } else { (a, b) };
    let searches = fewer.len() * FEWER < more.len();
    while let ([a, ..], [b, ..]) = (more, fewer) {
        if searches && a.least < b.least {
            let before;
            (before, more) = more.split_at(more.partition_point(|it| it.least < b.least));
            all.extend_from_slice(before);
            continue;
        }
        // Which comes next is as good as random, so nothing branches on it.
        let (is_a, is_b) = (a.least <= b.least, b.least <= a.least);
        let count = u64::from(is_a) * a.count + u64::from(is_b) * b.count;
        let [of_a, of_b] =
            [(is_a, a), (is_b, b)].map(|(is, it)| select_unpredictable(is, it.greatest, i64::MIN));
        all.push(Bucket { count, least: a.least.min(b.least), greatest: of_a.max(of_b) });
        (more, fewer) = (&more[usize::from(is_a)..], &fewer[usize::from(is_b)..]);
    }
    all.extend_from_slice(more);
    all.extend_from_slice(fewer);
    all
}

impl Bucket {
    #[inline]
    fn of((key, count): (i64, u32)) -> Self {
        Self { count: count.into(), least: key, greatest: key }
    }

    #[inline]
    pub fn take_in(&mut self, other: Self) {
        self.count += other.count;
        (self.least, self.greatest) =
            (self.least.min(other.least), self.greatest.max(other.greatest));
    }

    /// What it shares with those that it joins at a shift, which rises with its values. Infinities and NaN are alone
    /// in their buckets, so that they blur no finite value.
    #[inline]
    fn key(&self, shift: u8) -> i64 {
        let is_finite = (rank(f64::MIN)..=rank(f64::MAX)).contains(&self.least);
        if is_finite { self.least >> shift } else { self.least }
    }
}

impl Counted {
    /// What the steps make of each.
    fn values(&self) -> Vec<f64> {
        let mut values = self.decimals.values();
        for &step in &self.steps {
            values.iter_mut().for_each(|value| *value = Step::apply_all(&[step], *value));
        }
        values
    }

    /// One for each different value, in order.
    fn buckets(&self) -> Vec<Bucket> {
        let (mut all, mut is_in_order) = (Vec::with_capacity(self.decimals.len()), true);
        let mut each = self.values().into_iter().map(key).zip(self.decimals.counts());
        let Some(mut held) = each.next() else { return all };
        // Rounding to a float may have put a decimal before its twin. Mostly nothing else is out of order.
        let mut before = None;
        for next in each {
            let is_swapped = next.0 < held.0;
            let first = (held.0.min(next.0), select_unpredictable(is_swapped, next.1, held.1));
            held = (held.0.max(next.0), select_unpredictable(is_swapped, held.1, next.1));
            is_in_order &= before.replace(first.0) < Some(first.0);
            all.push(Bucket::of(first));
        }
        all.push(Bucket::of(held));
        if !(is_in_order && before < Some(held.0)) {
            all.sort_by_key(|it| it.least);
            join(&mut all, 0);
        }
        all
    }
}

#[inline]
fn key(value: f64) -> i64 {
    rank(canonical(value))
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
pub(crate) fn join(buckets: &mut Vec<Bucket>, shift: u8) {
    let (Some(mut open), mut len) = (buckets.first().copied(), 0) else { return };
    for at in 1..buckets.len() {
        let next = buckets[at];
        let is_same = next.key(shift) == open.key(shift);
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
/// unless the shift is zero, and its count. What it has only counted follows those.
impl Serialize for Sketch {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Self { shift, buckets, counted, .. } = &*self.tidied();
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
        (Bytes(&bytes), counted).serialize(to)
    }
}

/// Bytes that are serialised by one copy.
pub(crate) struct Bytes<'a>(pub &'a [u8]);

impl Serialize for Bytes<'_> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(self.0)
    }
}

/// A serialised [`Sketch`], whose lists are still bytes.
#[derive(Deserialize)]
pub struct EncodedSketch<'a> {
    buckets: &'a [u8],
    #[serde(borrow)]
    counted: Option<(Vec<Step>, Encoded<'a>)>,
}

impl EncodedSketch<'_> {
    fn has_buckets(&self) -> bool {
        !matches!(self.buckets, [0, 1..=8])
    }

    /// Its shift and its buckets, unless it is malformed.
    fn buckets(&self) -> Option<(u8, impl ExactSizeIterator<Item = Bucket> + Clone)> {
        let &[shift @ ..64, width @ 1..=8, ref bytes @ ..] = self.buckets else { return None };
        let (greatest, width) = (if shift > 0 { 8 } else { 0 }, usize::from(width));
        let bucket = move |bytes: &[u8]| {
            let word = |at: usize| u64::from_le_bytes(*bytes[at..].first_chunk().expect("it fits"));
            let count = word(greatest + width) >> (64 - 8 * width);
            Bucket { count, least: word(0) as i64, greatest: word(greatest) as i64 }
        };
        Some((shift, bytes.chunks_exact(8 + greatest + width).map(bucket)))
    }
}

impl<'de> Deserialize<'de> for Sketch {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let encoded = EncodedSketch::deserialize(from)?;
        let decode = || {
            let (shift, buckets) = encoded.buckets()?;
            let mut sketch = Self { shift, buckets: buckets.collect(), ..Self::default() };
            if let Some((steps, list)) = encoded.counted.clone() {
                sketch.counted = Some(Counted { steps, decimals: Decimals::decode(list)? }.into());
            }
            Some(sketch)
        };
        decode().ok_or_else(|| D::Error::custom("not a sketch"))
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
