//! A connection's own task, which is the same at both ends: it reads frames, finishes writes that
//! found the pipe full, and notices when the other end has gone silent.
//!
//! Silence is counted in ticks that really ran, so a process that was paused first reads what came
//! meanwhile. Nothing ticks while nothing is expected.
//!
//! A connection may be reset at the other end alone, and this one finds that out only by sending. So a
//! caller that is kept waiting probes well before the first tick.
//!
//! One connection may also go silent alone, as when a firewall forgets it. So once a probe is overdue, a caller may
//! probe over a second connection. If only that one answers, the first is given up at once.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use bytes::BytesMut;
use futures::FutureExt;
use futures::future::Fuse;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::time::Instant;

use crate::Pipe;
use crate::frame::{self, Frame, Kind};
use crate::outlet::Outlet;

/// The other end is probed after each silent tick, and given up after this many.
const SILENT_TICKS: u32 = 4;
/// How often in each tick an end is asked whether to probe early.
pub(crate) const LOOKS_PER_TICK: u32 = 8;
/// A probe is overdue after so many looks.
const OVERDUE_LOOKS: u32 = 3;
/// A probe may be stuck behind other frames on a slow link. So a reader shows unasked that it is there, once
/// bytes have been coming for this long, and so many of them, while it has said nothing.
const ALIVE_AFTER: Duration = Duration::from_millis(100);
const ALIVE_AFTER_BYTES: usize = 4 << 10;
/// The same among notes. They get no replies, and their sender probes only after a whole tick.
const ALIVE_AFTER_NOTES: Duration = Duration::from_millis(300);
/// A busy connection lets its thread's other tasks run after reading this much.
const TURN_BYTES: usize = 1 << 20;

/// One end of a connection.
pub(crate) trait End {
    fn outlet(&self) -> &Outlet;

    /// Acts on a frame. An error ends the connection.
    fn receive(&self, frame: Frame) -> io::Result<()>;

    /// Waits until there is reason to care whether the other end is alive.
    async fn concerned(&self);

    /// Looks at what it is waiting for, and says whether to probe now. Nothing has come since the last look if it `is_silent`.
    fn is_impatient(&self, _is_silent: bool) -> bool {
        false
    }

    /// Dials another connection to the same server, if there is reason to think that this one alone has failed.
    async fn dial_again(&self) -> Option<Pipe> {
        None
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
    let (mut unanswered_since, mut patience) = (Instant::now(), ALIVE_AFTER);
    let (mut buffer, mut unanswered_bytes, mut turn_bytes) = (BytesMut::new(), 0, 0);
    loop {
        while let Some(frame) = frame::take(&mut buffer)? {
            match frame.kind {
                Kind::Probe => show_life(end.outlet()),
                Kind::Alive => {}
                kind => {
                    patience = if kind == Kind::Note { ALIVE_AFTER_NOTES } else { ALIVE_AFTER };
                    end.receive(frame)?;
                }
            }
        }
        if unanswered_bytes >= ALIVE_AFTER_BYTES && unanswered_since.elapsed() >= patience {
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
        if end.outlet().take_has_spoken() || unanswered_bytes == 0 {
            (unanswered_bytes, unanswered_since) = (0, Instant::now());
        }
        (unanswered_bytes, turn_bytes) = (unanswered_bytes + bytes, turn_bytes + bytes);
        heard.store(true, SeqCst);
    }
}

async fn keep_probing(end: &impl End, heard: &AtomicBool, tick: Duration) -> io::Error {
    let look = tick / LOOKS_PER_TICK;
    let (mut silent_ticks, mut has_heard, mut looks) = (0, false, 0);
    // For how many looks the oldest probe has gone unanswered.
    let mut unanswered = None::<u32>;
    let mut second = std::pin::pin!(Fuse::terminated());
    loop {
        if silent_ticks == 0 && looks == 0 && unanswered.is_none() {
            end.concerned().await;
        }
        tokio::select! {
            biased;
            () = tokio::time::sleep_until(next_beat(look)) => {}
            true = &mut second => if !heard.load(SeqCst) {
                return io::Error::new(io::ErrorKind::TimedOut, "it has gone silent, and a new one answers");
            } else {
                continue;
            },
        }
        let is_silent = !heard.swap(false, SeqCst);
        has_heard |= !is_silent;
        unanswered = unanswered.filter(|_| is_silent).map(|looks| looks + 1);
        match unanswered {
            Some(OVERDUE_LOOKS) => second.set(another_answers(end, look).fuse()),
            None => second.set(Fuse::terminated()),
            Some(_) => {}
        }

        looks = (looks + 1) % LOOKS_PER_TICK;
        if looks == 0 {
            silent_ticks = if std::mem::take(&mut has_heard) { 0 } else { silent_ticks + 1 };
        }
        if silent_ticks > SILENT_TICKS {
            return io::Error::new(io::ErrorKind::TimedOut, "the other end has gone silent");
        }
        if end.is_impatient(is_silent) || (looks == 0 && silent_ticks > 0) {
            end.outlet().signal(Kind::Probe, 0);
            unanswered.get_or_insert(0);
        }
    }
}

/// Whether a new connection answers a probe. It then leaves the old one as long again, and a `look`, to do so too.
async fn another_answers(end: &impl End, look: Duration) -> bool {
    let began = Instant::now();
    let Some(Pipe { mut reader, writer }) = end.dial_again().await else { return false };
    let outlet = Outlet::default();
    outlet.attach(writer);
    outlet.signal(Kind::Probe, 0);
    let has_answered = tokio::select! {
        biased;
        _ = poll_fn(|context| outlet.poll_broken(context)) => false,
        byte = reader.read_u8() => byte.is_ok(),
    };
    tokio::time::sleep(began.elapsed() + look).await;
    has_answered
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
