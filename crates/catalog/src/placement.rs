//! Where a new window's replicas go.
//!
//! The busy partitions are those of the newest window, so each window is spread evenly by itself.
//! Routing cannot absorb a mix of queries that favours one layout; giving every node the same share
//! of *each* layout can.
//!
//! Nodes stand in a ring, and shards are dealt around it a lap at a time. A shard's replicas sit at
//! fixed distances from one another, so a full lap gives every node one replica of each layout and
//! one lead. The distances change from lap to lap, so that a node shares partitions with many others
//! and its loss falls on all of them. A last, partial lap spaces its replicas a third of the ring
//! apart, and starts where the previous window stopped, which evens out small tables too.
//!
//! Where nodes have zones, it is the zones that stand in the ring. Each hands a layout to its nodes in
//! turn, and the three layouts start a third of the zone apart.
//!
//! With fewer shards than nodes, dealing alone would give a node the same few partners in every window,
//! and its rebuild would read from only those. So the replicas of each layout are then shuffled among the
//! shards, differently for each window. That changes no node's share of anything.

use std::collections::HashMap;
use std::hash::BuildHasher;
use std::mem::replace;

use foldhash::quality::FixedState;
use serde::{Deserialize, Serialize};
use trefoil_model::{MemberId, NodeId};

use crate::{NodeEntry, Placement};

/// The replicas of a partition, in a cluster that has the nodes for them.
pub const REPLICAS: usize = 3;

/// Where one shard of a new window goes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardPlan {
    /// Its replicas, each on a different node.
    pub replicas: Vec<Placement>,
    /// The node that should lead.
    pub leader: NodeId,
}

/// Places the `shards` of a window of a table with this many `layouts`, after `placed` earlier
/// partitions.
///
/// Nodes that are `away` are used only to make up three replicas, which they then catch up on.
pub fn place(
    up: &[&NodeEntry],
    away: &[&NodeEntry],
    shards: u32,
    layouts: usize,
    placed: u64,
) -> Vec<ShardPlan> {
    let missing = REPLICAS.saturating_sub(up.len());
    let ring = ring(up.iter().chain(away.iter().take(missing)).copied().collect());
    let (size, shards, placed) = (ring.len(), shards as usize, placed as usize);
    assert!(size > 0, "a cluster has a node");

    let plan = |shard: usize| {
        let lap = shard / size;
        let distances = if size < REPLICAS {
            (0..size).collect()
        } else if lap < shards / size {
            lap_distances(size, placed / size + lap).to_vec()
        } else {
            (0..REPLICAS).map(|replica| replica * size / REPLICAS).collect()
        };
        // Around three zones the distances never change, so one window's last lap runs on into the next.
        let turn = if size == REPLICAS { (placed + shard) / size } else { placed / size + lap };
        let replica = |(replica, distance): (usize, usize)| {
            let zone = &ring[(placed + shard + distance) % size];
            let start = replica * zone.len().max(REPLICAS) / REPLICAS;
            let member = zone[(turn + start) % zone.len()];
            Placement { member, layout: replica % layouts, newcomer: false }
        };
        let replicas: Vec<Placement> = distances.into_iter().enumerate().map(replica).collect();
        ShardPlan { leader: replicas[0].member.node, replicas }
    };
    let mut plans: Vec<ShardPlan> = (0..shards).map(plan).collect();
    let zones = ring.iter().enumerate();
    let zones: HashMap<MemberId, usize> =
        zones.flat_map(|(zone, members)| members.iter().map(move |&it| (it, zone))).collect();
    // In a ring of nodes, full laps meet new neighbours by themselves, and more evenly than chance would.
    if shards < size || zones.len() > size {
        shuffle(&mut plans, &zones, placed);
    }
    plans
}

/// Swaps replicas of one layout between shards at random, where that keeps each shard's zones apart.
/// The first replicas stay, and with them the leads.
fn shuffle(plans: &mut [ShardPlan], zones: &HashMap<MemberId, usize>, seed: usize) {
    /// With three zones, only a third of the pairs can swap.
    const TRIES: usize = 4;
    let random = FixedState::with_seed(seed as u64);
    for attempt in 0..TRIES * plans.len() {
        let a = attempt % plans.len();
        for replica in 1..plans[a].replicas.len() {
            let b = (random.hash_one((attempt, replica)) % plans.len() as u64) as usize;
            let fits = |from: usize, to: usize| {
                let zone = zones[&plans[from].replicas[replica].member];
                let mut others = plans[to].replicas.iter().enumerate();
                others.all(|(at, other)| at == replica || zones[&other.member] != zone)
            };
            if fits(a, b) && fits(b, a) {
                let moved = plans[a].replicas[replica];
                plans[a].replicas[replica] = replace(&mut plans[b].replicas[replica], moved);
            }
        }
    }
}

/// The nodes of each zone. With too few zones to keep replicas apart, each node stands alone.
fn ring(mut nodes: Vec<&NodeEntry>) -> Vec<Vec<MemberId>> {
    nodes.sort_by_key(|entry| (&entry.zone, entry.member));
    let members = |zone: &[&NodeEntry]| zone.iter().map(|entry| entry.member).collect();
    let zones: Vec<_> = nodes.chunk_by(|a, b| a.shares_zone_with(b)).map(members).collect();
    if zones.len() >= REPLICAS { zones } else { nodes.chunks(1).map(members).collect() }
}

/// Three different distances below `nodes`. Successive laps meet new neighbours until none are left.
fn lap_distances(nodes: usize, lap: usize) -> [usize; REPLICAS] {
    let others = nodes - 1;
    [0, 1 + 2 * lap % others, 1 + (2 * lap + 1) % others]
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn members(nodes: impl IntoIterator<Item = u32>) -> Vec<&'static NodeEntry> {
        nodes.into_iter().map(|node| &*Box::leak(NodeEntry::numbered(node, None).into())).collect()
    }

    fn nodes_of(plan: &ShardPlan) -> BTreeSet<u32> {
        plan.replicas.iter().map(|replica| replica.member.node.0).collect()
    }

    /// The gap between the busiest and the idlest node, in leads and in each layout.
    fn widest_gap(nodes: u32, plans: &[ShardPlan]) -> usize {
        let gap = |holder: &dyn Fn(&ShardPlan) -> NodeId| {
            let count = |node| plans.iter().filter(|plan| holder(plan) == NodeId(node)).count();
            (1..=nodes).map(count).max().unwrap() - (1..=nodes).map(count).min().unwrap()
        };
        let layouts = (0..3).map(|layout| gap(&|plan| plan.replicas[layout].member.node));
        layouts.chain([gap(&|plan| plan.leader)]).max().unwrap()
    }

    #[test]
    fn every_window_spreads_leads_and_each_layout_evenly() {
        for (nodes, shards) in (3..14).flat_map(|nodes| (1..40).map(move |shards| (nodes, shards)))
        {
            for placed in [0, 5, 1234] {
                let plans = place(&members(1..=nodes), &[], shards, 3, placed);
                assert!(plans.iter().all(|plan| nodes_of(plan).len() == 3));
                assert!(widest_gap(nodes, &plans) <= 1, "{shards} shards on {nodes} nodes");
            }
        }
    }

    #[test]
    fn many_small_windows_even_out_together() {
        let window = |placed: u64| place(&members(1..=7), &[], 2, 3, 2 * placed);
        assert!(widest_gap(7, &(0..25).flat_map(window).collect::<Vec<_>>()) <= 1);
    }

    #[test]
    fn a_node_shares_partitions_with_all_the_others() {
        let plans = place(&members(1..=6), &[], 12, 3, 0);
        let with_one = plans.iter().map(nodes_of).filter(|nodes| nodes.contains(&1));
        assert_eq!(with_one.flatten().collect::<BTreeSet<_>>().len(), 6);
    }

    #[test]
    fn replicas_sit_in_different_zones_and_each_zone_is_even_within() {
        let zone = |node: u32| ["north", "south", "east"][node as usize % 3];
        let nodes: Vec<_> =
            (1..=6).map(|node| NodeEntry::numbered(node, Some(zone(node)))).collect();
        let plans = place(&nodes.iter().collect::<Vec<_>>(), &[], 12, 3, 0);
        for plan in &plans {
            assert_eq!(nodes_of(plan).into_iter().map(zone).collect::<BTreeSet<_>>().len(), 3);
        }
        assert_eq!(widest_gap(6, &plans), 0);
    }

    #[test]
    fn a_window_with_a_replica_for_each_node_of_three_zones_uses_them_all() {
        let zone = |node: u32| ["north", "south", "east"][node as usize % 3];
        let nodes: Vec<_> =
            (1..=54).map(|node| NodeEntry::numbered(node, Some(zone(node)))).collect();
        for placed in [0, 18, 1800] {
            let plans = place(&Vec::from_iter(&nodes), &[], 18, 3, placed);
            assert_eq!(plans.iter().flat_map(nodes_of).collect::<BTreeSet<_>>().len(), 54);
            for plan in &plans {
                assert_eq!(nodes_of(plan).into_iter().map(zone).collect::<BTreeSet<_>>().len(), 3);
            }
        }
    }

    #[test]
    fn absent_nodes_are_used_only_to_make_up_three_replicas() {
        for (up, away, used) in [
            (vec![1, 2, 4], vec![3], vec![1, 2, 4]),
            (vec![1, 3], vec![2], vec![1, 2, 3]),
            (vec![1, 2], vec![], vec![1, 2]),
            (vec![1], vec![], vec![1]),
        ] {
            for plan in place(&members(up), &members(away), 4, 3, 0) {
                assert_eq!(Vec::from_iter(nodes_of(&plan)), used);
            }
        }
    }
}
