//! PostgreSQL connections to every node, opened as they are needed and used by one request at a time.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::timeout;
use trefoil_auth::Login;

use super::connection::Connection;
use super::{Cluster, Failure, Reply, Request};
use crate::clock::{self, Micros};

/// For statements that are not measured, some of which read the whole table.
const PATIENCE: Duration = Duration::from_secs(600);

pub struct Pool {
    cluster: Arc<Cluster>,
    nodes: Vec<NodePool>,
    login: Login,
}

struct NodePool {
    slots: Semaphore,
    idle: Mutex<Vec<Connection>>,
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
        Self {
            nodes: (0..cluster.size()).map(node).collect(),
            login: cluster.login.clone(),
            cluster,
        }
    }

    /// The same, with connections that start with these settings, each written `name=value`.
    pub fn with_settings(mut self, settings: &[String]) -> Self {
        let option = |setting: &String| format!("-c {}", setting.replace(' ', "\\ "));
        let options: Vec<String> = settings.iter().map(option).collect();
        if !options.is_empty() {
            self.login.postgres.options(options.join(" "));
        }
        self
    }

    /// Sends a statement, to another node if this client's own cannot be reached. An error from the
    /// server is final.
    pub async fn query(
        &self,
        client: usize,
        request: Request<'_>,
        trip: &mut Trip,
    ) -> Result<Reply, Failure> {
        let mut tries_left = self.nodes.len();
        loop {
            let node = self.cluster.route(client);
            match self.query_node(node, request, trip).await {
                Err(error) if error.sqlstate.is_none() && tries_left > 0 => self.cluster.shun(node),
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

    pub(super) async fn query_node(
        &self,
        node: usize,
        request: Request<'_>,
        trip: &mut Trip,
    ) -> Result<Reply, Failure> {
        let home = &self.nodes[node];
        let _slot = home.slots.acquire().await.expect("the semaphore is never closed");
        let idle = std::iter::from_fn(|| home.idle.lock().pop()).find(Connection::is_open);
        let mut connection = match idle {
            Some(connection) => connection,
            // Boxed, or every waiting request would have room for all the states of logging in.
            None => {
                Box::pin(Connection::open(&self.cluster.nodes[node].postgres, &self.login)).await?
            }
        };
        trip.sent = Some(clock::now());
        let outcome = connection.send(request).await;
        // It can serve the next request if the server spoke, whatever it said.
        if outcome.as_ref().err().is_none_or(|failure| failure.sqlstate.is_some()) {
            home.idle.lock().push(connection);
        }
        outcome
    }
}
