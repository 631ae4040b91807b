//! The values that an exact percentile keeps. Readings have few distinct values, so once there are
//! many, each that repeats is kept once with its count.

use serde::{Deserialize, Serialize};

use super::keys::Listed;

/// Counting costs a sort, so so many keys are simply listed.
const MIN_COUNTED: usize = 1 << 18;
/// After counting, the list may grow to so many times what is left.
const GROWTH: usize = 4;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(bound = "K: Listed")]
pub(super) struct Kept<K> {
    #[serde(serialize_with = "K::write_list", deserialize_with = "K::read_list")]
    keys: Vec<K>,
    /// More keys, each with how often it has come.
    counted: Vec<(K, usize)>,
    /// How many entries both had after they were last counted.
    settled: usize,
    /// The memory that all the keys point to.
    heap_bytes: usize,
}

impl<K> Default for Kept<K> {
    fn default() -> Self {
        Self { keys: Vec::new(), counted: Vec::new(), settled: 0, heap_bytes: 0 }
    }
}

impl<K: Listed + Clone + Ord> Kept<K> {
    pub fn len(&self) -> usize {
        self.keys.len() + self.counted.iter().map(|(_, count)| count).sum::<usize>()
    }

    pub fn bytes(&self) -> usize {
        self.keys.capacity() * size_of::<K>()
            + self.counted.capacity() * size_of::<(K, usize)>()
            + self.heap_bytes
    }

    #[inline]
    pub fn extend(&mut self, keys: impl IntoIterator<Item = K>) {
        let start = self.keys.len();
        self.keys.extend(keys);
        self.heap_bytes += self.keys[start..].iter().map(K::heap_bytes).sum::<usize>();
        if self.keys.len() + self.counted.len() >= MIN_COUNTED.max(GROWTH * self.settled) {
            self.count();
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.heap_bytes += other.counted.iter().map(|(key, _)| key.heap_bytes()).sum::<usize>();
        self.counted.extend_from_slice(&other.counted);
        self.extend(other.keys.iter().cloned());
    }

    /// The key that would be at `index` if all were sorted.
    pub fn select(&mut self, mut index: usize) -> &K {
        if self.counted.is_empty() {
            return self.keys.select_nth_unstable(index).1;
        }
        self.count();
        let mut below = 0;
        for (key, count) in &self.counted {
            below += self.keys[below..].partition_point(|it| it < key);
            if index < below {
                break;
            } else if index < below + count {
                return key;
            }
            index -= count;
        }
        &self.keys[index]
    }

    /// Sorts both lists, and moves each repeat of a key from the first to the second.
    #[cold]
    fn count(&mut self) {
        self.keys.sort_unstable();
        let repeated = self.keys.chunk_by(K::eq).filter(|same| same.len() > 1);
        self.counted.extend(repeated.map(|same| (same[0].clone(), same.len() - 1)));
        self.keys.dedup();
        self.counted.sort_by(|a, b| a.0.cmp(&b.0));
        self.counted.dedup_by(|next, kept| {
            let is_same = next.0 == kept.0;
            kept.1 += if is_same { next.1 } else { 0 };
            is_same
        });
        self.settled = self.keys.len() + self.counted.len();
        let all = self.keys.iter().chain(self.counted.iter().map(|(key, _)| key));
        self.heap_bytes = all.map(K::heap_bytes).sum();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counted_keys_are_where_sorted_ones_are_and_take_little_room() {
        // Every hundredth is unlike any other.
        let key = |n: i64| if n % 100 == 0 { n - 1_000_000 } else { n * 7919 % 500 * 1000 };
        let (mut kept, mut all) = (Kept::default(), Vec::new());
        for part in [0..1_500_000, 1_500_000..1_500_007, 1_500_007..3_000_000] {
            let mut other = Kept::default();
            part.clone().for_each(|n| other.extend([key(n)]));
            kept.merge(&other);
            all.extend(part.map(key));
        }
        all.sort_unstable();
        assert!(kept.len() == all.len() && kept.bytes() < all.len() * 3);
        for index in (0..all.len()).step_by(29_989).chain([all.len() - 1]) {
            assert_eq!(*kept.select(index), all[index], "{index}");
        }
    }
}
