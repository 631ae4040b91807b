//! What a node's stores hold, for a [forced recovery](crate::recovery).

use std::collections::BTreeMap;

use trefoil_log::Entry;
use trefoil_model::{LogIndex, PartitionId, Result, Stamp};

use super::host::Host;
use super::{Command, Replica};

/// How far a running replica has got.
#[derive(Clone, Copy)]
pub(crate) struct Stored {
    pub applied: LogIndex,
    /// It will go on applying up to here.
    pub committed: LogIndex,
    /// The stamp of the last write that it has applied.
    pub stamp: Stamp,
    pub is_sound: bool,
}

/// The stamp of a log's entry, if it is a write.
pub(crate) fn stamp_of(entry: &Entry) -> Option<Stamp> {
    match postcard::from_bytes(&entry.data).ok()? {
        Command::Write { stamp, .. } => Some(stamp),
        _ => None,
    }
}

impl Host {
    /// Every replica that has a folder here, with its state if it runs. Waits for those that should.
    pub async fn stores(&self) -> Result<BTreeMap<PartitionId, Option<Stored>>> {
        self.until_all_started().await;
        let folders = self.workshop.disk.stored_partitions()?.into_iter().map(|id| (id, None));
        let running = self.running().into_iter().map(|it| (it.id, Some(it.stored())));
        Ok(folders.chain(running).collect())
    }

    /// What a replica has applied, whether or not it may answer queries.
    #[cfg(all(test, target_os = "linux"))]
    pub fn view_now(&self, partition: PartitionId) -> Option<trefoil_store::View> {
        Some(self.member_of(partition).ok()?.store.view())
    }
}

impl Replica {
    fn stored(&self) -> Stored {
        let view = self.store.view();
        Stored {
            applied: view.position().index,
            committed: self.group.status().borrow().committed,
            stamp: view.last_write(),
            is_sound: !self.is_condemned(),
        }
    }
}
