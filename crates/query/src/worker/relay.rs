//! Carries the calls of stages between workers, which have no network of their own.
//!
//! A node is an HTTP/2 proxy here, and decodes nothing. Two headers say which node a call is for,
//! and which query it belongs to. The first call for another node's query gets that query a worker
//! of its own, which is stopped when the query's gateway no longer wants the stages, or has gone.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, TryFutureExt};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tonic::Status;
use tonic::body::Body;
use tonic::codegen::http::{Request, Response};
use tonic::server::NamedService;
use tonic::service::Routes;
use tonic::transport::Channel;
use tower::ServiceExt;
use trefoil_cluster::Cluster;
use trefoil_model::{ErrorKind, NodeId, Result};
use trefoil_scan::route::{CancellationId, Dispatcher};

use crate::sockets::Connections;
use crate::stages::transport::{address, channel, serve};
use crate::worker::pool::Pool;

/// A shuffle has a stream between each pair of tasks, so more nodes than this cost more than they give.
const MAX_NODES: usize = 32;
/// How long a worker has to wind up its stages, before it is killed.
const WINDING_UP: Duration = Duration::from_millis(100);

/// The way to a query's worker on this node, once it has started.
type Way = Shared<BoxFuture<'static, Result<Channel>>>;

#[derive(Clone)]
pub(crate) struct Relay {
    cluster: Arc<dyn Cluster>,
    dispatcher: Arc<Dispatcher>,
    pool: Arc<Pool>,
    /// The analysts' threads.
    runtime: Handle,
    ways: Arc<Mutex<HashMap<CancellationId, Way>>>,
}

/// A worker's part in a query's stages. Dropping this closes its connections.
pub(crate) struct Link {
    relay: Relay,
    id: CancellationId,
    channel: Channel,
    connections: Connections,
}

impl Relay {
    pub fn new(
        cluster: Arc<dyn Cluster>,
        dispatcher: Arc<Dispatcher>,
        pool: Arc<Pool>,
        runtime: Handle,
    ) -> Self {
        Self { cluster, dispatcher, pool, runtime, ways: Arc::default() }
    }

    /// The nodes to run stages on now: this one, and the next ones that are not suspect.
    pub fn nodes(&self) -> Vec<NodeId> {
        let (own, catalog) = (self.cluster.node(), self.cluster.catalog());
        let others = catalog.nodes.range(own..).chain(catalog.nodes.range(..own));
        let others = others.map(|(&node, _)| node);
        let healthy = others.filter(|&node| node != own && !self.cluster.is_suspect(node));
        [own].into_iter().chain(healthy).take(MAX_NODES).collect()
    }

    /// Carries calls to and from the worker at the other end of these connections.
    pub fn link(&self, id: CancellationId, connections: Connections) -> Result<Link> {
        let (Connections { inward, outward }, _runtime) =
            (connections.try_clone().map_err(Connections::failure)?, self.runtime.enter());
        serve(outward, Routes::new(self.clone()))?;
        let channel = channel(inward);
        let way = std::future::ready(Ok(channel.clone())).boxed().shared();
        self.ways.lock().insert(id, way);
        Ok(Link { relay: self.clone(), id, channel, connections })
    }

    fn way_to(&self, id: CancellationId) -> Way {
        let start = || {
            let (tell, told) = oneshot::channel();
            self.runtime.spawn(self.clone().take_part(id, tell));
            let over = |_| Err(ErrorKind::Cancelled.error("the query is over"));
            told.unwrap_or_else(over).boxed().shared()
        };
        self.ways.lock().entry(id).or_insert_with(start).clone()
    }

    /// Has a worker run another node's stages, for as long as they are wanted.
    async fn take_part(self, id: CancellationId, tell: oneshot::Sender<Result<Channel>>) {
        let mut working = None;
        let work = async {
            let started = self.pool.start_stages(id).await;
            let linked = started.and_then(|(job, ends)| Ok((job, self.link(id, ends)?)));
            let _ = tell.send(linked.as_ref().map(|it| it.1.channel.clone()).map_err(Clone::clone));
            working = linked.ok();
            // If the worker dies, its memory is given back now. Its callers see a lost stage.
            if let Some((job, _)) = &mut working {
                let _ = job.next().await;
            }
            std::future::pending().await
        };
        tokio::select! {
            () = work => {}
            () = self.dispatcher.until_cancelled(id) => {}
        }
        self.ways.lock().remove(&id);
        if let Some((job, link)) = working {
            drop(link);
            let _ = tokio::time::timeout(WINDING_UP, job.finish()).await;
        }
    }

    async fn forward(self, request: Request<Body>) -> Result<Response<Body>> {
        let unaddressed = || ErrorKind::Protocol.error("a stage's call has no address");
        let (node, id) = address(request.headers()).ok_or_else(unaddressed)?;
        let channel = match node == self.cluster.node() {
            true => self.way_to(id).await?,
            false => self.cluster.channel(node)?,
        };
        let unreachable = |error| ErrorKind::Unavailable.error(format!("node {node}: {error}"));
        channel.oneshot(request).await.map_err(unreachable)
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.relay.ways.lock().remove(&self.id);
        self.connections.close();
    }
}

impl NamedService for Relay {
    const NAME: &'static str = "worker.WorkerService";
}

impl tower::Service<Request<Body>> for Relay {
    type Response = Response<Body>;
    type Error = Infallible;
    type Future = BoxFuture<'static, Result<Response<Body>, Infallible>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), Infallible>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, request: Request<Body>) -> Self::Future {
        let refusal = |error: trefoil_model::Error| Status::unavailable(error.message).into_http();
        self.clone().forward(request).unwrap_or_else(refusal).map(Ok).boxed()
    }
}
