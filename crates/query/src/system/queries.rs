//! `system.queries`: the queries that the cluster is running, and the last ones that this node ran.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use chrono::Utc;
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use trefoil_model::{Client, Error, ErrorKind, NodeId, Result, Stamp, Table, UserId};

use super::cancel::Canceller;
use super::computed::Columns;
use crate::leaf::{Route, Tally};
use crate::session::{discreet, redact};
use crate::{Answer, Cluster, Engine};

const MAX_RECENT: usize = 1000;
const MAX_SQL_BYTES: usize = 4096;
/// A query's id begins with the number of its node, so that it is unique in the cluster.
const IDS_PER_NODE: u64 = 1_000_000_000_000;

/// What one node asks another about its queries.
#[derive(Serialize, Deserialize)]
pub enum QueriesRequest {
    /// The running ones: all, or those of one user.
    Running(Option<UserId>),
    /// Stops the one with this id. The reply lists it if it was running.
    Cancel(u64),
}

/// A row of `system.queries`.
#[derive(Serialize, Deserialize)]
pub struct QueryReport {
    id: u64,
    node: NodeId,
    client: Option<Arc<Client>>,
    sql: String,
    cached: bool,
    state: String,
    snapshot: Option<Stamp>,
    layouts: String,
    blocks: u64,
    rows: u64,
    started: i64,
    duration: Duration,
    error: Option<String>,
}

#[derive(Clone)]
struct Record {
    id: u64,
    node: NodeId,
    client: Option<Arc<Client>>,
    canceller: Weak<Canceller>,
    sql: Arc<str>,
    /// Whether its plan came from the cache.
    cached: bool,
    state: &'static str,
    snapshot: Option<Stamp>,
    scans: Vec<(Arc<Table>, Arc<Tally>)>,
    rows: u64,
    started: i64,
    began: Instant,
    duration: Option<Duration>,
    error: Option<Error>,
}

pub(crate) struct Queries {
    node: NodeId,
    records: Mutex<Records>,
}

#[derive(Default)]
struct Records {
    last_id: u64,
    running: BTreeMap<u64, Record>,
    recent: VecDeque<Record>,
}

/// A query's place among the running ones. Dropped before it has an outcome, it was cancelled.
pub(crate) struct Running {
    queries: Arc<Queries>,
    id: u64,
}

impl Queries {
    pub fn new(node: NodeId) -> Self {
        Self { node, records: Mutex::default() }
    }

    pub fn begin(self: &Arc<Self>, sql: &Arc<str>, client: &Option<Arc<Client>>) -> Running {
        let kept = sql.floor_char_boundary(MAX_SQL_BYTES);
        let sql = if kept == sql.len() { sql.clone() } else { sql[..kept].into() };
        let mut records = self.records.lock();
        records.last_id += 1;
        let id =
            u64::from(self.node.0).saturating_mul(IDS_PER_NODE).saturating_add(records.last_id);
        let record = Record {
            id,
            node: self.node,
            client: client.clone(),
            canceller: Weak::new(),
            sql,
            cached: false,
            state: "running",
            snapshot: None,
            scans: Vec::new(),
            rows: 0,
            started: Utc::now().timestamp_micros(),
            began: Instant::now(),
            duration: None,
            error: None,
        };
        records.running.insert(id, record);
        Running { queries: self.clone(), id }
    }

    fn answer(&self, request: &QueriesRequest) -> Vec<QueryReport> {
        match *request {
            QueriesRequest::Running(only) => self.reports(|records| {
                let running = records.running.values().filter(|record| record.is_of(only));
                running.take(MAX_RECENT).cloned().collect()
            }),
            QueriesRequest::Cancel(id) => {
                let record = self.records.lock().running.get(&id).cloned();
                self.end(id, "cancelled", None);
                record.iter().filter_map(|it| it.canceller.upgrade()).for_each(Canceller::cancel);
                record.iter().map(Record::report).collect()
            }
        }
    }

    /// The reports are made outside the lock, which every query takes.
    fn reports(&self, choose: impl FnOnce(&Records) -> Vec<Record>) -> Vec<QueryReport> {
        let chosen = choose(&self.records.lock());
        chosen.iter().map(Record::report).collect()
    }

    fn end(&self, id: u64, state: &'static str, error: Option<&Error>) {
        let mut records = self.records.lock();
        let Some(record) = records.running.remove(&id) else { return };
        if records.recent.len() == MAX_RECENT {
            records.recent.pop_front();
        }
        let (duration, error) = (Some(record.began.elapsed()), error.cloned());
        records.recent.push_back(Record { state, duration, error, ..record });
    }
}

impl Running {
    /// Starts the query, in such a way that `CANCEL QUERY` can stop it before or after its first row.
    pub async fn unless_cancelled(
        &self,
        start: impl Future<Output = Result<Answer>>,
    ) -> Result<Answer> {
        let canceller = Arc::<Canceller>::default();
        self.update(|record| record.canceller = Arc::downgrade(&canceller));
        canceller.run(start).await
    }

    pub fn note_plan(&self, snapshot: Option<Stamp>, routes: &[Arc<Route>]) {
        self.update(|record| {
            record.snapshot = snapshot;
            record.scans.extend(routes.iter().map(|r| (r.entry.table.clone(), r.tally.clone())));
        });
    }

    pub fn note_cached(&self) {
        self.update(|record| record.cached = true);
    }

    pub fn note_rows(&self, rows: usize) {
        self.update(|record| record.rows += rows as u64);
    }

    pub fn finish(&self, error: Option<&Error>) {
        self.queries.end(self.id, if error.is_some() { "failed" } else { "finished" }, error);
    }

    fn update(&self, change: impl FnOnce(&mut Record)) {
        self.queries.records.lock().running.get_mut(&self.id).map(change);
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.queries.end(self.id, "cancelled", None);
    }
}

impl Record {
    fn is_of(&self, only: Option<UserId>) -> bool {
        only.is_none_or(|user| self.client.as_ref().is_some_and(|client| client.user_id == user))
    }

    fn report(&self) -> QueryReport {
        let mut layouts = BTreeSet::new();
        for (table, tally) in &self.scans {
            layouts.extend(tally.get().layouts.iter().map(|&at| table.layouts[at].name.as_str()));
        }
        QueryReport {
            id: self.id,
            node: self.node,
            client: self.client.clone(),
            sql: redact(&self.sql).into_owned(),
            cached: self.cached,
            state: self.state.into(),
            snapshot: self.snapshot,
            layouts: Vec::from_iter(layouts).join(", "),
            blocks: self.scans.iter().map(|(_, tally)| tally.get().blocks).sum(),
            rows: self.rows,
            started: self.started,
            duration: self.duration.unwrap_or_else(|| self.began.elapsed()),
            error: self.error.clone().map(|error| discreet(&self.sql, error).message),
        }
    }
}

impl Engine {
    /// Answers another node's [`Cluster::ask_about_queries`].
    pub fn answer_about_queries(&self, request: &QueriesRequest) -> Vec<QueryReport> {
        self.system.queries.answer(request)
    }

    /// Stops a query, whichever node is running it.
    pub(crate) async fn cancel_query(&self, id: u64) -> Result<()> {
        let (cluster, request) = (self.cluster(), QueriesRequest::Cancel(id));
        let node = NodeId((id / IDS_PER_NODE).try_into().unwrap_or_default());
        let is_known = cluster.catalog().nodes.contains_key(&node);
        if is_known && !cluster.ask_about_queries(node, &request).await?.is_empty() {
            return Ok(());
        }
        Err(ErrorKind::UndefinedObject
            .error(format!("no query with the id {id} is running"))
            .with_hint("system.queries lists those that are."))
    }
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
    columns.integer("id", |query| Some(query.id));
    columns.integer("node", |query| Some(query.node.0));
    columns.text("sql", |query| Some(query.sql.clone()));
    columns.text("state", |query| Some(query.state.clone()));
    columns.integer("snapshot", |query| Some(query.snapshot?.0));
    columns.text("layouts", |query| Some(query.layouts.clone()));
    columns.integer("blocks", |query| Some(query.blocks));
    columns.integer("rows", |query| Some(query.rows));
    columns.time("started", |query| Some(query.started));
    columns.float("duration_ms", |query| Some(query.duration.as_secs_f64() * 1000.0));
    columns.text("error", |query| query.error.clone());
    columns.text("plan", |query| Some(if query.cached { "cached" } else { "new" }.into()));
    columns.text("user_name", |query| Some(query.client.as_ref()?.user.clone()));
    columns.text("client", |query| Some(query.client.as_ref()?.address.to_string()));
    columns.text("protocol", |query| Some(query.client.as_ref()?.protocol.name().into()));
}
