//! The clients, which use a node as SQL does, through [`Cluster`].
//!
//! Writes are numbered. In each partition that it touches, write `n` leaves a *receipt*, a row that
//! nothing replaces, and sets the partition's one *register* to `n`. So an answer says which writes it
//! includes, and which of them came last. Creating a table is a write too, with itself for a receipt.
//!
//! A read asks every replica, where a query would ask one, and each answer is checked.

use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::Int64Type;
use futures::future::join_all;
use rand::seq::IteratorRandom;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use trefoil_cluster::{Cluster, Snapshot};
use trefoil_model::{
    Column, ColumnType, ErrorKind, Filter, NodeId, Result, Rows, SnapshotId, Stamp, Table,
    TableDefinition, Tag, Threshold,
};
use trefoil_store::View;

use super::ambient;
use super::checker::{Answer, Cell, Content};
use super::failing_calls;
use super::machine::RunningNode;
use super::presumptions::{self, Presumption};
use super::weather::{any, ms, up_to};
use super::world::World;

pub const TABLE: &str = "readings";
const WINDOW: Duration = Duration::from_secs(3600);
const WINDOWS: i64 = 3;
const SHARDS: u32 = 2;
const REGISTER: i64 = -1;
const LAST_STAMP: Stamp = Stamp(i64::MAX - 1);
const CLIENTS: usize = 6;
/// A client leaves a call to itself after this long, so that one slow node does not idle them all.
pub const IMPATIENCE: Duration = Duration::from_millis(400);
/// A new leader starts at the old one's ceiling, so stamps may be a little ahead of good clocks.
const STAMPS_AHEAD: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq)]
enum Recency {
    Fresh,
    /// Fresh, by the client that looks out for seals. The others must meet enough of those without its help.
    Sealed,
    Pinned(SnapshotId),
    Stale,
    /// Fresh, and then again at every stamp that the partition has ever been read at.
    Audit,
}

#[derive(Clone, Copy)]
pub struct Clients(&'static World);

pub fn table(name: &str) -> Table {
    let names = ["time", "site", "key", "value"].map(String::from);
    let column = |name: &String| {
        let ty = if name == "time" { ColumnType::Timestamp } else { ColumnType::Int64 };
        Column { name: name.clone(), ty }
    };
    let definition = TableDefinition {
        name: name.into(),
        columns: names.iter().map(column).collect(),
        primary_key: names[..3].into(),
        shard_by: names[1..2].into(),
        shards: Some(SHARDS),
        time_window: Some(WINDOW),
        ..TableDefinition::default()
    };
    Table::new(definition).expect("it is well defined")
}

/// The partitions, as their windows' first microseconds and their shards.
pub fn partitions() -> impl Iterator<Item = (i64, u32)> {
    let windows = (0..WINDOWS).map(|window| window * WINDOW.as_micros() as i64);
    windows.flat_map(|window| (0..SHARDS).map(move |shard| (window, shard)))
}

pub fn window_of(time: i64) -> i64 {
    time - time % WINDOW.as_micros() as i64
}

pub fn rows(table: &Table, partitions: &[(i64, u32)], number: i64) -> Result<Rows> {
    let row = |&(time, shard): &(i64, u32), key| {
        let site = (0..).find(|&site| Table::shard_of([&Tag::Integer(site)], SHARDS) == shard);
        [time, site.expect("some site hashes to it"), key, number]
    };
    let rows: Vec<_> = partitions.iter().flat_map(|p| [row(p, number), row(p, REGISTER)]).collect();
    let column = |(at, column): (usize, &Column)| -> (String, ArrayRef) {
        let numbers = Int64Array::from_iter_values(rows.iter().map(|row| row[at]));
        (column.name.clone(), cast(&numbers, &column.ty.arrow()).expect("all are integers"))
    };
    let batch = RecordBatch::try_from_iter(table.columns.iter().enumerate().map(column));
    Rows::from_batches(table, &[batch.expect("the columns are of one length")])
}

impl Clients {
    pub async fn create_table(world: &'static World) -> Self {
        let created = Self(world).on(NodeId(1), |node| async move {
            node.cluster.create_table(table(TABLE)).await.ok()
        });
        created.await.expect("a table can be created in fair weather");
        Self(world)
    }

    pub fn start(self, tasks: &mut JoinSet<()>) {
        let (rest, new_tables) = (ms(any(&[60, 200])), any(&[0.01, 0.01, 0.15]));
        (0..CLIENTS).for_each(|_| _ = tasks.spawn(self.keep_working(rest, new_tables)));
        tasks.spawn(self.keep_reading_sealed());
        super::transactions::start(self, tasks);
    }

    /// A seal may last only moments, so one more client looks out for them.
    async fn keep_reading_sealed(self) {
        loop {
            sleep(up_to(ms(300))).await;
            let catalog = self.0.any_machine().node().map(|node| node.cluster.catalog());
            let Some(catalog) = catalog else { continue };
            let entry = catalog.table_at(TABLE, catalog.changed);
            let sealed =
                entry.iter().flat_map(|it| it.partitions()).filter(|it| it.seal().is_some());
            let some =
                sealed.map(|it| (it.time.first, it.shard)).choose_multiple(&mut rand::rng(), 2);
            if !some.is_empty() {
                let call = self.0.spawn(async move { _ = self.read(some, Recency::Sealed).await });
                let _ = timeout(IMPATIENCE, call).await;
            }
        }
    }

    async fn keep_working(self, rest: Duration, new_tables: f64) {
        loop {
            let call = match rand::random_bool(new_tables) {
                true => self.0.spawn(async move { _ = self.create_another_table().await }),
                false => self.0.spawn(async move { _ = self.act().await }),
            };
            let _ = timeout(IMPATIENCE, call).await;
            sleep(up_to(rest)).await;
        }
    }

    async fn act(self) -> Option<()> {
        // The first window is busy, and the others are quiet for long enough to be sealed.
        let among = if rand::random_bool(0.75) { SHARDS as usize } else { usize::MAX };
        let some = partitions().take(among).choose_multiple(&mut rand::rng(), any(&[1, 1, 2]));
        let any_three = partitions().choose_multiple(&mut rand::rng(), 3);
        match rand::random_range(0..50) {
            0..15 => self.write(some).await,
            15..25 => {
                self.write(some.clone()).await?;
                self.read(some, Recency::Fresh).await
            }
            25..32 => self.read(some, Recency::Fresh).await,
            32..39 => self.read(any_three, Recency::Fresh).await,
            39..45 => self.read(any_three, Recency::Stale).await,
            _ => {
                // A stamp that has been read at, or one near it that may not even have been issued.
                let known = Stamp(self.0.checker.any_snapshot()?.1.0);
                let near = any(&[known, known.minus(up_to(ms(500))), known.plus(up_to(ms(2000)))]);
                self.read(any_three, Recency::Pinned(SnapshotId(near.0))).await
            }
        }
    }

    pub async fn write_everywhere(self) -> Option<()> {
        self.write(partitions().collect()).await
    }

    pub async fn read_everywhere(self) -> Option<()> {
        self.read(partitions().collect(), Recency::Fresh).await
    }

    pub async fn read_all_again(self) -> Option<()> {
        self.read(partitions().collect(), Recency::Audit).await
    }

    pub async fn on<T, F>(self, node: NodeId, work: impl FnOnce(Arc<RunningNode>) -> F) -> Option<T>
    where
        T: Send + 'static,
        F: Future<Output = Option<T>> + Send + 'static,
    {
        let node = self.0.machine(node).node()?;
        node.run(work(node.clone())).await?
    }

    pub async fn snapshot(
        self,
        node: &RunningNode,
        pinned: Option<SnapshotId>,
    ) -> Option<Snapshot> {
        let asked = Instant::now();
        let snapshot = node.cluster.snapshot(pinned).await.ok()?;
        if pinned.is_none() {
            self.0.checker.stamped(asked, snapshot.stamp, snapshot.id(), &snapshot.catalog.epoch);
            let is_timely = snapshot.stamp < ambient::true_time().plus(STAMPS_AHEAD);
            assert!(is_timely || self.0.setup.all_clocks_are_wild, "one wild clock moved the time");
        }
        Some(snapshot)
    }

    async fn write(self, partitions: Vec<(i64, u32)>) -> Option<()> {
        let checker = &self.0.checker;
        let write = |node: Arc<RunningNode>| async move {
            let presumption = Presumption::of(&node);
            let snapshot = match &presumption {
                Some(presumption) => presumption.snapshot.clone(),
                None => self.snapshot(&node, None).await?,
            };
            let entry = snapshot.catalog.table_at(TABLE, snapshot.stamp)?;
            // A long statement has its snapshot well before its rows.
            sleep(up_to(ms(any(&[0, 0, 0, 0, 1500])))).await;
            let number = checker.sent(partitions.iter().map(|&at| Cell::Partition(at)).collect());
            let rows = rows(&entry.table, &partitions, number).expect("they fit the table");
            let mut rows = super::parts::gather(rows);
            rows.is_presumed = presumption.is_some();
            let outcome = node.cluster.write(&snapshot, entry.id, rows).await.map(drop);
            presumption.inspect(|it| it.check(&outcome));
            self.look_for_a_recovery();
            checker.ended(number, outcome)
        };
        self.on(self.0.any_machine().id, write).await
    }

    pub fn look_for_a_recovery(self) {
        for node in self.0.machines.iter().filter_map(|machine| machine.node()) {
            self.0.checker.note_recovery(node.cluster.catalog().recovered);
        }
    }

    async fn create_another_table(self) -> Option<()> {
        let checker = &self.0.checker;
        let create = |node: Arc<RunningNode>| async move {
            let number = checker.sent(vec![Cell::Catalog]);
            checker.ended(number, node.cluster.create_table(table(&number.to_string())).await)?;
            presumptions::note_created(number.to_string());
            Some(())
        };
        self.on(self.0.any_machine().id, create).await
    }

    /// Succeeds if every replica answers.
    async fn read(self, wanted: Vec<(i64, u32)>, recency: Recency) -> Option<()> {
        let (checker, gateway) = (&self.0.checker, self.0.any_machine().id);
        let prepare = |node: Arc<RunningNode>| async move {
            let began = Instant::now();
            let (Snapshot { stamp, catalog }, began) = match recency {
                Recency::Fresh | Recency::Sealed | Recency::Audit => {
                    (self.snapshot(&node, None).await?, Some(began))
                }
                Recency::Pinned(id) => (self.snapshot(&node, Some(id)).await?, None),
                Recency::Stale => {
                    let _lease = node.cluster.lease_stale_reads();
                    node.cluster.stale_snapshot().map(|cut| (cut.snapshot, Some(cut.asked)))?
                }
            };
            self.look_for_a_recovery();
            let answer = move |cell, node, content| Answer { cell, stamp, began, node, content };
            let tables = catalog.tables_at(stamp).filter_map(|entry| entry.table.name.parse().ok());
            let tables = Content { receipts: tables.collect(), register: None };
            checker.answered(answer(Cell::Catalog, gateway, tables));

            let entry = catalog.table_at(TABLE, stamp)?.as_of(stamp);
            let mut found = Vec::new();
            for at @ (window, shard) in wanted {
                match entry.windows.get(&window) {
                    Some(window) => found.push(window.partitions[shard as usize].clone()),
                    None => {
                        checker.answered(answer(Cell::Partition(at), gateway, Content::default()))
                    }
                }
            }
            let thresholds = node.cluster.thresholds(&found, stamp);
            Some((found, thresholds, stamp, answer))
        };
        let (found, thresholds, stamp, answer) = self.on(gateway, prepare).await?;

        let mut scans = Vec::new();
        for (partition, threshold) in found.iter().zip(thresholds) {
            let (id, is_sealed) = (partition.id, partition.seal().is_some());
            let cell = Cell::Partition((partition.time.first, partition.shard));
            scans.extend(partition.nodes().map(|node| async move {
                let read = |replica: Arc<RunningNode>| async move {
                    let view = replica.cluster.view(id, Some(threshold)).await.ok()?;
                    checker.count_if(view.unfinished_write().is_some(), "views within a write");
                    let content = scan_at(&view, stamp, !matches!(recency, Recency::Pinned(_)))?;
                    let all = || {
                        failing_calls::suspended(|| scan(&view, LAST_STAMP))
                            .expect("it is above any horizon")
                            .receipts
                    };
                    self.0.laggards.note(id, view.position(), all);
                    if let Threshold::Fence(fence) = threshold {
                        self.0.laggards.check(id, fence, &content.receipts);
                    }
                    checker.answered(answer(cell, node, content));
                    if recency == Recency::Audit {
                        for stamp in
                            checker.stamps_read(cell).into_iter().filter(|&old| old < stamp)
                        {
                            let Some(content) = scan_at(&view, stamp, false) else { continue };
                            checker.answered(Answer { cell, stamp, began: None, node, content });
                        }
                    }
                    Some(())
                };
                self.on(node, read).await?;
                let was_sought = recency == Recency::Sealed;
                checker.count_if(is_sealed && !was_sought, "answers from sealed partitions");
                checker.count_if(is_sealed && was_sought, "answers sought from sealed partitions");
                checker.count_if(recency == Recency::Stale, "stale answers");
                checker.count_if(matches!(recency, Recency::Pinned(_)), "pinned answers");
                Some(())
            }));
        }
        join_all(scans).await.into_iter().collect()
    }
}

pub fn scan(view: &View, at: Stamp) -> Option<Content> {
    scan_at(view, at, true)
}

fn scan_at(view: &View, at: Stamp, was_issued: bool) -> Option<Content> {
    let morsels = match view.scan(at, &Filter::default(), &[2, 3]) {
        // Wild clocks can move the horizon by years.
        Err(error) if error.kind == ErrorKind::SnapshotTooOld => return None,
        // A number that was never issued may lie within a write.
        Err(error) if error.kind == ErrorKind::InvalidParameter && !was_issued => return None,
        Err(error) if failing_calls::explain(&error.message) => return None,
        morsels => morsels.expect("a view can be scanned"),
    };
    let mut content = Content::default();
    for batch in morsels.into_iter().flatten() {
        let batch = match batch {
            Err(error) if failing_calls::explain(&error.message) => return None,
            batch => batch.expect("no file is damaged"),
        };
        let column = |at| cast(batch.column(at), &ColumnType::Int64.arrow()).expect("it is one");
        let [keys, values] = [0, 1].map(|at| column(at).as_primitive::<Int64Type>().clone());
        for (&key, &value) in keys.values().iter().zip(values.values()) {
            let is_first = match key {
                REGISTER => content.register.replace(value).is_none(),
                _ => content.receipts.insert(key),
            };
            assert!(is_first, "a key came twice: {key} at {at}");
        }
    }
    Some(content)
}
