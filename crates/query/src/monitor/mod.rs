//! What operators see of a running cluster: the metrics, the slow queries, the totals, and the console's overview.
//!
//! - [`totals`] adds queries up by minute and by [`fingerprint`], and [`slow`] logs the slow and refused ones;
//! - [`status`] is a node's present state in a few numbers, from which its gauges are set;
//! - [`activity`] keeps the last minutes of a node's rates, and [`overview`] adds those up for the console.
//!
//! All of it is kept in memory, by the node that it concerns. Any node can [ask](MonitorRequest) the others for theirs.

mod activity;
mod fingerprint;
mod memory;
mod overview;
mod slow;
mod status;
mod totals;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use serde::de::DeserializeOwned;
use trefoil_cluster::{Cluster, MonitorRequest, QueryReport};
use trefoil_model::{ErrorKind, NodeId, Result};

pub(crate) use self::memory::MemoryRow;
pub use self::overview::Overview;
pub(crate) use self::slow::SlowQuery;
pub use self::totals::is_refusal;
pub(crate) use self::totals::{Ending, Outcome, TotalsRow};

/// How many nodes are being asked at any moment.
const ASKED_AT_ONCE: usize = 128;

/// What a node remembers for its operators.
pub struct Monitor {
    cluster: Arc<dyn Cluster>,
    totals: totals::Totals,
    slow: slow::SlowLog,
    status: status::LatestStatus,
    activity: Arc<activity::Activity>,
    overview: overview::Gatherer,
}

impl Monitor {
    /// Must be called on a runtime. A query counts as slow from `slow_query` on, or else by its class.
    pub fn new(cluster: Arc<dyn Cluster>, slow_query: Option<Duration>) -> Self {
        let (totals, status, overview) = Default::default();
        let (slow, activity) = (slow::SlowLog::new(slow_query), activity::Activity::start());
        Self { cluster, totals, slow, status, activity, overview }
    }

    /// Accounts for a query that has ended. Its `report` is made only if it is to be logged.
    pub fn record(&self, ending: &Ending<'_>, report: impl FnOnce() -> QueryReport) {
        ending.count();
        let is_slow = self.slow.is_slow(ending);
        self.totals.add(ending, is_slow);
        if is_slow || ending.outcome == Outcome::Refused {
            self.slow.record(ending, report);
        }
    }

    /// Answers another node's [`Cluster::monitor`]. The reply may be large, so it is encoded off the caller's threads.
    pub async fn answer(self: Arc<Self>, request: MonitorRequest) -> Result<Bytes> {
        off_thread(move || {
            let reply = match request {
                MonitorRequest::Status(steps) => {
                    postcard::to_stdvec(&(self.status(), self.activity.latest(steps)))
                }
                MonitorRequest::Memory => postcard::to_stdvec(&memory::rows(&self.status())),
                MonitorRequest::Totals(wanted) => postcard::to_stdvec(&self.totals.rows(wanted)),
                MonitorRequest::Slow(wanted) => postcard::to_stdvec(&self.slow.rows(wanted)),
                MonitorRequest::Connections(_) | MonitorRequest::Signal(_) => {
                    unreachable!("the list of queries answers these")
                }
            };
            reply.expect("replies always serialise").into()
        })
        .await
    }
}

/// The reply of each node that gives one.
async fn ask_all<Reply: DeserializeOwned>(
    cluster: &dyn Cluster,
    request: MonitorRequest,
) -> Vec<(NodeId, Reply)> {
    let nodes = Vec::from_iter(cluster.catalog().nodes.keys().copied());
    let ask = |node| async move {
        let reply = cluster.monitor(node, request).await.ok()?;
        Some((node, postcard::from_bytes(&reply).ok()?))
    };
    let replies = futures::stream::iter(nodes).map(ask).buffer_unordered(ASKED_AT_ONCE);
    let mut replies = Vec::from_iter(replies.collect::<Vec<_>>().await.into_iter().flatten());
    replies.sort_by_key(|&(node, _)| node);
    replies
}

/// The rows of every node that answers.
pub(crate) async fn rows_of_all<Row: DeserializeOwned>(
    cluster: Arc<dyn Cluster>,
    request: MonitorRequest,
) -> Vec<(NodeId, Row)> {
    let replies = ask_all::<Vec<Row>>(&*cluster, request).await.into_iter();
    replies.flat_map(|(node, rows)| rows.into_iter().map(move |row| (node, row))).collect()
}

async fn off_thread<T: Send + 'static>(job: impl FnOnce() -> T + Send + 'static) -> Result<T> {
    tokio::task::spawn_blocking(job)
        .await
        .map_err(|error| ErrorKind::Internal.error(error.to_string()))
}
