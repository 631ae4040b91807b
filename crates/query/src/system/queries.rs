//! `system.queries`: the queries that this node is running, and the last ones that it ran.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use chrono::Utc;
use parking_lot::Mutex;
use trefoil_model::{Error, NodeId, Stamp, Table};

use super::computed::Columns;
use crate::leaf::{Route, Tally};

const MAX_RECENT: usize = 1000;
const MAX_SQL_BYTES: usize = 4096;

#[derive(Clone)]
pub(super) struct Record {
    id: u64,
    node: NodeId,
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
    error: Option<String>,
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

    pub fn begin(self: &Arc<Self>, sql: &Arc<str>) -> Running {
        let kept = sql.floor_char_boundary(MAX_SQL_BYTES);
        let sql = if kept == sql.len() { sql.clone() } else { sql[..kept].into() };
        let mut records = self.records.lock();
        records.last_id += 1;
        let id = records.last_id;
        let record = Record {
            id,
            node: self.node,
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

    pub(super) fn list(&self) -> Vec<Record> {
        let records = self.records.lock();
        records.recent.iter().chain(records.running.values()).cloned().collect()
    }
}

impl Running {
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
        self.end(if error.is_some() { "failed" } else { "finished" }, error);
    }

    fn update(&self, change: impl FnOnce(&mut Record)) {
        self.queries.records.lock().running.get_mut(&self.id).map(change);
    }

    fn end(&self, state: &'static str, error: Option<&Error>) {
        let mut records = self.queries.records.lock();
        let Some(record) = records.running.remove(&self.id) else { return };
        if records.recent.len() == MAX_RECENT {
            records.recent.pop_front();
        }
        let (duration, error) = (Some(record.began.elapsed()), error.map(Error::to_string));
        records.recent.push_back(Record { state, duration, error, ..record });
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.end("cancelled", None);
    }
}

pub(super) fn columns(columns: &mut Columns<'_, Record>) {
    columns.integer("id", |record| Some(record.id));
    columns.integer("node", |record| Some(record.node.0));
    columns.text("sql", |record| Some(record.sql.to_string()));
    columns.text("state", |record| Some(record.state.into()));
    columns.integer("snapshot", |record| Some(record.snapshot?.0));
    columns.text("layouts", |record| {
        let mut names = BTreeSet::new();
        for (table, tally) in &record.scans {
            names.extend(tally.get().layouts.iter().map(|&at| table.layouts[at].name.as_str()));
        }
        Some(Vec::from_iter(names).join(", "))
    });
    columns.integer("blocks", |record| {
        Some(record.scans.iter().map(|(_, tally)| tally.get().blocks).sum::<u64>())
    });
    columns.integer("rows", |record| Some(record.rows));
    columns.time("started", |record| Some(record.started));
    columns.float("duration_ms", |record| {
        Some(record.duration.unwrap_or_else(|| record.began.elapsed()).as_secs_f64() * 1000.0)
    });
    columns.text("error", |record| record.error.clone());
    columns.text("plan", |record| Some(if record.cached { "cached" } else { "new" }.into()));
}
