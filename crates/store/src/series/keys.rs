//! How many series each shard key has, from which the catalog's leader tells which keys are large.

use std::cmp::Reverse;

use foldhash::HashMap;
use trefoil_model::{Result, ShardKey};

use super::{Dictionary, TILE};
use crate::View;

impl View {
    /// The `most` shard keys that have the most series, each with its share of all the series.
    pub fn largest_keys(&self, most: usize) -> Result<Vec<(ShardKey, f64)>> {
        Ok(self.0.awake()?.dictionary.largest_keys(most))
    }
}

impl Dictionary {
    fn largest_keys(&self, most: usize) -> Vec<(ShardKey, f64)> {
        let (table, all) = (&self.table, self.len());
        let tags = (0..table.tags.len()).filter(|&tag| table.shard_by.contains(&table.tags[tag]));
        let mut tags: Vec<usize> = tags.collect();
        // Each key would be one series, so none is larger than another.
        if tags.len() == table.tags.len() {
            return Vec::new();
        }
        tags.sort_by_key(|&tag| table.shard_by.iter().position(|&it| it == table.tags[tag]));

        let mut counts = HashMap::<ShardKey, u32>::default();
        for start in (0..all).step_by(TILE) {
            let series = self.read();
            for id in start..all.min(start + TILE) {
                let key = ShardKey::of(tags.iter().map(|&tag| series.value(id as u32, tag)));
                *counts.entry(key).or_default() += 1;
            }
        }
        let mut counts = Vec::from_iter(counts);
        counts.sort_unstable_by_key(|&(key, count)| (Reverse(count), key));
        counts.iter().take(most).map(|&(key, count)| (key, f64::from(count) / all as f64)).collect()
    }
}
