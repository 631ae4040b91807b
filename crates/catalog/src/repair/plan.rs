//! Deciding which moves to begin.
//!
//! Redundancy comes first, newest windows first, as those take the writes and most of the queries, and
//! the trash last. Evening out waits until every node is up and nothing is short of a replica.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use trefoil_model::{MemberId, NodeId};

use super::census::{Census, Duty};
use super::queue::Queues;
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
    let mut partitions: Vec<&Partition> = catalog.partitions().map(|p| &**p).collect();
    partitions.sort_by_key(|it| (catalog.is_in_trash(it), Reverse(it.time.first)));
    let takers = takers(catalog, health).map(|entry| entry.member.node).collect();
    let mut planner = Planner { catalog, health, queues: Queues::new(Census::of(catalog), takers) };

    let mut steps = Vec::from_iter(planner.voters());
    steps.extend(partitions.iter().filter_map(|partition| planner.restore(partition)));
    if steps.is_empty() && health.down == health.lost {
        partitions.retain(|partition| partition.incoming.is_none() && !partition.unsettled);
        steps.extend(partitions.iter().filter_map(|partition| planner.even_out(partition)));
    }
    steps
}

/// The nodes that can be given something.
fn takers<'a>(catalog: &'a Catalog, health: &'a Health) -> impl Iterator<Item = &'a NodeEntry> {
    let nodes = catalog.nodes.values().map(|entry| &**entry);
    nodes.filter(|entry| !health.down.contains(&entry.member.node) && !entry.draining)
}

/// How many of `members` are in the zone of `node`.
fn zone_mates(
    catalog: &Catalog,
    node: &NodeEntry,
    members: impl Iterator<Item = MemberId>,
) -> usize {
    members.filter(|other| catalog.nodes[&other.node].shares_zone_with(node)).count()
}

/// How many replicas would share a zone with one on `node`, once `without` has gone.
fn crowding(
    catalog: &Catalog,
    partition: &Partition,
    node: NodeId,
    without: Option<MemberId>,
) -> usize {
    let others = partition.replicas.iter().map(|replica| replica.member);
    zone_mates(catalog, &catalog.nodes[&node], others.filter(|&other| Some(other) != without))
}

struct Planner<'a> {
    catalog: &'a Catalog,
    health: &'a Health,
    queues: Queues,
}

impl Planner<'_> {
    fn is_gone(&self, member: MemberId) -> bool {
        !self.catalog.is_current(member) || self.health.lost.contains(&member.node)
    }

    fn must_go(&self, member: MemberId) -> bool {
        self.is_gone(member) || self.catalog.nodes[&member.node].draining
    }

    fn answers(&self, member: MemberId) -> bool {
        self.catalog.is_current(member) && !self.health.down.contains(&member.node)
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
            let crowding = |entry: &&NodeEntry| zone_mates(self.catalog, entry, to.iter().copied());
            let takers = takers(self.catalog, self.health).filter(is_new);
            let Some(taker) = takers.min_by_key(crowding) else { break };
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
            let crowding = |node| crowding(self.catalog, partition, node, Some(old.member));
            let share = |node| self.queues.census.share(partition, Duty::Layout(old.layout), node);
            let is_better = crowding(to) < crowding(from)
                || (crowding(to) == crowding(from) && share(from).should_give_to(share(to)));
            if is_better {
                return self.begin(partition, incoming, TRANSFERS_PER_NODE);
            }
        }

        let share = |node| self.queues.census.share(partition, Duty::Lead, node);
        let fit = partition.replicas.iter().filter(|replica| !self.must_go(replica.member));
        let to = fit.map(|replica| replica.member.node).min_by_key(|&node| share(node))?;
        let from = partition.preferred_leader;
        share(from).should_give_to(share(to)).then(|| {
            self.queues.census.count(partition, Duty::Lead, from, -1);
            self.queues.census.count(partition, Duty::Lead, to, 1);
            partition.step(Action::Prefer(to))
        })
    }

    /// The node that is furthest from the other replicas, and then has least of the layout.
    fn best_move(
        &mut self,
        partition: &Partition,
        layout: usize,
        replaces: Option<MemberId>,
    ) -> Option<Incoming> {
        let catalog = self.catalog;
        let crowding = |node| {
            let is_free = partition.placements().all(|p| p.member != catalog.nodes[&node].member);
            // Two replicas never share a node, even if one of them is on a disk that is gone.
            let mut others = partition.replicas.iter().filter(|r| Some(r.member) != replaces);
            let is_apart = others.all(|replica| replica.member.node != node);
            (is_free && is_apart).then(|| crowding(catalog, partition, node, replaces))
        };
        // A node that has a new disk is still counted as holding what it has lost.
        let renewed = replaces.map(|old| &catalog.nodes[&old.node]);
        let renewed = renewed.filter(|entry| self.answers(entry.member) && !entry.draining);
        let renewed = renewed.map(|entry| entry.member.node).and_then(|node| {
            Some((crowding(node)?, Default::default(), self.queues.census.building(node), node))
        });
        let (.., node) =
            self.queues.best(partition, layout, crowding).into_iter().chain(renewed).min()?;
        let member = catalog.nodes[&node].member;
        Some(Incoming { placement: Placement { member, layout, newcomer: true }, replaces })
    }

    /// Begins a move, unless its node is busy: then it waits, since a worse node would last longer.
    fn begin(&mut self, partition: &Partition, incoming: Incoming, limit: usize) -> Option<Step> {
        (self.queues.census.building(incoming.placement.member.node) < limit).then(|| {
            self.queues.begin(partition, incoming);
            partition.step(Action::Begin(incoming))
        })
    }
}
