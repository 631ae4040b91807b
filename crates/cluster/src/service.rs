//! What a node gives its query engine, and what it needs from it.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use tokio::runtime::Handle;
use tonic::service::Routes;
use trefoil_catalog::LossCosts;
use trefoil_model::{NodeId, Result};

use crate::{Audit, MonitorRequest, QueriesRequest, QueryReport};

/// The stack of each thread that plans or runs queries.
pub const STACK_BYTES: usize = 16 << 20;

/// What a node gives its queries.
#[derive(Clone, Debug)]
pub struct EngineOptions {
    /// The memory that all queries together may use on this node.
    pub memory_bytes: usize,
    /// The threads that one query may keep busy on this node.
    pub threads: usize,
    /// Where queries spill.
    pub spill_dir: PathBuf,
    /// How long routing waits for the other replicas' estimates, once every partition has one.
    pub estimate_grace: Duration,
    /// How long a replica may always keep a panel waiting, before it is hedged or counts as late.
    pub tolerated_wait: Duration,
    /// How long a query takes to be logged as slow, if that is not to depend on its class.
    pub slow_query: Option<Duration>,
}

/// What a node's workers add to its own figures.
#[derive(Clone, Copy, Debug, Default)]
pub struct WorkerUsage {
    /// The processor time of all of them, living and dead.
    pub cpu: Duration,
    /// The memory that is theirs alone. The program's code is shared with the node.
    pub memory_bytes: u64,
    /// The most that they and the node were seen to hold together.
    pub peak_total_bytes: u64,
}

/// A node's query engine, as the node sees it.
pub trait QueryService: Send + Sync + 'static {
    /// Answers other engines' [`Cluster::call`](crate::Cluster::call).
    fn leaf_service(&self) -> Arc<dyn trefoil_wire::Service>;

    /// Serves other engines' [`Cluster::channel`](crate::Cluster::channel).
    fn stage_routes(&self) -> Routes;

    /// The threads on which to open and serve analysts' connections.
    fn analysts_runtime(&self) -> &Handle;

    /// Answers another node's [`Cluster::ask_about_queries`](crate::Cluster::ask_about_queries).
    fn answer_about_queries(&self, request: &QueriesRequest) -> Vec<QueryReport>;

    /// Answers another node's [`Cluster::monitor`](crate::Cluster::monitor).
    fn answer_monitor(
        self: Arc<Self>,
        request: MonitorRequest,
    ) -> BoxFuture<'static, Result<Bytes>>;

    /// What the loss of each layout would have cost this node's recent queries.
    fn loss_costs(&self) -> LossCosts;

    /// The nodes that have lately been away, and whose caches this node's dashboards may still be filling.
    fn cold_nodes(&self) -> Vec<NodeId>;

    /// What its worker processes have used.
    fn worker_usage(&self) -> WorkerUsage;

    /// This node's way to the audit log.
    fn audit(&self) -> &Arc<Audit>;
}
