//! Finds the connection that a cancel request, which comes on a socket of its own, is meant for.
//!
//! Behind a balancer, that socket may lead to any node. So a key hints at its own node, and others pass it on.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::Notify;
use trefoil_cluster::{Cluster, QueriesRequest};
use trefoil_model::{Client, Error, ErrorKind, NodeId, Result, UserId};

/// These bits of a secret are those of its node's id. The other 26 are random.
const NODE_BITS: i32 = 0x3f;

/// What a client must know to cancel a connection's statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Key {
    pub pid: i32,
    pub secret: i32,
}

/// The open connections of one node.
#[derive(Default)]
pub(super) struct Registry {
    node: NodeId,
    /// How many each user has. Users with none are left out.
    counts: Mutex<HashMap<UserId, u32>>,
    connections: Mutex<HashMap<Key, Arc<Notify>>>,
}

/// One connection's place in the [`Registry`], until it is dropped.
pub(super) struct Registration<'a> {
    pub key: Key,
    user: UserId,
    pub signal: Arc<Notify>,
    registry: &'a Registry,
}

impl Registry {
    pub fn new(node: NodeId) -> Self {
        Self { node, ..Self::default() }
    }

    /// Adds a connection, unless its user already has as many as its `limit`.
    pub fn register(
        &self,
        client: &Client,
        pid: i32,
        limit: Option<u32>,
    ) -> Result<Registration<'_>> {
        let (mut counts, user) = (self.counts.lock(), client.user_id);
        if limit.is_some_and(|limit| counts.get(&user).copied().unwrap_or(0) >= limit) {
            let message = format!("too many connections for role \"{}\"", client.user);
            return Err(ErrorKind::TooManyConnections.error(message));
        }
        *counts.entry(user).or_default() += 1;
        let secret = (rand::random::<i32>() & !NODE_BITS) | (self.node.0 as i32 & NODE_BITS);
        let key = Key { pid, secret };
        let signal = self.connections.lock().entry(key).or_default().clone();
        Ok(Registration { key, user, signal, registry: self })
    }

    /// Stops the connection's statement. If none is running, the next one is not affected.
    pub fn cancel(&self, key: Key) {
        if let Some(signal) = self.connections.lock().get(&key) {
            signal.notify_waiters();
        }
    }

    /// The same, on whichever node has the connection.
    pub async fn cancel_anywhere(&self, key: Key, cluster: &dyn Cluster) {
        if self.connections.lock().contains_key(&key) {
            return self.cancel(key);
        }
        let (catalog, request) =
            (cluster.catalog(), QueriesRequest::Interrupt(key.pid, key.secret));
        let may_have_it = |node: &&NodeId| (node.0 as i32 ^ key.secret) & NODE_BITS == 0;
        let others = catalog.nodes.keys().filter(may_have_it).filter(|&&it| it != self.node);
        join_all(others.map(|&node| cluster.ask_about_queries(node, &request))).await;
    }
}

impl Registration<'_> {
    /// Resolves at the first cancel request after this call.
    pub fn cancelled(&self) -> impl Future<Output = Error> {
        let notified = self.signal.notified();
        async {
            notified.await;
            ErrorKind::Cancelled.error("canceling statement due to user request")
        }
    }
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.registry.connections.lock().remove(&self.key);
        if let Entry::Occupied(mut count) = self.registry.counts.lock().entry(self.user) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn client() -> Client {
        let (address, protocol) = (([127, 0, 0, 1], 1).into(), trefoil_model::Protocol::Postgres);
        Client {
            user: "ada".into(),
            user_id: UserId(1),
            password_id: 0,
            outlives_password: true,
            role: None,
            address,
            protocol,
        }
    }

    #[test]
    fn only_the_right_key_cancels_and_only_what_is_running() {
        let registry = Registry::default();
        let connection = registry.register(&client(), 1, Some(1)).unwrap();
        registry.cancel(connection.key);

        let mut running = Box::pin(connection.cancelled());
        registry.cancel(Key { secret: !connection.key.secret, ..connection.key });
        assert!(running.as_mut().now_or_never().is_none());
        registry.cancel(connection.key);
        assert!(running.now_or_never().is_some());
    }

    #[test]
    fn a_user_at_its_limit_is_refused_until_a_connection_closes() {
        let registry = Registry::default();
        let first = registry.register(&client(), 1, Some(1)).unwrap();
        assert_eq!(
            registry.register(&client(), 1, Some(1)).err().unwrap().kind,
            ErrorKind::TooManyConnections
        );
        drop(first);
        assert!(registry.register(&client(), 1, Some(1)).is_ok());
    }
}
