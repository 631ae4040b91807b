//! The clients that use transactions, which are at work in every storm.
//!
//! A transaction is a numbered write like the [others](super::clients), made in several statements. It may be guarded or
//! serializable, create a table, roll statements back, delete rows that it has added, read its own, and be given up at any
//! moment. Rows that must never show belong to a write that the checker takes for refused.
//!
//! The stamps of the commits are taken from the nodes' catalogs, so that the last audit can read just before and at each.
//!
//! In storms of their own, coordinators crash in the middle of transactions. At the end of those, time leaps past every lease,
//! and the staged parts must go.

use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use trefoil_catalog::{Change, TRANSACTION_LEASE, TableEntry};
use trefoil_cluster::{Cluster, Commit, Snapshot, Transaction};
use trefoil_model::{
    Author, Deletion, ErrorKind, NodeId, OnConflict, Result, Rows, Sender, Stamp, TimeRange,
};

use super::checker::{Cell, Terms};
use super::clients::{self, Clients, IMPATIENCE, TABLE};
use super::machine::{Machine, RunningNode};
use super::weather::{any, ms, up_to};
use super::world::{World, world};
use super::{ambient, endure_some};

/// Set in a process whose seed is to be a storm in which coordinators crash.
const WANTED: &str = "TREFOIL_SIMULATED_CRASHING_COORDINATORS";
const SEEDS: std::ops::Range<u64> = 0..24;
/// No transaction has so many parts in one partition.
const MOST_PARTS: i64 = 32;

/// A window and a shard.
type Place = (i64, u32);

fn are_crashes_wanted() -> bool {
    std::env::var_os(WANTED).is_some()
}

pub fn start(clients: Clients, tasks: &mut JoinSet<()>) {
    for _ in 0..if are_crashes_wanted() { 5 } else { 2 } {
        tasks.spawn(async move {
            loop {
                let _ = timeout(IMPATIENCE, world().spawn(transact(clients))).await;
                sleep(up_to(ms(any(&[20, 400])))).await;
            }
        });
    }
}

/// Has the audit read around each commit that a machine's node hears of.
pub async fn keep_noting_commits(machine: &'static Machine) {
    loop {
        let Some(mut versions) = machine.node().map(|it| it.cluster.catalog.copy.watch_all())
        else {
            sleep(ms(20)).await;
            continue;
        };
        while let Ok(Ok(())) = timeout(ms(500), versions.changed()).await {
            let catalog = versions.borrow_and_update().clone();
            for partition in catalog.partitions_to_publish().filter_map(|it| catalog.partition(it))
            {
                let cell = Cell::Partition((partition.time.first, partition.shard));
                let is_checked = catalog.tables[&partition.table].table.name == TABLE;
                for commit in catalog.unpublished(partition.id).filter(|_| is_checked) {
                    for before in [0, 1, MOST_PARTS] {
                        world().checker.audit_at([cell], Stamp(commit.stamp.0 - before));
                    }
                }
            }
        }
    }
}

async fn transact(clients: Clients) {
    let (machine, checker) = (world().any_machine(), &world().checker);
    // Most transactions take some tens of milliseconds, so this ends them at any of their steps.
    let lifetime = up_to(ms(any(&[30, 150, 600])));
    let work = clients.on(machine.id, |node| run(clients, node));
    if rand::random_bool(0.88) {
        work.await;
    } else if are_crashes_wanted() && rand::random_bool(0.4) {
        let mut work = std::pin::pin!(work);
        if timeout(lifetime, &mut work).await.is_err() && machine.node().is_some() {
            checker.count("coordinators crashed", 1);
            machine.crash(checker);
            sleep(up_to(ms(300))).await;
            machine.start(false);
        }
    } else {
        checker.count_if(timeout(lifetime, work).await.is_err(), "transactions given up");
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Blind,
    /// It leaves only receipts, whose keys must be new. So it is guarded, and conflicts with nobody.
    Insert,
    /// It sets the registers as an `UPDATE` does.
    Update,
    RepeatableRead,
    Serializable,
}

/// A transaction that is under way.
struct Open {
    node: Arc<RunningNode>,
    transaction: Arc<dyn Transaction>,
    /// The snapshot of its first statement.
    snapshot: Snapshot,
    entry: Arc<TableEntry>,
    kind: Kind,
    number: i64,
}

async fn run(clients: Clients, node: Arc<RunningNode>) -> Option<()> {
    use Kind::*;
    let kind = any(&[Blind, Insert, Insert, Update, Update, RepeatableRead, Serializable]);
    // Other clients keep the first window so busy that few guarded registers stay as they were read.
    let avoids_writers = !matches!(kind, Blind | Insert) && rand::random_bool(0.8);
    let places = clients::partitions().filter(|&(window, _)| window > 0 || !avoids_writers);
    let places = places.choose_multiple(&mut rand::rng(), any(&[1, 2, 2, 3]));
    let defines = rand::random_bool(0.1);
    let open = Open::begin(clients, node, kind, (&places, defines)).await?;
    let outcome = async {
        for &place in &places {
            open.write_to(place).await?;
            sleep(up_to(ms(any(&[0, 0, 0, 0, 0, 0, 30, 700])))).await;
        }
        if rand::random_bool(0.3) {
            open.read_own_rows(clients).await?;
        }
        if rand::random_bool(0.1) {
            return Err(ErrorKind::Cancelled.error("it is rolled back"));
        }
        Ok(())
    };
    // Only a commit can leave the outcome unknown.
    let outcome = match outcome.await {
        Ok(()) => open.commit(defines).await,
        Err(error) => Err(ErrorKind::Cancelled.error(error.message)),
    };
    let checker = &world().checker;
    checker.count_if(outcome.is_ok(), &format!("commits: {kind:?}"));
    checker.count_if(outcome.is_ok() && defines, "commits with definitions");
    let is_conflict = outcome.as_ref().is_err_and(|it| it.kind == ErrorKind::Conflict);
    checker.count_if(is_conflict, "commits that met a conflict");
    clients.look_for_a_recovery();
    checker.ended(open.number, outcome)
}

impl Open {
    async fn begin(
        clients: Clients,
        node: Arc<RunningNode>,
        kind: Kind,
        (places, defines): (&[Place], bool),
    ) -> Option<Self> {
        let snapshot = clients.snapshot(&node, None).await?;
        let entry = snapshot.catalog.table_at(TABLE, snapshot.stamp)?.clone();
        let sender = Sender::new(Author(rand::random()));
        let transaction = node.cluster.begin(sender, any(&[0, 0, 1 << 20])).ok()?;

        let stamp = snapshot.stamp;
        let terms = Terms {
            spares_registers: kind == Kind::Insert,
            guard: (!matches!(kind, Kind::Blind | Kind::Insert)).then_some(stamp),
            serializable: (kind == Kind::Serializable).then_some(stamp),
        };
        let cells = places.iter().map(|&place| Cell::Partition(place));
        let checker = &world().checker;
        match kind {
            Kind::Serializable => {
                checker.audit_at(clients::partitions().map(Cell::Partition), stamp)
            }
            _ if terms.guard.is_some() => checker.audit_at(cells.clone(), stamp),
            _ => {}
        }
        let number =
            checker.sent_on(terms, cells.chain(defines.then_some(Cell::Catalog)).collect());
        Some(Self { node, transaction, snapshot, entry, kind, number })
    }

    async fn write(&self, rows: Rows, on_conflict: OnConflict) -> Result<()> {
        let holds = matches!(self.kind, Kind::RepeatableRead | Kind::Serializable);
        let (rows, held) = (Rows { on_conflict, ..rows }, holds.then_some(self.snapshot.stamp));
        self.transaction.write(&self.snapshot, self.entry.id, rows.into(), held).await.map(drop)
    }

    /// Leaves the receipt and sets the register, among statements that must leave no trace.
    async fn write_to(&self, place: Place) -> Result<()> {
        let table = &self.entry.table;
        let rows = clients::rows(table, &[place], self.number)?;
        let (receipt, register) = (rows.slice(0..1), rows.slice(1..2));
        match self.kind {
            Kind::Insert => self.write(receipt, OnConflict::Fail).await?,
            Kind::Update => {
                let OnConflict::Update(set) = OnConflict::set(table, &table.values) else {
                    unreachable!("it assigns the columns");
                };
                self.write(register, OnConflict::UpdateAsRead(self.snapshot.stamp, set)).await?;
                self.write(receipt, OnConflict::Replace).await?;
            }
            _ => self.write(rows, OnConflict::Replace).await?,
        }
        match rand::random_range(0..10) {
            0 | 1 => {
                let savepoint = self.transaction.savepoint();
                let outcome = self.write(self.unwanted_rows(place)?, OnConflict::Replace).await;
                self.transaction.roll_back_to(savepoint);
                world().checker.count_if(outcome.is_ok(), "statements rolled back");
                Ok(())
            }
            2 => self.add_and_delete(place).await,
            _ => Ok(()),
        }
    }

    /// A receipt and a register of a write that has been refused.
    fn unwanted_rows(&self, (time, shard): Place) -> Result<Rows> {
        let number = world().checker.never_sent(Cell::Partition((clients::window_of(time), shard)));
        clients::rows(&self.entry.table, &[(time, shard)], number)
    }

    /// Nobody commits a row at a window's second microsecond, so no write changes that range.
    async fn add_and_delete(&self, (window, shard): Place) -> Result<()> {
        self.write(self.unwanted_rows((window + 1, shard))?, OnConflict::Replace).await?;
        let time = TimeRange { first: window + 1, last: window + 1 };
        let (rows, table) = (Deletion { time, ..Deletion::default() }, self.entry.id);
        let now = self.node.cluster.snapshot(None).await?;
        let (counted, own) = self.transaction.count_to_delete(&now, table, rows).await?;
        assert_eq!((counted.total(), own), (0, 2), "a transaction has miscounted its own rows");
        world().checker.count("own rows deleted", own);
        self.transaction.delete(table, counted).await
    }

    /// Each branch must be the partition at a fresh snapshot, with the transaction's receipt and register.
    async fn read_own_rows(&self, clients: Clients) -> Result<()> {
        let own = self.transaction.own_writes().await?.remove(&self.entry.id);
        let own = own.expect("it has written to the table").partitions;
        let Snapshot { stamp, catalog } = self.node.cluster.snapshot(None).await?;
        let all = catalog.partitions().filter_map(|it| Some((it, own.get(&it.id)?.clone())));
        for (partition, staged) in Vec::from_iter(all) {
            let threshold = self.node.cluster.thresholds(std::slice::from_ref(partition), stamp)[0];
            let (id, holder) = (partition.id, any(&Vec::from_iter(partition.nodes())));
            let read = |replica: Arc<RunningNode>| async move {
                let branch = replica.cluster.branch(id, (threshold, stamp), &staged).await.ok()?;
                let shared = replica.cluster.view(id, Some(threshold)).await.ok()?;
                clients::scan(&branch, branch.last_write()).zip(clients::scan(&shared, stamp))
            };
            let Some((found, mut expected)) = clients.on(holder, read).boxed().await else {
                continue;
            };
            assert!(
                expected.receipts.insert(self.number),
                "an open transaction shows: {}",
                self.number
            );
            if self.kind != Kind::Insert {
                expected.register = Some(self.number);
            }
            assert_eq!(found, expected, "a branch of {id} at {stamp} is wrong for {}", self.number);
            world().checker.count("branches read", 1);
        }
        Ok(())
    }

    async fn commit(&self, defines: bool) -> Result<()> {
        let change = defines.then(|| Change::CreateTable {
            table: clients::table(&self.number.to_string()).into(),
            request: rand::random(),
        });
        let read = (self.snapshot.stamp, vec![self.entry.id]);
        let serializable = (self.kind == Kind::Serializable).then_some(read);
        self.transaction.commit(Commit { change, serializable, ..Commit::default() }).await
    }
}

/// Once all is calm, every commit must have been published, and no part may stay staged beyond its lease.
pub async fn check_tidy(world: &'static World, clients: Clients) {
    let nodes = || world.machines.iter().map(Machine::node).collect::<Option<Vec<_>>>();
    let is_published =
        |node: &Arc<RunningNode>| node.cluster.catalog().partitions_to_publish().next().is_none();
    world
        .insist("every commit to be published", async || {
            nodes()?.iter().all(is_published).then_some(())
        })
        .await;
    if !are_crashes_wanted() {
        return;
    }
    let staged = || {
        let of = |node: Arc<RunningNode>| {
            let catalog = node.cluster.catalog();
            let views = catalog.partitions().filter_map(|it| node.cluster.local.view_now(it.id));
            views.map(|view| view.staged_transactions().len() as u64).sum::<u64>()
        };
        Some(nodes()?.into_iter().map(of).sum::<u64>())
    };
    world.checker.count("staged parts left by the dead", staged().unwrap_or(0));

    let held = Arc::new(Mutex::new(None));
    let stage = |node: Arc<RunningNode>| {
        let held = held.clone();
        async move {
            let places = Vec::from_iter(clients::partitions());
            let open = Open::begin(clients, node, Kind::Blind, (&places, false)).await?;
            for &place in &places {
                open.write_to(place).await.ok()?;
            }
            open.transaction.own_writes().await.ok()?;
            *held.lock() = Some(open);
            Some(())
        }
    };
    world.insist("a transaction to stage its parts", || clients.on(NodeId(1), stage)).await;
    // Its coordinator stands still until after its lease, and some or all of its parts may be gone by its commit.
    ambient::advance(TRANSACTION_LEASE + Duration::from_secs(1));
    sleep(up_to(ms(any(&[0, 200, 5000])))).await;
    let open = held.lock().take().expect("it has staged its parts");
    let commit = |_| async move {
        let outcome = open.commit(false).await;
        world.checker.count_if(outcome.is_err(), "commits refused after their lease");
        world.checker.ended(open.number, outcome)
    };
    clients.on(NodeId(1), commit).await;
    world.insist("staged parts to be discarded", async || (staged()? == 0).then_some(())).await;
    world.insist("a read after the leases", || clients.read_everywhere()).await;
}

#[test]
fn a_transaction_is_all_or_nothing_wherever_its_coordinator_crashes() {
    let wanted = [
        "coordinators crashed",
        "unacknowledged writes that took effect",
        "staged parts left by the dead",
        "commits refused after their lease",
    ];
    endure_some(SEEDS, |command: &mut Command| _ = command.env(WANTED, "1"), &wanted);
}
