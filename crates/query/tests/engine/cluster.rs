//! A cluster without a log: writes are applied to all replicas at once, and faults are on request.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use arrow::array::{
    Float64Array, Int32Array, RecordBatch, StringViewArray, TimestampMicrosecondArray,
};
use arrow::util::display::{ArrayFormatter, FormatOptions};
use bytes::Bytes;
use datafusion::common::ScalarValue;
use futures::TryStreamExt;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use parking_lot::Mutex;
use tonic::transport::Channel;
use trefoil_backup::{Report, Request};
use trefoil_catalog::{Addresses, Applicant, Catalog, Change, Partition, place};
use trefoil_cluster::{
    Cluster, EngineOptions, NodeReport, Settings, Snapshot, StaleReadLease, StaleSnapshot,
    Transaction,
};
use trefoil_model::{
    Client, Column, ColumnType, Error, ErrorKind, Gathered, LogIndex, LogPosition, NodeId,
    PartitionId, ReplicaAudit, ReplicaReport, ReplicaState, Result, Rows, Saved, Sender,
    SnapshotId, Stamp, Table, TableDefinition, TableId, Term, Threshold, WriteId,
};
use trefoil_query::{Engine, WorkerCommand};
use trefoil_router::Class;
use trefoil_sql::Query;
use trefoil_store::{Options, Replica, View, Write};

use crate::link::Link;
use crate::transaction::Unbuffered;

/// 2030-01-01 00:10:00 UTC, when every test cluster is founded.
pub const NOW: i64 = 1_893_456_600_000_000;
pub const LAYOUTS: [&str; 3] = ["by_time", "by_region", "by_sensor"];

/// The arguments that make this program a worker: they have it run only the test below.
const WORKER: [&str; 3] = ["--exact", "cluster::only_a_node_can_start_a_worker", "--nocapture"];

#[test]
fn only_a_node_can_start_a_worker() {
    assert_eq!(trefoil_query::run_worker().kind, ErrorKind::Unsupported);
}

/// What a replica does when it is asked to reach a threshold.
#[derive(Clone)]
pub enum Fault {
    Fail(Error),
    Hang,
    /// It hangs for so many requests, and has then caught up.
    Behind(usize),
    /// It hangs, and knows that it is seconds behind its log.
    Lag,
    /// It hangs, and its node's link freezes before it can say that it is behind.
    Freeze,
    Panic,
    /// It answers once the cluster has been recovered by force, which happens only once.
    AwaitRecovery,
}

/// What all the nodes agree on, and the faults that a test has arranged.
#[derive(Default)]
pub struct World {
    clock: AtomicI64,
    catalog: Mutex<Arc<Catalog>>,
    replicas: Mutex<BTreeMap<(PartitionId, NodeId), Arc<Replica>>>,
    last_writes: Mutex<HashMap<PartitionId, Stamp>>,
    links: OnceLock<Vec<Arc<Link>>>,
    recovery: parking_lot::Once,
    pub faults: Mutex<HashMap<(PartitionId, NodeId), Fault>>,
    pub suspects: Mutex<HashSet<NodeId>>,
    pub no_majority: AtomicBool,
    /// The requests that are stuck in a [`Fault::Hang`].
    pub hanging: AtomicUsize,
    /// How many have ever been, at each replica.
    pub hangs: Mutex<HashMap<(PartitionId, NodeId), usize>>,
}

impl World {
    pub fn drop_table(&self, name: &str) {
        let (catalog, stamp) = (self.catalog.lock().clone(), self.stamp());
        self.change(Change::DropTable(catalog.table_at(name, stamp).unwrap().id)).unwrap();
    }

    /// Moves the stamps on.
    pub fn pass(&self, time: Duration) {
        self.clock.fetch_add(time.as_micros() as i64, SeqCst);
    }

    fn link(&self, node: NodeId) -> &Link {
        &self.links.get().unwrap()[node.0 as usize - 1]
    }

    fn stamp(&self) -> Stamp {
        Stamp(NOW + self.clock.fetch_add(1, SeqCst))
    }

    pub fn change(&self, change: Change) -> Result<()> {
        Arc::make_mut(&mut self.catalog.lock()).apply(self.stamp(), &change)
    }

    /// Gives the fault to each replica for which `chosen(partition, node)`.
    pub fn afflict(&self, fault: Fault, chosen: impl Fn(PartitionId, NodeId) -> bool) {
        let replicas = self.replicas.lock();
        let chosen = replicas.keys().filter(|&&(partition, node)| chosen(partition, node));
        self.faults.lock().extend(chosen.map(|&replica| (replica, fault.clone())));
    }
}

#[derive(Clone)]
struct Node {
    id: NodeId,
    world: Arc<World>,
    dir: Arc<tempfile::TempDir>,
}

impl Cluster for Node {
    /// It saves nothing, and only sees that its snapshot lasts.
    fn run_backup(&self, _: Request, _: Arc<Client>) -> BoxFuture<'_, Result<Report>> {
        Box::pin(async move {
            let stamp = self.snapshot(None).await?.stamp;
            if self.world.faults.lock().values().any(|it| matches!(it, Fault::AwaitRecovery)) {
                self.world.recovery.call_once(|| self.world.change(Change::Recover).unwrap());
            }
            self.catalog().check_barrier(stamp).map(|()| Report::default())
        })
    }

    fn node(&self) -> NodeId {
        self.id
    }

    fn catalog(&self) -> Arc<Catalog> {
        self.world.catalog.lock().clone()
    }

    fn snapshot(&self, pinned: Option<SnapshotId>) -> BoxFuture<'_, Result<Snapshot>> {
        Box::pin(async move {
            if self.world.no_majority.load(SeqCst) {
                return Err(ErrorKind::Unavailable.error("the catalog has no majority"));
            }
            Ok(Snapshot {
                stamp: pinned.map_or_else(|| self.world.stamp(), |id| Stamp(id.0)),
                catalog: self.catalog(),
            })
        })
    }

    fn lease_stale_reads(&self) -> StaleReadLease {
        StaleReadLease::default()
    }

    fn stale_snapshot(&self) -> Option<StaleSnapshot> {
        None
    }

    fn thresholds(&self, partitions: &[Arc<Partition>], stamp: Stamp) -> Vec<Threshold> {
        vec![Threshold::Stamp(stamp); partitions.len()]
    }

    fn last_write(&self, partitions: &[PartitionId], stamp: Stamp) -> Stamp {
        let last_writes = self.world.last_writes.lock();
        partitions
            .iter()
            .filter_map(|id| last_writes.get(id))
            .max()
            .map_or(stamp, |&it| it.min(stamp))
    }

    fn view(
        &self,
        partition: PartitionId,
        threshold: Option<Threshold>,
    ) -> BoxFuture<'_, Result<View>> {
        Box::pin(async move {
            struct Hanging<'a>(&'a AtomicUsize);
            impl Drop for Hanging<'_> {
                fn drop(&mut self) {
                    self.0.fetch_sub(1, SeqCst);
                }
            }
            let fault = self.world.faults.lock().get(&(partition, self.id)).cloned();
            match fault.filter(|_| threshold.is_some()) {
                None => Ok(self.world.replicas.lock()[&(partition, self.id)].view()),
                Some(Fault::Fail(error)) => Err(error),
                Some(Fault::AwaitRecovery) => {
                    self.world.recovery.call_once(|| self.world.change(Change::Recover).unwrap());
                    self.view(partition, None).await
                }
                Some(Fault::Panic) => panic!("a replica has a bug"),
                Some(Fault::Freeze) => {
                    self.world.link(self.id).freeze();
                    std::future::pending().await
                }
                Some(Fault::Behind(requests))
                    if self.world.hangs.lock().get(&(partition, self.id)) >= Some(&requests) =>
                {
                    self.view(partition, None).await
                }
                Some(Fault::Hang | Fault::Lag | Fault::Behind(_)) => {
                    *self.world.hangs.lock().entry((partition, self.id)).or_default() += 1;
                    self.world.hanging.fetch_add(1, SeqCst);
                    let _hanging = Hanging(&self.world.hanging);
                    std::future::pending().await
                }
            }
        })
    }

    fn lag(&self, partition: PartitionId) -> Duration {
        let lags = matches!(self.world.faults.lock().get(&(partition, self.id)), Some(Fault::Lag));
        Duration::from_secs(if lags { 100 } else { 0 })
    }

    fn call(&self, node: NodeId, _: Class, call: Bytes) -> BoxStream<'static, Result<Bytes>> {
        let replies = self.world.link(node).leaves.call(&[], call);
        Box::pin(replies.map_err(|broken| ErrorKind::Unavailable.error(broken.why)))
    }

    fn channel(&self, node: NodeId) -> Result<Channel> {
        Ok(self.world.link(node).stages.clone())
    }

    fn is_suspect(&self, node: NodeId) -> bool {
        self.world.suspects.lock().contains(&node)
    }

    fn create_table(&self, table: Table) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            self.world.change(Change::CreateTable { table: table.into(), request: rand::random() })
        })
    }

    fn change(&self, change: Change) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move { self.world.change(change) })
    }

    fn accept_clocks(&self) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move { Err(ErrorKind::Unsupported.error("these nodes have no clocks")) })
    }

    fn begin(&self, _: Sender, _: usize) -> Result<Arc<dyn Transaction>> {
        Ok(Arc::new(Unbuffered(self.clone())))
    }

    fn write<'a>(
        &'a self,
        _: &'a Snapshot,
        id: TableId,
        rows: Gathered,
    ) -> BoxFuture<'a, Result<Saved>> {
        Box::pin(async move {
            assert!(rows.earlier.is_empty(), "these tests write little");
            let (count, rows) = (rows.rows(), rows.last.unwrap());
            let table = self.catalog().tables[&id].table.clone();
            let map = Default::default();
            for ((time, shard), rows) in
                rows.split(&table, |time| (table.window_of(time), table.shards, &map))
            {
                let catalog = self.catalog();
                if !catalog.tables[&id].windows.contains_key(&time) {
                    let (nodes, health) =
                        (Vec::from_iter(catalog.nodes.keys().copied()), Default::default());
                    let shards =
                        place(&catalog, &health, &nodes, table.shards, table.layouts.len());
                    self.world.change(Change::OpenWindow {
                        table: id,
                        time,
                        shards,
                        map: Default::default(),
                        within: None,
                    })?;
                }
                let window = self.catalog().tables[&id].windows[&time].clone();
                let mut replicas = self.world.replicas.lock();
                for partition in &window.partitions {
                    for placement in &partition.replicas {
                        let node = placement.member.node;
                        replicas.entry((partition.id, node)).or_insert_with(|| {
                            let dir = self.dir.path().join(format!("{}-{node}", partition.id));
                            let layout = table.layouts[placement.layout].clone();
                            let options = Options { block_rows: 64, ..Options::default() };
                            Replica::open(&dir, table.clone(), layout, options).unwrap().into()
                        });
                    }
                }
                let (partition, stamp) = (&window.partitions[shard as usize], self.world.stamp());
                self.world.last_writes.lock().insert(partition.id, stamp);
                let id = WriteId { writer: 1, sequence: stamp.0 as u64, settled_below: 0 };
                let write = Write { id, stamp, rows };
                for placement in &partition.replicas {
                    let replica = &replicas[&(partition.id, placement.member.node)];
                    let index = LogIndex(replica.applied().index.0 + 1);
                    replica.apply(LogPosition { index, term: Term(1) }, Some(&write))?;
                }
            }
            Ok(Saved { rows: count, ..Saved::default() })
        })
    }

    fn checkpoint(&self) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            self.world.replicas.lock().values().try_for_each(|replica| replica.flush().map(drop))
        })
    }

    fn drain(&self, _: NodeId, _: bool) -> BoxFuture<'_, Result<()>> {
        Box::pin(
            async move { Err(ErrorKind::Unsupported.error("these nodes keep their replicas")) },
        )
    }

    fn id(&self) -> trefoil_catalog::ClusterId {
        trefoil_catalog::ClusterId(1)
    }

    fn check_may_recover_alone(&self) -> Result<()> {
        Ok(())
    }

    fn recover<'a>(
        &'a self,
        _: &'a [NodeId],
        _: &'a [PartitionId],
    ) -> BoxFuture<'a, Result<Vec<String>>> {
        Box::pin(async move { Err(ErrorKind::Unsupported.error("these nodes have no logs")) })
    }

    fn verify<'a>(&'a self, _: &'a [Arc<Partition>]) -> BoxFuture<'a, Vec<ReplicaAudit>> {
        Box::pin(async move {
            let replicas = self.world.replicas.lock();
            let up = replicas.iter().filter(|((_, node), _)| !self.is_suspect(*node));
            up.map(|(&(partition, node), replica)| {
                let (index, outcome) = (Some(replica.applied().index), replica.view().audit());
                ReplicaAudit { partition, node, index, outcome }
            })
            .collect()
        })
    }

    fn reports(&self) -> BoxFuture<'_, Vec<(NodeId, Result<NodeReport>)>> {
        Box::pin(async move {
            let report = |node| {
                if self.is_suspect(node) {
                    return Err(ErrorKind::Unavailable.error("no answer"));
                }
                let replicas = self.world.replicas.lock();
                let own = replicas.iter().filter(|((_, holder), _)| *holder == node);
                let replicas = own.map(|(&(partition, _), replica)| ReplicaReport {
                    partition,
                    state: ReplicaState::Ready,
                    leader: false,
                    first_index: LogIndex(1),
                    committed: replica.applied().index,
                    stats: replica.stats(),
                    progress: None,
                });
                Ok(NodeReport {
                    release: String::new(),
                    formats: [0; 2],
                    certificate: None,
                    catalog_voter: true,
                    catalog_leader: node == NodeId(1),
                    uptime_seconds: 1.0,
                    cpu_seconds: 1.0,
                    memory_bytes: 1,
                    peak_memory_bytes: 1,
                    clock: 0,
                    cluster_time: None,
                    replicas: replicas.collect(),
                    memberships: Default::default(),
                    problems: Vec::new(),
                })
            };
            self.catalog().nodes.keys().map(|&node| (node, report(node))).collect()
        })
    }
}

/// Four nodes, so that none has every partition. Queries go to the first.
pub struct TestCluster {
    pub world: Arc<World>,
    pub engine: Arc<Engine>,
}

impl TestCluster {
    pub async fn start(memory_bytes: usize) -> Self {
        // As with estimates: a hedge would go round a fault that a test wants met.
        Self::hedging_after(Duration::from_secs(60), memory_bytes).await
    }

    pub async fn hedging_after(tolerated_wait: Duration, memory_bytes: usize) -> Self {
        let (world, dir) = (Arc::new(World::default()), Arc::new(tempfile::tempdir().unwrap()));
        let (mut engines, mut links) = (Vec::new(), Vec::new());
        for id in (1..=4).map(NodeId) {
            let addresses = Addresses { peer: format!("node-{id}"), ..Addresses::default() };
            let disk = id.0.into();
            let applicant =
                Applicant { node: Some(id), disk, addresses, zone: None, expected_nodes: 4 };
            world.change(Change::Join(applicant)).unwrap();
            let spill_dir = dir.path().join(format!("spill-{id}"));
            let node = Arc::new(Node { id, world: world.clone(), dir: dir.clone() });
            // Routes must not depend on how busy the machine is, or a fault may never be met.
            let estimate_grace = std::time::Duration::from_secs(60);
            let options = EngineOptions {
                memory_bytes,
                threads: 3,
                spill_dir,
                estimate_grace,
                tolerated_wait,
                slow_query: None,
            };
            let worker = WorkerCommand::this_program(&WORKER).unwrap();
            let engine = Engine::new(node, options, worker).unwrap();
            links.push(Link::open(&engine).await);
            engines.push(engine);
        }
        world.links.get_or_init(|| links);
        Self { world, engine: engines.swap_remove(0) }
    }

    /// A cluster whose `readings` cover the `seconds` before [`NOW`]: see [`Self::write_readings`].
    pub async fn with_readings(seconds: i64) -> Self {
        let cluster = Self::start(1 << 30).await;
        cluster.create_readings(seconds).await;
        cluster
    }

    pub async fn create_readings(&self, seconds: i64) {
        use ColumnType::{Float64, Int32, Text, Timestamp};
        let names = |names: &str| names.split(' ').map(String::from).collect::<Vec<_>>();
        let columns = names("time region site turbine sensor value").into_iter();
        let columns = columns.zip([Timestamp, Text, Text, Int32, Text, Float64]);
        let orders = ["time site", "region turbine time", "sensor time"].map(names);
        let table = Table::new(TableDefinition {
            max_ahead: None,
            on_duplicate: None,
            declaration: Default::default(),
            split_by: Vec::new(),
            grains: Vec::new(),
            name: "readings".into(),
            columns: columns.map(|(name, ty)| Column { name, ty }).collect(),
            primary_key: names("time region site turbine sensor"),
            layouts: LAYOUTS.map(String::from).into_iter().zip(orders).collect(),
            shard_by: names("site"),
            shards: Some(4),
            time_window: Some(Duration::from_secs(300)),
            trash_retention: None,
            retention: None,
        });
        self.engine.cluster().create_table(table.unwrap()).await.unwrap();
        self.write_readings(-seconds..-2).await;
        self.engine.cluster().checkpoint().await.unwrap();
        self.write_readings(-2..0).await;
    }

    /// Writes 240 series each second: 24 turbines on 8 sites in 2 regions, with 10 sensors each.
    pub async fn write_readings(&self, seconds: std::ops::Range<i64>) {
        let cluster = self.engine.cluster();
        let snapshot = cluster.snapshot(None).await.unwrap();
        let entry = snapshot.catalog.table_at("readings", snapshot.stamp).unwrap();
        let keys = || seconds.clone().flat_map(|s| (0..240).map(move |n| (s, n / 10, n % 10)));
        let text = |name: fn(i64, i64) -> String| {
            Arc::new(StringViewArray::from_iter_values(keys().map(|(_, t, s)| name(t, s))))
        };
        let times =
            TimestampMicrosecondArray::from_iter_values(keys().map(|k| NOW + k.0 * 1_000_000));
        let value = |(second, turbine, sensor): (i64, i64, i64)| {
            let noise = (second * 7919 + turbine * 104_729 + sensor * 31).rem_euclid(1009);
            (noise > 20).then_some(noise as f64 / 8.0)
        };
        let columns: Vec<arrow::array::ArrayRef> = vec![
            Arc::new(times.with_timezone_utc()),
            text(|turbine, _| ["north", "south"][turbine as usize / 3 % 2].into()),
            text(|turbine, _| format!("a site with a long name {}", turbine / 3)),
            Arc::new(Int32Array::from_iter_values(keys().map(|key| key.1 as i32))),
            text(|_, sensor| format!("s{sensor}")),
            Arc::new(keys().map(value).collect::<Float64Array>()),
        ];
        let batch = RecordBatch::try_new(entry.table.arrow_schema(), columns).unwrap();
        let rows = Rows::from_batches(&entry.table, &[batch]).unwrap();
        cluster.write(&snapshot, entry.id, rows.into()).await.unwrap();
    }

    pub fn link(&self, node: u32) -> &Link {
        self.world.link(NodeId(node))
    }

    pub async fn batches(
        &self,
        sql: &str,
        parameters: Vec<ScalarValue>,
        settings: &Settings,
    ) -> Result<Vec<RecordBatch>> {
        let answer = self.engine.run(&Query::new(sql), parameters, settings).await?;
        let batches: Vec<RecordBatch> = answer.batches.try_collect().await?;
        let types = |schema: &arrow::datatypes::Schema| -> Vec<_> {
            schema.fields().iter().map(|field| field.data_type().clone()).collect()
        };
        assert!(
            batches.iter().all(|batch| types(&batch.schema()) == types(&answer.schema)),
            "{sql}"
        );
        Ok(batches)
    }

    pub async fn try_rows(&self, sql: &str, settings: &Settings) -> Result<Vec<String>> {
        Ok(lines(&self.batches(sql, Vec::new(), settings).await?))
    }

    pub async fn rows(&self, sql: &str) -> Vec<String> {
        self.try_rows(sql, &Settings::default()).await.unwrap_or_else(|e| panic!("{sql}: {e:?}"))
    }

    pub async fn error(&self, sql: &str) -> Error {
        self.try_rows(sql, &Settings::default()).await.expect_err(sql)
    }
}

pub fn on_layout(layout: &str) -> Settings {
    Settings { layout: Some(layout.into()), ..Settings::default() }
}

/// Each row as text, with `|` between its values.
pub fn lines(batches: &[RecordBatch]) -> Vec<String> {
    let (options, mut lines) = (FormatOptions::new().with_null("null"), Vec::new());
    for batch in batches {
        let columns = batch.columns().iter();
        let columns: Vec<_> =
            columns.map(|c| ArrayFormatter::try_new(c, &options).unwrap()).collect();
        lines.extend((0..batch.num_rows()).map(|row| {
            columns.iter().map(|c| c.value(row).to_string()).collect::<Vec<_>>().join("|")
        }));
    }
    lines
}

/// Waits for a condition, and fails the test if it never comes.
pub async fn until(what: &str, condition: impl Fn() -> bool) {
    let poll = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), poll).await.expect(what);
}
