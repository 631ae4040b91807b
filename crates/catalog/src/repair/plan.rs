//! Deciding which moves to begin.
//!
//! Redundancy comes first, newest windows first, as those take the writes and most of the queries, and
//! the trash last. Within a window, the layout whose loss [costs most](LossCosts) comes first.
//! [Evening out](super::even_out) waits until every node is up or lost, and no repair waits for its turn.
//!
//! Every move that is needed is assigned to a node and counted, but begins only if that node is not busy.
//! So a move never settles for a worse node, and later moves go elsewhere rather than queue behind it.

use std::cmp::Reverse;
use std::sync::Arc;

use foldhash::HashMap;
use trefoil_model::{MemberId, PartitionId};

use super::held_back::{HeldBack, Obstacle};
use super::{Action, LossCosts, Step};
use crate::placement::census::{Census, Duty, WindowCensus};
use crate::placement::health::limit;
use crate::placement::rule::{Cost, Vacancy};
use crate::{Catalog, Health, Incoming, Partition, Placement, REPLICAS};

/// How many replicas a node builds at once to restore redundancy.
const REBUILDS_PER_NODE: usize = 4;
/// The same for those that take no writes and have under [`SMALL_BYTES`]. Their moves are all round trips.
const SMALL_REBUILDS_PER_NODE: usize = 32;
const SMALL_BYTES: u64 = 1 << 20;
/// So many cells on either side share a lost node's replicas with its own, which could not hold them.
const REBUILD_REACH: usize = 2;

/// What to do about the cluster as it is.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Plan {
    /// The steps to take now. Planning again once they are in the catalog gives the next ones.
    pub steps: Vec<Step>,
    /// The repairs that are not made, for want of room.
    pub held_back: HeldBack,
}

/// Plans the next moves of replicas, leads and votes.
pub fn plan_repairs(catalog: &Catalog, health: &Health, costs: &LossCosts) -> Plan {
    // A lost node keeps its share until it holds nothing, which is for long if its repair is held back.
    let census = Census::of(catalog, health, |entry, account| {
        let is_replaced =
            health.lost.contains(&entry.member.node) && account.duties.of(Duty::Replica) == 0;
        !entry.draining && !is_replaced
    });
    let can_take =
        |&node: &usize| !census.accounts[node].is_down && !census.topology.nodes[node].draining;
    let takers = Vec::from_iter((0..census.accounts.len()).filter(can_take));
    let spares_on = |&node: &usize| {
        let spares = census.accounts[node].disk.into_iter().flat_map(|disk| &disk.spares);
        spares.map(move |(&partition, &layout)| (partition, (node, layout)))
    };
    let spares = takers.iter().flat_map(spares_on).collect();
    let (plan, is_waiting) = Default::default();
    let mut planner = Planner { catalog, health, costs, census, takers, spares, plan, is_waiting };

    let windows = catalog.tables.values().flat_map(|entry| entry.all_windows());
    let mut windows = Vec::from_iter(windows.map(|window| &window.partitions[..]));
    windows.sort_by_cached_key(|it| (catalog.is_in_trash(&it[0]), Reverse(it[0].time.first)));

    planner.plan.steps.extend(planner.voters());
    windows.iter().for_each(|window| planner.restore_window(window));
    let is_calm = health.down == health.lost && !health.is_any_returning;
    if planner.plan.steps.is_empty() && !planner.is_waiting && is_calm {
        planner.even_out(&windows);
        if planner.plan.steps.is_empty() && !planner.is_waiting {
            windows.iter().for_each(|window| planner.exchange_layouts(window));
        }
    }
    planner.plan
}

pub(super) struct Planner<'a> {
    pub catalog: &'a Catalog,
    health: &'a Health,
    costs: &'a LossCosts,
    pub census: Census<'a>,
    /// The positions of the nodes that can be given something.
    pub takers: Vec<usize>,
    /// A taker that still has the files of a partition, and their layout.
    pub spares: HashMap<PartitionId, (usize, usize)>,
    pub plan: Plan,
    /// Whether a move waits for a node that is busy.
    is_waiting: bool,
}

/// A replica that is to be built.
#[derive(Clone, Copy)]
pub(super) struct Need<'a> {
    pub partition: &'a Partition,
    pub layout: usize,
    pub replaces: Option<MemberId>,
}

impl Planner<'_> {
    pub fn is_gone(&self, member: MemberId) -> bool {
        !self.catalog.is_current(member) || self.health.lost.contains(&member.node)
    }

    pub fn must_go(&self, member: MemberId) -> bool {
        self.is_gone(member) || self.catalog.nodes[&member.node].draining
    }

    pub fn answers(&self, member: MemberId) -> bool {
        self.catalog.is_current(member) && !self.health.down.contains(&member.node)
    }

    pub fn has_majority(&self, partition: &Partition) -> bool {
        let answering = partition.replicas.iter().filter(|replica| self.answers(replica.member));
        answering.count() > partition.replicas.len() / 2
    }

    pub fn positions(&self, members: impl IntoIterator<Item = MemberId>) -> Vec<usize> {
        members.into_iter().map(|member| self.census.topology.position(member.node)).collect()
    }

    /// Sees to it that each partition gets three replicas on nodes that are staying.
    fn restore_window(&mut self, partitions: &[Arc<Partition>]) {
        let mut needs = Vec::from_iter(partitions.iter().filter_map(|it| self.need_of(it)));
        if needs.is_empty() {
            return;
        }
        needs.sort_by_cached_key(|need| {
            let is_missing = need.replaces.is_some_and(|old| self.is_gone(old));
            Reverse(is_missing.then(|| self.costs.of(need.partition.table, need.layout)))
        });
        let mut window = self.census.window(partitions);
        for need in needs {
            if let Some(incoming) = need.partition.incoming {
                let is_in_vain = self.is_in_vain(&window, need, incoming.placement.member);
                self.plan.steps.extend(is_in_vain.then(|| need.partition.step(Action::Abandon)));
                continue;
            }
            match self.best_taker(&window, need) {
                Ok(best) => self.assign(&mut window, need, best.node, self.rebuilds_at_once(need)),
                Err(None) => {}
                Err(Some(obstacle)) => {
                    let (node, bytes) =
                        (need.replaces.map(|old| old.node), self.census.size(need.partition));
                    self.plan.held_back.add(obstacle, node, bytes);
                }
            }
        }
    }

    /// Small replicas get no extra turns while a more urgent one waits, since they would keep its node busy.
    fn rebuilds_at_once(&self, Need { partition, .. }: Need) -> usize {
        let is_quiet = partition.seal().is_some() || self.catalog.is_in_trash(partition);
        let is_small = self.census.reported_size(partition).is_some_and(|it| it < SMALL_BYTES);
        match is_quiet && is_small && !self.is_waiting {
            true => SMALL_REBUILDS_PER_NODE,
            false => REBUILDS_PER_NODE,
        }
    }

    /// The replica that a partition is building, or else the one that it needs and could build.
    fn need_of<'p>(&self, partition: &'p Partition) -> Option<Need<'p>> {
        if let Some(Incoming { placement, replaces, .. }) = partition.incoming {
            return Some(Need { partition, layout: placement.layout, replaces });
        }
        let replicas = &partition.replicas;
        let leaving = replicas.iter().filter(|replica| self.must_go(replica.member));
        let (layout, replaces) = match leaving.min_by_key(|old| !self.is_gone(old.member)) {
            Some(old) => (old.layout, Some(old.member)),
            None if replicas.len() < REPLICAS => (self.rarest_layout(partition), None),
            None => return None,
        };
        self.has_majority(partition).then_some(Need { partition, layout, replaces })
    }

    fn rarest_layout(&self, partition: &Partition) -> usize {
        let copies =
            |&layout: &usize| partition.replicas.iter().filter(|r| r.layout == layout).count();
        let layouts = self.catalog.tables[&partition.table].table.layouts.len();
        (0..layouts).min_by_key(copies).expect("a table has a layout")
    }

    /// Whether to give up the replica that `new` is building.
    fn is_in_vain(&self, window: &WindowCensus, need: Need, new: MemberId) -> bool {
        let is_optional = need.replaces.is_some_and(|old| !self.must_go(old));
        let has_alternative = || self.best_taker(window, need).is_ok_and(|best| !best.is_stuck);
        let (topology, others) = (&self.census.topology, self.others(need));
        let crowding =
            |member: MemberId| topology.crowding(topology.position(member.node), &others);
        let is_back = |old| is_optional && self.answers(old) && crowding(old) < crowding(new);
        self.must_go(new)
            || need.replaces.is_some_and(is_back)
            || (self.health.stuck.contains(&new.node) && (is_optional || has_alternative()))
    }

    /// The positions of the replicas that stay.
    fn others(&self, need: Need) -> Vec<usize> {
        let members = need.partition.replicas.iter().map(|replica| replica.member);
        self.positions(members.filter(|&member| Some(member) != need.replaces))
    }

    /// What each taker would cost, that could hold a replica beside the `vacancy`'s others.
    pub fn offers<'s>(
        &'s self,
        window: &'s WindowCensus,
        partition: &'s Partition,
        vacancy: Vacancy<'s>,
    ) -> impl Iterator<Item = Cost> + Clone + 's {
        // Two replicas never share a node, even if one of them is on a disk that is gone.
        let is_free = move |node: &&usize| {
            let member = self.census.topology.nodes[**node].member;
            !vacancy.others.contains(node) && partition.placements().all(|it| it.member != member)
        };
        self.takers.iter().filter(is_free).map(move |&node| self.census.cost(window, vacancy, node))
    }

    /// The best node that has room for a repair. Without one, what is in the way, if there are nodes at all.
    fn best_taker(&self, window: &WindowCensus, need: Need) -> Result<Cost, Option<Obstacle>> {
        let Need { partition, layout, replaces } = need;
        let (topology, others) = (&self.census.topology, self.others(need));
        let spare = self.spares.get(&partition.id).map(|&(node, _)| node);
        // A node that has a new disk gets back what it has lost.
        let home = spare.or(replaces.map(|old| topology.position(old.node)));
        let bytes = self.census.size(partition);
        let vacancy =
            Vacancy { others: &others, layout: Some(layout), bytes, home, reach: REBUILD_REACH };

        // Draining a lost node is how an operator says that it will not return.
        let may_return = replaces.and_then(|old| self.census.holder(old));
        let may_return = may_return.filter(|&old| !topology.nodes[old].draining);
        let before = may_return.map(|old| topology.crowding(old, &others));
        let is_stopgap = |offer: &Cost| before.is_some_and(|before| offer.crowding > before);
        let has_room = |offer: &Cost| {
            let account = &self.census.accounts[offer.node];
            // A spare may be outdated and have to be copied again, which a stopgap is not worth.
            match is_stopgap(offer) {
                true => account.has_room(bytes, limit::STOPGAP),
                false => spare == Some(offer.node) || account.has_room(bytes, limit::REPAIR),
            }
        };
        let obstacle =
            |offer| if is_stopgap(&offer) { Obstacle::ZoneIsAway } else { Obstacle::NoRoom };
        let offers = self.offers(window, partition, vacancy);
        offers.clone().filter(has_room).min().ok_or_else(|| offers.map(obstacle).max())
    }

    /// Counts a move, and begins it unless its node is building `at_once` replicas already.
    pub fn assign(&mut self, window: &mut WindowCensus, need: Need, to: usize, at_once: usize) {
        let Need { partition, layout, replaces } = need;
        let from = replaces.and_then(|old| self.census.holder(old));
        self.census.count_move(window, (partition, layout), from, to);
        if self.census.accounts[to].building >= at_once {
            self.is_waiting = true;
            return;
        }
        self.census.accounts[to].building += 1;
        let placement =
            Placement { member: self.census.topology.nodes[to].member, layout, newcomer: true };
        let rank = self.costs.rank(partition.table, layout);
        self.plan.steps.push(partition.step(Action::Begin(Incoming { placement, replaces, rank })));
    }
}
