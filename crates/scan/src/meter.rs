//! The processor time that a scan uses and what it reads, on however many threads.
//!
//! A scan's price can be far from this: it takes a block under a regular expression for any other.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use trefoil_store::Reads;

/// A sum of turns on threads. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct Meter(Arc<Sums>);

#[derive(Default)]
struct Sums {
    /// In nanoseconds, as is the next.
    on_processor: AtomicU64,
    by_clock: AtomicU64,
    bytes: AtomicU64,
    requests: AtomicU64,
}

impl Meter {
    /// Runs one turn of some work, and adds what it took.
    pub fn measure<T>(&self, turn: impl FnOnce() -> T) -> T {
        let before = Reads::of_this_thread();
        let (at, began, outcome) = (Instant::now(), thread_nanos(), turn());
        self.0.on_processor.fetch_add(thread_nanos().saturating_sub(began), Relaxed);
        self.0.by_clock.fetch_add(at.elapsed().as_nanos() as u64, Relaxed);
        let reads = Reads::of_this_thread() - before;
        self.0.bytes.fetch_add(reads.bytes, Relaxed);
        self.0.requests.fetch_add(reads.requests, Relaxed);
        outcome
    }

    pub fn total(&self) -> Duration {
        Duration::from_nanos(self.0.on_processor.load(Relaxed))
    }

    pub fn reads(&self) -> Reads {
        Reads { bytes: self.0.bytes.load(Relaxed), requests: self.0.requests.load(Relaxed) }
    }

    /// How long those turns took, with any waits for a core.
    pub fn took(&self) -> Duration {
        Duration::from_nanos(self.0.by_clock.load(Relaxed))
    }
}

/// The processor time that this thread has used.
pub fn thread_time() -> Duration {
    Duration::from_nanos(thread_nanos())
}

fn thread_nanos() -> u64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}
