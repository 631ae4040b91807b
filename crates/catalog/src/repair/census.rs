//! Who holds how much, as it will be once the moves under way have finished.

use std::collections::HashMap;

use trefoil_model::{NodeId, TableId};

use crate::{Catalog, Incoming, Partition};

/// Something that nodes should have equal shares of.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Duty {
    Layout(usize),
    Lead,
}

/// A node's share of a duty: among the partitions of one window, and among all.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Share {
    pub in_window: i64,
    overall: i64,
}

impl Share {
    /// Whether handing one from this node to the other makes the cluster more even.
    ///
    /// The window comes first, since its partitions are busy together. Each such handover lowers
    /// the sum of squares within windows, or keeps it and lowers the overall one, so they end.
    pub fn should_give_to(self, other: Self) -> bool {
        let (in_window, overall) = (self.in_window - other.in_window, self.overall - other.overall);
        in_window >= 2 || (in_window == 1 && overall >= 2)
    }
}

/// How much nearer to their fair shares two nodes come if the first hands one to the second, when so
/// many `nodes` share a `total`. A fair share is the mean, rounded either way.
fn relief([from, to]: [i64; 2], total: i64, nodes: i64) -> i64 {
    let (least, most) = (total / nodes, (total + nodes - 1) / nodes);
    let unfairness = |share: i64| (share - share.clamp(least, most)).abs();
    unfairness(from) - unfairness(from - 1) + unfairness(to) - unfairness(to + 1)
}

#[derive(Default)]
pub(super) struct Census {
    /// The replicas of each layout, and the leads: in each window, and in all.
    window_totals: HashMap<(TableId, i64, Duty), i64>,
    totals: HashMap<Duty, i64>,
    in_window: HashMap<(TableId, i64, Duty, NodeId), i64>,
    overall: HashMap<(Duty, NodeId), i64>,
    building: HashMap<NodeId, usize>,
}

impl Census {
    pub fn of(catalog: &Catalog) -> Self {
        let mut census = Self::default();
        for partition in catalog.partitions() {
            census.count(partition, Duty::Lead, partition.preferred_leader, 1);
            for replica in &partition.replicas {
                census.count(partition, Duty::Layout(replica.layout), replica.member.node, 1);
            }
            if let Some(incoming) = partition.incoming {
                census.begin(partition, incoming);
            }
        }
        census
    }

    pub fn share(&self, partition: &Partition, duty: Duty, node: NodeId) -> Share {
        let window = (partition.table, partition.time.first, duty, node);
        Share {
            in_window: self.in_window.get(&window).copied().unwrap_or(0),
            overall: self.overall(duty, node),
        }
    }

    /// How much handing over this duty brings both nodes nearer to their fair shares, among so many
    /// `nodes`: those of the window and those of everything, counted alike.
    ///
    /// It is greatest from a node that must give to one that must take. Any other handover may well be
    /// followed by a second that makes up for it.
    pub fn relief(&self, partition: &Partition, duty: Duty, ends: [NodeId; 2], nodes: i64) -> i64 {
        let shares = ends.map(|node| self.share(partition, duty, node));
        let in_window = self.window_totals[&(partition.table, partition.time.first, duty)];
        relief(shares.map(|it| it.in_window), in_window, nodes)
            + relief(shares.map(|it| it.overall), self.totals[&duty], nodes)
    }

    pub fn overall(&self, duty: Duty, node: NodeId) -> i64 {
        self.overall.get(&(duty, node)).copied().unwrap_or(0)
    }

    /// How many replicas a node is building.
    pub fn building(&self, node: NodeId) -> usize {
        self.building.get(&node).copied().unwrap_or(0)
    }

    pub fn begin(&mut self, partition: &Partition, Incoming { placement, replaces, .. }: Incoming) {
        let (duty, to) = (Duty::Layout(placement.layout), placement.member.node);
        *self.building.entry(to).or_default() += 1;
        self.count(partition, duty, to, 1);
        if let Some(old) = replaces {
            self.count(partition, duty, old.node, -1);
        }
    }

    pub fn count(&mut self, partition: &Partition, duty: Duty, node: NodeId, change: i64) {
        *self.in_window.entry((partition.table, partition.time.first, duty, node)).or_default() +=
            change;
        *self.overall.entry((duty, node)).or_default() += change;
        *self.window_totals.entry((partition.table, partition.time.first, duty)).or_default() +=
            change;
        *self.totals.entry(duty).or_default() += change;
    }
}
