//! The replicas on this node: started when the catalog places them here, and removed once it has
//! moved them elsewhere or forgotten their window.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use tokio_util::sync::CancellationToken;
use trefoil_catalog::{Catalog, Partition, PartitionKey, Placement};
use trefoil_log::{GroupSpec, Log};
use trefoil_model::{
    ErrorKind, NodeId, PartitionId, Problem, ReplicaReport, ReplicaState, Result, Table, Task,
};

use super::buffers::Buffers;
use super::damage::{self, Finding};
use super::lead::{self, Inbox};
use super::leisure::Leisure;
use super::pace::{Meter, Throttle};
use super::{Progress, Replica, delay, lend, quorum, roster, strain, upkeep, weigh};
use crate::Config;
use crate::catalog::client::CatalogClient;
use crate::crew::Crew;
use crate::disk::{Disk, remove_dir_if_present};
use crate::net::call::Handlers;
use crate::net::leaders::Rebuff;
use crate::net::peers::Peers;
use crate::sole_voter::Inquiry;
use crate::threads::{Pool, Threads, blocking};
use crate::vital::{Vitals, failing_on_panic};

const STARTING_AT_ONCE: usize = 16;
/// After starting so many replicas it looks at the catalog again, so that a new window does not wait for
/// all the old ones after a restart.
const HOSTED_IN_A_ROUND: usize = 256;
const COPIES_AT_ONCE: usize = 4;
/// How long a request waits for a replica that this node has yet to hear of, or to open.
const START_PATIENCE: Duration = Duration::from_secs(1);

/// What all the replicas of a node share.
pub(crate) struct Workshop {
    pub(super) peers: Arc<Peers>,
    pub disk: Arc<Disk>,
    pub(super) sizes: trefoil_store::Options,
    pub(super) buffers: Buffers,
    applying: Crew,
    pub(super) flushes: Pool,
    /// Those that no write is waiting for, at a lower priority.
    pub(super) unhurried_flushes: Pool,
    pub(super) merges: Pool,
    pub leisure: Leisure,
    /// Looking up writes that may be repeats.
    pub(super) comparisons: Pool,
    pub(super) copies: Semaphore,
    /// The peer that each of those is from.
    pub(super) sources: Mutex<Vec<NodeId>>,
    pub(super) sending: Throttle,
    pub(super) receiving: Throttle,
    /// Checking copies, which must not wait for a long `verify`.
    pub(super) installs: Pool,
    pub audits: Pool,
    /// Counting the rows of deletions, which must not wait for one either.
    pub(super) counts: Pool,
    pub(super) apply_delay: Mutex<Duration>,
}

impl Workshop {
    pub fn new(
        peers: Arc<Peers>,
        disk: Arc<Disk>,
        threads: &Threads,
        cores: usize,
        copy_rate: u64,
    ) -> Self {
        // A job takes some 40 MB, or 250 MB if it sorts a copy. So each slot needs a GiB of the budget.
        let gibs = (trefoil_resources::Budget::current().total() >> 30) as usize;
        let slots = (cores / 4).min(gibs).clamp(1, 4);
        Self {
            peers,
            disk,
            sizes: trefoil_store::Options::default(),
            buffers: Buffers::default(),
            applying: threads.applying.clone(),
            // Writes wait for flushes, so these keep the normal priority.
            flushes: Pool::new(&threads.flushing, slots),
            unhurried_flushes: Pool::new(&threads.background, slots),
            merges: Pool::new(&threads.background, slots),
            leisure: Leisure::new(),
            comparisons: Pool::new(&threads.background, slots.min(2)),
            copies: Semaphore::new(COPIES_AT_ONCE),
            sources: Mutex::default(),
            apply_delay: Mutex::default(),
            sending: Throttle::new(copy_rate),
            receiving: Throttle::new(copy_rate),
            installs: Pool::new(&threads.background, slots.min(2)),
            audits: Pool::new(&threads.background, slots),
            counts: Pool::new(&threads.background, slots.max(2)),
        }
    }

    /// With the sizes of blocks and buffers that the node was given, if it was given any.
    pub fn sized(mut self, config: &Config) -> Self {
        self.sizes.block_rows = config.block_rows.unwrap_or(self.sizes.block_rows);
        self.sizes.buffer_bytes = config.buffer_bytes.unwrap_or(self.sizes.buffer_bytes);
        self
    }
}

struct Slot {
    /// The replica, or why it could not be started.
    replica: Result<Arc<Replica>>,
    placement: Placement,
    /// The latest revision of the partition that it has been told of.
    revision: u64,
    stop: CancellationToken,
}

impl Slot {
    fn revise(&mut self, partition: Arc<Partition>) {
        self.revision = partition.revision;
        if let Ok(replica) = &self.replica {
            replica.group.prefer(Some(partition.preferred_leader));
            *replica.partition.lock() = partition;
        }
    }
}

/// A copy that the catalog has placed on this node.
#[derive(Clone)]
struct Posting {
    partition: Arc<Partition>,
    table: Arc<Table>,
    placement: Placement,
}

pub(crate) struct Host {
    pub workshop: Workshop,
    pub(super) log: Arc<Log>,
    catalog: Arc<CatalogClient>,
    inquiry: Arc<Inquiry>,
    vitals: Vitals,
    slots: watch::Sender<HashMap<PartitionId, Slot>>,
}

impl Host {
    pub fn start(
        workshop: Workshop,
        log: Arc<Log>,
        catalog: Arc<CatalogClient>,
        inquiry: Arc<Inquiry>,
        handlers: &mut Handlers,
        vitals: &Vitals,
    ) -> Arc<Self> {
        let slots = watch::Sender::default();
        let host =
            Arc::new(Self { workshop, log, catalog, inquiry, vitals: vitals.clone(), slots });
        lead::serve(&host, handlers);
        quorum::serve(&host, handlers);
        roster::serve(&host, handlers);
        weigh::serve(&host, handlers);
        upkeep::serve(&host, handlers);
        lend::serve(&host, handlers);
        damage::serve(&host, handlers);
        strain::serve(&host, handlers);
        super::scrub::serve(&host, handlers);
        vitals.spawn("reading the delay", delay::keep_reading(host.clone()));
        vitals.spawn("hosting replicas", host.clone().keep_hosting());
        host
    }

    /// This node's replica of a partition.
    pub async fn replica(&self, partition: PartitionId) -> Result<Arc<Replica>> {
        match self.member_of(partition) {
            Ok(replica) => Ok(replica),
            Err(_) => self.wait_for_slot(partition, |_| true).await,
        }
    }

    /// The same, if the catalog has accepted it. One that is being built speaks for nothing.
    pub async fn counted_replica(&self, partition: PartitionId) -> Result<Arc<Replica>> {
        let replica = self.replica(partition).await?;
        if let Some(conflict) = replica.conflict() {
            return Err(replica.unavailable(&format!("is not served: {}", conflict.message)));
        }
        match replica.counts_for(self.workshop.peers.me) {
            true => Ok(replica),
            false => Err(replica.unavailable("is being rebuilt")),
        }
    }

    /// Tells a replica of the columns that its table has gained, before it is read.
    pub async fn show_added_columns(&self, replica: &Arc<Replica>) {
        let (catalog, table) = (self.catalog.copy.get(), replica.partition.lock().table);
        if let Some(entry) = catalog.tables.get(&table)
            && !entry.columns_added.is_empty()
            && !replica.store.knows_columns_of(&entry.table)
        {
            let (replica, table) = (replica.clone(), entry.table.clone());
            blocking(move || replica.store.add_columns_of(&table)).await;
        }
    }

    async fn wait_for_slot(
        &self,
        partition: PartitionId,
        is_ready: impl Fn(&Slot) -> bool,
    ) -> Result<Arc<Replica>> {
        let mut slots = self.slots.subscribe();
        let started = slots.wait_for(|slots| {
            slots.get(&partition).is_some_and(&is_ready) || {
                self.catalog.hurry();
                false
            }
        });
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
        replica.ok_or_else(|| {
            self.catalog.hurry();
            Rebuff::NotLeader(None)
        })
    }

    /// How long a replica has been behind its own log.
    pub fn lag(&self, partition: PartitionId) -> Duration {
        let lag = |replica: Arc<Replica>| replica.arrears.lock().lag(std::time::Instant::now());
        self.member_of(partition).map_or(Duration::ZERO, lag)
    }

    /// Whether the partition has a store here that has failed, or is being replaced by a copy.
    pub fn is_out_of_service(&self, partition: PartitionId) -> bool {
        let slots = self.slots.borrow();
        let replica = slots.get(&partition).and_then(|slot| slot.replica.as_ref().ok());
        replica.is_some_and(|replica| replica.progress.borrow().setback.is_some())
    }

    /// One problem for each kind of conflict that keeps replicas here from being served.
    pub fn conflicts(&self) -> Vec<Problem> {
        let mut kinds = std::collections::BTreeMap::<_, (Problem, Vec<_>)>::new();
        for replica in self.running() {
            if let Some(problem) = replica.conflict() {
                kinds
                    .entry(problem.kind.clone())
                    .or_insert((problem, Vec::new()))
                    .1
                    .push(replica.id);
            }
        }
        let node = self.workshop.peers.me.node;
        let describe = |(problem, ids): (Problem, Vec<PartitionId>)| {
            let (first, others) = (ids[0], ids.len() - 1);
            let others = if others > 0 { format!(" and {others} more") } else { String::new() };
            let message = format!(
                "node {node} does not serve partition {first}{others}: {}",
                problem.message
            );
            Problem { message, ..problem }
        };
        kinds.into_values().map(describe).collect()
    }

    /// How many replicas could not be started.
    pub(super) fn unstarted(&self) -> u64 {
        self.slots.borrow().values().filter(|slot| slot.replica.is_err()).count() as u64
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
                progress: None,
            },
        };
        self.slots.borrow().iter().map(report).collect()
    }

    /// Waits until this node has acted on a partition's `revision`.
    pub(super) async fn replica_at(&self, id: PartitionId, revision: u64) -> Result<Arc<Replica>> {
        self.wait_for_slot(id, |slot| slot.revision >= revision).await
    }

    pub(super) fn running(&self) -> Vec<Arc<Replica>> {
        self.running_where(|_| true)
    }

    pub(super) fn running_where(&self, is_wanted: impl Fn(&Replica) -> bool) -> Vec<Arc<Replica>> {
        let slots = self.slots.borrow();
        let running = slots.values().filter_map(|slot| slot.replica.as_ref().ok());
        running.filter(|replica| is_wanted(replica)).cloned().collect()
    }

    /// A node may hold tens of thousands of replicas, so this looks only at what has changed.
    async fn keep_hosting(self: Arc<Self>) -> Result<()> {
        let (mut latest, mut settled) = (self.catalog.copy.watch(), self.catalog.copy.settled());
        let (mut catalog, mut due) = (Arc::<Catalog>::default(), BTreeSet::new());
        let mut has_strays = true;
        loop {
            let before = std::mem::replace(&mut catalog, latest.borrow_and_update().clone());
            let is_here = |partition: &&Arc<Partition>| self.placement_in(partition).is_some();
            due.extend(
                catalog.partitions_changed_since(&before).filter(is_here).map(|it| it.key()),
            );
            let mut were_here = before.partitions_changed_since(&catalog).filter(is_here);
            has_strays |= were_here.any(|it| catalog.partition(it.key()).filter(is_here).is_none());
            let offset = catalog.time.offset();
            if offset != before.time.offset() {
                self.running().iter().for_each(|replica| replica.store.set_time_offset(offset));
            }

            // The newest first, since those are the ones that take writes.
            let keys = std::iter::from_fn(|| due.pop_last()).take(HOSTED_IN_A_ROUND);
            let postings = Vec::from_iter(keys.filter_map(|key| self.posting(&catalog, key)));
            let host = |posting| self.clone().host(posting);
            futures::stream::iter(postings).for_each_concurrent(STARTING_AT_ONCE, host).await;
            if !due.is_empty() {
                tokio::task::yield_now().await;
                continue;
            }

            let saved = settled.borrow_and_update().clone();
            if let Some(saved) = saved.filter(|_| has_strays) {
                has_strays = self.remove_strays(&catalog, &saved).await?;
            }
            tokio::select! {
                _ = latest.changed() => {}
                _ = settled.changed() => {}
            }
        }
    }

    /// Removes the stored replicas that no longer belong here. Says whether any of those are left.
    ///
    /// A copy of the catalog that is old may not know that a replica has been moved here. And if the
    /// saved one still had a deleted replica here, a restart would bring it back without its votes.
    async fn remove_strays(&self, latest: &Catalog, saved: &Catalog) -> Result<bool> {
        // A disk that has been written off is about to be set aside whole, and may have the only copies.
        if !latest.is_current(self.workshop.peers.me) {
            return Ok(true);
        }
        let (placed, kept) = (self.placed_here(latest), self.placed_here(saved));
        let mut strays = self.workshop.disk.stored_partitions()?;
        strays.retain(|id| !placed.contains(id));
        for &id in strays.iter().filter(|id| !kept.contains(id)) {
            self.remove(id).await;
        }
        Ok(strays.iter().any(|id| self.workshop.disk.replicas().join(id.to_string()).exists()))
    }

    fn placement_in(&self, partition: &Partition) -> Option<Placement> {
        partition.placements().find(|it| it.member == self.workshop.peers.me).copied()
    }

    fn posting(&self, catalog: &Catalog, key: PartitionKey) -> Option<Posting> {
        let partition = catalog.partition(key)?.clone();
        let table = catalog.tables[&partition.table].table.clone();
        Some(Posting { placement: self.placement_in(&partition)?, partition, table })
    }

    fn placed_here(&self, catalog: &Catalog) -> HashSet<PartitionId> {
        catalog.partitions().filter(|it| self.placement_in(it).is_some()).map(|it| it.id).collect()
    }

    /// Waits until every replica that the catalog places here has been started, or has failed to.
    pub(super) async fn until_all_started(&self) {
        let mut placed = Vec::from_iter(self.placed_here(&self.catalog.copy.get()));
        let mut slots = self.slots.subscribe();
        let all_started = slots.wait_for(|slots| {
            placed.retain(|id| !slots.contains_key(id));
            placed.is_empty()
        });
        drop(all_started.await);
    }

    /// Starts a replica, or tells the one that is running what has changed.
    async fn host(self: Arc<Self>, posting: Posting) {
        let Partition { id, revision, .. } = *posting.partition;
        let known = self.slots.borrow().get(&id).map(|slot| (slot.placement, slot.revision));
        match known {
            Some(known) if known == (posting.placement, revision) => return,
            Some((placement, _)) if placement == posting.placement => {
                return self.slots.send_modify(|slots| {
                    slots.get_mut(&id).expect("only this task removes it").revise(posting.partition)
                });
            }
            // It was moved away and back again before this node heard of either.
            Some(_) => self.remove(id).await,
            None => {}
        }
        let (placement, stop) = (posting.placement, CancellationToken::new());
        let replica = self.open(posting, &stop).await;
        if let Err(error) = &replica {
            tracing::error!("cannot start the replica of partition {id}: {error}");
        }
        let slot = Slot { replica, placement, revision, stop };
        self.slots.send_modify(|slots| _ = slots.insert(id, slot));
    }

    async fn open(
        self: &Arc<Self>,
        posting: Posting,
        stop: &CancellationToken,
    ) -> Result<Arc<Replica>> {
        let Posting { partition, table, placement } = posting;
        let dir = self.workshop.disk.replicas().join(partition.id.to_string());
        let layout = table.layouts[placement.layout].clone();
        let owner = trefoil_store::Owner {
            cluster: self.workshop.peers.cluster.0,
            partition: partition.id,
        };
        let sizes = trefoil_store::Options { owner, ..self.workshop.sizes.clone() };
        // There may be thousands of sealed ones, and a restart must not read all their files.
        use trefoil_store::Replica as Store;
        let open = if partition.seal().is_some() { Store::open_on_trust } else { Store::open };
        // A store that cannot be opened is no reason for its member not to vote.
        let open = move || {
            let finding = Finding::load(&dir);
            match open(&dir, table.clone(), layout.clone(), sizes.clone()) {
                Ok(store) => Ok((store, finding, None)),
                // If its manifest is sound, its rows may yet be salvaged.
                Err(failure) => {
                    Store::open_on_trust(&dir, table.clone(), layout.clone(), sizes.clone())
                        .or_else(|_| Store::wrecked(&dir, table, layout, sizes))
                        .map(|store| (store, finding, Some(failure)))
                }
            }
        };
        let (store, finding, failure) = blocking(open).await?;
        store.set_time_offset(self.catalog.copy.get().time.offset());
        let applied = store.applied();
        let spec = GroupSpec {
            id: partition.id,
            founders: partition.founders.clone(),
            newcomer: placement.newcomer,
            preferred_leader: Some(partition.preferred_leader),
            applied,
        };
        let (inbox, requests) = Inbox::new();
        let replica = Arc::new(Replica {
            id: partition.id,
            quorum_turn: (partition.id.0 as usize).into(),
            partition: partition.into(),
            store,
            group: self.log.start(spec).await?,
            progress: watch::Sender::new(Progress { applied, ..Progress::default() }),
            inbox,
            own_fences: Default::default(),
            arrears: Default::default(),
            is_resting: Default::default(),
            flushes: watch::Sender::default(),
            marked: Default::default(),
            awaits_flush: Default::default(),
            lacks_room: Default::default(),
            peer_strains: Default::default(),
            meter: Meter::start(Task::Sorting, 0, 0).into(),
            copy_rank: Default::default(),
            finding: Default::default(),
            saving_finding: Default::default(),
            condemned: Default::default(),
            poisoned: Default::default(),
            suspicion: Default::default(),
            is_disputed: Default::default(),
        });
        replica.meter_sorting();
        replica.take_stock(finding, failure);

        let (host, running, stop) = (self.clone(), replica.clone(), stop.clone());
        self.vitals.spawn("a replica", async move {
            let store = host.workshop.applying.run(host.clone().keep_storing(running.clone()));
            let leading = running.keep_leading(requests, &host.catalog, &host.workshop.peers);
            let auditing = running.keep_clearing_suspicion(&host.workshop);
            let all =
                async { tokio::join!(store, leading, auditing, running.keep_dropping_marks()) };
            let key = running.partition.lock().key();
            tokio::select! {
                biased;
                _ = stop.run_until_cancelled(all) => Ok(()),
                fatal = running.keep_starting_over() => fatal,
                Err(stale) = Box::pin(host.inquiry.release_partition(&running.group, key)) => Err(stale),
            }
        });
        Ok(replica)
    }

    /// All that follows each entry is one task with applying it, so that it wakes no other thread.
    async fn keep_storing(self: Arc<Self>, replica: Arc<Replica>) {
        let store = async {
            // Every replica meets the same entry, and again at each start. If a panic ended the node,
            // one entry could take all the tables of three nodes with it.
            let outcome = tokio::try_join!(
                failing_on_panic(replica.keep_applying(&self.workshop)),
                failing_on_panic(replica.keep_flushing(&self.workshop)),
                failing_on_panic(replica.keep_merging(&self.workshop)),
            );
            let Err(error) = outcome else { return };
            replica.fail(&error);
            if error.kind == ErrorKind::UnknownFormat {
                self.vitals.fail(error);
            }
        };
        tokio::join!(store, replica.keep_readmitting());
    }

    /// The directory goes last, so that a removal which is cut short is taken up again.
    async fn remove(&self, id: PartitionId) {
        let mut slot = None;
        self.slots.send_modify(|slots| slot = slots.remove(&id));
        if let Some(Slot { replica: Ok(replica), stop, .. }) = slot {
            stop.cancel();
            replica.wind_up().await;
        }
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
