//! One node: writes, stamps, fences, catching up and calls between peers.
//!
//! This crate ties the catalog, the log and the store together, and knows nothing of SQL or
//! of clients' protocols. [`Node::start`] only builds the parts and introduces them to each other.
//!
//! A write goes from `coordinator::write` to `replica::lead` on its partition's leader, through the log, to
//! `replica::apply` on each replica. A query gets its stamp from `catalog::client`, and with it each
//! partition's threshold, and its rows from `replica`.

mod admitted;
mod backup;
mod backup_place;
mod bad_sector;
mod catalog;
mod cluster;
mod config;
mod context;
mod coordinator;
mod disk;
mod findings;
mod inventory;
mod locks;
mod membership;
mod net;
mod notices;
mod public_folder;
mod queries;
mod rebalancer;
mod recovery;
mod replica;
mod report;
mod room;
mod runtime;
#[cfg(all(test, target_os = "linux"))]
mod simulation;
mod upgrade;

use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tokio::runtime::Handle;
pub use trefoil_catalog::Addresses;
use trefoil_catalog::{Applicant, Change};
use trefoil_cluster::{Cluster, EngineOptions, QueryService};
use trefoil_log::Log;
pub use trefoil_log::is_panic_foreseen;
use trefoil_model::{Error, PartitionId, Result};
use trefoil_resources::Share;

pub use crate::backup_place::check_place;
use crate::catalog::client::CatalogClient;
use crate::catalog::copy::CatalogCopy;
pub use crate::catalog::copy::saved_catalog;
use crate::catalog::oracle::Oracle;
use crate::catalog::voter::Voter;
use crate::cluster::ClusterHandle;
pub use crate::config::Config;
use crate::config::DEFAULT_GRACE;
use crate::context::NodeContext;
use crate::coordinator::delete;
use crate::coordinator::stale_snapshots::StaleSnapshots;
use crate::coordinator::write::Writer;
use crate::disk::Disk;
use crate::membership::discovery::Discovery;
pub use crate::membership::found::{has_cluster, init};
pub use crate::membership::identity::cluster_of;
use crate::membership::identity::{self, Identity};
pub use crate::membership::rejoin::{finish_retiring, trust_disk};
use crate::membership::sole_voter::Inquiry;
use crate::membership::suspension::Suspension;
use crate::membership::{admit, copied, former, found, join, reinstate, rejoin, suspension};
use crate::net::call::Handlers;
use crate::net::leaders::Leaders;
use crate::net::listener::PeerListener;
use crate::net::packets::Outbox;
use crate::net::peers::Peers;
use crate::notices::Notices;
use crate::rebalancer::Rebalancer;
pub use crate::recovery::{NEW_ID, RecoveryPermit};
use crate::recovery::{Parts, Recovery};
use crate::replica::local::{LocalReplicas, ReplicaContext};
pub use crate::replica::logged::{Excerpt, Logged};
use crate::replica::overdue::{keep_demoting_and_promoting, make_way};
use crate::replica::scrub::keep_scrubbing;
use crate::replica::seal::{keep_fetching_stragglers, keep_sealing};
use crate::runtime::supervisor::Supervisor;
use crate::runtime::threads::Threads;

/// Long enough for a healthy peer's answer, and short against a panel's 100 ms.
const ESTIMATE_GRACE: Duration = Duration::from_millis(30);
/// A healthy replica often waits for the fsync of a write that the query must see.
const DEFAULT_TOLERATED_WAIT: Duration = Duration::from_millis(20);
const DEFAULT_COPY_RATE: u64 = 128 << 20;
const DEFAULT_SCRUB_INTERVAL: Duration = Duration::from_secs(3600);
const DEFAULT_SEAL_AFTER: Duration = Duration::from_secs(300);
const HANDOVER_PATIENCE: Duration = Duration::from_secs(2);
/// After a recovery clients wait this long at most, since they must be able to ask what is missing.
const EPOCH_PATIENCE: Duration = Duration::from_secs(5);

/// The log gives up on its peers well before this, so only a disk that hangs takes so long.
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(4);

/// Builds the query engine of a node. It is called inside the runtime of the query threads.
pub type NewEngine<'a> =
    Box<dyn FnOnce(Arc<dyn Cluster>, EngineOptions) -> Result<Arc<dyn QueryService>> + 'a>;

/// A running node. It has no data to save when it stops: its process can just end.
///
/// If starting or running fails with `StaleDisk` or `Restart`, the process should start over, and after
/// `DiskFull` it should do so a little later.
pub struct Node {
    cluster: Arc<ClusterHandle>,
    has_entered_epoch: bool,
    log: Arc<Log>,
    disk: Arc<Disk>,
    peer_listener: Arc<PeerListener>,
    supervisor: Supervisor,
    threads: Threads,
}

impl Node {
    /// Opens the data directory, joins the cluster if need be, and starts serving peers.
    ///
    /// Blocks, so it must be called outside any runtime. A node that has joined before does not
    /// wait for any other.
    pub fn start(config: Config, peers: TcpListener, engine: NewEngine<'_>) -> Result<Self> {
        let all_cores = || std::thread::available_parallelism().map_or(1, usize::from);
        let cores = config.threads.unwrap_or_else(all_cores).max(1);
        let threads = Threads::start(cores)?;
        let supervisor = Supervisor::default();
        threads.control.block_on(upgrade::older_peers::check(&config, &peers))?;
        let disk = Arc::new(Disk::open(&config.data_dir)?);
        let was_suspended = suspension::is_suspended(&disk).unwrap_or(false);
        let assembly =
            assemble(config.clone(), peers, disk.clone(), &threads, cores, &supervisor, engine);
        match threads.control.block_on(assembly) {
            Ok((cluster, log, peer_listener)) => {
                let has_entered_epoch = was_suspended && !cluster.catalog.is_suspended();
                Ok(Self {
                    cluster,
                    has_entered_epoch,
                    log,
                    disk,
                    peer_listener,
                    supervisor,
                    threads,
                })
            }
            Err(error) => {
                drop(threads);
                Err(rejoin::retire_if_at_fault(&disk, bad_sector::look_into(&config, &disk, error)))
            }
        }
    }

    /// Resolves when clients may be served, which is at once unless the node has just entered a new epoch.
    ///
    /// The catalog then goes on before the partitions have reported their nodes' reboots. Each new one ends
    /// the snapshots that have been given out until then.
    pub async fn until_settled(&self) {
        if self.has_entered_epoch {
            let ClusterHandle { catalog, reporter, local, .. } = &*self.cluster;
            let settled = copied::until_out_of_doubt(catalog, &reporter.voter, local);
            let _ = tokio::time::timeout(EPOCH_PATIENCE, settled).await;
        }
    }

    /// The runtime on which to serve clients.
    pub fn query_runtime(&self) -> &Handle {
        &self.threads.queries
    }

    /// The runtime on which to take in rows, where a listener can tell them from queries in time.
    pub fn intake_runtime(&self) -> &Handle {
        &self.threads.intake
    }

    /// Resolves if the node cannot go on.
    pub async fn failed(&self) -> Error {
        let error = rejoin::retire_if_at_fault(&self.disk, self.supervisor.failed().await);
        if let Err(error) = rejoin::add_seeds(&self.disk, self.peer_listener.callers()) {
            tracing::warn!("cannot note who has called this node: {error}");
        }
        error
    }

    /// Hands every lead to another node, if they will take them, so that stopping stalls nobody. Then
    /// leaves a receipt with its peers, by which it can prove its disk current after a reboot.
    pub async fn step_down(&self) {
        step_down(&self.log, &*self.cluster).await;
    }
}

async fn step_down(log: &Log, cluster: &dyn Cluster) {
    let _ = tokio::time::timeout(HANDOVER_PATIENCE, log.abdicate()).await;
    let voters = cluster.catalog().voters.clone();
    let _ = tokio::time::timeout(RECEIPT_TIMEOUT, log.leave_receipt(voters)).await;
}

async fn assemble(
    config: Config,
    listener: TcpListener,
    disk: Arc<Disk>,
    threads: &Threads,
    cores: usize,
    supervisor: &Supervisor,
    new_engine: NewEngine<'_>,
) -> Result<(Arc<ClusterHandle>, Arc<Log>, Arc<PeerListener>)> {
    let recalled = upgrade::recall(&disk);
    identity::check_is_named(&config, &disk)?;
    let was_drained = rejoin::is_retired_while_drained(&disk);
    let is_renewed = rejoin::rejoin_if_retired(&config, &disk).await?;
    // That file may be why the disk was retired, and a new member has prepared for nothing.
    if !is_renewed {
        recalled?;
    }
    // A disk that already has an id may be known to the cluster, however little else is on it.
    let new_disk = is_renewed || (!identity::has_disk_id(&disk)? && !disk.has_log()?);
    let applicant = join::applicant(&config, identity::disk_id(&disk)?);
    let known = Identity::load(&disk)?;
    let order = if known.is_none() { disk.load(found::FILE)? } else { None };
    let peer_listener = PeerListener::open(
        listener,
        config.tls.clone(),
        applicant.disk,
        known.map(|identity| identity.cluster),
        order.is_some(),
    )?;
    let identity = match known {
        Some(identity) => identity,
        None => join::enter(&config, &disk, &peer_listener, &applicant, order).await?,
    };
    disk.forget(found::FILE)?;
    peer_listener.belong_to(identity.cluster);
    let me = identity.member;

    let copy = CatalogCopy::load(&disk)?;
    let applicant = join::as_founder_if_first(applicant, &config, &copy.get());
    let peers = Peers::new(identity, config.tls.clone(), copy.watch(), threads.queries.clone());
    if suspension::is_cloning(&disk) {
        peers.part_from_original();
    }
    let mark = rejoin::mark(&config, &disk, applicant.disk)?;
    let mut log_options = trefoil_log::Options {
        mark,
        new_disk,
        may_be_a_copy: copied::may_be_a_copy(&disk),
        holds_sole_voters: true,
        lapses: Some(Default::default()),
        ..Default::default()
    };
    log_options.fit_memory(Share::Log.bytes() as usize);
    if let Some((size, _)) = disk::size_and_available(disk.root()) {
        log_options.kept_bytes = log_options.kept_bytes.min(size / 16);
    }
    if let Some(bytes) = config.log_tail_bytes {
        log_options.tail_bytes = bytes as usize;
        log_options.kept_bytes = log_options.kept_bytes.max(bytes.saturating_mul(8));
    }
    if let Some(bytes) = config.log_limit_bytes {
        log_options.unreleased_bytes = bytes as usize;
    }
    if let Some(bytes) = config.wal_bytes {
        log_options.wal_bytes = bytes as usize;
    }
    let log = Log::open(&disk.log(), me, log_options, Outbox::new(peers.clone()))?;
    supervisor.spawn("the log", log.failed().map(Err));
    peers.drive_writes_on(log.runtime().expect("it is not stepped"), &threads.intake);
    let log = Arc::new(log);

    let node_context =
        NodeContext { disk: disk.clone(), copy, peers: peers.clone(), log: log.clone() };
    let (cluster, handlers) =
        start_services(&config, &applicant, node_context, threads, cores, supervisor).await?;
    let notices = cluster.reporter.notices.clone();
    if let Err(error) = identity::label(&disk, peers.cluster_id()) {
        tracing::warn!("cannot label the disk with its cluster's id: {error}");
    }
    let name = (identity, peers.cluster_id());
    let watching =
        bad_sector::keep_watching(config.clone(), disk.clone(), name, log.clone(), notices);
    supervisor.spawn("the disk", watching);
    let (catalog, late_engine) = (cluster.catalog.clone(), cluster.engine.clone());
    let (voter, local) = (cluster.reporter.voter.clone(), cluster.local.clone());
    supervisor.spawn("the disk", copied::accept(disk.clone(), catalog.clone(), voter, local));
    let options = EngineOptions {
        memory_bytes: config.query_memory_bytes.unwrap_or(Share::Queries.bytes() as usize),
        threads: cores,
        spill_dir: disk.scratch(),
        estimate_grace: ESTIMATE_GRACE,
        tolerated_wait: config.tolerated_wait.unwrap_or(DEFAULT_TOLERATED_WAIT),
        slow_query: config.slow_query,
    };
    let cluster = Arc::new(cluster);
    let engine = {
        let _on_query_threads = threads.queries.enter();
        new_engine(cluster.clone(), options)?
    };
    late_engine.get_or_init(|| Arc::downgrade(&engine));
    peer_listener.serve(peers, log.clone(), handlers, engine.clone(), threads.queries.clone());

    if known.is_none() {
        catalog.announce(&applicant).await;
        upgrade::adopt(disk, catalog.copy.get().format).await?;
    }
    let drain = Change::Drain { node: me.node, draining: true };
    if was_drained && let Err(error) = catalog.change(drain).await {
        tracing::warn!("this node was drained, and no longer is: {error}");
    }
    tokio::spawn(async move { catalog.keep_announcing(&applicant).await });
    Ok((cluster, log, peer_listener))
}

/// Starts all that lies below SQL, and returns it with the calls that it serves.
async fn start_services(
    config: &Config,
    applicant: &Applicant,
    node_context: NodeContext,
    threads: &Threads,
    cores: usize,
    supervisor: &Supervisor,
) -> Result<(ClusterHandle, Arc<Handlers>)> {
    let suspension = recovery::prepare(&node_context).await?;
    let saved = node_context.copy.get();
    let NodeContext { disk, copy, peers, log } = node_context;
    tracing::info!("this is node {} of cluster {}", peers.me.node, peers.cluster_id());
    if suspension.is_none() {
        // Before any replica starts, since none may go on until these have checked the disk.
        log.revoke_receipts(copy.get().voters.clone());
    }
    let (me, leaders) = (peers.me, Leaders::new(peers.clone()));
    let mut handlers = Handlers::default();
    let voter = Voter::new(disk.clone(), copy.clone(), peers.clone(), &mut handlers)?;
    let oracle = Oracle::serve(voter.clone(), &mut handlers);
    locks::serve(voter.clone(), &mut handlers);
    let refusal = suspension.map(Suspension::refusal);
    let group = config.stamp_group.unwrap_or(trefoil_catalog::STAMP_GROUP);
    let catalog = CatalogClient::start(
        (copy.clone(), voter.group.clone()),
        leaders.clone(),
        refusal,
        group,
        &mut handlers,
        supervisor,
    );
    let notices = Arc::<Notices>::default();
    let is_cloning = suspension.is_some_and(Suspension::is_cloning);
    let discovery = Discovery::serve(
        config,
        peers.clone(),
        catalog.clone(),
        voter.clone(),
        is_cloning,
        &mut handlers,
    );
    let inquiry =
        Inquiry::serve(config, discovery.clone(), (log.clone(), catalog.clone()), &mut handlers);
    tokio::spawn(inquiry.clone().note_unlisted_peers());
    admit::serve(catalog.clone(), inquiry.clone(), is_cloning, &mut handlers);
    let copy_rate = config.copy_rate.unwrap_or(DEFAULT_COPY_RATE);
    let context =
        ReplicaContext::new(peers.clone(), disk.clone(), log.clone(), threads, cores, copy_rate)
            .sized(config);
    let local = LocalReplicas::start(
        saved,
        context,
        log.clone(),
        catalog.clone(),
        inquiry.clone(),
        &mut handlers,
        supervisor,
    );
    replica::audit::serve(&local, &mut handlers);
    replica::delete::serve(&local, &leaders, &mut handlers);
    replica::questions::serve(&local, &leaders, &mut handlers);
    replica::branches::serve(&local, &leaders, &mut handlers);
    replica::backup::serve((&local, &leaders), &threads.backups, &mut handlers, supervisor);
    let (seat, replicas) = (voter.clone(), local.clone());
    let member_of = move |group| match group {
        PartitionId::CATALOG => seat.group(),
        partition => replicas.group(partition),
    };
    net::leaders::serve(peers.clone(), member_of, &mut handlers);
    let engine = queries::serve(&mut handlers);
    let reporter = report::serve(
        peers.clone(),
        log.clone(),
        voter.clone(),
        (local.clone(), notices),
        engine.clone(),
        &mut handlers,
    );
    let parts = Parts {
        disk: disk.clone(),
        log: log.clone(),
        client: catalog.clone(),
        voter: voter.clone(),
        local: local.clone(),
        discovery,
        applicant: applicant.clone(),
    };
    let recovery = Recovery::serve(parts, suspension, &mut handlers);
    let turnstile = coordinator::turnstile::serve(&mut handlers);
    let undated = coordinator::undated::serve(&mut handlers);
    let in_flight = coordinator::write::InFlightWrites::serve(&mut handlers);
    upgrade::serve(&disk, &mut handlers);
    supervisor.spawn("the format", upgrade::follow(copy.watch(), disk.clone()));
    rejoin::serve(&log, &mut handlers);
    bad_sector::serve(catalog.clone(), peers.clone(), &mut handlers);
    reinstate::serve(copy.clone(), log.clone(), &peers, &mut handlers);
    supervisor.spawn("measuring the disk", inventory::serve(local.clone(), config, &mut handlers));
    supervisor
        .spawn("timing links", net::slow_links::serve(peers.clone(), log.clone(), &mut handlers));
    supervisor.spawn("checking links", net::echo::serve(peers.clone(), log.clone(), &mut handlers));
    supervisor.spawn(
        "checking links",
        net::cuts::keep_reporting(
            peers.clone(),
            copy.watch(),
            reporter.notices.clone(),
            make_way(local.clone(), voter.clone()),
        ),
    );
    let handlers = peers.serve(handlers);

    let grace = config.grace.unwrap_or(DEFAULT_GRACE);
    let rebalancer = Rebalancer {
        voter: voter.clone(),
        catalog: catalog.clone(),
        leaders: leaders.clone(),
        grace,
        findings: reporter.findings.clone(),
    };
    supervisor.spawn("the steward", rebalancer.run());
    supervisor
        .spawn("overdue voters", keep_demoting_and_promoting(local.clone(), voter.clone(), grace));
    let scrub_interval = config.scrub_interval.unwrap_or(DEFAULT_SCRUB_INTERVAL);
    supervisor.spawn("the scrub", keep_scrubbing(local.clone(), leaders.clone(), scrub_interval));
    let seal_after = config.seal_after.unwrap_or(DEFAULT_SEAL_AFTER);
    supervisor.spawn("fetching stragglers", keep_fetching_stragglers(local.clone()));
    supervisor.spawn("sealing", keep_sealing(local.clone(), catalog.clone(), seal_after));
    supervisor
        .spawn("keeping room", room::keep_room(catalog.clone(), disk.clone(), me, config.clone()));
    supervisor.spawn("lapses", voter.lapses.clone().keep_releasing(log.lapses(), catalog.clone()));
    supervisor.spawn("telling of forks", voter.clone().keep_telling_of_forks());
    supervisor.spawn(
        "the catalog's voter",
        voter.clone().keep_seat(log.clone(), oracle, inquiry.clone()),
    );
    supervisor.spawn("saving the catalog", settle_in(catalog.clone(), log.clone(), disk.clone()));
    supervisor.spawn("recovery", recovery.clone().run());
    // An operator may restore a disk that the catalog on it has written off.
    if suspension.is_none() {
        supervisor
            .spawn("the disk", rejoin::watch_successions(copy.clone(), peers.clone(), log.clone()));
        supervisor.spawn(
            "the disk",
            reinstate::keep_place(catalog.clone(), peers.clone(), applicant.clone()),
        );
        supervisor.spawn("the disk", inquiry.check_while_listed_elsewhere());
        supervisor.spawn("the disk", rejoin::keep_revoking_receipts(copy.clone(), log.clone()));
        supervisor.spawn("the disk", rejoin::keep_disowning(copy.clone(), peers.clone()));
    }
    supervisor.spawn(
        "the disk",
        replica::set_aside::look_after(local.clone(), voter.clone(), reporter.notices.clone()),
    );
    supervisor.spawn(
        "the disk",
        former::look_after(disk.clone(), copy, peers.clone(), reporter.notices.clone()),
    );

    let writer = Writer::new(catalog.clone(), leaders.clone(), in_flight);
    let locks = locks::RowLocks::start(catalog.copy.clone(), leaders.clone());
    let transactions = coordinator::transaction::Transactions::new(writer.clone(), locks);
    let horizons = delete::keep_moving_horizons(local.clone(), catalog.clone(), writer.clone());
    supervisor.spawn("moving horizons", horizons);
    let stale_snapshots = Arc::new(StaleSnapshots::default());
    supervisor.spawn(
        "taking cuts",
        stale_snapshots.clone().keep_refreshing(catalog.clone(), leaders.clone()),
    );
    let backups = Default::default();
    Ok((
        ClusterHandle {
            catalog,
            leaders,
            local,
            writer,
            transactions,
            turnstile,
            undated,
            stale_snapshots,
            reporter,
            recovery,
            engine,
            backups,
        },
        handlers,
    ))
}

/// Starts what must wait until this process has heard from the catalog's leader.
async fn settle_in(catalog: Arc<CatalogClient>, log: Arc<Log>, disk: Arc<Disk>) -> Result<()> {
    log.bound_doubt(PartitionId(catalog.confirm().await.last_id));
    catalog.copy.clone().keep_saving(disk).await
}
