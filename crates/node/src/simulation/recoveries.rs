//! Stories in which an operator restores disks from copies, gives up on nodes, and moves the cluster.
//!
//! A story has three rounds. In each, every disk is copied at some moment of a storm, while nodes crash,
//! windows open and replicas move. Then comes a disaster, in which each machine meets a [`Fate`]. More
//! crashes interrupt the recovery, and the absent machines return while the clients are at work again.
//!
//! Meanwhile other tables undergo [alterations] and [restores]. The usual [checker](super::checker) judges the time between two recoveries. Across one:
//!
//! - The cluster serves again with no more help than [the documents](crate::recovery) ask for.
//! - If it has not declared a forced recovery, it has lost nothing, and the same checker goes on.
//! - Otherwise it has kept every write that a replica on one of its disks had applied, it refuses the
//!   snapshots from before, and a write that it has lost never comes back.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use std::{env, fs};

use parking_lot::Mutex;
use rand::seq::{IndexedRandom, SliceRandom};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use trefoil_catalog::{Basis, Catalog, Change, Epoch, Partition, REPLICAS};
use trefoil_cluster::Cluster;
use trefoil_log::SimulatedDisk;
use trefoil_model::{Deletion, Error, ErrorKind, MemberId, NodeId, PartitionId, SnapshotId, Stamp};

use super::checker::{Answer, Cell};
use super::clients::{self, Clients};
use super::machine::{Machine, RunningNode};
use super::network::Traffic;
use super::weather::{Weather, any, ms, up_to};
use super::world::{World, world};
use super::{alterations, endure_all, restores, seeds_to_run, times_of};
use crate::disk::Disk;

/// Set in a process whose seed is to be such a story.
pub const WANTED: &str = "TREFOIL_SIMULATED_RECOVERIES";
const SEEDS: std::ops::Range<u64> = 0..60;
/// A few more stories are aimed at a recovery within an epoch. By chance it comes once in 30 stories or so,
/// and any change of timing could leave the others without one.
const AIMED: &str = "aimed";
const AIMED_SEEDS: std::ops::Range<u64> = 0..8;
const ROUNDS: usize = 3;
const STORM: Duration = Duration::from_secs(4);
const PATIENCE: Duration = Duration::from_secs(120);
/// Long enough for every request that was under way to have landed or been given up.
const QUIET: Duration = Duration::from_secs(20);
const COVERAGE: [&str; 14] = [
    "recoveries that left every transaction whole",
    "tables restored",
    "restored tables that were recovered",
    "columns added",
    "rows deleted",
    "new epochs",
    "recoveries within an epoch",
    "disasters without loss",
    "writes lost in a recovery",
    "writes that one disk had to supply",
    "copies from an earlier epoch",
    "disks that missed a recovery",
    "crashes during a recovery",
    "moves of all nodes",
];

/// The machines whose disks may turn out to be of no more use.
static EXPENDABLE: Mutex<BTreeSet<NodeId>> = Mutex::new(BTreeSet::new());

/// The replicas that their own nodes have begun to remove since the last disaster, and in which period.
static REMOVED: Mutex<BTreeMap<(NodeId, PartitionId), Period>> = Mutex::new(BTreeMap::new());

/// The partitions that the operator has named as lost since the last disaster.
static GIVEN_UP: Mutex<BTreeSet<PartitionId>> = Mutex::new(BTreeSet::new());

/// What tells the time between two forced recoveries from any other.
type Period = (u64, Stamp);

fn period_of(catalog: &Catalog) -> Period {
    (catalog.epoch.id(), catalog.recovered)
}

pub fn note_removal(partition: PartitionId, catalog: &Catalog) {
    if let Some(machine) = super::here() {
        REMOVED.lock().entry((machine.id, partition)).or_insert(period_of(catalog));
        if catalog.partitions().any(|it| it.id == partition) {
            machine.check_holds_no_last_copy(partition);
        }
    }
}

pub fn check_is_no_last_copy(partition: PartitionId) {
    super::here().into_iter().for_each(|machine| machine.check_holds_no_last_copy(partition));
}

pub fn are_wanted() -> bool {
    env::var_os(WANTED).is_some()
}

/// Does what a node's process does when it ends with `error`, and says whether that was expected.
pub fn start_over(machine: &'static Machine, error: &Error) -> bool {
    let is_retired = error.kind == ErrorKind::StaleDisk && EXPENDABLE.lock().remove(&machine.id);
    let has_new_id = error.message == trefoil_catalog::disk_id_is_spent().message;
    world().checker.count_if(has_new_id, "disk ids given up");
    let is_expected =
        is_retired || (error.kind == ErrorKind::Restart && (are_wanted() || has_new_id));
    if is_expected {
        tracing::info!("starting over: {error}");
        world().spawn(async move {
            machine.crash(&world().checker);
            is_retired.then(|| machine.wipe());
            machine.start(false);
        });
    }
    is_expected
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    Untouched,
    Rebooted,
    /// It gets a copy of its disk, which the operator trusts.
    Restored,
    /// The operator names it as lost. It returns all the same.
    Absent,
}

/// The writes that are known to be in each cell.
type Receipts = BTreeMap<Cell, BTreeSet<i64>>;

/// What a disk is known to hold at a disaster.
struct Debt {
    receipts: Receipts,
    /// Its replicas that had been moved away. A node that was not restored may yet rightly remove those.
    ///
    /// One that the catalog still named has the period of the disaster. Only the end of its move may remove
    /// it, since a recovery must take in what is leaving.
    moved: BTreeMap<Cell, ((NodeId, PartitionId), Option<Period>)>,
}

impl Debt {
    fn due(mut self) -> Receipts {
        let removed = REMOVED.lock();
        let is_excused = |(replica, only_in): &(_, Option<Period>)| {
            removed.get(replica).is_some_and(|period| only_in.is_none_or(|it| it == *period))
        };
        self.receipts.retain(|cell, _| !self.moved.get(cell).is_some_and(is_excused));
        self.receipts
    }
}

/// A copy of a machine's disk, as a power cut would have left it.
struct Backup {
    dir: PathBuf,
    log: SimulatedDisk,
    /// The cluster's latest, at the time.
    catalog: Arc<Catalog>,
    round: usize,
    /// What its replicas had applied.
    receipts: Receipts,
}

struct Story {
    world: &'static World,
    clients: Clients,
    backups: Mutex<BTreeMap<NodeId, Vec<Arc<Backup>>>>,
}

/// The first answers after a recovery, and the number of the first write after it.
struct Baseline {
    receipts: Receipts,
    first_write: i64,
    stamp: Stamp,
}

pub async fn tell(world: &'static World, clients: Clients, weather: Weather) {
    let story: &Story = Box::leak(Box::new(Story { world, clients, backups: Mutex::default() }));
    alterations::prepare(clients).await;
    let mut baseline: Option<Baseline> = None;
    let mut whole_from = 0;
    for round in 0..ROUNDS {
        story.storm(round, weather).await;
        let before = story.latest_catalog();
        let pin = world.checker.any_snapshot();
        baseline.take().inspect(|baseline| baseline.check(&world.checker.answers()));
        world.checker.finish();
        let first_write = world.checker.next_write();
        let history = world.checker.set_aside(first_write);
        world.checker.note_disaster(first_write);
        world.checker.note_reads(&history, before.recovered);

        let (absent, owed) = story.disaster(round).await;
        story.recover(&absent).await;
        let after = story.latest_catalog_without(&absent);
        if after.epoch == before.epoch {
            sleep(QUIET).await;
        }
        world.checker.count_if(after.epoch != before.epoch, "new epochs");
        if (&after.epoch, after.recovered) == (&before.epoch, before.recovered) {
            world.checker.count("disasters without loss", 1);
            world.checker.take_up(history);
        } else {
            world.checker.count_if(after.epoch == before.epoch, "recoveries within an epoch");
            // Requests that were under way may have ended since.
            world.checker.set_aside(first_write);
            world.laggards.forget();
            let owed = Vec::from_iter(owed.into_iter().map(Debt::due));
            let stock = story.take_stock(&absent, &owed, pin).await;
            story.check_transactions(&absent, whole_from..first_write, &stock.receipts).await;
            whole_from = stock.first_write;
            world.checker.note_partial_before(first_write);
            baseline = Some(stock);
            let kept = baseline.iter().flat_map(|it| it.receipts.values().flatten()).collect();
            let lost = history.saved().filter(|number| !BTreeSet::contains(&kept, number));
            world.checker.count("writes lost in a recovery", lost.count() as u64);
        }
        story.reunite(&absent, &after.epoch).await;
    }
    baseline.inspect(|baseline| baseline.check(&world.checker.answers()));
}

impl Baseline {
    fn check(&self, answers: &[Answer]) {
        for Answer { cell, stamp, node, content, .. } in
            answers.iter().filter(|it| it.stamp >= self.stamp)
        {
            let old = BTreeSet::from_iter(content.receipts.range(..self.first_write).copied());
            let first = self.receipts.get(cell).cloned().unwrap_or_default();
            let changed = Vec::from_iter(old.symmetric_difference(&first));
            assert!(
                changed.is_empty(),
                "the past changed after a recovery: {changed:?} in {cell:?} at {stamp}, on node {node}"
            );
        }
    }
}

impl Story {
    async fn storm(&'static self, round: usize, weather: Weather) {
        self.world.set_weather(weather);
        let mut tasks = JoinSet::new();
        self.clients.start(&mut tasks);
        tasks.spawn(alterations::keep_altering(self.clients));
        for machine in &self.world.machines {
            tasks.spawn(async move {
                sleep(up_to(STORM).mul_f32(any(&[0.05, 0.9, 0.9]))).await;
                self.back_up(machine, round).await;
            });
        }
        tasks.spawn(async move {
            loop {
                sleep(up_to(STORM / 2)).await;
                self.disturb(self.world.any_machine()).await;
            }
        });
        sleep(STORM).await;
        tasks.shutdown().await;
    }

    async fn disturb(&'static self, victim: &'static Machine) {
        match rand::random_range(0..3) {
            0 => {
                victim.crash(&self.world.checker);
                sleep(up_to(STORM / 2)).await;
                victim.start(false);
            }
            1 => self.world.machines.iter().for_each(|other| {
                self.world.cut((other.id, victim.id, Traffic::Entries), up_to(STORM));
            }),
            _ => _ = self.world.spawn(async move { _ = self.drain(victim.id, true).await }),
        }
    }

    async fn drain(&self, node: NodeId, draining: bool) -> Option<()> {
        let drain =
            |it: Arc<RunningNode>| async move { it.cluster.drain(node, draining).await.ok() };
        self.clients.on(self.world.any_machine().id, drain).await
    }

    async fn back_up(&self, machine: &Machine, round: usize) {
        let catalog = self.latest_catalog();
        let receipts = self.receipts_on(machine).await;
        let dir = machine.dir.with_extension(round.to_string());
        copy_dir(&machine.dir, &dir);
        let backup = Backup { dir, log: machine.log_disk.lock().copy(), catalog, round, receipts };
        self.backups.lock().entry(machine.id).or_default().push(backup.into());
    }

    /// What a machine's replicas have applied, and so its log holds, and the tables that its disk knows of.
    async fn receipts_on(&self, machine: &Machine) -> Receipts {
        let look = |node: Arc<RunningNode>| async move {
            let catalog = node.cluster.catalog.copy.settled().borrow().clone()?;
            let tables = catalog.tables.values().filter_map(|it| it.table.name.parse().ok());
            let mut receipts = Receipts::from([(Cell::Catalog, tables.collect())]);
            let catalog = node.cluster.catalog();
            let readings = catalog.tables.values().filter(|it| it.table.name == clients::TABLE);
            for partition in readings.flat_map(|entry| entry.partitions()) {
                let Some(view) = node.cluster.local.view_now(partition.id) else { continue };
                let cell = Cell::Partition((partition.time.first, partition.shard));
                receipts.insert(cell, clients::scan(&view, Stamp(i64::MAX - 1))?.receipts);
            }
            Some(receipts)
        };
        self.clients.on(machine.id, look).await.unwrap_or_default()
    }

    /// Returns the absent machines, and the writes that the others' disks are known to hold.
    async fn disaster(&self, round: usize) -> (Vec<NodeId>, Vec<Debt>) {
        use Fate::*;
        let World { machines, checker, .. } = self.world;
        let fates: &[Fate] = any(&[
            &[Restored][..],
            &[Restored, Restored, Restored, Absent],
            &[Restored, Untouched, Untouched, Rebooted],
            &[Restored, Untouched, Rebooted, Absent],
            &[Untouched, Absent],
            &[Untouched, Untouched, Absent],
            &[Rebooted],
        ]);
        let mut fates = Vec::from_iter(machines.iter().map(|_| any(fates)));
        if env::var(WANTED).is_ok_and(|kind| kind == AIMED)
            && let Some(lost) = self.majority_of_a_partition_alone()
        {
            let fate = |it: &Machine| if lost.contains(&it.id) { Absent } else { Untouched };
            fates = machines.iter().map(fate).collect();
        }
        if fates.iter().all(|&fate| fate == Absent) {
            fates[0] = Untouched;
        }
        let all_move = !fates.contains(&Untouched) && rand::random();
        tracing::info!("a disaster: {fates:?}; all move: {all_move}");

        let (mut absent, mut owed, mut copies) = (Vec::new(), Vec::new(), Vec::new());
        REMOVED.lock().clear();
        for (machine, &fate) in machines.iter().zip(&fates) {
            if matches!(fate, Untouched | Rebooted) {
                let (receipts, mut moved) = (self.receipts_on(machine).await, BTreeMap::new());
                let catalog = self.latest_catalog();
                let readings = catalog.tables.values().filter(|it| it.table.name == clients::TABLE);
                for partition in readings.flat_map(|entry| entry.partitions()) {
                    if self.has_moved_away(partition, machine.id) {
                        let cell = Cell::Partition((partition.time.first, partition.shard));
                        let is_named =
                            partition.placements().any(|it| it.member.node == machine.id);
                        let only_in = is_named.then(|| period_of(&catalog));
                        moved.insert(cell, ((machine.id, partition.id), only_in));
                    }
                }
                owed.push(Debt { receipts, moved });
            }
        }
        for (machine, &fate) in machines.iter().zip(&fates).filter(|&(_, &it)| it != Untouched) {
            machine.crash(checker);
            match fate {
                Restored => {
                    let backup = self.restore(machine);
                    copies.extend(backup.clone());
                    let old =
                        backup.as_ref().is_some_and(|it| it.catalog.epoch != self.epoch_of_all());
                    checker.count_if(old, "copies from an earlier epoch");
                    let debt = |it: Arc<Backup>| Debt {
                        receipts: it.receipts.clone(),
                        moved: BTreeMap::new(),
                    };
                    owed.extend(backup.filter(|it| it.round == round).map(debt));
                }
                Absent => absent.push(machine.id),
                _ => machine.reboot(),
            }
        }
        if copies.len() + absent.len() == machines.len()
            && let Some(latest) = copies.iter().max_by_key(|it| it.round)
        {
            checker.note_only_copies_of(&latest.catalog);
        }
        if all_move {
            // Some get addresses that others had.
            let mut addresses = Vec::from_iter(1..=2 * machines.len() as u32);
            addresses.shuffle(&mut rand::rng());
            machines.iter().zip(addresses).for_each(|(it, to)| it.address.store(to, Relaxed));
            checker.count("moves of all nodes", 1);
        }
        self.present(&absent).for_each(|machine| machine.start(false));
        (absent, owed)
    }

    /// Whether a node has no more part in a partition. The catalog hears of that only after the group has let
    /// the node go, and the change that says so may commit just after a disaster.
    fn has_moved_away(&self, partition: &Partition, node: NodeId) -> bool {
        let successors = BTreeSet::from_iter(partition.replicas.iter().map(|it| it.member));
        let has_let_go = |member: &MemberId| {
            let running = self.world.machine(member.node).node().filter(|it| it.me == *member);
            let groups = running.map(|it| it.cluster.local.groups()).unwrap_or_default();
            groups.iter().filter(|(id, _)| *id == partition.id).any(|(_, group)| {
                let status = group.status().borrow().clone();
                BTreeSet::from_iter(status.voters) == successors
                    && status.learners.iter().all(|it| it.node != node)
            })
        };
        let places = partition.placements().filter(|it| it.member.node == node).count();
        let leaving = partition.leaving.iter().filter(|it| it.member.node == node).count();
        places == 0 || (places == leaving && successors.iter().any(has_let_go))
    }

    /// Two nodes without which some partition has no majority, while the catalog still has one.
    fn majority_of_a_partition_alone(&self) -> Option<Vec<NodeId>> {
        let catalog = self.latest_catalog();
        let pair = |partition: &Partition, skipped| {
            Vec::from_iter(partition.nodes().chain(partition.nodes()).skip(skipped).take(2))
        };
        let mut pairs =
            catalog.partitions().flat_map(|it| [0, 1, 2].map(|skipped| pair(it, skipped)));
        pairs.find(|lost| {
            let left = catalog.voters.iter().filter(|voter| !lost.contains(&voter.node));
            left.count() > catalog.voters.len() / 2
        })
    }

    /// The epoch of the latest copies.
    fn epoch_of_all(&self) -> Epoch {
        let backups = self.backups.lock();
        let latest = backups.values().flatten().max_by_key(|backup| backup.round);
        latest.map(|backup| backup.catalog.epoch.clone()).unwrap_or_default()
    }

    /// Puts a copy on a machine that has crashed, mostly its latest, and does `recover --trust-disk --replace`.
    fn restore(&self, machine: &Machine) -> Option<Arc<Backup>> {
        let backups = self.backups.lock().get(&machine.id).cloned().unwrap_or_default();
        let backup = if rand::random() { backups.last() } else { backups.choose(&mut rand::rng()) };
        if let Some(Backup { dir, log, .. }) = backup.map(|it| &**it) {
            machine.wipe();
            copy_dir(dir, &machine.dir);
            *machine.log_disk.lock() = log.copy().into();
        }
        machine.reboot();
        crate::membership::suspension::suspend(&Disk::open(&machine.dir).unwrap(), Basis::Copies)
            .unwrap();
        EXPENDABLE.lock().insert(machine.id);
        backup.cloned()
    }

    fn present(&self, absent: &[NodeId]) -> impl Iterator<Item = &'static Machine> {
        self.world.machines.iter().filter(|machine| !absent.contains(&machine.id))
    }

    /// Ends when every machine that is present has taken a write to every partition.
    async fn recover(&'static self, absent: &[NodeId]) {
        let present = Vec::from_iter(self.present(absent));
        let give_up = async |emptied: Vec<PartitionId>| {
            let lost = absent.to_vec();
            GIVEN_UP.lock().extend(&emptied);
            let recover = |node: Arc<RunningNode>| async move {
                let done = node.cluster.recover(&lost, &emptied).await;
                Some(done.inspect_err(|error| tracing::info!("recover: {error}")))
            };
            self.clients.on(any(&present).id, recover).await
        };
        // The operator gives up the partitions that a refusal names. What they were owed is still checked.
        let answer = async |refusal: Error| {
            let (_, ids) = refusal.hint.as_deref()?.split_once("--lost-partitions ")?;
            let ids = ids.trim_end_matches(['`', '.']).split(',');
            self.world.checker.count("partitions given up by name", 1);
            give_up(ids.map(|id| PartitionId(id.parse().unwrap())).collect()).await?.ok().map(drop)
        };
        let operator = async {
            let name_the_lost = async || match give_up(Vec::new()).await? {
                Ok(_) => Some(()),
                Err(refusal) => answer(refusal).await,
            };
            if !absent.is_empty() {
                self.until("`recover --lost`", name_the_lost).await;
            }
        };
        let crashes = async {
            for _ in 0..any(&[0, 2, 6]) {
                sleep(up_to(ms(any(&[300, 2000])))).await;
                let victim = any(&present);
                victim.crash(&self.world.checker);
                victim.start(false);
                self.world.checker.count("crashes during a recovery", 1);
            }
            self.world.set_weather(Weather::fair());
        };
        tokio::join!(operator, crashes);
        for _ in 0..2 {
            for machine in &present {
                let stamp = |node: Arc<RunningNode>| async move {
                    Some(node.cluster.snapshot(None).await.err())
                };
                let has_stamp = async || match self.clients.on(machine.id, stamp).await? {
                    None => Some(()),
                    Some(refusal) => answer(refusal).await.and(None),
                };
                self.until("a stamp", has_stamp).await;
            }
            self.until("a write to every partition", || self.clients.write_everywhere()).await;
        }
    }

    async fn catalog_on(&self, machine: &Machine) -> Option<Arc<Catalog>> {
        let snapshot =
            |node: Arc<RunningNode>| async move { node.cluster.snapshot(None).await.ok() };
        Some(self.clients.on(machine.id, snapshot).await?.catalog)
    }

    fn latest_catalog(&self) -> Arc<Catalog> {
        self.latest_catalog_without(&[])
    }

    fn latest_catalog_without(&self, absent: &[NodeId]) -> Arc<Catalog> {
        let catalogs = self.present(absent).filter_map(|it| Some(it.node()?.cluster.catalog()));
        catalogs.max_by_key(|it| (it.epoch.number(), it.version)).expect("some node runs")
    }

    /// Reads what a forced recovery has left, and holds that against what it `owed`.
    async fn take_stock(
        &self,
        absent: &[NodeId],
        owed: &[Receipts],
        pin: Option<(Stamp, SnapshotId)>,
    ) -> Baseline {
        let checker = &self.world.checker;
        self.until("a read of every replica", || self.clients.read_everywhere()).await;
        let answers = checker.answers().into_iter();
        let stamp = answers.as_slice().last().expect("all have just answered").stamp;
        let receipts = Receipts::from_iter(answers.map(|it| (it.cell, it.content.receipts)));

        for (cell, numbers) in owed.iter().flatten() {
            let missing = Vec::from_iter(numbers.difference(&receipts[cell]));
            assert!(
                missing.is_empty(),
                "a recovery lost what a disk held: {missing:?} in {cell:?}"
            );
            let holders = |number| {
                owed.iter().filter(|it| it.get(cell).is_some_and(|it| it.contains(number))).count()
            };
            let alone = numbers.iter().filter(|number| holders(number) == 1);
            checker.count("writes that one disk had to supply", alone.count() as u64);
        }
        for machine in self.present(absent).filter(|_| pin.is_some()) {
            let read = |node: Arc<RunningNode>| async move {
                node.cluster.snapshot(pin.map(|(_, id)| id)).await.err()
            };
            let refusal = self.clients.on(machine.id, read).await.map(|error| error.kind);
            let too_old = Some(ErrorKind::SnapshotTooOld);
            assert_eq!(refusal, too_old, "a snapshot from before a recovery: {pin:?}");
        }
        if let Some((pin, _)) = pin {
            let delete = |node: Arc<RunningNode>| async move {
                let catalog = node.cluster.catalog();
                let (partition, counted) =
                    (catalog.partitions().next()?, (pin, Default::default()));
                let logged = node.cluster.writer.log_delete(
                    partition,
                    Deletion::of_nothing(),
                    counted,
                    None,
                    None,
                );
                Some(logged.await.is_ok())
            };
            let asked = self.present(absent).next().expect("some machine is present");
            let is_logged = self.clients.on(asked.id, delete).await == Some(true);
            let is_from_before = pin <= self.latest_catalog_without(absent).recovered;
            assert!(!(is_logged && is_from_before), "a count from before a recovery was deleted");
        }
        Baseline { receipts, first_write: checker.next_write(), stamp }
    }

    /// If one of these writes has not stayed whole, its table must refuse queries. The operator then accepts the loss.
    async fn check_transactions(&self, absent: &[NodeId], writes: Range<i64>, receipts: &Receipts) {
        let (checker, catalog) = (&self.world.checker, self.latest_catalog_without(absent));
        let entry = catalog.table_at(clients::TABLE, catalog.changed).expect("it has been read");
        let given_up = std::mem::take(&mut *GIVEN_UP.lock());
        let mut receipts = receipts.clone();
        for partition in entry.partitions() {
            let cell = Cell::Partition((partition.time.first, partition.shard));
            if given_up.contains(&partition.id) {
                receipts.remove(&cell);
            }
        }
        let (torn, short) = (checker.torn(writes.start, &receipts), entry.short_partitions());
        assert!(torn.is_empty() || !short.is_empty(), "a recovery has torn {torn:?} in silence");
        checker.count("torn transactions that made a table refuse queries", torn.len() as u64);
        checker.count_if(short.is_empty(), "recoveries that left every transaction whole");
        let give_up = |node: Arc<RunningNode>| {
            let change = Change::GiveUpFillings(short.clone());
            async move { node.cluster.change(change).await.ok() }
        };
        let asked = self.present(absent).next().expect("some machine is present");
        self.until("the loss to be accepted", || self.clients.on(asked.id, give_up)).await;
    }

    /// Starts the absent machines while clients work, and waits until the cluster is whole.
    async fn reunite(&'static self, absent: &[NodeId], epoch: &Epoch) {
        let is_in_line = |other: &Epoch| other == epoch || epoch.follows(other);
        let last_epoch = self.epoch_of_all();
        for backups in self.backups.lock().values_mut() {
            backups.retain(|backup| is_in_line(&backup.catalog.epoch));
        }
        let mut tasks = JoinSet::new();
        self.clients.start(&mut tasks);
        for machine in absent.iter().map(|&node| self.world.machine(node)) {
            match rand::random_range(0..3) {
                // It is from a separate recovery, so the operator must choose between the two.
                _ if !is_in_line(&last_epoch) => machine.wipe(),
                0 => machine.wipe(),
                1 => _ = self.restore(machine),
                _ => self.world.checker.count("disks that missed a recovery", 1),
            }
            EXPENDABLE.lock().insert(machine.id);
            machine.start(false);
        }
        sleep(STORM / 2).await;
        tasks.shutdown().await;

        for machine in &self.world.machines {
            self.until("the end of a drain", || self.drain(machine.id, false)).await;
        }
        self.until("a whole cluster", || self.is_whole()).await;
        EXPENDABLE.lock().clear();
        self.until("a write to every partition", || self.clients.write_everywhere()).await;
        self.until("every earlier snapshot", || self.clients.read_all_again()).await;
        self.until("the altered table", || alterations::check(self.clients)).await;
        self.until("the restored tables", || restores::check(self.clients)).await;
        self.until("equal digests", || self.world.digests_agree()).await;
    }

    async fn is_whole(&self) -> Option<()> {
        for machine in &self.world.machines {
            let catalog = self.catalog_on(machine).await?;
            let has_disk =
                |member| catalog.is_current(member) && catalog.nodes[&member.node].disk != 0;
            let all_placed = catalog.partitions().all(|it| {
                let current = it.replicas.iter().filter(|replica| has_disk(replica.member));
                current.count() == REPLICAS && !it.unsettled
            });
            let all_vote = catalog.voters.iter().filter(|&&it| has_disk(it)).count() >= REPLICAS;
            (all_placed && all_vote && catalog.leaving_voters.is_empty()).then_some(())?;
        }
        Some(())
    }

    async fn until<T, F: Future<Output = Option<T>>>(&self, what: &str, attempt: impl Fn() -> F) {
        let attempts = async {
            while attempt().await.is_none() {
                sleep(ms(100)).await;
            }
        };
        if timeout(PATIENCE, attempts).await.is_err() {
            for machine in &self.world.machines {
                tracing::info!("node {}: {:#?}", machine.id, self.world.report(machine).await);
            }
            panic!("no recovery: waited for {what}");
        }
    }
}

pub(super) fn copy_dir(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        match entry.path().is_dir() {
            true => copy_dir(&entry.path(), &to.join(entry.file_name())),
            false => _ = fs::copy(entry.path(), to.join(entry.file_name())).unwrap(),
        }
    }
}

#[test]
fn nothing_from_before_a_recovery_is_taken_for_something_after_it() {
    let seeds = if env::var_os("TREFOIL_SEEDS").is_some() { seeds_to_run() } else { SEEDS };
    let is_whole_run = seeds.clone().count() >= SEEDS.count();
    let mut outcomes = endure_all(seeds, |command: &mut Command| _ = command.env(WANTED, "1"));
    if is_whole_run {
        outcomes.extend(endure_all(AIMED_SEEDS, |command| _ = command.env(WANTED, AIMED)));
    }
    for what in COVERAGE {
        let times = times_of(what, &outcomes);
        println!("{times:>9} {what}");
        assert!(times > 0 || outcomes.len() < SEEDS.count(), "the stories had no {what}");
    }
}
