//! The order in which to ask each partition's replicas: the first is chosen, the rest are fallbacks.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trefoil_model::NodeId;

use crate::cost::{Load, finish_time};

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
    /// What its node is busy with.
    pub load: Load,
    /// How long it lately kept a query waiting for its fence.
    pub lag: Duration,
    /// Whether it, or its node, has lately failed to answer.
    pub suspect: bool,
}

/// Sorts the candidates of each partition of one scan, best first. `turn` counts the scans so far.
///
/// Under every policy suspects come last, behind those that gave no estimate. A tie goes to the
/// layout that is best for the scan as a whole, so that an empty partition follows the others.
pub fn rank(policy: Policy, turn: u64, partitions: &mut [Vec<Candidate>]) {
    let mut totals = BTreeMap::<usize, u64>::new();
    for candidates in partitions.iter() {
        let worst = candidates.iter().filter_map(|candidate| candidate.blocks).max();
        for candidate in candidates {
            let total = totals.entry(candidate.layout).or_default();
            *total = total.saturating_add(candidate.blocks.or(worst).unwrap_or(0));
        }
    }
    for candidates in partitions.iter_mut().filter(|candidates| !candidates.is_empty()) {
        candidates.sort_by_key(|candidate| (candidate.layout, candidate.node));
        if policy == Policy::RoundRobin {
            let first = turn % candidates.len() as u64;
            candidates.rotate_left(first as usize);
        }
        // The sort is stable, so the order so far settles whatever the key leaves open.
        candidates.sort_by_key(|candidate| {
            let (blocks, total) = (candidate.blocks.unwrap_or(0), totals[&candidate.layout]);
            let cost = match policy {
                Policy::Adaptive => (finish_time(blocks, candidate.load, candidate.lag), total),
                Policy::FewestBlocks => (blocks, total),
                Policy::RoundRobin => (0, 0),
            };
            (candidate.suspect, candidate.blocks.is_none(), cost)
        });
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
        let swamped: Change = |best| best.load = Load { scans: 40, blocks: 9000, threads: 4 };
        let lagging: Change = |best| best.lag = Duration::from_secs(2);
        let silent: Change = |best| best.blocks = None;
        let suspect: Change = |best| best.suspect = true;
        for (case, policy, turn, change, expected) in [
            ("idle", Adaptive, 0, idle, [2, 1, 0]),
            ("a little busy", Adaptive, 0, busy, [2, 1, 0]),
            ("swamped", Adaptive, 0, swamped, [1, 2, 0]),
            ("lagging", Adaptive, 0, lagging, [1, 0, 2]),
            ("silent", Adaptive, 0, silent, [1, 0, 2]),
            ("suspect", Adaptive, 0, suspect, [1, 0, 2]),
            ("load is ignored", FewestBlocks, 0, swamped, [2, 1, 0]),
            ("lag is ignored", FewestBlocks, 0, lagging, [2, 1, 0]),
            ("suspect", FewestBlocks, 0, suspect, [1, 0, 2]),
            ("first turn", RoundRobin, 0, idle, [0, 1, 2]),
            ("second turn", RoundRobin, 1, idle, [1, 2, 0]),
            ("third turn", RoundRobin, 2, idle, [2, 0, 1]),
            ("a suspect loses its turn", RoundRobin, 2, suspect, [0, 1, 2]),
        ] {
            let mut partitions = [replicas([200, 50, 10])];
            change(&mut partitions[0][0]);
            rank(policy, turn, &mut partitions);
            assert_eq!(layouts(&partitions[0]), expected, "{case} under {policy:?}");
        }
    }

    #[test]
    fn each_partition_has_its_own_best_and_an_empty_one_follows_the_rest() {
        let mut partitions = [replicas([90, 80, 5]), replicas([3, 9, 4]), replicas([0, 0, 0])];
        rank(Adaptive, 0, &mut partitions);
        assert_eq!(partitions.map(|candidates| candidates[0].layout), [2, 0, 2]);
    }

    #[test]
    fn a_complete_tie_goes_to_the_first_layout() {
        let mut partitions = [replicas([7, 7, 7])];
        rank(Adaptive, 5, &mut partitions);
        assert_eq!(layouts(&partitions[0]), [0, 1, 2]);
    }
}
