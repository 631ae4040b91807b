//! The cluster, as any client sees it: a list of nodes, any of which takes any request.

mod connection;
mod copy;
mod failure;
mod flight;
mod ingest;
mod pool;
mod reply;
pub mod system;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::net::sockopt;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio_postgres::config::SslMode;
use trefoil_auth::Login;

use self::connection::Connection;
pub use self::connection::Request;
pub use self::failure::Failure;
pub use self::ingest::{Ingester, Saved};
pub use self::pool::{Pool, Trip};
use self::reply::Record;
pub use self::reply::Reply;
pub use self::system::create_readings;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

/// How often a node that could not be reached is tried again.
const TRY_AGAIN: Duration = Duration::from_secs(1);

/// How soon a quiet connection is probed, and how often then.
const PROBE_EVERY: Duration = Duration::from_secs(1);

/// Connects with keepalives, as the documents tell every client to. A machine that loses its power closes
/// nothing, so a request to it would otherwise wait for its whole timeout.
async fn connect(address: &str) -> std::io::Result<TcpStream> {
    let socket = TcpStream::connect(address).await?;
    socket.set_nodelay(true)?;
    sockopt::set_socket_keepalive(&socket, true)?;
    sockopt::set_tcp_keepidle(&socket, PROBE_EVERY)?;
    sockopt::set_tcp_keepintvl(&socket, PROBE_EVERY)?;
    sockopt::set_tcp_keepcnt(&socket, 2)?;
    // There are no probes while a request has yet to be acknowledged.
    #[cfg(target_os = "linux")]
    sockopt::set_tcp_user_timeout(&socket, 3 * PROBE_EVERY.as_millis() as u32)?;
    Ok(socket)
}

pub struct Cluster {
    nodes: Vec<Node>,
    /// The node that all clients prefer, if they are not spread over all.
    home: Option<usize>,
    /// The user, password and database, which are the same at every node.
    login: Login,
    runtime: Handle,
}

/// A node's two addresses.
struct Node {
    postgres: String,
    flight: String,
    is_shunned: AtomicBool,
}

impl Cluster {
    /// Asks the node at `url` for all the others.
    pub async fn discover(url: &str) -> Result<Arc<Self>> {
        let mut login = Login::from_url(url)?;
        let given = login.address()?;
        // What the first node does about TLS is then asked of every node, on both of its ports.
        let connection = Connection::open(&given, &login).await.context("finding the nodes")?;
        let mode = if connection.is_encrypted { SslMode::Require } else { SslMode::Disable };
        login.postgres.ssl_mode(mode);
        let first = Self::of(vec![Node::new(given, String::new())], login.clone());
        let sql = "SELECT postgres_address, flight_address FROM system.nodes ORDER BY node";
        let reply = Pool::new(first, 1).ask(sql).await.context("finding the nodes")?;
        let node =
            |row: Record| Some(Node::new(row.get("postgres_address")?, row.get("flight_address")?));
        let nodes: Vec<Node> = reply.records().filter_map(node).collect();
        ensure!(!nodes.is_empty(), "system.nodes lists no node");
        Ok(Self::of(nodes, login))
    }

    /// The same nodes, as another user.
    pub fn as_user(&self, user: &str, password: &str) -> Arc<Self> {
        let mut login = self.login.clone();
        login.postgres.user(user).password(password);
        let nodes = self.nodes.iter().map(|it| Node::new(it.postgres.clone(), it.flight.clone()));
        Self::of(nodes.collect(), login)
    }

    fn of(nodes: Vec<Node>, login: Login) -> Arc<Self> {
        Arc::new(Self { nodes, home: None, login, runtime: Handle::current() })
    }

    /// The same nodes, for clients that all prefer the one which was asked for the others. A loader
    /// on that node's machine then sends its rows over no network.
    pub fn nearby(&self) -> Result<Arc<Self>> {
        let given = self.login.address()?;
        let home = self.nodes.iter().position(|node| node.postgres == given);
        let nodes = self.nodes.iter().map(|it| Node::new(it.postgres.clone(), it.flight.clone()));
        let (login, runtime) = (self.login.clone(), self.runtime.clone());
        Ok(Arc::new(Self { nodes: nodes.collect(), home, login, runtime }))
    }

    pub fn size(&self) -> usize {
        self.nodes.len()
    }

    /// The node for a client: its own, unless that has just failed. Its clients are then spread
    /// over the others.
    fn route(&self, client: usize) -> usize {
        let is_usable = |&node: &usize| !self.nodes[node].is_shunned.load(Ordering::Relaxed);
        let own = self.home.unwrap_or(client % self.size());
        if is_usable(&own) {
            return own;
        }
        let others: Vec<usize> = (0..self.size()).filter(is_usable).collect();
        (client / self.size()).checked_rem(others.len()).map_or(own, |other| others[other])
    }

    /// Passes over a node until it takes a connection again. As with a pool's health check, no
    /// request has to find that out.
    fn shun(self: &Arc<Self>, node: usize) {
        if self.nodes[node].is_shunned.swap(true, Ordering::Relaxed) {
            return;
        }
        let cluster = Arc::downgrade(self);
        self.runtime.spawn(async move {
            loop {
                tokio::time::sleep(TRY_AGAIN).await;
                let Some(cluster) = cluster.upgrade() else { return };
                let node = &cluster.nodes[node];
                if Connection::open(&node.postgres, &cluster.login).await.is_ok() {
                    return node.is_shunned.store(false, Ordering::Relaxed);
                }
            }
        });
    }
}

impl Node {
    fn new(postgres: String, flight: String) -> Self {
        Self { postgres, flight, is_shunned: AtomicBool::new(false) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_client_keeps_to_its_own_node_unless_that_has_just_failed() {
        let nodes = (0..3).map(|_| Node::new(String::new(), String::new())).collect();
        let cluster = Cluster::of(nodes, Login::from_url("postgres://db").unwrap());
        let routes = || [0, 1, 2, 5].map(|client| cluster.route(client));
        assert_eq!(routes(), [0, 1, 2, 2]);
        cluster.shun(2);
        assert_eq!(routes(), [0, 1, 0, 1]);
    }
}
