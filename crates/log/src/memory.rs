//! A disk in memory, for simulations.

use std::collections::BTreeMap;

use raft::eraftpb::Entry;
use trefoil_model::{PartitionId, Result};

use crate::disk::{Batch, Disk, Record};
use crate::doubt::Reboots;
use crate::lineage;
use crate::receipt::Receipt;
use crate::terms::Terms;

#[derive(Clone, Default)]
pub(crate) struct MemoryDisk {
    pub groups: BTreeMap<PartitionId, (Record, BTreeMap<u64, Entry>)>,
    terms: BTreeMap<PartitionId, Terms>,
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
            let kept = update.record.base.index.0 + 1
                ..update.entries.first().map_or(u64::MAX, |first| first.index);
            entries.retain(|index, _| !update.reset && kept.contains(index));
            entries.extend(update.entries.iter().map(|entry| (entry.index, entry.clone())));
            *record = update.record.clone();
            if update.reset || update.terms.is_some() {
                self.terms.insert(update.group, update.terms.clone().unwrap_or_default());
            }
        }
        self.groups.retain(|group, _| !batch.removals.contains(group));
        self.terms.retain(|group, _| !batch.removals.contains(group));
    }
}

impl Disk for MemoryDisk {
    fn record(&self, group: PartitionId) -> Result<Option<Record>> {
        Ok(self.groups.get(&group).map(|(record, _)| record.clone()))
    }

    fn terms(&self, group: PartitionId) -> Result<Terms> {
        Ok(self.terms.get(&group).cloned().unwrap_or_default())
    }

    fn entry(&self, group: PartitionId, index: u64) -> Result<Option<Entry>> {
        Ok(self.groups.get(&group).and_then(|(_, entries)| entries.get(&index).cloned()))
    }
}
