//! Evening out the rows that each node holds in each layout, in a young window that was placed without knowing them.
//!
//! A table's first window has no earlier one to be [weighed](crate::balance) by. Most queries may want one layout, and
//! then all wait for the node that has the heaviest shards in it. In an *exchange*, two nodes swap their layouts in a
//! heavy partition, and the other way round in a light one. Each sorts its own files again, so nothing is copied, and
//! every node keeps its count of each layout.
//!
//! Among many nodes, two seldom share a second partition. They need none if each has more of the layout that it gives
//! than of the one that it takes, since their counts are then as even afterwards.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::Action;
use super::plan::Planner;
use crate::{Partition, Placement, REPLICAS};

/// The mean rows of a window's partitions, from when they tell how heavy each will be until sorting them is dear.
const YOUNG: std::ops::Range<f64> = 4e6..400e6;
/// An exchange must relieve a node that has so many times its share of a layout...
const OVERLOADED: f64 = 1.1;
/// ...and lower the sum of the squares of all such figures by this much.
const LEAST_GAIN: f64 = 0.02;
/// One without a light partition is a coarse step, which only so great a load is worth.
const FAR_OVERLOADED: f64 = 1.4;

impl Planner<'_> {
    /// Plans a window's best exchange, if any is worth it. No partition is in a second, so they come to an end.
    pub fn exchange_layouts(&mut self, partitions: &[Arc<Partition>]) {
        let Some(weights) = self.weights_if_young(partitions) else { return };
        let (census, all) = (&self.census, weights.iter().sum::<f64>());
        let fair = |replica: Placement| {
            all * census.accounts[census.topology.position(replica.member.node)].share
                / census.total_share
        };
        let (mut loads, mut by_pair) = (BTreeMap::<_, f64>::new(), BTreeMap::<_, Vec<_>>::new());
        let mut counts = BTreeMap::<_, usize>::new();
        for (partition, &rows) in partitions.iter().zip(&weights) {
            for &one in &partition.replicas {
                *counts.entry((one.member, one.layout)).or_default() += 1;
                *loads.entry((one.member, one.layout)).or_default() += rows / fair(one);
                for &other in
                    partition.replicas.iter().filter(|&&it| it != one && partition.revision == 0)
                {
                    let pair = ([one.member, other.member], [one.layout, other.layout]);
                    by_pair.entry(pair).or_default().push((partition, rows, [one, other]));
                }
            }
        }

        let load = |member, layout| loads.get(&(member, layout)).copied().unwrap_or(0.0);
        let has_more = |member, of, than| counts.get(&(member, of)) > counts.get(&(member, than));
        let mut best = ((false, 0.0), Vec::new());
        for (&(members, [first, second]), heavy) in
            by_pair.iter().filter(|(it, _)| load(it.0[0], it.1[0]) > OVERLOADED)
        {
            let light = by_pair.get(&(members, [second, first])).into_iter().flatten();
            let needs_no_light = load(members[0], first) > FAR_OVERLOADED
                && has_more(members[0], first, second)
                && has_more(members[1], second, first);
            let light =
                light.map(|it| (Some(it.0), it.1)).chain(needs_no_light.then_some((None, 0.0)));
            for (light, heavy) in
                light.flat_map(|light| heavy.iter().map(move |heavy| (light, heavy)))
            {
                let gain_of = |(from, to): (Placement, usize)| {
                    let shift = (heavy.1 - light.1).max(0.0) / fair(from);
                    2.0 * shift * (load(from.member, from.layout) - load(from.member, to) - shift)
                };
                let gain = gain_of((heavy.2[0], second)) + gain_of((heavy.2[1], first));
                // Exchanges in two partitions go first, since they make finer steps.
                let merit = (light.0.is_some(), gain);
                if gain > LEAST_GAIN && merit > best.0 {
                    let both = [heavy.0].into_iter().chain(light.0);
                    best = (merit, both.map(|it| it.step(Action::SwapLayouts(members))).collect());
                }
            }
        }
        self.plan.steps.extend(best.1);
    }

    /// The rows of each partition, if they all take writes on the nodes that they began on, in three layouts.
    fn weights_if_young(&self, partitions: &[Arc<Partition>]) -> Option<Vec<f64>> {
        let rows_of = |partition: &Arc<Partition>| {
            let rows = |replica: &Placement| {
                let account = &self.census.accounts[self.census.holder(replica.member)?];
                let is_sound = !replica.newcomer
                    && !account.is_down
                    && !account.is_stuck
                    && account.share > 0.0;
                account.disk?.rows.get(&partition.id).filter(|_| is_sound)
            };
            partition.replicas.iter().map(rows).min()?.map(|&rows| rows as f64)
        };
        let weights: Vec<f64> = partitions.iter().map(rows_of).collect::<Option<_>>()?;
        let layouts = self.catalog.tables[&partitions[0].table].table.layouts.len();
        (layouts == REPLICAS
            && YOUNG.contains(&(weights.iter().sum::<f64>() / weights.len() as f64)))
        .then_some(weights)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::repair::Step;
    use crate::repair::story::Story;

    /// For 64 uneven shards on so many nodes: the most that a node then has of a layout, over a third of its rows, and how many
    /// partitions were changed for that.
    fn evened_out(nodes: u32, rows_of_the_lightest: u64) -> (f64, usize) {
        let mut story = Story::with(nodes, 64).with_disks(&[1 << 40]);
        let is_heavy =
            |it: &Partition| it.replicas.iter().any(|it| (it.member.node.0, it.layout) == (3, 2));
        let weight = |it: &Arc<Partition>| {
            (it.id, rows_of_the_lightest * (1 + u64::from(it.shard % 5) + u64::from(is_heavy(it))))
        };
        let rows = BTreeMap::from_iter(story.catalog.partitions().map(weight));
        story.health.disks.values_mut().for_each(|disk| Arc::make_mut(disk).rows.clone_from(&rows));
        while let steps @ [_, ..] = &story.plan()[..] {
            let is_swap =
                |it: &Step| matches!(it, Step::Partition { action: Action::SwapLayouts(_), .. });
            assert!(steps.iter().all(is_swap), "nothing is copied: {steps:?}");
            story.change(crate::Change::Repair(steps.into()));
            assert!(story.is_whole());
        }
        let (least, most) = story.shares(1..=nodes);
        assert_eq!(least + 1, most);
        let mut loads = BTreeMap::<_, u64>::new();
        for partition in story.catalog.partitions() {
            partition.replicas.iter().for_each(|it| {
                *loads.entry((it.member, it.layout)).or_default() += rows[&partition.id]
            });
        }
        let loads = Vec::from_iter(loads.into_values());
        let skew =
            |own: &[u64]| *own.iter().max().unwrap() as f64 * 3.0 / own.iter().sum::<u64>() as f64;
        let most = loads.chunks(REPLICAS).map(skew).fold(0.0, f64::max);
        (most, story.catalog.partitions().filter(|it| it.revision > 0).count())
    }

    #[test]
    fn a_few_exchanges_even_out_a_young_window_and_no_other() {
        let [too_small, (after, changed), too_large] =
            [1_000, 5_000_000, 1_000_000_000].map(|rows| evened_out(6, rows));
        assert_eq!((too_small.1, too_large.1), (0, 0));
        let before = too_small.0;
        assert!(
            after - 1.0 < (before - 1.0) / 2.0 && changed <= 12,
            "{before} became {after} by {changed}"
        );
    }

    #[test]
    fn nodes_that_share_only_one_partition_exchange_too() {
        let [(before, _), (after, changed)] = [1_000, 5_000_000].map(|rows| evened_out(24, rows));
        assert!(after < before - 0.1 && changed <= 24, "{before} became {after} by {changed}");
    }
}
