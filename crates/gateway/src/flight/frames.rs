//! An answer's messages as gRPC frames them: a flag, a length, and a `FlightData`.
//!
//! Arrow's Flight encoder would copy each array into a body that grows, and tonic would copy that body again. Here the
//! arrays are copied once, to their places in the frame, and the frames pass tonic by.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use arrow::array::RecordBatch;
use arrow::buffer::Buffer;
use arrow::datatypes::Schema;
use arrow::error::ArrowError;
use arrow::ipc::root_as_message;
use arrow::ipc::writer::{IpcWriteOptions, StreamEncoder};
use arrow_flight::{FlightData, SchemaAsIpc};
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use hyper::body::Frame;
use parking_lot::Mutex;
use prost::encoding::{WireType, encode_key, encode_varint};
use tonic::body::Body;
use tonic::codegen::http;
use tonic::{Response, Status};

use super::meter::PREFIX_BYTES;

/// The numbers of a `FlightData`'s fields.
const HEADER_FIELD: u32 = 2;
const BODY_FIELD: u32 = 1000;
/// The most that their keys and lengths take.
const KEYS_BYTES: usize = 24;

type Messages<T> = BoxStream<'static, Result<T, Status>>;

/// The frames of a reply, among its extensions.
#[derive(Clone)]
struct Framed(Arc<Mutex<Option<Messages<Bytes>>>>);

pub(super) fn of_schema(schema: &Schema) -> Bytes {
    let (data, mut out) =
        (FlightData::from(SchemaAsIpc::new(schema, &IpcWriteOptions::default())), Vec::new());
    append(&data.data_header.into(), &[], &mut out);
    out.into()
}

/// Frames the batches of one answer.
#[derive(Default)]
pub(super) struct Encoder(Option<StreamEncoder>);

impl Encoder {
    pub fn encode(&mut self, batch: &RecordBatch) -> Result<Bytes, ArrowError> {
        let has_schema = self.0.is_none();
        let encoder = match &mut self.0 {
            Some(encoder) => encoder,
            none => none.insert(StreamEncoder::try_new(batch.schema_ref())?),
        };
        let (buffers, mut out) = (encoder.encode(batch)?, Vec::new());
        let mut rest = &buffers[..];
        let miscut = || ArrowError::IpcError("a message is not cut as expected".into());
        if has_schema {
            take_header(&mut rest).ok_or_else(miscut)?;
        }
        while !rest.is_empty() {
            let header = take_header(&mut rest).ok_or_else(miscut)?;
            let bytes = root_as_message(header).map_err(|_| miscut())?.bodyLength();
            append(header, take(&mut rest, bytes as usize).ok_or_else(miscut)?, &mut out);
        }
        Ok(out.into())
    }
}

/// Takes the start of a message off an IPC stream: the padded length of its header, that header, and any padding.
fn take_header<'a>(stream: &mut &'a [Buffer]) -> Option<&'a Buffer> {
    let padded = u32::from_le_bytes(*stream.split_off_first()?.last_chunk()?) as usize;
    take(stream, padded)?.first()
}

/// Takes the buffers that have just so many bytes, and any empty ones behind them.
fn take<'a>(stream: &mut &'a [Buffer], mut bytes: usize) -> Option<&'a [Buffer]> {
    let fits = |it: &&Buffer| bytes.checked_sub(it.len()).map(|left| bytes = left).is_some();
    let count = stream.iter().take_while(fits).count();
    stream.split_off(..count).filter(|_| bytes == 0)
}

fn append(header: &Buffer, body: &[Buffer], out: &mut Vec<u8>) {
    let bytes_of = |buffers: &[Buffer]| buffers.iter().map(Buffer::len).sum::<usize>();
    out.reserve_exact(PREFIX_BYTES + KEYS_BYTES + header.len() + bytes_of(body));
    out.extend([0; PREFIX_BYTES]);
    let start = out.len();
    for (field, buffers) in [(HEADER_FIELD, std::slice::from_ref(header)), (BODY_FIELD, body)] {
        if let bytes @ 1.. = bytes_of(buffers) {
            encode_key(field, WireType::LengthDelimited, out);
            encode_varint(bytes as u64, out);
            buffers.iter().for_each(|buffer| out.extend_from_slice(buffer));
        }
    }
    let length = (out.len() - start) as u32;
    out[start - 4..start].copy_from_slice(&length.to_be_bytes());
}

/// A reply that has no messages as tonic sees it. [`with_framed_body`] gives it these.
pub(super) fn reply(frames: Messages<Bytes>) -> Response<Messages<FlightData>> {
    let mut reply = Response::new(stream::empty().boxed());
    reply.extensions_mut().insert(Framed(Arc::new(Some(frames).into())));
    reply
}

/// The same reply, with its frames if it has any.
pub(super) fn with_framed_body(mut reply: http::Response<Body>) -> http::Response<Body> {
    match reply.extensions_mut().remove() {
        Some(Framed(frames)) => reply.map(|_| Body::new(FramedBody(frames.lock().take()))),
        None => reply,
    }
}

/// Frames, until they have ended. Their first error ends them, and is the call's status.
struct FramedBody(Option<Messages<Bytes>>);

impl hyper::body::Body for FramedBody {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        let Some(frames) = &mut self.0 else { return Poll::Ready(None) };
        let status = match ready!(frames.poll_next_unpin(context)) {
            Some(Ok(bytes)) => return Poll::Ready(Some(Ok(Frame::data(bytes)))),
            Some(Err(status)) => status,
            None => Status::ok(""),
        };
        self.0 = None;
        let mut trailers = http::HeaderMap::new();
        Poll::Ready(Some(status.add_header(&mut trailers).map(|()| Frame::trailers(trailers))))
    }
}
