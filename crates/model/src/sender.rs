//! The connection that a write comes from.

use std::sync::{Arc, OnceLock};

use crate::Author;

type Probe = Box<dyn Fn() -> bool + Send + Sync>;

/// A connection, as its writes know it. Clones share its probe.
#[derive(Clone)]
pub struct Sender {
    /// What other nodes know it by.
    pub author: Author,
    has_hung_up: Arc<OnceLock<Probe>>,
}

impl Sender {
    /// One whose client is taken to be there.
    pub fn new(author: Author) -> Self {
        Self { author, has_hung_up: Arc::default() }
    }

    /// Gives it a way to ask its socket, unless it has one.
    pub fn watch(&self, has_hung_up: impl Fn() -> bool + Send + Sync + 'static) {
        self.has_hung_up.get_or_init(|| Box::new(has_hung_up));
    }

    /// Whether its client has gone, even if the connection's own task has yet to notice.
    pub fn has_hung_up(&self) -> bool {
        self.has_hung_up.get().is_some_and(|ask| ask())
    }
}
