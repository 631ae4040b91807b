//! The loss and return of a whole zone.

use std::time::{Duration, Instant};

use anyhow::Result;
use rand::Rng;
use rustix::process::Signal;
use tokio::time::sleep;

use super::network::Condition;
use super::{Kind, Nemesis, both_ways, disk, remove};
use crate::health::until_no_row;

pub const ZONES: [&str; 3] = ["a", "b", "c"];
/// Milliseconds for which a zone is away: well beyond the default `grace` of a run.
const AWAY: std::ops::Range<u64> = 9_000..13_000;

/// The zone of the node in a place.
pub fn zone_of(node: usize) -> &'static str {
    ZONES[(node - 1) % ZONES.len()]
}

impl Nemesis<'_> {
    /// Takes each zone away as soon as the cluster says that it can lose any. Returns false if it never does.
    pub(super) async fn lose_each_zone(&mut self, kind: Kind) -> Result<bool> {
        for zone in ZONES {
            let risks = "SELECT message FROM system.problems WHERE kind = 'zone_redundancy'";
            if !until_no_row(&self.workload, self.patience, 1, risks).await? {
                return Ok(false);
            }
            let mut nodes = Vec::from_iter(self.workload.nodes());
            nodes.sort_by_key(|&node| zone_of(node) != zone);
            self.inject(kind, &nodes).await?;
        }
        self.until_whole(false).await
    }

    /// Kills, freezes or cuts off the `lost` nodes, and says which.
    pub(super) async fn lose_zone(
        &mut self,
        kind: Kind,
        lost: &[usize],
        others: &[usize],
    ) -> Result<String> {
        let squeezed = if kind == Kind::LoseZoneNearlyFull { others } else { &[] };
        if !squeezed.is_empty() {
            // The catalog's leader must have heard of it.
            self.keep_nearly_full(squeezed, Duration::from_secs(3)).await?;
        }
        let how = ["killed", "frozen", "cut off"][self.rng.random_range(0..3)];
        match how {
            "killed" => self.cluster.end(lost, Signal::KILL).await?,
            "frozen" => lost.iter().try_for_each(|&it| self.cluster.signal(it, Signal::STOP))?,
            _ => self.cluster.network.set(&both_ways(lost, others), Condition::Cut),
        }
        let away = Duration::from_millis(self.rng.random_range(AWAY));
        self.keep_nearly_full(squeezed, away).await?;
        let refusals = "SELECT message FROM system.problems \
                        WHERE severity = 'unavailable' OR message LIKE '%has no room'";
        until_no_row(&self.workload, self.patience, others[0], refusals).await?;

        squeezed.iter().try_for_each(|&node| remove(&self.cluster.path(node, "disk/filler")))?;
        self.cluster.network.heal();
        lost.iter().try_for_each(|&node| self.cluster.signal(node, Signal::CONT))?;
        Ok(how.into())
    }

    async fn keep_nearly_full(&self, nodes: &[usize], time: Duration) -> Result<()> {
        let end = Instant::now() + time;
        while Instant::now() < end {
            for &node in nodes {
                let disk = self.cluster.path(node, "disk");
                tokio::task::spawn_blocking(move || disk::nearly_fill(&disk)).await??;
            }
            sleep(Duration::from_millis(100)).await;
        }
        Ok(())
    }
}
