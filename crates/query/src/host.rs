//! What a running query needs from its node: snapshots, routes and admission.
//!
//! A query that runs in the node calls [`Statement`](crate::statement::Statement) directly. One that runs in a worker calls a
//! proxy, and the node answers it from a `Statement` all the same. So there is one router, one set
//! of admission queues and one `system.queries` on a node, wherever its queries run.

use std::sync::Arc;

use futures::future::BoxFuture;
use trefoil_catalog::TableEntry;
use trefoil_model::{ErrorKind, Filter, Grouping, NodeId, PartitionId, Result, Stamp};
use trefoil_plan::system::SystemTables;
use trefoil_router::{Class, Kind};
use trefoil_scan::route::Route;

use crate::stages::Staging;

pub(crate) trait Host: SystemTables {
    /// Routes a scan, of whose rows the replicas are to make a `grouping` if there is one. One that
    /// `is_explained` also has every replica count its blocks.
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

    /// Brings the routes' stats up to date.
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
