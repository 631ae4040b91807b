//! The replicas on this node: started when the catalog places them here, and removed once it has
//! moved them elsewhere or forgotten their window.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;
use trefoil_catalog::{Catalog, Partition, PartitionKey, Placement};
use trefoil_log::{GroupSpec, Log};
use trefoil_model::{
    Error, ErrorKind, NodeId, PartitionId, Problem, ReplicaReport, ReplicaState, Result, Table,
    Task,
};

use super::compaction_throttle::CompactionThrottle;
use super::damage::{self, Finding};
use super::eviction::Eviction;
use super::lead::{self, Inbox};
use super::memtables::Memtables;
use super::pace::{Meter, Throttle};
use super::read_ahead::ReadAhead;
use super::relayout::{self, Relayout};
use super::spares::Spares;
use super::{
    Progress, Replica, backpressure, checkpoint_source, delay, maintenance, quorum, roster, weigh,
};
use crate::Config;
use crate::catalog::client::CatalogClient;
use crate::disk::{Disk, remove_dir_if_present};
use crate::membership::sole_voter::Inquiry;
use crate::net::call::Handlers;
use crate::net::leaders::LeaderError;
use crate::net::peers::Peers;
use crate::runtime::executor::Executor;
use crate::runtime::supervisor::{Supervisor, failing_on_panic};
use crate::runtime::threads::{Pool, Threads, blocking};

const STARTING_AT_ONCE: usize = 16;
/// After starting so many replicas it looks at the catalog again, so that a new window does not wait for
/// all the old ones after a restart.
const HOSTED_IN_A_ROUND: usize = 256;
/// Each waits for a round of the log, as a start does. With fewer, replicas would be made faster than they go.
const REMOVALS_AT_ONCE: usize = 64;
/// The pause before a replica that could not be started, or removed, is tried again.
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// After so many failures to open a store, it counts as damaged whatever the error.
const PATIENT_OPENINGS: u32 = 10;
const COPIES_AT_ONCE: usize = 4;
/// How long a request waits for a replica that this node has yet to hear of, or to open.
const START_PATIENCE: Duration = Duration::from_secs(1);

/// What all the replicas of a node share.
pub(crate) struct ReplicaContext {
    pub(super) peers: Arc<Peers>,
    pub disk: Arc<Disk>,
    pub(super) log: Arc<Log>,
    pub(super) sizes: trefoil_store::Options,
    pub(super) memtables: Arc<Memtables>,
    pub(super) claims: super::cardinality::Claims,
    pub(super) eviction: Arc<Eviction>,
    applying: Executor,
    read_ahead: Arc<Semaphore>,
    pub(super) flushes: Pool,
    /// Those that no write is waiting for, at a lower priority.
    pub(super) unhurried_flushes: Pool,
    pub(super) merges: Pool,
    /// For those that are overdue, at the normal priority.
    pub(super) hurried_merges: Pool,
    /// Sorting segments that are in another order, below the priority of every panel.
    pub(super) sorts: Pool,
    pub throttle: CompactionThrottle,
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
    pub(super) branches: Arc<super::branches::Branches>,
    /// Making large ones, and checking large transactions. A statement waits for that.
    pub(super) branching: Pool,
    /// Preparing large commits, which must not keep those statements waiting.
    pub(super) preparing: Pool,
    pub(super) apply_delay: Mutex<Duration>,
    pub spares: Spares,
    pub(super) relayout: Relayout,
}

impl ReplicaContext {
    pub fn new(
        peers: Arc<Peers>,
        disk: Arc<Disk>,
        log: Arc<Log>,
        threads: &Threads,
        cores: usize,
        copy_rate: u64,
    ) -> Self {
        // A job takes some 40 MB, or 250 MB if it sorts a copy. So each slot needs a GiB of the budget.
        let gibs = (trefoil_resources::Budget::current().total() >> 30) as usize;
        let slots = (cores / 4).min(gibs).clamp(1, 4);
        let read_ahead = Semaphore::new(log.read_ahead_bytes()).into();
        Self {
            peers,
            disk,
            log,
            sizes: trefoil_store::Options::default(),
            memtables: Arc::default(),
            claims: Default::default(),
            eviction: Arc::default(),
            applying: threads.applying.clone(),
            read_ahead,
            // Writes wait for flushes, so these keep the normal priority.
            flushes: Pool::new(&threads.flushing, slots),
            unhurried_flushes: Pool::new(&threads.background, slots),
            merges: Pool::new(&threads.background, slots),
            hurried_merges: Pool::new(&threads.flushing, slots),
            sorts: Pool::new(&threads.idle, cores.min(gibs / 2).max(slots)),
            throttle: CompactionThrottle::new(),
            comparisons: Pool::new(&threads.background, slots.min(2)),
            copies: Semaphore::new(COPIES_AT_ONCE),
            sources: Mutex::default(),
            apply_delay: Mutex::default(),
            spares: Spares::default(),
            relayout: Relayout::default(),
            sending: Throttle::new(copy_rate),
            receiving: Throttle::new(copy_rate),
            installs: Pool::new(&threads.background, slots.min(2)),
            audits: Pool::new(&threads.background, slots),
            counts: Pool::new(&threads.background, slots.max(2)),
            branches: Arc::default(),
            branching: Pool::new(&threads.flushing, slots.max(2)),
            preparing: Pool::new(&threads.flushing, slots),
        }
    }

    /// With the sizes of blocks and memtables that the node was given, if any, and its grace time.
    pub fn sized(mut self, config: &Config) -> Self {
        self.sizes.block_rows = config.block_rows.unwrap_or(self.sizes.block_rows);
        self.sizes.buffer_bytes = config.buffer_bytes.unwrap_or(self.sizes.buffer_bytes);
        self.spares.grace = config.grace.unwrap_or(crate::config::DEFAULT_GRACE);
        self
    }
}

struct Slot {
    /// The replica, or why it could not be started.
    replica: Result<Arc<Replica>>,
    /// How often it has been tried, which only matters while it cannot be started.
    failures: u32,
    layout: usize,
    /// The latest revision of the partition that it has been told of.
    revision: u64,
    stop: CancellationToken,
}

impl Slot {
    fn revise(&mut self, Posting { partition, placement, .. }: Posting) {
        (self.revision, self.layout) = (partition.revision, placement.layout);
        if let Ok(replica) = &self.replica {
            replica.group.prefer(Some(partition.preferred_leader));
            *replica.partition.lock() = partition;
        }
    }
}

/// A copy that the catalog has placed on this node.
#[derive(Clone)]
pub(super) struct Posting {
    partition: Arc<Partition>,
    table: Arc<Table>,
    placement: Placement,
}

pub(crate) struct LocalReplicas {
    pub context: ReplicaContext,
    pub log: Arc<Log>,
    pub catalog: Arc<CatalogClient>,
    inquiry: Arc<Inquiry>,
    supervisor: Supervisor,
    /// The replicas that no longer belong here and are not removed, each with why.
    pub(super) kept: Mutex<BTreeMap<PartitionId, Problem>>,
    slots: watch::Sender<HashMap<PartitionId, Slot>>,
}

impl LocalReplicas {
    /// `saved` is the catalog that the disk had, before anything was heard from a peer.
    pub fn start(
        saved: Arc<Catalog>,
        context: ReplicaContext,
        log: Arc<Log>,
        catalog: Arc<CatalogClient>,
        inquiry: Arc<Inquiry>,
        handlers: &mut Handlers,
        supervisor: &Supervisor,
    ) -> Arc<Self> {
        let (kept, slots) = Default::default();
        let local = Arc::new(Self {
            context,
            log,
            catalog,
            inquiry,
            supervisor: supervisor.clone(),
            kept,
            slots,
        });
        lead::serve(&local, handlers);
        quorum::serve(&local, handlers);
        roster::serve(&local, handlers);
        weigh::serve(&local, handlers);
        maintenance::serve(&local, handlers);
        checkpoint_source::serve(&local, handlers);
        damage::serve(&local, handlers);
        super::departure::serve(&local, handlers);
        super::last_writes::serve(&local, handlers);
        super::spares::serve(&local, handlers);
        backpressure::serve(&local, handlers);
        super::scrub::serve(&local, handlers);
        relayout::serve(&local, handlers);
        supervisor.spawn("publishing commits", super::publish::keep_publishing(local.clone()));
        supervisor.spawn("discarding parts", super::publish::keep_discarding(local.clone()));
        supervisor.spawn("changing layouts", relayout::keep_sorting(local.clone()));
        supervisor.spawn("dropping branches", super::branches::keep_sweeping(local.clone()));
        supervisor.spawn("reading the delay", delay::keep_reading(local.clone()));
        supervisor.spawn("hosting replicas", local.clone().keep_hosting(saved));
        local
    }

    /// This node's replica of a partition.
    pub async fn replica(&self, partition: PartitionId) -> Result<Arc<Replica>> {
        match self.member_of(partition) {
            Ok(replica) => Ok(replica),
            Err(_) => self.wait_for_slot(partition, |_| true).await,
        }
    }

    /// The same, if the catalog has accepted it, and told of any new columns. One that is being built speaks for nothing.
    pub async fn counted_replica(&self, partition: PartitionId) -> Result<Arc<Replica>> {
        let replica = self.replica(partition).await?;
        if let Some(conflict) = replica.conflict() {
            return Err(replica.unavailable(&format!("is not served: {}", conflict.message)));
        }
        if !replica.counts_for(self.context.peers.me) {
            return Err(replica.unavailable("is being rebuilt"));
        }
        replica.show_added_columns(&self.catalog.copy.get()).await;
        Ok(replica)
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
    pub(super) fn member_of(&self, partition: PartitionId) -> Result<Arc<Replica>, LeaderError> {
        self.started(partition).ok_or_else(|| {
            self.catalog.hurry();
            LeaderError::NotLeader(None)
        })
    }

    /// The same, if it has started.
    pub(super) fn started(&self, partition: PartitionId) -> Option<Arc<Replica>> {
        self.slots.borrow().get(&partition)?.replica.clone().ok()
    }

    /// How long a replica has been behind its own log.
    pub fn lag(&self, partition: PartitionId) -> Duration {
        let lag = |replica: Arc<Replica>| replica.apply_lag.lock().lag(std::time::Instant::now());
        self.member_of(partition).map_or(Duration::ZERO, lag)
    }

    /// Whether the partition has a store here that has failed, or is being replaced by a copy.
    pub fn is_out_of_service(&self, partition: PartitionId) -> bool {
        let slots = self.slots.borrow();
        let replica = slots.get(&partition).and_then(|slot| slot.replica.as_ref().ok());
        replica.is_some_and(|replica| replica.progress.borrow().setback.is_some())
    }

    /// One problem for each kind of conflict that keeps replicas here from being served, and for each that is kept.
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
        let node = self.context.peers.me.node;
        let describe = |(problem, ids): (Problem, Vec<PartitionId>)| {
            let (first, others) = (ids[0], ids.len() - 1);
            let others = if others > 0 { format!(" and {others} more") } else { String::new() };
            let message = format!(
                "node {node} does not serve partition {first}{others}: {}",
                problem.message
            );
            Problem { message, ..problem }
        };
        kinds.into_values().map(describe).chain(self.kept.lock().values().cloned()).collect()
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

    pub(crate) fn running(&self) -> Vec<Arc<Replica>> {
        self.running_where(|_| true)
    }

    pub(super) fn running_where(&self, is_wanted: impl Fn(&Replica) -> bool) -> Vec<Arc<Replica>> {
        let slots = self.slots.borrow();
        let running = slots.values().filter_map(|slot| slot.replica.as_ref().ok());
        running.filter(|replica| is_wanted(replica)).cloned().collect()
    }

    /// A node may hold tens of thousands of replicas, so this looks only at what has changed.
    ///
    /// A replica stops only when its last user lets go, so that is waited for on the side.
    ///
    /// Those of the `saved` catalog are started even if they have left since, for only then can they become spares.
    async fn keep_hosting(self: Arc<Self>, saved: Arc<Catalog>) -> Result<()> {
        let (mut latest, mut settled) = (self.catalog.copy.watch(), self.catalog.copy.settled());
        let is_here = |partition: &&Arc<Partition>| self.placement_in(partition).is_some();
        let mut due = BTreeSet::from_iter(saved.partitions().filter(is_here).map(|it| it.key()));
        let (mut catalog, mut at_start) = (saved.clone(), Some(saved));
        let removals = Semaphore::new(REMOVALS_AT_ONCE);
        let (mut stops, mut stopping) = (FuturesUnordered::new(), BTreeSet::new());
        let (mut awaiting_stop, mut awaiting_retry) = (BTreeSet::new(), BTreeSet::new());
        let (mut has_strays, mut retry_at) = (true, None);
        let (mut left_at, mut stopped) = (BTreeMap::new(), Vec::<(PartitionId, Result<()>)>::new());
        loop {
            let before = std::mem::replace(&mut catalog, latest.borrow_and_update().clone());
            due.extend(
                catalog.partitions_changed_since(&before).filter(is_here).map(|it| it.key()),
            );
            for old in before.partitions_changed_since(&catalog).filter(is_here) {
                if catalog.partition(old.key()).filter(is_here).is_none_or(|new| new.id != old.id) {
                    left_at.insert(old.id, catalog.revision().version);
                    has_strays = true;
                }
            }
            let offset = catalog.time.offset();
            if offset != before.time.offset() {
                self.running().iter().for_each(|replica| replica.store.set_time_offset(offset));
            }

            // The newest first, since those are the ones that take writes.
            let keys = std::iter::from_fn(|| due.pop_last()).take(HOSTED_IN_A_ROUND);
            let mut postings = Vec::new();
            let posting =
                |key| self.posting(&catalog, key).or_else(|| self.posting(at_start.as_ref()?, key));
            for posting in keys.filter_map(posting) {
                let id = posting.partition.id;
                match stopping.contains(&id) {
                    true => _ = awaiting_stop.insert(posting.partition.key()),
                    false => postings.push(posting),
                }
            }
            let hosted = futures::stream::iter(postings).map(|posting| self.clone().host(posting));
            let mut hosted =
                std::pin::pin!(hosted.buffer_unordered(STARTING_AT_ONCE).collect::<Vec<_>>());
            // Removals go on meanwhile, or tables that are made and purged in a loop would pile up.
            let failed = loop {
                tokio::select! {
                    biased;
                    Some(stop) = stops.next() => stopped.push(stop),
                    failed = &mut hosted => break failed,
                }
            };
            for (id, outcome) in stopped.drain(..) {
                stopping.remove(&id);
                due.append(&mut awaiting_stop);
                has_strays |= stopping.is_empty();
                if let Err(error) = outcome {
                    tracing::warn!("cannot remove the replica of partition {id}: {error}");
                    has_strays = true;
                }
            }
            awaiting_retry.extend(failed.into_iter().flatten());
            if !due.is_empty() {
                tokio::task::yield_now().await;
                continue;
            }
            at_start = None;

            let spares = &self.context.spares;
            has_strays |=
                !spares.is_empty() && spares.give_up_unwanted(&catalog, self.log.has_room().await);
            let mut must_retry = !awaiting_retry.is_empty() || !spares.is_empty();
            let saved = settled.borrow_and_update().clone();
            if let Some(saved) = saved.filter(|_| has_strays) {
                left_at.retain(|_, version| saved.version < *version);
                match self.strays(&catalog, &saved, &left_at) {
                    Ok((removable, are_others)) => {
                        has_strays = are_others;
                        let new = removable.into_iter().filter(|&id| stopping.insert(id));
                        stops.extend(new.map(|id| self.stop(id, Some(&removals))));
                    }
                    Err(error) => {
                        tracing::warn!("cannot list the replicas: {error}");
                        must_retry = true;
                    }
                }
            }
            if must_retry {
                retry_at.get_or_insert_with(|| Instant::now() + RETRY_AFTER);
            }
            tokio::select! {
                _ = latest.changed() => {}
                _ = settled.changed() => {}
                Some(stop) = stops.next() => stopped.push(stop),
                () = sleep_until(retry_at.unwrap_or_else(Instant::now)), if retry_at.is_some() => {
                    retry_at = None;
                    due.append(&mut awaiting_retry);
                }
            }
        }
    }

    /// The replicas that no longer belong here and may be removed, and whether there are others that must wait.
    ///
    /// A copy of the catalog that is old may not know that a replica has been moved here. And a restart begins
    /// with the saved one. If that had a removed replica here, or were still to hear of it, the replica would
    /// come back without its votes. `left_at` has those that left in a version which is not saved yet.
    fn strays(
        &self,
        latest: &Catalog,
        saved: &Catalog,
        left_at: &BTreeMap<PartitionId, u64>,
    ) -> Result<(BTreeSet<PartitionId>, bool)> {
        // A disk that has been written off is about to be set aside whole, and may have the only copies.
        if !latest.is_current(self.context.peers.me) {
            return Ok((BTreeSet::new(), true));
        }
        let (placed, kept) = (self.placed_here(latest), self.placed_here(saved));
        let mut strays = BTreeSet::from_iter(self.context.disk.stored_partitions()?);
        strays.extend(self.slots.borrow().keys());
        strays.retain(|id| !placed.contains(id) && !self.context.spares.has(*id));
        let all = strays.len();
        strays.retain(|id| !kept.contains(id) && !left_at.contains_key(id));
        let are_others = strays.len() < all;
        Ok((strays, are_others))
    }

    fn placement_in(&self, partition: &Partition) -> Option<Placement> {
        partition.placements().find(|it| it.member == self.context.peers.me).copied()
    }

    pub(super) fn posting(&self, catalog: &Catalog, key: PartitionKey) -> Option<Posting> {
        let partition = catalog.partition(key)?.clone();
        let table = catalog.tables[&partition.table].table.clone();
        Some(Posting { placement: self.placement_in(&partition)?, partition, table })
    }

    fn placed_here(&self, catalog: &Catalog) -> HashSet<PartitionId> {
        catalog.partitions().filter(|it| self.placement_in(it).is_some()).map(|it| it.id).collect()
    }

    /// Waits until every replica that the catalog places here has been started, or has failed to.
    pub(crate) async fn until_all_started(&self) {
        let mut placed = Vec::from_iter(self.placed_here(&self.catalog.copy.get()));
        let mut slots = self.slots.subscribe();
        let all_started = slots.wait_for(|slots| {
            placed.retain(|id| !slots.contains_key(id));
            placed.is_empty()
        });
        drop(all_started.await);
    }

    /// Starts a replica, or tells the one that is running what has changed. Returns its key if it failed to start.
    async fn host(self: Arc<Self>, posting: Posting) -> Option<PartitionKey> {
        let Partition { id, revision, .. } = *posting.partition;
        let (key, layout) = (posting.partition.key(), posting.placement.layout);
        let known = |slot: &Slot| (slot.replica.clone().ok(), slot.revision, slot.failures);
        let known = self.slots.borrow().get(&id).map(known);
        let failures = match known {
            Some((Some(_), known, _)) if known == revision => return None,
            Some((Some(replica), ..)) => {
                // Its new layout may name a tag that was added.
                replica.show_added_columns(&self.catalog.copy.get()).await;
                self.context.relayout.arrange(&replica, &posting.table, layout).await;
                self.slots.send_modify(|slots| {
                    slots.get_mut(&id).expect("only this task removes it").revise(posting)
                });
                return None;
            }
            Some((None, _, failures)) => failures,
            None => 0,
        };
        self.context.spares.take(id);
        let stop = CancellationToken::new();
        let replica = self.open(posting, failures >= PATIENT_OPENINGS, &stop).await;
        if let (Err(error), 0) = (&replica, failures) {
            tracing::error!("cannot start the replica of partition {id} yet: {error}");
        }
        let (has_failed, failures) = (replica.is_err(), failures + 1);
        let slot = Slot { replica, failures, layout, revision, stop };
        self.slots.send_modify(|slots| _ = slots.insert(id, slot));
        has_failed.then_some(key)
    }

    /// Unless it is the `last_try`, an error that says nothing about the store's files is only returned.
    async fn open(
        self: &Arc<Self>,
        posting: Posting,
        last_try: bool,
        stop: &CancellationToken,
    ) -> Result<Arc<Replica>> {
        let Posting { partition, table, placement } = posting;
        self.catalog.copy.save_up_to(&self.context.disk, partition.id).await?;
        let dir = self.context.disk.replicas().join(partition.id.to_string());
        let layout = table.layouts[placement.layout].clone();
        let owner =
            trefoil_store::Owner { cluster: self.context.peers.cluster.0, partition: partition.id };
        let sizes = trefoil_store::Options {
            owner,
            window: Some(partition.time),
            ..self.context.sizes.clone()
        };
        // There may be thousands of sealed ones, and a restart must not read all their files.
        use trefoil_store::Replica as Store;
        let open = if partition.seal().is_some() { Store::open_on_trust } else { Store::open };
        let definition = table.clone();
        let open = move || {
            let finding = Finding::load(&dir, last_try)?;
            let open = || open(&dir, table.clone(), layout.clone(), sizes.clone());
            let is_damage = |error: &Error| error.kind == ErrorKind::Corrupt;
            // A read that fails once is no reason for a repair.
            match open().or_else(|error| if is_damage(&error) { open() } else { Err(error) }) {
                Ok(store) => Ok((store, finding, None)),
                // A store that cannot be opened is no reason for its member not to vote.
                // If its manifest is sound, its rows may yet be salvaged.
                Err(failure) if is_damage(&failure) || last_try => {
                    Store::open_damaged(&dir, table.clone(), layout.clone(), sizes.clone())
                        .or_else(|_| Store::wrecked(&dir, table, layout, sizes))
                        .map(|store| (store, finding, Some(failure)))
                }
                Err(error) => Err(error),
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
            activity: Default::default(),
            apply_lag: Default::default(),
            is_resting: Default::default(),
            flushes: watch::Sender::default(),
            marked: Default::default(),
            applying: Default::default(),
            unfinished: Default::default(),
            read_ahead: ReadAhead::new(self.context.read_ahead.clone()).into(),
            charge: self.context.memtables.account.open().into(),
            awaits_flush: Default::default(),
            overdue: Default::default(),
            lacks_room: Default::default(),
            peer_backpressure: Default::default(),
            backlogs: Default::default(),
            meter: Meter::start(Task::Sorting, 0, 0).into(),
            copy_rank: Default::default(),
            finding: Default::default(),
            saving_finding: Default::default(),
            quarantined: Default::default(),
            poisoned: Default::default(),
            suspicion: Default::default(),
            is_disputed: Default::default(),
        });
        replica.remove_installed().await;
        replica.meter_sorting();
        self.context.relayout.resume(&replica, &definition);
        replica.take_stock(finding, failure);
        self.context.eviction.register(&replica);

        let (local, running, stop) = (self.clone(), replica.clone(), stop.clone());
        self.supervisor.spawn("a replica", async move {
            let store = local.context.applying.run(local.clone().keep_storing(running.clone()));
            let leading = running.keep_leading(requests, &local.catalog, &local.context.peers);
            let auditing = running.keep_clearing_suspicion(&local.context);
            let all =
                async { tokio::join!(store, leading, auditing, running.keep_dropping_marks()) };
            let key = running.partition.lock().key();
            tokio::select! {
                biased;
                _ = stop.run_until_cancelled(all) => Ok(()),
                fatal = running.keep_starting_over() => fatal,
                Err(stale) = Box::pin(local.inquiry.release_partition(&running.group, key)) => Err(stale),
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
                failing_on_panic(replica.keep_applying(&self.context)),
                failing_on_panic(replica.keep_flushing(&self.context)),
                failing_on_panic(replica.keep_settling(&self.context)),
                failing_on_panic(replica.keep_merging(&self.context)),
            );
            let Err(error) = outcome else { return };
            replica.fail(&error);
            if error.kind == ErrorKind::UnknownFormat {
                self.supervisor.fail(error);
            }
        };
        tokio::join!(store, replica.keep_readmitting());
    }

    /// Takes a replica out of its slot at once. The rest is to wait until it has stopped and then, given the
    /// turns for `removals`, to remove it. The directory goes last, so that a removal which is cut short is
    /// taken up again.
    fn stop<'a>(
        &'a self,
        id: PartitionId,
        removals: Option<&'a Semaphore>,
    ) -> impl Future<Output = (PartitionId, Result<()>)> + use<'a> {
        let mut slot = None;
        self.slots.send_modify(|slots| slot = slots.remove(&id));
        slot.iter().for_each(|slot| slot.stop.cancel());
        self.context.eviction.unregister(id);
        async move {
            let mut spare = self.context.spares.pending.lock().remove(&id);
            if let Some(Slot { replica: Ok(replica), layout, .. }) = slot {
                if let Some(removals) = removals {
                    let _turn = removals.acquire().await;
                    spare = self.spare_of(replica.clone(), layout).await;
                }
                replica.wind_up().await;
            }
            let Some(removals) = removals else { return (id, Ok(())) };
            let dir = self.context.disk.replicas().join(id.to_string());
            let removal = async {
                let turn = removals.acquire().await;
                if self.has_forked(id).await? {
                    drop(turn);
                    self.keep_until_taken(id).await;
                }
                #[cfg(all(test, target_os = "linux"))]
                crate::simulation::note_removal(id, &self.catalog.copy.get());
                self.log.remove(id).await?;
                match spare {
                    Some(spare) => self.context.spares.keep(id, spare),
                    None => blocking(move || remove_dir_if_present(&dir)).await?,
                }
                Ok(())
            };
            let outcome = removal.await;
            if outcome.is_err() {
                self.context.spares.pending.lock().extend(spare.map(|spare| (id, spare)));
                sleep(RETRY_AFTER).await;
            }
            (id, outcome)
        }
    }
}
