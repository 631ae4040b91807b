//! Writes messages on a thread of its own, so that a full pipe or a frozen disk stops no other.
//!
//! While the output keeps up, a message's thread waits a moment for it. So whoever sees an effect also finds its
//! message, and a crash loses none. Once the output is behind, nobody waits, and what does not fit is counted.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

const MOST_BYTES: usize = 4 << 20;
/// The output is behind once its oldest message has waited this long.
const BEHIND_AFTER: Duration = Duration::from_millis(20);

/// The messages that have yet to be written. Each call of `write` is one message.
#[derive(Default)]
pub struct Queue {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    /// Each with the time at which it came. The first stays here while it is being written.
    waiting: VecDeque<(Instant, Arc<[u8]>)>,
    bytes: usize,
    written: u64,
    dropped: u64,
}

impl Queue {
    /// Starts the thread that writes to `output`.
    pub fn start(output: impl Write + Send + 'static) -> io::Result<Arc<Self>> {
        let queue = Arc::<Self>::default();
        let own = queue.clone();
        std::thread::Builder::new()
            .name("messages".into())
            .spawn(move || own.keep_writing(output))?;
        Ok(queue)
    }

    /// Waits until all the messages so far have been written, or for `longest`.
    pub fn drain(&self, longest: Duration) {
        self.wait_for_all(self.lock(), longest);
    }

    fn wait_for_all(&self, state: MutexGuard<'_, State>, longest: Duration) {
        let last = state.written + state.waiting.len() as u64;
        drop(self.changed.wait_timeout_while(state, longest, |it| it.written < last));
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn keep_writing(&self, mut output: impl Write) {
        loop {
            let state = self.changed.wait_while(self.lock(), |it| it.waiting.is_empty());
            let message = state.unwrap_or_else(PoisonError::into_inner).waiting[0].1.clone();
            // There is nowhere else to report that the disk is full.
            let _ = output.write_all(&message);

            let mut state = self.lock();
            state.waiting.pop_front();
            (state.bytes, state.written) = (state.bytes - message.len(), state.written + 1);
            let dropped = if state.bytes == 0 { std::mem::take(&mut state.dropped) } else { 0 };
            drop(state);
            self.changed.notify_all();
            if dropped > 0 {
                tracing::warn!("{dropped} messages were dropped, since their output took none");
            }
        }
    }
}

impl Write for &Queue {
    fn write(&mut self, message: &[u8]) -> io::Result<usize> {
        let mut state = self.lock();
        if state.bytes >= MOST_BYTES {
            state.dropped += 1;
            return Ok(message.len());
        }
        state.bytes += message.len();
        state.waiting.push_back((Instant::now(), message.into()));
        self.changed.notify_all();
        let left = BEHIND_AFTER.saturating_sub(state.waiting[0].0.elapsed());
        self.wait_for_all(state, left);
        Ok(message.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::*;

    #[test]
    fn an_output_that_nobody_reads_blocks_no_writer_and_later_gets_whole_messages_in_order() {
        let (mut reader, writer) = io::pipe().unwrap();
        let (queue, count) = (Queue::start(writer).unwrap(), 2 * MOST_BYTES / 1000);
        for number in 0..count {
            (&*queue).write_all(format!("{number:999}\n").as_bytes()).unwrap();
        }
        let dropped = queue.lock().dropped as usize;
        assert!((1..=count / 2).contains(&dropped), "{dropped} of {count}");

        let mut text = vec![0; (count - dropped) * 1000];
        reader.read_exact(&mut text).unwrap();
        let text = String::from_utf8(text).unwrap();
        assert!(text.lines().map(|it| it.trim().parse::<usize>().unwrap()).is_sorted());
    }
}
