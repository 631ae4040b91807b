//! The different values of some numbers, in a form that is quick to keep in tiles and to merge.
//!
//! A hash set would be filled again from each tile at every refresh. Here the numbers are kept in order, and
//! short decimals [as bits](crate::decimal_set).

use std::borrow::Cow;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Decimals;
use crate::decimal_set::DecimalSet;
use crate::entries::Encoded;
use crate::order::{canonical, rank, unrank};
use crate::sketch::Bytes;
use crate::tally::tally;

/// Keys are sorted in once at least so many wait.
const WAITING: usize = 1024;
const FEW_RUNS: usize = 16;
/// Fewer keys are not worth coding by themselves.
const FEW_KEYS: usize = 16;

/// A set of *keys*: any integers, such as the [`rank`]s of doubles.
#[derive(Clone, Debug, Default)]
pub struct Distinct {
    /// The first `sorted` are in order, and differ.
    keys: Vec<i64>,
    sorted: usize,
    /// Those whose ranks are further keys.
    decimals: Option<Box<DecimalSet>>,
}

impl Distinct {
    /// Adds some keys.
    pub fn extend(&mut self, keys: impl Iterator<Item = i64>) {
        self.keys.extend(keys);
        if self.keys.len() - self.sorted >= self.sorted.max(WAITING) {
            self.tidy_keys();
        }
    }

    /// Adds the ranks of some doubles, once they are [`canonical`].
    pub fn add_doubles(&mut self, values: &[f64]) {
        match DecimalSet::of(values) {
            Some(decimals) => self.add_decimals(decimals.into()),
            None => self.extend(values.iter().map(|&value| rank(canonical(value)))),
        }
    }

    /// The same for the [codes](Decimals::of_codes) of decimals that have so many places.
    pub fn add_codes(&mut self, places: u8, codes: &[i32]) {
        assert!(places <= Decimals::MAX_PLACES);
        if !codes.is_empty() {
            self.add_decimals(DecimalSet::of_codes(places, codes).into());
        }
    }

    /// Adds all that was added to some others, which are still bytes.
    pub fn merge_all(&mut self, others: &[EncodedDistinct]) {
        others.iter().filter(|it| !it.keys.is_empty()).for_each(|it| self.merge(it.of_keys()));
        let lists = || others.iter().filter_map(|it| it.decimals);
        let Some(places) = lists().max_by_key(|it| it.len()).map(|it| it.places) else { return };
        let alike = Vec::from_iter(lists().filter(|it| it.places == places));
        let all = (alike.len() > 1).then(|| DecimalSet::of_all(&alike)).flatten();
        let are_joined = all.map(|it| self.add_decimals(it.into())).is_some();
        for list in lists().filter(|it| !(are_joined && it.places == places)) {
            self.add_decimals(DecimalSet::decode(list).into());
        }
    }

    /// Adds all that was added to `other`.
    pub fn merge(&mut self, mut other: Self) {
        if other.sorted > self.keys.len() {
            std::mem::swap(&mut self.keys, &mut other.keys);
            self.sorted = other.sorted;
        }
        self.extend(other.keys.into_iter());
        other.decimals.into_iter().for_each(|decimals| self.add_decimals(decimals));
    }

    /// Makes it as small as it can be, which serialising it would otherwise do to a copy.
    pub fn tidy(&mut self) {
        self.tidy_keys();
        if self.keys.len() >= if self.decimals.is_some() { 1 } else { FEW_KEYS }
            && DecimalSet::of(&[unrank(self.keys[0])]).is_some()
            && let values = Vec::from_iter(self.keys.iter().copied().map(unrank))
            && let Some(decimals) = DecimalSet::of(&values)
        {
            (self.keys, self.sorted) = (Vec::new(), 0);
            self.add_decimals(decimals.into());
            self.tidy_keys();
        }
        self.decimals.iter_mut().for_each(|it| it.tidy());
    }

    /// How many keys it has.
    pub fn count(&mut self) -> usize {
        self.tidy();
        if let Some(count) =
            self.decimals.as_ref().filter(|_| self.keys.is_empty()).and_then(|it| it.count())
        {
            return count;
        }
        self.decimals.take().into_iter().for_each(|decimals| self.add_ranks_of(&decimals));
        self.tidy_keys();
        self.sorted
    }

    /// The memory that it holds besides its own size.
    #[inline]
    pub fn heap_bytes(&self) -> usize {
        let decimals = self.decimals.as_ref();
        self.keys.capacity() * size_of::<i64>()
            + decimals.map_or(0, |it| size_of::<DecimalSet>() + it.heap_bytes())
    }

    fn add_decimals(&mut self, new: Box<DecimalSet>) {
        let Some(own) = &mut self.decimals else { return self.decimals = Some(new) };
        if !own.merge(&new) {
            self.add_ranks_of(&new);
        }
    }

    fn add_ranks_of(&mut self, decimals: &DecimalSet) {
        self.extend(decimals.values().map(rank));
    }

    fn tidy_keys(&mut self) {
        let new = &self.keys[self.sorted..];
        if new.is_empty() {
            return;
        }
        // What comes from other states is in a few runs, which the sort only merges.
        if new.windows(2).filter(|pair| pair[0] > pair[1]).count() > FEW_RUNS {
            let new = tally(new);
            self.keys.splice(self.sorted.., new.into_iter().map(|(key, _)| key));
        }
        self.keys.sort();
        self.keys.dedup();
        self.keys.shrink_to(2 * self.keys.len());
        self.sorted = self.keys.len();
    }
}

impl Serialize for Distinct {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let mut tidied = Cow::Borrowed(self);
        if self.sorted < self.keys.len() || self.decimals.as_ref().is_some_and(|it| !it.is_tidy()) {
            tidied.to_mut().tidy();
        }
        let keys = Vec::from_iter(tidied.keys.iter().map(|key| key.to_le_bytes()));
        (Bytes(keys.as_flattened()), &tidied.decimals).serialize(to)
    }
}

/// A serialised [`Distinct`], whose lists are still bytes.
#[derive(Deserialize)]
pub struct EncodedDistinct<'a> {
    keys: &'a [u8],
    #[serde(borrow)]
    decimals: Option<Encoded<'a>>,
}

impl EncodedDistinct<'_> {
    /// The set without its decimals.
    fn of_keys(&self) -> Distinct {
        let keys = Vec::from_iter(self.keys.as_chunks().0.iter().copied().map(i64::from_le_bytes));
        Distinct { sorted: keys.len(), keys, decimals: None }
    }
}

impl<'de> Deserialize<'de> for Distinct {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let encoded = EncodedDistinct::deserialize(from)?;
        let decimals = encoded.decimals.map(|it| DecimalSet::decode(it).into());
        Ok(Self { decimals, ..encoded.of_keys() })
    }
}
