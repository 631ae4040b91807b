//! Keeps a forced recovery from showing half of a transaction.
//!
//! A recovery may lose any partition's last writes, and the catalog's last changes. A table that has lost its share of a
//! transaction, while another share or a definition survives, would answer with a state that never was. Such a table
//! becomes [short](crate::TableEntry::check_whole).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_model::{PartitionId, Staged, Stamp, TableId, TransactionId};

use super::{CommitRecord, Share, Unpublished};
use crate::{Catalog, Fix, PartitionKey};

/// What a replica that survives has of its partition's writes, in its store or only in its log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SurvivingWrites {
    /// The stamp of the last write or published commit.
    pub last_write: Stamp,
    /// The numbers of each transaction's staged parts.
    pub staged: BTreeMap<TransactionId, BTreeSet<u32>>,
    /// For each table that a published commit has [named](super::Unpublished::tables), the last such commit.
    pub last_commits: BTreeMap<TableId, Stamp>,
}

impl SurvivingWrites {
    /// Whether the replica has published a commit, or has all the parts to do so.
    fn has(&self, commit: &Unpublished) -> bool {
        let Staged { transaction, parts, .. } = &commit.staged;
        commit.stamp <= self.last_write
            || self
                .staged
                .get(transaction)
                .is_some_and(|own| parts.iter().all(|it| own.contains(&it)))
    }
}

impl Catalog {
    /// The stamp up to which a partition will have its writes, if it carries on from a replica and publishes what it can.
    pub fn last_write_after_publishing(&self, id: PartitionId, writes: &SurvivingWrites) -> Stamp {
        let published = self.unpublished(id).take_while(|it| writes.has(it));
        published.map(|it| it.stamp).fold(writes.last_write, Stamp::max)
    }

    /// The stamp of a partition's last commit that must stay whole, or else the earliest.
    pub(super) fn last_shared_commit(&self, partition: PartitionKey) -> Stamp {
        let of_table = self.transactions.counted_on.get(&partition.table());
        let published = of_table.and_then(|all| all.get(&partition)).copied();
        let unpublished = self.unpublished(partition.id()).filter(|it| !it.tables.is_empty());
        unpublished.map(|it| it.stamp).fold(published.unwrap_or_default(), Stamp::max)
    }

    /// Whether a partition has a share of any transaction that must stay whole.
    pub fn counts_on_commits(&self, partition: PartitionKey) -> bool {
        self.lacks_a_commit(partition, &SurvivingWrites::default())
    }

    /// Whether a partition that carries on from a replica would lack such a share.
    pub fn lacks_a_commit(&self, partition: PartitionKey, writes: &SurvivingWrites) -> bool {
        let of_table = self.transactions.counted_on.get(&partition.table());
        of_table.and_then(|all| all.get(&partition)).is_some_and(|&it| it > writes.last_write)
            || self.unpublished(partition.id()).any(|it| !it.tables.is_empty() && !writes.has(it))
    }

    /// Each commit that a replica has published or can, with each table that it [names](Unpublished::tables).
    /// It leaves out some that are older than another which names the same table.
    pub fn surviving_commits<'a>(
        &'a self,
        partition: PartitionId,
        writes: &'a SurvivingWrites,
    ) -> impl Iterator<Item = (TableId, Stamp)> {
        let to_publish = self.unpublished(partition).filter(|it| writes.has(it));
        let to_publish = to_publish.flat_map(|it| it.tables.iter().map(|&table| (table, it.stamp)));
        writes.last_commits.iter().map(|(&table, &stamp)| (table, stamp)).chain(to_publish)
    }

    /// Whether a partition that carries on from a replica would lack its share of a commit of which something else may
    /// survive. `last_surviving` is the last [surviving commit](Self::surviving_commits) that names its table.
    pub fn would_tear(
        &self,
        partition: PartitionKey,
        writes: &SurvivingWrites,
        last_surviving: Stamp,
    ) -> bool {
        // The replica has every share up to its last write.
        self.lacks_a_commit(partition, writes)
            && last_surviving.max(self.last_defining(partition.table())) > writes.last_write
    }

    /// No commit that names a table has made definitions after this stamp.
    fn last_defining(&self, table: TableId) -> Stamp {
        self.transactions.defining.get(&table).copied().unwrap_or(self.redefined)
    }

    /// Notes a commit that names these tables, with its stamp if it makes definitions.
    pub(super) fn note_defining(&mut self, tables: &[TableId], defined: Option<Stamp>) {
        for &table in tables {
            let is_known = self.transactions.defining.contains_key(&table);
            if !self.has(Fix::WHOLE_BUCKETS) || is_known && defined.is_none() {
                continue;
            }
            // The commits of format 18 have left no such note.
            let has_earlier = self.transactions.counted_on.contains_key(&table)
                || self.partitions_to_publish().any(|it| it.table() == table);
            let last = defined.or(has_earlier.then_some(self.redefined)).unwrap_or_default();
            Arc::make_mut(&mut self.transactions.defining).insert(table, last);
        }
    }

    /// Ceases to count on a partition's commits after its `last_write`, since a recovery has lost all their shares.
    pub fn forget_commits_after(&mut self, partition: PartitionKey, last_write: Stamp) {
        let of_table = self.transactions.counted_on.get(&partition.table());
        if of_table.and_then(|all| all.get(&partition)).is_some_and(|&it| it > last_write) {
            self.count_on(partition, last_write);
        }
    }

    /// The partitions of the tables with a commit that a replica has published, and that this catalog has lost.
    /// Nobody knows any more what else such a commit changed.
    pub fn partitions_of_forgotten_commits(
        &self,
        writes: &SurvivingWrites,
    ) -> impl Iterator<Item = PartitionKey> {
        let forgotten = writes.last_commits.iter().filter(|&(_, &stamp)| stamp > self.changed);
        let tables = forgotten.filter_map(|(id, _)| self.tables.get(id));
        tables.flat_map(|entry| entry.partitions()).map(|partition| partition.key())
    }

    /// Ceases to count on the commits to partitions that have been purged, or whose loss an operator has accepted.
    pub(crate) fn give_up_commits(&mut self, partitions: &[PartitionId]) {
        let is_given_up = |key: &PartitionKey| partitions.contains(&key.id());
        Arc::make_mut(&mut self.transactions.counted_on).retain(|_, of_table| {
            if of_table.keys().any(is_given_up) {
                Arc::make_mut(of_table).retain(|key, _| !is_given_up(key));
            }
            !of_table.is_empty()
        });
    }

    /// A recovery may have cut a sealed partition's log back to before a commit that the catalog still lists.
    /// Its leader will log that again, and queries must not read behind the old seal meanwhile.
    pub(crate) fn reopen_for_publishing(&mut self, stamp: Stamp) {
        let transitions = self.partitions_to_publish().filter_map(|key| self.reopening(key));
        for transition in Vec::from_iter(transitions) {
            self.make_transition(stamp, &transition);
        }
    }

    /// A commit's tables, if losing one of its shares would leave a state that never was.
    pub(super) fn tables_to_keep_whole(
        &self,
        record: &CommitRecord,
        defines: bool,
    ) -> Arc<[TableId]> {
        let counts = |share: &&Share| {
            let entry = self.tables.get(&share.partition.table());
            match self.has(Fix::WHOLE_BUCKETS) {
                // No recovery keeps a table that stays unseen, such as a temporary one.
                true => {
                    share.must_stay_whole
                        && (defines || entry.is_some_and(|it| it.restoring.is_none()))
                }
                false => entry.is_none_or(|it| it.table.continuous().is_none()),
            }
        };
        let shares = || record.shares.iter().filter(counts);
        let must_stay_whole =
            defines || shares().count() > 1 && shares().any(|it| it.must_stay_whole);
        let tables = shares().filter(|_| must_stay_whole).map(|it| it.partition.table());
        BTreeSet::from_iter(tables).into_iter().collect()
    }

    /// Notes that a partition has published a commit which must stay whole.
    pub(super) fn count_on(&mut self, partition: PartitionKey, stamp: Stamp) {
        let all = Arc::make_mut(&mut self.transactions.counted_on);
        Arc::make_mut(all.entry(partition.table()).or_default()).insert(partition, stamp);
    }
}
