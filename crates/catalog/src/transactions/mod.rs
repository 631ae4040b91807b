//! What the catalog knows of transactions: which may still commit, which have, and what is left to publish.
//!
//! A commit is a change of the catalog, so whoever is given a stamp is given every commit below it. No partition
//! is ever in doubt about a transaction: its leader logs the [unpublished](Catalog::unpublished) commits in stamp order.
//!
//! A cluster may commit hundreds of transactions a second, and every node copies its catalog for each. So all state
//! here is shared in small pieces, and a step that leaves the tables alone keeps the [revision](Catalog::revision).

mod deletions;
mod guards;
mod outcomes;
mod premises;
mod record;
mod recovery;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trefoil_model::{Error, ErrorKind, PartitionId, Result, Staged, Stamp, TableId, TransactionId};

pub use self::guards::{Guards, RecentCommits};
use self::outcomes::Outcomes;
pub use self::outcomes::{Attempt, Outcome};
pub use self::premises::TablePremise;
pub use self::record::{CommitRecord, Share};
pub use self::recovery::SurvivingWrites;
use crate::{Catalog, PartitionKey, Upkeep};

/// How long a transaction lives after it has begun, and after each renewal.
pub const TRANSACTION_LEASE: Duration = Duration::from_secs(600);

/// One part of a [`Change::Transactions`](crate::Change::Transactions).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TransactionStep {
    /// Commits a transaction at the step's stamp.
    Commit {
        /// The transaction's changes of rows.
        record: Arc<CommitRecord>,
        /// The [attempt's](Attempt) deadline.
        deadline: Stamp,
        /// Whether the same change of the catalog makes the transaction's definitions.
        defines: bool,
    },
    /// Keeps every copy of an attempt from committing, unless one has.
    Withdraw(Attempt),
    /// Extends the lease of a transaction that is alive.
    Renew(TransactionId),
    /// Notes that each of these partitions has logged its commits up to a stamp.
    Published(BTreeMap<PartitionId, Stamp>),
}

/// A commit that one partition may not have logged yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unpublished {
    /// The stamp of the commit, which its last part gets.
    pub stamp: Stamp,
    /// The parts that it commits in this partition.
    pub staged: Staged,
    /// The commit's tables, if a forced recovery must not show only some of its changes. Otherwise empty.
    pub tables: Arc<[TableId]>,
}

/// The catalog's state of transactions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Transactions {
    unpublished: Arc<BTreeMap<PartitionId, Arc<Queue>>>,
    outcomes: Outcomes,
    /// When the leases end that have been renewed.
    leases: Arc<BTreeMap<TransactionId, Stamp>>,
    /// The last commit of a serializable transaction to each table.
    serializable: Arc<BTreeMap<TableId, Stamp>>,
    /// For each partition, the last published commit that names [tables](Unpublished::tables).
    counted_on: Arc<BTreeMap<TableId, Arc<BTreeMap<PartitionKey, Stamp>>>>,
    /// For each table that a commit has named since format 20, the last such commit that may have made definitions.
    defining: Arc<BTreeMap<TableId, Stamp>>,
    /// The catalog's revision, if that is not its present version.
    pub(crate) revision: Option<Revision>,
}

/// One partition's unpublished commits, ascending. It is never empty.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Queue {
    partition: PartitionKey,
    commits: Vec<Arc<Unpublished>>,
}

/// Identifies all that a catalog holds besides its state of transactions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revision {
    /// The version that the last change to any of that made.
    pub version: u64,
    /// That change's stamp.
    pub stamp: Stamp,
}

impl Catalog {
    /// Stays the same through commits that change nothing but rows, so that what is derived from the catalog outlasts them.
    pub fn revision(&self) -> Revision {
        let present = Revision { version: self.version, stamp: self.changed };
        self.transactions.revision.unwrap_or(present)
    }

    /// The commits that a partition's leader must log, ascending. The first ones may be in its log already.
    pub fn unpublished(&self, partition: PartitionId) -> impl Iterator<Item = &Unpublished> {
        let queue = self.transactions.unpublished.get(&partition);
        queue.into_iter().flat_map(|queue| queue.commits.iter().map(Arc::as_ref))
    }

    /// The partitions that have [unpublished](Self::unpublished) commits.
    pub fn partitions_to_publish(&self) -> impl Iterator<Item = PartitionKey> {
        self.transactions.unpublished.values().map(|queue| queue.partition)
    }

    /// Whether a transaction's staged parts may still be needed, by a catalog that has every change below `stamp`.
    ///
    /// The catalog may be later than the stamp, and have dropped the lease of a transaction that committed in between.
    /// So an unpublished commit counts too.
    pub fn is_alive(&self, transaction: TransactionId, stamp: Stamp) -> bool {
        let mut commits = self.transactions.unpublished.values().flat_map(|it| &it.commits);
        self.check_lease(transaction, stamp).is_ok()
            || commits.any(|it| it.staged.transaction == transaction)
    }

    /// What has become of an attempt to commit.
    pub fn outcome(&self, attempt: Attempt) -> Option<Outcome> {
        self.transactions.outcomes.get(attempt)
    }

    /// Whether the catalog holds leases or outcomes that it can drop at `stamp`. Any [step](TransactionStep) drops them.
    pub fn has_transactions_to_forget(&self, stamp: Stamp) -> bool {
        self.transactions.outcomes.has_expired(stamp) || self.transactions.has_ended_leases(stamp)
    }

    /// Takes a step at `stamp`, without beginning a version. If that fails, nothing has changed.
    ///
    /// The leader calls this on a copy, to find which of several requests can share one change.
    pub fn take_transaction_step(&mut self, stamp: Stamp, step: &TransactionStep) -> Result<()> {
        match step {
            TransactionStep::Commit { record, deadline, defines } => {
                let attempt = Attempt { transaction: record.transaction, deadline: *deadline };
                if stamp > attempt.deadline || self.outcome(attempt).is_some() {
                    return Err(attempt_has_ended());
                }
                self.check_lease(record.transaction, stamp)?;
                self.check_commit(record, stamp)?;
                self.commit(stamp, record, *defines);
                self.transactions.outcomes.note(attempt, Outcome::Committed(stamp), stamp);
            }
            TransactionStep::Withdraw(attempt) => {
                self.transactions.outcomes.note(*attempt, Outcome::Withdrawn, stamp);
            }
            TransactionStep::Renew(transaction) => {
                self.check_lease(*transaction, stamp)?;
                let leases = Arc::make_mut(&mut self.transactions.leases);
                leases.insert(*transaction, stamp.plus(TRANSACTION_LEASE));
            }
            TransactionStep::Published(partitions) => {
                partitions.iter().for_each(|(&id, &up_to)| self.note_published(id, up_to));
            }
        }
        Ok(())
    }

    /// Takes all of the steps or none, in a change that is made at `stamp`.
    pub(crate) fn take_transaction_steps(
        &mut self,
        stamp: Stamp,
        steps: &[(Stamp, TransactionStep)],
    ) -> Result<()> {
        let mut after = self.clone();
        steps.iter().try_for_each(|(stamp, step)| after.take_transaction_step(*stamp, step))?;
        after.transactions.outcomes.forget_expired(stamp);
        if after.transactions.has_ended_leases(stamp) {
            Arc::make_mut(&mut after.transactions.leases).retain(|_, end| stamp <= *end);
        }
        *self = after;
        Ok(())
    }

    /// Whether the steps change only the state of transactions, since none must reopen a partition or a bucket.
    pub(crate) fn steps_keep_revision(&self, steps: &[(Stamp, TransactionStep)]) -> bool {
        steps.iter().all(|(stamp, step)| match step {
            TransactionStep::Commit { record, .. } => record.shares.iter().all(|share| {
                self.reopening(share.partition).is_none()
                    && self.closed_buckets(share, *stamp).is_none()
            }),
            _ => true,
        })
    }

    /// Drops what refers to tables and partitions that the catalog no longer has.
    pub(crate) fn forget_commits_to_purged(&mut self) {
        let Transactions { unpublished, serializable, counted_on, defining, .. } =
            &self.transactions;
        let published = counted_on.values().flat_map(|of_table| of_table.keys().copied());
        let partitions = unpublished.values().map(|queue| queue.partition).chain(published);
        let purged = partitions.filter(|&key| self.partition(key).is_none()).map(PartitionKey::id);
        let purged = Vec::from_iter(purged);
        let mut tables = serializable.keys().chain(defining.keys());
        if purged.is_empty() && tables.all(|id| self.tables.contains_key(id)) {
            return;
        }
        self.give_up_commits(&purged);
        let Transactions { unpublished, serializable, defining, .. } = &mut self.transactions;
        Arc::make_mut(defining).retain(|id, _| self.tables.contains_key(id));
        Arc::make_mut(unpublished).retain(|id, _| !purged.contains(id));
        Arc::make_mut(serializable).retain(|id, _| self.tables.contains_key(id));
    }

    fn check_lease(&self, transaction: TransactionId, stamp: Stamp) -> Result<()> {
        self.check_barrier(transaction.began).map_err(|_| ended_by_barrier())?;
        let renewed = self.transactions.leases.get(&transaction).copied();
        if stamp > renewed.unwrap_or(transaction.began.plus(TRANSACTION_LEASE)) {
            return Err(ErrorKind::Conflict
                .error("the transaction has ended, since its node was out of touch for too long")
                .with_hint("Run the transaction again."));
        }
        Ok(())
    }

    fn commit(&mut self, stamp: Stamp, record: &CommitRecord, defines: bool) {
        let tables = self.tables_to_keep_whole(record, defines);
        self.note_defining(&tables, defines.then_some(stamp));
        for share @ Share { partition, parts, logged, .. } in &record.shares {
            if let Some(transition) = self.reopening(*partition) {
                self.make_transition(stamp, &transition);
            }
            if let Some(times) = self.closed_buckets(share, stamp) {
                self.keep_up(stamp, &Upkeep::Reopen(partition.table(), times));
            }
            let Transactions { unpublished, serializable, .. } = &mut self.transactions;
            let empty = || Queue { partition: *partition, commits: Vec::new() }.into();
            let queue = Arc::make_mut(unpublished).entry(partition.id()).or_insert_with(empty);
            let staged =
                Staged { transaction: record.transaction, parts: parts.clone(), logged: *logged };
            let commit = Unpublished { stamp, staged, tables: tables.clone() };
            Arc::make_mut(queue).commits.push(commit.into());
            if record.serializable.is_some() {
                Arc::make_mut(serializable).insert(partition.table(), stamp);
            }
        }
    }

    fn note_published(&mut self, partition: PartitionId, up_to: Stamp) {
        let unpublished = Arc::make_mut(&mut self.transactions.unpublished);
        let Some(queue) = unpublished.get_mut(&partition).map(Arc::make_mut) else { return };
        let published = queue.commits.extract_if(.., |it| it.stamp <= up_to);
        let counted_on = published.filter(|it| !it.tables.is_empty()).last();
        let key = queue.partition;
        if queue.commits.is_empty() {
            unpublished.remove(&partition);
        }
        if let Some(commit) = counted_on {
            self.count_on(key, commit.stamp);
        }
    }
}

impl Transactions {
    fn has_ended_leases(&self, stamp: Stamp) -> bool {
        self.leases.values().any(|&end| end < stamp)
    }
}

/// What a copy of an [attempt](Attempt) is told that comes after its deadline, or after it has got an outcome.
pub fn attempt_has_ended() -> Error {
    ErrorKind::Unavailable.error("the commit was too long on its way")
}

fn ended_by_barrier() -> Error {
    ErrorKind::Conflict
        .error("the cluster was recovered or lost power during the transaction")
        .with_hint("Run the transaction again.")
}
