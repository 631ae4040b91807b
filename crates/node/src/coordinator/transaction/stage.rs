//! Sending a transaction's buffered parts to their partitions' logs, and having them discarded in the end.
//!
//! A part stays in the buffer until a leader has confirmed it, and keeps its number. So whatever interrupts staging,
//! it is simply done again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::Instant;
use trefoil_catalog::Partition;
use trefoil_cluster::OwnWrites;
use trefoil_model::{Result, Staged, TableId, TransactionId};

use super::add::ASKED_AT_ONCE;
use super::changes::size_of;
use super::{Coordinator, Fate};
use crate::coordinator::write::{Resending, largest_entry};
use crate::net::leaders::{PATIENCE, log_is_full};
use crate::replica::lead::{LARGE_WRITE, into_message};
use crate::replica::publish::Discard;
use crate::replica::stage::Stage;

/// A leader admits little more than this ahead of what it has applied, so a larger entry would gain nothing.
const STAGE_BYTES: usize = 2 << 20;
const STAGE_AGAIN_AFTER: Duration = Duration::from_millis(200);
/// After so many failures, a partition's parts are left until the transaction's lease has run out.
const DISCARDINGS: usize = 6;
const DISCARD_AGAIN_AFTER: Duration = Duration::from_secs(1);

impl Coordinator {
    /// Empties the buffer. The caller has the turn.
    pub(super) async fn stage_all(&self) -> Result<()> {
        let partitions = {
            let changes = self.changes.lock();
            let buffered = changes.live_shares().filter(|it| it.has_buffered_parts());
            Vec::from_iter(buffered.map(|it| it.partition.clone()))
        };
        if partitions.is_empty() {
            return Ok(());
        }
        let transaction = self.id().await?;
        let staging = Vec::from_iter(partitions.iter().map(|it| self.stage(it, transaction)));
        stream::iter(staging).buffer_unordered(ASKED_AT_ONCE).try_collect().await
    }

    /// Stages what is buffered for one partition, which has had a part, and names its live parts. The caller has the turn.
    pub(super) async fn staged_in(&self, partition: &Arc<Partition>) -> Result<Staged> {
        let transaction = self.id().await?;
        self.stage(partition, transaction).await?;
        Ok(self.changes.lock().shares[&partition.id].staged(transaction))
    }

    async fn stage(&self, partition: &Arc<Partition>, transaction: TransactionId) -> Result<()> {
        loop {
            let parts =
                self.changes.lock().send_next(partition.id, STAGE_BYTES.min(largest_entry()));
            let Some(last) = parts.last().map(|it| it.number) else { return Ok(()) };
            let bytes = parts.iter().map(size_of).sum();
            let _room = self.writer.room_to_stage(bytes).await;
            let mut call = Stage { partition: partition.id, transaction, message: None, parts };
            call.message = (bytes >= LARGE_WRITE).then(|| into_message(&mut call));
            let (mut resending, began) = (Resending::of(bytes), Instant::now());
            let staged = loop {
                match self.writer.leaders.ask(&self.writer.members(partition), &call).await {
                    Ok(staged) => break staged,
                    Err(failure) if resending.is_due_after(&failure.error).await => {}
                    // A leader whose own disk is full soon hands over. One such partition would fail the whole transaction.
                    Err(failure)
                        if failure.error == log_is_full() && began.elapsed() < PATIENCE =>
                    {
                        tokio::time::sleep(STAGE_AGAIN_AFTER).await;
                    }
                    // Nothing shows, whether or not the parts were logged.
                    Err(failure) => return Err(failure.error),
                }
            };
            let mut changes = self.changes.lock();
            changes.count_series(partition.id, staged.growth)?;
            changes.confirm(partition.id, last, staged.index, staged.may_add_tags);
        }
    }

    /// See [`trefoil_cluster::Transaction::own_writes`].
    pub(super) async fn own_writes(&self) -> Result<BTreeMap<TableId, OwnWrites>> {
        let mut all = BTreeMap::<_, OwnWrites>::new();
        if self.changes.lock().is_empty() {
            return Ok(all);
        }
        let _turn = self.turn.lock().await;
        self.check_is_open()?;
        self.stage_all().await?;
        let transaction = self.id().await?;
        self.check_barrier(transaction.began)?;
        let changes = self.changes.lock();
        for share in changes.live_shares() {
            let own = all.entry(share.partition.table).or_default();
            own.partitions.insert(share.partition.id, share.staged(transaction));
            own.times = own.times.iter().chain(share.times().iter()).collect();
        }
        for premise in changes.premises() {
            all.entry(premise.table).and_modify(|own| own.premises.push(premise));
        }
        Ok(all)
    }

    /// Rolls the transaction back unless it may have committed, and frees the parts that no commit can name.
    pub(super) async fn wind_up(&self) {
        let _turn = self.turn.lock().await;
        let partitions = {
            let (mut fate, mut changes) = (self.fate.lock(), self.changes.lock());
            if *fate == Fate::Open {
                *fate = Fate::RolledBack;
            }
            let sent = changes.shares.values().filter(|it| it.was_sent);
            let unnamed = sent.filter(|it| *fate != Fate::MaybeCommitted || !it.has_live_parts());
            let partitions = Vec::from_iter(unnamed.map(|it| it.partition.clone()));
            changes.clear();
            partitions
        };
        let Some(&transaction) = self.id.get() else { return };
        let discarding = Vec::from_iter(partitions.iter().map(|it| self.discard(it, transaction)));
        stream::iter(discarding).buffer_unordered(ASKED_AT_ONCE).collect().await
    }

    async fn discard(&self, partition: &Arc<Partition>, transaction: TransactionId) {
        let call = Discard(partition.id, transaction);
        for _ in 0..DISCARDINGS {
            let is_gone = self.writer.catalog.copy.get().partition(partition.key()).is_none();
            if is_gone
                || self.writer.leaders.ask(&self.writer.members(partition), &call).await.is_ok()
            {
                return;
            }
            tokio::time::sleep(DISCARD_AGAIN_AFTER).await;
        }
    }
}
