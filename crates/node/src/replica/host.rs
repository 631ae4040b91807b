//! The replicas on this node: started when the catalog places them here, and removed when it has
//! forgotten their table.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use tokio::sync::{Semaphore, watch};
use tokio_util::sync::CancellationToken;
use trefoil_catalog::{Catalog, Partition};
use trefoil_log::{GroupSpec, Log};
use trefoil_model::{ErrorKind, PartitionId, ReplicaReport, ReplicaState, Result, Table};

use super::lead::{self, Inbox};
use super::{Progress, Replica, transfer, upkeep};
use crate::catalog::client::CatalogClient;
use crate::disk::{Disk, remove_dir_if_present};
use crate::net::call::Handlers;
use crate::net::leaders::Rebuff;
use crate::net::peers::Peers;
use crate::threads::{Pool, Threads, blocking};
use crate::vital::Vitals;

const STARTING_AT_ONCE: usize = 16;
/// How long a request waits for a replica that this node has yet to hear of, or to open.
const START_PATIENCE: Duration = Duration::from_secs(1);

/// What all the replicas of a node share.
pub(crate) struct Workshop {
    pub(super) peers: Arc<Peers>,
    pub(super) disk: Arc<Disk>,
    pub(super) flushes: Pool,
    pub(super) merges: Pool,
    pub(super) copies: Semaphore,
    pub audits: Pool,
}

impl Workshop {
    pub fn new(peers: Arc<Peers>, disk: Arc<Disk>, threads: &Threads, cores: usize) -> Self {
        // Each job holds a segment's rows in memory: up to some 200 MB.
        let slots = (cores / 4).clamp(1, 4);
        Self {
            peers,
            disk,
            // Writes wait for flushes, so these keep the normal priority.
            flushes: Pool::new(&threads.control, slots),
            merges: Pool::new(&threads.background, slots),
            copies: Semaphore::new(2),
            audits: Pool::new(&threads.background, slots),
        }
    }
}

struct Slot {
    /// The replica, or why it could not be started.
    replica: Result<Arc<Replica>>,
    stop: CancellationToken,
}

pub(crate) struct Host {
    pub workshop: Workshop,
    log: Arc<Log>,
    catalog: Arc<CatalogClient>,
    vitals: Vitals,
    slots: watch::Sender<HashMap<PartitionId, Slot>>,
}

impl Host {
    pub fn start(
        workshop: Workshop,
        log: Arc<Log>,
        catalog: Arc<CatalogClient>,
        handlers: &mut Handlers,
        vitals: &Vitals,
    ) -> Arc<Self> {
        let slots = watch::Sender::default();
        let host = Arc::new(Self { workshop, log, catalog, vitals: vitals.clone(), slots });
        lead::serve(&host, handlers);
        upkeep::serve(&host, handlers);
        transfer::serve(&host, handlers);
        vitals.spawn("hosting replicas", host.clone().keep_hosting());
        host
    }

    /// This node's replica of a partition.
    pub async fn replica(&self, partition: PartitionId) -> Result<Arc<Replica>> {
        let mut slots = self.slots.subscribe();
        let started = slots.wait_for(|slots| slots.contains_key(&partition));
        match tokio::time::timeout(START_PATIENCE, started).await {
            Ok(Ok(slots)) => slots[&partition].replica.clone(),
            _ => Err(ErrorKind::Unavailable
                .error(format!("the replica of partition {partition} has not started"))),
        }
    }

    /// The same, for a request that is meant for the leader and has others to turn to.
    pub(super) fn member_of(&self, partition: PartitionId) -> Result<Arc<Replica>, Rebuff> {
        let slots = self.slots.borrow();
        let replica = slots.get(&partition).and_then(|slot| slot.replica.clone().ok());
        replica.ok_or(Rebuff::NotLeader(None))
    }

    pub fn reports(&self) -> Vec<ReplicaReport> {
        let report = |(&partition, slot): (&PartitionId, &Slot)| match &slot.replica {
            Ok(replica) => replica.report(),
            Err(error) => ReplicaReport {
                partition,
                state: ReplicaState::Failed(error.to_string()),
                leader: false,
                first_index: Default::default(),
                committed: Default::default(),
                stats: Default::default(),
            },
        };
        self.slots.borrow().iter().map(report).collect()
    }

    async fn keep_hosting(self: Arc<Self>) -> Result<()> {
        let mut changes = self.catalog.copy.watch();
        loop {
            let catalog = changes.borrow_and_update().clone();
            let placed = self.placed_here(&catalog);
            // The newest first, since those are the ones that take writes.
            let mut new: Vec<_> = placed.values().cloned().collect();
            new.retain(|(partition, ..)| !self.slots.borrow().contains_key(&partition.id));
            new.sort_by_key(|(partition, ..)| std::cmp::Reverse(partition.time.first));
            let start = |(partition, table, layout)| self.clone().host(partition, table, layout);
            futures::stream::iter(new).for_each_concurrent(STARTING_AT_ONCE, start).await;

            // Ids above the last are from a catalog that this copy has yet to catch up with.
            for id in self.stored_partitions()? {
                if id.0 <= catalog.last_id && !placed.contains_key(&id) {
                    self.remove(id).await;
                }
            }
            if changes.changed().await.is_err() {
                return Ok(());
            }
        }
    }

    fn placed_here(
        &self,
        catalog: &Catalog,
    ) -> HashMap<PartitionId, (Arc<Partition>, Arc<Table>, usize)> {
        let me = self.workshop.peers.me;
        let mut placed = HashMap::new();
        for entry in catalog.tables.values() {
            for partition in entry.partitions() {
                if let Some(mine) = partition.replicas.iter().find(|replica| replica.member == me) {
                    placed.insert(
                        partition.id,
                        (partition.clone(), entry.table.clone(), mine.layout),
                    );
                }
            }
        }
        placed
    }

    fn stored_partitions(&self) -> Result<Vec<PartitionId>> {
        let dirs = std::fs::read_dir(self.workshop.disk.replicas())?.flatten();
        let ids = dirs.filter_map(|dir| dir.file_name().to_str()?.parse().ok().map(PartitionId));
        Ok(ids.filter(|&id| id != PartitionId::CATALOG).collect())
    }

    async fn host(self: Arc<Self>, partition: Arc<Partition>, table: Arc<Table>, layout: usize) {
        let (id, stop) = (partition.id, CancellationToken::new());
        let replica = self.open(partition, table, layout, &stop).await;
        if let Err(error) = &replica {
            tracing::error!("cannot start the replica of partition {id}: {error}");
        }
        self.slots.send_modify(|slots| _ = slots.insert(id, Slot { replica, stop }));
    }

    async fn open(
        self: &Arc<Self>,
        partition: Arc<Partition>,
        table: Arc<Table>,
        layout: usize,
        stop: &CancellationToken,
    ) -> Result<Arc<Replica>> {
        let dir = self.workshop.disk.replicas().join(partition.id.to_string());
        let layout = table.layouts[layout].clone();
        let open = move || trefoil_store::Replica::open(&dir, table, layout, Default::default());
        let store = blocking(open).await?;
        let applied = store.applied();
        let spec = GroupSpec {
            id: partition.id,
            founders: partition.replicas.iter().map(|replica| replica.member).collect(),
            preferred_leader: Some(partition.preferred_leader),
            applied,
        };
        let (inbox, requests) = Inbox::new();
        let replica = Arc::new(Replica {
            partition,
            store,
            group: self.log.start(spec).await?,
            progress: watch::Sender::new(Progress { applied, setback: None }),
            inbox,
            flushes: watch::Sender::default(),
            marked: Default::default(),
        });

        let (host, running, stop) = (self.clone(), replica.clone(), stop.clone());
        self.vitals.spawn("a replica", async move {
            let store = async {
                let outcome = tokio::try_join!(
                    running.keep_applying(&host.workshop),
                    running.keep_flushing(&host.workshop),
                    running.keep_merging(&host.workshop),
                );
                outcome.unwrap_or_else(|error| (running.fail(&error), (), ()))
            };
            let leading = running.keep_leading(requests, &host.catalog);
            let all = async { tokio::join!(store, leading, running.keep_dropping_marks()) };
            stop.run_until_cancelled(all).await;
            Ok(())
        });
        Ok(replica)
    }

    /// The directory goes last, so that a removal which is cut short is taken up again.
    async fn remove(&self, id: PartitionId) {
        self.slots
            .send_modify(|slots| slots.remove(&id).iter().for_each(|slot| slot.stop.cancel()));
        let dir = self.workshop.disk.replicas().join(id.to_string());
        let removal = async {
            self.log.remove(id).await?;
            Ok::<_, trefoil_model::Error>(blocking(move || remove_dir_if_present(&dir)).await?)
        };
        if let Err(error) = removal.await {
            tracing::warn!("cannot remove the replica of partition {id}: {error}");
        }
    }
}
