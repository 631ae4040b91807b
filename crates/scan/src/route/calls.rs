//! The calls between a leaf and the nodes that it reads from.
//!
//! Messages are postcard, and one of [`batches`] follows its message. A failed call always means
//! that the node could not be reached: whatever it has to say itself comes as a message.

use std::sync::Arc;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, Stream, StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use trefoil_cluster::Cluster;
use trefoil_model::{
    Error, ErrorKind, Filter, NodeId, PartitionId, Profile, Result, Stamp, Tag, Threshold,
};
use trefoil_router::Quote;
use trefoil_sql::failure::{contain, from_arrow};
use trefoil_store::Totals;
use trefoil_wire::{Answering, Replier, Service};

use super::batches;
use super::cancellation::CancellationId;
use super::dispatcher::Dispatcher;
use super::stats::{Reading, StatsId};
use crate::messages::{Answers, Failure, Listed, Piece, Read, Summary, Work};
use crate::{advice, pools};

/// Most messages are shorter than this.
const USUAL_BYTES: usize = 512;
/// A longer request would keep its connection's other calls waiting while it is decoded.
const DECODED_AT_ONCE: usize = 128 << 10;
/// The message before a batch is padded to this, so that its arrays can be used where they lie.
const HEAD_BYTES: usize = 16;

#[derive(Serialize, Deserialize)]
enum Call {
    Profile(Vec<(PartitionId, bool)>),
    Estimate(Vec<PartitionId>, Filter),
    List(Vec<(PartitionId, Threshold)>, Stamp),
    Probe(Vec<(PartitionId, Threshold)>),
    Read(Read),
    /// From a stage's leaf to its query's gateway. It has no reply.
    Report(StatsId, Reading),
    /// To a query's gateway. It ends, without a reply, once the work is no longer wanted.
    Watch(CancellationId),
    Advice(advice::Request),
    Touched((PartitionId, Threshold), usize, [Stamp; 2]),
}

#[derive(Serialize, Deserialize)]
enum Reply {
    Profiles(Answers<Profile>),
    Estimates(Answers<Quote>),
    Listings(Vec<Option<Listed>>),
    Reached(PartitionId),
    Batch(#[serde(skip)] Bytes),
    End(Result<Summary, Failure>),
    Advice(Result<Bytes>),
    Touched(Option<Vec<Tag>>),
}

pub(super) async fn profiles(
    cluster: &dyn Cluster,
    node: NodeId,
    partitions: Vec<(PartitionId, bool)>,
) -> Result<Answers<Profile>> {
    match call(cluster, node, &Call::Profile(partitions)).try_next().await? {
        Some(Reply::Profiles(profiles)) => Ok(profiles),
        _ => Err(unreachable_node(node, "it sent no profiles")),
    }
}

pub(super) async fn estimates(
    cluster: &dyn Cluster,
    node: NodeId,
    partitions: Vec<PartitionId>,
    filter: Filter,
) -> Result<Answers<Quote>> {
    match call(cluster, node, &Call::Estimate(partitions, filter)).try_next().await? {
        Some(Reply::Estimates(estimates)) => Ok(estimates),
        _ => Err(unreachable_node(node, "it sent no estimates")),
    }
}

pub(super) async fn list(
    cluster: &dyn Cluster,
    node: NodeId,
    partitions: Vec<(PartitionId, Threshold)>,
    stamp: Stamp,
) -> Result<Vec<Option<Listed>>> {
    match call(cluster, node, &Call::List(partitions, stamp)).try_next().await? {
        Some(Reply::Listings(listings)) => Ok(listings),
        _ => Err(unreachable_node(node, "it sent no listings")),
    }
}

pub(super) async fn touched(
    cluster: &dyn Cluster,
    node: NodeId,
    replica: (PartitionId, Threshold),
    column: usize,
    stamps: [Stamp; 2],
) -> Option<Vec<Tag>> {
    match call(cluster, node, &Call::Touched(replica, column, stamps)).try_next().await {
        Ok(Some(Reply::Touched(keys))) => keys,
        _ => None,
    }
}

/// The replies end early if the node cannot be reached.
pub(super) fn probe(
    cluster: &dyn Cluster,
    node: NodeId,
    replicas: Vec<(PartitionId, Threshold)>,
) -> BoxStream<'static, PartitionId> {
    let reached = async |reply| if let Ok(Reply::Reached(it)) = reply { Some(it) } else { None };
    call(cluster, node, &Call::Probe(replicas)).filter_map(reached).boxed()
}

pub(super) fn read(cluster: &dyn Cluster, node: NodeId, read: Read) -> BoxStream<'static, Piece> {
    let replies = call(cluster, node, &Call::Read(read));
    let mut decoder = batches::Decoder::default();
    let mut decode = move |reply: Result<Reply>| match reply? {
        Reply::Batch(bytes) => decoder.decode(bytes).map_err(from_arrow).map(Piece::Batch),
        Reply::End(end) => Ok(Piece::End(end)),
        _ => Err(ErrorKind::Internal.error("another reply came than was asked for")),
    };
    replies.map(move |reply| decode(reply).unwrap_or_else(failed)).boxed()
}

pub(super) async fn report(cluster: &dyn Cluster, stats: StatsId, reading: Reading) -> Result<()> {
    call(cluster, stats.gateway, &Call::Report(stats, reading)).try_next().await.map(drop)
}

pub(crate) async fn advice(
    cluster: &dyn Cluster,
    node: NodeId,
    request: advice::Request,
) -> Result<Bytes> {
    match call(cluster, node, &Call::Advice(request)).try_next().await? {
        Some(Reply::Advice(reply)) => reply,
        _ => Err(unreachable_node(node, "it sent no advice")),
    }
}

impl Dispatcher {
    /// Ends once some work has been cancelled by its gateway, or that node is gone.
    pub async fn until_cancelled(&self, work: CancellationId) {
        let _ = call(&*self.cluster, work.gateway, &Call::Watch(work)).try_next().await;
    }
}

pub(super) fn unreachable_node(node: NodeId, why: impl std::fmt::Display) -> Error {
    ErrorKind::Unavailable.error(format!("node {node} does not answer: {why}"))
}

fn failed(error: Error) -> Piece {
    Piece::End(Err(error.into()))
}

fn call(
    cluster: &dyn Cluster,
    node: NodeId,
    call: &Call,
) -> impl Stream<Item = Result<Reply>> + Unpin + use<> {
    let bytes = if let Call::Read(read) = call { read.scan.long_bytes() } else { 0 };
    cluster.call(node, pools::class(), to_bytes(call, USUAL_BYTES + bytes + bytes / 8)).map(
        move |reply| {
            let reply = reply.map_err(|error| unreachable_node(node, error.message))?;
            Ok(
                match postcard::from_bytes(&reply).map_err(|error| unreachable_node(node, error))? {
                    Reply::Batch(_) => Reply::Batch(reply.slice(HEAD_BYTES.min(reply.len())..)),
                    other => other,
                },
            )
        },
    )
}

/// A message that may be long comes with a guess at its `bytes`, lest it be copied as it grows.
fn to_bytes(message: &impl Serialize, bytes: usize) -> Bytes {
    let room = Vec::with_capacity(bytes.max(USUAL_BYTES));
    postcard::to_extend(message, room).expect("messages always serialise").into()
}

impl Reply {
    fn to_bytes(&self) -> Bytes {
        let bytes = match self {
            Self::Batch(whole) => return whole.clone(),
            Self::End(Ok(summary)) => summary.totals.as_ref().map_or(0, Totals::bytes),
            _ => 0,
        };
        to_bytes(self, bytes)
    }
}

/// The server's end.
impl Service for Dispatcher {
    fn answer(self: Arc<Self>, request: Bytes) -> BoxStream<'static, Bytes> {
        postcard::from_bytes(&request).map_or(stream::empty().boxed(), |call| self.replies(call))
    }

    fn begin(self: Arc<Self>, request: Bytes, replier: Replier) -> Answering {
        let call = (request.len() <= DECODED_AT_ONCE).then(|| postcard::from_bytes(&request).ok());
        match call.flatten() {
            Some(Call::Read(read)) if !matches!(read.scan.work, Work::Fragment(_)) => {
                self.reply_from_scan(read, replier)
            }
            Some(call) => replier.send_all(move || self.replies(call)),
            None => replier.send_all(move || self.answer(request)),
        }
    }
}

impl Dispatcher {
    fn replies(self: Arc<Self>, call: Call) -> BoxStream<'static, Bytes> {
        self.reply_to(call).flatten_stream().map(|reply| reply.to_bytes()).boxed()
    }

    /// Has the thread that ends a scan without batches send its reply. To hand that back would wake two more threads.
    fn reply_from_scan(&self, read: Read, replier: Replier) -> Answering {
        Box::new(self.scanner.clone().read_then(read, |end, is_large| {
            let reply = Reply::End(end).to_bytes();
            // A thread of a low priority could lose its core while it has the connection locked.
            match is_large {
                true => drop(tokio::spawn(async move { replier.send_only(reply) })),
                false => replier.send_only(reply),
            }
        }))
    }

    async fn reply_to(self: Arc<Self>, call: Call) -> BoxStream<'static, Reply> {
        let scanner = self.scanner.clone();
        match call {
            Call::Profile(partitions) => {
                stream::iter(scanner.profiles(partitions).await.map(Reply::Profiles)).boxed()
            }
            Call::Estimate(partitions, filter) => {
                let estimates = contain(scanner.estimates(&partitions, filter));
                stream::iter(estimates.await.map(Reply::Estimates)).boxed()
            }
            Call::List(partitions, stamp) => {
                stream::iter([Reply::Listings(scanner.list(&partitions, stamp).await)]).boxed()
            }
            Call::Touched(replica, column, stamps) => {
                stream::iter([Reply::Touched(scanner.touched(replica, column, stamps).await)])
                    .boxed()
            }
            Call::Probe(replicas) => scanner.reached(replicas).map(Reply::Reached).boxed(),
            Call::Read(read) => {
                let mut encoder = batches::Encoder::default();
                let mut head = [0; HEAD_BYTES];
                postcard::to_slice(&Reply::Batch(Bytes::new()), &mut head).expect("it is one byte");
                let encode = move |piece| match piece {
                    Piece::Batch(batch) => match encoder.encode_after(&head, &batch) {
                        Ok(whole) => Reply::Batch(whole),
                        Err(error) => Reply::End(Err(from_arrow(error).into())),
                    },
                    Piece::End(end) => Reply::End(end),
                };
                let cut = |piece| match piece {
                    Piece::Batch(batch) => {
                        stream::iter(batches::in_parts(batch).map(Piece::Batch)).left_stream()
                    }
                    end => stream::iter([end]).right_stream(),
                };
                scanner.read(read).flat_map(cut).map(encode).boxed()
            }
            Call::Report(stats, reading) => {
                self.stats_registry.add(stats, reading);
                stream::empty().boxed()
            }
            Call::Advice(request) => {
                stream::iter([Reply::Advice(Box::pin(self.answer_adviser(request)).await)]).boxed()
            }
            Call::Watch(work) => {
                self.cancellations.wait(work).await;
                stream::empty().boxed()
            }
        }
    }
}
