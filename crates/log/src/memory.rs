//! A disk in memory, for simulations.

use std::collections::BTreeMap;

use raft::eraftpb::Entry;
use trefoil_model::{PartitionId, Result};

use crate::disk::{Batch, Disk, Record};
use crate::doubt::Reboots;
use crate::receipt::Receipt;
use crate::{history, lineage};

#[derive(Clone, Default)]
pub(crate) struct MemoryDisk {
    pub groups: BTreeMap<PartitionId, (Record, BTreeMap<u64, Entry>)>,
    histories: BTreeMap<PartitionId, history::Saved>,
    /// What a real disk has in [tails](crate::tail).
    pub given_up: Vec<(PartitionId, Entry)>,
    pub reboots: Reboots,
    pub receipt: Option<Receipt>,
    pub lineage: lineage::Record,
    pub batches: u64,
}

impl MemoryDisk {
    pub fn write(&mut self, batch: &Batch) {
        self.batches += 1;
        self.reboots = batch.reboots.unwrap_or(self.reboots);
        self.receipt = batch.receipt.clone().unwrap_or(self.receipt.take());
        batch.lineage.iter().for_each(|change| self.lineage.absorb(change));
        for update in &batch.updates {
            let (record, entries) = self.groups.entry(update.group).or_default();
            let given_up = update.given_up.indexes.clone();
            self.given_up.extend(given_up.map(|index| (update.group, entries[&index].clone())));
            let kept = update.record.base.index.0 + 1
                ..update.entries.first().map_or(u64::MAX, |first| first.index);
            entries.retain(|index, _| !update.reset && kept.contains(index));
            entries.extend(update.entries.iter().map(|entry| (entry.index, entry.clone())));
            *record = update.record.clone();
            let old = self.histories.remove(&update.group).filter(|_| !update.reset);
            let (old, new) = (old.unwrap_or_default(), update.history.clone());
            let (hashes, reached) = (new.hashes.or(old.hashes), new.reached.or(old.reached));
            self.histories.insert(update.group, history::Saved { hashes, reached });
        }
        self.groups.retain(|group, _| !batch.removals.contains(group));
        self.histories.retain(|group, _| !batch.removals.contains(group));
    }
}

impl Disk for MemoryDisk {
    fn record(&self, group: PartitionId) -> Result<Option<Record>> {
        Ok(self.groups.get(&group).map(|(record, _)| record.clone()))
    }

    fn history(&self, group: PartitionId) -> Result<history::Saved> {
        Ok(self.histories.get(&group).cloned().unwrap_or_default())
    }

    fn entry(&self, group: PartitionId, index: u64) -> Result<Option<Entry>> {
        Ok(self.groups.get(&group).and_then(|(_, entries)| entries.get(&index).cloned()))
    }
}
