//! Gets each partition's rows from exactly one of its replicas, whichever others fail.
//!
//! A request covers all the partitions that go to one node, and its reply may mix them: a partial
//! sum cannot be taken apart. So a reply is held back until its end says that it is whole, and is
//! otherwise thrown away and asked for again, from the next replicas, at the same stamp.
//!
//! Only so much can be held. A longer reply streams through, and if it then breaks off there is no
//! resuming it, since another layout sends the rows in another order. That fails the leaf.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::{DataType, SchemaRef};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::mpsc;
use trefoil_model::{ErrorKind, NodeId, Result};
use trefoil_store::Totals;

use super::morsels::relabel;
use super::route::{Choice, Dispatcher, Target};
use super::scanner::{Failure, Piece, Read, Scan, Summary};
use super::tally::{Reading, Tally};
use super::weather::Trouble;
use super::wire;
use crate::failure::from_datafusion;

const MAX_HELD_BYTES: usize = 8 << 20;

/// One lane of a leaf.
pub(super) struct Fetch {
    pub dispatcher: Arc<Dispatcher>,
    pub scan: Arc<Scan>,
    pub tally: Arc<Tally>,
    /// Where a fragment's batches go. A scan for totals has none.
    pub batches: Option<Outlet>,
}

pub(super) struct Outlet {
    pub schema: SchemaRef,
    pub output: mpsc::Sender<datafusion::common::Result<RecordBatch>>,
}

/// The part of a reply that has come so far.
#[derive(Default)]
struct Held {
    batches: Vec<RecordBatch>,
    bytes: usize,
}

impl Held {
    fn is_streaming(&self) -> bool {
        self.bytes > MAX_HELD_BYTES
    }
}

impl Fetch {
    /// Returns the totals of each whole reply, if the scan is for those.
    ///
    /// Ends, since each failed request rules out a replica, or passes one over for the only time.
    pub async fn run(&self, mut targets: Vec<Target>) -> Result<Vec<Totals>> {
        let (mut requests, mut totals) = (FuturesUnordered::new(), Vec::new());
        loop {
            let mut by_node = BTreeMap::<NodeId, Vec<Target>>::new();
            for mut target in targets {
                // The route may be older than the suspicion.
                target.replicas.sort_by_key(|replica| self.dispatcher.is_suspect(replica.node));
                by_node.entry(target.replicas[0].node).or_default().push(target);
            }
            for (node, targets) in by_node {
                requests.push(self.request(node, targets));
            }
            let Some(reply) = requests.next().await else { return Ok(totals) };
            let (more, unread) = reply?;
            totals.extend(more);
            targets = unread;
        }
    }

    /// Reads `targets` from `node`, and returns their totals, or those to ask for again.
    async fn request(
        &self,
        node: NodeId,
        targets: Vec<Target>,
    ) -> Result<(Option<Totals>, Vec<Target>)> {
        let mut held = Held::default();
        match self.receive(node, &targets, &mut held).await {
            Ok(Summary { blocks, load, lags, totals }) => {
                let weather = &self.dispatcher.weather;
                weather.note_load(node, load);
                weather
                    .note_troubles(node, lags.into_iter().map(|(p, lag)| (p, Trouble::Lag(lag))));
                let layouts = targets.iter().map(|target| target.replicas[0].layout).collect();
                self.tally.add(Reading { blocks, layouts, interrupted: false });
                self.pass_on(&mut held).await;
                Ok((totals, Vec::new()))
            }
            Err(failure) => Ok((None, self.fall_back(node, targets, failure, &held)?)),
        }
    }

    async fn receive(
        &self,
        node: NodeId,
        targets: &[Target],
        held: &mut Held,
    ) -> Result<Summary, Failure> {
        let read = Read {
            scan: self.scan.clone(),
            partitions: targets
                .iter()
                .map(|target| (target.partition, target.threshold, target.has_rival()))
                .collect(),
        };
        let Dispatcher { cluster, scanner, .. } = &*self.dispatcher;
        let is_trusted = |replica: &Choice| !self.dispatcher.is_suspect(replica.node);
        let can_go_elsewhere =
            targets.iter().all(|target| target.replicas[1..].iter().any(is_trusted));
        let mut pieces = match node == cluster.node() {
            true => scanner.clone().read(read),
            false => wire::read(cluster.clone(), node, read),
        };
        let asked = [node];
        loop {
            let can_give_up = can_go_elsewhere && !held.is_streaming();
            let piece = tokio::select! {
                biased;
                piece = pieces.next() => piece,
                silent = self.dispatcher.suspicion(&asked), if can_give_up => {
                    return Err(silent.into());
                }
            };
            match piece {
                Some(Piece::Batch(batch)) => {
                    let unasked = || ErrorKind::Internal.error("a batch came unasked");
                    let Outlet { schema, .. } = self.batches.as_ref().ok_or_else(unasked)?;
                    held.bytes = held.bytes.saturating_add(bytes_of(&batch));
                    held.batches.push(relabel(&batch, schema).map_err(from_datafusion)?);
                    if held.is_streaming() {
                        self.pass_on(held).await;
                    }
                }
                Some(Piece::End(end)) => {
                    wire::close(pieces).await;
                    return end;
                }
                None => return Err(wire::unreachable_node(node, "its reply broke off").into()),
            }
        }
    }

    async fn pass_on(&self, held: &mut Held) {
        let Some(Outlet { output, .. }) = &self.batches else { return };
        for batch in held.batches.drain(..) {
            // If nobody listens any more, this task is about to be stopped.
            let _ = output.send(Ok(batch)).await;
        }
    }

    fn fall_back(
        &self,
        node: NodeId,
        mut targets: Vec<Target>,
        Failure { error, mut partitions, behind }: Failure,
        held: &Held,
    ) -> Result<Vec<Target>> {
        if !error.kind.is_local_to_a_replica() {
            return Err(error);
        }
        if !targets.iter().any(|target| partitions.contains(&target.partition)) {
            partitions = targets.iter().map(|target| target.partition).collect();
        }
        let failures = partitions.iter().map(|&partition| (partition, Trouble::Failure));
        self.dispatcher.weather.note_troubles(node, failures);
        tracing::debug!(%node, ?partitions, %error, "a replica failed a scan");

        if held.is_streaming() {
            self.tally.add(Reading { interrupted: true, ..Reading::default() });
            let message = format!("a replica was lost part of the way through its rows: {error}");
            return Err(ErrorKind::Unavailable.error(message).with_hint("Run the query again."));
        }
        for target in targets.iter_mut().filter(|target| partitions.contains(&target.partition)) {
            let failed = target.replicas.remove(0);
            if behind.contains(&target.partition) {
                target.replicas.push(Choice { passed_over: true, ..failed });
            }
            if target.replicas.is_empty() {
                let partition = target.partition;
                // Whatever is wrong with a replica, the client's remedy is to wait for another.
                let overloaded = error.kind == ErrorKind::Overloaded;
                let kind = if overloaded { error.kind } else { ErrorKind::Unavailable };
                let message =
                    format!("no replica of partition {partition} is left to ask: {error}");
                return Err(kind.error(message));
            }
        }
        Ok(targets)
    }
}

/// The memory of a batch's own rows. Its buffers may be shared with many other batches.
fn bytes_of(batch: &RecordBatch) -> usize {
    let bytes = |column: &ArrayRef| match column.data_type() {
        DataType::Utf8View => {
            size_of::<u128>() * column.len() + column.as_string_view().total_buffer_bytes_used()
        }
        // Views further down would go uncounted in a slice's size.
        ty if ty.is_nested() || *ty == DataType::BinaryView => column.get_buffer_memory_size(),
        _ => column.to_data().get_slice_memory_size().unwrap_or(MAX_HELD_BYTES),
    };
    batch.columns().iter().map(bytes).sum::<usize>() + size_of::<RecordBatch>()
}
