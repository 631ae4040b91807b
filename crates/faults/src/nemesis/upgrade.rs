//! A rolling upgrade from the previous release, with a round of faults at each of its stages.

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
    /// Upgrades the nodes from the last to the founder. Before that one, it puts the last back for a stage.
    pub async fn upgrade(mut self, kinds: &[Kind], duration: Duration) -> Result<()> {
        let nodes = Vec::from_iter(self.workload.nodes());
        let last = nodes.len();
        let others = nodes[1..].iter().rev().map(|&node| (node, true));
        let steps = Vec::from_iter(others.chain([(last, false), (1, true), (last, true)]));
        let stage = duration / (steps.len() as u32 + 1);
        for (node, is_new) in steps {
            self.cluster.set_upgraded(node, is_new);
            self.inject(Kind::Rolling, &[node]).await?;
            if !(self.rounds(kinds, stage).await? && self.until_all_agree().await?) {
                return Ok(());
            }
        }
        let sql = "SELECT node FROM system.nodes WHERE format < newest_format";
        let is_unfinished = async || Ok(self.ask(1, sql).await.is_some_and(|it| it.len() == last));
        if !persist(self.patience, is_unfinished).await? {
            return self.stuck("the cluster did not begin in an earlier format".into());
        }
        let is_finished = async || {
            let is_accepted = self.ask(1, "FINISH UPGRADE").await.is_some();
            Ok(is_accepted && self.ask(1, sql).await.is_some_and(|behind| behind.is_empty()))
        };
        if !persist(self.patience, is_finished).await? {
            return self.stuck("the upgrade cannot be finished".into());
        }
        if self.rounds(kinds, stage).await? && self.until_all_agree().await? {
            self.power_cuts.into_inner().finish(self.patience).await?;
        }
        Ok(())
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
