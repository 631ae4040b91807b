//! A stage's calls to the stages on another node.
//!
//! The library reports a broken connection as an error that it does not understand, and passes that
//! on to the next stage as mere text. So it is made one of ours here, where it first shows.

use std::sync::{Arc, Weak};

use arrow::array::RecordBatch;
use async_trait::async_trait;
use datafusion::common::{DataFusionError, Result, internal_datafusion_err};
use datafusion::execution::TaskContext;
use datafusion::physical_plan::metrics::ExecutionPlanMetricsSet;
use datafusion_distributed::grpc::{BoxCloneSyncChannel, create_worker_client};
use datafusion_distributed::{
    ChannelResolver, CoordinatorToWorkerMsg, ExecuteTaskRequest, GetWorkerInfoRequest,
    GetWorkerInfoResponse, SetPlanRequest, WorkerChannel, WorkerToCoordinatorMsg,
};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use tonic::Status;
use tonic::body::Body;
use tonic::codegen::http::{HeaderMap, Request};
use tonic::transport::Channel;
use tower::ServiceExt;
use trefoil_model::{ErrorKind, NodeId};
use trefoil_scan::route::CancellationId;
use trefoil_sql::failure::into_datafusion;
use url::Url;

use super::ending::End;
use super::transport::set_address;

/// The library names nodes by URL. Ours only carry the node's number, and are never dialled.
pub(super) fn url_of(node: NodeId) -> Url {
    Url::parse(&format!("node://{node}")).expect("a number is a valid host")
}

/// Reaches any node's part of one query, through this node's relay.
#[derive(Clone)]
pub(super) struct Channels {
    /// The library keeps a finished task for a while, which must not keep the channel running.
    pub relay: Weak<Channel>,
    pub id: CancellationId,
}

#[async_trait]
impl ChannelResolver for Channels {
    async fn get_worker_client_for_url(&self, url: &Url) -> Result<Box<dyn WorkerChannel>> {
        let node = url.host_str().and_then(|number| number.parse().ok()).map(NodeId);
        let node = node.ok_or_else(|| internal_datafusion_err!("{url} names no node"))?;
        let id = self.id;
        let over = || into_datafusion(ErrorKind::Cancelled.error("the query is over"));
        let relay = self.relay.upgrade().ok_or_else(over)?;
        let addressed = Channel::clone(&relay).map_request(move |mut request: Request<Body>| {
            set_address(request.headers_mut(), node, id);
            request
        });
        Ok(Box::new(ToNode(node, BoxCloneSyncChannel::new(addressed))))
    }
}

pub(super) struct ToNode(pub NodeId, pub BoxCloneSyncChannel);

/// Turns a failure of the way to `node` into `Unavailable`, and leaves the query's own errors alone.
fn lost(node: NodeId) -> impl Fn(DataFusionError) -> DataFusionError + Copy {
    move |error| {
        let why = match error.find_root() {
            DataFusionError::External(inner) => inner.downcast_ref().map(Status::message),
            // The node has restarted since it was sent the plan.
            DataFusionError::Execution(text) if text.contains("waiting for the plan") => {
                Some("it does not have the plan")
            }
            _ => None,
        };
        let Some(why) = why else { return error };
        let message = format!("the query's stage on node {node} was lost: {why}");
        into_datafusion(ErrorKind::Unavailable.error(message).with_hint("Run the query again."))
    }
}

#[async_trait]
impl WorkerChannel for ToNode {
    async fn coordinator_channel(
        &mut self,
        headers: HeaderMap,
        request: SetPlanRequest,
        messages: BoxStream<'static, CoordinatorToWorkerMsg>,
        metrics: ExecutionPlanMetricsSet,
        task: &Arc<TaskContext>,
    ) -> Result<BoxStream<'static, Result<WorkerToCoordinatorMsg>>> {
        let mut client = create_worker_client(self.1.clone());
        let replies = client.coordinator_channel(headers, request, messages, metrics, task).await;
        Ok(replies.map_err(lost(self.0))?.map_err(lost(self.0)).boxed())
    }

    async fn execute_task(
        &mut self,
        headers: HeaderMap,
        request: ExecuteTaskRequest,
        metrics: ExecutionPlanMetricsSet,
        task: &Arc<TaskContext>,
    ) -> Result<Vec<BoxStream<'static, Result<RecordBatch>>>> {
        let lost = lost(self.0);
        let (channel, end) = End::watch(self.1.clone());
        let mut client = create_worker_client(channel);
        let lanes = client.execute_task(headers, request, metrics, task).await.map_err(lost)?;
        Ok(lanes.into_iter().map(|lane| end.demand(lane).map_err(lost).boxed()).collect())
    }

    async fn get_worker_info(
        &mut self,
        request: GetWorkerInfoRequest,
    ) -> Result<GetWorkerInfoResponse> {
        create_worker_client(self.1.clone()).get_worker_info(request).await.map_err(lost(self.0))
    }
}
