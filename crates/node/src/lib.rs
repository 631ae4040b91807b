//! One node: writes, stamps, fences, catching up and calls between peers.
#![allow(unused_variables, clippy::todo)]

mod config;

pub use config::Config;
pub use trefoil_catalog::Addresses;

/// A running node. Dropping it stops it.
pub struct Node {}

impl Node {
    /// Opens the data directory, joins the cluster if need be, and starts serving peers.
    pub fn start(config: Config, peers: std::net::TcpListener) -> trefoil_model::Result<Self> {
        todo!()
    }

    /// Its query engine.
    pub fn engine(&self) -> std::sync::Arc<trefoil_query::Engine> {
        todo!()
    }

    /// The runtime on which to serve clients.
    pub fn query_runtime(&self) -> &tokio::runtime::Handle {
        todo!()
    }

    /// Resolves if the node cannot go on.
    pub async fn failed(&self) -> trefoil_model::Error {
        todo!()
    }
}
