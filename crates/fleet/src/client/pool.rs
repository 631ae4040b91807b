//! PostgreSQL connections to every node, opened as they are needed and used by one request at a time.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;
use tokio_postgres::{Client, Error, NoTls, SimpleQueryMessage};
use tokio_util::task::AbortOnDropHandle;

use super::{CONNECT_TIMEOUT, Cluster};
use crate::check::Span;
use crate::clock;

/// For statements that are not measured, some of which read the whole table.
const PATIENCE: Duration = Duration::from_secs(600);

pub struct Pool {
    cluster: Arc<Cluster>,
    nodes: Vec<NodePool>,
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

/// The rows of one statement, as text.
pub struct Reply {
    pub span: Span,
    messages: Vec<SimpleQueryMessage>,
}

impl Pool {
    /// A pool of about this many connections at most, shared evenly between the nodes.
    pub fn new(cluster: Arc<Cluster>, connections: usize) -> Self {
        let each = connections.div_ceil(cluster.size());
        let node = |_| NodePool { slots: Semaphore::new(each), idle: Mutex::default() };
        Self { nodes: (0..cluster.size()).map(node).collect(), cluster }
    }

    /// Sends a statement as plain text, to another node if this client's own cannot be reached. An
    /// error from the server is final.
    pub async fn query(&self, client: usize, sql: &str) -> Result<Reply, Error> {
        let mut tries_left = self.nodes.len();
        loop {
            let node = self.cluster.route(client);
            match self.query_node(node, sql).await {
                Err(error) if error.code().is_none() && tries_left > 0 => self.cluster.shun(node),
                outcome => return outcome,
            }
            tries_left -= 1;
        }
    }

    /// Sends a statement that the run cannot do without.
    pub async fn ask(&self, sql: &str) -> Result<Reply> {
        let reply = timeout(PATIENCE, self.query(0, sql)).await;
        reply.with_context(|| format!("no answer to {sql}"))?.with_context(|| sql.to_owned())
    }

    async fn query_node(&self, node: usize, sql: &str) -> Result<Reply, Error> {
        let lease = self.lease(node).await?;
        let sent = clock::now();
        let outcome = lease.client().simple_query(sql).await;
        let span = Span { sent, done: clock::now() };
        Ok(Reply { span, messages: lease.finish(outcome)? })
    }

    pub(super) async fn lease(&self, node: usize) -> Result<Lease<'_>, Error> {
        let home = &self.nodes[node];
        let slot = home.slots.acquire().await.expect("the semaphore is never closed");
        let idle = std::iter::from_fn(|| home.idle.lock().pop()).find(|c| !c.client.is_closed());
        let connection = match idle {
            Some(connection) => connection,
            None => {
                let (client, socket) = self.cluster.nodes[node].postgres.connect(NoTls).await?;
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

impl Reply {
    pub fn rows(&self) -> impl Iterator<Item = Vec<Option<&str>>> {
        self.messages.iter().filter_map(|message| match message {
            SimpleQueryMessage::Row(row) => Some((0..row.len()).map(|n| row.get(n)).collect()),
            _ => None,
        })
    }

    /// The first cell, unless it is null or there is none.
    pub fn scalar(&self) -> Option<&str> {
        *self.rows().next()?.first()?
    }
}
