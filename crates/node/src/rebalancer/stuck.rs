//! Noticing the nodes on which moves get nowhere, although they answer.
//!
//! A node may be full, mute or behind with the catalog. The rebalancer does not ask which. It goes by whether
//! the new replica has come further than ever before, since a copy that keeps failing keeps starting over.
//! A sound copy may pause or fall back too, to wait for its disk or to change its sender, and for longer
//! the larger it is. So it is also given as much time again as it took to come so far.

use std::collections::{BTreeSet, HashMap};
use std::time::{Duration, Instant};

use trefoil_model::{NodeId, PartitionId};

/// Longer than a copy waits for a silent sender.
const STUCK_AFTER: Duration = Duration::from_secs(20);
/// Giving up a move frees the room that it took, which must not make its node the best for it again.
const SHUNNED_FOR: Duration = Duration::from_secs(300);

/// How far a new replica has come: the bytes that it has copied, those that it has checked, and the entries that it
/// has applied.
pub(super) type Headway = [u64; 3];

#[derive(Default)]
pub(super) struct Stuck {
    moves: HashMap<PartitionId, Move>,
    shunned: HashMap<NodeId, Instant>,
}

#[derive(Clone, Copy)]
struct Move {
    revision: u64,
    first_seen: Instant,
    furthest: Headway,
    got_there: Instant,
}

impl Stuck {
    /// Notes a look at a move that has not ended, and that nothing but its node is known to hold up.
    pub fn note(
        &mut self,
        (partition, revision): (PartitionId, u64),
        node: NodeId,
        headway: Headway,
        now: Instant,
    ) {
        let new = Move { revision, first_seen: now, furthest: headway, got_there: now };
        let known = self.moves.entry(partition).or_insert(new);
        let furthest = [0, 1, 2].map(|at| headway[at].max(known.furthest[at]));
        let patience = STUCK_AFTER + (known.got_there - known.first_seen);
        if known.revision != revision {
            *known = new;
        } else if furthest != known.furthest {
            (known.furthest, known.got_there) = (furthest, now);
        } else if now - known.got_there > patience && self.shunned.insert(node, now).is_none() {
            tracing::warn!(
                "node {node} gets nowhere with partition {partition}; trying other nodes"
            );
        }
    }

    pub fn forget(&mut self, partition: PartitionId) {
        self.moves.remove(&partition);
    }

    pub fn nodes(&mut self, now: Instant) -> BTreeSet<NodeId> {
        self.shunned.retain(|_, since| now - *since < SHUNNED_FOR);
        self.shunned.keys().copied().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_copy_is_left_alone_and_one_that_keeps_starting_over_is_not() {
        let (mut stuck, start) = (Stuck::default(), Instant::now());
        let at = |second| start + Duration::from_secs(second);
        for second in 0..100 {
            stuck.note((PartitionId(1), 0), NodeId(1), [second, 0, 0], at(second));
            stuck.note((PartitionId(2), 0), NodeId(2), [second % 10, 0, 0], at(second));
        }
        assert_eq!(stuck.nodes(at(100)), [NodeId(2)].into());
        assert_eq!(stuck.nodes(at(1000)), [].into());
    }

    #[test]
    fn a_check_may_take_far_longer_than_its_copy() {
        let (mut stuck, start) = (Stuck::default(), Instant::now());
        let at = |second| start + Duration::from_secs(second);
        stuck.note((PartitionId(1), 0), NodeId(1), [1000, 0, 0], at(0));
        for second in 1..100 {
            stuck.note((PartitionId(1), 0), NodeId(1), [0, second, 0], at(second));
        }
        assert_eq!(stuck.nodes(at(100)), [].into());
    }

    #[test]
    fn a_long_copy_may_start_over_once_and_take_its_time_to_install() {
        let (mut stuck, start) = (Stuck::default(), Instant::now());
        let at = |second| start + Duration::from_secs(second);
        let copied = (0..200).chain(0..300).chain([300; 100]);
        for (second, bytes) in (0..).zip(copied) {
            stuck.note((PartitionId(1), 0), NodeId(1), [bytes, 0, 0], at(second));
            assert_eq!(stuck.nodes(at(second)), [].into(), "after {second} s");
        }
        stuck.note((PartitionId(1), 0), NodeId(1), [300, 0, 0], at(1100));
        assert_eq!(stuck.nodes(at(1100)), [NodeId(1)].into());
    }
}
