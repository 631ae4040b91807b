//! Knowing dashboards' connections.
//!
//! Clients do not say that they are dashboards. But a dashboard server sends all its panels through one
//! pool, so a connection that has carried a refresh is taken to be a dashboard's, whatever comes next on it.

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
        self.0.get(&connection).is_some_and(|last| last.elapsed() < LIFE)
    }

    pub fn add(&self, connection: SocketAddr) {
        if self.0.peek(&connection).is_none_or(|last| last.elapsed() > LIFE / 8) {
            self.0.insert(connection, Instant::now(), CONNECTION_BYTES);
        }
    }
}
