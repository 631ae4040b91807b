//! The placement rule: which node is best for a vacancy in a partition.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;

use super::census::{Census, Duty, WindowCensus};
use super::health::limit;
use super::topology::Crowding;
use crate::REPLICAS;

/// A node's load may be off its share by this part, and a replica or two, before that matters.
const TOLERANCE: f64 = 0.1;
/// Flushes and merges change the bytes of a node's growing replicas by up to about this part.
const SWING: f64 = 0.25;
/// A quota that is this near to a whole number is that number. No two disks are quite equal.
const NEARLY_WHOLE: f64 = 0.01;

/// A place in a partition that a node is to fill.
#[derive(Clone, Copy)]
pub(crate) struct Vacancy<'a> {
    /// The positions of the nodes that hold the other replicas.
    pub others: &'a [usize],
    /// A new window's layouts are assigned once all its nodes have been chosen.
    pub layout: Option<usize>,
    /// The bytes that the replica has, or is expected to get.
    pub bytes: u64,
    /// The node that had the replica before, and should have it again.
    pub home: Option<usize>,
    /// Up to how many cells away a node is as good as one in the same cell.
    pub reach: usize,
}

/// What speaks against giving a vacancy to a node, the gravest first. The least cost wins.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Cost {
    pub is_down: bool,
    pub is_stuck: bool,
    /// It may fail together with the other replicas.
    pub crowding: Crowding,
    pub is_not_home: bool,
    /// It is short of disk, or of memory for more replicas.
    pub is_tight: bool,
    /// Its [surplus](Census::surplus) in the window: of the layout, and of replicas. Routing cannot absorb
    /// a mix of queries that favours one layout, but giving every node its share of *each* can.
    pub surplus: [i32; 2],
    /// It has clearly more than its share of all bytes, and its quota does not call for more.
    is_heavy: bool,
    /// How many cells away the other replicas are. This bounds the number of copysets.
    pub distance: usize,
    /// Less than zero, by how many replicas it lacks in the window. None is left to lack several at the end.
    shortfall: i32,
    /// Its `load`, unless it lacks replicas. Then it gets them whatever that is, and to go by it would put the
    /// same nodes together in every partition.
    load_beyond_quota: u64,
    /// How many of the window's partitions it shares with the others. So a loss falls on the whole cell.
    familiarity: i32,
    /// Its load for its share, in whole replicas, which leaves ties to chance.
    load: u64,
    /// How many replicas of the layout it has in all windows.
    of_layout: i32,
    chance: u64,
    pub node: usize,
}

impl Cost {
    pub fn with_surplus_of_at_least(self, least: i32) -> Self {
        Self { surplus: self.surplus.map(|surplus| surplus.max(least)), ..self }
    }
}

impl Census<'_> {
    pub fn cost(&self, window: &WindowCensus, vacancy: Vacancy, node: usize) -> Cost {
        let Vacancy { others, layout, bytes, home, reach } = vacancy;
        let (account, load, weight) = (&self.accounts[node], self.load(node), self.weight(bytes));
        let held = |duty| window.duties[node].of(duty);
        let surplus = |duty| self.surplus(window, duty, node, held(duty) + 1);
        let distances = others.iter().map(|&it| self.accounts[it].cell.abs_diff(account.cell));
        let shortfall = (held(Duty::Replica) - self.quota(window, Duty::Replica, node).0).min(0);
        let distance = distances.min().map_or(0, |cells| cells.saturating_sub(reach));
        let partners = others.iter().filter(|_| distance == 0);
        let relative_share = account.share * self.accounts.len() as f64 / self.total_share;
        let placed = self.catalog.partitions_placed;
        let replicas = ((load / weight + 0.5) / relative_share) as u64;
        Cost {
            is_down: account.is_down,
            is_stuck: account.is_stuck,
            crowding: self.topology.crowding(node, others),
            is_not_home: home != Some(node),
            is_tight: !account.has_room(0, limit::REPAIR)
                || account.duties.of(Duty::Replica) as u64 >= account.max_replicas,
            surplus: [layout.map_or(0, |it| surplus(Duty::Layout(it))), surplus(Duty::Replica)],
            is_heavy: shortfall == 0 && load > self.fair_load(node) * (1.0 + TOLERANCE) + weight,
            distance,
            shortfall,
            load_beyond_quota: if shortfall == 0 { replicas } else { 0 },
            familiarity: partners.filter_map(|&it| window.pairs.get(&(node, it))).sum(),
            load: replicas,
            of_layout: layout.map_or(0, |it| account.duties.of(Duty::Layout(it))),
            // A cluster's first window takes the nodes in order.
            chance: FixedState::default().hash_one((others, node)).wrapping_mul(placed),
            node,
        }
    }

    /// The least and the most of a duty that a node should have in a window: its share, rounded either way.
    pub fn quota(&self, window: &WindowCensus, duty: Duty, node: usize) -> (i32, i32) {
        let replicas = self.accounts[node].share * window.shards as f64;
        let (exact, times) = match duty {
            Duty::Replica => (replicas, 1),
            Duty::Lead => (replicas / self.total_share, 1),
            // With fewer layouts than replicas, a partition has some of them twice or thrice.
            Duty::Layout(layout) => {
                (replicas / self.total_share, (REPLICAS - layout).div_ceil(window.layouts) as i32)
            }
        };
        let most = ((exact - NEARLY_WHOLE).ceil() as i32).max(i32::from(exact > 0.0));
        (times * (exact + NEARLY_WHOLE) as i32, times * most)
    }

    /// What the last of `count` duties in a window does for a node: -1 if it needs it to reach its quota, 0 if
    /// it is within that, and otherwise by how many it is over.
    ///
    /// This never falls as the count rises. So a move from a greater surplus to a smaller one lowers their
    /// sum over all duties held, and such moves come to an end.
    pub fn surplus(&self, window: &WindowCensus, duty: Duty, node: usize, count: i32) -> i32 {
        let (least, most) = self.quota(window, duty, node);
        if count <= least { -1 } else { (count - most).max(0) }
    }

    /// Whether a node has clearly less than its share of all bytes.
    pub fn is_underloaded(&self, node: usize) -> bool {
        self.load(node) < self.fair_load(node) * (1.0 - TOLERANCE)
    }

    /// Whether a node has so much more than its share that no vacancy of this size would have gone to it.
    pub fn is_overloaded(&self, node: usize, bytes: u64) -> bool {
        self.load(node) > self.fair_load(node) * (1.0 + TOLERANCE) + 2.0 * self.weight(bytes)
    }

    /// Whether two nodes' loads are far enough apart to move a replica for, and would not change places.
    ///
    /// Growing replicas overtake each other with each flush and merge, so the loads must differ by more than their
    /// [`SWING`]. And all that the giver can move must weigh more than that too, or moving it would mend nothing.
    pub fn should_hand_over(&self, from: usize, to: usize, bytes: u64) -> bool {
        // Half a percent of slack, so that replicas which weigh next to the same come out even.
        let weight = self.weight(bytes) * 0.995;
        let growing = |node: usize| self.accounts[node].growing as f64;
        let margin = growing(from).max(growing(to)) * SWING;
        let after = |node: usize, change| (self.load(node) + change) / self.accounts[node].share;
        let is_needed = self.is_overloaded(from, bytes)
            || self.is_underloaded(to) && self.load(to) + weight <= self.fair_load(to);
        is_needed
            && self.load(from) > self.fair_load(from)
            && after(from, -margin) >= after(to, 0.0)
            && self.load(from) - growing(from) >= margin
            && after(from, -weight) >= after(to, weight)
    }
}
