//! Charges a call's messages to the node's budget while they arrive.
//!
//! tonic gathers a whole message before we see any of it, so many calls that each sent most of a
//! long one could take any amount of memory. This follows gRPC's framing (a flag, a length, and that
//! many bytes) on the way in.

use bytes::{Buf, Bytes};
use futures::{StreamExt, stream};
use tonic::body::Body;
use tonic::codegen::http::Request;
use trefoil_model::{ErrorKind, Result};
use trefoil_query::session::Reservation;

use super::status;
use crate::{FREE_MESSAGE_BYTES, MAX_MESSAGE_BYTES, message_too_large};

const PREFIX_BYTES: usize = 5;

/// The same request, with a body that fails if a message is too long or there is no room for it.
pub(super) fn metered(request: Request<Body>, memory: Reservation) -> Request<Body> {
    request.map(|body| {
        let state = (axum::body::Body::new(body).into_data_stream(), Framing::default(), memory);
        let chunks = stream::try_unfold(state, async |(mut chunks, mut framing, mut memory)| {
            let Some(chunk) = memory.unless_stalled(crate::MESSAGE_STALL, chunks.next()).await?
            else {
                return Ok(None);
            };
            // tonic would pass a cancelled call off as a complete one, and its rows would be saved.
            let chunk = chunk.map_err(|error| {
                ErrorKind::Protocol.error(format!("the call broke off: {error}"))
            })?;
            if framing.advance(chunk.clone())? {
                memory.release();
            }
            if framing.received > FREE_MESSAGE_BYTES {
                memory.grow_to(framing.received).await?;
            }
            Ok(Some((chunk, (chunks, framing, memory))))
        });
        Body::new(axum::body::Body::from_stream(
            chunks.map(|chunk: Result<Bytes>| chunk.map_err(|error| status(&error))),
        ))
    })
}

/// How far the current message has come.
#[derive(Default)]
struct Framing {
    prefix: [u8; PREFIX_BYTES],
    /// Its bytes so far, with those of the prefix.
    received: usize,
}

impl Framing {
    /// Follows the next bytes, and says whether a message ended among them.
    fn advance(&mut self, mut bytes: impl Buf) -> Result<bool> {
        let mut ended = false;
        while bytes.has_remaining() {
            if self.received < PREFIX_BYTES {
                self.prefix[self.received] = bytes.get_u8();
                self.received += 1;
            }
            if self.received < PREFIX_BYTES {
                continue;
            }
            let length = (&self.prefix[1..]).get_u32() as usize;
            if length > MAX_MESSAGE_BYTES {
                return Err(message_too_large());
            }
            let missing = PREFIX_BYTES + length - self.received;
            let here = missing.min(bytes.remaining());
            bytes.advance(here);
            self.received = if here == missing { 0 } else { self.received + here };
            ended |= here == missing;
        }
        Ok(ended)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_are_followed_wherever_the_bytes_are_cut() {
        let bytes = b"\0\0\0\0\x02ab\0\0\0\0\0\0\0\0\0\x09abc";
        for piece in 1..=bytes.len() {
            let mut framing = Framing::default();
            let ended: Vec<_> =
                bytes.chunks(piece).map(|it| framing.advance(it).unwrap()).collect();
            assert!(ended[6 / piece] && ended[11 / piece]);
            assert_eq!(framing.received, PREFIX_BYTES + 3);
        }
        let error = Framing::default().advance(&b"\0\x7f\0\0\0"[..]).unwrap_err();
        assert_eq!(error.kind, ErrorKind::TooLarge);
    }

    #[test]
    fn fuzz_grpc_framing() {
        let valid = [b"\0\0\0\0\x02ab\0\0\0\0\0\0\0\0\0\x09abc"];
        trefoil_fuzz::Fuzzer::new(20_000).run(&valid, |_, bytes| Framing::default().advance(bytes));
    }
}
