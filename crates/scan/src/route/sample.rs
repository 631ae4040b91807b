//! Estimating a scan of many windows from a few of them.
//!
//! To estimate, all three replicas of a partition need their dictionaries, though only one will be
//! read. Over 90 days that would cost more than the query, and one day of a shard is much like another.
//! So sealed partitions are asked only in the last two windows and in the second, which is the first
//! that a filter takes in whole. Each other one is taken to cost, layout by layout, what one of those does.

use std::collections::BTreeMap;
use std::sync::Arc;

use trefoil_catalog::{Partition, Placement};

use super::inquiry::ByNode;

/// Some of a scan's partitions, which speak for all.
pub(super) struct Sample<'a> {
    all: &'a [Arc<Partition>],
    pub asked: Vec<Arc<Partition>>,
    /// For each of `all`, its position in `asked`.
    places: Vec<Option<usize>>,
}

impl<'a> Sample<'a> {
    pub fn of(all: &'a [Arc<Partition>]) -> Self {
        let described = all.iter().map(|it| (it.time.first, it.shard, it.seal().is_some()));
        let mut asked = Vec::new();
        let place = |(partition, is_asked): (&Arc<Partition>, bool)| {
            asked.extend(is_asked.then(|| partition.clone()));
            is_asked.then(|| asked.len() - 1)
        };
        let places = all.iter().zip(are_asked(&described.collect::<Vec<_>>())).map(place).collect();
        Self { all, asked, places }
    }

    /// Whether the partition at this position is asked.
    pub fn has(&self, at: usize) -> bool {
        self.places[at].is_some()
    }

    /// The estimates of all, given those of the ones that were asked.
    pub fn spread(&self, known: Vec<ByNode>) -> Vec<ByNode> {
        if self.asked.len() == self.all.len() {
            return known;
        }
        // The best witness of a shard's layout is in its own order, and has the most to read.
        let mut usual = BTreeMap::new();
        for (partition, known) in self.asked.iter().zip(&known) {
            for replica in &partition.replicas {
                let Some(&estimate) = known.get(&replica.member.node) else { continue };
                let best = usual.entry((partition.shard, replica.layout)).or_insert(estimate);
                *best = std::cmp::max_by_key(*best, estimate, |it| (it.is_settled, it.rows));
            }
        }
        let guess = |partition: &Partition| {
            let like = |replica: &Placement| {
                Some((replica.member.node, *usual.get(&(partition.shard, replica.layout))?))
            };
            partition.replicas.iter().filter_map(like).collect()
        };
        let each = self.all.iter().zip(&self.places);
        each.map(|(it, place)| place.map_or_else(|| guess(it), |at| known[at].clone())).collect()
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
