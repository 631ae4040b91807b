//! One run: a cluster forms, its clients work through a storm, and then it must recover.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::OnceLock;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::{JoinHandle, JoinSet, yield_now};
use tokio::time::{Instant, sleep, timeout};
use trefoil_catalog::Catalog;
use trefoil_cluster::{Cluster, NodeReport};
use trefoil_model::{NodeId, PartitionId, ReplicaState};

use super::checker::{Checker, Tally};
use super::clients::Clients;
use super::clocks::ClockStorm;
use super::faults::{self, Strike};
use super::laggards::Laggards;
use super::machine::Machine;
use super::network::Link;
use super::orders::Orders;
use super::weather::{Setup, Weather, ms};
use super::{ambient, failing_calls, overdue, replacing, transactions, zones};
use crate::report::Report;

/// As fine as tokio's timers.
const STEP: Duration = Duration::from_millis(1);
pub const STORM: Duration = Duration::from_secs(15);
/// How long a cluster may take to form, or to recover.
const PATIENCE: Duration = Duration::from_secs(60);

thread_local! {
    static WORLD: Cell<Option<&'static World>> = const { Cell::new(None) };
}

pub fn world() -> &'static World {
    WORLD.get().expect("this thread runs a simulation")
}

pub struct World {
    pub setup: Setup,
    pub machines: Vec<Machine>,
    pub checker: Checker,
    pub laggards: Laggards,
    /// When each link that has been cut heals.
    pub cuts: Mutex<BTreeMap<Link, Instant>>,
    /// The node that was last seen to lead each group.
    pub leaders: Mutex<BTreeMap<PartitionId, NodeId>>,
    pub wiped: OnceLock<NodeId>,
    /// The groups in which its disk and one other were then the only voters, by that other's disk.
    pub wiped_of_two: Mutex<Vec<PartitionId>>,
    weather: Mutex<Weather>,
    /// A checksum of when each message arrived, and how long it was.
    arrivals: Mutex<crc32fast::Hasher>,
    /// Runs the network, the clients and the faults.
    runtime: Handle,
}

pub fn new_runtime() -> Runtime {
    Builder::new_current_thread().enable_time().build().expect("it needs nothing of the system")
}

/// The first yield fires the timers that are due, and the second runs what they woke.
pub fn run_what_is_ready(runtime: &Runtime) {
    runtime.block_on(async {
        yield_now().await;
        yield_now().await;
    });
}

/// Runs one seed, on a thread that has done nothing else. Panics at a broken promise.
pub fn run(seed: u64, dir: &Path) -> Tally {
    ambient::take_over(seed);
    let (setup, runtime) = (overdue::adapt(zones::adapt(Setup::draw())), new_runtime());
    let (weather, faults) = (Weather::stormy(), faults::schedule(STORM));
    let machine = |id: u32| Machine::new(NodeId(id), dir.join(id.to_string()));
    let world: &World = Box::leak(Box::new(World {
        setup,
        machines: (1..=setup.nodes).map(machine).collect(),
        checker: Checker::default(),
        laggards: Laggards::default(),
        cuts: Mutex::default(),
        leaders: Mutex::default(),
        wiped: OnceLock::new(),
        wiped_of_two: Mutex::default(),
        weather: Weather::fair().into(),
        arrivals: Mutex::default(),
        runtime: runtime.handle().clone(),
    }));
    WORLD.set(Some(world));

    let story = world.spawn(async move { _ = world.story(weather, faults).await });
    while !story.is_finished() {
        ambient::advance(STEP);
        run_what_is_ready(&runtime);
        world.machines.iter().for_each(Machine::step);
    }
    let mut tally = world.checker.finish();
    tally.insert("checksum".into(), world.arrivals.lock().clone().finalize().into());
    tally
}

impl World {
    pub fn weather(&self) -> Weather {
        *self.weather.lock()
    }

    pub fn set_weather(&self, weather: Weather) {
        *self.weather.lock() = weather;
    }

    pub fn machine(&self, node: NodeId) -> &Machine {
        &self.machines[node.0 as usize - 1]
    }

    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) -> JoinHandle<()> {
        self.runtime.spawn(task)
    }

    pub fn note_arrival(&self, bytes: usize) {
        let mut arrivals = self.arrivals.lock();
        arrivals.update(&ambient::elapsed().as_nanos().to_le_bytes());
        arrivals.update(&bytes.to_le_bytes());
    }

    async fn story(&'static self, weather: Weather, faults: Vec<Strike>) -> Option<()> {
        self.machines.iter().for_each(|machine| machine.start(machine.id == NodeId(1)));
        self.insist("a catalog with all its voters", || self.has_formed()).await;
        let clients = Clients::create_table(self).await;
        if super::poison::is_wanted() {
            super::poison::tell(self, clients).await;
            return Some(());
        }
        if super::coordinators::are_wanted() {
            super::coordinators::tell(self, clients).await;
            return Some(());
        }
        if replacing::is_slow_join_wanted() {
            self.misplace_disk_during_slow_fsyncs(clients).await;
            return Some(());
        }
        if replacing::is_late_join_wanted() {
            self.displace_disk_before_it_runs().await;
            return Some(());
        }
        if overdue::is_wanted() {
            self.reboot_survivors_just_after_the_grace_time(clients).await;
            return Some(());
        }
        let clock_storm = ClockStorm::prepare(self, clients).await;

        tracing::info!("a storm begins: {:?}, {weather:?}", self.setup);
        *self.weather.lock() = weather;
        self.machines.iter().for_each(|machine| _ = self.spawn(self.keep_watching(machine)));
        self.machines.iter().for_each(|it| _ = self.spawn(transactions::keep_noting_commits(it)));
        super::layouts::start(self, clients);
        if super::recoveries::are_wanted() {
            super::recoveries::tell(self, clients, weather).await;
            return Some(());
        }
        let mut tasks = JoinSet::new();
        if !replacing::is_wanted() && !zones::are_wanted() {
            self.unleash(faults);
        }
        clients.start(&mut tasks);
        failing_calls::start(self, &mut tasks);
        let orders = Orders::start(self, clients, &mut tasks);
        clock_storm.inspect(|storm| storm.start(&mut tasks));
        match replacing::is_wanted() {
            true => self.operate(clients).await,
            false if zones::are_wanted() => self.lose_each_zone(clients).await,
            false => sleep(STORM).await,
        }
        tasks.shutdown().await;

        tracing::info!("the storm ends");
        *self.weather.lock() = Weather::fair();
        self.cuts.lock().clear();
        self.machines.iter().for_each(|machine| machine.start(false));
        self.spawn(async { _ = self.force_groups_that_lost_one_of_two_voters().await });
        self.insist("a write to every partition", || clients.write_everywhere()).await;
        if let Some(storm) = clock_storm {
            self.insist("the right time, and every kept row", || storm.recover()).await;
        }
        self.insist("a read of every replica", || clients.read_everywhere()).await;
        self.insist("every earlier snapshot", || clients.read_all_again()).await;
        self.insist("equal digests", || self.digests_agree()).await;
        self.insist("three ready replicas of everything", || self.says_it_is_safe()).await;
        super::layouts::check(self).await;

        tracing::info!("every node restarts");
        self.machines.iter().for_each(|machine| machine.crash(&self.checker));
        self.machines.iter().for_each(|machine| machine.start(false));
        self.insist("a write after a restart of all", || clients.write_everywhere()).await;
        self.insist("a read after a restart of all", || clients.read_everywhere()).await;
        self.insist("the operator's last order", || orders.check()).await;
        transactions::check_tidy(self, clients).await;
        self.count_what_the_catalog_shows(&self.machines[0].node()?.cluster.catalog());
        Some(())
    }

    /// Repeats an attempt until it succeeds. No storm may leave the cluster waiting for an operator.
    pub async fn insist<F>(&self, what: &str, attempt: impl Fn() -> F)
    where
        F: Future<Output = Option<()>>,
    {
        let attempts = async {
            while attempt().await.is_none() {
                sleep(ms(100)).await;
            }
        };
        if timeout(PATIENCE, attempts).await.is_ok() {
            return;
        }
        for machine in &self.machines {
            tracing::info!("node {}: {:#?}", machine.id, self.report(machine).await);
        }
        let down =
            Vec::from_iter(self.machines.iter().filter(|it| it.node().is_none()).map(|it| it.id.0));
        panic!("no recovery: waited for {what}, with nodes {down:?} not running");
    }

    pub async fn report(&self, machine: &Machine) -> Option<NodeReport> {
        let node = machine.node()?;
        let peers = node.cluster.leaders.peers.clone();
        node.run(async move { peers.call(peers.me.node, &Report).await }).await?.ok()
    }

    async fn has_formed(&self) -> Option<()> {
        let mut voters = 0;
        for machine in &self.machines {
            voters += u32::from(self.report(machine).await?.catalog_voter);
        }
        (voters == if self.setup.nodes < 5 { 3 } else { 5 }).then_some(())
    }

    /// Notes who leads, and that no replica fails. One does if its log's stamps do not increase.
    async fn keep_watching(&self, machine: &Machine) {
        loop {
            sleep(ms(200)).await;
            let Some(report) = self.report(machine).await else { continue };
            let lead = |group, what| {
                let before = self.leaders.lock().insert(group, machine.id);
                self.checker.count_if(before.is_some_and(|before| before != machine.id), what);
            };
            if report.catalog_leader {
                lead(PartitionId::CATALOG, "new leaders of the catalog");
            }
            for replica in report.replicas {
                if replica.leader {
                    lead(replica.partition, "new leaders of partitions");
                }
                if let ReplicaState::Failed(why) | ReplicaState::Repairing(why) = replica.state
                    && !failing_calls::explain(&why)
                {
                    panic!("a replica failed on node {}: {why}", machine.id);
                }
            }
        }
    }

    pub async fn digests_agree(&self) -> Option<()> {
        let node = self.machines[0].node()?;
        let asked = node.clone();
        let verify = async move {
            let partitions = Vec::from_iter(asked.cluster.catalog().partitions().cloned());
            asked.cluster.verify(&partitions).await
        };
        let mut first = BTreeMap::new();
        for audit in node.run(verify).await? {
            let found = audit.outcome.ok()?;
            let other = *first.entry(audit.partition).or_insert(found);
            assert_eq!(found, other, "digests differ in partition {}", audit.partition);
        }
        Some(())
    }

    fn count_what_the_catalog_shows(&self, catalog: &Catalog) {
        for partition in catalog.partitions() {
            self.checker.count("reopenings", partition.reopenings);
            let moved = partition.replicas.iter().filter(|replica| replica.newcomer);
            self.checker.count("replicas moved", moved.count() as u64);
        }
    }
}
