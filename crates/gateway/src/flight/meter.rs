//! Gathers a call's messages, and has their memory counted while they arrive and for as long as they are held.
//!
//! tonic gathers a whole message before we see any of it, and keeps the buffer of the longest until its call ends. So
//! this follows gRPC's framing (a flag, a length, and that many bytes) itself, and tonic sees nothing of a `DoPut`.
//!
//! A request, or the command and the schema of a `DoPut`, count against the node's messages until the call ends.
//! Batches count against whatever will hold their rows. A call that held memory of one kind while it waited for
//! another could otherwise wait for a call that waits for it.

use std::pin::Pin;
use std::sync::{Arc, LazyLock};
use std::task::{Context, Poll};

use arrow_flight::FlightData;
use axum::body::BodyDataStream;
use bytes::{Buf, Bytes};
use futures::{StreamExt, TryStreamExt, stream};
use hyper::body::{Frame, SizeHint};
use prost::Message;
use tokio::sync::Mutex;
use tonic::Status;
use tonic::body::Body;
use tonic::codegen::http::Request;
use trefoil_model::{ErrorKind, Result};
use trefoil_session::{Budget, Reservation};

use super::status;
use crate::{FREE_MESSAGE_BYTES, MAX_MESSAGE_BYTES, MESSAGE_STALL, message_too_large, unsent};

pub(super) const PREFIX_BYTES: usize = 5;
/// That of the widest of Arrow's values.
const ALIGNMENT: usize = 16;
/// A message of up to this size is seldom moved as it grows.
const USUAL_BATCH_BYTES: usize = 512 << 10;
/// A command and a schema that come to no more are covered by the limit on calls.
const FREE_OPENING_BYTES: usize = 16 << 10;
/// Up to this size, as for a wide table, they have a pool of their own, so that long uploads hold up no message.
const USUAL_OPENING_BYTES: usize = 2 * FREE_MESSAGE_BYTES;

/// That pool. Such small reservations get a quarter of it, and take about four times as much once they are parsed.
static OPENINGS: LazyLock<Budget> =
    LazyLock::new(|| Budget::new((trefoil_resources::Budget::current().total() / 8) as usize));

/// What a call is sending. It is among the request's extensions.
pub(super) type SharedInflow = Arc<Mutex<Inflow>>;

pub(super) struct Inflow {
    chunks: BodyDataStream,
    /// What is left of the last chunk.
    rest: Bytes,
    framing: Framing,
    memory: Reservation,
    /// The bytes of the earlier messages that `memory` covers.
    kept: usize,
    /// Covers them instead, if they are a usual opening.
    opening: Reservation,
    has_schema: bool,
}

/// The next news of a `DoPut`.
pub(super) enum Arrival {
    /// So many bytes of a long batch have come, and need room before more are read.
    Part(usize),
    Whole(FlightData),
}

/// The same request, whose messages fail if they are too long or there is no room for them.
pub(super) fn metered(request: Request<Body>, memory: Reservation) -> Request<Body> {
    let (mut head, body) = request.into_parts();
    let chunks = axum::body::Body::new(body).into_data_stream();
    let (rest, framing, kept, has_schema) = Default::default();
    let opening = OPENINGS.reservation();
    let inflow = Inflow { chunks, rest, framing, memory, kept, opening, has_schema };
    let inflow = Arc::new(Mutex::new(inflow));
    head.extensions.insert(inflow.clone());
    if head.uri.path().ends_with("/DoPut") {
        return Request::from_parts(head, Body::empty());
    }
    let messages = stream::try_unfold(inflow, async |inflow| {
        let message = inflow.lock().await.next_to_keep().await?;
        Result::Ok(message.map(|message| (message, inflow)))
    });
    let messages = messages.map_err(|error| status(&error));
    Request::from_parts(head, Body::new(axum::body::Body::from_stream(messages)))
}

impl Inflow {
    /// The next message up to the schema, and after that the next long step of one.
    pub async fn next(&mut self) -> Result<Option<Arrival>> {
        if !self.has_schema {
            let message = self.next_to_keep().await?.map(flight_data).transpose()?;
            self.has_schema = message.as_ref().is_some_and(|it| !it.data_header.is_empty());
            if self.kept <= USUAL_OPENING_BYTES {
                self.opening.grow_to(self.kept.saturating_sub(FREE_OPENING_BYTES)).await?;
                self.memory.release();
            }
            return Ok(message.map(Arrival::Whole));
        }
        while self.fill().await? {
            if let Some(message) = self.framing.advance(&mut self.rest)? {
                return flight_data(message).map(|message| Some(Arrival::Whole(message)));
            }
            if let received @ FREE_MESSAGE_BYTES.. = self.framing.message.len() {
                return Ok(Some(Arrival::Part(received)));
            }
        }
        Ok(None)
    }

    /// Reads all that is still sent, and keeps none of it.
    pub async fn discard(&mut self) {
        self.framing = Framing::default();
        self.memory.release();
        while let Some(Ok(_)) = self.chunks.next().await {}
    }

    /// The next message with its prefix, which stays counted.
    async fn next_to_keep(&mut self) -> Result<Option<Bytes>> {
        while self.fill().await? {
            let message = self.framing.advance(&mut self.rest)?;
            self.kept += message.as_ref().map_or(0, Bytes::len);
            if let held @ FREE_MESSAGE_BYTES.. = self.kept + self.framing.message.len() {
                self.memory.grow_to(held).await?;
            }
            if message.is_some() {
                return Ok(message);
            }
        }
        Ok(None)
    }

    /// Waits for bytes, and says whether there are any.
    async fn fill(&mut self) -> Result<bool> {
        // A cancelled call must not pass for a complete one, or its rows would be saved.
        let broken = |why: String| ErrorKind::Protocol.error(format!("the call broke off: {why}"));
        while self.rest.is_empty() {
            self.rest = match self.memory.unless_stalled(MESSAGE_STALL, self.chunks.next()).await? {
                Some(chunk) => chunk.map_err(|error| broken(error.to_string()))?,
                None if self.framing.message.is_empty() => return Ok(false),
                None => return Err(broken("its last message is not whole".into())),
            };
        }
        Ok(true)
    }
}

fn flight_data(message: Bytes) -> Result<FlightData> {
    let mut data = FlightData::decode(message.slice(PREFIX_BYTES..))
        .map_err(|error| ErrorKind::Protocol.error(format!("a message is malformed: {error}")))?;
    // Rows are counted by their body, and would keep all of the message that it lies in.
    if data.data_body.len() < message.len() / 2 {
        data.data_body = Bytes::copy_from_slice(&data.data_body);
    }
    Ok(data)
}

/// What has come of the current message, with its prefix.
#[derive(Default)]
struct Framing {
    message: Vec<u8>,
    /// The bytes before its prefix. They align its end, and so its body, whose arrays then need no second copy.
    padding: usize,
}

impl Framing {
    /// Takes bytes up to the end of the message, and gives that once it is whole.
    fn advance(&mut self, bytes: &mut Bytes) -> Result<Option<Bytes>> {
        self.take_up_to(PREFIX_BYTES, bytes);
        let prefix = self.message.get(self.padding..self.padding + PREFIX_BYTES);
        let Some(mut prefix) = prefix else { return Ok(None) };
        if prefix.get_u8() != 0 {
            return Err(ErrorKind::Unsupported.error("gRPC's compression is not supported"));
        }
        let length = prefix.get_u32() as usize;
        if length > MAX_MESSAGE_BYTES {
            return Err(message_too_large());
        }
        let end = (PREFIX_BYTES + length).next_multiple_of(ALIGNMENT);
        let padding = end - PREFIX_BYTES - length;
        self.message.splice(..0, std::iter::repeat_n(0, padding - self.padding));
        self.padding = padding;
        self.take_up_to(end, bytes);
        let whole = (self.message.len() == end).then(|| std::mem::take(self));
        Ok(whole.map(|it| Bytes::from(it.message).slice(padding..)))
    }

    /// Memory is taken as bytes arrive, never as they are announced.
    fn take_up_to(&mut self, end: usize, bytes: &mut Bytes) {
        let held = self.message.len();
        let more = bytes.split_to(end.saturating_sub(held).min(bytes.len()));
        if self.message.capacity() < held + more.len() {
            let needed = held + more.len();
            self.message.reserve_exact(
                (4 * needed).max(USUAL_BATCH_BYTES.min(64 * needed)).min(end) - held,
            );
        }
        self.message.extend_from_slice(&more);
    }
}

/// The body of a reply, which [counts](unsent) until it has been written.
pub(super) struct Outflow(pub Body);

impl hyper::body::Body for Outflow {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        Pin::new(&mut self.0).poll_frame(context).map_ok(|frame| frame.map_data(unsent::chunk))
    }

    fn is_end_stream(&self) -> bool {
        self.0.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.0.size_hint()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The messages in some bytes, and the length of what follows them.
    fn messages(bytes: &[u8], piece: usize) -> Result<(Vec<Bytes>, usize)> {
        let (mut framing, mut messages) = (Framing::default(), Vec::new());
        for mut chunk in bytes.chunks(piece).map(Bytes::copy_from_slice) {
            while !chunk.is_empty() {
                messages.extend(framing.advance(&mut chunk)?);
            }
        }
        Ok((messages, framing.message.len() - framing.padding))
    }

    #[test]
    fn messages_are_followed_wherever_the_bytes_are_cut() {
        let bytes = b"\0\0\0\0\x02ab\0\0\0\0\0\0\0\0\0\x09abc";
        for piece in 1..=bytes.len() {
            let (whole, rest) = messages(bytes, piece).unwrap();
            assert_eq!(whole, [&bytes[..7], &bytes[7..12]]);
            assert!(whole.iter().all(|it| it.as_ptr_range().end.addr().is_multiple_of(ALIGNMENT)));
            assert_eq!(rest, PREFIX_BYTES + 3);
        }
        assert_eq!(messages(b"\0\x7f\0\0\0", 5).unwrap_err().kind, ErrorKind::TooLarge);
    }

    #[test]
    fn fuzz_grpc_framing() {
        let valid = [b"\0\0\0\0\x02ab\0\0\0\0\0\0\0\0\0\x09abc"];
        trefoil_fuzz::Fuzzer::new(20_000).run(&valid, |_, bytes| messages(bytes, 7));
    }
}
