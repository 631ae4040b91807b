//! Flushing and merging, behind the writes.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use trefoil_model::{ErrorKind, Fence, PartitionId, Result};

use super::Replica;
use super::host::{Host, Workshop};
use super::retry::Backoff;
use crate::net::call::{Call, Handlers};

/// A buffer that is not full is flushed once writes have paused for this long...
const FLUSH_WHEN_QUIET_FOR: Duration = Duration::from_secs(3);
/// ...or its oldest row has waited for this long. Until then, no layout helps to find its rows.
const FLUSH_WHEN_OLDER_THAN: Duration = Duration::from_secs(30);
const CATCH_UP_PATIENCE: Duration = Duration::from_secs(30);

/// Has a node flush its replicas of these partitions, up to the fences, and finish merging them.
#[derive(Serialize, Deserialize)]
pub(crate) struct Tidy(pub Vec<(PartitionId, Fence)>);

impl Call for Tidy {
    type Reply = Result<()>;
    const NAME: &'static str = "tidy";
    const TIMEOUT: Duration = Duration::from_secs(3600);
}

pub(super) fn serve(host: &Arc<Host>, handlers: &mut Handlers) {
    handlers.serve(host, |host, Tidy(partitions)| async move {
        let tidy = |(partition, fence)| tidy(host.clone(), partition, fence);
        futures::stream::iter(partitions).map(tidy).buffer_unordered(8).try_collect().await
    });
}

async fn tidy(host: Arc<Host>, partition: PartitionId, fence: Fence) -> Result<()> {
    // A replica that is out of service has nothing to tidy.
    let Ok(replica) = host.replica(partition).await else { return Ok(()) };
    if replica.view(Some(fence), CATCH_UP_PATIENCE).await.is_err() {
        return Ok(());
    }
    replica.flush(&host.workshop).await?;
    match replica.merge(&host.workshop).await {
        Err(error) if error.kind == ErrorKind::Corrupt => replica.condemn(error),
        outcome => outcome?,
    }
    Ok(())
}

impl Replica {
    pub(super) async fn keep_flushing(self: &Arc<Self>, workshop: &Workshop) -> Result<()> {
        let mut backoff = Backoff::default();
        loop {
            self.flush_is_due().await;
            self.until_sound().await;
            self.cope(self.flush(workshop).await, &mut backoff).await?;
        }
    }

    pub(super) async fn keep_merging(self: &Arc<Self>, workshop: &Workshop) -> Result<()> {
        let (mut flushes, mut backoff) = (self.flushes.subscribe(), Backoff::default());
        loop {
            let outcome = self.merge(workshop).await;
            if outcome.is_ok() {
                let _ = flushes.changed().await;
            }
            self.cope(outcome, &mut backoff).await?;
        }
    }

    async fn flush_is_due(&self) {
        let mut progress = self.progress.subscribe();
        let flushed = self.store.stats().flushed;
        let _ = progress.wait_for(|now| now.applied.index > flushed).await;
        let too_old = Instant::now() + FLUSH_WHEN_OLDER_THAN;
        while !self.store.wants_flush() && Instant::now() < too_old {
            if tokio::time::timeout(FLUSH_WHEN_QUIET_FOR, progress.changed()).await.is_err() {
                return;
            }
        }
    }

    async fn flush(self: &Arc<Self>, workshop: &Workshop) -> Result<()> {
        let replica = self.clone();
        let flush = move || {
            let flushed = replica.store.flush();
            let lacks_room = flushed.as_ref().is_err_and(|error| error.kind == ErrorKind::DiskFull);
            replica.lacks_room.store(lacks_room, Ordering::Relaxed);
            replica.group.release(flushed?.index);
            replica.flushes.send_replace(());
            Ok(())
        };
        workshop.flushes.run(flush).await
    }

    /// Merges until nothing is due, giving other replicas their turn between pieces.
    async fn merge(self: &Arc<Self>, workshop: &Workshop) -> Result<()> {
        while self.store.wants_merge() && !self.is_condemned() {
            let replica = self.clone();
            if !workshop.merges.run(move || replica.store.merge()).await? {
                break;
            }
        }
        Ok(())
    }
}
