//! Evening out the rows that each node holds in each layout, in a young window that was placed without knowing them.
//!
//! A table's first window has no earlier one to be [weighed](crate::balance) by. Most queries may want one layout, and
//! then all wait for the node that has the heaviest shards in it. In an *exchange*, two nodes swap their layouts in a
//! heavy partition, and the other way round in a light one. Each sorts its own files again, so nothing is copied, and
//! every node keeps its count of each layout.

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
        for (partition, &rows) in partitions.iter().zip(&weights) {
            for &one in &partition.replicas {
                *loads.entry((one.member, one.layout)).or_default() += rows / fair(one);
                for &other in
                    partition.replicas.iter().filter(|&&it| it != one && partition.revision == 0)
                {
                    let pair = ([one.member, other.member], [one.layout, other.layout]);
                    by_pair.entry(pair).or_default().push((partition, rows, [one, other]));
                }
            }
        }

        let mut best = (LEAST_GAIN, None);
        for (&(members, [first, second]), heavy) in
            by_pair.iter().filter(|(it, _)| loads[&(it.0[0], it.1[0])] > OVERLOADED)
        {
            let light = by_pair.get(&(members, [second, first])).into_iter().flatten();
            for (light, heavy) in
                light.flat_map(|light| heavy.iter().map(move |heavy| (light, heavy)))
            {
                let gain_of = |(from, to): (Placement, usize)| {
                    let shift = (heavy.1 - light.1).max(0.0) / fair(from);
                    2.0 * shift
                        * (loads[&(from.member, from.layout)] - loads[&(from.member, to)] - shift)
                };
                let gain = gain_of((heavy.2[0], second)) + gain_of((heavy.2[1], first));
                if gain > best.0 {
                    best = (
                        gain,
                        Some([heavy.0, light.0].map(|it| it.step(Action::SwapLayouts(members)))),
                    );
                }
            }
        }
        self.plan.steps.extend(best.1.into_iter().flatten());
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
    use crate::repair::story::Story;

    /// For 64 uneven shards on six nodes: the most that a node then has of a layout, over a third of its rows, and how many
    /// partitions were changed for that.
    fn evened_out(rows_of_the_lightest: u64) -> (f64, usize) {
        let mut story = Story::with(6, 64).with_disks(&[1 << 40]);
        let is_heavy =
            |it: &Partition| it.replicas.iter().any(|it| (it.member.node.0, it.layout) == (3, 2));
        let weight = |it: &Arc<Partition>| {
            (it.id, rows_of_the_lightest * (1 + u64::from(it.shard % 5) + u64::from(is_heavy(it))))
        };
        let rows = BTreeMap::from_iter(story.catalog.partitions().map(weight));
        story.health.disks.values_mut().for_each(|disk| Arc::make_mut(disk).rows.clone_from(&rows));
        while let steps @ [_, ..] = &story.plan()[..] {
            story.change(crate::Change::Repair(steps.into()));
            assert!(story.is_whole());
        }
        assert_eq!(story.shares(1..=6), (10, 11));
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
            [1_000, 5_000_000, 1_000_000_000].map(evened_out);
        assert_eq!((too_small.1, too_large.1), (0, 0));
        let before = too_small.0;
        assert!(
            after - 1.0 < (before - 1.0) / 2.0 && changed <= 12,
            "{before} became {after} by {changed}"
        );
    }
}
