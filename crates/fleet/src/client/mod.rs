//! The cluster, as any client sees it: a list of nodes, any of which takes any request.

mod copy;
mod flight;
mod ingest;
mod pool;
mod system;

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio_postgres::Config;

pub use self::ingest::{Ingester, Saved};
pub use self::pool::Pool;
pub use self::system::{LayoutSize, NodeUsage, create_readings, layout_sizes, node_usage};
use crate::clock::{self, Micros, SECOND};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

/// How long a node that could not be reached is passed over.
const SHUNNED_FOR: Micros = 2 * SECOND;

pub struct Cluster {
    nodes: Vec<Node>,
}

struct Node {
    postgres: Config,
    flight_address: String,
    shunned_until: AtomicI64,
}

impl Cluster {
    /// Asks the node at `url` for all the others.
    pub async fn discover(url: &str) -> Result<Arc<Self>> {
        let given: Config =
            url.parse().context("the URL is not of the form postgres://host:port")?;
        let first = Self { nodes: vec![Node::new(given.clone(), String::new())] };
        let sql = "SELECT postgres_address, flight_address FROM system.nodes ORDER BY node";
        let reply = Pool::new(Arc::new(first), 1).ask(sql).await.context("finding the nodes")?;

        let mut nodes = vec![];
        for row in reply.rows() {
            let [Some(postgres), Some(flight)] = row[..] else { continue };
            nodes.push(Node::new(at_address(&given, postgres)?, flight.to_owned()));
        }
        ensure!(!nodes.is_empty(), "system.nodes lists no node");
        Ok(Arc::new(Self { nodes }))
    }

    pub fn size(&self) -> usize {
        self.nodes.len()
    }

    /// The node for a client: its own, or the next one that has not just failed.
    fn route(&self, client: usize) -> usize {
        let now = clock::now();
        let is_usable =
            |&node: &usize| self.nodes[node].shunned_until.load(Ordering::Relaxed) <= now;
        let mut nodes = (client..client + self.size()).map(|node| node % self.size());
        nodes.find(is_usable).unwrap_or(client % self.size())
    }

    fn shun(&self, node: usize) {
        self.nodes[node].shunned_until.store(clock::now() + SHUNNED_FOR, Ordering::Relaxed);
    }
}

impl Node {
    fn new(mut postgres: Config, flight_address: String) -> Self {
        if postgres.get_user().is_none() {
            postgres.user("trefoil");
        }
        postgres.connect_timeout(CONNECT_TIMEOUT);
        Self { postgres, flight_address, shunned_until: AtomicI64::new(0) }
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

    #[test]
    fn a_client_keeps_to_its_own_node_unless_that_has_just_failed() {
        let nodes = (0..3).map(|_| Node::new(Config::new(), String::new())).collect();
        let cluster = Cluster { nodes };
        let routes = || [0, 1, 2, 5].map(|client| cluster.route(client));
        assert_eq!(routes(), [0, 1, 2, 2]);
        cluster.nodes[2].shunned_until.store(Micros::MAX, Ordering::Relaxed);
        assert_eq!(routes(), [0, 1, 0, 0]);
    }
}
