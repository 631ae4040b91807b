//! The gRPC service between a leaf and the nodes that it reads from.
//!
//! Messages are postcard, and batches within them an Arrow IPC stream. A gRPC error always means
//! that the node could not be reached: whatever it has to say itself comes as a message.

use std::convert::Infallible;
use std::marker::PhantomData;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use arrow::array::{ArrayRef, AsArray, RecordBatch, RecordBatchOptions, StringViewArray};
use arrow::buffer::Buffer;
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamDecoder;
use arrow::ipc::writer::StreamWriter;
use bytes::{Buf, BufMut, Bytes};
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tonic::body::Body;
use tonic::codec::{Codec, DecodeBuf, Decoder, EncodeBuf, Encoder};
use tonic::codegen::http;
use tonic::{Status, Streaming};
use trefoil_model::{Error, ErrorKind, Filter, NodeId, PartitionId, Result};

use super::route::Dispatcher;
use super::scanner::{Estimates, Piece, Read};
use super::tally::{Reading, TallyId};
use crate::failure::{contain, from_arrow};
use crate::{Cluster, bulk};

const PATH: &str = "/trefoil.Leaf/Call";
const MAX_MESSAGE_BYTES: usize = 1 << 30;
const CLOSE_PATIENCE: Duration = Duration::from_millis(50);

#[derive(Serialize, Deserialize)]
enum Call {
    Estimate(Vec<PartitionId>, Filter),
    Read(Read),
    /// From a stage's leaf to its query's gateway. It has no reply.
    Report(TallyId, Reading),
}

#[derive(Serialize, Deserialize)]
enum Reply {
    Estimates(Estimates),
    Piece(Piece<Bytes>),
}

pub(super) async fn estimate(
    cluster: &dyn Cluster,
    node: NodeId,
    partitions: Vec<PartitionId>,
    filter: Filter,
) -> Result<Estimates> {
    let mut replies = call(cluster, node, Call::Estimate(partitions, filter)).await?;
    let reply = replies.message().await;
    close(replies).await;
    match reply.map_err(|status| unreachable_node(node, status.message()))? {
        Some(Reply::Estimates(estimates)) => Ok(estimates),
        _ => Err(unreachable_node(node, "it sent no estimates")),
    }
}

pub(super) fn read(
    cluster: Arc<dyn Cluster>,
    node: NodeId,
    read: Read,
) -> BoxStream<'static, Piece> {
    let replies = stream::once(async move {
        let replies = call(&*cluster, node, Call::Read(read)).await?;
        Ok::<_, Error>(replies.map_err(move |status| unreachable_node(node, status.message())))
    });
    let mut decoder = StreamDecoder::new();
    let mut decode = move |reply: Result<Reply>| match reply? {
        Reply::Piece(Piece::Batch(bytes)) => decode_batch(&mut decoder, bytes).map(Piece::Batch),
        Reply::Piece(Piece::End(end)) => Ok(Piece::End(end)),
        Reply::Estimates(_) => Err(ErrorKind::Internal.error("estimates came unasked")),
    };
    replies.try_flatten().map(move |reply| decode(reply).unwrap_or_else(failed)).boxed()
}

fn decode_batch(decoder: &mut StreamDecoder, bytes: Bytes) -> Result<RecordBatch> {
    // A batch without columns has an empty body. The decoder notices that such a body is complete
    // only when it is shown a further byte, which it does not take.
    for mut buffer in [Buffer::from(bytes), Buffer::from([0u8])] {
        if let Some(batch) = decoder.decode(&mut buffer).map_err(from_arrow)? {
            return Ok(batch);
        }
    }
    Err(ErrorKind::Internal.error("a message holds no batch"))
}

/// Waits for the end of a stream whose last message has come. Dropping it sooner would reset it,
/// and HTTP/2 closes a connection that sees too many resets.
pub(super) async fn close(mut replies: impl Stream + Unpin) {
    let _ = tokio::time::timeout(CLOSE_PATIENCE, replies.next()).await;
}

pub(super) async fn report(
    cluster: &dyn Cluster,
    gateway: NodeId,
    tally: TallyId,
    reading: Reading,
) -> Result<()> {
    let replies = call(cluster, gateway, Call::Report(tally, reading)).await?;
    replies.try_for_each(|_| async { Ok(()) }).await.map_err(|s| unreachable_node(gateway, s))
}

pub(super) fn unreachable_node(node: NodeId, why: impl std::fmt::Display) -> Error {
    ErrorKind::Unavailable.error(format!("node {node} does not answer: {why}"))
}

fn failed<Batch>(error: Error) -> Piece<Batch> {
    Piece::End(Err(error.into()))
}

async fn call(cluster: &dyn Cluster, node: NodeId, call: Call) -> Result<Streaming<Reply>> {
    let mut client = tonic::client::Grpc::new(cluster.channel(node, bulk::class())?)
        .max_decoding_message_size(MAX_MESSAGE_BYTES);
    client.ready().await.map_err(|error| unreachable_node(node, error))?;
    let path = http::uri::PathAndQuery::from_static(PATH);
    let response = client.server_streaming(tonic::Request::new(call), path, Postcard(PhantomData));
    Ok(response.await.map_err(|status| unreachable_node(node, status.message()))?.into_inner())
}

/// The server's end.
#[derive(Clone)]
pub(crate) struct LeafService(pub Arc<Dispatcher>);

impl LeafService {
    async fn answer(self, call: Call) -> BoxStream<'static, Reply> {
        let scanner = self.0.scanner.clone();
        match call {
            Call::Estimate(partitions, filter) => {
                let estimates = contain(async { Ok(scanner.estimate(&partitions, &filter).await) });
                stream::iter(estimates.await.map(Reply::Estimates)).boxed()
            }
            Call::Read(read) => {
                let mut writer = None;
                let encode = move |piece| match piece {
                    Piece::Batch(batch) => encode(&mut writer, &batch)
                        .map_or_else(|error| failed(from_arrow(error)), Piece::Batch),
                    Piece::End(end) => Piece::End(end),
                };
                scanner.read(read).map(encode).map(Reply::Piece).boxed()
            }
            Call::Report(tally, reading) => {
                self.0.tallies.add(tally, reading);
                stream::empty().boxed()
            }
        }
    }
}

/// The next part of an IPC stream: one batch, after the schema if it is the first.
fn encode(
    writer: &mut Option<StreamWriter<Vec<u8>>>,
    batch: &RecordBatch,
) -> Result<Bytes, ArrowError> {
    // IPC sends the whole of every buffer that a string view points into.
    let compact = |column: &ArrayRef| -> ArrayRef {
        match (column.as_string_view_opt(), column.as_binary_view_opt()) {
            (Some(text), _) if is_sparse(text) => Arc::new(text.gc()),
            (_, Some(binary)) => Arc::new(binary.gc()),
            _ => column.clone(),
        }
    };
    let columns = batch.columns().iter().map(compact).collect();
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    let batch = RecordBatch::try_new_with_options(batch.schema(), columns, &options)?;
    let writer = match writer {
        Some(writer) => writer,
        None => writer.insert(StreamWriter::try_new(Vec::new(), batch.schema_ref())?),
    };
    writer.write(&batch)?;
    Ok(std::mem::take(writer.get_mut()).into())
}

/// Rows that share a few tags are smaller as they are than with a copy of the tag for each.
fn is_sparse(text: &StringViewArray) -> bool {
    text.data_buffers().iter().map(Buffer::len).sum::<usize>() > text.total_buffer_bytes_used()
}

impl tonic::server::NamedService for LeafService {
    const NAME: &'static str = "trefoil.Leaf";
}

impl tower::Service<http::Request<Body>> for LeafService {
    type Response = http::Response<Body>;
    type Error = Infallible;
    type Future = BoxFuture<'static, Result<Self::Response, Infallible>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), Infallible>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, request: http::Request<Body>) -> Self::Future {
        let service = self.clone();
        let method = tower::service_fn(move |call: tonic::Request<Call>| {
            let replies = service.clone().answer(call.into_inner());
            async { Ok(tonic::Response::new(replies.await.map(Ok))) }
        });
        Box::pin(async move {
            let mut server = tonic::server::Grpc::new(Postcard::<Reply, Call>(PhantomData))
                .max_decoding_message_size(MAX_MESSAGE_BYTES);
            Ok(server.server_streaming(method, request).await)
        })
    }
}

struct Postcard<Out, In>(PhantomData<fn(Out) -> In>);

impl<Out, In> Codec for Postcard<Out, In>
where
    Out: Serialize + Send + 'static,
    In: DeserializeOwned + Send + 'static,
{
    type Encode = Out;
    type Decode = In;
    type Encoder = Self;
    type Decoder = Self;

    fn encoder(&mut self) -> Self {
        Self(PhantomData)
    }

    fn decoder(&mut self) -> Self {
        Self(PhantomData)
    }
}

impl<Out: Serialize, In> Encoder for Postcard<Out, In> {
    type Item = Out;
    type Error = Status;

    fn encode(&mut self, message: Out, buffer: &mut EncodeBuf<'_>) -> Result<(), Status> {
        postcard::to_io(&message, buffer.writer())
            .map(drop)
            .map_err(|error| Status::internal(error.to_string()))
    }
}

impl<Out, In: DeserializeOwned> Decoder for Postcard<Out, In> {
    type Item = In;
    type Error = Status;

    fn decode(&mut self, buffer: &mut DecodeBuf<'_>) -> Result<Option<In>, Status> {
        postcard::from_bytes(&buffer.copy_to_bytes(buffer.remaining()))
            .map(Some)
            .map_err(|error| Status::internal(error.to_string()))
    }
}
