//! Moving sound replicas and leads to where the [placement rule](crate::placement) would rather have them.

use std::cmp::Reverse;
use std::sync::Arc;

use super::Action;
use super::plan::{Need, Planner};
use crate::placement::census::{Duty, WindowCensus};
use crate::placement::health::limit;
use crate::placement::rule::{Cost, Vacancy};
use crate::placement::topology::Crowding;
use crate::{Partition, REPLICAS};

/// How many such replicas a node builds at once. Much of a small move is waiting for the catalog and the
/// group, which a second move can overlap.
const TRANSFERS_PER_NODE: usize = 2;
/// Older windows are left to later plans once there are this many moves to choose from, and one for each node.
const CHOICE_OF_MOVES: usize = 256;
/// The surplus falls by this much or more when a node that must give hands over to one that must take.
const DIRECT: i32 = 2;

/// What a move achieves, the weightiest first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Gain {
    relieves_a_full_disk: bool,
    less_crowding: Crowding,
    /// Its new node has the partition's files already, and has them in this layout.
    needs_no_copy: bool,
    needs_no_sort: bool,
    /// By how much the surplus falls, of the layout and of replicas, up to [`DIRECT`].
    less_surplus: [i32; 2],
    joins_its_cell: bool,
    evens_out_bytes: bool,
    /// For how many of the two nodes it brings their layouts nearer to equal parts, over all windows.
    evens_out_layouts: u8,
}

impl Gain {
    /// Some gains only pick among moves, and are no reason for one.
    fn is_worth_a_move(self) -> bool {
        Self { joins_its_cell: false, evens_out_layouts: 0, ..self } > Self::default()
    }
}

/// The move of a partition's replica `at` some index.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Transfer {
    gain: Gain,
    to: Reverse<Cost>,
    at: usize,
}

/// The best that any taker has to offer in a window. Most replicas are as well off, and need no search.
struct Prospects {
    crowding: Crowding,
    /// The least surplus that a taker would have with one more of each layout, and with one more replica.
    layouts: [i32; REPLICAS],
    replicas: i32,
    is_any_underloaded: bool,
}

impl Planner<'_> {
    /// Begins the moves of the greatest [`Gain`] that any has. Lesser ones wait, since the greater ones usually
    /// make them needless. Where nothing is to move, it evens out the leads.
    pub fn even_out(&mut self, windows: &[&[Arc<Partition>]]) {
        let (topology, accounts) = (&self.census.topology, &self.census.accounts);
        self.takers.retain(|&node| !accounts[node].is_stuck);
        let crowding = topology.crowding_within(&topology.widest_group(&self.takers, REPLICAS));

        let (mut gains, mut found) = (Vec::new(), 0);
        for partitions in windows {
            let window = self.census.window(partitions);
            let prospects = self.prospects(&window, crowding);
            let idle = partitions.iter().filter(|it| self.is_idle(it));
            let transfers = idle
                .filter_map(|it| self.best_transfer(&window, &prospects, it, &self.holders(it)));
            gains.push(transfers.inspect(|_| found += 1).map(|transfer| transfer.gain).max());
            if found >= CHOICE_OF_MOVES + self.takers.len() {
                break;
            }
        }
        let greatest = gains.iter().flatten().copied().max();
        for (partitions, gain) in windows.iter().zip(gains) {
            match gain {
                None => self.even_out_leads(partitions),
                Some(gain) if Some(gain) == greatest => self.transfer(partitions, crowding, gain),
                Some(_) => {}
            }
        }
    }

    fn is_idle(&self, partition: &Partition) -> bool {
        partition.incoming.is_none() && !partition.unsettled && self.has_majority(partition)
    }

    fn holders(&self, partition: &Partition) -> Vec<usize> {
        self.positions(partition.replicas.iter().map(|replica| replica.member))
    }

    fn prospects(&self, window: &WindowCensus, crowding: Crowding) -> Prospects {
        let takers =
            || self.takers.iter().filter(|&&it| self.census.accounts[it].has_room(0, limit::MOVE));
        let least = |duty| {
            let surplus = |&node: &usize| {
                self.census.surplus(window, duty, node, window.duties[node].of(duty) + 1)
            };
            takers().map(surplus).min().unwrap_or(i32::MAX)
        };
        Prospects {
            crowding,
            layouts: std::array::from_fn(|layout| least(Duty::Layout(layout))),
            replicas: least(Duty::Replica),
            is_any_underloaded: takers().any(|&node| self.census.is_underloaded(node)),
        }
    }

    /// Assigns the moves within a window that gain at least so much.
    ///
    /// A partition makes one move at a time, but its next ones are counted at once. So its replicas follow one
    /// another into a new cell, and the other partitions stay whole in theirs.
    fn transfer(&mut self, partitions: &[Arc<Partition>], crowding: Crowding, wanted: Gain) {
        let mut window = self.census.window(partitions);
        let prospects = self.prospects(&window, crowding);
        for partition in Vec::from_iter(partitions.iter().filter(|it| self.is_idle(it))) {
            let (mut holders, mut at_once) = (self.holders(partition), TRANSFERS_PER_NODE);
            while let Some(Transfer { gain, to: Reverse(to), at }) =
                self.best_transfer(&window, &prospects, partition, &holders)
                && gain >= wanted
            {
                let old = partition.replicas[at];
                let need = Need { partition, layout: old.layout, replaces: Some(old.member) };
                self.assign(&mut window, need, to.node, std::mem::take(&mut at_once));
                holders[at] = to.node;
            }
        }
    }

    /// The best move of a partition's replicas, given the `holders` that they have been assigned to so far.
    fn best_transfer(
        &self,
        window: &WindowCensus,
        prospects: &Prospects,
        partition: &Partition,
        holders: &[usize],
    ) -> Option<Transfer> {
        let can_move = |&at: &usize| {
            let member = partition.replicas[at].member;
            self.census.holder(member) == Some(holders[at]) && !self.must_go(member)
        };
        let transfer = |at| self.transfer_of(window, prospects, partition, holders, at);
        (0..holders.len()).filter(can_move).filter_map(transfer).max()
    }

    fn transfer_of(
        &self,
        window: &WindowCensus,
        prospects: &Prospects,
        partition: &Partition,
        holders: &[usize],
        at: usize,
    ) -> Option<Transfer> {
        let (census, from, layout) = (&self.census, holders[at], partition.replicas[at].layout);
        let spare = self.spares.get(&partition.id).copied();
        let (bytes, home) = (census.size(partition), spare.map(|(node, _)| node));
        let surplus = [Duty::Layout(layout), Duty::Replica]
            .map(|duty| census.surplus(window, duty, from, window.duties[from].of(duty)));
        let is_overfull = census.accounts[from].is_overfull();
        let is_weighed = census.is_weighed(partition);
        let may_gain = is_overfull
            || home.is_some()
            || census.topology.crowding_within(holders) > prospects.crowding
            || surplus[0] > prospects.layouts[layout]
            || surplus[1] > prospects.replicas
            || is_weighed && (prospects.is_any_underloaded || census.is_overloaded(from, bytes));
        // A move that waits may never be made, so no other may rest on it. Within one plan, a node
        // therefore either gives or takes.
        if !may_gain || census.accounts[from].has_taken {
            return None;
        }

        let others = [&holders[..at], &holders[at + 1..]].concat();
        let crowding = census.topology.crowding(from, &others);
        let excess = |node: usize| {
            let duties = census.accounts[node].duties;
            duties.of(Duty::Layout(layout)) * window.layouts as i32 - duties.of(Duty::Replica)
        };
        let transfer = |to: Cost| {
            let gain = Gain {
                relieves_a_full_disk: is_overfull,
                less_crowding: crowding.checked_sub(to.crowding)?,
                needs_no_copy: !to.is_not_home,
                needs_no_sort: spare == Some((to.node, layout)),
                joins_its_cell: to.distance == 0,
                less_surplus: [0, 1].map(|duty| (surplus[duty] - to.surplus[duty]).min(DIRECT)),
                evens_out_bytes: is_weighed && census.should_hand_over(from, to.node, bytes),
                evens_out_layouts: u8::from(excess(from) >= 0) + u8::from(excess(to.node) <= 0),
            };
            // Parting replicas restores a kind of redundancy.
            let limit = if gain.less_crowding > 0 { limit::REPAIR } else { limit::MOVE };
            let has_room = gain.needs_no_copy
                || census.accounts[to.node].has_room(bytes, limit)
                    && (gain.less_crowding > 0 || !to.is_tight);
            (has_room && gain.is_worth_a_move()).then_some(Transfer { gain, to: Reverse(to), at })
        };
        let vacancy = Vacancy { others: &others, layout: Some(layout), bytes, home, reach: 0 };
        self.offers(window, partition, vacancy)
            .filter(|to| !census.accounts[to.node].has_given)
            .filter_map(transfer)
            .max()
    }

    fn even_out_leads(&mut self, partitions: &[Arc<Partition>]) {
        let mut window = self.census.window(partitions);
        for partition in Vec::from_iter(partitions.iter().filter(|it| self.is_idle(it))) {
            let census = &self.census;
            let surplus = |node: usize, more| {
                census.surplus(&window, Duty::Lead, node, window.duties[node].of(Duty::Lead) + more)
            };
            let members = partition.replicas.iter().map(|replica| replica.member);
            let fit = self.positions(members.filter(|&member| !self.must_go(member)));
            let best = fit
                .into_iter()
                .min_by_key(|&it| (surplus(it, 1), census.accounts[it].duties.of(Duty::Lead)));
            let from = census.topology.position(partition.preferred_leader);
            // Over all windows, leads may differ by two. So a new window's stay where they are.
            let overall = |node: usize, change: f64| {
                let account = &census.accounts[node];
                (f64::from(account.duties.of(Duty::Lead)) + change) / account.share
            };
            let is_better = |&to: &usize| {
                (surplus(to, 1), overall(to, 1.25)) < (surplus(from, 0), overall(from, -1.25))
            };
            if let Some(to) = best.filter(is_better) {
                let node = census.topology.nodes[to].member.node;
                self.plan.steps.push(partition.step(Action::Prefer(node)));
                for (node, change) in [(from, -1), (to, 1)] {
                    window.duties[node].add(Duty::Lead, change);
                    self.census.accounts[node].duties.add(Duty::Lead, change);
                }
            }
        }
    }
}
