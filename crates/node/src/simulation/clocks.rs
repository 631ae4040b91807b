//! Storms in which the clocks go wrong together, on top of all the other faults.
//!
//! Most or all clocks jump forwards or backwards, while the nodes run or while all are down, and in some
//! storms an operator accepts whatever they say. A table with a retention is written and read meanwhile,
//! under the same [checker](super::checker) as the usual one. In addition:
//!
//! - Stamps never outrun elapsed time by more than the documented bound.
//! - Without an operator no window expires, and until a node restarts, the time keeps that bound too.
//! - A snapshot keeps its time and its windows, whatever happens to either afterwards.
//! - Once the clocks are right and accepted, so is the time, and every saved row is on every replica.

use std::collections::BTreeMap;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use trefoil_catalog::Catalog;
use trefoil_cluster::{Cluster, Snapshot};
use trefoil_model::{Stamp, Table, TableChanges};

use super::checker::{Answer, Cell};
use super::clients::{self, Clients};
use super::machine::RunningNode;
use super::weather::{any, ms, up_to};
use super::world::World;
use super::{ambient, endure_all, seeds_to_run, times_of};

/// Set in a process whose seed is to be such a storm.
const WANTED: &str = "TREFOIL_SIMULATED_CLOCKS";
const TABLE: &str = "kept";
const HOUR: i64 = 3_600_000;
const DAY: i64 = 24 * HOUR;
const RETENTION: Duration = Duration::from_secs(10 * 86_400);
/// Errors of clocks, in milliseconds. Only the first two are small enough for stamps to follow.
const ERRORS: [i64; 8] =
    [200_000, -200_000, 2 * HOUR, -2 * HOUR, 100 * DAY, -100 * DAY, 100 * DAY, 0];
/// The most that stamps gain when every voter has been down.
const GAIN_OF_RESTART: Duration = Duration::from_secs(300);
/// A new leader starts at the old one's ceiling, and a clock's reading takes a while to arrive.
const SLACK: Duration = Duration::from_secs(5);
const COVERAGE: [&str; 5] = [
    "jumps of most clocks",
    "restarts with wrong clocks",
    "snapshots after an unconfirmed outage",
    "snapshots with expired windows",
    "snapshots read again",
];

pub fn are_wanted() -> bool {
    std::env::var_os(WANTED).is_some()
}

/// What has been done to the clocks so far, and what snapshots have shown.
#[derive(Default)]
struct Record {
    /// Whether all the windows have been opened.
    has_begun: bool,
    crashes: u32,
    had_small_error: bool,
    had_operator: bool,
    /// The time of each snapshot, and the windows that it saw.
    snapshots: BTreeMap<Stamp, (i64, Vec<i64>)>,
}

pub struct ClockStorm {
    world: &'static World,
    clients: Clients,
    /// The starts of the windows that are written: the present one, and two older ones.
    windows: [i64; 3],
    record: Mutex<Record>,
}

impl ClockStorm {
    /// Creates the table and its windows, in fair weather, if this seed is to be such a storm.
    pub async fn prepare(world: &'static World, clients: Clients) -> Option<&'static Self> {
        are_wanted().then_some(())?;
        let changes = TableChanges { retention: Some(Some(RETENTION)), ..Default::default() };
        let table: Table = clients::table(TABLE).altered(&changes).expect("it is well defined");
        let now = ambient::true_time().0;
        let windows = [0, 3, 8].map(|days| table.window_of(now - days * DAY * 1000).first);
        let storm = Self { world, clients, windows, record: Mutex::default() };
        let storm: &Self = Box::leak(Box::new(storm));
        let create =
            |node: Arc<RunningNode>| async move { node.cluster.create_table(table).await.ok() };
        clients.on(world.machines[0].id, create).await.expect("the weather is fair");
        storm.write(windows.into()).await.expect("the weather is fair");
        storm.record.lock().has_begun = true;
        Some(storm)
    }

    pub fn start(&'static self, tasks: &mut JoinSet<()>) {
        self.world.spawn(self.keep_watching());
        tasks.spawn(self.keep_jumping(rand::random()));
        tasks.spawn(async move {
            loop {
                let window = any(&self.windows);
                let call = self.world.spawn(async move {
                    if rand::random() {
                        self.write(vec![window]).await;
                    }
                    self.read(window).await;
                });
                let _ = timeout(ms(400), call).await;
                sleep(up_to(ms(200))).await;
            }
        });
    }

    /// Other faults crash machines and set clocks too, and the bounds depend on both.
    async fn keep_watching(&self) {
        let mut were_up = self.world.machines.len();
        loop {
            let up = self.world.machines.iter().filter(|it| it.node().is_some()).count();
            let errors = self.world.machines.iter().map(|it| it.condition.lock().skew_millis);
            let has_small_error =
                errors.into_iter().any(|error| error != 0 && error.abs() < HOUR / 10);
            {
                let mut record = self.record.lock();
                record.crashes += u32::from(up < std::mem::replace(&mut were_up, up));
                record.had_small_error |= has_small_error;
            }
            sleep(Duration::from_micros(1)).await;
        }
    }

    async fn keep_jumping(&'static self, has_operator: bool) {
        let World { machines, checker, .. } = self.world;
        loop {
            sleep(up_to(ms(4000))).await;
            let (error, spared) = (any(&ERRORS), rand::random_range(0..2 * machines.len()));
            tracing::info!("all clocks but number {spared} are wrong by {error} ms");
            for (_, machine) in machines.iter().enumerate().filter(|&(at, _)| at != spared) {
                machine.condition.lock().skew_millis = error;
            }
            checker.count_if(error != 0, "jumps of most clocks");
            if rand::random_bool(0.25) {
                machines.iter().for_each(|machine| machine.crash(checker));
                sleep(up_to(ms(500))).await;
                machines.iter().for_each(|machine| machine.start(false));
                checker.count_if(error != 0, "restarts with wrong clocks");
            }
            if has_operator && rand::random() {
                sleep(up_to(ms(2000))).await;
                self.world.spawn(async move { _ = self.accept_clocks().await });
            }
        }
    }

    async fn accept_clocks(&self) -> Option<()> {
        self.record.lock().had_operator = true;
        let accept =
            |node: Arc<RunningNode>| async move { node.cluster.accept_clocks().await.ok() };
        self.clients.on(self.world.any_machine().id, accept).await
    }

    /// Sets the clocks right, and then succeeds once the cluster is as if they had never been wrong.
    pub async fn recover(&'static self) -> Option<()> {
        self.world.machines.iter().for_each(|machine| machine.condition.lock().skew_millis = 0);
        self.accept_clocks().await?;
        let take = |node: Arc<RunningNode>| async move { self.snapshot(&node).await };
        let last = self.clients.on(self.world.any_machine().id, take).await?;
        (last.now().abs_diff(ambient::true_time().0) < SLACK.as_micros() as u64).then_some(())?;
        self.write(self.windows.into()).await?;
        for window in self.windows {
            self.read(window).await?;
        }
        for (&stamp, then) in self.record.lock().snapshots.range(last.stamp.horizon()..last.stamp) {
            assert_eq!(&seen_at(&last.catalog, stamp), then, "snapshot {stamp} has changed");
            self.world.checker.count("snapshots read again", 1);
        }
        Some(())
    }

    /// A fresh snapshot, held against the bounds.
    async fn snapshot(&self, node: &RunningNode) -> Option<Snapshot> {
        // The node may be paused between the stamp and its use.
        let asked = ambient::true_time();
        let snapshot = self.clients.snapshot(node, None).await?;
        let Snapshot { stamp, catalog } = &snapshot;
        let (seen, checker) = (seen_at(catalog, *stamp), &self.world.checker);
        let mut record = self.record.lock();
        if !record.has_begun {
            return Some(snapshot);
        }

        let slewed = ambient::elapsed() / 10 + GAIN_OF_RESTART * record.crashes;
        let bound = SLACK + if record.had_small_error { slewed } else { Duration::ZERO };
        let now = ambient::true_time();
        assert!(*stamp < now.plus(bound), "stamps outran elapsed time: {stamp} at {now}");
        let is_timely = (asked.minus(bound).0..now.plus(bound).0).contains(&seen.0);
        assert!(is_timely || record.had_operator || record.crashes > 0, "the time followed a jump");

        let has_all = seen.1.len() == self.windows.len();
        assert!(has_all || record.had_operator, "a window expired with no operator's word");
        checker.count_if(!has_all, "snapshots with expired windows");
        let is_unconfirmed = !catalog.time.unconfirmed().is_zero();
        checker.count_if(is_unconfirmed, "snapshots after an unconfirmed outage");
        record.snapshots.insert(*stamp, seen);
        Some(snapshot)
    }

    async fn write(&'static self, windows: Vec<i64>) -> Option<()> {
        let write = |node: Arc<RunningNode>| async move {
            let (snapshot, checker) = (self.snapshot(&node).await?, &self.world.checker);
            let entry = snapshot.catalog.table_at(TABLE, snapshot.stamp)?;
            let partitions = Vec::from_iter(windows.iter().map(|&window| (window, 0)));
            let number = checker.sent(partitions.iter().map(|&at| Cell::Partition(at)).collect());
            let rows =
                clients::rows(&entry.table, &partitions, number).expect("they fit the table");
            checker
                .ended(number, node.cluster.write(&snapshot, entry.id, rows.into()).await.map(drop))
        };
        self.clients.on(self.world.any_machine().id, write).await
    }

    /// Succeeds if the window has not expired, and every replica answers.
    async fn read(&'static self, window: i64) -> Option<()> {
        let (began, cell) = (Some(Instant::now()), Cell::Partition((window, 0)));
        let prepare = |node: Arc<RunningNode>| async move {
            let Snapshot { stamp, catalog } = self.snapshot(&node).await?;
            let entry = catalog.table_at(TABLE, stamp)?.as_of(stamp);
            let partitions = &entry.windows.get(&window)?.partitions[..1];
            Some((partitions[0].clone(), node.cluster.thresholds(partitions, stamp)[0], stamp))
        };
        let (partition, threshold, stamp) =
            self.clients.on(self.world.any_machine().id, prepare).await?;
        let id = partition.id;
        for node in partition.nodes() {
            let scan = |replica: Arc<RunningNode>| async move {
                clients::scan(&replica.cluster.view(id, Some(threshold)).await.ok()?, stamp)
            };
            let content = self.clients.on(node, scan).await?;
            self.world.checker.answered(Answer { cell, stamp, began, node, content });
        }
        Some(())
    }
}

fn seen_at(catalog: &Catalog, stamp: Stamp) -> (i64, Vec<i64>) {
    let entry = catalog.table_at(TABLE, stamp).expect("it is never dropped").as_of(stamp);
    (catalog.time.at(stamp), entry.windows.keys().copied().collect())
}

fn with_wrong_clocks(command: &mut Command) {
    command.env(WANTED, "1");
}

#[test]
fn nothing_is_lost_to_clocks_that_are_wrong_together() {
    let seeds = seeds_to_run();
    let outcomes = endure_all(seeds.clone(), with_wrong_clocks);
    let are_few = seeds.count() < 60;
    for what in COVERAGE {
        let times = times_of(what, &outcomes);
        println!("{times:>9} {what}");
        assert!(times * 2 >= outcomes.len() as u64 || are_few, "too few {what}");
    }
}
