//! Where a new window's replicas go.
//!
//! The [rule](super::rule) picks three nodes for each shard. Layouts and leads are then assigned within each
//! three, so that every node has as many of one as of another.

use std::hash::BuildHasher;

use foldhash::HashMap;
use foldhash::quality::FixedState;
use trefoil_model::NodeId;

use super::census::{Census, Duty, WindowCensus};
use super::health::{Health, limit};
use super::rule::{Cost, Vacancy};
use super::{REPLICAS, ShardPlan};
use crate::{Catalog, Placement};

/// The orders of three replicas, rotations first.
const ORDERS: [[usize; REPLICAS]; 6] =
    [[0, 1, 2], [1, 2, 0], [2, 0, 1], [0, 2, 1], [1, 0, 2], [2, 1, 0]];

/// Places the `shards` of a new window, of a table with this many `layouts`, on some of `nodes`.
///
/// Nodes that are down are used only to make up three replicas, which they then catch up on. At least one
/// must be up. The plans on the emptiest nodes come first.
pub fn place(
    catalog: &Catalog,
    health: &Health,
    nodes: &[NodeId],
    shards: u32,
    layouts: usize,
) -> Vec<ShardPlan> {
    let census = Census::of(catalog, health, |entry, account| {
        !account.is_down && nodes.contains(&entry.member.node)
    });
    let bytes = census.accounts.iter().map(|it| it.bytes).sum::<u64>();
    let replicas = census.accounts.iter().map(|it| it.duties.of(Duty::Replica) as u64).sum();
    let mut dealer = Dealer {
        candidates: nodes.iter().map(|&node| census.topology.position(node)).collect(),
        bytes: bytes.checked_div(replicas).unwrap_or(0),
        window: census.empty_window(shards as usize, layouts),
        census,
    };
    let mut groups = Vec::from_iter((0..shards).map(|_| dealer.new_group()));
    dealer.meet_quotas(&mut groups);

    let Dealer { mut census, .. } = dealer;
    let fullness =
        |&node: &usize| (census.accounts[node].bytes as f64 / census.accounts[node].share) as u64;
    groups.sort_by_cached_key(|group| group.iter().map(fullness).max());
    let mut held = order_groups(&mut groups, &mut census, layouts);
    even_out_orders(&mut groups, &mut held);
    let plan = |group: &Vec<usize>| {
        let members = group.iter().map(|&node| census.topology.nodes[node].member);
        let replica = |(at, member)| Placement { member, layout: at % layouts, newcomer: false };
        let replicas: Vec<Placement> = members.enumerate().map(replica).collect();
        ShardPlan { leader: replicas[0].member.node, replicas }
    };
    groups.iter().map(plan).collect()
}

struct Dealer<'a> {
    census: Census<'a>,
    window: WindowCensus,
    candidates: Vec<usize>,
    /// What each new replica is expected to grow to: the average of those there are.
    bytes: u64,
}

impl Dealer<'_> {
    fn new_group(&mut self) -> Vec<usize> {
        let mut group = Vec::new();
        while group.len() < REPLICAS
            && let Some(best) = self.best(&group, group.is_empty())
        {
            self.count(best.node, &group, 1);
            group.push(best.node);
        }
        group
    }

    fn cost(&self, node: usize, others: &[usize]) -> Cost {
        let vacancy = Vacancy { others, layout: None, bytes: self.bytes, home: None, reach: 0 };
        self.census.cost(&self.window, vacancy, node)
    }

    /// Unless it is to `meet_quotas`, a node that lacks replicas is no better than one that may have more. So
    /// a group is begun by a node that needs it, and stays in that node's cell if it can.
    fn best(&self, others: &[usize], meet_quotas: bool) -> Option<Cost> {
        let free = self.candidates.iter().filter(|node| !others.contains(node));
        let costs = free.map(|&node| self.cost(node, others));
        let least = if meet_quotas { i32::MIN } else { 0 };
        let costs = costs.map(|cost| cost.with_surplus_of_at_least(least));
        let best = costs.clone().min()?;
        // While a zone is away, the others take its replicas only as long as that leaves room for their own.
        let accounts = &self.census.accounts;
        let has_majority =
            others.iter().filter(|&&it| !accounts[it].is_down).count() > REPLICAS / 2;
        let may_wait = has_majority && !accounts[best.node].has_room(0, limit::MOVE);
        let apart = may_wait.then(|| costs.filter(|it| it.crowding < best.crowding).min());
        apart.flatten().or(Some(best))
    }

    fn count(&mut self, node: usize, others: &[usize], change: i32) {
        self.window.duties[node].add(Duty::Replica, change);
        for pair in others.iter().flat_map(|&other| [(node, other), (other, node)]) {
            *self.window.pairs.entry(pair).or_default() += change;
        }
        self.census.total_weight += f64::from(change) * self.census.weight(self.bytes);
        let account = &mut self.census.accounts[node];
        account.duties.add(Duty::Replica, change);
        account.expected += f64::from(change) * self.bytes as f64;
    }

    /// The last groups may find every node that still lacks a replica in the same zone. Earlier groups
    /// then make way, or the window would be evened out by moves as soon as it opened.
    fn meet_quotas(&mut self, groups: &mut [Vec<usize>]) {
        let gravest = |it: Cost| (it.is_down, it.is_stuck, it.crowding, it.is_tight, it.surplus);
        for group in groups.iter_mut().rev() {
            if self.candidates.iter().all(|&node| self.has_its_quota(node)) {
                return;
            }
            for _ in 0..group.len() {
                let old = group.remove(0);
                self.count(old, group, -1);
                let better = self
                    .best(group, true)
                    .filter(|&it| gravest(it) < gravest(self.cost(old, group)));
                let node = better.map_or(old, |it| it.node);
                self.count(node, group, 1);
                group.push(node);
            }
        }
    }

    fn has_its_quota(&self, node: usize) -> bool {
        let (least, most) = self.census.quota(&self.window, Duty::Replica, node);
        (least..=most).contains(&self.window.duties[node].of(Duty::Replica))
    }
}

/// How often a node stands at each place of a group. The place decides the layout, and the first leads.
type Places = [i32; REPLICAS];

/// Each two members of a group, with their places.
fn pairings(group: &[usize]) -> impl Iterator<Item = [(usize, usize); 2]> {
    let member = |at: usize| (at, group[at]);
    (0..group.len()).flat_map(move |at| (0..at).map(move |other| [member(other), member(at)]))
}

/// Gives each node the place that it has had least: in this window, and then in all.
///
/// It also avoids pairings that the window has already. The queries of a lost replica go to the next best layout,
/// so a node's partners in that layout share its loss.
fn order_groups(groups: &mut [Vec<usize>], census: &mut Census, layouts: usize) -> Vec<Places> {
    let mut held = vec![Places::default(); census.accounts.len()];
    let mut paired = HashMap::<_, i32>::default();
    let duties =
        |at: usize| (at == 0).then_some(Duty::Lead).into_iter().chain([Duty::Layout(at % layouts)]);
    for (number, group) in groups.iter_mut().enumerate() {
        // Ties are broken by chance, or a node would always have the same layout beside the same partners.
        let lap = (number / held.len()) as u64;
        group.sort_by_key(|&node| {
            (FixedState::default().hash_one((number, node)).wrapping_mul(lap), node)
        });
        let ordered = |order: &[usize; REPLICAS]| {
            Vec::from_iter(order.iter().filter_map(|&at| group.get(at).copied()))
        };
        let cost = |order: &Vec<usize>| {
            let places = || order.iter().copied().enumerate();
            let in_all = |(at, node): (usize, usize)| {
                duties(at).map(|duty| census.accounts[node].duties.of(duty)).sum::<i32>()
            };
            let repeats = pairings(order).filter_map(|it| paired.get(&it)).sum::<i32>();
            (
                places().map(|(at, node)| held[node][at]).sum::<i32>() + repeats,
                places().map(in_all).sum::<i32>(),
            )
        };
        *group = ORDERS.iter().map(ordered).min_by_key(cost).expect("there are orders");
        pairings(group).for_each(|it| *paired.entry(it).or_default() += 1);
        for (at, &node) in group.iter().enumerate() {
            held[node][at] += 1;
            duties(at).for_each(|duty| census.accounts[node].duties.add(duty, 1));
        }
    }
    held
}

/// Swaps places until no node has one twice more than another, which is always possible.
///
/// A node that has too many of one place swaps it in one of its groups. If the node that it swapped with then
/// has too many, that one goes on in another group. The chain ends at a node that had too few.
fn even_out_orders(groups: &mut [Vec<usize>], held: &mut [Places]) {
    let size = groups.first().map_or(0, Vec::len);
    let pairs = || (0..size).flat_map(|more| (0..size).map(move |fewer| (more, fewer)));
    let is_uneven =
        |places: &Places, (more, fewer): (usize, usize)| places[more] > places[fewer] + 1;
    while let Some((mut node, (more, fewer))) = (held.iter().enumerate())
        .find_map(|(node, places)| Some((node, pairs().find(|&it| is_uneven(places, it))?)))
    {
        let mut unswapped = Vec::from_iter(groups.iter_mut());
        while is_uneven(&held[node], (more, fewer)) {
            let at = unswapped.iter().rposition(|group| group[more] == node);
            let group = unswapped.swap_remove(at.expect("it had that place before the chain came"));
            group.swap(more, fewer);
            for (node, change) in [(node, -1), (group[more], 1)] {
                held[node][more] += change;
                held[node][fewer] -= change;
            }
            node = group[more];
        }
    }
}
