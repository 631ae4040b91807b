//! Asking the catalog's leader to commit a transaction, and telling it what has been published.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::Instant;
use trefoil_catalog::{
    Attempt, Change, CommitRecord, Fix, Guards, Outcome, attempt_has_ended, request_is_too_old,
};
use trefoil_model::{Error, ErrorKind, PartitionId, Result, Stamp, TransactionId};

use super::client::CatalogClient;
use super::oracle::CatalogOp;
use crate::net::leaders::Unconfirmed;
use crate::replica::premise::overtaking::was_overtaken;

/// How long after the last stamp that its coordinator knew an attempt may still commit. That is about as long as the
/// coordinator tries, so a client that is told of an unknown outcome can soon read which it was.
const DEADLINE: Duration = Duration::from_secs(10);
/// Only the first attempt can have a deadline that is reckoned from an old stamp.
const MOST_ATTEMPTS: usize = 3;
/// For how long after each attempt is sent, others may write to its partitions without [overtaking](TransactionOp::CommitUnlessOvertaken) it.
/// The catalog's leader knows no keys of plain writes, so steady writers would otherwise hold a commit up for ever.
const GRACES_MS: [u64; 5] = [0, 5, 25, 125, 625];
/// The least time between a node's reports of what it has published, each of which may cost a change of the catalog.
const REPORT_EVERY: Duration = Duration::from_millis(250);

/// What the catalog's leader says to a commit that nothing is wrong with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum CommitAnswer {
    /// The transaction is durable, and takes effect at this stamp.
    Committed(Stamp),
    /// A guarded row may have been written since the check, or another definition of the same table or user has come
    /// first. Nothing has been committed.
    CheckAgain,
}

/// What a node asks of the catalog's leader about transactions.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum TransactionOp {
    /// It is granted also if another copy has committed. The response's `first_write` is the commit's stamp.
    Commit(Box<CommitRequest>),
    /// The asker then finds the attempt's outcome in the catalog.
    Withdraw(Attempt),
    Renew(TransactionId),
    /// It is granted before the catalog has changed, and may be forgotten.
    Published(BTreeMap<PartitionId, Stamp>),
    /// A commit that is refused if a write above this stamp may have one of its keys. That may be the correction of a client
    /// that has hung up.
    CommitUnlessOvertaken(Box<CommitRequest>, Stamp),
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct CommitRequest {
    pub record: Arc<CommitRecord>,
    /// The transaction's changes of definitions, rights and users.
    #[serde(with = "trefoil_model::format::named")]
    pub change: Option<Change>,
    pub guards: Guards,
    pub deadline: Stamp,
}

impl CommitRequest {
    pub fn attempt(&self) -> Attempt {
        Attempt { transaction: self.record.transaction, deadline: self.deadline }
    }

    /// What must hold for it not to have been overtaken. Its own guards are stricter for the partitions that have any.
    pub fn guards_since(&self, sent: Stamp) -> Guards {
        let all = self.record.shares.iter().map(|it| it.partition.id());
        let partitions = all.filter(|it| !self.guards.partitions.contains(it)).collect();
        Guards { checked: sent, partitions, tables: Vec::new(), keys: self.guards.keys.clone() }
    }
}

/// The refusal that stands for [`CommitAnswer::CheckAgain`]. Only a refusal tells its receiver of unanswered copies.
pub(super) fn must_check_again() -> Error {
    ErrorKind::Conflict.error("a guarded partition has been written since it was checked")
}

/// The last commit that each partition has logged under this node's lead, until the catalog has dropped it.
#[derive(Default)]
pub(super) struct Published {
    stamps: Mutex<BTreeMap<PartitionId, Stamp>>,
    added: Notify,
}

impl CatalogClient {
    /// Commits a transaction's staged parts together with its `change`, and brings the copy of the catalog up to that.
    ///
    /// After `OutcomeUnknown` the parts must not be discarded. After any other error, and after `CheckAgain`, the
    /// transaction has not committed, and no request that is still on its way can commit it.
    ///
    /// If it is a client's, `check_waits` says before each attempt whether that is still there.
    pub async fn commit(
        &self,
        record: Arc<CommitRecord>,
        change: Option<Change>,
        guards: Guards,
        check_waits: Option<impl Fn() -> Result<()>>,
    ) -> Result<CommitAnswer> {
        let before = self.copy.get();
        let sent = match &change {
            Some(change) => {
                // As without rows: no late request undoes this one, and this one undoes no later request.
                let request = before.request(rand::random(), change.subjects());
                Some(Change::Once(request, self.with_last_writes(change).await.into()))
            }
            None => None,
        };
        let mut known = guards.checked.max(record.transaction.began).max(before.changed);
        let mut request =
            CommitRequest { record, change: sent, guards, deadline: known.plus(DEADLINE) };
        let may_be_overtaken = check_waits.is_some() && before.has(Fix::OVERTAKEN_WRITES);
        let graces = GRACES_MS.into_iter().map(Duration::from_millis);
        let (mut graces, mut ended) = (graces.filter(|_| may_be_overtaken), 0);
        // An attempt arrives about this long after its stamp was issued, so a shorter grace would be in vain.
        let mut round_trip = Duration::ZERO;
        while ended < MOST_ATTEMPTS {
            let now = self.recent_stamp().map_or(known, |it| it.max(known));
            let sent = graces.find(|&it| it >= round_trip).map(|it| now.plus(it));
            check_waits.iter().try_for_each(|check| check())?;
            match self.attempt(&request, sent).await {
                Ok(stamp) => {
                    if let Some(change) = &change {
                        self.secure_columns(&before).await;
                        self.outlast_old_rights(change).await;
                    }
                    return Ok(CommitAnswer::Committed(stamp));
                }
                Err(error) if error == must_check_again() => return Ok(CommitAnswer::CheckAgain),
                Err(error) if error == request_is_too_old() => {
                    // The caller asks anew if its client still waits, and a stamp brings the copy up to date for that.
                    return self.write_stamps(None, 1).await.map(|_| CommitAnswer::CheckAgain);
                }
                Err(error) if error == attempt_has_ended() || error == was_overtaken() => {
                    ended += usize::from(error == attempt_has_ended());
                    let asked = Instant::now();
                    known = self.write_stamps(None, 1).await?;
                    round_trip = asked.elapsed();
                    request.deadline = known.plus(DEADLINE);
                }
                Err(error) => return Err(error),
            }
        }
        Err(attempt_has_ended())
    }

    /// Returns the commit's stamp. It reports a refusal only once no other copy of the request can commit.
    async fn attempt(&self, request: &CommitRequest, sent: Option<Stamp>) -> Result<Stamp> {
        let op = match sent {
            Some(sent) => TransactionOp::CommitUnlessOvertaken(request.clone().into(), sent),
            None => TransactionOp::Commit(request.clone().into()),
        };
        let unconfirmed = match self.ask_about(op).await {
            Ok(stamp) => return Ok(stamp),
            Err(Unconfirmed { maybe_done: false, error }) => return Err(error),
            Err(unconfirmed) => unconfirmed,
        };
        let attempt = request.attempt();
        // Whatever the answer is, only the catalog itself says what has become of the attempt.
        drop(self.ask_about(TransactionOp::Withdraw(attempt)).await);
        let catalog = self.copy.get();
        match catalog.outcome(attempt) {
            // Until a stamp has been issued above the commit, the catalog's leader may still give out lower ones.
            Some(Outcome::Committed(stamp)) if self.write_stamps(None, 1).await.is_ok() => {
                Ok(stamp)
            }
            // A catalog that has been recovered may have lost the commit, while a partition has published it.
            Some(Outcome::Withdrawn)
                if catalog.check_barrier(attempt.transaction.began).is_ok() =>
            {
                Err(unconfirmed.error)
            }
            _ => Err(unconfirmed.into_outcome()),
        }
    }

    /// Extends a transaction's lease. It fails with `Conflict` if the transaction is dead.
    pub async fn renew(&self, transaction: TransactionId) -> Result<()> {
        self.ask_about(TransactionOp::Renew(transaction)).await.map(drop).map_err(|it| it.error)
    }

    /// Lets the catalog drop a partition's commits up to `stamp`, which must be committed in that partition's log.
    pub fn note_published(&self, partition: PartitionId, stamp: Stamp) {
        let mut stamps = self.published.stamps.lock();
        let last = stamps.entry(partition).or_insert(stamp);
        *last = stamp.max(*last);
        self.published.added.notify_one();
    }

    /// Repeats what has been published until the copy of the catalog no longer lists it.
    pub(super) async fn keep_reporting_published(self: Arc<Self>) -> Result<()> {
        loop {
            let catalog = self.copy.get();
            let stamps = {
                let mut stamps = self.published.stamps.lock();
                stamps.retain(|&id, last| catalog.unpublished(id).any(|it| it.stamp <= *last));
                stamps.clone()
            };
            drop(catalog);
            if stamps.is_empty() {
                self.published.added.notified().await;
            } else {
                drop(self.ask_about(TransactionOp::Published(stamps)).await);
                tokio::time::sleep(REPORT_EVERY).await;
            }
        }
    }

    async fn ask_about(&self, op: TransactionOp) -> Result<Stamp, Unconfirmed> {
        Ok(self.catalog_request(CatalogOp::Transaction(op)).await?.first_write)
    }
}
