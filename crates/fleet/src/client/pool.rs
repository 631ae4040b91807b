//! PostgreSQL connections to every node, opened as they are needed and used by one request at a time.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use chrono::DateTime;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;
use tokio_postgres::types::{ToSql, Type};
use tokio_postgres::{Client, Error, NoTls};
use tokio_util::task::AbortOnDropHandle;

use super::{CONNECT_TIMEOUT, Cluster, Reply};
use crate::clock::{self, Micros};

/// For statements that are not measured, some of which read the whole table.
const PATIENCE: Duration = Duration::from_secs(600);

pub struct Pool {
    cluster: Arc<Cluster>,
    nodes: Vec<NodePool>,
    options: Option<String>,
}

struct NodePool {
    slots: Semaphore,
    idle: Mutex<Vec<Connection>>,
}

struct Connection {
    client: Client,
    _socket: AbortOnDropHandle<Result<(), Error>>,
}

/// A connection in use. Dropping it without [`Lease::finish`] cancels its statement and closes it.
pub(super) struct Lease<'a> {
    connection: Option<Connection>,
    home: &'a NodePool,
    _slot: SemaphorePermit<'a>,
}

/// A statement, and the protocol that carries it.
#[derive(Clone, Copy)]
pub enum Request<'a> {
    Simple(&'a str),
    /// With these times as its parameters.
    Extended(&'a str, &'a [Micros]),
}

/// What became of a request on its way, however it ended.
#[derive(Clone, Copy, Default)]
pub struct Trip {
    /// When it last left, which it can do only once it has a connection.
    pub sent: Option<Micros>,
    /// Whether a node could not be reached, or hung up, so that it went to another.
    pub rerouted: bool,
}

impl Pool {
    /// A pool of about this many connections at most, shared evenly between the nodes.
    pub fn new(cluster: Arc<Cluster>, connections: usize) -> Self {
        let each = connections.div_ceil(cluster.size());
        let node = |_| NodePool { slots: Semaphore::new(each), idle: Mutex::default() };
        Self { nodes: (0..cluster.size()).map(node).collect(), cluster, options: None }
    }

    /// The same, with connections that start with these settings, each written `name=value`.
    pub fn with_settings(self, settings: &[String]) -> Self {
        let option = |setting: &String| format!("-c {}", setting.replace(' ', "\\ "));
        let options: Vec<String> = settings.iter().map(option).collect();
        Self { options: (!options.is_empty()).then(|| options.join(" ")), ..self }
    }

    /// Sends a statement, to another node if this client's own cannot be reached. An error from the
    /// server is final.
    pub async fn query(
        &self,
        client: usize,
        request: Request<'_>,
        trip: &mut Trip,
    ) -> Result<Reply, Error> {
        let mut tries_left = self.nodes.len();
        loop {
            let node = self.cluster.route(client);
            match self.query_node(node, request, trip).await {
                Err(error) if error.code().is_none() && tries_left > 0 => self.cluster.shun(node),
                outcome => return outcome,
            }
            (tries_left, trip.rerouted) = (tries_left - 1, true);
        }
    }

    /// Sends a statement that the run cannot do without.
    pub async fn ask(&self, sql: &str) -> Result<Reply> {
        let mut trip = Trip::default();
        let reply = timeout(PATIENCE, self.query(0, Request::Simple(sql), &mut trip)).await;
        reply.with_context(|| format!("no answer to {sql}"))?.with_context(|| sql.to_owned())
    }

    async fn query_node(
        &self,
        node: usize,
        request: Request<'_>,
        trip: &mut Trip,
    ) -> Result<Reply, Error> {
        let lease = self.lease(node).await?;
        trip.sent = Some(clock::now());
        let outcome = match request {
            Request::Simple(sql) => lease.client().simple_query(sql).await.map(Reply::Text),
            Request::Extended(sql, times) => {
                let times = times.iter().map(|&time| DateTime::from_timestamp_micros(time));
                let times: Vec<_> = times.collect();
                let parameters = times.iter().map(|time| (time as _, Type::TIMESTAMPTZ));
                let parameters: Vec<(&(dyn ToSql + Sync), _)> = parameters.collect();
                lease.client().query_typed(sql, &parameters).await.map(Reply::Binary)
            }
        };
        lease.finish(outcome)
    }

    pub(super) async fn lease(&self, node: usize) -> Result<Lease<'_>, Error> {
        let home = &self.nodes[node];
        let slot = home.slots.acquire().await.expect("the semaphore is never closed");
        let idle = std::iter::from_fn(|| home.idle.lock().pop()).find(|c| !c.client.is_closed());
        let connection = match idle {
            Some(connection) => connection,
            None => {
                let mut config = self.cluster.nodes[node].postgres.clone();
                if let Some(options) = &self.options {
                    config.options(options);
                }
                // Boxed, or every waiting request would have room for all the states of connecting.
                let (client, socket) = Box::pin(async move { config.connect(NoTls).await }).await?;
                Connection { client, _socket: AbortOnDropHandle::new(tokio::spawn(socket)) }
            }
        };
        Ok(Lease { connection: Some(connection), home, _slot: slot })
    }
}

impl Lease<'_> {
    pub(super) fn client(&self) -> &Client {
        &self.connection.as_ref().expect("only the end of a lease takes its connection").client
    }

    /// Keeps the connection for the next request if the server spoke, whatever it said.
    pub(super) fn finish<T>(mut self, outcome: Result<T, Error>) -> Result<T, Error> {
        let connection = self.connection.take();
        if outcome.as_ref().err().is_none_or(|error| error.code().is_some()) {
            self.home.idle.lock().extend(connection);
        }
        outcome
    }
}

impl Drop for Lease<'_> {
    fn drop(&mut self) {
        let runtime = tokio::runtime::Handle::try_current();
        if let (Some(connection), Ok(runtime)) = (self.connection.take(), runtime) {
            let token = connection.client.cancel_token();
            runtime.spawn(async move { timeout(CONNECT_TIMEOUT, token.cancel_query(NoTls)).await });
        }
    }
}
