//! Cuts what a client sends into frames, without believing their lengths.
//!
//! Memory is taken as bytes arrive, never as they are announced. A frame that cannot be held is
//! reported at once, and its bytes are then read and thrown away, so the connection stays usable.
//! Every method can be dropped at any await and called again.

use std::os::fd::RawFd;
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes, BytesMut};
use tokio::io::AsyncReadExt;
use trefoil_auth::ReadHalf;
use trefoil_model::{Error, ErrorKind, Result};
use trefoil_session::Reservation;

use super::low_water::LowWater;
use crate::{FREE_MESSAGE_BYTES, MAX_MESSAGE_BYTES, message_too_large, unless_silent};

const MIN_READ: usize = 8 << 10;
const MAX_READ: usize = 1 << 20;
/// So many bytes are worth being woken for.
const LOW_WATER: i32 = 32 << 10;
const CLOSE_CHECK: Duration = Duration::from_millis(200);
/// The type of every message that a client may send after its greeting.
const TAGS: &[u8] = b"QPBDECSHXdcfF";

pub(super) struct Frame {
    pub tag: u8,
    /// An error if it was too long to hold.
    pub body: Result<Bytes>,
}

pub(super) struct Inbox {
    socket: ReadHalf,
    /// That of the socket, which is open for as long as this is.
    pub descriptor: RawFd,
    buffer: BytesMut,
    /// Bytes still to come of a frame that was refused.
    unwanted: usize,
    /// Covers the frame that is arriving, or else the one that was last handed out.
    memory: Reservation,
    /// The length of the frame that was last handed out.
    handed_out: Option<usize>,
    /// That of a long statement which is still running, and stays covered.
    kept: usize,
    last_arrival: Instant,
}

impl Inbox {
    pub fn new(socket: ReadHalf, descriptor: RawFd, memory: Reservation) -> Self {
        Self {
            socket,
            descriptor,
            buffer: BytesMut::new(),
            unwanted: 0,
            memory,
            handed_out: None,
            kept: 0,
            last_arrival: Instant::now(),
        }
    }

    /// A moment by which every frame so far had arrived.
    pub fn last_arrival(&self) -> Instant {
        self.last_arrival
    }

    /// Whether the frame after the last one has arrived, and ends a pipeline.
    pub fn sync_is_next(&self) -> bool {
        self.unwanted == 0 && self.buffer.first() == Some(&b'S')
    }

    /// The bytes that have arrived behind the last frame.
    pub fn arrived(&self) -> &[u8] {
        if self.unwanted == 0 { &self.buffer } else { &[] }
    }

    /// Takes away whole frames that have been read as they [`arrived`](Self::arrived).
    pub fn pass_over(&mut self, bytes: usize) {
        self.buffer.advance(bytes);
    }

    /// The next frame. After an error there is none, and every later call fails too.
    pub async fn next(&mut self) -> Result<Frame> {
        self.kept = 0;
        if self.handed_out.take().is_some() {
            self.memory.release();
        }
        self.read_frame().await
    }

    /// The next frame, if many bytes come within `patience`. A few do not wake this thread meanwhile.
    pub async fn next_of_many(&mut self, patience: Duration) -> Option<Result<Frame>> {
        let _mark = LowWater::raise(self.descriptor, LOW_WATER);
        self.buffer.reserve(LOW_WATER as usize + MIN_READ);
        tokio::time::timeout(patience, self.next()).await.ok()
    }

    /// The next frame of a `COPY`. The frame that began it is still in memory.
    pub async fn next_of_copy(&mut self, is_first: bool) -> Result<Frame> {
        if is_first {
            self.kept =
                self.kept.max(self.handed_out.filter(|&it| it > FREE_MESSAGE_BYTES).unwrap_or(0));
        }
        if self.kept == 0 {
            return self.next().await;
        }
        while self.unwanted == 0 && self.buffer.len() < 5 {
            let Self { socket, buffer, last_arrival, memory, .. } = self;
            memory
                .unless_stalled(crate::LOAD_STALL, read(socket, buffer, 0, last_arrival))
                .await??;
        }
        self.read_frame().await
    }

    async fn read_frame(&mut self) -> Result<Frame> {
        self.discard_unwanted().await?;
        self.fill(5).await?;
        let (tag, length) = (self.buffer[0], self.length_at(1));
        if !TAGS.contains(&tag) || !(4..=i32::MAX as usize).contains(&length) {
            return Err(protocol("a message has an invalid type or length"));
        }

        let end = 1 + length;
        let mut room = if length > MAX_MESSAGE_BYTES { Err(message_too_large()) } else { Ok(()) };
        while room.is_ok() && self.buffer.len() < end {
            let Self { socket, buffer, last_arrival, memory, .. } = self;
            let more = read(socket, buffer, end - buffer.len(), last_arrival);
            memory.unless_stalled(crate::MESSAGE_STALL, unless_silent(more)).await???;
            if self.buffer.len() > FREE_MESSAGE_BYTES {
                room = self.memory.grow_to(self.kept + self.buffer.len()).await;
            }
        }
        self.handed_out = Some(end);
        if let Err(error) = room {
            self.unwanted = end;
            return Ok(Frame { tag, body: Err(error) });
        }
        let body = self.buffer.split_to(end).freeze().slice(5..);
        if end > FREE_MESSAGE_BYTES {
            self.let_go();
        }
        Ok(Frame { tag, body: Ok(body) })
    }

    /// Resolves if the client hangs up. What it sends before that is kept for later.
    pub async fn hung_up(&mut self) -> Error {
        while self.buffer.len() < FREE_MESSAGE_BYTES {
            if let Err(error) = self.read(MIN_READ).await {
                return error;
            }
        }
        // No more is read ahead, so the end of the connection may lie behind what is unread.
        while !crate::accept::is_closed(self.descriptor) {
            tokio::time::sleep(CLOSE_CHECK).await;
        }
        hung_up()
    }

    async fn discard_unwanted(&mut self) -> Result<()> {
        while self.unwanted > 0 {
            self.fill(1).await?;
            let here = self.unwanted.min(self.buffer.len());
            self.buffer.advance(here);
            self.unwanted -= here;
            self.let_go();
        }
        Ok(())
    }

    /// Moves out of an allocation that a long frame has grown.
    fn let_go(&mut self) {
        self.buffer = BytesMut::from(&self.buffer[..]);
    }

    fn length_at(&self, at: usize) -> usize {
        (&self.buffer[at..]).get_u32() as usize
    }

    async fn fill(&mut self, bytes: usize) -> Result<()> {
        while self.buffer.len() < bytes {
            self.read(self.unwanted.min(FREE_MESSAGE_BYTES)).await?;
        }
        Ok(())
    }

    async fn read(&mut self, wanted: usize) -> Result<()> {
        read(&mut self.socket, &mut self.buffer, wanted, &mut self.last_arrival).await
    }
}

async fn read(
    socket: &mut ReadHalf,
    buffer: &mut BytesMut,
    wanted: usize,
    last_arrival: &mut Instant,
) -> Result<()> {
    buffer.reserve(wanted.clamp(MIN_READ, MAX_READ));
    match socket.read_buf(buffer).await {
        Ok(1..) => {
            *last_arrival = Instant::now();
            Ok(())
        }
        Ok(0) | Err(_) => Err(hung_up()),
    }
}

pub(super) fn hung_up() -> Error {
    protocol("the client hung up")
}

pub(super) fn protocol(message: &str) -> Error {
    ErrorKind::Protocol.error(message).with_hint("Connect with a PostgreSQL client or driver.")
}
