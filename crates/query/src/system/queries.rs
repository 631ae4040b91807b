//! `system.queries`: the queries that the cluster is running, and the last ones that this node ran.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use chrono::Utc;
use futures::StreamExt;
use futures::future::join_all;
use parking_lot::Mutex;
use trefoil_catalog::{Catalog, Users};
use trefoil_cluster::{
    Answer, Cluster, MonitorRequest, Phase, PhaseTimes, QueriesRequest, QueryReport, Signal,
    Stopwatch,
};
use trefoil_model::{Client, Error, ErrorKind, NodeId, Result, SnapshotId, Table, UserId};
use trefoil_resources::metrics;
use trefoil_router::Class;
use trefoil_scan::route::{Route, ScanStats};
use trefoil_sql::statement::{beginning, discreet, redact, without_secrets};
use trefoil_store::Reads;

use super::cancel::Canceller;
use super::computed::Columns;
use super::connections::{Connections, reaches};
use super::monitoring::millis;
use crate::monitor::{Ending, Monitor, Outcome};

const MAX_RECENT: usize = 1000;
const MAX_SQL_BYTES: usize = 4096;
/// A query's id begins with the number of its node, so that it is unique in the cluster.
const IDS_PER_NODE: u64 = 1_000_000_000_000;

/// One query. It has a lock of its own, so that noting its progress holds up no other.
struct Record {
    id: u64,
    node: NodeId,
    client: Option<Arc<Client>>,
    sql: Arc<str>,
    started: i64,
    canceller: Arc<Canceller>,
    progress: Mutex<Progress>,
}

struct Progress {
    /// Whether it has begun to change rows, so that it is too late to cancel it.
    is_irrevocable: bool,
    /// Whether its plan came from the cache.
    cached: bool,
    class: Class,
    snapshot: Option<SnapshotId>,
    scans: Vec<(Arc<Table>, Arc<ScanStats>)>,
    rows: u64,
    stopwatch: Stopwatch,
    end: Option<(Outcome, PhaseTimes, Option<Error>)>,
}

/// A node's running queries, and its latest finished ones.
pub struct Queries {
    node: NodeId,
    records: Mutex<Records>,
    monitor: Arc<Monitor>,
    interrupt: OnceLock<Box<dyn Fn(i32, i32) + Send + Sync>>,
    /// The node's PostgreSQL clients.
    pub connections: Connections,
}

#[derive(Default)]
struct Records {
    last_id: u64,
    running: BTreeMap<u64, Arc<Record>>,
    recent: VecDeque<Arc<Record>>,
}

/// A query's place among the running ones. Dropped before it has an outcome, it was cancelled.
pub struct Running {
    queries: Arc<Queries>,
    record: Arc<Record>,
    /// Whether it is one step of a statement, whose end is not that of the record.
    is_part: bool,
}

impl Queries {
    pub(crate) fn new(node: NodeId, monitor: Arc<Monitor>) -> Self {
        let (records, interrupt, connections) = Default::default();
        Self { node, records, monitor, interrupt, connections }
    }

    /// Lists a query as running.
    pub fn begin(self: &Arc<Self>, sql: &Arc<str>, client: &Option<Arc<Client>>) -> Running {
        let is_short = sql.len() <= MAX_SQL_BYTES;
        let sql = if is_short { sql.clone() } else { beginning(sql, MAX_SQL_BYTES).into() };
        let progress = Mutex::new(Progress {
            is_irrevocable: false,
            cached: false,
            class: Class::default(),
            snapshot: None,
            scans: Vec::new(),
            rows: 0,
            stopwatch: Stopwatch::start(Instant::now()),
            end: None,
        });
        let (node, client, started) = (self.node, client.clone(), Utc::now().timestamp_micros());
        let mut records = self.records.lock();
        records.last_id += 1;
        let id = u64::from(node.0).saturating_mul(IDS_PER_NODE).saturating_add(records.last_id);
        let canceller = Arc::default();
        let record = Arc::new(Record { id, node, client, sql, started, canceller, progress });
        records.running.insert(id, record.clone());
        Running { queries: self.clone(), record, is_part: false }
    }

    /// Records a query that was refused while it was being prepared, which waits only for a stamp and a worker.
    pub fn refuse(
        self: &Arc<Self>,
        sql: &Arc<str>,
        client: &Arc<Client>,
        began: Instant,
        error: &Error,
    ) {
        let (running, mut stopwatch) =
            (self.begin(sql, &Some(client.clone())), Stopwatch::start(began));
        let is_overloaded = error.kind == ErrorKind::Overloaded;
        stopwatch.enter(if is_overloaded { Phase::Worker } else { Phase::Snapshot }, began);
        running.record.progress.lock().stopwatch = stopwatch;
        running.finish(Some(error));
    }

    /// How many have begun and not ended.
    pub fn running(&self) -> usize {
        self.records.lock().running.len()
    }

    /// Names the function that carries out another node's [`QueriesRequest::Interrupt`].
    pub fn interrupt_with(&self, interrupt: impl Fn(i32, i32) + Send + Sync + 'static) {
        self.interrupt.get_or_init(|| Box::new(interrupt));
    }

    /// The reply to a request that is about connections.
    pub(crate) fn answer_about_connections(
        &self,
        request: MonitorRequest,
        catalog: &Catalog,
    ) -> Option<Vec<u8>> {
        let reply = match request {
            MonitorRequest::Connections(wanted) => {
                postcard::to_stdvec(&self.connections.reports(wanted))
            }
            MonitorRequest::Signal(signal) => postcard::to_stdvec(&self.signal(signal, catalog)),
            _ => return None,
        };
        Some(reply.expect("replies always serialise"))
    }

    /// A client of another protocol has no connection that is listed, and only its queries can be stopped.
    fn signal(&self, signal: Signal, catalog: &Catalog) -> Vec<bool> {
        let pid_of = |client: &Client| catalog.pid(self.node, client);
        let mut outcomes = self.connections.signal(signal, pid_of);
        if outcomes.is_empty() {
            let running = Vec::from_iter(self.records.lock().running.values().cloned());
            for record in running {
                let is_allowed = record.client.as_ref().and_then(|it| reaches(signal, it, pid_of));
                if is_allowed == Some(true) {
                    self.answer(&QueriesRequest::Cancel(record.id));
                }
                outcomes.extend(is_allowed);
            }
        }
        outcomes
    }

    pub(crate) fn answer(&self, request: &QueriesRequest) -> Vec<QueryReport> {
        match *request {
            QueriesRequest::Running(only) => self.reports(|records| {
                let running = records.running.values().filter(|record| record.is_of(only));
                running.take(MAX_RECENT).cloned().collect()
            }),
            QueriesRequest::Interrupt(pid, secret) => {
                self.interrupt.get().iter().for_each(|interrupt| interrupt(pid, secret));
                Vec::new()
            }
            QueriesRequest::Cancel(id) => {
                let Some(record) = self.records.lock().running.get(&id).cloned() else {
                    return Vec::new();
                };
                // Under the lock, so that it comes either before or after the statement's last step.
                let progress = record.progress.lock();
                if progress.end.is_none() && !progress.is_irrevocable {
                    record.canceller.clone().cancel();
                    drop(progress);
                    self.end(&record, Outcome::Cancelled, None);
                } else {
                    drop(progress);
                }
                vec![record.report()]
            }
        }
    }

    /// The reports are made outside the lock, which every query takes.
    fn reports(&self, choose: impl FnOnce(&Records) -> Vec<Arc<Record>>) -> Vec<QueryReport> {
        let chosen = choose(&self.records.lock());
        chosen.iter().map(|record| record.report()).collect()
    }

    /// The first outcome stands.
    fn end(&self, record: &Arc<Record>, outcome: Outcome, error: Option<&Error>) {
        let mut progress = record.progress.lock();
        if progress.end.is_some() {
            return;
        }
        let outcome = record.canceller.check_now().map_or(Outcome::Cancelled, |()| outcome);
        let phases = progress.stopwatch.read(Instant::now());
        progress.end = Some((outcome, phases, error.cloned()));
        let (blocks, replica_cpu) =
            progress.work(|table, layout| _ = metrics::LAYOUT_SCANS.with([table, layout]).inc());
        let (sql, client, class, rows) =
            (&record.sql, record.client.as_ref(), progress.class, progress.rows);
        let censor = progress.censor();
        drop(progress);

        let ending =
            Ending { sql, censor, client, class, outcome, phases, replica_cpu, blocks, rows };
        self.monitor.record(&ending, || record.report());
        let mut records = self.records.lock();
        records.running.remove(&record.id);
        records.recent.push_back(record.clone());
        let forgotten = (records.recent.len() > MAX_RECENT).then(|| records.recent.pop_front());
        drop((records, forgotten));
    }
}

impl Running {
    /// Fails if its user, or a team of that, had as many queries running on this node as it may when this one began.
    pub(crate) fn check_limits(&self, users: &Users) -> Result<()> {
        let user_of = |record: &Record| users.get(&record.client.as_ref()?.user);
        for &(team, most) in user_of(&self.record).map_or(&[][..], |it| it.limits_on_queries()) {
            let records = self.queries.records.lock();
            let earlier = records.running.range(..self.record.id).map(|it| it.1);
            let is_of_team = |record: &&Arc<Record>| {
                user_of(record).is_some_and(|it| it.id == team || it.teams().contains(&team))
            };
            // One that has just ended is still listed while that is recorded.
            let unended = earlier.filter(is_of_team).filter(|it| it.progress.lock().end.is_none());
            if unended.count() >= most as usize {
                let name = users.with_id(team).map_or("", |it| it.0);
                return Err(ErrorKind::TooManyConnections
                    .error(format!(
                        "role \"{name}\" may run only {most} queries at once on each node"
                    ))
                    .with_hint("Send it again once one has ended."));
            }
        }
        Ok(())
    }

    /// Starts the query, in such a way that `CANCEL QUERY` can stop it before or after its first row.
    pub async fn unless_cancelled(
        &self,
        start: impl Future<Output = Result<Answer>>,
    ) -> Result<Answer> {
        self.record.canceller.clone().run(start).await
    }

    /// Does all that comes before a statement changes rows. `CANCEL QUERY` stops that, and fails once
    /// this has succeeded.
    pub async fn until_irrevocable<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let done = self.record.canceller.guard(work).await?;
        let mut progress = self.record.progress.lock();
        self.record.canceller.check_now()?;
        progress.is_irrevocable = true;
        Ok(done)
    }

    /// The place of a query that this statement runs, which is listed and cancelled as the statement.
    pub fn part(&self) -> Arc<Self> {
        Arc::new(Self { queries: self.queries.clone(), record: self.record.clone(), is_part: true })
    }

    /// Counts its time from now on as spent in this phase.
    pub fn enter(&self, phase: Phase) {
        self.record.progress.lock().stopwatch.enter(phase, Instant::now());
    }

    /// Notes that it has begun to wait for its turn in this class.
    pub fn wait_as(&self, class: Class) {
        self.record.progress.lock().class = class;
        self.enter(Phase::Admission);
    }

    /// Notes its snapshot, and the scans whose work is to be counted as its own.
    pub fn note_plan(&self, snapshot: Option<SnapshotId>, routes: &[Arc<Route>]) {
        let mut progress = self.record.progress.lock();
        progress.snapshot = snapshot;
        progress.scans.extend(routes.iter().map(|r| (r.entry.table.clone(), r.stats.clone())));
    }

    /// Notes that its plan came from a template.
    pub fn note_cached(&self) {
        self.record.progress.lock().cached = true;
    }

    /// Counts rows that are on their way to the client.
    pub fn note_rows(&self, rows: usize) {
        self.record.progress.lock().rows += rows as u64;
    }

    /// The same answer, whose drop ends the query at once. Its tasks hold this place until they have been stopped, which
    /// may be after the client's next query has begun.
    pub(crate) fn closed_with(self: Arc<Self>, Answer { schema, batches }: Answer) -> Answer {
        let closing = Closing(self);
        let batches = batches.inspect(move |_| {
            let _held = &closing;
        });
        Answer { schema, batches: batches.boxed() }
    }

    /// Records how it ended.
    pub fn finish(&self, error: Option<&Error>) {
        if !self.is_part {
            self.queries.end(&self.record, error.map_or(Outcome::Finished, Outcome::of), error);
        }
    }
}

/// Cancels a query as it is dropped, unless that has ended.
struct Closing(Arc<Running>);

impl Drop for Closing {
    fn drop(&mut self) {
        self.0.queries.end(&self.0.record, Outcome::Cancelled, None);
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        if !self.is_part {
            self.queries.end(&self.record, Outcome::Cancelled, None);
            self.record.canceller.forget_client();
        }
    }
}

impl Progress {
    /// What may be shown of its text. One that does not parse has done nothing, and anything in it may be a secret.
    fn censor(&self) -> fn(&str) -> Cow<'_, str> {
        let error = self.end.as_ref().and_then(|(_, _, error)| error.as_ref());
        let is_malformed =
            self.scans.is_empty() && error.is_some_and(|it| it.kind == ErrorKind::Syntax);
        if is_malformed { redact } else { without_secrets }
    }

    /// The blocks and the processor time of its scans so far. `visit` is told each table and layout that was read.
    fn work<'a>(&'a self, mut visit: impl FnMut(&'a str, &'a str)) -> (u64, Duration) {
        self.scans.iter().fold(Default::default(), |(blocks, cpu), (table, stats)| {
            let read = stats.get();
            read.layouts.iter().for_each(|&at| visit(&table.name, &table.layouts[at].name));
            (blocks + read.blocks, cpu + read.work)
        })
    }
}

impl Record {
    fn is_of(&self, only: Option<UserId>) -> bool {
        only.is_none_or(|user| self.client.as_ref().is_some_and(|client| client.user_id == user))
    }

    fn report(&self) -> QueryReport {
        let (progress, mut layouts) = (self.progress.lock(), BTreeSet::new());
        let (blocks, replica_cpu) = progress.work(|_, layout| _ = layouts.insert(layout));
        let (state, phases, phase, error) = match &progress.end {
            Some((outcome, phases, error)) => {
                (outcome.name(), *phases, phases.longest(), error.clone())
            }
            None => {
                ("running", progress.stopwatch.read(Instant::now()), progress.stopwatch.phase, None)
            }
        };
        QueryReport {
            id: self.id,
            node: self.node,
            client: self.client.clone(),
            sql: progress.censor()(&self.sql).into_owned(),
            cached: progress.cached,
            class: progress.class,
            state: state.into(),
            phase: phase.name().into(),
            snapshot: progress.snapshot,
            layouts: Vec::from_iter(layouts).join(", "),
            blocks,
            rows: progress.rows,
            started: self.started,
            phases,
            replica_cpu,
            slowest: progress.scans.iter().filter_map(|(_, stats)| stats.get().slowest).max(),
            reads: progress
                .scans
                .iter()
                .fold(Reads::default(), |sum, (_, it)| sum + it.get().reads),
            error: error.map(|error| discreet(&self.sql, error).message),
        }
    }
}

/// Stops a query, whichever node is running it.
pub async fn cancel_query(cluster: &dyn Cluster, id: u64) -> Result<()> {
    let request = QueriesRequest::Cancel(id);
    let node = NodeId((id / IDS_PER_NODE).try_into().unwrap_or_default());
    let is_known = cluster.catalog().nodes.contains_key(&node);
    let found =
        if is_known { cluster.ask_about_queries(node, &request).await?.pop() } else { None };
    match found.as_ref().map(|report| &*report.state) {
        Some(state) if state == Outcome::Cancelled.name() => return Ok(()),
        Some("running") => {
            return Err(ErrorKind::InvalidParameter
                .error(format!(
                    "it is too late to cancel statement {id}, whose deletion is being logged"
                ))
                .with_hint("For ten minutes, the rows can still be read with trefoil.snapshot."));
        }
        _ => {}
    }
    Err(ErrorKind::UndefinedObject
        .error(format!("no query with the id {id} is running"))
        .with_hint("system.queries lists those that are."))
}

/// This node's recent queries, and the running ones of every node that answers: all, or `only` one user's.
pub(super) async fn list(
    queries: Arc<Queries>,
    cluster: Arc<dyn Cluster>,
    only: Option<UserId>,
) -> Vec<QueryReport> {
    let (catalog, request) = (cluster.catalog(), QueriesRequest::Running(only));
    let others = catalog.nodes.keys().filter(|&&node| node != queries.node);
    let theirs = join_all(others.map(|&node| cluster.ask_about_queries(node, &request))).await;
    let own = queries.reports(|records| {
        let all = records.recent.iter().chain(records.running.values());
        all.filter(|record| record.is_of(only)).cloned().collect()
    });
    own.into_iter().chain(theirs.into_iter().flatten().flatten()).collect()
}

pub(super) fn columns(columns: &mut Columns<'_, QueryReport>) {
    query_columns(columns, |query| query);
}

/// The columns of any table whose rows each hold a report.
pub(super) fn query_columns<Row>(columns: &mut Columns<'_, Row>, query: fn(&Row) -> &QueryReport) {
    columns.integer("id", |row| Some(query(row).id));
    columns.integer("node", |row| Some(query(row).node.0));
    columns.text("sql", |row| Some(query(row).sql.clone()));
    columns.text("state", |row| Some(query(row).state.clone()));
    columns.integer("snapshot", |row| Some(query(row).snapshot?.0));
    columns.text("layouts", |row| Some(query(row).layouts.clone()));
    columns.integer("blocks", |row| Some(query(row).blocks));
    columns.integer("rows", |row| Some(query(row).rows));
    columns.time("started", |row| Some(query(row).started));
    columns.float("duration_ms", |row| millis(query(row).phases.total()));
    columns.text("error", |row| query(row).error.clone());
    columns.text("plan", |row| Some(if query(row).cached { "cached" } else { "new" }.into()));
    columns.text("user_name", |row| Some(query(row).client.as_ref()?.user.clone()));
    columns.text("client", |row| Some(query(row).client.as_ref()?.address.to_string()));
    columns.text("protocol", |row| Some(query(row).client.as_ref()?.protocol.name().into()));
    columns.text("class", |row| Some(query(row).class.name().into()));
    columns.text("phase", |row| Some(query(row).phase.clone()));
    phase_columns(columns, |row| &query(row).phases);
    columns.float("replica_cpu_ms", |row| millis(query(row).replica_cpu));
    columns.integer("bytes_read", |row| Some(query(row).reads.bytes));
    columns.integer("requests", |row| Some(query(row).reads.requests));
    columns.integer("slowest_node", |row| Some(query(row).slowest?.1.0));
    columns.float("slowest_node_ms", |row| millis(query(row).slowest?.0));
}

pub(super) fn phase_columns<Row>(
    columns: &mut Columns<'_, Row>,
    times: impl Fn(&Row) -> &PhaseTimes,
) {
    for phase in Phase::ALL {
        columns.float(&format!("{}_ms", phase.name()), |row| Some(times(row).millis(phase)));
    }
}
