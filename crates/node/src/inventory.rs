//! Telling the catalog's leader how large this node's disk is, and what is on it.
//!
//! The disk is measured in the background, so that an answer never waits for it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use trefoil_catalog::DiskReport;
use trefoil_model::{PartitionId, Result};

use crate::Config;
use crate::catalog::client::CatalogClient;
use crate::catalog::inventories::{GetDiskSummary, GetInventory, Inventory};
use crate::disk::size_and_available;
use crate::net::call::Handlers;
use crate::replica::local::LocalReplicas;
use crate::runtime::threads::blocking;

/// The pause between measurements, and what each replica adds to it, since each is visited.
const ROUND: Duration = Duration::from_secs(1);
const ROUND_PER_REPLICA: Duration = Duration::from_micros(200);
/// The room that the log may yet grow into is not free. On a disk that is small for its `wal_size`, only one
/// part in so many is set aside for that, or nothing could ever be rebuilt there.
const DISK_PER_LOG_GROWTH: u64 = 8;
const STAMP_PATIENCE: Duration = Duration::from_secs(3);

/// Serves both calls, and returns the task that keeps their answers fresh.
pub(crate) fn serve(
    local: Arc<LocalReplicas>,
    config: &Config,
    handlers: &mut Handlers,
) -> impl Future<Output = Result<()>> + use<> {
    let (measured, latest) = watch::channel(None::<Arc<DiskReport>>);
    let source =
        Arc::new(Source { log: local.log.clone(), catalog: local.catalog.clone(), latest });
    handlers.serve(&source, |source, GetInventory| async move { source.inventory().await });
    handlers.serve(&source, |source, GetDiskSummary| async move {
        source.bound_doubt().await;
        let Inventory { is_writable, disk } = source.inventory().await;
        Inventory { is_writable, disk: disk.summary().into() }
    });

    let mut options = trefoil_log::Options::default();
    options.wal_bytes = config.wal_bytes.map_or(options.wal_bytes, |bytes| bytes as usize);
    async move {
        loop {
            let (local, options) = (local.clone(), options.clone());
            let report = blocking(move || measure(&local, &options)).await;
            #[cfg(all(test, target_os = "linux"))]
            let report = crate::simulation::pretend_sizes(report);
            let pause = ROUND + ROUND_PER_REPLICA * report.replicas.len() as u32;
            measured.send_replace(Some(report.into()));
            tokio::time::sleep(pause).await;
        }
    }
}

struct Source {
    catalog: Arc<CatalogClient>,
    log: Arc<trefoil_log::Log>,
    latest: watch::Receiver<Option<Arc<DiskReport>>>,
}

impl Source {
    /// A node is asked for its summary before a window is placed on it. One that has only just started must
    /// first learn which groups exist, or it would doubt the new ones too, and wait for all their voters.
    async fn bound_doubt(&self) {
        let copy = &self.catalog.copy;
        let is_starting = copy.settled().borrow().is_none();
        if is_starting
            && let Ok(Ok(_)) = tokio::time::timeout(STAMP_PATIENCE, self.catalog.stamp()).await
        {
            self.log.bound_doubt(PartitionId(copy.get().last_id));
        }
    }

    async fn inventory(&self) -> Inventory {
        let disk =
            self.latest.clone().wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
        Inventory { is_writable: self.log.has_room().await, disk: disk.unwrap_or_default() }
    }
}

/// A disk that does not say how large it is has no room.
fn measure(local: &LocalReplicas, log: &trefoil_log::Options) -> DiskReport {
    let replicas = BTreeMap::from_iter(local.replica_bytes());
    let stored = replicas.values().sum();
    let (size, available) = size_and_available(&local.context.disk.replicas()).unwrap_or_default();
    let files = std::fs::read_dir(local.context.disk.log()).into_iter().flatten().flatten();
    let log_bytes = files.filter_map(|file| Some(file.metadata().ok()?.len())).sum();
    let growth = (log.wal_bytes as u64).saturating_sub(log_bytes).min(size / DISK_PER_LOG_GROWTH);
    let reserved = log.least_free_bytes() + growth;
    DiskReport {
        size,
        free: available.saturating_sub(reserved),
        stored,
        replicas,
        rows: local.rows_of_open_replicas().collect(),
        spares: local.context.spares.layouts(),
    }
}
