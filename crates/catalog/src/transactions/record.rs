//! What a transaction asks the catalog to commit, and the conditions that the catalog tests.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use trefoil_model::{
    ErrorKind, LogIndex, PartNumbers, Result, Stamp, TableId, TimeSet, TransactionId,
};

use super::{TablePremise, ended_by_barrier};
use crate::{
    Catalog, Change, Footprint, PartitionKey, Phase, Transition, table_was_dropped,
    window_has_expired,
};

/// A transaction's changes of rows, all of which a majority of each partition holds durably.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CommitRecord {
    /// The transaction.
    pub transaction: TransactionId,
    /// One for each partition in which it has live parts.
    pub shares: Vec<Share>,
    /// The leader [tests](Catalog::check_premises) them, before the transaction's own definitions are made.
    pub premises: Vec<TablePremise>,
    /// For a serializable transaction, its snapshot and the tables that it has read.
    pub serializable: Option<(Stamp, Vec<TableId>)>,
}

/// What a transaction commits in one partition.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Share {
    /// The partition.
    pub partition: PartitionKey,
    /// The live parts, of which there is at least one. Each takes one stamp.
    pub parts: PartNumbers,
    /// A log that reaches this index has all the parts.
    pub logged: LogIndex,
    /// Where the parts fall.
    pub footprints: Vec<Footprint>,
    /// False only if each value of each of their tags is in a write that the partition's leader has applied.
    pub may_add_tags: bool,
    /// False for a refresh of an aggregate's buckets, which a recovery has computed again. The previous release
    /// also sends false for a share that only adds rows.
    #[serde(rename = "rewrites")]
    pub must_stay_whole: bool,
}

impl CommitRecord {
    /// Lets its rows change the buckets that are [kept](crate::Redefinition::Keep) by the `change` that is committed with it.
    /// Those are still live when its footprints are tested. If one is stored again first, the rows' guards fail.
    pub fn pass_buckets_kept_by(&mut self, change: &Change) {
        for (aggregate, buckets) in change.kept_buckets() {
            let shares = self.shares.iter_mut().filter(|it| it.partition.table() == aggregate);
            for footprint in shares.flat_map(|it| &mut it.footprints) {
                footprint.times = footprint.times.without(buckets);
            }
        }
    }

    /// How many consecutive stamps the commit takes: one for each part of its largest share.
    pub fn stamps(&self) -> u32 {
        self.shares.iter().map(|share| share.parts.len() as u32).fold(1, u32::max)
    }
}

impl Catalog {
    /// Fails unless the record's rows may be written at `stamp`.
    pub(super) fn check_commit(&self, record: &CommitRecord, stamp: Stamp) -> Result<()> {
        let partitions = BTreeSet::from_iter(record.shares.iter().map(|it| it.partition.id()));
        if partitions.len() < record.shares.len()
            || record.shares.iter().any(|share| share.parts.is_empty())
        {
            return Err(ErrorKind::Internal.error("a commit has an empty or a repeated share"));
        }
        let footprints = record.shares.iter().flat_map(|share| &share.footprints);
        let mut snapshots = (footprints.filter_map(|it| it.read))
            .chain(record.premises.iter().map(|it| it.seen))
            .chain(record.serializable.iter().map(|it| it.0));
        snapshots.try_for_each(|it| self.check_barrier(it)).map_err(|_| ended_by_barrier())?;

        record.shares.iter().try_for_each(|share| self.check_share(share, stamp))?;
        let mut reads = record.serializable.iter();
        reads.try_for_each(|(snapshot, tables)| self.check_serializable(*snapshot, tables))
    }

    fn check_share(&self, share: &Share, stamp: Stamp) -> Result<()> {
        let table = share.partition.table();
        if self.tables.get(&table).is_none_or(|entry| entry.dropped.is_some()) {
            return Err(table_was_dropped());
        }
        let only_deletes = share.footprints.iter().all(|it| it.deletes);
        if !self.partition(share.partition).is_some_and(|it| only_deletes || !self.is_in_trash(it))
        {
            let time = self.partition(share.partition).map(|it| it.time);
            return Err(time.map_or_else(window_has_expired, |it| self.window_has_left(table, it)));
        }
        share.footprints.iter().try_for_each(|it| self.check_footprint(table, it, stamp))
    }

    /// Serializable transactions that write are equivalent to running one by one in the order of their commits, as long as
    /// none has read a table that another has changed between its snapshot and its commit.
    fn check_serializable(&self, snapshot: Stamp, read: &[TableId]) -> Result<()> {
        let has_changed = |id: &TableId| {
            // Emptying a table, or rewriting it, drops it and gives its name to another.
            let dropped = self.tables.get(id).and_then(|entry| entry.dropped);
            self.transactions.serializable.get(id).copied().max(dropped) > Some(snapshot)
        };
        if !read.iter().any(has_changed) {
            return Ok(());
        }
        Err(ErrorKind::Conflict
            .error("could not serialize access due to read/write dependencies among transactions")
            .with_hint("Run the transaction again."))
    }

    /// The transition that a partition needs before it takes a commit, if it is closing or sealed.
    pub(super) fn reopening(&self, key: PartitionKey) -> Option<Transition> {
        let partition = self.partition(key).filter(|it| !matches!(it.phase, Phase::Open { .. }))?;
        Some(partition.to_open())
    }

    /// The times of a share's rows whose buckets an aggregate holds, if there are any.
    pub(super) fn closed_buckets(&self, share: &Share, stamp: Stamp) -> Option<TimeSet> {
        let times = share.footprints.iter().flat_map(|it| it.times.iter());
        self.to_reopen(share.partition.table(), &times.collect(), stamp).filter(|it| !it.is_empty())
    }
}
