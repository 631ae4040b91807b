//! A storm of another kind: each of three zones is lost in turn, for longer than the grace time, and returns.
//!
//! The weather is as bad as in any storm, and the clients are as busy. In half of the outages the other
//! zones' disks are nearly full. Nobody ever helps. In a variant they always are, and each outage
//! comes in the middle of a move.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, timeout};
use trefoil_catalog::{Catalog, DiskReport, Partition};
use trefoil_cluster::Cluster;
use trefoil_model::{NodeId, PartitionId, Severity};
use trefoil_resources::metrics;

use super::clients::{Clients, rows, table};
use super::machine::{Machine, RunningNode};
use super::network::Traffic;
use super::weather::{Setup, any, ms, up_to};
use super::world::{World, world};
use super::{endure_all, endure_some, seeds_to_run, times_of};

/// Set in a process whose seed is to be such a storm.
const WANTED: &str = "TREFOIL_SIMULATED_ZONES";
const DURING_MOVES: &str = "during moves";
const ZONES: [&str; 3] = ["a", "b", "c"];
const REPLICA_BYTES: u64 = 1 << 30;
/// Milliseconds for one attempt at something, and more than any outage lasts.
const ATTEMPT: u64 = 5000;
const UNTIL_HEALED: u64 = 3_600_000;

/// The room for replicas on each disk, while they are nearly full.
static CAPACITIES: Mutex<BTreeMap<NodeId, u64>> = Mutex::new(BTreeMap::new());
/// Until that is fixed, each disk may be nearly full whatever it holds.
static ARE_FILLING: AtomicBool = AtomicBool::new(false);
const NEARLY_FULL: u64 = 72;

#[derive(Clone, Copy, Debug)]
enum Outage {
    Crash,
    PowerCut,
    Pause,
    CutOff,
}

pub fn are_wanted() -> bool {
    std::env::var_os(WANTED).is_some()
}

fn come_during_moves() -> bool {
    std::env::var(WANTED).is_ok_and(|it| it == DURING_MOVES)
}

pub fn adapt(setup: Setup) -> Setup {
    if are_wanted() { Setup { nodes: any(&[5, 6, 7]), grace: ms(1500), ..setup } } else { setup }
}

/// Neighbouring ids share a zone, as when a cluster is started a zone at a time.
pub fn zone_of(node: NodeId) -> Option<&'static str> {
    are_wanted().then(|| ZONES[((node.0 - 1) * 3 / world().setup.nodes) as usize])
}

/// In such a storm every replica claims the same size, and a disk may have little room.
pub(crate) fn pretend_sizes(mut disk: DiskReport) -> DiskReport {
    if let Some(machine) = super::here().filter(|_| are_wanted()) {
        disk.replicas.values_mut().for_each(|bytes| *bytes = REPLICA_BYTES);
        disk.stored = disk.replicas.values().sum();
        let capacity = CAPACITIES.lock().get(&machine.id).copied();
        let capacity = capacity
            .or_else(|| ARE_FILLING.load(Relaxed).then_some(disk.stored * 100 / NEARLY_FULL));
        disk.free = capacity.unwrap_or(disk.size).saturating_sub(disk.stored);
    }
    disk
}

/// Shrinks every disk until its replicas take 72% of it.
fn nearly_fill_disks(catalog: &Catalog) {
    for &node in catalog.nodes.keys() {
        resize_disk(node, held_by(node, catalog), NEARLY_FULL);
    }
}

fn held_by(node: NodeId, catalog: &Catalog) -> u64 {
    catalog.partitions().filter(|it| it.nodes().any(|it| it == node)).count() as u64
}

/// Gives a node a disk of which so many replicas take so many percent.
fn resize_disk(node: NodeId, replicas: u64, percent: u64) {
    CAPACITIES.lock().insert(node, replicas * REPLICA_BYTES * 100 / percent);
}

fn is_moving(partition: &Arc<Partition>) -> bool {
    partition.incoming.is_some() || partition.unsettled
}

/// The partitions that have two replicas in one zone, or are about to.
fn crowded(catalog: &Catalog) -> BTreeSet<PartitionId> {
    let is_crowded = |partition: &Partition| {
        let replaced = partition.incoming.and_then(|it| it.replaces).map(|old| old.node);
        let staying = partition.nodes().filter(|&node| Some(node) != replaced);
        let nodes = staying.chain(partition.incoming.map(|it| it.placement.member.node));
        BTreeSet::from_iter(nodes.map(zone_of)).len() < ZONES.len()
    };
    catalog.partitions().filter(|it| is_crowded(it)).map(|it| it.id).collect()
}

impl World {
    pub async fn lose_each_zone(&'static self, clients: Clients) {
        let mut zones = ZONES;
        zones.shuffle(&mut rand::rng());
        self.until("the first writes", || clients.write_everywhere()).await;
        self.until("a table of the past", || self.write_quiet_table(clients)).await;
        for zone in zones {
            self.until("any zone to be dispensable", || self.can_lose_a_zone()).await;
            self.lose_zone(zone, clients).await;
        }
        self.until("the last zone to be back", || self.can_lose_a_zone()).await;
        self.checker.count("replicas kept", metrics::REPLICAS_KEPT.get());
    }

    /// The clients write to all their partitions in every outage. These stay as they are, so a zone can keep them.
    async fn write_quiet_table(&self, clients: Clients) -> Option<()> {
        let write = |node: Arc<RunningNode>| async move {
            // An earlier attempt may have made it.
            let _ = node.cluster.create_table(table("past")).await;
            let snapshot = node.cluster.snapshot(None).await.ok()?;
            let entry = snapshot.catalog.table_at("past", snapshot.stamp)?;
            let rows = rows(&entry.table, &[(0, 0), (0, 1)], 0).expect("they fit the table");
            let rows = super::parts::gather(rows);
            node.cluster.write(&snapshot, entry.id, rows).await.ok().map(drop)
        };
        clients.on(NodeId(1), write).await
    }

    /// An attempt may pick a node that is paused, and would then never end.
    async fn until<F: Future<Output = Option<()>>>(&self, what: &str, attempt: impl Fn() -> F) {
        self.within_timeout(what, async || timeout(ms(ATTEMPT), attempt()).await.ok()?).await;
    }

    async fn can_lose_a_zone(&self) -> Option<()> {
        self.problems().await?.iter().all(|it| it.severity < Severity::Unhealthy).then_some(())
    }

    fn voters_are_settled(&self) -> Option<()> {
        let is_settled = |node: Arc<RunningNode>| {
            let (wanted, group) = (node.cluster.catalog(), node.cluster.reporter.voter.group());
            let voters = group.map(|it| it.status().borrow().clone()).filter(|it| it.leading);
            let is_whole = voters.is_none_or(|it| it.voters.len() == wanted.voters.len());
            is_whole && wanted.leaving_voters.is_empty() && wanted.voters.len() % 2 == 1
        };
        self.machines.iter().filter_map(Machine::node).all(is_settled).then_some(())
    }

    async fn lose_zone(&'static self, zone: &str, clients: Clients) {
        let outage = any(&[Outage::Crash, Outage::PowerCut, Outage::Pause, Outage::CutOff]);
        let are_nearly_full = rand::random::<bool>() || come_during_moves();
        tracing::info!("zone {zone} is lost: {outage:?}; disks are nearly full: {are_nearly_full}");
        if are_nearly_full {
            let catalog = || self.machines[0].node().expect("it runs").cluster.catalog();
            let is_still = async || (!catalog().partitions().any(is_moving)).then_some(());
            let holders = || Vec::from_iter(catalog().partitions().flat_map(|it| it.nodes()));
            // Moves that were planned for the larger disks may yet begin, and leave one half empty or overfull.
            ARE_FILLING.store(true, Relaxed);
            let (mut filled_for, mut rounds) = (None, 0..5);
            while filled_for != Some(holders()) || is_still().await.is_none() {
                rounds.next().expect("replicas stop moving");
                self.until("the moves to end", is_still).await;
                filled_for = Some(holders());
                // The catalog's leader must have heard of it.
                sleep(ms(5000)).await;
            }
            nearly_fill_disks(&catalog());
            ARE_FILLING.store(false, Relaxed);
            self.until("any zone to be dispensable", || self.can_lose_a_zone()).await;
        }
        let moving_zone = if come_during_moves() { self.begin_a_move(zone).await } else { None };
        // The weather may have cost a node its vote meanwhile, and the zone would then be a second failure.
        self.until("the catalog's voters to settle", async || self.voters_are_settled()).await;
        let (lost, others): (Vec<_>, Vec<_>) =
            self.machines.iter().partition(|it| zone_of(it.id) == Some(zone));
        lost.iter().for_each(|machine| self.take_away(machine, outage, &others));

        let catalog = || others[0].node().expect("it runs").cluster.catalog();
        self.until("a write without the zone", || clients.write_everywhere()).await;
        if are_nearly_full {
            let says_so = async || {
                self.problems().await?.iter().any(|it| it.kind == "repair_held_back").then_some(())
            };
            self.until("repairs to be held back", says_so).await;
            if moving_zone.is_some_and(|it| it != zone) {
                let is_still = async || (!catalog().partitions().any(is_moving)).then_some(());
                self.until("the move to end without the zone", is_still).await;
            }
            sleep(up_to(ms(3000))).await;
            assert_eq!(crowded(&catalog()), [].into(), "a zone is rebuilt on nearly full disks");
            self.checker.count("zones held back", 1);
        } else {
            let is_rebuilt = async || {
                let is_elsewhere = |node| zone_of(node) != Some(zone);
                catalog()
                    .partitions()
                    .all(|it| it.nodes().all(is_elsewhere) && !it.unsettled)
                    .then_some(())
            };
            // Some zones return in the middle of their rebuild.
            match rand::random_bool(0.7) {
                true => self.until("the zone to be rebuilt", is_rebuilt).await,
                false => sleep(up_to(ms(3000))).await,
            }
            self.checker.count_if(!crowded(&catalog()).is_empty(), "zones rebuilt");
        }

        tracing::info!("zone {zone} returns");
        self.cuts.lock().clear();
        for machine in lost {
            machine.condition.lock().paused_until = None;
            machine.start(false);
        }
        self.until("the zone to be back", || self.can_lose_a_zone()).await;
        CAPACITIES.lock().clear();
    }

    /// Overfills a disk, and leaves another in its zone room for one more replica. Returns that zone, at some
    /// point of the move.
    async fn begin_a_move(&self, doomed: &str) -> Option<&'static str> {
        let catalog = || self.machines[0].node().expect("it runs").cluster.catalog();
        let before = catalog();
        let nodes = || before.nodes.keys().copied();
        let givers = nodes().filter(|&node| held_by(node, &before) > 0);
        let pairs = givers.flat_map(|from| nodes().map(move |to| (from, to)));
        let mates = pairs.filter(|&(from, to)| from != to && zone_of(from) == zone_of(to));
        let (from, to) = any(&Vec::from_iter(mates));
        resize_disk(from, held_by(from, &before), 97);
        resize_disk(to, held_by(to, &before) + 1, 84);

        let (is_late, deadline) = (rand::random::<bool>(), Instant::now() + ms(60_000));
        let has_come_far_enough = |it: &Arc<Partition>| {
            let has_moved =
                before.partition(it.key()).is_some_and(|old| old.replicas != it.replicas);
            has_moved || !is_late && it.incoming.is_some()
        };
        while !catalog().partitions().any(has_come_far_enough) {
            assert!(Instant::now() < deadline, "an overfull disk gives nothing away");
            sleep(ms(1)).await;
        }
        sleep(up_to(ms(if is_late { 300 } else { 1000 }))).await;
        let what = match zone_of(from) == Some(doomed) {
            true => "zones lost during their own moves",
            false => "zones lost during others' moves",
        };
        self.checker.count_if(catalog().partitions().any(is_moving), what);
        zone_of(from)
    }

    fn take_away(&self, machine: &Machine, outage: Outage, others: &[&Machine]) {
        match outage {
            Outage::Crash => machine.crash(&self.checker),
            Outage::PowerCut => {
                machine.crash(&self.checker);
                machine.reboot();
            }
            Outage::Pause => {
                machine.condition.lock().paused_until = Some(Instant::now() + ms(UNTIL_HEALED))
            }
            Outage::CutOff => {
                for traffic in [Traffic::Calls, Traffic::Control, Traffic::Entries] {
                    for other in others {
                        self.cut((machine.id, other.id, traffic), ms(UNTIL_HEALED));
                        self.cut((other.id, machine.id, traffic), ms(UNTIL_HEALED));
                    }
                }
            }
        }
    }
}

#[test]
fn each_zone_can_be_lost_in_turn_also_with_nearly_full_disks() {
    let outcomes = endure_all(seeds_to_run(), |command| _ = command.env(WANTED, "1"));
    let storms = outcomes.len() as u64;
    let total = |what: &str| {
        let times = times_of(what, &outcomes);
        println!("{times:>9} {what}");
        times
    };
    for what in ["zones held back", "zones rebuilt", "replicas kept"] {
        assert!(2 * total(what) >= storms || storms < 60, "the storms had too few {what}");
    }
}

#[test]
fn each_zone_can_be_lost_during_a_move_on_nearly_full_disks() {
    let wanted = ["zones lost during their own moves", "zones lost during others' moves"];
    endure_some(0..8, |command| _ = command.env(WANTED, DURING_MOVES), &wanted);
}
