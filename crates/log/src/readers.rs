//! Bounds the memory that reading entries back from raft-engine takes.
//!
//! To read one entry, the engine reads its whole batch and copies it. It then keeps that copy for the calling
//! thread, until the thread reads another batch or ends. A batch can be very large, and many threads that never
//! end apply entries. So reads are made on a thread that ends with them, and only a few at a time.

use parking_lot::{Condvar, Mutex};
use trefoil_model::Result;

pub(crate) struct Readers {
    free: Mutex<usize>,
    freed: Condvar,
}

struct Turn<'a>(&'a Readers);

impl Readers {
    pub fn new(at_once: usize) -> Self {
        Self { free: at_once.max(1).into(), freed: Condvar::new() }
    }

    /// Waits for a turn, and then reads.
    pub fn run<T: Send>(&self, read: impl Fn() -> Result<T> + Sync) -> Result<T> {
        let mut free = self.free.lock();
        self.freed.wait_while(&mut free, |free| *free == 0);
        *free -= 1;
        drop(free);
        let _turn = Turn(self);
        on_own_thread(read)
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        *self.0.free.lock() += 1;
        self.0.freed.notify_one();
    }
}

/// Runs a job on a new thread, and shares its fate. If no thread can be had, it runs on this one.
pub(crate) fn on_own_thread<T: Send>(job: impl Fn() -> T + Sync) -> T {
    std::thread::scope(|scope| match std::thread::Builder::new().spawn_scoped(scope, &job) {
        // Unlike the end of the scope, this waits until the thread's own values have been dropped.
        Ok(thread) => thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)),
        Err(_) => job(),
    })
}
