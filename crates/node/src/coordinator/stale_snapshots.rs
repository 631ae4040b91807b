//! Keeping a recent snapshot that can be read without any leader, for `trefoil.max_staleness`.
//!
//! A few times a second, one task takes a stamp and fences the partitions that are not sealed. It
//! also waits until the fences are committed, since replicas could otherwise pass them only after an
//! election. While any leader is missing a round cannot end, and the last stale snapshot stays. All this runs
//! only while some connection may want it.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::Notify;
use trefoil_catalog::Partition;
use trefoil_cluster::{Snapshot, StaleReadLease, StaleSnapshot};
use trefoil_model::{Fence, PartitionId, Result, Stamp};

use super::fence::fence_all;
use crate::catalog::client::CatalogClient;
use crate::net::leaders::Leaders;
use crate::replica::lead::Firmness;

const PAUSE: Duration = Duration::from_millis(200);
/// Stale snapshots go on for this long after the last lease, since a pool may set the variable for each query.
const LINGER: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct StaleSnapshots {
    latest: Mutex<Option<Arc<FencedSnapshot>>>,
    /// Each lease is a clone of this.
    leases: Arc<()>,
    leased: Notify,
}

pub(crate) struct FencedSnapshot {
    pub stale: StaleSnapshot,
    /// One for each partition that the snapshot sees.
    fences: HashMap<PartitionId, Fence>,
}

impl FencedSnapshot {
    /// A fence is good for every stamp that was issued before it was placed.
    pub fn fence_for(&self, partition: &Partition, stamp: Stamp) -> Option<Fence> {
        self.fences.get(&partition.id).copied().filter(|_| stamp <= self.stale.snapshot.stamp)
    }
}

impl StaleSnapshots {
    pub fn latest(&self) -> Option<Arc<FencedSnapshot>> {
        self.latest.lock().clone()
    }

    pub fn lease(&self) -> StaleReadLease {
        self.leased.notify_one();
        self.leases.clone()
    }

    pub async fn keep_refreshing(
        self: Arc<Self>,
        client: Arc<CatalogClient>,
        leaders: Arc<Leaders>,
    ) -> Result<()> {
        loop {
            self.leased.notified().await;
            let mut wanted = Instant::now();
            while wanted.elapsed() < LINGER {
                match take(&client, &leaders).await {
                    Ok(stale) => *self.latest.lock() = Some(stale.into()),
                    Err(error) => tracing::debug!("cannot take a cut for stale reads: {error}"),
                }
                tokio::time::sleep(PAUSE).await;
                let was_leased = self.leased.notified().now_or_never().is_some();
                if was_leased || Arc::strong_count(&self.leases) > 1 {
                    wanted = Instant::now();
                }
            }
        }
    }
}

async fn take(client: &CatalogClient, leaders: &Leaders) -> Result<FencedSnapshot> {
    let asked = Instant::now();
    let stamp = client.stamp().await?;
    let catalog = client.copy.get();
    let mut partitions = Vec::new();
    for entry in catalog.tables_at(stamp) {
        partitions.extend(entry.as_of(stamp).partitions().cloned());
    }
    let fences = fence_all(leaders, &partitions, (Firmness::Committed, stamp)).await;
    let fences = partitions.iter().zip(fences).map(|(partition, fence)| Ok((partition.id, fence?)));
    let stale = StaleSnapshot { snapshot: Snapshot { stamp, catalog }, asked };
    Ok(FencedSnapshot { stale, fences: fences.collect::<Result<_>>()? })
}
