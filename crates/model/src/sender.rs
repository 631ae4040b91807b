//! The connection that a write comes from.

use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError, Weak};
use std::time::{Duration, Instant};

use crate::Author;

type Probe = Box<dyn Fn() -> bool + Send + Sync>;

/// A connection, as its writes know it. Clones share its probe.
#[derive(Clone)]
pub struct Sender {
    /// What other nodes know it by.
    pub author: Author,
    has_hung_up: Arc<OnceLock<Probe>>,
    on_their_way: Arc<Mutex<Vec<Weak<Instant>>>>,
}

impl Sender {
    /// One whose client is taken to be there.
    pub fn new(author: Author) -> Self {
        Self { author, has_hung_up: Arc::default(), on_their_way: Arc::default() }
    }

    /// Gives it a way to ask its socket, unless it has one.
    pub fn watch(&self, has_hung_up: impl Fn() -> bool + Send + Sync + 'static) {
        self.has_hung_up.get_or_init(|| Box::new(has_hung_up));
    }

    /// Takes note of a write that may land for so long, or until the result is dropped.
    pub fn note_on_its_way(&self, longest: Duration) -> Arc<Instant> {
        let end = Arc::new(Instant::now() + longest);
        self.on_their_way().push(Arc::downgrade(&end));
        end
    }

    /// Whether one of its writes may still land.
    pub fn is_unsettled(&self) -> bool {
        !self.on_their_way().is_empty()
    }

    fn on_their_way(&self) -> MutexGuard<'_, Vec<Weak<Instant>>> {
        let mut ends = self.on_their_way.lock().unwrap_or_else(PoisonError::into_inner);
        let now = Instant::now();
        ends.retain(|it| it.upgrade().is_some_and(|end| *end > now));
        ends
    }

    /// Whether its client has gone, even if the connection's own task has yet to notice.
    pub fn has_hung_up(&self) -> bool {
        self.has_hung_up.get().is_some_and(|ask| ask())
    }
}
