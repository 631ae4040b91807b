//! A connection's own task, which is the same at both ends: it reads frames, finishes writes that
//! found the pipe full, and notices when the other end has gone silent.
//!
//! Silence is counted in ticks that really ran, so a process that was paused first reads what came
//! meanwhile. Nothing ticks while nothing is expected.
//!
//! A connection may be reset at the other end alone, and this one finds that out only by sending. So a
//! caller that is kept waiting probes well before the first tick.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use bytes::BytesMut;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::time::Instant;

use crate::Pipe;
use crate::frame::{self, Frame, Kind};
use crate::outlet::Outlet;

/// The other end is probed after each silent tick, and given up after this many.
const SILENT_TICKS: u32 = 4;
/// How often in each tick an end is asked whether to probe early.
pub(crate) const LOOKS_PER_TICK: u32 = 8;
/// A probe may be stuck behind a long frame, so its reader shows unasked that it is there.
const ALIVE_EVERY_BYTES: usize = 1 << 20;
/// A busy connection lets its thread's other tasks run after reading this much.
const TURN_BYTES: usize = 1 << 20;

/// One end of a connection.
pub(crate) trait End {
    fn outlet(&self) -> &Outlet;

    /// Acts on a frame. An error ends the connection.
    fn receive(&self, frame: Frame) -> io::Result<()>;

    /// Waits until there is reason to care whether the other end is alive.
    async fn concerned(&self);

    /// Looks at what it is waiting for, and says whether to probe now.
    fn is_impatient(&self) -> bool {
        false
    }
}

/// Runs a connection until it ends, and says why it did.
pub(crate) async fn pump(
    end: &impl End,
    Pipe { reader, writer }: Pipe,
    tick: Duration,
) -> io::Error {
    end.outlet().attach(writer);
    let heard = AtomicBool::new(false);
    tokio::select! {
        biased;
        error = poll_fn(|context| end.outlet().poll_broken(context)) => error,
        Err(error) = keep_reading(end, reader, &heard) => error,
        error = keep_probing(end, &heard, tick) => error,
    }
}

async fn keep_reading(
    end: &impl End,
    mut reader: Pin<Box<dyn AsyncRead + Send>>,
    heard: &AtomicBool,
) -> io::Result<std::convert::Infallible> {
    let (mut buffer, mut unanswered_bytes, mut turn_bytes) = (BytesMut::new(), 0, 0);
    loop {
        while let Some(frame) = frame::take(&mut buffer)? {
            unanswered_bytes = 0;
            match frame.kind {
                Kind::Probe => show_life(end.outlet()),
                Kind::Alive => {}
                _ => end.receive(frame)?,
            }
        }
        if unanswered_bytes >= ALIVE_EVERY_BYTES {
            unanswered_bytes = 0;
            show_life(end.outlet());
        }
        if turn_bytes >= TURN_BYTES {
            turn_bytes = 0;
            tokio::task::yield_now().await;
        }
        let bytes = reader.read_buf(&mut buffer).await?;
        if bytes == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        (unanswered_bytes, turn_bytes) = (unanswered_bytes + bytes, turn_bytes + bytes);
        heard.store(true, SeqCst);
    }
}

async fn keep_probing(end: &impl End, heard: &AtomicBool, tick: Duration) -> io::Error {
    let mut silent_ticks = 0;
    loop {
        if silent_ticks == 0 {
            end.concerned().await;
        }
        for _ in 0..LOOKS_PER_TICK {
            tokio::time::sleep_until(next_beat(tick / LOOKS_PER_TICK)).await;
            if end.is_impatient() {
                end.outlet().signal(Kind::Probe, 0);
            }
        }
        silent_ticks = if heard.swap(false, SeqCst) { 0 } else { silent_ticks + 1 };
        match silent_ticks {
            0 => {}
            1..=SILENT_TICKS => end.outlet().signal(Kind::Probe, 0),
            _ => return io::Error::new(io::ErrorKind::TimedOut, "the other end has gone silent"),
        }
    }
}

/// All connections look on the same beat, so that a thousand of them wake a thread no more often than one.
fn next_beat(period: Duration) -> Instant {
    static FIRST_BEAT: LazyLock<Instant> = LazyLock::new(Instant::now);
    let (first, now) = (*FIRST_BEAT, Instant::now());
    let since_last = now.saturating_duration_since(first).as_nanos() % period.as_nanos();
    now + (period - Duration::from_nanos(since_last as u64))
}

/// Whatever is already queued will show as well that this end is alive.
fn show_life(outlet: &Outlet) {
    if outlet.queued_bytes() == 0 {
        outlet.signal(Kind::Alive, 0);
    }
}
