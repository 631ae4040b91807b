//! Whether anybody has written a transaction's guarded rows between their check and its commit.
//!
//! Replicas check the rows up to a stamp. The catalog's leader covers the rest, up to the commit, since it stamps every
//! write. Of a plain write it knows only the partition. Of a small commit it also remembers the hashes of the keys, so
//! that transactions which change different rows of one partition need not check again.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use trefoil_model::{PartitionId, Stamp, TableId};

use crate::{Catalog, CommitRecord, WriteWatermarks};

/// Bounds the hashes that are remembered. Only those of the last few milliseconds are of use.
const REMEMBERED_KEYS: usize = 100_000;

/// The conditions of a commit that only the catalog's leader can test. They are not logged.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Guards {
    /// The stamp up to which replicas have found the guarded rows unchanged. Without guards, any recent stamp.
    pub checked: Stamp,
    /// The partitions that have guarded rows.
    pub partitions: Vec<PartitionId>,
    /// The tables that are guarded whole, with any window that has been opened since the check.
    pub tables: Vec<TableId>,
    /// For any of its partitions, the hashes of all keys that the transaction writes or guards there.
    pub keys: BTreeMap<PartitionId, Vec<u64>>,
}

/// What a leader knows of its commits beyond the [`WriteWatermarks`].
#[derive(Debug, Default)]
pub struct RecentCommits {
    keyed: BTreeMap<(Stamp, PartitionId), KeyedShare>,
    keys: usize,
    /// The last commit to each partition that is still being logged, and so is not in the watermarks yet.
    pending: BTreeMap<PartitionId, Stamp>,
}

#[derive(Debug)]
struct KeyedShare {
    /// No earlier write to the partition is stamped above this.
    previous: Stamp,
    /// Sorted, and not empty.
    keys: Vec<u64>,
}

impl RecentCommits {
    /// Whether no write that is stamped above `guards.checked` can have changed a guarded row.
    pub fn allow(&self, guards: &Guards, catalog: &Catalog, watermarks: &WriteWatermarks) -> bool {
        let is_unchanged = |partition, keys: Option<&Vec<u64>>| {
            let mut last = self.last_write(partition, watermarks);
            while last > guards.checked {
                let Some((own, other)) = keys.zip(self.keyed.get(&(last, partition))) else {
                    return false;
                };
                if own.iter().any(|key| other.keys.binary_search(key).is_ok()) {
                    return false;
                }
                last = other.previous;
            }
            true
        };
        let tables = guards.tables.iter().filter_map(|id| catalog.tables.get(id));
        tables.flat_map(|entry| entry.partitions()).all(|it| is_unchanged(it.id, None))
            && guards.partitions.iter().all(|id| is_unchanged(*id, guards.keys.get(id)))
    }

    /// Notes a commit that is about to be logged at `stamp`, which is above all earlier ones.
    pub fn note(
        &mut self,
        stamp: Stamp,
        record: &CommitRecord,
        mut keys: BTreeMap<PartitionId, Vec<u64>>,
        watermarks: &WriteWatermarks,
    ) {
        for partition in record.shares.iter().map(|share| share.partition.id()) {
            let previous = self.last_write(partition, watermarks);
            assert!(previous < stamp, "commits are noted in stamp order");
            self.pending.insert(partition, stamp);
            if let Some(mut keys) = keys.remove(&partition).filter(|it| !it.is_empty()) {
                keys.sort_unstable();
                self.keys += keys.len();
                self.keyed.insert((stamp, partition), KeyedShare { previous, keys });
            }
        }
        while self.keys > REMEMBERED_KEYS
            && let Some((_, oldest)) = self.keyed.pop_first()
        {
            self.keys -= oldest.keys.len();
        }
    }

    /// To be called once the watermarks have all the noted commits that were logged.
    pub fn clear_pending(&mut self) {
        self.pending.clear();
    }

    /// A stamp that none of a partition's writes is above, not even those of the commits that are being logged.
    pub fn last_write(&self, partition: PartitionId, watermarks: &WriteWatermarks) -> Stamp {
        self.pending.get(&partition).copied().unwrap_or_else(|| watermarks.last_write(partition))
    }
}
