//! One simulated machine: its disk and its clock, and the node that runs on it.
//!
//! A node's process is a runtime of its own, which moves only when the world steps it. So a pause is
//! not being stepped, and a crash is dropping the runtime with every task in it.

use std::cell::Cell;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::runtime::{Handle, Runtime};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use trefoil_catalog::ClusterId;
use trefoil_catalog::{Addresses, Applicant, Catalog, disk_id_is_spent};
use trefoil_log::{Log, SET_ASIDE, SimulatedDisk, SteppedLog};
use trefoil_model::{MemberId, NodeId, PartitionId, Result};

use super::checker::Checker;
use super::network::Socket;
use super::weather::{any, ms, up_to};
use super::world::{new_runtime, run_what_is_ready, world};
use super::{ambient, failing_calls, recoveries};
use crate::catalog::client::Past;
use crate::catalog::copy::CatalogCopy;
use crate::cluster::ClusterHandle;
use crate::context::NodeContext;
use crate::disk::{Disk, entries_named};
use crate::membership::admit::{Join, Wanted};
use crate::membership::identity::{self, Identity};
use crate::membership::join;
use crate::net::call::{self, Call, Handlers, NoReply};
use crate::net::peers::Peers;
use crate::runtime::supervisor::Supervisor;
use crate::runtime::threads::Threads;
use crate::{Config, start_services};

const CLUSTER: ClusterId = ClusterId(0);

thread_local! {
    /// The machine that is being stepped.
    static HERE: Cell<Option<&'static Machine>> = const { Cell::new(None) };
}

/// The machine that the caller runs on, if it is a simulated one.
pub(crate) fn here() -> Option<&'static Machine> {
    HERE.get()
}

pub(crate) struct Machine {
    pub id: NodeId,
    /// The number in its address, which is its own until it moves.
    pub(super) address: AtomicU32,
    pub(super) dir: PathBuf,
    pub(super) log_disk: Mutex<Arc<SimulatedDisk>>,
    process: Mutex<Option<Runtime>>,
    node: Mutex<Option<Arc<RunningNode>>>,
    pub(super) condition: Mutex<Condition>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Condition {
    pub skew_millis: i64,
    pub paused_until: Option<Instant>,
    /// Its log gets no ticks, so a leader does not notice that it has lost its followers.
    pub timeless_until: Option<Instant>,
    /// Its log gets a tick at every step, so its followers soon give up on their leaders.
    pub hasty_until: Option<Instant>,
    /// No fsync of its log ends.
    pub stalled_until: Option<Instant>,
    /// Its jobs are slow, so its replicas trail their logs.
    pub sluggish_until: Option<Instant>,
    /// Its disk has been put back, perhaps after all on it was replaced. It then starts afresh.
    pub may_be_written_off: bool,
    /// The error that its calls on files may get, and how likely that is.
    pub failing_calls: Option<(i32, f64)>,
    /// Its disk has gone back in time. It starts afresh once a peer has given that away.
    pub has_gone_back: bool,
    is_syncing: bool,
}

fn lasts(until: Option<Instant>) -> bool {
    until.is_some_and(|until| Instant::now() < until)
}

/// All of a node that lies below SQL.
pub(super) struct RunningNode {
    pub me: MemberId,
    pub cluster: ClusterHandle,
    pub handlers: Arc<Handlers>,
    pub log: Arc<Log>,
    runtime: Handle,
}

impl RunningNode {
    /// Its member and its epoch, which a caller must both get right.
    pub fn name(&self) -> (MemberId, u64) {
        (self.me, self.cluster.leaders.peers.epoch())
    }

    /// Does something in the node's process, unless that ends first. Dropping this cancels it.
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Option<T> {
        AbortOnDropHandle::new(self.runtime.spawn(work)).await.ok()
    }
}

impl Machine {
    pub(super) fn new(id: NodeId, dir: PathBuf) -> Self {
        let (log_disk, process, node, condition) = Default::default();
        Self { id, address: id.0.into(), dir, log_disk, process, node, condition }
    }

    /// Carries a call that the node makes.
    pub async fn call(
        &self,
        address: &str,
        to: (MemberId, u64),
        name: &str,
        call: Bytes,
    ) -> Result<Bytes, NoReply> {
        world().call((self.id, world().machine_at(address)?), Some(to), name, call).await
    }

    /// Carries a call to whichever node is at an address.
    pub async fn call_at(&self, address: &str, name: &str, call: Bytes) -> Result<Bytes, NoReply> {
        world().call((self.id, world().machine_at(address)?), None, name, call).await
    }

    pub(super) fn address(&self) -> String {
        format!("machine-{}", self.address.load(Relaxed))
    }

    /// Does a job that the node would give to another thread: all at once, after a while.
    pub async fn work<T>(&self, job: impl FnOnce() -> T) -> T {
        let is_sluggish = lasts(self.condition.lock().sluggish_until);
        sleep(up_to(if is_sluggish { ms(800) } else { world().weather().job })).await;
        job()
    }

    pub(super) fn node(&self) -> Option<Arc<RunningNode>> {
        self.node.lock().clone()
    }

    pub(super) fn step(&'static self) {
        let condition = *self.condition.lock();
        if let Some(runtime) =
            self.process.lock().as_ref().filter(|_| !lasts(condition.paused_until))
        {
            let _span = tracing::error_span!("node", id = %self.id).entered();
            HERE.set(Some(self));
            ambient::skew(condition.skew_millis);
            failing_calls::set(condition.failing_calls.filter(|_| self.node().is_some()));
            run_what_is_ready(runtime);
            failing_calls::set(None);
            ambient::skew(0);
            HERE.set(None);
        }
    }

    /// Starts the node's process, unless it runs.
    pub(super) fn start(&'static self, may_found: bool) {
        self.process.lock().get_or_insert_with(|| {
            let runtime = new_runtime();
            runtime.spawn(async move {
                let supervisor = Supervisor::default();
                let error = match self.boot(may_found, &supervisor).await {
                    Ok(()) => supervisor.failed().await,
                    Err(error) => error,
                };
                let was_put_back = std::mem::take(&mut self.condition.lock().may_be_written_off);
                let is_found_out = error.message.contains("has gone back in time")
                    && std::mem::take(&mut self.condition.lock().has_gone_back);
                if is_found_out || was_put_back && error.message.contains("written this disk off") {
                    world().checker.count_if(is_found_out, "old disks found out");
                    return drop(world().spawn(async move {
                        self.crash(&world().checker);
                        self.wipe();
                        self.start(false);
                    }));
                }
                assert!(recoveries::start_over(self, &error), "node {} died: {error}", self.id);
            });
            runtime
        });
    }

    /// Ends the process. What its log has not synced is lost, and so is what its stores have not flushed.
    pub(super) fn crash(&self, checker: &Checker) {
        self.node.lock().take();
        if let Some(runtime) = self.process.lock().take() {
            runtime.shutdown_background();
        }
        checker.count_if(
            std::mem::take(&mut self.condition.lock().is_syncing),
            "unsynced writes lost",
        );
        // The dead process's memory is never freed, so it would hold the lock for ever.
        let _ = std::fs::remove_file(self.dir.join("lock"));
    }

    /// Panics unless another machine has the entries of a partition that are committed here, or this one has set that aside.
    pub(super) fn check_holds_no_last_copy(&self, id: PartitionId) {
        let ends = |machine: &Self| machine.log_disk.lock().ends_of(id);
        let (committed, _) = ends(self);
        let term = |machine: &Self| machine.log_disk.lock().term_at(id, committed);
        let agrees = |it: &Self| term(it).zip(term(self)).is_none_or(|(theirs, own)| theirs == own);
        let mut others = world().machines.iter().filter(|it| it.id != self.id);
        let is_elsewhere = others.any(|it| ends(it).1 >= committed && agrees(it));
        let kept = || entries_named(&self.dir.join(SET_ASIDE), &format!("{id}-"));
        assert!(
            is_elsewhere || !kept().is_empty(),
            "node {} deletes the last copy of entry {committed} of partition {id}",
            self.id
        );
    }

    /// Loses the mark of a machine that has crashed.
    pub(super) fn reboot(&self) {
        self.log_disk.lock().reboot();
    }

    /// Empties the disk of a machine that has crashed.
    pub(super) fn wipe(&self) {
        *self.log_disk.lock() = Arc::default();
        std::fs::remove_dir_all(&self.dir).expect("the machine has run");
    }

    /// Leaves a machine that has crashed with an empty disk, and returns the log of the one that it had.
    pub(super) fn take_disk_out(&self) -> Arc<SimulatedDisk> {
        std::fs::rename(&self.dir, self.dir.with_extension("real")).expect("the machine has run");
        std::mem::take(&mut *self.log_disk.lock())
    }

    pub(super) fn put_disk_back(&self, log: Arc<SimulatedDisk>) {
        crate::disk::remove_dir_if_present(&self.dir).expect("it can be removed");
        std::fs::rename(self.dir.with_extension("real"), &self.dir).expect("it was taken out");
        *self.log_disk.lock() = log;
        self.condition.lock().may_be_written_off = true;
    }

    async fn boot(&'static self, may_found: bool, supervisor: &Supervisor) -> Result<()> {
        let setup = world().setup;
        let config = Config {
            id: Some(self.id),
            advertise: Addresses { peer: self.address(), ..Addresses::default() },
            join: world().machines.iter().map(Self::address).collect(),
            block_rows: Some(64),
            buffer_bytes: Some(setup.buffer_bytes),
            seal_after: Some(setup.seal_after),
            grace: Some(setup.grace),
            zone: super::zones::zone_of(self.id).map(Into::into),
            stamp_group: super::proxies::group(),
            ..Config::default()
        };
        let disk = Arc::new(Disk::open(&self.dir)?);
        let applicant = join::applicant(&config, identity::disk_id(&disk)?);
        let me = match Identity::load(&disk)? {
            Some(identity) => identity.member,
            None => {
                let founder = (MemberId { node: self.id, incarnation: 0 }, Catalog::default());
                let (member, catalog) = if may_found {
                    founder
                } else {
                    self.join(&applicant)
                        .await
                        .map_err(|it| crate::membership::rejoin::retire_if_at_fault(&disk, it))?
                };
                Identity::of(member).save(&disk, &catalog)?.member
            }
        };

        let options = trefoil_log::Options {
            tail_entries: setup.tail_entries,
            holds_sole_voters: true,
            lapses: Some(Default::default()),
            ..Default::default()
        };
        let (log_disk, socket) = (self.log_disk.lock().clone(), Arc::new(Socket(self.id)));
        let (log, driver) = SteppedLog::open(log_disk, me, options, socket, rand::random());
        supervisor.spawn("the log", self.drive(driver));

        let (log, copy, runtime) = (Arc::new(log), CatalogCopy::load(&disk)?, Handle::current());
        let peers = Peers::new(Identity::of(me), None, copy.watch(), runtime.clone());
        let node_context = NodeContext { disk, copy, peers, log: log.clone() };
        let applicant = join::as_founder_if_first(applicant, &config, &node_context.copy.get());
        let threads = Threads::only(&runtime);
        let (cluster, handlers) =
            start_services(&config, &applicant, node_context, &threads, 1, supervisor).await?;
        let catalog = cluster.catalog.clone();
        tokio::spawn(async move { catalog.keep_announcing(&applicant).await });
        *self.node.lock() = Some(Arc::new(RunningNode { me, cluster, handlers, log, runtime }));
        Ok(())
    }

    async fn join(&self, applicant: &Applicant) -> Result<(MemberId, Catalog)> {
        let seeds: Vec<NodeId> = world().machines.iter().map(|machine| machine.id).collect();
        loop {
            let (past, wanted) = (Past::Nothing, Wanted::Named(CLUSTER));
            let join = call::encode(&Join { applicant: applicant.clone(), past, wanted });
            let reply = world().call((self.id, any(&seeds)), None, Join::NAME, join);
            let reply = timeout(Join::TIMEOUT, reply).await.ok().and_then(Result::ok);
            match reply.and_then(|reply| call::decode::<Join>(&reply).ok()) {
                Some(Ok((_, catalog))) => {
                    let member = catalog.node_with_disk(applicant.disk).expect("it joined").member;
                    return Ok((member, catalog));
                }
                Some(Err(error)) if error == disk_id_is_spent() => return Err(error),
                _ => {}
            }
            sleep(ms(20)).await;
        }
    }

    /// Does what the log's threads do.
    async fn drive(&self, mut log: SteppedLog) -> Result<()> {
        let (mut next_tick, mut synced_at) = (Instant::now(), None);
        loop {
            let (now, condition) = (Instant::now(), *self.condition.lock());
            let is_due = now >= next_tick || lasts(condition.hasty_until);
            if is_due && !lasts(condition.timeless_until) {
                next_tick = now + log.tick_every;
                log.tick();
            }
            log.run_round()?;
            if log.is_syncing() {
                synced_at.get_or_insert_with(|| now + up_to(world().weather().fsync));
            }
            if synced_at.take_if(|at| now >= *at && !lasts(condition.stalled_until)).is_some() {
                log.sync();
            }
            self.condition.lock().is_syncing = log.is_syncing();
            // Until the next step.
            sleep(Duration::from_micros(1)).await;
        }
    }
}
