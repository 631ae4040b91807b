//! One query, as the node that was sent it sees it: the [`Host`] that routes and admits it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use datafusion::catalog::TableProvider;
use datafusion::logical_expr::Expr;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use trefoil_catalog::TableEntry;
use trefoil_cluster::{Phase, Settings, Snapshot};
use trefoil_model::{Error, ErrorKind, Filter, Grouping, PartitionId, Result, Stamp};
use trefoil_plan::scope::narrowed;
use trefoil_plan::system::SystemTables;
use trefoil_resources::{OVERFULL, is_overfull, stays_overfull};
use trefoil_router::{Class, Kind};
use trefoil_scan::route::Route;

use crate::admission::Permit;
use crate::host::Host;
use crate::{Engine, Running};

/// What a node knows of one query that it was sent.
pub(crate) struct Statement {
    pub engine: Arc<Engine>,
    pub settings: Settings,
    /// Its record and its admission, unless it is only being checked.
    pub run: Option<(Arc<Running>, Permit)>,
    /// The scans that it has routed freely, each with its aggregate if it has one.
    scans: Mutex<Vec<RoutedScan>>,
    /// Whether it reads a table that its user reaches only through a view.
    reads_ungranted: AtomicBool,
}

type RoutedScan = (Arc<Route>, Option<Arc<Grouping>>);

impl Drop for Statement {
    fn drop(&mut self) {
        for (route, grouping) in self.scans.get_mut().drain(..) {
            self.engine.dispatcher.adviser.served.note(&route, grouping);
        }
    }
}

impl Statement {
    pub fn new(
        engine: Arc<Engine>,
        settings: Settings,
        run: Option<(Arc<Running>, Permit)>,
    ) -> Self {
        Self { engine, settings, run, scans: Mutex::default(), reads_ungranted: false.into() }
    }

    /// An error without its wording, if that could quote a value which a view keeps from the user.
    pub fn discreet(&self, error: Error) -> Error {
        // These classes are about the connection, the cluster, resources and snapshots.
        const HARMLESS: [&str; 9] = ["08", "25", "28", "40", "53", "55", "57", "58", "72"];
        let may_quote =
            !HARMLESS.contains(&&error.kind.sqlstate()[..2]) && error.kind != ErrorKind::Forbidden;
        if !may_quote || !self.reads_ungranted.load(Relaxed) {
            return error;
        }
        let message = "the query has failed, and the reason could quote a row that a view hides";
        error.kind.error(message).with_hint("A user who may read the view's tables is told why.")
    }

    /// Counts its time from now on as spent in this phase.
    pub fn enter(&self, phase: Phase) {
        self.run.iter().for_each(|(running, _)| running.enter(phase));
    }

    /// Counts the time of a wait as spent in this phase, and what follows as planning.
    pub async fn wait<T>(&self, phase: Phase, wait: impl Future<Output = T>) -> T {
        self.enter(phase);
        let outcome = wait.await;
        self.enter(Phase::Planning);
        outcome
    }

    /// Records that its plan came from a template.
    pub fn note_cached(&self) {
        self.run.iter().for_each(|(running, _)| running.note_cached());
    }

    /// Counts rows that are on their way to the client.
    pub fn note_rows(&self, rows: usize) {
        if let Some((running, permit)) = &self.run {
            running.note_rows(rows);
            permit.note_answer();
        }
    }

    /// Records how it ended.
    pub fn finish(&self, outcome: Result<(), &Error>) {
        if let Some((running, permit)) = &self.run {
            running.finish(outcome.err());
            permit.note_answer();
            permit.leave_gate();
        }
    }
}

impl SystemTables for Statement {
    fn table(&self, name: &str, snapshot: Option<&Snapshot>) -> Option<Arc<dyn TableProvider>> {
        self.engine.system.seen_by(&self.settings).table(name, snapshot)
    }

    fn function(
        &self,
        name: &str,
        arguments: &[Expr],
        snapshot: Option<&Snapshot>,
    ) -> Result<Arc<dyn TableProvider>> {
        self.engine.system.seen_by(&self.settings).function(name, arguments, snapshot)
    }
}

impl Host for Statement {
    fn last_write(&self, partitions: &[PartitionId], stamp: Stamp) -> Option<Stamp> {
        let settings = &self.settings;
        let sees_only_its_snapshot = settings.own_writes.is_empty()
            && (!settings.holds_snapshot || settings.uncommitted.is_empty());
        let is_usual = settings.shortcuts && settings.layout.is_none() && sees_only_its_snapshot;
        is_usual.then(|| self.engine.cluster().last_write(partitions, stamp))
    }

    fn route<'a>(
        &'a self,
        entry: &'a Arc<TableEntry>,
        filter: &'a Filter,
        grouping: Option<&'a Arc<Grouping>>,
        stamp: Stamp,
        is_explained: bool,
    ) -> BoxFuture<'a, Result<Arc<Route>>> {
        Box::pin(async move {
            self.enter(Phase::Routing);
            let catalog = self.engine.cluster().catalog();
            self.settings.check_clearance(&catalog, |id| id == entry.id)?;
            self.settings.clearance.check_not_withheld(entry)?;
            if self.settings.clearance.may_scan_more_than_granted(entry.id, stamp) {
                self.reads_ungranted.store(true, Relaxed);
                // A plan shows the results of a view's subqueries, and the keys of its joins.
                if is_explained {
                    let message = "permission denied: EXPLAIN needs a grant on a view's tables";
                    return Err(ErrorKind::Forbidden.error(message));
                }
            }
            let is_explained = is_explained || self.run.is_none();
            let scope = self.settings.clearance.scope(entry.id);
            let shown = scope.map(|it| narrowed(&entry.table, filter, it)).transpose()?;
            let filter = shown.as_ref().unwrap_or(filter);
            self.settings
                .clearance
                .check_policies_reach(&**self.engine.cluster(), entry, filter, stamp)
                .await?;
            let trashed = self.settings.trashed_windows.as_ref().filter(|it| it.0 == entry.id);
            let trashed = trashed.map(|(id, keys)| {
                let now = catalog.tables.get(id).ok_or_else(trefoil_catalog::table_was_dropped)?;
                let windows = now.trashed_layer(keys)?;
                Result::<_>::Ok(Arc::new(TableEntry { windows, ..TableEntry::clone(entry) }))
            });
            let trashed = trashed.transpose()?;
            let entry = trashed.as_ref().unwrap_or(entry);
            // The transaction may have filled it after taking its snapshot.
            let stamp = match self.settings.holds_snapshot && self.settings.is_own(entry.id) {
                true => self.engine.cluster().snapshot(None).await?.stamp,
                false => stamp,
            };
            let route = self
                .engine
                .dispatcher
                .route(entry, (filter, grouping), stamp, &self.settings, is_explained)
                .await?;
            if self.settings.layout.is_none() {
                self.scans.lock().push((route.clone(), grouping.cloned()));
            }
            Ok(route)
        })
    }

    fn proceed<'a>(
        &'a self,
        stamp: Option<Stamp>,
        routes: &'a [Arc<Route>],
        kind: Option<Kind>,
    ) -> BoxFuture<'a, Result<Class>> {
        Box::pin(async move {
            let Some((running, permit)) = &self.run else { return Ok(Class::Panel) };
            // A query of only system tables has no route.
            if is_overfull() && !routes.is_empty() && stays_overfull().await {
                return Err(ErrorKind::Overloaded.error(OVERFULL));
            }
            let catalog = self.engine.cluster().catalog();
            running.note_plan(stamp.map(|stamp| catalog.snapshot_id(stamp)), routes);
            let class = match kind {
                Some(kind) => permit.proceed(routes, kind, running).await,
                None => Ok(Class::Panel),
            };
            running.enter(Phase::Running);
            class
        })
    }
}
