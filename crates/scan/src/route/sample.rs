//! Pricing a scan of many days from a few of them.
//!
//! One day of a shard is much like the next. So sealed partitions are asked only in the last two windows and in the second,
//! which is the first that a filter takes in whole. Each other one is taken to cost, layout by layout, what its shard does there.

use std::collections::BTreeMap;
use std::sync::Arc;

use trefoil_catalog::{Partition, Placement};

use super::prices::Quotes;

/// Some of a scan's partitions, which speak for all.
pub(super) struct Sample<'a> {
    all: &'a [Arc<Partition>],
    pub asked: Vec<Arc<Partition>>,
    /// For each of `all`.
    are_asked: Vec<bool>,
}

impl<'a> Sample<'a> {
    /// Of partitions in the order of their windows.
    pub fn of(all: &'a [Arc<Partition>]) -> Self {
        let described = all.iter().map(|it| (it.time.first, it.shard, it.seal().is_some()));
        let are_asked = are_asked(&Vec::from_iter(described));
        let asked = all.iter().zip(&are_asked).filter(|(_, is_asked)| **is_asked);
        Self { all, asked: asked.map(|(partition, _)| partition.clone()).collect(), are_asked }
    }

    /// Whether the partition at this position is in a window of which nothing is asked.
    pub fn is_long_ago(&self, at: usize) -> bool {
        !self.are_asked[at]
    }

    /// The quotes of all, given those of the ones that were asked.
    pub fn spread(&self, known: Vec<Quotes>) -> Vec<Quotes> {
        if self.asked.len() == self.all.len() {
            return known;
        }
        // A shard's partition with the most rows is the likeliest to be a whole window, and of equals the cheapest is sorted.
        let mut usual = BTreeMap::new();
        for (partition, quotes) in self.asked.iter().zip(&known) {
            for (replica, quote) in partition.replicas.iter().zip(quotes) {
                let Some(quote) = *quote else { continue };
                let best = usual.entry((partition.shard, replica.layout)).or_insert(quote);
                *best = std::cmp::max_by_key(*best, quote, |it| {
                    (it.rows.checked_ilog2(), std::cmp::Reverse(it.blocks))
                });
            }
        }
        let mut known = known.into_iter();
        let quotes = |(partition, &is_asked): (&Arc<Partition>, &bool)| {
            let like = |replica: &Placement| usual.get(&(partition.shard, replica.layout)).copied();
            if is_asked {
                known.next().unwrap_or_default()
            } else {
                partition.replicas.iter().map(like).collect()
            }
        };
        self.all.iter().zip(&self.are_asked).map(quotes).collect()
    }
}

/// Whether to ask each partition, given its window, its shard and whether it is sealed.
fn are_asked(all: &[(i64, u32, bool)]) -> Vec<bool> {
    let mut windows: Vec<i64> = all.iter().map(|&(window, ..)| window).collect();
    windows.sort_unstable();
    windows.dedup();
    let [_, second, .., last_but_one, last] = windows[..] else { return vec![true; all.len()] };
    let is_sampled = |window| [second, last_but_one, last].contains(&window);
    let mut shards: Vec<u32> = all.iter().filter(|it| is_sampled(it.0)).map(|it| it.1).collect();
    shards.sort_unstable();
    let is_asked = |&(window, shard, is_sealed): &(i64, u32, bool)| {
        !is_sealed || is_sampled(window) || shards.binary_search(&shard).is_err()
    };
    all.iter().map(is_asked).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_windows_speak_for_the_sealed_partitions_of_their_shards() {
        let asked = |windows: i64, odd: (i64, u32, bool)| {
            let partition = |at| if at == odd.0 { odd } else { (at, 0, true) };
            let asked = are_asked(&(0..windows).map(partition).collect::<Vec<_>>());
            (0..windows).filter(|&at| asked[at as usize]).collect::<Vec<_>>()
        };
        assert_eq!(asked(3, (0, 0, true)), [0, 1, 2]);
        assert_eq!(asked(90, (0, 0, true)), [1, 88, 89]);
        assert_eq!(asked(90, (7, 0, false)), [1, 7, 88, 89], "one that takes writes");
        assert_eq!(asked(90, (7, 5, true)), [1, 7, 88, 89], "a shard that no other window has");
    }
}
