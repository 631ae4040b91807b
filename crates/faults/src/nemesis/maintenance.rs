//! What an operator does to nodes and their disks, each step as soon as the cluster says that it is safe.

use std::fs;

use anyhow::Result;
use rustix::process::Signal;

use super::network::Condition;
use super::{Nemesis, both_ways, disk, remove};
use crate::health;

const RISKS: &str =
    "SELECT message FROM system.problems WHERE severity IN ('at_risk', 'unavailable')";
const LEADERLESS: &str =
    "SELECT \"partition\", detail FROM trefoil_verify() WHERE log_index IS NULL";

impl Nemesis<'_> {
    /// Says whether a node came to answer that the cluster can lose any one node.
    async fn until_safe(&self, asked: usize) -> Result<bool> {
        health::until_no_row(&self.workload, self.patience, asked, RISKS).await
    }

    /// Empties every disk, one after another, without a pause.
    pub(super) async fn replace_disks(&mut self, nodes: &[usize]) -> Result<()> {
        for &node in nodes {
            if !self.until_safe(node).await? {
                break;
            }
            self.cluster.end(&[node], Signal::KILL).await?;
            remove(&self.cluster.path(node, "disk/data"))?;
            self.cluster.start(node)?;
        }
        Ok(())
    }

    /// Starts a node on an empty folder, and then again on its real one.
    pub(super) async fn misplace_disk(&mut self, node: usize) -> Result<()> {
        let (data, real) =
            (self.cluster.path(node, "disk/data"), self.cluster.path(node, "disk/real"));
        if !self.until_safe(node).await? {
            return Ok(());
        }
        self.cluster.end(&[node], Signal::TERM).await?;
        fs::rename(&data, &real)?;
        self.cluster.start(node)?;
        self.wait(500..3_000).await;
        self.cluster.end(&[node], Signal::KILL).await?;
        remove(&data)?;
        Ok(fs::rename(real, data)?)
    }

    /// Restarts the first node without its mark while the second is down. Every group must go on.
    ///
    /// If it `copies`, a copy of the disk from that stop comes back later, as a trap like the one that
    /// [`forget`](Self::forget) sets: only the node and the second hold some writes, and the second is down.
    pub(super) async fn restart_container(&mut self, nodes: &[usize], copies: bool) -> Result<()> {
        let (node, down, holder) = (nodes[0], nodes[1], nodes[2]);
        let (data, copy) = (self.cluster.path(node, "disk/data"), self.cluster.path(node, "copy"));
        if !self.until_safe(node).await? {
            return Ok(());
        }
        self.cluster.end(&[down], Signal::KILL).await?;
        self.wait(0..2_000).await;
        self.cluster.end(&[node], Signal::TERM).await?;
        if copies {
            disk::copy(&data, &copy)?;
        }
        self.lose_mark(node)?;
        self.cluster.start(node)?;
        for query in ["SELECT 1 WHERE trefoil_snapshot() < 0", LEADERLESS] {
            health::until_no_row(&self.workload, self.patience, node, query).await?;
        }
        self.wait(1_000..2_000).await;
        self.cluster.start(down)?;
        if !copies || !self.until_safe(node).await? {
            return Ok(());
        }

        let cut = both_ways(&[holder], nodes);
        self.cluster.network.set(&cut, Condition::Cut);
        self.wait(3_000..5_000).await;
        self.cluster.end(&[node, down], Signal::KILL).await?;
        disk::copy(&copy, &data).and_then(|()| remove(&copy))?;
        self.lose_mark(node)?;
        self.break_connections(&cut).await;
        self.cluster.network.heal();
        self.cluster.start(node)?;
        self.wait(4_000..6_000).await;
        Ok(())
    }
}
