//! Estimating a scan of many partitions from a few of them.
//!
//! A quote costs each of three replicas about as much as a refresh costs one, and needs its dictionary. But one
//! shard is much like another, and one day of a shard much like the next. So:
//!
//! - Sealed partitions are asked only in the last two windows and in the second, which is the first that a filter
//!   takes in whole. Each other one is taken to cost, layout by layout, what its shard does there.
//! - Of a window with many partitions, only a few *witnesses* are asked. Each other one is taken to cost their mean.
//!   Every node picks the same witnesses, and so the same layouts.

use std::collections::BTreeMap;
use std::sync::Arc;

use trefoil_catalog::{Partition, Placement};
use trefoil_router::Quote;

use super::inquiry::ByNode;

const WITNESSES: usize = 3;
/// In a window with more partitions than this, witnesses speak for the rest.
const FEW: usize = 8;

/// Some of a scan's partitions, which speak for all.
pub(super) struct Sample<'a> {
    pub all: &'a [Arc<Partition>],
    pub asked: Vec<Arc<Partition>>,
    /// For each of `all`.
    roles: Vec<Role>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Role {
    Asked,
    /// The witnesses of its window speak for it.
    Peer,
    LongAgo,
}

impl<'a> Sample<'a> {
    /// Of partitions in the order of their windows, with no witnesses.
    pub fn of(all: &'a [Arc<Partition>]) -> Self {
        let described = all.iter().map(|it| (it.time.first, it.shard, it.seal().is_some()));
        let role = |is_asked| if is_asked { Role::Asked } else { Role::LongAgo };
        Self::with_roles(all, are_asked(&Vec::from_iter(described)).into_iter().map(role).collect())
    }

    fn with_roles(all: &'a [Arc<Partition>], roles: Vec<Role>) -> Self {
        let asked = all.iter().zip(&roles).filter(|(_, role)| **role == Role::Asked);
        Self { all, asked: asked.map(|(partition, _)| partition.clone()).collect(), roles }
    }

    /// The same with witnesses, if some window has many partitions. It still asks those that are `unlike` the others.
    pub fn thinned(&self, unlike: impl FnOnce(&[Arc<Partition>]) -> Vec<bool>) -> Option<Self> {
        let windows = || self.asked.chunk_by(|one, other| one.time == other.time);
        windows().any(|window| window.len() > FEW).then_some(())?;
        let witnesses = windows().flat_map(|window| are_witnesses(window.len()));
        let mut stay = witnesses.zip(unlike(&self.asked)).map(|(one, other)| one || other);
        let role = |&role: &Role| match role {
            Role::Asked if stay.next() == Some(false) => Role::Peer,
            other => other,
        };
        Some(Self::with_roles(self.all, self.roles.iter().map(role).collect()))
    }

    /// Whether the partition at this position is in a window of which nothing is asked.
    pub fn is_long_ago(&self, at: usize) -> bool {
        self.roles[at] == Role::LongAgo
    }

    /// The estimates of all, given those of the ones that were asked.
    pub fn spread(&self, known: Vec<ByNode>) -> Vec<ByNode> {
        if self.asked.len() == self.all.len() {
            return known;
        }
        let mut heard = BTreeMap::<_, Vec<Quote>>::new();
        for (partition, known) in self.asked.iter().zip(&known) {
            for (layout, quote) in by_layout(partition, known) {
                heard.entry((partition.time.first, layout)).or_default().push(quote);
            }
        }
        let means =
            BTreeMap::from_iter(heard.into_iter().map(|(key, all)| (key, Quote::mean(all))));
        let mut known = known.into_iter();
        let has_peers = self.roles.contains(&Role::Peer);
        let estimate = |(partition, role): (&Arc<Partition>, &Role)| {
            let as_peer = || guess(partition, |layout| means.get(&(partition.time.first, layout)));
            match role {
                Role::Asked if has_peers => {
                    as_peer().into_iter().chain(known.next().unwrap_or_default()).collect()
                }
                Role::Asked => known.next().unwrap_or_default(),
                Role::Peer => as_peer(),
                Role::LongAgo => ByNode::new(),
            }
        };
        let mut all = Vec::from_iter(self.all.iter().zip(&self.roles).map(estimate));
        if self.roles.contains(&Role::LongAgo) {
            self.spread_to_long_ago(&mut all);
        }
        all
    }

    /// What speaks best for a shard's layout is in its own order, and has the most to read.
    fn spread_to_long_ago(&self, estimates: &mut [ByNode]) {
        let mut usual = BTreeMap::new();
        for (partition, known) in self.all.iter().zip(&*estimates) {
            for (layout, quote) in by_layout(partition, known) {
                let best = usual.entry((partition.shard, layout)).or_insert(quote);
                *best = std::cmp::max_by_key(*best, quote, |it| (it.is_settled, it.rows));
            }
        }
        for (at, partition) in self.all.iter().enumerate().filter(|&(at, _)| self.is_long_ago(at)) {
            estimates[at] = guess(partition, |layout| usual.get(&(partition.shard, layout)));
        }
    }
}

fn by_layout(partition: &Partition, known: &ByNode) -> impl Iterator<Item = (usize, Quote)> {
    partition.replicas.iter().filter_map(|it| Some((it.layout, *known.get(&it.member.node)?)))
}

fn guess<'a>(partition: &Partition, of_layout: impl Fn(usize) -> Option<&'a Quote>) -> ByNode {
    let like = |replica: &Placement| Some((replica.member.node, *of_layout(replica.layout)?));
    partition.replicas.iter().filter_map(like).collect()
}

/// Whether each of so many partitions of one window is asked.
fn are_witnesses(count: usize) -> impl Iterator<Item = bool> {
    (0..count).map(move |at| count <= FEW || at * WITNESSES % count < WITNESSES)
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
    fn a_window_of_many_partitions_has_three_witnesses() {
        let witnesses = |count| {
            Vec::from_iter((0..).zip(are_witnesses(count)).filter(|it| it.1).map(|it| it.0))
        };
        assert_eq!(witnesses(64), [0, 22, 43]);
        assert_eq!(witnesses(FEW).len(), FEW);
        assert!((FEW + 1..300).all(|count| witnesses(count).len() == WITNESSES));
    }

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
