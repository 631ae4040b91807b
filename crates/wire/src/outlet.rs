//! The sending half of a connection, which any thread may write to without waiting.
//!
//! A sender queues its frames and then writes as much as the pipe will take. Only what is left over
//! wakes the connection's own task, when the pipe has room again: every write is made with that
//! task's waker.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use tokio::io::AsyncWrite;
use tokio::sync::Notify;

use crate::frame::{self, Kind};

const SLICES_AT_ONCE: usize = 32;
/// Replies wait while this much is queued.
const CROWDED_BYTES: usize = 8 << 20;

#[derive(Default)]
pub(crate) struct Outlet {
    state: Mutex<State>,
    drained: Notify,
}

#[derive(Default)]
struct State {
    /// The pipe and the connection's task, once it has been dialled.
    attached: Option<(Pin<Box<dyn AsyncWrite + Send>>, Waker)>,
    queue: VecDeque<Bytes>,
    queued_bytes: usize,
    /// Whether a frame has been queued since [`Outlet::take_has_spoken`].
    has_spoken: bool,
    /// Whether the pipe may hold bytes that it has yet to pass on, as TLS does.
    is_unflushed: bool,
    failure: Option<io::Error>,
}

impl Outlet {
    pub fn attach(&self, writer: Pin<Box<dyn AsyncWrite + Send>>) {
        self.state.lock().attached = Some((writer, Waker::noop().clone()));
    }

    pub fn queued_bytes(&self) -> usize {
        self.state.lock().queued_bytes
    }

    /// Whether a frame has been queued since this was last asked.
    pub fn take_has_spoken(&self) -> bool {
        std::mem::take(&mut self.state.lock().has_spoken)
    }

    /// Queues a frame for the next [`Self::flush`]. Its body is `prefix` and then `rest`.
    pub fn push(&self, kind: Kind, call: u64, prefix: &[u8], rest: Bytes) {
        self.push_pieces(kind, call, prefix, &[rest]);
    }

    /// The same, for a rest that is in pieces.
    pub fn push_pieces(&self, kind: Kind, call: u64, prefix: &[u8], rest: &[Bytes]) {
        let length = rest.iter().map(Bytes::len).sum();
        let head = frame::head(kind, call, prefix, length);
        let mut state = self.state.lock();
        state.queued_bytes += head.len() + length;
        state.has_spoken = true;
        state.queue.push_back(head);
        state.queue.extend(rest.iter().filter(|piece| !piece.is_empty()).cloned());
    }

    /// Sends a frame that has no body.
    pub fn signal(&self, kind: Kind, call: u64) {
        self.push(kind, call, &[], Bytes::new());
        self.flush();
    }

    pub fn flush(&self) {
        let mut state = self.state.lock();
        let was_crowded = state.queued_bytes >= CROWDED_BYTES;
        if state.failure.is_none()
            && let Poll::Ready(Err(error)) = state.write()
        {
            state.failure = Some(error);
            state.attached.iter().for_each(|(_, task)| task.wake_by_ref());
        }
        if was_crowded && state.queued_bytes < CROWDED_BYTES {
            self.drained.notify_waiters();
        }
    }

    /// Waits until little is queued.
    pub async fn room(&self) {
        loop {
            let drained = self.drained.notified();
            if self.queued_bytes() < CROWDED_BYTES {
                return;
            }
            drained.await;
        }
    }

    /// For the connection's task: writes what senders could not, and ends if the pipe breaks.
    pub fn poll_broken(&self, context: &Context<'_>) -> Poll<io::Error> {
        if let Some((_, task)) = &mut self.state.lock().attached {
            task.clone_from(context.waker());
        }
        self.flush();
        let state = self.state.lock();
        state.failure.as_ref().map_or(Poll::Pending, |error| Poll::Ready(error.kind().into()))
    }

    /// Drops the pipe, and all that waits for it.
    pub fn close(&self) {
        *self.state.lock() = State::default();
    }
}

impl State {
    fn write(&mut self) -> Poll<io::Result<()>> {
        let Some((writer, task)) = &mut self.attached else { return Poll::Pending };
        let mut context = Context::from_waker(task);
        while !self.queue.is_empty() {
            let mut slices = [IoSlice::new(&[]); SLICES_AT_ONCE];
            let filled =
                slices.iter_mut().zip(&self.queue).map(|(to, part)| *to = IoSlice::new(part));
            let count = filled.count();
            let mut written =
                ready!(writer.as_mut().poll_write_vectored(&mut context, &slices[..count]))?;
            if written == 0 {
                return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
            }
            self.is_unflushed = true;
            self.queued_bytes -= written;
            while let Some(part) = self.queue.pop_front_if(|part| part.len() <= written) {
                written -= part.len();
            }
            self.queue.iter_mut().take(1).for_each(|part| part.advance(written));
        }
        if self.is_unflushed {
            ready!(writer.as_mut().poll_flush(&mut context))?;
            self.is_unflushed = false;
        }
        Poll::Ready(Ok(()))
    }
}
