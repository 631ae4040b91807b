//! Bounds the memory that reading entries back from raft-engine takes.
//!
//! To read one entry, the engine reads its whole batch and copies it. It then keeps that copy for the calling
//! thread, until the thread reads another batch or ends. A batch can be very large, and many threads that never
//! end apply entries. So reads are made on a thread that ends with them, and only a few at a time.
//!
//! A small node has one turn, and the catalog's entries may need it too. So a read that hangs loses its turn.

use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use trefoil_model::Result;

/// Far longer than a sound disk takes for the largest batch.
const LONGEST_TURN: Duration = Duration::from_secs(5);

pub(crate) struct Readers {
    at_once: usize,
    /// When the turns of the reads that are under way run out, earliest first.
    turns: Mutex<Vec<Instant>>,
    freed: Condvar,
}

struct Turn<'a>(&'a Readers, Instant);

impl Readers {
    pub fn new(at_once: usize) -> Self {
        Self { at_once: at_once.max(1), turns: Mutex::default(), freed: Condvar::new() }
    }

    /// Waits for a turn, and then reads.
    pub fn run<T: Send>(&self, read: impl Fn() -> Result<T> + Sync) -> Result<T> {
        let _turn = self.take_turn();
        on_own_thread(read)
    }

    fn take_turn(&self) -> Turn<'_> {
        let mut turns = self.turns.lock();
        // There is room once this one has run out, and with it all earlier ones.
        while let Some(&end) = turns.iter().nth_back(self.at_once - 1)
            && end > Instant::now()
        {
            self.freed.wait_until(&mut turns, end);
        }
        let end = Instant::now() + LONGEST_TURN;
        turns.push(end);
        Turn(self, end)
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let mut turns = self.0.turns.lock();
        if let Some(place) = turns.iter().position(|end| *end == self.1) {
            turns.remove(place);
        }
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

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, mpsc};

    use super::*;

    #[test]
    fn a_read_that_hangs_keeps_the_only_turn_for_a_while_but_not_for_ever() {
        let (readers, began) = (Readers::new(1), Instant::now());
        let (hang, (done, read)) = (Barrier::new(2), mpsc::channel());
        let waited = std::thread::scope(|scope| {
            scope.spawn(|| readers.run(|| Ok([hang.wait(), hang.wait()])));
            hang.wait();
            scope.spawn(|| readers.run(|| Ok(done.send(began.elapsed()))));
            let waited = read.recv_timeout(Duration::from_secs(60));
            hang.wait();
            waited
        });
        assert!(waited.expect("the second read has no turn") >= LONGEST_TURN);
        assert!(readers.turns.lock().is_empty());
    }
}
