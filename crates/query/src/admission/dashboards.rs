//! Knowing dashboards' connections.
//!
//! Clients do not say that they are dashboards. But a dashboard server sends all its panels through one
//! pool, so a connection that has carried a refresh is taken to be a dashboard's, whatever comes next on it.
//! A client that gives up on a query often closes its connection too, so that none lives to see a refresh. When that
//! swamps the node, all connections from the same host count as dashboards'.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use trefoil_resources::{Cache, Share};

/// For how long after a refresh its connection is a dashboard's.
const LIFE: Duration = Duration::from_secs(60);
const CONNECTION_BYTES: u64 = 96;
const MAX_CONNECTIONS: u64 = 1 << 13;

/// About when each connection last carried a refresh.
pub(super) struct Dashboards(Cache<SocketAddr, Instant>);

impl Dashboards {
    pub fn new() -> Self {
        let bytes = MAX_CONNECTIONS * CONNECTION_BYTES;
        Self(Cache::new("dashboard_connections", Share::Plans, bytes, CONNECTION_BYTES))
    }

    pub fn has(&self, connection: SocketAddr) -> bool {
        let has = |key| self.0.get(&key).is_some_and(|last| last.elapsed() < LIFE);
        has(connection) || has(host_of(connection))
    }

    pub fn add(&self, connection: SocketAddr) {
        if self.0.peek(&connection).is_none_or(|last| last.elapsed() > LIFE / 8) {
            self.0.insert(connection, Instant::now(), CONNECTION_BYTES);
        }
    }

    pub fn add_host_of(&self, connection: SocketAddr) {
        self.add(host_of(connection));
    }
}

/// The key that stands for all connections from the same host.
fn host_of(connection: SocketAddr) -> SocketAddr {
    SocketAddr::new(connection.ip(), 0)
}
