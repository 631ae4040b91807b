//! Finding the best node for a replica without looking at them all.
//!
//! The nodes that can take one stand in a queue for each layout: by how many of it they hold, and then
//! by how many replicas they are building. What counts before that, a zone to itself and a small share
//! of the window, is usually as good as it can be for one of the first few, and the search ends there.

use std::collections::{BTreeSet, HashMap};

use trefoil_model::{NodeId, TableId};

use super::census::{Census, Duty, Share};
use crate::{Incoming, Partition};

type Place = (i64, usize, NodeId);

/// A [`Census`], and the takers in its order.
pub(super) struct Queues {
    pub census: Census,
    pub takers: Vec<NodeId>,
    by_layout: HashMap<usize, BTreeSet<Place>>,
    /// The least share that any taker has of a window's layout, where that has been worked out.
    least: HashMap<(TableId, i64, usize), i64>,
}

impl Queues {
    pub fn new(census: Census, takers: Vec<NodeId>) -> Self {
        Self { census, takers, by_layout: HashMap::new(), least: HashMap::new() }
    }

    /// The taker with the least crowding, share and building, among those that have a `crowding`.
    pub fn best(
        &mut self,
        partition: &Partition,
        layout: usize,
        crowding: impl Fn(NodeId) -> Option<usize>,
    ) -> Option<(usize, Share, usize, NodeId)> {
        let (census, takers) = (&self.census, self.takers.iter().copied());
        let share = |node| census.share(partition, Duty::Layout(layout), node);
        let least = self.least.entry((partition.table, partition.time.first, layout));
        let least = *least.or_insert_with(|| {
            let shares = takers.clone().map(|node| share(node).in_window);
            if shares.clone().any(|it| it == 0) { 0 } else { shares.min().unwrap_or(0) }
        });
        let queue = self.by_layout.entry(layout);
        let queue = queue.or_insert_with(|| takers.map(|it| place(census, layout, it)).collect());

        let mut best = None;
        for &(_, building, node) in queue.iter() {
            let Some(crowding) = crowding(node) else { continue };
            let cost = (crowding, share(node), building, node);
            if crowding == 0 && cost.1.in_window == least {
                return Some(cost);
            }
            best = best.into_iter().chain([cost]).min();
        }
        best
    }

    pub fn begin(&mut self, partition: &Partition, incoming: Incoming) {
        let Incoming { placement, replaces, .. } = incoming;
        let mut moved = Vec::new();
        for node in replaces.iter().chain([&placement.member]).map(|member| member.node) {
            for (&layout, queue) in &mut self.by_layout {
                moved
                    .extend(queue.take(&place(&self.census, layout, node)).map(|_| (layout, node)));
            }
        }
        self.census.begin(partition, incoming);
        for (layout, node) in moved {
            self.by_layout.entry(layout).or_default().insert(place(&self.census, layout, node));
        }
        self.least.remove(&(partition.table, partition.time.first, placement.layout));
    }
}

fn place(census: &Census, layout: usize, node: NodeId) -> Place {
    (census.overall(Duty::Layout(layout), node), census.building(node), node)
}
