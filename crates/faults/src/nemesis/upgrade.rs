//! Upgrades under faults: by a full stop, or one node at a time and with the way back.

use std::collections::BTreeSet;
use std::fs;
use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use rand::seq::SliceRandom;
use tokio::time::sleep;

use super::cluster::Release::{self, New, Old};
use super::{Kind, Nemesis};
use crate::history::Event;
use crate::workload::{Connection, persist};

/// A small file begins with a checksum and a header.
const BEFORE_THE_BODY: usize = 12;
/// About how long it takes to connect and to finish an upgrade.
const FINISH_MILLIS: u64 = 40;
const FINISH_TIMEOUT: Duration = Duration::from_secs(30);

/// Sends `FINISH UPGRADE`, and says whether it succeeded.
async fn finish(url: String) -> bool {
    let Ok(connection) = Connection::open(&url, FINISH_TIMEOUT).await else { return false };
    connection.query("FINISH UPGRADE").await.is_ok()
}

impl Nemesis<'_> {
    /// Kills every node under load, and starts all on the new release. One is killed again before they have settled.
    pub async fn upgrade(mut self, kinds: &[Kind], duration: Duration) -> Result<()> {
        let (nodes, stage) = (Vec::from_iter(self.workload.nodes()), duration / 2);
        if !(self.rounds(kinds, stage).await? && self.until_all_agree().await?) {
            return Ok(());
        }
        let Some(before) = self.shared_format().await? else {
            return self.stuck("the nodes name no one format before the upgrade".into());
        };
        nodes.iter().for_each(|&node| self.cluster.install_release(node, New));
        self.inject(Kind::KillAll, &nodes).await?;
        self.workload.recorder.record(&Event::Upgraded { at: self.workload.recorder.now() })?;
        self.inject_at_random(Kind::Kill).await?;
        self.go_on_after(before, kinds, stage).await
    }

    /// Has faults meet one new node among old ones, and one that has been put back among new ones. A node is killed
    /// while the upgrade is being finished.
    pub async fn roll(mut self, kinds: &[Kind], duration: Duration) -> Result<()> {
        let (mut nodes, stage) = (Vec::from_iter(self.workload.nodes()), duration / 3);
        nodes.shuffle(&mut self.rng);
        let Some(before) = self.shared_format().await? else {
            return self.stuck("the nodes name no one format before the upgrade".into());
        };
        let (first, others) = nodes.split_at(1);
        let is_mixed_and_whole = self.switch(first, New, Kind::Rolling).await?
            && self.rounds(kinds, stage).await?
            && self.switch(others, New, Kind::Rolling).await?
            && self.switch(first, Old, Kind::Kill).await?
            && self.rounds(kinds, stage).await?;
        if !is_mixed_and_whole {
            return Ok(());
        }
        for &node in &nodes {
            if finish(self.workload.url(node)).await {
                return self
                    .stuck(format!("node {node} has finished the upgrade beside an old node"));
            }
        }
        if !(self.switch(first, New, Kind::Kill).await? && self.until_whole(false).await?) {
            return Ok(());
        }
        let finishing = tokio::spawn(finish(self.workload.url(nodes[1])));
        sleep(Duration::from_millis(self.rng.random_range(0..FINISH_MILLIS))).await;
        self.inject_at_random(Kind::Kill).await?;
        finishing.await?;
        persist(self.patience, async || Ok(finish(self.workload.url(nodes[0])).await)).await?;
        self.go_on_after(before, kinds, stage).await
    }

    /// Restarts each of these nodes on a release, once the cluster is whole. Returns false if it fails to become so.
    async fn switch(&mut self, nodes: &[usize], release: Release, how: Kind) -> Result<bool> {
        for &node in nodes {
            if !self.until_whole(false).await? {
                return Ok(false);
            }
            self.cluster.install_release(node, release);
            self.inject(how, &[node]).await?;
        }
        Ok(true)
    }

    /// The last round of faults, for a cluster that must have left the format `before`.
    async fn go_on_after(mut self, before: u8, kinds: &[Kind], stage: Duration) -> Result<()> {
        if self.shared_format().await?.is_none_or(|after| after <= before) {
            return self.stuck(format!("the cluster has not left format {before}"));
        }
        if self.rounds(kinds, stage).await? && self.until_all_agree().await? {
            self.power_cuts.into_inner().finish(self.patience).await?;
        }
        Ok(())
    }

    /// Waits until every node says that it writes its release's own format, and returns that.
    async fn shared_format(&self) -> Result<Option<u8>> {
        let sql = "SELECT min(format) FROM system.nodes HAVING count(format) = count(*) AND min(format) = max(newest_format)";
        let found = parking_lot::Mutex::new(None);
        let is_known = async || {
            let rows = self.ask(1, sql).await.unwrap_or_default();
            *found.lock() = rows.first().and_then(|row| row.parse().ok());
            Ok(found.lock().is_some())
        };
        persist(self.patience, is_known).await?;
        Ok(found.into_inner())
    }

    /// Waits until the digests agree, and all nodes have saved the same catalog, which each has worked out by itself.
    async fn until_all_agree(&self) -> Result<bool> {
        if !self.until_whole(false).await? {
            return Ok(false);
        }
        let agree = async || {
            let file = |node| fs::read(self.cluster.path(node, "disk/data/catalog"));
            let body = |node| Ok(file(node)?.split_off(BEFORE_THE_BODY));
            Ok(self.workload.nodes().map(body).collect::<Result<BTreeSet<_>>>()?.len() == 1)
        };
        let agreed = persist(self.patience, agree).await?;
        if !agreed {
            let (recorder, detail) = (&self.workload.recorder, "the nodes' catalogs differ".into());
            recorder.record(&Event::Diverged { at: recorder.now(), detail })?;
        }
        Ok(agreed)
    }
}
