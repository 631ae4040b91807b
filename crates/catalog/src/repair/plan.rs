//! Deciding which moves to begin.
//!
//! Redundancy comes first, newest windows first, as those take the writes and most of the queries, and
//! the trash last. Within a window, the layout whose loss [costs most](LossCosts) comes first.
//! Evening out waits until every node is up and nothing is short of a replica.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use trefoil_model::{MemberId, NodeId};

use super::census::{Census, Duty};
use super::queue::Queues;
use super::{Action, LossCosts, Step};
use crate::{Catalog, Incoming, NodeEntry, Partition, Placement, REPLICAS};

/// How many replicas a node builds at once: to restore redundancy, and merely to even things out.
const REBUILDS_PER_NODE: usize = 4;
/// Much of a small move is waiting for the catalog and the group, which a second move can overlap.
const TRANSFERS_PER_NODE: usize = 2;

/// Which nodes cannot be counted on.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Health {
    /// Those that do not answer now. They get nothing new.
    pub down: BTreeSet<NodeId>,
    /// Those among them that have been down for longer than the grace time. They are replaced.
    pub lost: BTreeSet<NodeId>,
    /// Those on which a move has lately got nowhere. They get only what no other node can take.
    pub stuck: BTreeSet<NodeId>,
}

/// The steps to take now. Planning again once they are in the catalog gives the next ones.
pub fn plan_repairs(catalog: &Catalog, health: &Health, costs: &LossCosts) -> Vec<Step> {
    let takers = takers(catalog, health).map(|entry| entry.member.node).collect();
    let queues = Queues::new(Census::of(catalog), takers);
    let mut planner = Planner { catalog, health, costs, queues };
    let mut partitions: Vec<&Partition> = catalog.partitions().map(|p| &**p).collect();
    partitions.sort_by_cached_key(|it| {
        let gone = it.replicas.iter().filter(|replica| planner.is_gone(replica.member));
        let cost = gone.map(|replica| costs.of(it.table, replica.layout)).max();
        (catalog.is_in_trash(it), Reverse(it.time.first), Reverse(cost))
    });

    let mut steps = Vec::from_iter(planner.voters());
    steps.extend(partitions.iter().filter_map(|partition| planner.restore(partition)));
    if steps.is_empty() && health.down == health.lost {
        steps = planner.even_out(&partitions);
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

/// What a move does for evenness. Zones come before shares.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Gain {
    parts_replicas: bool,
    /// See [`Census::relief`].
    relief: i64,
}

struct Planner<'a> {
    catalog: &'a Catalog,
    health: &'a Health,
    costs: &'a LossCosts,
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
        let first = |test: &dyn Fn(MemberId) -> bool| voters.iter().position(|&voter| test(voter));
        let must_go = first(&|voter| self.is_gone(voter)).or(first(&|voter| self.must_go(voter)));
        // While the voters become fewer, a silent one goes before a sound one, or it would weigh more.
        let shrinks = voters.len() > wanted && (must_go.is_some() || !leaving_voters.is_empty());
        let silent = first(&|voter| shrinks && !self.answers(voter));
        if let Some(goes) = silent.or(must_go) {
            to.remove(goes);
        }
        while to.len() < wanted {
            let is_new = |entry: &&NodeEntry| !to.contains(&entry.member);
            // One that is leaving is taken back as a last resort. It may be waiting for a lost successor.
            let crowding = |entry: &&NodeEntry| {
                let mates = zone_mates(self.catalog, entry, to.iter().copied());
                (leaving_voters.contains(&entry.member), mates)
            };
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
            let is_hopeless = self.must_go(incoming.placement.member)
                || (self.is_stuck(incoming) && self.can_do_without(partition, incoming));
            return is_hopeless.then(|| partition.step(Action::Abandon));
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

    fn is_stuck(&self, incoming: Incoming) -> bool {
        self.health.stuck.contains(&incoming.placement.member.node)
    }

    /// Whether a move only evens things out, or could be made to a node that is not stuck.
    fn can_do_without(&mut self, partition: &Partition, incoming: Incoming) -> bool {
        let Incoming { placement, replaces, .. } = incoming;
        replaces.is_some_and(|old| !self.must_go(old))
            || self
                .best_move(partition, placement.layout, replaces)
                .is_some_and(|it| !self.is_stuck(it))
    }

    fn rarest_layout(&self, partition: &Partition) -> usize {
        let copies =
            |&layout: &usize| partition.replicas.iter().filter(|r| r.layout == layout).count();
        let layouts = self.catalog.tables[&partition.table].table.layouts.len();
        (0..layouts).min_by_key(copies).expect("a table has a layout")
    }

    /// The moves of the greatest [`Gain`] that any has. Lesser ones wait, even for a node that is busy,
    /// since the greater ones usually make them needless. With nothing to move, it evens out the leads.
    fn even_out(&mut self, partitions: &[&Partition]) -> Vec<Step> {
        let (idle, moving): (Vec<&Partition>, Vec<_>) =
            partitions.iter().partition(|it| it.incoming.is_none() && !it.unsettled);
        let gains: Vec<_> = idle.iter().map(|it| Some(self.best_transfer(it)?.0)).collect();
        // A move that brings no node nearer to its share only makes way for another. There may be a
        // direct one among the partitions that are moving now, so it waits for those.
        let least = Gain { parts_replicas: false, relief: 1 };
        let wanted = gains.iter().flatten().copied().max();
        let wanted = if moving.is_empty() { wanted } else { wanted.max(Some(least)) };

        let step = |(partition, gain): (&Partition, Option<Gain>)| match gain {
            None => self.better_leader(partition),
            Some(_) if gain < wanted => None,
            // The moves that were begun meanwhile may have lessened it.
            Some(_) => {
                let (gain, incoming) = self.best_transfer(partition)?;
                (Some(gain) >= wanted)
                    .then(|| self.begin(partition, incoming, TRANSFERS_PER_NODE))?
            }
        };
        idle.into_iter().zip(gains).filter_map(step).collect()
    }

    /// The best move that parts two of a partition's replicas in one zone, or spreads a layout.
    fn best_transfer(&mut self, partition: &Partition) -> Option<(Gain, Incoming)> {
        let transfer = |old: &Placement| {
            let incoming = self.best_move(partition, old.layout, Some(old.member));
            let incoming = incoming.filter(|&it| !self.is_stuck(it))?;
            let ends = [old.member.node, incoming.placement.member.node];
            let [before, after] =
                ends.map(|node| crowding(self.catalog, partition, node, Some(old.member)));
            let (census, duty) = (&self.queues.census, Duty::Layout(old.layout));
            let [from, to] = ends.map(|node| census.share(partition, duty, node));
            let is_better = after < before || (after == before && from.should_give_to(to));
            let relief = || census.relief(partition, duty, ends, self.queues.takers.len() as i64);
            is_better.then(|| (Gain { parts_replicas: after < before, relief: relief() }, incoming))
        };
        partition.replicas.iter().filter_map(transfer).min_by_key(|&(gain, _)| Reverse(gain))
    }

    fn better_leader(&mut self, partition: &Partition) -> Option<Step> {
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
        let (catalog, stuck) = (self.catalog, &self.health.stuck);
        let crowding = |node| {
            let is_free = partition.placements().all(|p| p.member != catalog.nodes[&node].member);
            // Two replicas never share a node, even if one of them is on a disk that is gone.
            let mut others = partition.replicas.iter().filter(|r| Some(r.member) != replaces);
            let is_apart = others.all(|replica| replica.member.node != node);
            // Being stuck is worse than sharing a zone with all the others.
            let handicap = if stuck.contains(&node) { REPLICAS + 1 } else { 0 };
            (is_free && is_apart).then(|| crowding(catalog, partition, node, replaces) + handicap)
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
        let rank = self.costs.rank(partition.table, layout);
        Some(Incoming { placement: Placement { member, layout, newcomer: true }, replaces, rank })
    }

    /// Begins a move, unless its node is busy: then it waits, since a worse node would last longer.
    fn begin(&mut self, partition: &Partition, incoming: Incoming, limit: usize) -> Option<Step> {
        (self.queues.census.building(incoming.placement.member.node) < limit).then(|| {
            self.queues.begin(partition, incoming);
            partition.step(Action::Begin(incoming))
        })
    }
}
