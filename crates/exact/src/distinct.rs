//! The different values of some numbers, in a form that is quick to keep in tiles and to merge.
//!
//! A hash set would be filled again from each tile at every refresh. Here the numbers are kept in order, and
//! [decimals](crate::decimals) by their codes, which take a byte each and are merged as bits.

use std::borrow::Cow;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Decimals;
use crate::order::{rank, unrank};
use crate::sketch::Bytes;
use crate::tally::tally;

/// Keys are sorted in once at least so many wait, and decimals once so many do.
const WAITING: usize = 1024;
const WAITING_DECIMALS: usize = 32 << 10;
const FEW_RUNS: usize = 16;
/// Fewer keys are not worth coding.
const FEW_KEYS: usize = 16;

/// A set of *keys*: any integers, such as the [`rank`]s of doubles.
#[derive(Clone, Debug, Default)]
pub struct Distinct {
    /// The first `sorted` are in order, and differ.
    keys: Vec<i64>,
    sorted: usize,
    /// Those whose ranks are further keys. Their counts mean nothing.
    decimals: Option<Box<Decimals>>,
}

impl Distinct {
    /// Adds some keys.
    pub fn extend(&mut self, keys: impl Iterator<Item = i64>) {
        self.keys.extend(keys);
        if self.keys.len() - self.sorted >= self.sorted.max(WAITING) {
            self.tidy_keys();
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
        if self.keys.len() >= FEW_KEYS
            && Decimals::of(&[unrank(self.keys[0])]).is_some()
            && let values = Vec::from_iter(self.keys.iter().copied().map(unrank))
            && let Some(decimals) = Decimals::of(&values)
        {
            (self.keys, self.sorted) = (Vec::new(), 0);
            self.add_decimals(decimals.into());
            self.tidy_keys();
        }
        self.decimals.iter_mut().for_each(|it| it.tidy_as_set());
    }

    /// How many keys it has.
    pub fn count(&mut self) -> usize {
        if let Some(decimals) = &mut self.decimals {
            decimals.tidy_as_set();
            if self.keys.is_empty() && decimals.are_different() {
                return decimals.len();
            }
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
            + decimals.map_or(0, |it| size_of::<Decimals>() + it.heap_bytes())
    }

    fn add_decimals(&mut self, new: Box<Decimals>) {
        let Some(own) = &mut self.decimals else { return self.decimals = Some(new) };
        if !own.merge(&new) {
            self.add_ranks_of(&new);
        } else if own.untidy() >= (own.len() / 2).max(WAITING_DECIMALS) {
            own.tidy_as_set();
        }
    }

    fn add_ranks_of(&mut self, decimals: &Decimals) {
        self.extend(decimals.values().into_iter().map(rank));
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
        if self.sorted < self.keys.len() || self.decimals.as_ref().is_some_and(|it| it.untidy() > 0)
        {
            tidied.to_mut().tidy();
        }
        let keys = Vec::from_iter(tidied.keys.iter().map(|key| key.to_le_bytes()));
        (Bytes(keys.as_flattened()), &tidied.decimals).serialize(to)
    }
}

impl<'de> Deserialize<'de> for Distinct {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let (bytes, decimals) = <(&[u8], _)>::deserialize(from)?;
        let keys = Vec::from_iter(bytes.as_chunks().0.iter().copied().map(i64::from_le_bytes));
        Ok(Self { sorted: keys.len(), keys, decimals })
    }
}
