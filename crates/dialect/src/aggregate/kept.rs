//! The values that an exact percentile keeps. Readings have few distinct values, so once there are
//! many, each that repeats is kept once with its count.

use std::hash::Hash;

use foldhash::HashMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::keys::Listed;

/// So many keys are listed before they are counted, so that one group's table is in the cache meanwhile.
const MIN_LISTED: usize = 1024;
/// So many are counted before they travel, since their receiver has those of all senders to count, on one thread.
const MIN_SENT: usize = 64;
/// After counting, the list may grow to so many times what is left of it.
const GROWTH: usize = 4;
/// The table has room for some keys, and for one in so many of all. Those that find none stay listed.
const LEAST_ROOM: usize = 512;
const KEYS_PER_ENTRY: usize = 8;

#[derive(Clone, Debug)]
pub(super) struct Kept<K> {
    keys: Vec<K>,
    counted: Option<Box<Counted<K>>>,
    /// The memory that all the keys point to.
    heap_bytes: usize,
}

#[derive(Clone, Debug)]
struct Counted<K> {
    /// More keys, each with how often it has come.
    counts: HashMap<K, usize>,
    /// The same for those that it arrived with, which are mostly only to be counted in another's table.
    arrived: Vec<(K, usize)>,
    /// The sum of all those.
    total: usize,
    /// How many keys the last counting left in the list.
    left: usize,
}

impl<K> Default for Kept<K> {
    fn default() -> Self {
        Self { keys: Vec::new(), counted: None, heap_bytes: 0 }
    }
}

impl<K> Default for Counted<K> {
    fn default() -> Self {
        Self { counts: HashMap::default(), arrived: Vec::new(), total: 0, left: 0 }
    }
}

impl<K> Counted<K> {
    /// A key may come twice.
    fn iter(&self) -> impl Iterator<Item = (&K, usize)> {
        let arrived = self.arrived.iter().map(|(key, count)| (key, count));
        self.counts.iter().chain(arrived).map(|(key, &count)| (key, count))
    }
}

impl<K: Listed + Clone + Ord + Hash> Kept<K> {
    pub fn len(&self) -> usize {
        self.keys.len() + self.counted.as_ref().map_or(0, |it| it.total)
    }

    pub fn bytes(&self) -> usize {
        let entries =
            self.counted.as_ref().map_or(0, |it| it.counts.capacity() * 8 / 7 + it.arrived.len());
        self.keys.capacity() * size_of::<K>()
            + entries * (size_of::<(K, usize)>() + 1)
            + self.heap_bytes
    }

    #[inline]
    pub fn extend(&mut self, keys: impl IntoIterator<Item = K>) {
        let start = self.keys.len();
        self.keys.extend(keys);
        self.heap_bytes += self.keys[start..].iter().map(K::heap_bytes).sum::<usize>();
        if self.keys.len()
            >= self.counted.as_ref().map_or(MIN_LISTED, |it| MIN_LISTED / GROWTH + GROWTH * it.left)
        {
            self.count();
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.add_counts(other.counts().map(|(key, count)| (key.clone(), count)));
        self.extend(other.keys.iter().cloned());
    }

    /// Makes it smaller for its journey.
    pub fn tidy(&mut self) {
        if self.keys.len() >= MIN_SENT + self.counted.as_ref().map_or(0, |it| it.left) {
            self.count();
        }
    }

    /// The key that would be at `index` if all were sorted.
    pub fn select(&mut self, mut index: usize) -> &K {
        let mut counts = Vec::from_iter(self.counted.iter().flat_map(|it| it.iter()));
        let (mut counts, mut keys) = (&mut counts[..], &mut self.keys[..]);
        // Each round halves the counted keys, and drops the listed ones on the wrong side of their median.
        while !counts.is_empty() {
            let (lower, &mut (median, count), upper) = counts.select_nth_unstable(counts.len() / 2);
            let mut listed_below = 0;
            for at in 0..keys.len() {
                let is_below = keys[at] < *median;
                keys.swap(listed_below, at);
                listed_below += usize::from(is_below);
            }
            let below = listed_below + lower.iter().map(|it| it.1).sum::<usize>();
            if index < below {
                (counts, keys) = (lower, &mut keys[..listed_below]);
            } else if index < below + count {
                return median;
            } else {
                (counts, keys, index) = (upper, &mut keys[listed_below..], index - below - count);
            }
        }
        keys.select_nth_unstable(index).1
    }

    fn counts(&self) -> impl Iterator<Item = (&K, usize)> {
        self.counted.iter().flat_map(|it| it.iter())
    }

    fn add_counts(&mut self, counts: impl Iterator<Item = (K, usize)>) {
        for (key, count) in counts {
            let counted = self.counted.get_or_insert_default();
            let bytes = key.heap_bytes();
            let known = counted.counts.entry(key).or_insert(0);
            self.heap_bytes += if *known == 0 { bytes } else { 0 };
            *known += count;
            counted.total += count;
        }
    }

    /// Moves the listed keys into the table, as far as it has room.
    #[cold]
    fn count(&mut self) {
        let (room, listed) = (LEAST_ROOM + self.len() / KEYS_PER_ENTRY, self.keys.len());
        let Counted { counts, total, left, .. } = &mut **self.counted.get_or_insert_default();
        counts.reserve(LEAST_ROOM.saturating_sub(counts.len()) / 2);
        // Once most keys find no room, the rest are not looked for.
        let mut patience = LEAST_ROOM / 4;
        self.keys.retain(|key| {
            if patience == 0 {
                return true;
            } else if let Some(count) = counts.get_mut(key) {
                (*count, patience) = (*count + 1, patience + GROWTH);
                self.heap_bytes -= key.heap_bytes();
                return false;
            }
            patience -= usize::from(counts.len() >= room);
            counts.len() >= room || counts.insert(key.clone(), 1).is_some()
        });
        *left = self.keys.len();
        *total += listed - *left;
    }
}

/// The form in which it travels.
#[derive(Serialize, Deserialize)]
#[serde(bound = "K: Listed")]
struct Lists<K> {
    /// The counted keys, and then the listed ones.
    #[serde(serialize_with = "K::write_list", deserialize_with = "K::read_list")]
    keys: Vec<K>,
    counts: Vec<usize>,
}

impl<K: Listed + Clone + Ord + Hash> Serialize for Kept<K> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let (mut keys, counts): (Vec<_>, _) =
            self.counts().map(|(key, count)| (key.clone(), count)).unzip();
        keys.extend_from_slice(&self.keys);
        Lists { keys, counts }.serialize(to)
    }
}

impl<'de, K: Listed + Clone + Ord + Hash> Deserialize<'de> for Kept<K> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let Lists::<K> { mut keys, counts } = Lists::deserialize(from)?;
        let heap_bytes = keys.iter().map(K::heap_bytes).sum();
        let counted = (!counts.is_empty()).then(|| {
            let arrived = Vec::from_iter(keys.drain(..counts.len().min(keys.len())).zip(counts));
            let total = arrived.iter().map(|it| it.1).sum();
            Box::new(Counted { arrived, total, ..Counted::default() })
        });
        Ok(Self { keys, counted, heap_bytes })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sent(mut kept: Kept<i64>) -> Kept<i64> {
        kept.tidy();
        postcard::from_bytes(&postcard::to_stdvec(&kept).unwrap()).unwrap()
    }

    #[test]
    fn counted_keys_are_where_sorted_ones_are_and_take_little_room() {
        // Every hundredth is unlike any other.
        let key = |n: i64| if n % 100 == 0 { n - 1_000_000 } else { n * 7919 % 500 * 1000 };
        let (mut kept, mut all) = (Kept::default(), Vec::new());
        for part in [0..1_500_000, 1_500_000..1_500_007, 1_500_007..3_000_000] {
            let mut other = Kept::default();
            part.clone().for_each(|n| other.extend([key(n)]));
            kept = sent(kept);
            kept.merge(&sent(other));
            all.extend(part.map(key));
        }
        all.sort_unstable();
        assert!(kept.len() == all.len() && kept.bytes() < all.len() * 3);
        for index in (0..all.len()).step_by(29_989).chain([all.len() - 1]) {
            assert_eq!(*kept.select(index), all[index], "{index}");
        }
    }
}
