//! Knowing dashboards' connections, and stopping those of their queries that the [`Shedder`] refuses.
//!
//! Clients do not say that they are dashboards. But a dashboard server sends all its panels through one
//! pool, so a connection that has carried a refresh is taken to be a dashboard's, whatever comes next on it.
//! A client that gives up on a query often closes its connection too, so that none lives to see a refresh. When that
//! overloads the node, all connections from the same host count as dashboards'.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;
use trefoil_resources::{Cache, Share};
use trefoil_router::{QueryId, Shedder};

const TICK: Duration = Duration::from_millis(25);
/// For how long after a refresh its connection is a dashboard's.
const LIFE: Duration = Duration::from_secs(60);
const CONNECTION_BYTES: u64 = 96;
const MAX_CONNECTIONS: u64 = 1 << 13;

pub(super) struct Dashboards {
    /// About when each connection last carried a refresh.
    connections: Cache<SocketAddr, Instant>,
    state: Mutex<State>,
}

struct State {
    shedder: Shedder,
    /// How to refuse each of the shedder's queries.
    refusals: HashMap<QueryId, CancellationToken>,
    /// Whether a task is telling the shedder the time.
    is_ticking: bool,
}

/// A dashboard's query, which may be refused until this is dropped.
pub(super) struct Sheddable(Arc<Dashboards>, QueryId);

impl Dashboards {
    pub fn new(threads: usize) -> Arc<Self> {
        let bytes = MAX_CONNECTIONS * CONNECTION_BYTES;
        let connections =
            Cache::new("dashboard_connections", Share::Plans, bytes, CONNECTION_BYTES);
        let state =
            State { shedder: Shedder::new(threads), refusals: HashMap::new(), is_ticking: false };
        Arc::new(Self { connections, state: Mutex::new(state) })
    }

    pub fn has(&self, connection: SocketAddr) -> bool {
        let has = |key| self.connections.get(&key).is_some_and(|last| last.elapsed() < LIFE);
        has(connection) || has(host_of(connection))
    }

    /// Notes the end of any query that came over this connection.
    pub fn note_end(&self, connection: SocketAddr, is_abandoned: bool) {
        if self.state.lock().shedder.note_end(is_abandoned, Instant::now()) {
            self.note_refresh(host_of(connection));
        }
    }

    pub fn note_refresh(&self, connection: SocketAddr) {
        if self.connections.peek(&connection).is_none_or(|last| last.elapsed() > LIFE / 8) {
            self.connections.insert(connection, Instant::now(), CONNECTION_BYTES);
        }
    }

    /// See [`Shedder::is_excused`].
    pub fn is_excused(&self) -> bool {
        self.state.lock().shedder.is_excused(Instant::now())
    }

    /// Adds a query. If it is to be refused, `refusal` is cancelled.
    pub fn enter(self: &Arc<Self>, refusal: CancellationToken) -> Sheddable {
        let mut state = self.state.lock();
        let id = state.shedder.enter(Instant::now());
        state.refusals.insert(id, refusal);
        if !std::mem::replace(&mut state.is_ticking, true) {
            tokio::spawn(self.clone().keep_ticking());
        }
        Sheddable(self.clone(), id)
    }

    async fn keep_ticking(self: Arc<Self>) {
        loop {
            tokio::time::sleep(TICK).await;
            let mut state = self.state.lock();
            let refused = state.shedder.tick(Instant::now());
            state.refuse(refused);
            if state.refusals.is_empty() {
                state.is_ticking = false;
                return;
            }
        }
    }
}

/// The key that stands for all connections from the same host.
fn host_of(connection: SocketAddr) -> SocketAddr {
    SocketAddr::new(connection.ip(), 0)
}

impl State {
    fn refuse(&mut self, queries: Vec<QueryId>) {
        queries
            .iter()
            .filter_map(|id| self.refusals.remove(id))
            .for_each(|refusal| refusal.cancel());
    }
}

impl Sheddable {
    /// See [`Shedder::plan`].
    pub fn plan(&self) {
        let mut state = self.0.state.lock();
        let refused = state.shedder.plan(self.1, Instant::now());
        state.refuse(refused);
    }

    /// See [`Shedder::price`].
    pub fn price(&self, price: Duration, is_displaced: bool) {
        let mut state = self.0.state.lock();
        let refused = state.shedder.price(self.1, price, is_displaced, Instant::now());
        state.refuse(refused);
    }
}

impl Drop for Sheddable {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.refusals.remove(&self.1);
        state.shedder.leave(self.1, Instant::now());
    }
}
