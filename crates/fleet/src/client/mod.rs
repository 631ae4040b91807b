//! The cluster, as any client sees it: a list of nodes, any of which takes any request.

mod copy;
mod flight;
mod ingest;
mod pool;
mod reply;
pub mod system;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::runtime::Handle;
use tokio_postgres::{Config, NoTls};

pub use self::ingest::{Ingester, Saved};
pub use self::pool::{Pool, Request, Trip};
pub use self::reply::Reply;
pub use self::system::create_readings;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

/// How often a node that could not be reached is tried again.
const TRY_AGAIN: Duration = Duration::from_secs(1);

pub struct Cluster {
    nodes: Vec<Node>,
    runtime: Handle,
}

struct Node {
    postgres: Config,
    flight_address: String,
    is_shunned: AtomicBool,
}

impl Cluster {
    /// Asks the node at `url` for all the others.
    pub async fn discover(url: &str) -> Result<Arc<Self>> {
        let given: Config =
            url.parse().context("the URL is not of the form postgres://host:port")?;
        let first = Self::of(vec![Node::new(given.clone(), String::new())]);
        let sql = "SELECT postgres_address, flight_address FROM system.nodes ORDER BY node";
        let reply = Pool::new(first, 1).ask(sql).await.context("finding the nodes")?;

        let mut nodes = vec![];
        for row in reply.records() {
            let (Some(postgres), Some(flight)) = (row.try_get(0)?, row.try_get(1)?) else {
                continue;
            };
            nodes.push(Node::new(at_address(&given, postgres)?, flight.to_owned()));
        }
        ensure!(!nodes.is_empty(), "system.nodes lists no node");
        Ok(Self::of(nodes))
    }

    fn of(nodes: Vec<Node>) -> Arc<Self> {
        Arc::new(Self { nodes, runtime: Handle::current() })
    }

    pub fn size(&self) -> usize {
        self.nodes.len()
    }

    /// The node for a client: its own, unless that has just failed. Its clients are then spread
    /// over the others.
    fn route(&self, client: usize) -> usize {
        let is_usable = |&node: &usize| !self.nodes[node].is_shunned.load(Ordering::Relaxed);
        let own = client % self.size();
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
        let (cluster, config) = (Arc::downgrade(self), self.nodes[node].postgres.clone());
        self.runtime.spawn(async move {
            while cluster.strong_count() > 0 {
                tokio::time::sleep(TRY_AGAIN).await;
                if let (Ok(_), Some(cluster)) = (config.connect(NoTls).await, cluster.upgrade()) {
                    return cluster.nodes[node].is_shunned.store(false, Ordering::Relaxed);
                }
            }
        });
    }
}

impl Node {
    fn new(mut postgres: Config, flight_address: String) -> Self {
        if postgres.get_user().is_none() {
            postgres.user("trefoil");
        }
        postgres.connect_timeout(CONNECT_TIMEOUT);
        Self { postgres, flight_address, is_shunned: AtomicBool::new(false) }
    }
}

/// The same user, password and database, at another `host:port`.
fn at_address(given: &Config, address: &str) -> Result<Config> {
    let mut config: Config = format!("postgres://{address}")
        .parse()
        .with_context(|| format!("system.nodes lists the address {address}"))?;
    if let Some(user) = given.get_user() {
        config.user(user);
    }
    if let Some(password) = given.get_password() {
        config.password(password);
    }
    if let Some(database) = given.get_dbname() {
        config.dbname(database);
    }
    Ok(config)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_client_keeps_to_its_own_node_unless_that_has_just_failed() {
        let nodes = (0..3).map(|_| Node::new(Config::new(), String::new())).collect();
        let cluster = Cluster::of(nodes);
        let routes = || [0, 1, 2, 5].map(|client| cluster.route(client));
        assert_eq!(routes(), [0, 1, 2, 2]);
        cluster.shun(2);
        assert_eq!(routes(), [0, 1, 0, 1]);
    }
}
