//! Flushing and merging, behind the writes.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use trefoil_model::{ErrorKind, Fence, PartitionId, Result};

use super::Replica;
use super::host::{Host, Workshop};
use crate::net::call::{Call, Handlers};

/// A buffer that is not full is flushed once writes have paused for this long...
const FLUSH_WHEN_QUIET_FOR: Duration = Duration::from_secs(3);
/// ...or its oldest row has waited for this long. Until then, no layout helps to find its rows.
const FLUSH_WHEN_OLDER_THAN: Duration = Duration::from_secs(30);
const RETRY_AFTER: Duration = Duration::from_secs(1);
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
    if replica.view(Some(fence), CATCH_UP_PATIENCE).await.is_ok() {
        replica.flush(&host.workshop).await?;
        replica.merge(&host.workshop).await?;
    }
    Ok(())
}

impl Replica {
    pub(super) async fn keep_flushing(self: &Arc<Self>, workshop: &Workshop) -> Result<()> {
        loop {
            self.flush_is_due().await;
            wait_out_a_full_disk(self.flush(workshop).await).await?;
        }
    }

    pub(super) async fn keep_merging(self: &Arc<Self>, workshop: &Workshop) -> Result<()> {
        let mut flushes = self.flushes.subscribe();
        loop {
            let outcome = self.merge(workshop).await;
            if outcome.is_ok() {
                let _ = flushes.changed().await;
            }
            wait_out_a_full_disk(outcome).await?;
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
            replica.group.release(replica.store.flush()?.index);
            replica.flushes.send_replace(());
            Ok(())
        };
        workshop.flushes.run(flush).await
    }

    /// Merges until nothing is due, giving other replicas their turn between pieces.
    async fn merge(self: &Arc<Self>, workshop: &Workshop) -> Result<()> {
        while self.store.wants_merge() {
            let replica = self.clone();
            if !workshop.merges.run(move || replica.store.merge()).await? {
                break;
            }
        }
        Ok(())
    }
}

/// A full disk may have room later. Any other failure is the end of the store.
async fn wait_out_a_full_disk(outcome: Result<()>) -> Result<()> {
    match outcome {
        Err(error) if error.kind == ErrorKind::DiskFull => {
            tracing::warn!("cannot write a segment: {error}");
            tokio::time::sleep(RETRY_AFTER).await;
            Ok(())
        }
        other => other,
    }
}
