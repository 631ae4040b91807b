//! A leader's part in ending transactions: it logs the commits that the catalog has, and discards the parts of the others.
//!
//! A replica ignores a `Publish` that is not above its last stamp. So a leader may repeat one, and a new leader just
//! repeats all that the catalog still lists. For the same reason, a commit is lost if anything later is logged before
//! it. Every entry and fence of the [leading task](super::lead) therefore has the earlier `Publish` entries as
//! [prerequisites](Prerequisites), and the log refuses it if it has refused one of those.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared, join_all};
use serde::{Deserialize, Serialize};
use trefoil_log::{Failure, Prerequisites, for_the_reserve};
use trefoil_model::{Fence, LogIndex, PartitionId, Result, Stamp, Term, TransactionId};

use super::lead::Request;
use super::local::LocalReplicas;
use super::{Command, Replica};
use crate::catalog::client::CatalogClient;
use crate::net::call::{Call, Handlers};
use crate::net::leaders::{LeaderError, leading_term};

/// How soon a commit is looked at again, if it is still unpublished and the catalog has not changed.
const RETRY_AFTER: Duration = Duration::from_millis(100);
const SWEEP_EVERY: Duration = Duration::from_secs(10);

/// Has a leader log that a transaction's parts are dropped. No commit of the transaction may be able to name them.
#[derive(Serialize, Deserialize)]
pub(crate) struct Discard(pub PartitionId, pub TransactionId);

impl Call for Discard {
    type Reply = Result<(), LeaderError>;
    const NAME: &'static str = "discard";
}

pub(super) fn serve(local: &Arc<LocalReplicas>, handlers: &mut Handlers) {
    handlers.serve(local, |local, Discard(partition, transaction)| async move {
        local.member_of(partition)?.discard(transaction).await
    });
}

/// The commits that a leading task has proposed.
pub(super) struct Publisher<'a> {
    replica: &'a Replica,
    catalog: &'a Arc<CatalogClient>,
    /// The term of the proposals, and the stamp of the last.
    proposed: (Term, Stamp),
    /// The stamp of the last that it has proposed in any term.
    pub last_commit: Stamp,
    prerequisites: Prerequisites,
    /// Resolves once the last proposal is committed, and with it all the others.
    last: Option<Shared<BoxFuture<'static, Result<LogIndex, Failure>>>>,
}

impl<'a> Publisher<'a> {
    pub fn new(replica: &'a Replica, catalog: &'a Arc<CatalogClient>) -> Self {
        let (proposed, last_commit, prerequisites, last) = Default::default();
        Self { replica, catalog, proposed, last_commit, prerequisites, last }
    }

    /// Proposes every commit that the copy of the catalog has. No write may be waiting with a stamp.
    pub fn publish_all(&mut self, term: Term) -> &Prerequisites {
        self.publish_below(term, Stamp(i64::MAX))
    }

    /// Proposes every commit below `stamp`, all of which the copy of the catalog must have. Whatever is proposed next
    /// must have the result as its prerequisites.
    pub fn publish_below(&mut self, term: Term, stamp: Stamp) -> &Prerequisites {
        if self.proposed.0 != term || self.prerequisites.have_failed() {
            (self.proposed, self.prerequisites) = ((term, Stamp::default()), Default::default());
            self.last = None;
        }
        let (catalog, replica) = (self.catalog.copy.get(), self.replica);
        let (mut last, mut new_series) = (None, Vec::new());
        for commit in catalog.unpublished(replica.id).take_while(|it| it.stamp < stamp) {
            if commit.stamp <= self.proposed.1 || commit.stamp <= replica.store.view().last_write()
            {
                continue;
            }
            let (transaction, parts) = (commit.staged.transaction, commit.staged.parts.clone());
            let tables = commit.tables.to_vec();
            let entry = Command::Publish { transaction, stamp: commit.stamp, parts, tables };
            let entry = for_the_reserve(&entry.encode());
            last = Some(replica.group.propose_prerequisite(term, entry, &self.prerequisites));
            self.proposed.1 = commit.stamp;
            self.last_commit = self.last_commit.max(commit.stamp);
            new_series.extend(replica.inbox.staged_series.take(transaction));
            replica.inbox.note_activity();
        }
        if let Some(proposal) = last.map(FutureExt::shared) {
            self.last = Some(proposal.clone());
            let (catalog, partition, stamp) = (self.catalog.clone(), replica.id, self.proposed.1);
            let mut progress = replica.progress.subscribe();
            tokio::spawn(async move {
                let Ok(index) = proposal.await else { return };
                catalog.note_published(partition, stamp);
                let _ = progress
                    .wait_for(|now| now.applied.index >= index || now.setback.is_some())
                    .await;
                drop(new_series);
            });
        }
        &self.prerequisites
    }

    /// Places a fence behind every commit that the copy of the catalog has.
    ///
    /// A replica passes a fence also by applying any entry of a later term, since a write that was lost with the leader was
    /// never saved. But a lost `Publish` is of a commit that holds, and the next leader logs it only after its own first
    /// entry. So the fence is given out only once those entries are committed.
    pub fn fence(&mut self, term: Term) -> BoxFuture<'static, Result<Fence, Failure>> {
        let fence = self.replica.group.fence_after(term, self.publish_all(term));
        let Some(published) = self.last.clone() else { return fence };
        Box::pin(async move {
            let fence = fence.await?;
            published.await.map(|_| fence).map_err(|_| Failure::NotLeader)
        })
    }

    /// Proposes that a transaction's parts are dropped, after its commit if it has one.
    pub fn discard(
        &mut self,
        term: Term,
        transaction: TransactionId,
    ) -> BoxFuture<'static, Result<LogIndex, Failure>> {
        let replica = self.replica;
        drop(replica.inbox.staged_series.take(transaction));
        let entry = for_the_reserve(&Command::Discard { transaction }.encode());
        replica.group.propose_after(term, entry, self.publish_all(term))
    }
}

impl Replica {
    async fn discard(&self, transaction: TransactionId) -> Result<(), LeaderError> {
        leading_term(&self.group)?;
        self.request(|ticket| Request::Discard(transaction, ticket)).await.map(drop)
    }
}

/// Has the partitions that this node leads publish their commits, whether or not a write or a query is waiting for them.
pub(crate) async fn keep_publishing(local: Arc<LocalReplicas>) -> Result<()> {
    let mut changes = local.catalog.copy.watch_all();
    loop {
        let catalog = changes.borrow_and_update().clone();
        let mut has_any = false;
        for partition in catalog.partitions_to_publish().map(|key| key.id()) {
            has_any = true;
            let Some(replica) = local.started(partition) else { continue };
            if leading_term(&replica.group).is_err() {
                continue;
            }
            let applied = replica.store.view().last_write();
            let stamps = || catalog.unpublished(partition).map(|it| it.stamp);
            if let Some(last) = stamps().take_while(|&it| it <= applied).last() {
                local.catalog.note_published(partition, last);
            }
            if stamps().any(|it| it > applied) {
                replica.inbox.ask_to_publish();
            }
        }
        tokio::select! {
            biased;
            changed = changes.changed() => changed.expect("the client holds the copy"),
            () = tokio::time::sleep(RETRY_AFTER), if has_any => {}
        }
    }
}

/// Has the partitions that this node leads discard the parts of transactions whose leases have run out.
pub(crate) async fn keep_discarding(local: Arc<LocalReplicas>) -> Result<()> {
    loop {
        tokio::time::sleep(SWEEP_EVERY).await;
        let mut staged = Vec::new();
        for replica in local.running() {
            let transactions = replica.store.view().staged_transactions();
            replica.inbox.staged_series.keep_only(&transactions);
            staged.extend(transactions.into_iter().map(|it| (replica.clone(), it)));
            tokio::task::consume_budget().await;
        }
        if staged.is_empty() {
            continue;
        }
        // The copy then has the commit of any transaction that is dead at this stamp.
        let Ok(now) = local.catalog.write_stamps(None, 1).await else { continue };
        let catalog = local.catalog.copy.get();
        staged.retain(|&(_, transaction)| !catalog.is_alive(transaction, now));
        join_all(staged.into_iter().map(|(replica, transaction)| async move {
            if replica.discard(transaction).await.is_ok() {
                let partition = replica.id;
                tracing::info!("partition {partition} discards dead transaction {transaction}");
            }
        }))
        .await;
    }
}
