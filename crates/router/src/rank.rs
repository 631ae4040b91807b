//! The order in which to ask each partition's replicas: the first is chosen, the rest are fallbacks.
//!
//! A replica caches the parts of the panels that it serves, so the same panel should go to the same
//! replica from every node. No node knows what another has sent. Instead each scan has a *home* that
//! all of them agree on, the replica with the fewest blocks, and leaves it only for a clear gain.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trefoil_model::NodeId;

use crate::cost::{Load, discount, finish_time, read_time};

/// Estimates that differ by less than one part in so many are a tie, which the layouts' order breaks.
const TIE: u64 = 16;
/// To leave home, a scan must gain this much, and one part in so many of its reading.
const LEAST_GAIN: (Duration, u64) = (Duration::from_millis(4), 4);
/// A block that a new replica has yet to sort counts so many times. Else the replica would draw
/// panels from a warm one as soon as it was a little better, and they would all start cold on it.
const UNSORTED_WEIGHT: u64 = 8;

/// How to choose among a partition's replicas: the setting `trefoil.routing`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Policy {
    /// The replica that is predicted to finish first.
    #[default]
    Adaptive,
    /// The replica that reads the fewest blocks, however busy its node is.
    FewestBlocks,
    /// Each replica in turn.
    RoundRobin,
}

/// A replica that could serve one partition of a scan.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Candidate {
    /// The node that holds it.
    pub node: NodeId,
    /// Its position in the table's layouts.
    pub layout: usize,
    /// The blocks that it would read, if it has said.
    pub blocks: Option<u64>,
    /// Those of them that are not yet in its own order.
    pub unsorted_blocks: u64,
    /// What its node is busy with.
    pub load: Load,
    /// How much later than the others it has been answering.
    pub lateness: Duration,
    /// Whether it, or its node, has lately failed to answer.
    pub suspect: bool,
    /// The blocks that it should take as a hedge, if [`rank`] finds it fit to be one.
    pub hedge_blocks: Option<u64>,
}

impl Candidate {
    fn is_doubtful(&self) -> (bool, bool) {
        (self.suspect, self.blocks.is_none())
    }

    fn weight(&self) -> u64 {
        let surcharge = self.unsorted_blocks.saturating_mul(UNSORTED_WEIGHT - 1);
        self.blocks.unwrap_or(0).saturating_add(surcharge)
    }
}

/// Sorts the candidates of each partition of one scan, best first. `turn` counts the scans so far.
///
/// Under every policy suspects come last, behind those that gave no estimate. An estimate may have
/// been made for other constants, so a partition that had nothing to read is given the blocks of one
/// that had. `cost` is what such queries have lately cost, if that is known.
pub fn rank(policy: Policy, turn: u64, cost: Option<Duration>, partitions: &mut [Vec<Candidate>]) {
    let fewest = |all: &Vec<Candidate>| all.iter().filter_map(|one| one.blocks).min();
    let blocks = partitions.iter().filter_map(fewest).fold(0, u64::saturating_add);
    let discount = cost.map_or(1, |cost| discount(blocks, cost));
    fill_in_empty(partitions);
    for candidates in partitions.iter_mut().filter(|candidates| !candidates.is_empty()) {
        // Each sort is stable, so the order so far settles whatever its key leaves open.
        candidates.sort_by_key(|candidate| (candidate.layout, candidate.node));
        match policy {
            Policy::Adaptive => {
                let home = home(candidates);
                candidates.sort_by_key(|candidate| {
                    let blocks = candidate.weight().div_ceil(discount);
                    let toll = LEAST_GAIN.0 + read_time(blocks / LEAST_GAIN.1);
                    let toll = if Some(candidate.node) == home { Duration::ZERO } else { toll };
                    finish_time(blocks, candidate.load, candidate.lateness) + toll
                });
                for one in
                    candidates.iter_mut().filter(|one| !one.suspect && one.lateness.is_zero())
                {
                    one.hedge_blocks = one.blocks.map(|blocks| blocks / discount);
                }
            }
            Policy::FewestBlocks => candidates.sort_by_key(|candidate| candidate.blocks),
            Policy::RoundRobin => {
                let first = turn % candidates.len() as u64;
                candidates.rotate_left(first as usize);
            }
        }
        candidates.sort_by_key(Candidate::is_doubtful);
    }
}

fn home(candidates: &[Candidate]) -> Option<NodeId> {
    let mut sound = candidates.iter().filter(|candidate| candidate.is_doubtful() == (false, false));
    let fewest = sound.clone().map(Candidate::weight).min()?;
    sound.find(|candidate| candidate.weight() - fewest <= fewest / TIE).map(|home| home.node)
}

fn fill_in_empty(partitions: &mut [Vec<Candidate>]) {
    let is_empty = |all: &[Candidate]| all.iter().all(|one| one.blocks.unwrap_or(0) == 0);
    let mut most = BTreeMap::<usize, u64>::new();
    for candidates in partitions.iter() {
        let worst = candidates.iter().filter_map(|candidate| candidate.blocks).max();
        for candidate in candidates {
            let most = most.entry(candidate.layout).or_default();
            *most = candidate.blocks.or(worst).unwrap_or(0).max(*most);
        }
    }
    for candidate in partitions.iter_mut().filter(|all| is_empty(all)).flatten() {
        candidate.blocks = candidate.blocks.map(|_| most[&candidate.layout]);
    }
}

#[cfg(test)]
mod tests {
    use super::Policy::*;
    use super::*;

    fn replicas(blocks: [u64; 3]) -> Vec<Candidate> {
        let candidate = |layout: usize| Candidate {
            node: NodeId(9 - layout as u32),
            layout,
            blocks: Some(blocks[layout]),
            ..Candidate::default()
        };
        vec![candidate(2), candidate(0), candidate(1)]
    }

    fn layouts(candidates: &[Candidate]) -> Vec<usize> {
        candidates.iter().map(|candidate| candidate.layout).collect()
    }

    #[test]
    fn each_policy_orders_the_replicas_as_documented() {
        type Change = fn(&mut Candidate);
        let idle: Change = |_| {};
        let busy: Change = |best| best.load = Load { scans: 2, blocks: 9000, threads: 4 };
        let swamped: Change = |best| best.load = Load { scans: 80, blocks: 9000, threads: 4 };
        let lagging: Change = |best| best.lateness = Duration::from_secs(2);
        let crowded: Change = |best| best.load = Load { scans: 20, blocks: 9000, threads: 4 };
        let half_sorted: Change = |best| (best.blocks, best.unsorted_blocks) = (Some(30), 25);
        let nearly_sorted: Change = |best| (best.blocks, best.unsorted_blocks) = (Some(12), 3);
        let nearly_tied: Change = |best| best.blocks = Some(48);
        let silent: Change = |best| best.blocks = None;
        let suspect: Change = |best| best.suspect = true;
        for (case, policy, turn, change, expected) in [
            ("idle", Adaptive, 0, idle, [2, 1, 0]),
            ("a little busy", Adaptive, 0, busy, [2, 1, 0]),
            ("a small gain is not worth a cold cache", Adaptive, 0, crowded, [2, 1, 0]),
            ("half sorted", Adaptive, 0, half_sorted, [1, 0, 2]),
            ("nearly sorted", Adaptive, 0, nearly_sorted, [2, 1, 0]),
            ("nearly tied", Adaptive, 0, nearly_tied, [1, 2, 0]),
            ("swamped", Adaptive, 0, swamped, [1, 2, 0]),
            ("lagging", Adaptive, 0, lagging, [1, 0, 2]),
            ("silent", Adaptive, 0, silent, [1, 0, 2]),
            ("suspect", Adaptive, 0, suspect, [1, 0, 2]),
            ("load is ignored", FewestBlocks, 0, swamped, [2, 1, 0]),
            ("lateness is ignored", FewestBlocks, 0, lagging, [2, 1, 0]),
            ("suspect", FewestBlocks, 0, suspect, [1, 0, 2]),
            ("first turn", RoundRobin, 0, idle, [0, 1, 2]),
            ("second turn", RoundRobin, 1, idle, [1, 2, 0]),
            ("third turn", RoundRobin, 2, idle, [2, 0, 1]),
            ("a suspect loses its turn", RoundRobin, 2, suspect, [0, 1, 2]),
        ] {
            let mut partitions = [replicas([200, 50, 10])];
            change(&mut partitions[0][0]);
            rank(policy, turn, None, &mut partitions);
            assert_eq!(layouts(&partitions[0]), expected, "{case} under {policy:?}");
        }
    }

    #[test]
    fn a_scan_that_shortcuts_make_cheap_leaves_a_late_replica_sooner() {
        for (cost_ms, expected) in [(None, 2), (Some(10), 2), (Some(0), 1)] {
            let mut partitions = [replicas([9_000, 4_000, 200])];
            partitions[0][0].lateness = Duration::from_millis(50);
            rank(Adaptive, 0, cost_ms.map(Duration::from_millis), &mut partitions);
            assert_eq!(partitions[0][0].layout, expected, "{cost_ms:?}");
        }
    }

    #[test]
    fn each_partition_has_its_own_best_and_an_empty_one_follows_the_rest() {
        let mut partitions = [replicas([90, 80, 5]), replicas([3, 9, 4]), replicas([0, 0, 0])];
        rank(Adaptive, 0, None, &mut partitions);
        assert_eq!(partitions.map(|candidates| candidates[0].layout), [2, 0, 2]);
    }

    #[test]
    fn a_complete_tie_goes_to_the_first_layout() {
        let mut partitions = [replicas([7, 7, 7])];
        rank(Adaptive, 5, None, &mut partitions);
        assert_eq!(layouts(&partitions[0]), [0, 1, 2]);
    }
}
