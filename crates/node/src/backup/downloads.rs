//! Which of a restore's downloads are still worth waiting for.
//!
//! A download may take days, and says nothing until it ends, so a node is judged by the others. Once a majority
//! has a partition's files, a node that has ended no download for far longer than any has taken is *stalled*. It is
//! not waited for, and gets no more unless it is needed, until one ends. Its replicas copy their peers instead.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;
use trefoil_model::NodeId;

const LEAST_PATIENCE: Duration = Duration::from_secs(10);
const TIMES_AS_LONG: u32 = 3;

/// How long to wait for a node to do what has taken others this long.
pub(super) fn patience(others: Duration) -> Duration {
    LEAST_PATIENCE.max(TIMES_AS_LONG * others)
}

#[derive(Default)]
pub(super) struct Downloads {
    /// Of those that were waited for.
    longest: Duration,
    last_ends: BTreeMap<NodeId, Instant>,
    stalled: BTreeSet<NodeId>,
}

impl Downloads {
    pub fn note_end(&mut self, node: NodeId, began: Instant, now: Instant) {
        if !self.stalled.remove(&node) {
            self.longest = self.longest.max(now - began);
        }
        self.last_ends.insert(node, now);
    }

    pub fn is_stalled(&self, node: NodeId) -> bool {
        self.stalled.contains(&node)
    }

    /// Whether to stop waiting for a download that is not needed for a majority.
    pub fn gives_up_on(&mut self, node: NodeId, began: Instant, now: Instant) -> bool {
        let since = self.last_ends.get(&node).map_or(began, |&end| end.max(began));
        if now - since > patience(self.longest) {
            self.stalled.insert(node);
        }
        self.is_stalled(node)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_is_stalled_only_while_it_ends_nothing_for_far_longer_than_others_take() {
        let (mut downloads, began, slow) = (Downloads::default(), Instant::now(), NodeId(3));
        let at = |seconds| began + Duration::from_secs(seconds);
        downloads.note_end(NodeId(1), began, at(1));
        assert!(!downloads.gives_up_on(slow, began, at(9)));
        downloads.note_end(NodeId(2), began, at(100));
        assert!(!downloads.gives_up_on(slow, began, at(299)));
        downloads.note_end(slow, at(200), at(299));
        assert!(!downloads.gives_up_on(slow, began, at(598)));
        assert!(downloads.gives_up_on(slow, began, at(600)) && downloads.is_stalled(slow));

        downloads.note_end(slow, began, at(5000));
        assert!(!downloads.is_stalled(slow));
        assert!(downloads.gives_up_on(slow, at(5000), at(5301)), "its stall is no measure");
    }
}
