//! Deciding which moves to begin.
//!
//! Redundancy comes first, newest windows first, as those take the writes and most of the queries.
//! Evening out waits until every node is up and nothing is short of a replica.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use trefoil_model::{MemberId, NodeId};

use super::census::{Census, Duty};
use super::{Action, Step};
use crate::{Catalog, Incoming, NodeEntry, Partition, Placement, REPLICAS};

/// How many replicas a node builds at once: to restore redundancy, and merely to even things out.
const REBUILDS_PER_NODE: usize = 4;
const TRANSFERS_PER_NODE: usize = 1;

/// Which nodes do not answer.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Health {
    /// Those that do not answer now. They get nothing new.
    pub down: BTreeSet<NodeId>,
    /// Those among them that have been down for longer than the grace time. They are replaced.
    pub lost: BTreeSet<NodeId>,
}

/// The steps to take now. Planning again once they are in the catalog gives the next ones.
pub fn plan_repairs(catalog: &Catalog, health: &Health) -> Vec<Step> {
    let mut partitions: Vec<&Partition> = catalog.live_partitions().map(|p| &**p).collect();
    partitions.sort_by_key(|partition| Reverse(partition.time.first));
    let mut planner = Planner { catalog, health, census: Census::of(catalog) };

    let mut steps = Vec::from_iter(planner.voters());
    steps.extend(partitions.iter().filter_map(|partition| planner.restore(partition)));
    if steps.is_empty() && health.down == health.lost {
        partitions.retain(|partition| partition.incoming.is_none() && !partition.unsettled);
        steps.extend(partitions.iter().filter_map(|partition| planner.even_out(partition)));
    }
    steps
}

struct Planner<'a> {
    catalog: &'a Catalog,
    health: &'a Health,
    census: Census,
}

impl<'a> Planner<'a> {
    fn is_gone(&self, member: MemberId) -> bool {
        !self.catalog.is_current(member) || self.health.lost.contains(&member.node)
    }

    fn must_go(&self, member: MemberId) -> bool {
        self.is_gone(member) || self.catalog.nodes[&member.node].draining
    }

    fn answers(&self, member: MemberId) -> bool {
        self.catalog.is_current(member) && !self.health.down.contains(&member.node)
    }

    /// The nodes that can be given something.
    fn takers(&self) -> impl Iterator<Item = &'a NodeEntry> {
        let nodes = self.catalog.nodes.values().map(|entry| &**entry);
        nodes.filter(|entry| self.answers(entry.member) && !entry.draining)
    }

    /// How many of `members` are in the zone of `node`.
    fn zone_mates(&self, node: &NodeEntry, members: impl Iterator<Item = MemberId>) -> usize {
        members.filter(|other| self.catalog.nodes[&other.node].shares_zone_with(node)).count()
    }

    /// Replaces one voter at a time, and adds as many as are missing.
    fn voters(&self) -> Option<Step> {
        let Catalog { voters, leaving_voters, nodes, .. } = self.catalog;
        let staying = nodes.values().filter(|entry| !self.must_go(entry.member)).count();
        let wanted = if staying >= 5 { 5 } else { REPLICAS };

        let mut to = voters.clone();
        if let Some(goes) = voters.iter().position(|&voter| self.must_go(voter)) {
            to.remove(goes);
        }
        while to.len() < wanted {
            let is_new = |entry: &&NodeEntry| {
                !to.contains(&entry.member) && !leaving_voters.contains(&entry.member)
            };
            let crowding = |entry: &&NodeEntry| self.zone_mates(entry, to.iter().copied());
            let Some(taker) = self.takers().filter(is_new).min_by_key(crowding) else { break };
            to.push(taker.member);
        }
        // A voter that is away may come back, so it is not dropped below three with no successor.
        let keeps_enough = to.len() >= voters.len().min(REPLICAS);
        (to != *voters && keeps_enough).then(|| Step::Voters { from: voters.clone(), to })
    }

    /// The step that a partition needs to have three replicas on nodes that are staying.
    fn restore(&mut self, partition: &Partition) -> Option<Step> {
        if let Some(incoming) = partition.incoming {
            return self
                .must_go(incoming.placement.member)
                .then(|| partition.step(Action::Abandon));
        }
        let replicas = &partition.replicas;
        let answering = replicas.iter().filter(|replica| self.answers(replica.member)).count();
        if answering <= replicas.len() / 2 {
            return None;
        }
        let first =
            |test: fn(&Self, MemberId) -> bool| replicas.iter().find(|r| test(self, r.member));
        let (layout, replaces) = match first(Self::is_gone).or(first(Self::must_go)) {
            Some(old) => (old.layout, Some(old.member)),
            None if replicas.len() < REPLICAS => (self.rarest_layout(partition), None),
            None => return None,
        };
        let incoming = self.best_move(partition, layout, replaces)?;
        self.begin(partition, incoming, REBUILDS_PER_NODE)
    }

    fn rarest_layout(&self, partition: &Partition) -> usize {
        let copies =
            |&layout: &usize| partition.replicas.iter().filter(|r| r.layout == layout).count();
        let layouts = self.catalog.tables[&partition.table].table.layouts.len();
        (0..layouts).min_by_key(copies).expect("a table has a layout")
    }

    /// A move that parts two replicas in one zone or spreads a layout, or else a change of leader.
    fn even_out(&mut self, partition: &Partition) -> Option<Step> {
        for old in &partition.replicas {
            let Some(incoming) = self.best_move(partition, old.layout, Some(old.member)) else {
                continue;
            };
            let (from, to) = (old.member.node, incoming.placement.member.node);
            let crowding = |node| self.crowding(partition, node, Some(old.member));
            let share = |node| self.census.share(partition, Duty::Layout(old.layout), node);
            let is_better = crowding(to) < crowding(from)
                || (crowding(to) == crowding(from) && share(from).should_give_to(share(to)));
            if is_better {
                return self.begin(partition, incoming, TRANSFERS_PER_NODE);
            }
        }

        let share = |node| self.census.share(partition, Duty::Lead, node);
        let fit = partition.replicas.iter().filter(|replica| !self.must_go(replica.member));
        let to = fit.map(|replica| replica.member.node).min_by_key(|&node| share(node))?;
        let from = partition.preferred_leader;
        share(from).should_give_to(share(to)).then(|| {
            self.census.count(partition, Duty::Lead, from, -1);
            self.census.count(partition, Duty::Lead, to, 1);
            partition.step(Action::Prefer(to))
        })
    }

    /// How many replicas would share a zone with one on `node`, once `without` has gone.
    fn crowding(&self, partition: &Partition, node: NodeId, without: Option<MemberId>) -> usize {
        let others = partition.replicas.iter().map(|replica| replica.member);
        self.zone_mates(&self.catalog.nodes[&node], others.filter(|&other| Some(other) != without))
    }

    /// The node that is furthest from the other replicas, and then has least of the layout.
    fn best_move(
        &self,
        partition: &Partition,
        layout: usize,
        replaces: Option<MemberId>,
    ) -> Option<Incoming> {
        let is_free = |entry: &&NodeEntry| partition.placements().all(|p| p.member != entry.member);
        let cost = |entry: &&NodeEntry| {
            let node = entry.member.node;
            let mut share = self.census.share(partition, Duty::Layout(layout), node);
            // A node that has a new disk is still counted as holding what it has lost.
            if replaces.is_some_and(|old| old.node == node) {
                share = Default::default();
            }
            (self.crowding(partition, node, replaces), share, self.census.building(node))
        };
        // Two replicas never share a node, even if one of them is on a disk that is gone.
        let is_apart = |entry: &&NodeEntry| {
            let mut others = partition.replicas.iter().filter(|r| Some(r.member) != replaces);
            others.all(|replica| replica.member.node != entry.member.node)
        };
        let member = self.takers().filter(is_free).filter(is_apart).min_by_key(cost)?.member;
        Some(Incoming { placement: Placement { member, layout, newcomer: true }, replaces })
    }

    /// Begins a move, unless its node is busy: then it waits, since a worse node would last longer.
    fn begin(&mut self, partition: &Partition, incoming: Incoming, limit: usize) -> Option<Step> {
        (self.census.building(incoming.placement.member.node) < limit).then(|| {
            self.census.begin(partition, incoming);
            partition.step(Action::Begin(incoming))
        })
    }
}
