//! What a node and its worker say to each other. Each message is postcard, with Arrow's IPC inside.

use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use trefoil_cluster::Settings;
use trefoil_model::{ErrorKind, Filter, Grouping, NodeId, Result, Stamp, TableId};
use trefoil_plan::joins::Rewrites;
use trefoil_router::Kind;
use trefoil_scan::messages::Scan;
use trefoil_scan::route::{CancellationId, StatsId, Target};

use crate::template::Rehearsal;

/// The variable of a worker's environment that holds its [`Setup`], as JSON.
pub(super) const SETUP_VARIABLE: &str = "TREFOIL_WORKER";

/// What a worker is told as it starts.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Setup {
    pub node: NodeId,
    pub memory_bytes: usize,
    /// The most that all workers may hold. That depends on the node's budget, which a worker does not have.
    pub memory_limit: u64,
    pub threads: usize,
    /// A folder of its own, which the node removes when the worker has gone.
    pub spill_dir: PathBuf,
}

/// From a node to its worker, with a number that tells it from the earlier ones.
#[derive(Serialize, Deserialize)]
pub(crate) enum Order {
    /// Say whether each of these queries parses.
    Parse(Vec<Arc<str>>),
    Query(Arc<str>, Box<Settings>, Task),
    /// Run stages of another node's query, until the connections that come with this are closed.
    Stages(CancellationId),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Task {
    /// Find its types, given those that the client declared.
    Describe { declared: Bytes },
    /// Run it. If the store has already declined its aggregates, it must not `push_aggregates`. If the node
    /// lacks its template, it asks for one to be rehearsed, with its joins rewritten at most so far. One that
    /// `hands_back` then ends without an answer, if the node can build that template.
    Run { parameters: Bytes, rehearse: Option<Rewrites>, hands_back: bool, push_aggregates: bool },
    /// Say which rows of its first table it gives, without reading them.
    PlanDeletion { parameters: Bytes },
}

/// A worker's replies to an [`Order`].
#[derive(Serialize, Deserialize)]
pub(crate) enum Report {
    /// The types of a query's parameters and columns, and the tables that they depend on.
    Described {
        parameters: Bytes,
        columns: Bytes,
        tables: Option<crate::template::Basis>,
        sources: Vec<trefoil_model::ViewSource>,
        loose: trefoil_plan::logical::Loose,
        bucketing: Option<Result<trefoil_model::Bucketing>>,
    },
    /// How the node can build the query's template, if it can.
    Rehearsed(Option<Rehearsal>),
    /// The query has been planned, and has these columns. Its batches follow.
    Planned {
        columns: Bytes,
    },
    /// See [`deletion::of`](trefoil_plan::deletion::of).
    Deletion(trefoil_model::Deletion, trefoil_model::Fit),
    Batch(Bytes),
    /// The one batch that it has sent is what any query of this shape gives, whenever it is run.
    IsConstant,
    End(Result<()>),
    /// After the end: nothing of the statement is left, so the worker can take another.
    Idle,
}

/// From a worker to its node. Each has its own type of reply, within a `Result`.
#[derive(Serialize, Deserialize)]
pub(super) enum Call {
    /// Sets the worker's loan from the memory pool. The reply says whether it was granted.
    Borrow { bytes: usize, ceiling: usize },
    /// The replies are batches, and then `None`.
    Fetch(Box<Scan>, Vec<Target>, Option<StatsId>),
    /// About the statement of the order with this number.
    About(u64, Question),
}

/// See [`Host`](crate::host::Host) and [`Replicas`](trefoil_scan::route::Replicas).
#[derive(Serialize, Deserialize)]
pub(super) enum Question {
    Snapshot(Freshness),
    Route {
        table: TableId,
        filter: Filter,
        grouping: Option<Arc<Grouping>>,
        stamp: Stamp,
        is_explained: bool,
    },
    Proceed(Option<Stamp>, Vec<StatsId>, Option<Kind>),
    Readings(Vec<StatsId>),
    EstimateRows(StatsId, Filter),
    Apart(Vec<StatsId>, Vec<usize>),
    Groups(StatsId, Arc<Grouping>, Option<trefoil_store::Best>),
    SystemColumns(SystemTable),
    /// The replies are batches, and then `None`.
    SystemRows(SystemTable),
    StageNodes,
    /// The first reply names the stages, and the second says that a node has gone silent. Hanging up
    /// stops the stages on every node.
    Stages(Vec<NodeId>),
}

/// Which snapshot is wanted.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Freshness {
    /// The one that the connection's settings call for.
    AsSet,
    /// Not a stale one.
    Current,
    /// The same, but an error if it takes long to get.
    CurrentIfPrompt,
}

/// A table that the node computes, and whether it is to do so at the statement's snapshot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum SystemTable {
    Named(String, bool),
    /// A function, with its arguments.
    Function(String, Bytes, bool),
}

pub(super) fn encode(message: &impl Serialize) -> Bytes {
    postcard::to_stdvec(message).expect("messages always serialise").into()
}

pub(super) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    let garbled = |error| format!("a node and its worker do not understand each other: {error}");
    postcard::from_bytes(bytes).map_err(|error| ErrorKind::Internal.error(garbled(error)))
}
