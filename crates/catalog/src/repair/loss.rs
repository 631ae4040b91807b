//! What it costs queries to lose a replica of each layout, which decides what is rebuilt first.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trefoil_model::TableId;

/// For each layout of each table, how much more work recent queries would have been without it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LossCosts(BTreeMap<(TableId, usize), Duration>);

impl LossCosts {
    /// Counts work that a layout has saved.
    pub fn add(&mut self, table: TableId, layout: usize, saved: Duration) {
        let cost = self.0.entry((table, layout)).or_default();
        *cost = cost.saturating_add(saved);
    }

    /// Adds those that another node has seen.
    pub fn merge(&mut self, other: Self) {
        other.0.into_iter().for_each(|((table, layout), saved)| self.add(table, layout, saved));
    }

    /// Has all that is counted so far weigh half as much, and in the end forgets it.
    pub fn halve(&mut self) {
        self.0.values_mut().for_each(|cost| *cost /= 2);
        self.0.retain(|_, cost| !cost.is_zero());
    }

    pub(super) fn of(&self, table: TableId, layout: usize) -> Duration {
        self.0.get(&(table, layout)).copied().unwrap_or_default()
    }

    /// How many of the table's layouts cost more to lose than this one.
    pub(super) fn rank(&self, table: TableId, layout: usize) -> u8 {
        let others = self.0.range((table, 0)..=(table, usize::MAX));
        others.filter(|&(_, &cost)| cost > self.of(table, layout)).count() as u8
    }
}
