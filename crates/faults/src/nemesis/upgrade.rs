//! An upgrade from the previous release by a full stop, with a round of faults before and after it.

use std::collections::BTreeSet;
use std::fs;
use std::time::Duration;

use anyhow::Result;

use super::{Kind, Nemesis};
use crate::history::Event;
use crate::workload::persist;

/// A small file begins with a checksum and a header.
const BEFORE_THE_BODY: usize = 12;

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
        self.cluster.install_new_release();
        self.inject(Kind::KillAll, &nodes).await?;
        self.workload.recorder.record(&Event::Upgraded { at: self.workload.recorder.now() })?;
        self.inject_at_random(Kind::Kill).await?;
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
