//! What stands for the id of PostgreSQL's process, by which `pg_terminate_backend` and the like name a client.
//!
//! Any node must be able to work it out from another's report of a client, which has no field for it.

use std::net::SocketAddr;

use trefoil_model::{Client, NodeId};

use crate::{Catalog, Fix};

impl Catalog {
    /// The pid of a client of a node.
    pub fn pid(&self, node: NodeId, client: &Client) -> i32 {
        self.pid_of(node, client.protocol.name(), client.address)
    }

    /// The pid of the client at an address, which speaks the [named](trefoil_model::Protocol::name) protocol to a node.
    /// A host uses one address for several connections, if they go to different nodes or ports.
    pub fn pid_of(&self, node: NodeId, protocol: &str, address: SocketAddr) -> i32 {
        let connection = match self.has(Fix::PIDS_NAME_THEIR_NODES) {
            true => format!("{address} {protocol} {node}"),
            false => address.to_string(),
        };
        Client::pid_for(&connection)
    }
}
