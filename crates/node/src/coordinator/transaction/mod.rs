//! The coordinator of a transaction, on the node that its client is connected to.
//!
//! - [add] locks and judges a statement's rows, and makes them parts;
//! - [changes] keeps the list of parts, and the bytes of those that are not staged yet;
//! - [stage] sends them to their partitions, and has them discarded in the end;
//! - [prepare] has the replicas do the work of a large commit ahead;
//! - [commit] checks the guards, and has the catalog commit the parts;
//! - [lease] keeps all that valid for as long as the client is there.

mod add;
mod changes;
mod commit;
mod lease;
mod prepare;
mod stage;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Once, OnceLock};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;
use trefoil_catalog::Catalog;
use trefoil_catalog::buckets_have_changed;
use trefoil_cluster::recency::for_unpinned;
use trefoil_cluster::{Commit, Counted, OwnWrites, Savepoint, Snapshot, Transaction};
use trefoil_model::{
    Content, Deletion, Error, ErrorKind, Gathered, Result, Saved, Sender, Stamp, TableId,
    TransactionId,
};

use self::changes::Changes;
use super::write::{Prepared, Writer, counted};
use crate::locks::{LockHolder, LockMark, RowLocks};
use crate::runtime::threads::finish;

/// How often a statement that is a whole transaction is judged again, if others write its keys before it commits.
const JUDGINGS: usize = 8;
/// How often a blind deletion is sent, if commits keep reaching partitions that it has left out.
const WIDENINGS: usize = 30;

/// What the transactions of one node share.
pub(crate) struct Transactions {
    writer: Arc<Writer>,
    locks: Arc<RowLocks>,
    /// The memory that all their buffers take.
    buffered: Arc<AtomicUsize>,
}

impl Transactions {
    pub fn new(writer: Arc<Writer>, locks: Arc<RowLocks>) -> Arc<Self> {
        Arc::new(Self { writer, locks, buffered: Arc::default() })
    }

    /// See [`trefoil_cluster::Cluster::begin`].
    pub fn begin(&self, sender: Sender, buffer_bytes: usize) -> Arc<dyn Transaction> {
        Arc::new(self.coordinator(Some(sender), Some(self.locks.holder()), buffer_bytes))
    }

    fn coordinator(
        &self,
        sender: Option<Sender>,
        locks: Option<LockHolder>,
        buffer_bytes: usize,
    ) -> Owner {
        Owner(Arc::new(Coordinator {
            writer: self.writer.clone(),
            sender,
            locks: Mutex::new(locks.map(Arc::new)),
            longest_lock_wait: Mutex::default(),
            id: OnceLock::new(),
            changes: Mutex::new(Changes::new(buffer_bytes, self.buffered.clone())),
            turn: Default::default(),
            fate: Mutex::new(Fate::Open),
            commits_under_way: Arc::default(),
            keeper: Once::new(),
            dropped: CancellationToken::new(),
        }))
    }

    /// See [`trefoil_cluster::Cluster::write`].
    pub async fn write(&self, stamp: Stamp, table: TableId, rows: Gathered) -> Result<Saved> {
        let sender = rows.sender.clone();
        let prepared = self.writer.prepare(stamp, table, rows).await?;
        if prepared.is_plain() {
            return to_the_end(|abandoned| self.writer.clone().save(prepared, abandoned)).await;
        }
        self.coordinator(sender, None, 0).0.add_and_commit(prepared).await
    }

    /// See [`trefoil_cluster::Cluster::delete`].
    pub async fn delete(&self, mut counted: Counted) -> Result<()> {
        for _ in 0..WIDENINGS {
            self.widen(&mut counted)?;
            match self.delete_once(counted.clone()).await {
                // A stamp brings the copy of the catalog up to the refusal.
                Err(error) if error == Catalog::deletion_would_tear() => {
                    self.writer.catalog.write_stamps(None, 1).await?;
                }
                outcome => return outcome,
            }
        }
        Err(Catalog::deletion_would_tear())
    }

    /// Adds the partitions that it [must be logged in](Catalog::partitions_to_delete_in) too.
    fn widen(&self, Counted { partitions, stamp, .. }: &mut Counted) -> Result<()> {
        let catalog = self.writer.catalog.copy.get();
        let Some(entry) = partitions.first().and_then(|it| catalog.tables.get(&it.0.table)) else {
            return Ok(());
        };
        let logged = Vec::from_iter(partitions.iter().map(|it| it.0.id));
        for partition in catalog.partitions_to_delete_in(entry, &logged, *stamp) {
            // It had no rows at the count, unless it was in the trash then.
            catalog.check_window_since(partition, *stamp)?;
            partitions.push((partition.clone(), Content::default()));
        }
        Ok(())
    }

    async fn delete_once(&self, counted: Counted) -> Result<()> {
        if counted.partitions.len() <= 1 {
            return to_the_end(|abandoned| self.writer.clone().delete(counted, abandoned)).await;
        }
        let owner = self.coordinator(counted.sender.clone(), None, 0);
        owner.0.add_deletion(counted.partitions[0].0.table, counted, None);
        owner.0.commit(Commit::default()).await
    }
}

/// Runs a task that may commit. Dropping the future cancels the token, which stops only what has yet to be sent.
async fn to_the_end<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
    task: impl FnOnce(CancellationToken) -> F,
) -> T {
    let abandoned = CancellationToken::new();
    let _waiting = abandoned.clone().drop_guard();
    finish(tokio::spawn(task(abandoned))).await
}

struct Coordinator {
    writer: Arc<Writer>,
    /// `None` if the cluster writes by itself.
    sender: Option<Sender>,
    /// `None` once it has ended, and for a write outside any transaction.
    locks: Mutex<Option<Arc<LockHolder>>>,
    longest_lock_wait: Mutex<Option<Duration>>,
    id: OnceLock<TransactionId>,
    changes: Mutex<Changes>,
    /// Held by whoever judges, stages, checks, commits or discards its parts.
    turn: tokio::sync::Mutex<()>,
    fate: Mutex<Fate>,
    /// How many tasks are running that may commit it.
    commits_under_way: Arc<AtomicUsize>,
    /// Starts the task that keeps its [lease].
    keeper: Once,
    /// Cancelled when its [`Owner`] is dropped.
    dropped: CancellationToken,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fate {
    Open,
    /// Its live parts are committed, or may be, so they must not be discarded.
    MaybeCommitted,
    /// Its rows were sent as a plain write, which has taken effect or may have.
    MaybeWritten,
    RolledBack,
}

impl Coordinator {
    fn check_is_open(&self) -> Result<()> {
        match *self.fate.lock() {
            Fate::Open => Ok(()),
            _ => Err(ErrorKind::Internal.error("the transaction has ended")),
        }
    }

    /// A stamp to read at. The first one names the transaction.
    async fn fresh_stamp(&self) -> Result<Stamp> {
        let catalog = &self.writer.catalog;
        let stamp = catalog.stamp().await?;
        let node = catalog.peers().me.node;
        self.check_barrier(self.id.get_or_init(|| TransactionId { began: stamp, node }).began)?;
        Ok(stamp)
    }

    async fn id(&self) -> Result<TransactionId> {
        if self.id.get().is_none() {
            self.fresh_stamp().await?;
        }
        Ok(*self.id.get().expect("the first stamp names it"))
    }

    /// Fails if the cluster may have lost what was staged or read at this stamp.
    fn check_barrier(&self, stamp: Stamp) -> Result<()> {
        self.writer.catalog.copy.get().check_barrier(stamp).map_err(for_unpinned)
    }

    /// Runs a task that may commit the transaction. The locks are kept until the task ends.
    async fn decide<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        self: &Arc<Self>,
        task: impl FnOnce(CancellationToken) -> F,
    ) -> Result<T> {
        let (locks, under_way) = (self.locks.lock().clone(), self.commits_under_way.clone());
        under_way.fetch_add(1, SeqCst);
        to_the_end(|abandoned| {
            let task = task(abandoned);
            async move {
                let outcome = task.await;
                drop(locks);
                under_way.fetch_sub(1, SeqCst);
                outcome
            }
        })
        .await
    }

    /// Ends the transaction with this fate, unless the outcome shows that nothing was saved.
    fn settle<T>(&self, fate: Fate, outcome: &Result<T>) {
        if outcome.as_ref().err().is_none_or(|error| error.kind == ErrorKind::OutcomeUnknown) {
            *self.fate.lock() = fate;
            self.locks.lock().take();
        }
    }

    async fn write_and_commit(self: &Arc<Self>, prepared: Prepared) -> Result<Saved> {
        self.check_is_open()?;
        if !prepared.is_plain() || !self.changes.lock().is_empty() {
            return self.add_and_commit(prepared).await;
        }
        self.lock_rows_of(&prepared).await?;
        let (coordinator, skips_collisions) = (self.clone(), prepared.skips_collisions());
        self.decide(|abandoned| async move {
            let outcome = coordinator.writer.clone().save(prepared, abandoned).await;
            let has_collided = |it: &Saved| it.rows == 0 && it.collisions.count > 0;
            if skips_collisions || !outcome.as_ref().is_ok_and(has_collided) {
                coordinator.settle(Fate::MaybeWritten, &outcome);
            }
            outcome
        })
        .await
    }

    /// Unless that commits the transaction, it is left as it was.
    async fn add_and_commit(self: &Arc<Self>, prepared: Prepared) -> Result<Saved> {
        let (before, was_empty) = {
            let changes = self.changes.lock();
            (changes.savepoint(), changes.is_empty())
        };
        // Rows that rest on no read mean the same whenever they are judged.
        let mut judgings = if was_empty && !prepared.rests_on_a_read() { JUDGINGS } else { 1 };
        loop {
            let outcome = async {
                let saved = self.add(&prepared, None).await?;
                if saved.collisions.count > 0 && !prepared.skips_collisions() {
                    self.changes.lock().roll_back_to(before);
                    return Ok(Saved { rows: 0, ..saved });
                }
                self.commit(Commit::default()).await.map(|()| saved)
            };
            let error = match Box::pin(outcome).await {
                Err(error) if error.kind != ErrorKind::OutcomeUnknown => error,
                outcome => return outcome,
            };
            self.changes.lock().roll_back_to(before);
            judgings -= 1;
            if judgings == 0 || error != rows_have_changed() && error != buckets_have_changed() {
                return Err(error);
            }
        }
    }
}

fn rows_have_changed() -> Error {
    trefoil_model::Expectation::AsRead(Stamp::default()).error()
}

/// The handle whose end is the transaction's end. The coordinator's own tasks may outlive it.
struct Owner(Arc<Coordinator>);

impl Drop for Owner {
    fn drop(&mut self) {
        self.0.locks.lock().take();
        self.0.dropped.cancel();
    }
}

impl Transaction for Owner {
    fn write<'a>(
        &'a self,
        snapshot: &'a Snapshot,
        table: TableId,
        rows: Gathered,
        held: Option<Stamp>,
    ) -> BoxFuture<'a, Result<Saved>> {
        Box::pin(async move {
            let prepared = self.0.prepare(snapshot, table, rows).await?;
            self.0.add(&prepared, held).await
        })
    }

    fn write_and_commit<'a>(
        &'a self,
        snapshot: &'a Snapshot,
        table: TableId,
        rows: Gathered,
    ) -> BoxFuture<'a, Result<Saved>> {
        Box::pin(counted(async move {
            let prepared = self.0.prepare(snapshot, table, rows).await?;
            self.0.write_and_commit(prepared).await
        }))
    }

    fn count_to_delete<'a>(
        &'a self,
        snapshot: &'a Snapshot,
        table: TableId,
        rows: Deletion,
    ) -> BoxFuture<'a, Result<(Counted, u64)>> {
        Box::pin(self.0.count_to_delete(snapshot, table, rows))
    }

    fn delete(&self, table: TableId, counted: Counted) -> BoxFuture<'_, Result<()>> {
        Box::pin(self.0.delete(table, counted))
    }

    fn lock_table(&self, table: TableId) -> BoxFuture<'_, Result<()>> {
        Box::pin(self.0.lock_table(table))
    }

    fn limit_lock_waits(&self, longest: Option<Duration>) {
        *self.0.longest_lock_wait.lock() = longest;
    }

    fn savepoint(&self) -> Savepoint {
        let locks = self.0.locks.lock().as_ref().map_or(0, |it| it.mark().0);
        Savepoint { changes: self.0.changes.lock().savepoint(), locks }
    }

    fn roll_back_to(&self, savepoint: Savepoint) {
        if !self.may_have_committed() {
            self.0.changes.lock().roll_back_to(savepoint.changes);
        }
    }

    fn release_locks_since(&self, savepoint: Savepoint) {
        if !self.may_have_committed() {
            self.0.locks.lock().iter().for_each(|it| it.release_since(LockMark(savepoint.locks)));
        }
    }

    fn is_empty(&self) -> bool {
        self.0.changes.lock().is_empty()
    }

    fn times_of_values(&self, table: TableId) -> trefoil_model::TimeSet {
        let changes = self.0.changes.lock();
        let shares = changes.live_shares().filter(|it| it.partition.table == table);
        shares.flat_map(|it| it.times_of_values()).collect()
    }

    fn own_writes(&self) -> BoxFuture<'_, Result<BTreeMap<TableId, OwnWrites>>> {
        Box::pin(self.0.own_writes())
    }

    fn commit(&self, commit: Commit) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            let rows = self.0.changes.lock().rows();
            if rows == 0 {
                return self.0.commit(commit).await;
            }
            let saved = Saved { rows, ..Saved::default() };
            counted(async { self.0.commit(commit).await.map(|()| saved) }).await.map(drop)
        })
    }

    fn may_have_committed(&self) -> bool {
        // In this order, since a task sets the fate before it ends.
        self.0.commits_under_way.load(SeqCst) > 0
            || matches!(*self.0.fate.lock(), Fate::MaybeCommitted | Fate::MaybeWritten)
    }
}
