//! Large joins, sorts and groupings, run across nodes by datafusion-distributed.
//!
//! It cuts a plan into *stages* at each shuffle, and runs each stage as several *tasks*. We tell it
//! which nodes there are, how to reach them, and how to divide a leaf: task `i` runs on the `i`th
//! node, and takes the partitions that were routed to that node, so rows first cross the network
//! in the shuffle. That is only an economy. Any task can read any partition, and fails over as usual.
//!
//! On each node the tasks run in a worker process that has no other query. They call one another
//! through a [`channel`] to their own node, whose [relay](crate::worker::Relay) passes the calls on. Only an explicit
//! [`ending`] says that all of a task's rows have come.

mod channel;
mod ending;
pub(crate) mod transport;

use std::any::Any;
use std::sync::Arc;

use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::SessionState;
use datafusion::physical_plan::ExecutionPlan;
use datafusion_distributed::{
    DesiredTaskCountEvent, DesiredTaskCountEventResponse, DistributedExt, DistributedLeafExec,
    NetworkBoundaryExt, RouteTasksEvent, RouteTasksEventResponse, ScaleUpLeafNodeEvent,
    ScaleUpLeafNodeEventResponse, SessionStateBuilderExt, Worker, WorkerQueryContext,
    WorkerResolver,
};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use tokio::io::Interest;
use tokio::net::UnixStream;
use tonic::codegen::http::{HeaderMap, HeaderValue};
use tonic::service::Routes;
use tonic::transport::Channel;
use trefoil_model::{Error, NodeId};
use trefoil_scan::barrier::BarrierCodec;
use trefoil_scan::leaf::{LeafCodec, LeafExec};
use trefoil_scan::route::{CancellationId, Replicas};
use trefoil_scan::states::States;
use trefoil_sql::failure::from_datafusion;
use url::Url;

use self::channel::{Channels, url_of};
use self::ending::Vouched;
use crate::sockets::Connections;

const ZONE_HEADER: &str = "trefoil-time-zone";
/// With one lane DataFusion takes a leaf's output to be all the rows, and plans no shuffle. And each
/// lane of each task is a queue in every task below, so there should not be many.
const LANES: (usize, usize) = (2, 8);

/// Ends when one of the nodes has gone silent, with the error and whatever keeps the stages wanted.
type Silence = BoxFuture<'static, (Error, Arc<dyn Any + Send + Sync>)>;

/// One worker's part in one query's stages.
pub(crate) struct Participant {
    node: NodeId,
    states: Arc<States>,
    replicas: Arc<dyn Replicas>,
    channels: Channels,
    relay: Arc<Channel>,
    /// What the library calls a worker: it runs the tasks that this process is sent.
    tasks: Worker,
    /// The connection that they come over, which only shows when it has been closed.
    inward: UnixStream,
}

/// The stages of a query, as its gateway's worker sees them. Dropping this stops them on every node.
pub(crate) struct Staging {
    pub nodes: Vec<NodeId>,
    /// Plans in stages on those nodes. A query this large can afford a state of its own.
    pub state: SessionState,
    silence: Shared<Silence>,
    _relay: Arc<Channel>,
}

impl Staging {
    pub fn new(
        participant: Participant,
        nodes: Vec<NodeId>,
        zone: &str,
        silence: Silence,
    ) -> trefoil_model::Result<Self> {
        let state = participant.state(zone, nodes.clone()).map_err(from_datafusion)?;
        Ok(Self { nodes, state, silence: silence.shared(), _relay: participant.relay })
    }

    /// Ends when one of the nodes falls under suspicion, which is sooner than its channel gives up.
    pub async fn suspicion(&self) -> Error {
        self.silence.clone().await.0
    }
}

impl Participant {
    /// Runs the tasks that come over the connections, on the current runtime, until they are closed.
    pub fn new(
        node: NodeId,
        id: CancellationId,
        Connections { inward, outward }: Connections,
        states: Arc<States>,
        replicas: Arc<dyn Replicas>,
    ) -> trefoil_model::Result<Self> {
        let relay = Arc::new(transport::channel(outward));
        let channels = Channels { relay: Arc::downgrade(&relay), id };
        let parts = (channels.clone(), replicas.clone(), states.threads);
        let tasks = Worker::from_session_builder(move |query: WorkerQueryContext| {
            let (channels, replicas, threads) = parts.clone();
            async move {
                let zone = query.headers.get(ZONE_HEADER).and_then(|zone| zone.to_str().ok());
                let zone =
                    zone.ok_or_else(|| internal_datafusion_err!("a stage has no time zone"))?;
                Ok(trefoil_plan::configure(query.builder, zone, threads)
                    .with_distributed_channel_resolver(channels)
                    .with_distributed_user_codec(LeafCodec(replicas))
                    .with_distributed_user_codec(BarrierCodec)
                    .build())
            }
        });
        let tasks = tasks.with_runtime_env(states.runtime.clone());
        transport::serve(
            inward.try_clone()?,
            Routes::new(Vouched::new(tasks.clone().into_worker_server())),
        )?;
        Ok(Self {
            node,
            states,
            replicas,
            channels,
            relay,
            tasks,
            inward: UnixStream::from_std(inward)?,
        })
    }

    pub async fn until_closed(self) {
        while self.inward.ready(Interest::READABLE).await.is_ok_and(|it| !it.is_read_closed()) {
            // What has come is for the server to read. This only waits for the next event.
            let nothing = || Err::<(), _>(std::io::ErrorKind::WouldBlock.into());
            let _ = self.inward.try_io(Interest::READABLE, nothing);
        }
    }

    fn state(&self, zone: &str, workers: Vec<NodeId>) -> Result<SessionState> {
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

        let local = self.tasks.to_local_worker_context(url_of(self.node));
        Ok(self
            .states
            .builder(zone, self.states.threads.clamp(LANES.0, LANES.1))
            .with_distributed_planner()
            .with_distributed_worker_resolver(urls)
            .with_distributed_channel_resolver(self.channels.clone())
            .with_distributed_local_worker_context(local)
            .with_distributed_user_codec(LeafCodec(self.replicas.clone()))
            .with_distributed_user_codec(BarrierCodec)
            .with_distributed_desired_task_count_handler(desired)
            .with_distributed_scale_up_leaf_node_handler(divide)
            .with_distributed_route_tasks_handler(place)
            .with_distributed_passthrough_headers(headers)?
            .build())
    }
}

/// Whether a stage has more operators, one above another, than its node could decode. That allows a
/// hundred levels, of which each operator takes two, and its expressions the rest.
pub(crate) fn is_too_deep(plan: &Arc<dyn ExecutionPlan>) -> bool {
    const MAX_DEPTH: usize = 40;
    // The topmost stage is not sent anywhere, and so has no depth.
    let mut open = vec![(plan, None)];
    while let Some((plan, depth)) = open.pop() {
        if depth > Some(MAX_DEPTH) {
            return true;
        }
        let below = if plan.is_network_boundary() { Some(1) } else { depth.map(|it| it + 1) };
        open.extend(plan.children().into_iter().map(|input| (input, below)));
    }
    false
}

#[derive(Clone)]
struct Urls(Vec<Url>);

impl WorkerResolver for Urls {
    fn get_urls(&self) -> Result<Vec<Url>> {
        Ok(self.0.clone())
    }
}
