//! What travels on a connection.
//!
//! ```text
//! frame = kind:u8 call:u64 length:u32 body
//! ```

use std::io;

use bytes::{Buf, BufMut, Bytes, BytesMut};

/// The largest request, reply or note.
pub const MAX_MESSAGE_BYTES: usize = 1 << 30;
/// The calls that may be under way on one connection.
pub(crate) const MAX_CALLS: usize = 1 << 14;
/// How far a call's replies may run ahead of their reader, by their [`weight`].
pub(crate) const WINDOW: usize = 4 << 20;

const HEADER_BYTES: usize = 13;
const MIN_READ: usize = 4 << 10;
const USUAL_READ: usize = 16 << 10;
const LONG_READ: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    /// Begins a call.
    Request,
    Reply,
    /// No more replies follow.
    End,
    /// No more replies are wanted.
    Cancel,
    /// Half a window of replies has been read.
    Credit,
    /// Belongs to no call, and has no reply.
    Note,
    /// Asks for a sign of life.
    Probe,
    Alive,
    /// Begins a call whose replies are sent [as they are granted](crate::grants).
    PacedRequest,
    /// Replies are ready, up to this position.
    Offer,
    /// They may be sent, up to this position.
    Grant,
    /// Some bytes of a reply. Its last ones come as a `Reply`.
    Part,
}

impl Kind {
    fn from_byte(byte: u8) -> Option<Self> {
        use Kind::*;
        [Request, Reply, End, Cancel, Credit, Note, Probe, Alive, PacedRequest, Offer, Grant, Part]
            .into_iter()
            .find(|&kind| kind as u8 == byte)
    }
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Frame {
    pub kind: Kind,
    pub call: u64,
    pub body: Bytes,
}

/// What a reply takes of the window. Credit comes half a window at a time, so none may need more.
pub(crate) fn weight(reply: &[u8]) -> usize {
    (size_of::<Frame>() + reply.len()).min(WINDOW / 2)
}

/// The start of a frame whose body is `prefix` and then `rest` further bytes.
pub(crate) fn head(kind: Kind, call: u64, prefix: &[u8], rest: usize) -> Bytes {
    let length = prefix.len() + rest;
    assert!(length <= MAX_MESSAGE_BYTES, "senders check the size");
    let mut head = Vec::with_capacity(HEADER_BYTES + prefix.len());
    head.put_u8(kind as u8);
    head.put_u64_le(call);
    head.put_u32_le(length as u32);
    head.put_slice(prefix);
    head.into()
}

/// The body of an offer or a grant.
pub(crate) fn position(body: &[u8]) -> io::Result<u64> {
    body.try_into().map(u64::from_le_bytes).map_err(|_| nonsense("a position that is no number"))
}

pub(crate) fn nonsense(what: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("the other end sent {what}"))
}

/// Takes the next frame from `buffer`, or else makes room there for more of it. Memory is taken as
/// bytes arrive, never as they are announced.
pub(crate) fn take(buffer: &mut BytesMut) -> io::Result<Option<Frame>> {
    let Some(mut header) = buffer.get(..HEADER_BYTES) else {
        make_room(buffer, USUAL_READ);
        return Ok(None);
    };
    let kind = Kind::from_byte(header.get_u8()).ok_or_else(|| nonsense("an unknown frame"))?;
    let (call, length) = (header.get_u64_le(), header.get_u32_le() as usize);
    if length > MAX_MESSAGE_BYTES {
        return Err(nonsense("too long a frame"));
    }
    let end = HEADER_BYTES + length;
    if buffer.len() < end {
        make_room(buffer, (end - buffer.len()).min(buffer.len().max(LONG_READ)));
        return Ok(None);
    }
    let body = buffer.split_to(end).freeze().slice(HEADER_BYTES..);
    if length > USUAL_READ && buffer.len() < USUAL_READ {
        // The long frame's memory must go when the frame does.
        *buffer = BytesMut::from(&buffer[..]);
    }
    Ok(Some(Frame { kind, call, body }))
}

fn make_room(buffer: &mut BytesMut, wanted: usize) {
    if buffer.capacity() - buffer.len() < wanted.min(MIN_READ) {
        buffer.reserve(wanted.max(USUAL_READ));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_is_taken_only_once_it_is_whole() {
        let mut buffer = BytesMut::new();
        for &byte in head(Kind::Reply, 7, b"ab", 1).iter() {
            buffer.put_u8(byte);
            assert_eq!(take(&mut buffer).unwrap(), None);
        }
        buffer.put_slice(b"cd");
        let frame = Frame { kind: Kind::Reply, call: 7, body: "abc".into() };
        assert_eq!((take(&mut buffer).unwrap(), &buffer[..]), (Some(frame), &b"d"[..]));
    }

    #[test]
    fn a_length_that_is_only_announced_takes_no_memory() {
        let mut buffer = BytesMut::from(&head(Kind::Request, 1, &[], MAX_MESSAGE_BYTES)[..]);
        assert_eq!(take(&mut buffer).unwrap(), None);
        assert!(buffer.capacity() <= 2 * LONG_READ);
        buffer[HEADER_BYTES - 1] = 0xff;
        assert!(take(&mut buffer).is_err());
    }

    #[test]
    fn fuzz_frames() {
        let frames = [head(Kind::Request, 1, b"abc", 0), head(Kind::Credit, 1, b"", 0)].concat();
        trefoil_fuzz::Fuzzer::new(30_000).run(&[frames], |_, bytes| {
            let mut buffer = BytesMut::from(bytes);
            while take(&mut buffer)?.is_some() {}
            io::Result::Ok(())
        });
    }
}
