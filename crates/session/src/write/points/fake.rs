//! A cluster of one catalog and one list of rows, whose calls fail on request.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use futures::stream::BoxStream;
use parking_lot::Mutex;
use trefoil_catalog::{Catalog, Change, Partition};
use trefoil_cluster::{
    Cluster, EngineOptions, NO_ROOM_FOR_SERIES, NodeReport, Snapshot, StaleReadLease, StaleSnapshot,
};
use trefoil_model::{
    Client, ErrorKind, FIRST_USER, Gathered, NodeId, PartitionId, Protocol, ReplicaAudit, Result,
    Rows, Saved, Stamp, Table, TableId, Tag, Threshold,
};
use trefoil_query::{Engine, WorkerCommand};

use crate::{Budget, Session};

/// 2030-01-01, in microseconds.
const FOUNDED: i64 = 1_893_456_000_000_000;

/// A table's name, and its tags that are not empty.
pub(super) type Series = (String, BTreeMap<String, Tag>);

#[derive(Clone, Copy, Debug)]
pub(super) struct Fault {
    /// How many calls succeed first.
    pub after: usize,
    pub kind: ErrorKind,
}

#[derive(Default)]
pub(super) struct State {
    catalog: Arc<Catalog>,
    stamps: i64,
    undated: BTreeMap<u128, i64>,
    pub keys: BTreeSet<(Series, i64)>,
    /// Of each table.
    pub most_series: Option<usize>,
    pub fault: Option<Fault>,
    /// The call that the fault has met.
    pub failed: Option<&'static str>,
}

#[derive(Default)]
pub(super) struct Fake(pub Mutex<State>);

impl State {
    fn stamp(&mut self) -> Stamp {
        self.stamps += 1;
        Stamp(FOUNDED + self.stamps)
    }

    fn series_of(&self, table: TableId, rows: &Rows) -> Vec<(Series, i64)> {
        let table = &self.catalog.tables[&table].table;
        let of = |place: (usize, usize)| {
            let tag = |(tag, &at): (usize, &usize)| {
                (table.columns[at].name.clone(), rows.keys.tag(tag, place).clone())
            };
            let tags = table.tags.iter().enumerate().map(tag).filter(|it| !it.1.is_empty());
            ((table.name.clone(), tags.collect()), rows.keys.times[place.0])
        };
        rows.keys.rows().map(of).collect()
    }

    /// The columns of each table, with their types and whether they are in its key.
    pub fn columns(&self) -> BTreeSet<String> {
        let tables = self.catalog.tables.values().map(|it| &it.table);
        let of = |table: &Table| {
            let columns = table.columns.iter().enumerate();
            Vec::from_iter(columns.map(|(at, it)| {
                format!("{}.{} {:?} {}", table.name, it.name, it.ty, table.tags.contains(&at))
            }))
        };
        tables.flat_map(|it| of(it)).collect()
    }
}

impl Fake {
    /// A new cluster, and a way to connect to it.
    pub fn start() -> (Arc<Self>, impl Fn() -> Session) {
        let (fake, dir) = (Arc::<Self>::default(), tempfile::tempdir().unwrap());
        let options = EngineOptions {
            memory_bytes: 1 << 28,
            threads: 1,
            spill_dir: dir.path().into(),
            estimate_grace: Duration::ZERO,
            tolerated_wait: Duration::ZERO,
            slow_query: None,
        };
        let worker = WorkerCommand::this_program(&["--list"]).unwrap();
        let engine = Engine::new(fake.clone(), options, worker).unwrap();
        fake.reset();
        let client = Arc::new(Client {
            user: FIRST_USER.into(),
            user_id: Default::default(),
            password_id: 0,
            outlives_password: false,
            address: ([127, 0, 0, 1], 1).into(),
            protocol: Protocol::Http,
            role: None,
        });
        (fake, move || {
            let _kept = &dir;
            Session::new(engine.clone(), Budget::new(1 << 28), client.clone())
        })
    }

    /// Drops its tables and its faults.
    pub fn reset(&self) {
        let catalog = Catalog { format: trefoil_model::format::VERSION, ..Catalog::default() };
        *self.0.lock() = State { catalog: catalog.into(), ..State::default() };
    }

    /// As in a real cluster, only a call whose outcome is unknown can have taken effect.
    fn step<T: Send + 'static>(
        &self,
        name: &'static str,
        work: impl FnOnce(&mut State) -> Result<T>,
    ) -> BoxFuture<'static, Result<T>> {
        let state = &mut *self.0.lock();
        let Some(Fault { kind, .. }) = state.fault.take_if(|it| it.after == 0) else {
            state.fault.iter_mut().for_each(|it| it.after -= 1);
            return ready(work(state)).boxed();
        };
        if kind == ErrorKind::OutcomeUnknown {
            let _ = work(state);
        }
        state.failed = Some(name);
        ready(Err(kind.error("it was made to fail"))).boxed()
    }
}

/// Implements methods that no write of points calls.
macro_rules! unused {
    ($(fn $name:ident$(<$life:lifetime>)?($($argument:ty),*) -> $result:ty;)*) => {
        $(fn $name$(<$life>)?(&$($life)? self, $(_: $argument),*) -> $result {
            unimplemented!(stringify!($name))
        })*
    };
}

impl Cluster for Fake {
    fn node(&self) -> NodeId {
        NodeId(1)
    }

    fn id(&self) -> trefoil_catalog::ClusterId {
        trefoil_catalog::ClusterId(1)
    }

    fn catalog(&self) -> Arc<Catalog> {
        self.0.lock().catalog.clone()
    }

    fn snapshot(&self, _: Option<trefoil_model::SnapshotId>) -> BoxFuture<'_, Result<Snapshot>> {
        self.step("snapshot", |it| Ok(Snapshot { stamp: it.stamp(), catalog: it.catalog.clone() }))
    }

    fn change(&self, change: Change) -> BoxFuture<'_, Result<()>> {
        self.step("change", |it| {
            let stamp = it.stamp();
            Arc::make_mut(&mut it.catalog).apply(stamp, &change)
        })
    }

    fn create_table(&self, table: Table) -> BoxFuture<'_, Result<()>> {
        self.change(Change::CreateTable { table: table.into(), request: rand::random() })
    }

    fn write<'a>(
        &'a self,
        _: &'a Snapshot,
        id: TableId,
        rows: Gathered,
    ) -> BoxFuture<'a, Result<Saved>> {
        self.step("write", |it| {
            let new = it.series_of(id, rows.last.as_ref().expect("these tests write little"));
            let name = &it.catalog.tables[&id].table.name;
            let count = |new: &[(Series, i64)]| {
                let all = it.keys.iter().chain(new).map(|it| &it.0);
                BTreeSet::from_iter(all.filter(|it| it.0 == *name)).len()
            };
            if it.most_series.is_some_and(|most| count(&new) > most.max(count(&[]))) {
                return Err(ErrorKind::OutOfMemory.error(NO_ROOM_FOR_SERIES));
            }
            it.keys.extend(new);
            Ok(Saved { rows: rows.rows(), ..Saved::default() })
        })
    }

    fn find_series<'a>(
        &'a self,
        _: Stamp,
        id: TableId,
        rows: &'a Rows,
    ) -> BoxFuture<'a, Result<Vec<bool>>> {
        self.step("find_series", |it| {
            let is_known = |(series, _)| it.keys.iter().any(|it| it.0 == series);
            Ok(it.series_of(id, rows).into_iter().map(is_known).collect())
        })
    }

    fn note_undated(&self, request: u128, time: Option<i64>) -> BoxFuture<'static, ()> {
        self.take_undated(request);
        self.0.lock().undated.extend(time.map(|it| (request, it)));
        ready(()).boxed()
    }

    fn take_undated(&self, request: u128) -> Option<i64> {
        self.0.lock().undated.remove(&request)
    }

    unused! {
        fn lease_stale_reads() -> StaleReadLease;
        fn stale_snapshot() -> Option<StaleSnapshot>;
        fn thresholds(&[Arc<Partition>], Stamp) -> Vec<Threshold>;
        fn view(PartitionId, Option<Threshold>) -> BoxFuture<'_, Result<trefoil_store::View>>;
        fn lag(PartitionId) -> Duration;
        fn call(NodeId, trefoil_router::Class, Bytes) -> BoxStream<'static, Result<Bytes>>;
        fn channel(NodeId) -> Result<tonic::transport::Channel>;
        fn is_suspect(NodeId) -> bool;
        fn accept_clocks() -> BoxFuture<'_, Result<()>>;
        fn checkpoint() -> BoxFuture<'_, Result<()>>;
        fn verify<'a>(&'a [Arc<Partition>]) -> BoxFuture<'a, Vec<ReplicaAudit>>;
        fn drain(NodeId, bool) -> BoxFuture<'_, Result<()>>;
        fn check_may_recover_alone() -> Result<()>;
        fn recover<'a>(&'a [NodeId], &'a [PartitionId]) -> BoxFuture<'a, Result<Vec<String>>>;
        fn reports() -> BoxFuture<'_, Vec<(NodeId, Result<NodeReport>)>>;
    }
}
