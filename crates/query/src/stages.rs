//! Large joins, sorts and groupings, run across nodes by datafusion-distributed.
//!
//! It cuts a plan into *stages* at each shuffle, and runs each stage as several *tasks*. We tell it
//! which nodes there are, how to reach them, and how to divide a leaf: task `i` runs on the `i`th
//! worker, and takes the partitions that were routed to that node, so rows first cross the network
//! in the shuffle. That is only an economy. Any task can read any partition, and fails over as usual.

use std::sync::Arc;

use async_trait::async_trait;
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::SessionState;
use datafusion::physical_plan::ExecutionPlan;
use datafusion_distributed::grpc::{BoxCloneSyncChannel, create_worker_client};
use datafusion_distributed::{
    ChannelResolver, DesiredTaskCountEvent, DesiredTaskCountEventResponse, DistributedExt,
    DistributedLeafExec, RouteTasksEvent, RouteTasksEventResponse, ScaleUpLeafNodeEvent,
    ScaleUpLeafNodeEventResponse, SessionStateBuilderExt, Worker, WorkerChannel,
    WorkerQueryContext, WorkerResolver,
};
use tonic::codegen::http::{HeaderMap, HeaderValue};
use trefoil_model::NodeId;
use url::Url;

use crate::Cluster;
use crate::failure::into_datafusion;
use crate::leaf::{Dispatcher, LeafCodec, LeafExec};
use crate::plan::relay::RelayCodec;
use crate::plan::states::{self, States};

const ZONE_HEADER: &str = "trefoil-time-zone";
/// A shuffle has a stream between each pair of tasks, so more workers than this cost more than they give.
const MAX_WORKERS: usize = 32;
/// With one lane DataFusion takes a leaf's output to be all the rows, and plans no shuffle. And each
/// lane of each task is a queue in every task below, so there should not be many.
const LANES: (usize, usize) = (2, 8);

/// One node's part in running stages: for its own queries, and for others'.
pub(crate) struct Stages {
    cluster: Arc<dyn Cluster>,
    states: Arc<States>,
    dispatcher: Arc<Dispatcher>,
    pub worker: Worker,
}

impl Stages {
    pub fn new(
        cluster: Arc<dyn Cluster>,
        states: Arc<States>,
        dispatcher: Arc<Dispatcher>,
    ) -> Self {
        let parts = (Channels(cluster.clone()), dispatcher.clone(), states.threads);
        let worker = Worker::from_session_builder(move |query: WorkerQueryContext| {
            let (channels, dispatcher, threads) = parts.clone();
            async move {
                let zone = query.headers.get(ZONE_HEADER).and_then(|zone| zone.to_str().ok());
                let zone =
                    zone.ok_or_else(|| internal_datafusion_err!("a stage has no time zone"))?;
                Ok(states::configure(query.builder, zone, threads)
                    .with_distributed_channel_resolver(channels)
                    .with_distributed_user_codec(LeafCodec(dispatcher))
                    .with_distributed_user_codec(RelayCodec)
                    .build())
            }
        });
        Self {
            worker: worker.with_runtime_env(states.runtime.clone()),
            cluster,
            states,
            dispatcher,
        }
    }

    /// The nodes to run stages on now: this one, and the next ones that are not suspect.
    pub fn workers(&self) -> Vec<NodeId> {
        let (own, catalog) = (self.cluster.node(), self.cluster.catalog());
        let others = catalog.nodes.range(own..).chain(catalog.nodes.range(..own));
        let others = others.map(|(&node, _)| node);
        let healthy = others.filter(|&node| node != own && !self.cluster.is_suspect(node));
        [own].into_iter().chain(healthy).take(MAX_WORKERS).collect()
    }

    /// A state that plans in stages on `workers`. A query this large can afford its own.
    pub fn state(&self, zone: &str, workers: Vec<NodeId>) -> Result<SessionState> {
        let urls = Urls(workers.iter().map(|&node| url_of(node)).collect());
        let (count, placement) = (workers.len(), urls.clone());
        let desired = move |event: DesiredTaskCountEvent<'_>| {
            event.plan.is::<LeafExec>().then(|| Ok(DesiredTaskCountEventResponse::desired(count)))
        };
        let divide = move |event: ScaleUpLeafNodeEvent<'_>| {
            let task_of = |node| workers.iter().position(|&w| w == node).unwrap_or(node.0 as usize);
            let parts = event.plan.downcast_ref::<LeafExec>()?.split(event.task_count, task_of);
            let parts = parts.into_iter().map(|part| Arc::new(part) as Arc<dyn ExecutionPlan>);
            let leaf = DistributedLeafExec::try_new(event.plan.clone(), parts);
            Some(leaf.map(|leaf| ScaleUpLeafNodeEventResponse::new(Arc::new(leaf))))
        };
        let place = move |event: RouteTasksEvent<'_>| {
            let urls = placement.0.iter().cycle().take(event.task_count).cloned().collect();
            Some(Ok(RouteTasksEventResponse::new(urls)))
        };
        let zone_value =
            HeaderValue::from_str(zone).map_err(|e| internal_datafusion_err!("{e}"))?;
        let mut headers = HeaderMap::new();
        headers.insert(ZONE_HEADER, zone_value);

        let local = self.worker.to_local_worker_context(url_of(self.cluster.node()));
        Ok(self
            .states
            .builder(zone, self.states.threads.clamp(LANES.0, LANES.1))
            .with_distributed_planner()
            .with_distributed_worker_resolver(urls)
            .with_distributed_channel_resolver(Channels(self.cluster.clone()))
            .with_distributed_local_worker_context(local)
            .with_distributed_user_codec(LeafCodec(self.dispatcher.clone()))
            .with_distributed_user_codec(RelayCodec)
            .with_distributed_desired_task_count_handler(desired)
            .with_distributed_scale_up_leaf_node_handler(divide)
            .with_distributed_route_tasks_handler(place)
            .with_distributed_passthrough_headers(headers)?
            .build())
    }
}

/// The library names workers by URL. Ours only carry the node's number, and are never dialled.
fn url_of(node: NodeId) -> Url {
    Url::parse(&format!("node://{node}")).expect("a number is a valid host")
}

#[derive(Clone)]
struct Urls(Vec<Url>);

impl WorkerResolver for Urls {
    fn get_urls(&self) -> Result<Vec<Url>> {
        Ok(self.0.clone())
    }
}

#[derive(Clone)]
struct Channels(Arc<dyn Cluster>);

#[async_trait]
impl ChannelResolver for Channels {
    async fn get_worker_client_for_url(&self, url: &Url) -> Result<Box<dyn WorkerChannel>> {
        let node = url.host_str().and_then(|number| number.parse().ok()).map(NodeId);
        let node = node.ok_or_else(|| internal_datafusion_err!("{url} names no node"))?;
        let channel = self.0.channel(node).map_err(into_datafusion)?;
        Ok(create_worker_client(BoxCloneSyncChannel::new(channel)))
    }
}
