//! Finds the connection that a cancel request, which comes on a socket of its own, is meant for.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;
use trefoil_model::{Error, ErrorKind, Result};

/// What a client must know to cancel a connection's statement. Both halves are random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Key {
    pub pid: i32,
    pub secret: i32,
}

/// The open connections of one node.
pub(super) struct Registry {
    capacity: usize,
    connections: Mutex<HashMap<Key, Arc<Notify>>>,
}

/// One connection's place in the [`Registry`], until it is dropped.
pub(super) struct Registration<'a> {
    pub key: Key,
    signal: Arc<Notify>,
    registry: &'a Registry,
}

impl Registry {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, connections: Mutex::default() }
    }

    pub fn register(&self) -> Result<Registration<'_>> {
        let mut connections = self.connections.lock();
        if connections.len() >= self.capacity {
            let message = format!("this node already has {} connections", self.capacity);
            return Err(ErrorKind::TooManyConnections.error(message));
        }
        let key = Key { pid: rand::random_range(1..=i32::MAX), secret: rand::random() };
        let signal = connections.entry(key).or_default().clone();
        Ok(Registration { key, signal, registry: self })
    }

    /// Stops the connection's statement. If none is running, the next one is not affected.
    pub fn cancel(&self, key: Key) {
        if let Some(signal) = self.connections.lock().get(&key) {
            signal.notify_waiters();
        }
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
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn only_the_right_key_cancels_and_only_what_is_running() {
        let registry = Registry::new(1);
        let connection = registry.register().unwrap();
        registry.cancel(connection.key);

        let mut running = Box::pin(connection.cancelled());
        registry.cancel(Key { secret: !connection.key.secret, ..connection.key });
        assert!(running.as_mut().now_or_never().is_none());
        registry.cancel(connection.key);
        assert!(running.now_or_never().is_some());
    }

    #[test]
    fn a_full_node_refuses_until_a_connection_closes() {
        let registry = Registry::new(1);
        let first = registry.register().unwrap();
        assert_eq!(registry.register().err().unwrap().kind, ErrorKind::TooManyConnections);
        drop(first);
        assert!(registry.register().is_ok());
    }
}
