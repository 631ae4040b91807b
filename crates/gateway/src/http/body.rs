//! Reads a request's body, within the node's memory for messages.

use std::io::Read;

use axum::body::Body;
use axum::http::header::{CONTENT_ENCODING, CONTENT_LENGTH, TRANSFER_ENCODING};
use axum::http::request::Parts;
use flate2::read::MultiGzDecoder;
use futures::TryStreamExt;
use trefoil_model::{ErrorKind, Result};
use trefoil_session::Reservation;
use trefoil_sql::off_the_reactor;

use crate::accept::{Descriptor, is_closed};
use crate::{FREE_MESSAGE_BYTES, MAX_MESSAGE_BYTES, message_too_large, unless_silent};

/// How much is inflated at a time, before memory is reserved for more.
const INFLATE_BYTES: usize = 256 << 10;

/// The whole body, inflated if it came with gzip or Snappy. `memory` grows to cover it.
pub(super) async fn read(head: &Parts, body: Body, memory: &mut Reservation) -> Result<Vec<u8>> {
    let encoding = head.headers.get(CONTENT_ENCODING).map_or(&b"identity"[..], |it| it.as_bytes());
    if !matches!(encoding, b"identity" | b"gzip" | b"snappy") {
        return Err(ErrorKind::Unsupported.error("the only content encodings are gzip and snappy"));
    }
    // HTTP takes such a request for an empty one, whatever follows its head.
    if ![CONTENT_LENGTH, TRANSFER_ENCODING].iter().any(|it| head.headers.contains_key(it)) {
        let error = ErrorKind::InvalidBinary.error("the request does not say how long its body is");
        return Err(error.with_hint("Send the header Content-Length."));
    }
    let (mut chunks, mut sent) = (body.into_data_stream(), Vec::new());
    let broken = |error| ErrorKind::Protocol.error(format!("the request broke off: {error}"));
    while let Some(chunk) = memory
        .unless_stalled(crate::MESSAGE_STALL, unless_silent(chunks.try_next()))
        .await??
        .map_err(broken)?
    {
        sent.extend_from_slice(&chunk);
        if sent.len() > MAX_MESSAGE_BYTES {
            return Err(message_too_large());
        }
        if sent.len() > FREE_MESSAGE_BYTES {
            memory.grow_to(sent.len()).await?;
        }
    }
    // A client that has hung up may have sent the same write elsewhere, and corrected it since. The server
    // drops its request too, but may poll this several times before it looks.
    if head.extensions.get().is_some_and(|&Descriptor(socket)| is_closed(socket)) {
        return Err(ErrorKind::Protocol.error("the client has hung up"));
    }
    if encoding == b"identity" {
        return Ok(sent);
    } else if encoding == b"snappy" {
        let invalid = |error| {
            ErrorKind::InvalidBinary.error(format!("the body is not valid Snappy: {error}"))
        };
        let bytes = snap::raw::decompress_len(&sent).map_err(invalid)?;
        if bytes > MAX_MESSAGE_BYTES {
            return Err(message_too_large().context("once it is inflated"));
        } else if sent.len() + bytes > FREE_MESSAGE_BYTES {
            memory.grow_to(sent.len() + bytes).await?;
        }
        return off_the_reactor(bytes, || snap::raw::Decoder::new().decompress_vec(&sent))
            .map_err(invalid);
    }

    let (mut decoder, mut inflated) = (MultiGzDecoder::new(&sent[..]), Vec::new());
    loop {
        let more = || (&mut decoder).take(INFLATE_BYTES as u64).read_to_end(&mut inflated);
        let bytes = off_the_reactor(sent.len(), more).map_err(|error| {
            ErrorKind::InvalidBinary.error(format!("the body is not valid gzip: {error}"))
        })?;
        if inflated.len() > MAX_MESSAGE_BYTES {
            return Err(message_too_large().context("once it is inflated"));
        }
        if sent.len() + inflated.len() > FREE_MESSAGE_BYTES {
            memory.grow_to(sent.len() + inflated.len()).await?;
        }
        if bytes == 0 {
            return Ok(inflated);
        }
    }
}
