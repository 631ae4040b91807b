//! Which of a window's places each shard gets, when shards differ in size.
//!
//! [`place`](crate::place) gives every node its share of the replicas. But a hash puts large sites
//! together as often as apart, and once a node holds only a few shards, that no longer averages out. A
//! shard holds the same sites in every window, so an earlier window says how heavy each will be.
//!
//! Only whole plans change hands, which keeps all that placement has seen to: counts, leads and zones.
//! The first plans are on the nodes that hold least, so the heaviest shards start out with those. Two shards
//! then swap whenever that lowers the sum of the squares of the loads, on nodes and on each layout of each
//! node. Each square is divided by the size of its node's disk, which makes the loads proportional to those.

use std::cmp::Reverse;
use std::collections::HashMap;

use crate::{Health, ShardPlan};

/// Each pass tries every pair of shards. Later ones find next to nothing.
const PASSES: usize = 6;

/// Deals the `plans` out again, to shards of these `weights`.
pub fn balance(plans: &[ShardPlan], weights: &[u64], health: &Health) -> Vec<ShardPlan> {
    assert_eq!(plans.len(), weights.len(), "each shard has a weight");
    // An account is a node, or a layout on a node. Each plan is charged to those of its replicas.
    let mut numbers = HashMap::new();
    let mut accounts_of = |plan: &ShardPlan| -> Vec<usize> {
        let of_replicas = plan.replicas.iter();
        let keys = of_replicas.flat_map(|it| [(it.member, None), (it.member, Some(it.layout))]);
        let number = |key| {
            let next = numbers.len();
            *numbers.entry(key).or_insert(next)
        };
        keys.map(number).collect()
    };
    let mut heaviest_first = Vec::from_iter(0..plans.len());
    heaviest_first.sort_by_key(|&shard| Reverse(weights[shard]));
    let mut by_shard = Vec::from_iter(heaviest_first.into_iter().zip(plans));
    by_shard.sort_by_key(|&(shard, _)| shard);
    let mut dealt: Vec<_> = by_shard.iter().map(|&(_, plan)| (plan, accounts_of(plan))).collect();
    let mut loads = vec![0.0; numbers.len()];
    for ((_, accounts), &weight) in dealt.iter().zip(weights) {
        accounts.iter().for_each(|&account| loads[account] += weight as f64);
    }
    let (mut sizes, size_of) = (vec![0.0; numbers.len()], health.disk_sizes());
    numbers.iter().for_each(|((member, _), &account)| sizes[account] = size_of(member.node));

    for _ in 0..PASSES {
        for (a, b) in (0..plans.len()).flat_map(|a| (0..a).map(move |b| (a, b))) {
            let shift = weights[b] as f64 - weights[a] as f64;
            let rising = dealt[a].1.iter().filter(|it| !dealt[b].1.contains(it));
            let falling = dealt[b].1.iter().filter(|it| !dealt[a].1.contains(it));
            let changes = rising.map(|&it| (it, shift)).chain(falling.map(|&it| (it, -shift)));
            let growth =
                |(account, by): (usize, f64)| by * (2.0 * loads[account] + by) / sizes[account];
            if changes.clone().map(growth).sum::<f64>() < 0.0 {
                changes.for_each(|(account, by)| loads[account] += by);
                dealt.swap(a, b);
            }
        }
    }
    dealt.into_iter().map(|(plan, _)| plan.clone()).collect()
}

#[cfg(test)]
mod tests {
    use trefoil_model::{Table, Tag};

    use super::*;
    use crate::REPLICAS;
    use crate::repair::story::Story;

    /// The shards of 400 sites, the largest of which is forty times the smallest.
    fn weights(shards: u32, fleet: u32) -> Vec<u64> {
        let mut weights = vec![0; shards as usize];
        for site in 0..400 {
            let shard = Table::shard_of([&Tag::Integer((1000 * fleet + site).into())], shards);
            weights[shard as usize] += (10.0 * 40f64.powf(f64::from(site) / 400.0)) as u64;
        }
        weights
    }

    fn plans(nodes: u32, shards: u32) -> Vec<ShardPlan> {
        Story::in_zones(&"- ".repeat(nodes as usize)).place(shards)
    }

    /// The busiest node's load over the mean: in all, and in the layout where that is worst.
    fn busiest(nodes: u32, plans: &[ShardPlan], weights: &[u64]) -> [f64; 2] {
        let mut loads = vec![[0.0; REPLICAS]; nodes as usize];
        let mean = weights.iter().sum::<u64>() as f64 / f64::from(nodes);
        for (plan, &weight) in plans.iter().zip(weights) {
            for replica in &plan.replicas {
                loads[replica.member.node.0 as usize - 1][replica.layout] += weight as f64 / mean;
            }
        }
        let in_all = loads.iter().map(|layouts| layouts.iter().sum::<f64>() / REPLICAS as f64);
        [in_all.fold(0.0, f64::max), loads.into_iter().flatten().fold(0.0, f64::max)]
    }

    #[test]
    fn with_uneven_sites_the_busiest_node_is_within_three_tenths_of_the_mean_on_average() {
        for (nodes, shards) in
            [(5, 64), (6, 64), (12, 64), (24, 64), (48, 64), (48, 128), (96, 256)]
        {
            let plans = plans(nodes, shards);
            let trial = |fleet| {
                let weights = weights(shards, fleet);
                [&plans, &balance(&plans, &weights, &Health::default())]
                    .map(|plans| busiest(nodes, plans, &weights))
            };
            let trials: Vec<_> = (0..20).map(trial).collect();
            let worst =
                |how: usize, of: usize| trials.iter().map(|it| it[how][of]).fold(0.0, f64::max);
            let mean =
                |how: usize, of: usize| trials.iter().map(|it| it[how][of]).sum::<f64>() / 20.0;
            let figures = [0, 1].map(|of| [0, 1].map(|how| [mean(how, of), worst(how, of)]));
            // In all and by layout, before and after, on average and at worst.
            println!("{nodes} nodes, {shards} shards: {figures:.2?}");
            assert!(mean(1, 0) <= 1.3 && mean(1, 1) <= mean(0, 1));
        }
    }

    #[test]
    fn plans_only_change_hands_and_equal_shards_keep_theirs() {
        let plans = plans(7, 20);
        let count = |among: &[ShardPlan], plan| among.iter().filter(|it| *it == plan).count();
        let dealt = balance(&plans, &weights(20, 0), &Health::default());
        assert!(plans.iter().all(|plan| count(&plans, plan) == count(&dealt, plan)));
        assert_eq!(balance(&plans, &[5; 20], &Health::default()), plans);
    }
}
