//! What a running query needs from its node: snapshots, routes and admission.
//!
//! A query that runs in the node calls [`Statement`] directly. One that runs in a worker calls a
//! proxy, and the node answers it from a `Statement` all the same. So there is one router, one set
//! of admission queues and one `system.queries` on a node, wherever its queries run.

use std::sync::Arc;

use datafusion::catalog::TableProvider;
use datafusion::logical_expr::Expr;
use futures::future::BoxFuture;
use trefoil_catalog::TableEntry;
use trefoil_cluster::{Phase, Settings, Snapshot};
use trefoil_model::{ErrorKind, Filter, Grouping, NodeId, PartitionId, Result, Stamp};
use trefoil_plan::system::SystemTables;
use trefoil_router::{Class, Kind};
use trefoil_scan::leaf::Route;

use crate::admission::Pass;
use crate::stages::Staging;
use crate::{Engine, Running};

pub(crate) trait Host: SystemTables {
    /// Routes a scan, of whose rows the replicas are to make a `grouping` if there is one. One that
    /// `is_explained` waits for every replica's quote.
    fn route<'a>(
        &'a self,
        entry: &'a Arc<TableEntry>,
        filter: &'a Filter,
        grouping: Option<&'a Arc<Grouping>>,
        stamp: Stamp,
        is_explained: bool,
    ) -> BoxFuture<'a, Result<Arc<Route>>>;

    /// Records a plan's scans, waits until a plan of this kind may run, and gives its class.
    /// A plan that will not be run has no kind.
    fn proceed<'a>(
        &'a self,
        stamp: Option<Stamp>,
        routes: &'a [Arc<Route>],
        kind: Option<Kind>,
    ) -> BoxFuture<'a, Result<Class>>;

    /// Brings the routes' tallies up to date.
    fn refresh<'a>(&'a self, _routes: &'a [Arc<Route>]) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move { Ok(()) })
    }

    /// See [`Cluster::last_write`](trefoil_cluster::Cluster::last_write). It gives none if the query is to use
    /// no earlier results.
    fn last_write(&self, _partitions: &[PartitionId], _stamp: Stamp) -> Option<Stamp> {
        None
    }

    /// Whether this is a worker. Only a worker may run a plan on several threads, or in stages.
    fn is_worker(&self) -> bool {
        false
    }

    /// The nodes that would run a plan's stages now.
    fn stage_nodes(&self) -> BoxFuture<'_, Result<Vec<NodeId>>> {
        Box::pin(async move { Ok(Vec::new()) })
    }

    /// Prepares to run stages on these nodes.
    fn staging<'a>(
        &'a self,
        _nodes: Vec<NodeId>,
        _zone: &'a str,
    ) -> BoxFuture<'a, Result<Staging>> {
        Box::pin(async move { Err(ErrorKind::Internal.error("only a worker runs stages")) })
    }
}

/// What a node knows of one query that it was sent.
pub(crate) struct Statement {
    pub engine: Arc<Engine>,
    pub settings: Settings,
    /// Its record and its admission, unless it is only being checked.
    pub run: Option<(Arc<Running>, Pass)>,
}

impl Statement {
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
        if let Some((running, pass)) = &self.run {
            running.note_rows(rows);
            pass.note_answer();
        }
    }

    /// Records how it ended.
    pub fn finish(&self, outcome: Result<(), &trefoil_model::Error>) {
        if let Some((running, pass)) = &self.run {
            running.finish(outcome.err());
            pass.note_answer();
            pass.leave_gate();
        }
    }
}

impl SystemTables for Statement {
    fn table(&self, name: &str, snapshot: Option<&Snapshot>) -> Option<Arc<dyn TableProvider>> {
        self.engine.system.seen_by(&self.settings).table(name, snapshot)
    }

    fn verify(
        &self,
        arguments: &[Expr],
        snapshot: Option<&Snapshot>,
    ) -> Result<Arc<dyn TableProvider>> {
        self.engine.system.seen_by(&self.settings).verify(arguments, snapshot)
    }
}

impl Host for Statement {
    fn last_write(&self, partitions: &[PartitionId], stamp: Stamp) -> Option<Stamp> {
        let is_usual = self.settings.shortcuts && self.settings.layout.is_none();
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
            let is_explained = is_explained || self.run.is_none();
            self.engine
                .dispatcher
                .route(entry, (filter, grouping), stamp, &self.settings, is_explained)
                .await
        })
    }

    fn proceed<'a>(
        &'a self,
        stamp: Option<Stamp>,
        routes: &'a [Arc<Route>],
        kind: Option<Kind>,
    ) -> BoxFuture<'a, Result<Class>> {
        Box::pin(async move {
            let Some((running, pass)) = &self.run else { return Ok(Class::Panel) };
            running.note_plan(stamp, routes);
            let class = match kind {
                Some(kind) => pass.proceed(routes, kind).await,
                None => Ok(Class::Panel),
            };
            running.enter(Phase::Running);
            class
        })
    }
}
