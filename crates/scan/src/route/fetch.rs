//! Gets each partition's rows from exactly one of its replicas, whichever others fail.
//!
//! A request covers all the partitions that go to one node, and its reply may mix them: a partial
//! sum cannot be taken apart. So a reply is held back until its end says that it is whole, and is
//! otherwise thrown away and asked for again, from the next replicas, at the same stamp.
//!
//! Only so much can be held. A longer reply streams through, and if it then breaks off there is no
//! resuming it, since another layout sends the rows in another order. That fails the leaf, and the
//! whole query is run again.
//!
//! A reply that is merely slow may be overtaken by a [hedge](super::hedge).

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::DataType;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use futures::future::{BoxFuture, try_join_all};
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryFutureExt};
use tokio::sync::mpsc;
use trefoil_model::{ErrorKind, NodeId, Result};
use trefoil_router::{Class, wait_in};
use trefoil_sql::failure::from_datafusion;
use trefoil_store::Totals;

use super::calls;
use super::dispatcher::Dispatcher;
use super::stats::{Reading, ScanStats};
use super::target::{Choice, Target};
use crate::messages::{Failure, Piece, Read, Scan, Summary};
use crate::pools;

const MAX_HELD_BYTES: usize = 8 << 20;
const ROOM_WAIT: Duration = Duration::from_secs(1);
/// With three replicas that are all behind, a query settles on one after some ten seconds.
const MOST_PASSES: u32 = 3;

/// One lane of a leaf.
pub(super) struct Fetch {
    pub dispatcher: Arc<Dispatcher>,
    pub scan: Arc<Scan>,
    pub stats: Arc<ScanStats>,
    /// Where a fragment's batches go. A scan for totals has none.
    pub batches: Option<mpsc::Sender<Result<RecordBatch>>>,
}

/// The part of a reply that has come so far.
#[derive(Default)]
pub(super) struct Held {
    batches: Vec<RecordBatch>,
    bytes: usize,
    memory: Option<MemoryReservation>,
}

impl Held {
    pub fn is_streaming(&self) -> bool {
        self.bytes > MAX_HELD_BYTES
    }
}

/// A whole reply, and what is still held of it.
pub(super) struct Reply {
    node: NodeId,
    layouts: BTreeSet<usize>,
    summary: Summary,
    held: Held,
}

impl Reply {
    pub fn new(node: NodeId, targets: &[Target], summary: Summary, held: Held) -> Self {
        let layouts = targets.iter().map(|target| target.replicas[0].layout).collect();
        Self { node, layouts, summary, held }
    }
}

/// The targets for each node that has the first replica of some.
pub(super) fn by_node(
    targets: impl IntoIterator<Item = Target>,
) -> impl Iterator<Item = (NodeId, Vec<Target>)> {
    let mut by_node = BTreeMap::<NodeId, Vec<Target>>::new();
    for target in targets {
        by_node.entry(target.replicas[0].node).or_default().push(target);
    }
    by_node.into_iter()
}

impl Fetch {
    /// Returns the totals of each whole reply, if the scan is for those.
    ///
    /// Ends, since each failed request rules out a replica, or passes one over, as it may only so often.
    pub fn run(&self, mut targets: Vec<Target>) -> BoxFuture<'_, Result<Vec<Totals>>> {
        for target in &mut targets {
            // The route may be older than the suspicion.
            target
                .replicas
                .sort_by_key(|it| (it.passes > MOST_PASSES, self.dispatcher.is_suspect(it.node)));
        }
        let read = move |(node, targets)| async move {
            let (mut totals, unread) = self.request(node, targets).await?;
            totals.extend(self.run(unread).await?);
            Ok(totals)
        };
        // This node's own part runs on this thread, so the other requests must have left by then.
        let mut requests = Vec::from_iter(by_node(targets));
        requests.sort_by_key(|(node, _)| *node == self.dispatcher.cluster.node());
        // Not `FuturesUnordered`, which yields after each pass, and so wakes a second thread in vain.
        let all = try_join_all(requests.into_iter().map(read));
        all.map_ok(|totals| totals.into_iter().flatten().collect()).boxed()
    }

    /// Reads `targets` from `node`, and returns their totals, or those to ask for again.
    async fn request(
        &self,
        node: NodeId,
        targets: Vec<Target>,
    ) -> Result<(Vec<Totals>, Vec<Target>)> {
        let (mut held, began) = (Held::default(), Instant::now());
        let received = self.receive(node, &targets, &mut held).await;
        self.stats.add(Reading { slowest: Some((began.elapsed(), node)), ..Reading::default() });
        let replies = match received {
            Ok(replies) => replies,
            Err(failure) => {
                return Ok((Vec::new(), self.fall_back(node, targets, failure, &held)?));
            }
        };
        let mut totals = Vec::new();
        for Reply { node, layouts, summary, mut held } in replies {
            self.dispatcher.health.note_load(node, summary.load);
            let Summary { blocks, work, reads, .. } = summary;
            self.stats.add(Reading { blocks, work, reads, layouts, ..Reading::default() });
            self.pass_on(&mut held).await;
            totals.extend(summary.totals);
        }
        Ok((totals, Vec::new()))
    }

    /// The node's reply, or those of a hedge.
    async fn receive(
        &self,
        node: NodeId,
        targets: &[Target],
        held: &mut Held,
    ) -> Result<Vec<Reply>, Failure> {
        let is_trusted = |replica: &Choice| !self.dispatcher.is_suspect(replica.node);
        let can_go_elsewhere =
            targets.iter().all(|target| target.replicas[1..].iter().any(is_trusted));
        let note_wait = |elapsed, work| {
            let partitions = targets.iter().map(|target| target.partition);
            // An analyst's request waits for the processor by design, and a long one for the disk.
            // Hundreds of replicas would be thought late for that, and then be probed.
            if pools::class() == Class::Panel && !targets.iter().any(|target| target.is_long_ago) {
                self.dispatcher.health.note_wait(node, partitions, wait_in(elapsed, work));
            }
        };
        let (asked, began) = ([node], Instant::now());
        let (mut pieces, mut hedge) = (self.ask(node, targets), pin!(self.hedge(node, targets)));
        loop {
            let can_give_up = can_go_elsewhere && !held.is_streaming();
            let piece = tokio::select! {
                biased;
                piece = pieces.next() => piece,
                replies = &mut hedge, if !held.is_streaming() => {
                    // What has been outwaited for so long will, on average, take as long again.
                    note_wait(2 * began.elapsed(), Duration::ZERO);
                    return Ok(replies);
                }
                silent = self.dispatcher.suspicion(&asked), if can_give_up => {
                    return Err(silent.into());
                }
            };
            match piece {
                Some(Piece::Batch(batch)) => {
                    self.hold_when_there_is_room(&batch, held).await?;
                    if held.is_streaming() {
                        self.pass_on(held).await;
                    }
                }
                Some(Piece::End(end)) => {
                    match &end {
                        Ok(summary) if !held.is_streaming() => note_wait(
                            began.elapsed().saturating_sub(summary.fair_wait),
                            summary.work,
                        ),
                        Err(failure) if failure.behind.values().any(Option::is_none) => {
                            note_wait(began.elapsed(), Duration::ZERO)
                        }
                        _ => {}
                    }
                    return Ok(vec![Reply::new(node, targets, end?, std::mem::take(held))]);
                }
                None => return Err(calls::unreachable_node(node, "its reply broke off").into()),
            }
        }
    }

    /// Sends the scan to a node that has the first replica of each target.
    pub(super) fn ask(&self, node: NodeId, targets: &[Target]) -> BoxStream<'static, Piece> {
        let health = &self.dispatcher.health;
        let each = targets.iter().map(|it| (it.partition, it.threshold, it.patience(health)));
        self.dispatcher.read(node, Read { scan: self.scan.clone(), partitions: each.collect() })
    }

    /// Memory is often short only until an operator has spilled, or a scan that was given up has stopped.
    async fn hold_when_there_is_room(&self, batch: &RecordBatch, held: &mut Held) -> Result<()> {
        let began = Instant::now();
        loop {
            match self.hold(batch, held) {
                Err(error)
                    if error.kind == ErrorKind::OutOfMemory && began.elapsed() < ROOM_WAIT =>
                {
                    tokio::time::sleep(ROOM_WAIT / 100).await;
                }
                outcome => return outcome,
            }
        }
    }

    pub(super) fn hold(&self, batch: &RecordBatch, held: &mut Held) -> Result<()> {
        if self.batches.is_none() {
            return Err(ErrorKind::Internal.error("a batch came unasked"));
        }
        let bytes = bytes_of(batch);
        // A query may have many scans, and each holds a reply from each node. One that streams goes
        // on counting, for the part of it that is on its way.
        if !held.is_streaming() {
            let pool = self.dispatcher.scanner.memory();
            let register = || MemoryConsumer::new(crate::memory::REPLY).register(pool);
            held.memory
                .get_or_insert_with(register)
                .try_grow(bytes.min(MAX_HELD_BYTES))
                .map_err(from_datafusion)?;
        }
        held.bytes = held.bytes.saturating_add(bytes);
        held.batches.push(batch.clone());
        Ok(())
    }

    async fn pass_on(&self, held: &mut Held) {
        let Some(output) = &self.batches else { return };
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
        // Routing has weighed the load already, and another replica would have more to read.
        if !error.kind.is_local_to_a_replica() || error.kind == ErrorKind::Overloaded {
            return Err(error);
        }
        // Lag is no failure. Any that came with it will come again.
        if behind.values().any(Option::is_some) {
            for target in &mut targets {
                let Some(&Some(lag)) = behind.get(&target.partition) else { continue };
                tracing::debug!(%node, partition = %target.partition, ?lag, "a replica lags");
                let wait = wait_in(lag, Duration::ZERO);
                self.dispatcher.health.note_probe(node, target.partition, wait);
                target.step_aside(lag);
            }
            return Ok(targets);
        }
        // A node that has only just gone may be back by the time that the others have gone too, as in a
        // rolling restart. One that is silent would be waited for all over again.
        let may_return = partitions.is_empty()
            && error.kind == ErrorKind::Unavailable
            && !self.dispatcher.is_suspect(node);
        if !targets.iter().any(|target| partitions.contains(&target.partition)) {
            partitions = targets.iter().map(|target| target.partition).collect();
        }
        let failed = partitions.iter().map(|it| (*it, behind.contains_key(it)));
        self.dispatcher.health.note_failure(node, failed);
        tracing::debug!(%node, ?partitions, %error, "a replica failed a scan");

        if held.is_streaming() {
            self.stats.add(Reading { interrupted: true, ..Reading::default() });
            let message = format!("a replica was lost part of the way through its rows: {error}");
            return Err(ErrorKind::Unavailable.error(message).with_hint("Run the query again."));
        }
        for target in targets.iter_mut().filter(|target| partitions.contains(&target.partition)) {
            let failed = target.replicas.remove(0);
            let is_behind = behind.contains_key(&target.partition);
            // Only the last replica is waited for as long as it advances, so that must not be one which is down.
            let is_last_resort = is_behind
                && failed.passes == MOST_PASSES
                && !target.replicas.is_empty()
                && target.replicas.iter().all(|it| it.passes <= MOST_PASSES);
            if (may_return || is_behind) && failed.passes < MOST_PASSES || is_last_resort {
                target.replicas.push(Choice { passes: failed.passes + 1, ..failed });
            }
            if target.replicas.is_empty() {
                let partition = target.partition;
                // Whatever is wrong with a replica, the client's remedy is to wait for another.
                let message =
                    format!("no replica of partition {partition} is left to ask: {error}");
                return Err(ErrorKind::Unavailable.error(message));
            }
        }
        Ok(targets)
    }
}

/// The memory of a batch's own rows. Its buffers may be shared with many other batches.
fn bytes_of(batch: &RecordBatch) -> usize {
    batch.columns().iter().map(bytes_of_column).sum::<usize>() + size_of::<RecordBatch>()
}

fn bytes_of_column(column: &ArrayRef) -> usize {
    match column.data_type() {
        DataType::Dictionary(..) => {
            size_of::<u32>() * column.len() + bytes_of_column(column.as_any_dictionary().values())
        }
        DataType::Utf8View => {
            size_of::<u128>() * column.len() + column.as_string_view().total_buffer_bytes_used()
        }
        // Views further down would go uncounted in a slice's size.
        ty if ty.is_nested() || *ty == DataType::BinaryView => column.get_buffer_memory_size(),
        _ => column.to_data().get_slice_memory_size().unwrap_or(MAX_HELD_BYTES),
    }
}
