//! What a partition's leader does: stamps writes and appends them, and places fences.
//!
//! One task takes the requests, a batch at a time, and that alone keeps the protocol's rules:
//!
//! - A write gets its stamp after it has reached the leader, and is appended in the term in which
//!   the stamp was asked for, or not at all. One batch is stamped at a time, so the log is in
//!   stamp order.
//! - A write gets a stamp for each of its parts, all in one request, so no query's lies between them.
//! - A fence comes after the writes of earlier batches, which were already waiting for stamps. It
//!   need not wait for those of its own batch: they have yet to ask, and so will be stamped above
//!   the query, which had its stamp before it sent for the fence.
//! - A write is appended only if the partition was open at its stamp. Otherwise the stamps are
//!   thrown away, and the partition is reopened before new ones are asked for.
//! - Likewise for the [buckets](trefoil_model::Holdings) that it falls in, if its table has continuous aggregates.
//! - A request for stamps says whether its writes may bring a [new value of a tag](trefoil_catalog::Coverage).
//! - Before a write, every commit of a transaction below its stamp is [published](super::publish), and none above it.
//! - A write that may have been [overtaken](super::premise::overtaking) leaves the queue, and comes back only if its client still waits.
//! - Before a fence, every commit up to the stamp that it is for is published.

use std::iter::zip;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use futures::{FutureExt, TryFutureExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit, mpsc, oneshot};
use tokio_util::task::AbortOnDropHandle;
use trefoil_catalog::{Phase, Stamped, table_was_dropped, window_has_expired};
use trefoil_cluster::recency::for_unpinned;
use trefoil_log::{FORCED_TERMS, Failure};
use trefoil_model::{
    EncodedRows, ErrorKind, Fence, LogIndex, Part, PartitionId, Parts, Stamp, Term, TimeSet,
    TransactionId, WriteId,
};

use super::backpressure::stores_are_catching_up;
use super::cardinality::{Claim, StagedSeries};
use super::hold::{self, Holds, Turn};
use super::local::{LocalReplicas, ReplicaContext};
use super::premise::Premise;
use super::premise::overtaking::{Extent, ForWaiter, RecentWrites, Waiter, was_overtaken};
use super::publish::{self, Publisher};
use super::stage::{self, transaction_has_lapsed};
use super::{Command, Replica, verdict};
use crate::catalog::client::CatalogClient;
use crate::net::call::{Call, Handlers, encode};
use crate::net::connection::TrafficClass;
use crate::net::leaders::{LeaderError, leading_term};
use crate::net::peers::Peers;
use crate::runtime::threads::{blocking, finish};

const QUEUE: usize = 1024;
/// The encoded rows that a leader admits ahead of what its own store has applied.
const UNAPPLIED_BYTES: usize = 8 << 20;
/// Writes of this size and more have an allowance of their own, and a smaller one. So the small ones
/// pass those that wait, and have little to wait for once they are in the log.
pub(crate) const LARGE_WRITE: usize = 256 << 10;
/// An entry of this size takes the thread of writes about a millisecond to encode and hash.
const ENCODE_IN_PLACE_BELOW: usize = 2 << 20;
const UNAPPLIED_LARGE_BYTES: usize = 2 << 20;
/// A write counts as at least this share of its decoded size, however well it is compressed.
const DECODED_SHARE: usize = 16;
/// A leader whose memtable stays full for this long no longer holds up peers whose memtables have room.
const STUCK_AFTER: Duration = Duration::from_secs(5);
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(10);
const COMMIT_PATIENCE: Duration = Duration::from_secs(2);
/// A leader that applies no part of a write for so long is not waited for.
pub(super) const APPLYING_PATIENCE: Duration = Duration::from_secs(20);
/// Once to find the partition sealed, once to find buckets closed, once more after reopening both, and two to spare.
const STAMPINGS: usize = 5;

/// Saves one write, if its premise holds. The reply comes once a majority holds it durably.
#[derive(Serialize, Deserialize)]
pub(crate) struct Save {
    pub premise: Premise,
    pub partition: PartitionId,
    pub id: WriteId,
    /// Whether the leader should first see if they are [repeats](super::deduplication).
    pub may_be_duplicates: bool,
    /// Whether the id is a client's, which may have sent a later one through another node.
    pub is_attempt: bool,
    pub wants_verdict: bool,
    /// Its own message, if the rows lie in that.
    #[serde(skip)]
    pub message: Option<Bytes>,
    /// Last, since one more byte after them would have the buffer of the message copied.
    pub rows: Parts,
}

/// Moves a call's rows into its message, so that to send it takes no second copy of them.
pub(crate) fn into_message<C: Call>(call: &mut C) -> Bytes {
    let message = encode(call);
    *call = trefoil_model::decode_sharing(&message).expect("it has just been encoded");
    message
}

/// Large rows keep off the thread of writes until they are checked, and off the connections of small ones.
pub(super) fn traffic_class_of_rows(are_large: bool) -> TrafficClass {
    if are_large { TrafficClass::Bulk } else { TrafficClass::Writes }
}

/// Where a write was logged.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Logged {
    pub index: LogIndex,
    /// How many values the table had by then.
    pub values: usize,
    /// If it was wanted, and the leader had it at once.
    pub verdict: Option<trefoil_store::Verdict>,
}

impl Call for Save {
    type Reply = Result<Logged, LeaderError>;
    const NAME: &'static str = "save";
    const TIMEOUT: Duration = Duration::from_secs(30);

    fn traffic_class(&self) -> TrafficClass {
        traffic_class_of_rows(self.message.is_some())
    }

    fn encoded(&self) -> Bytes {
        self.message.clone().unwrap_or_else(|| encode(self))
    }
}

impl Call for ForWaiter<Save> {
    type Reply = <Save as Call>::Reply;
    const NAME: &'static str = "save-for";
    const TIMEOUT: Duration = Save::TIMEOUT;

    fn traffic_class(&self) -> TrafficClass {
        self.1.traffic_class()
    }

    fn encoded(&self) -> Bytes {
        self.1.message.clone().unwrap_or_else(|| encode(self))
    }
}

/// Waits a while until the leader has applied all that is saved, and a majority is not far behind. Says whether
/// they are still at work on that.
#[derive(Serialize, Deserialize)]
pub(crate) struct AwaitApplying(pub PartitionId);

impl Call for AwaitApplying {
    type Reply = Result<bool, LeaderError>;
    const NAME: &'static str = "await-applying";
    const TIMEOUT: Duration = Duration::from_secs(30);
    const IS_AWAITED: bool = false;
}

/// When the reply with a fence comes.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Firmness {
    /// As soon as a majority has confirmed the lead.
    Confirmed,
    /// Once all that lies behind the fence is committed too.
    Committed,
}

/// Fences one partition, for the snapshots up to a stamp that has been issued.
#[derive(Serialize, Deserialize)]
pub(crate) struct PlaceFence(pub PartitionId, pub Firmness, pub Stamp);

impl Call for PlaceFence {
    type Reply = Result<Fence, LeaderError>;
    const NAME: &'static str = "fence";
}

/// Fences those of several partitions that the node leads.
#[derive(Serialize, Deserialize)]
pub(crate) struct PlaceFences(pub Vec<PartitionId>, pub Firmness, pub Stamp);

impl Call for PlaceFences {
    type Reply = Vec<Option<Fence>>;
    const NAME: &'static str = "fences";
}

/// Marks a position of the log for `verify`.
#[derive(Serialize, Deserialize)]
pub(crate) struct Mark(pub PartitionId);

impl Call for Mark {
    type Reply = Result<LogIndex, LeaderError>;
    const NAME: &'static str = "mark";
}

pub(super) fn serve(local: &Arc<LocalReplicas>, handlers: &mut Handlers) {
    async fn fence(
        local: Arc<LocalReplicas>,
        PlaceFence(partition, firmness, stamp): PlaceFence,
    ) -> Result<Fence, LeaderError> {
        let replica = local.member_of(partition)?;
        leading_term(&replica.group)?;
        local.catalog.cover(stamp).await.map_err(LeaderError::Refused)?;
        match firmness {
            Firmness::Confirmed => replica.request(Request::Fence).await,
            Firmness::Committed => replica.committed_fence().await,
        }
    }

    verdict::serve(local, handlers);
    stage::serve(local, handlers);
    publish::serve(local, handlers);
    hold::serve(local, handlers);
    handlers.serve(local, fence);
    handlers.serve(local, |local, PlaceFences(partitions, firmness, stamp)| {
        let fence = |id| fence(local.clone(), PlaceFence(id, firmness, stamp)).map(Result::ok);
        join_all(partitions.into_iter().map(fence))
    });
    handlers.serve(local, save);
    handlers.serve(local, |local, ForWaiter(waiter, mut call): ForWaiter<Save>| {
        call.premise.waiter = Some(waiter);
        save(local, call)
    });
    handlers.serve(local, |local, AwaitApplying(partition)| async move {
        let replica = local.member_of(partition)?;
        let fence = replica.committed_fence().await?;
        let before = replica.store.view().last_write();
        let is_behind = replica.view(Some(fence), APPLYING_PATIENCE).await.is_err();
        if is_behind && replica.progress.borrow().setback.is_none() {
            return Ok(replica.store.view().last_write() > before);
        }
        Ok(replica.is_majority_catching_up(&local.context.peers).await)
    });
    handlers.serve(local, |local, Mark(partition)| async move {
        let group = &local.member_of(partition)?.group;
        let proposal = group.propose(leading_term(group)?, Command::Verify.encode());
        proposal.await.map_err(|failure| LeaderError::of(failure, group))
    });
}

async fn save(local: Arc<LocalReplicas>, save: Save) -> Result<Logged, LeaderError> {
    let arrived = Instant::now();
    let replica = local.member_of(save.partition)?;
    leading_term(&replica.group)?;
    replica.hold_back(&save.rows, &local.context.peers).await.map_err(LeaderError::Refused)?;
    if save.is_attempt && verdict::is_superseded(&replica, save.id).await {
        return Err(LeaderError::Refused(verdict::attempt_is_stale()));
    }
    // The lookup must see every commit that has been acknowledged.
    let rows = match save.may_be_duplicates && local.catalog.write_stamps(None, 1).await.is_ok() {
        true => replica.unless_held(save.rows, &local.context).await,
        false => save.rows,
    };
    let table = replica.partition.lock().table;
    let index =
        replica.clone().save(save.id, rows, (save.premise, arrived), &local.context).await?;
    let verdict = match save.wants_verdict {
        true => verdict::if_prompt(&replica, save.id, index).await,
        false => None,
    };
    let values = local.catalog.copy.get().tables.get(&table).map_or(0, |it| it.table.values.len());
    Ok(Logged { index, values, verdict })
}

/// Receives a request's future once the log has it, so that the task need not wait for the outcome.
pub(super) type Ticket<T> =
    oneshot::Sender<Result<BoxFuture<'static, Result<T, Failure>>, LeaderError>>;

pub(super) enum Request {
    Write(PendingWrite),
    Fence(Ticket<Fence>),
    /// Publishes the commits that the copy of the catalog has.
    Publish,
    Discard(TransactionId, Ticket<LogIndex>),
}

pub(super) struct PendingWrite {
    payload: Payload,
    premise: Option<Box<Premise>>,
    may_add_tags: bool,
    /// `None` if it changes no row.
    keys: Option<Box<Extent>>,
    ticket: Ticket<Taken>,
    _turn: Turn,
}

/// What came of a write's turn in the queue.
enum Taken {
    Logged(LogIndex, Stamp),
    /// It is handed back with its client, if that was still there afterwards.
    Overtaken(Box<(Payload, Premise)>, Option<Waiter>),
}

/// A change to a partition's rows, which has yet to get its stamp.
pub(super) enum Payload {
    Rows(WriteId, Parts),
    Install(trefoil_model::Content),
    Delete(trefoil_store::Delete),
    /// It changes no row, so it is only checked at a stamp, and takes none.
    Stage(TransactionId, Vec<Part>),
}

impl Payload {
    /// Fails if it rests on rows that a forced recovery may have lost since. It must have its stamp, so
    /// that the copy of the catalog has every recovery before that.
    fn check(&self, catalog: &CatalogClient, stamp: Stamp) -> Result<(), LeaderError> {
        let counted = match self {
            Self::Stage(transaction, _) => {
                let catalog = catalog.copy.get();
                catalog
                    .check_barrier(transaction.began)
                    .map_err(for_unpinned)
                    .map_err(LeaderError::Refused)?;
                let is_alive = catalog.is_alive(*transaction, stamp);
                return is_alive
                    .then_some(())
                    .ok_or_else(|| LeaderError::Refused(transaction_has_lapsed()));
            }
            Self::Delete(delete) => delete.counted.0,
            // A recovery drops the tables of a restore that is under way.
            Self::Rows(..) | Self::Install(_) => return Ok(()),
        };
        catalog.copy.get().check_barrier(counted).map_err(|_| {
            let stale = "the cluster was recovered after the rows to delete were counted";
            LeaderError::Refused(
                ErrorKind::Unavailable.error(stale).with_hint("Run the DELETE again."),
            )
        })
    }

    /// Whether a window in the trash takes it.
    fn only_deletes(&self) -> bool {
        match self {
            Self::Rows(_, parts) => !parts.is_empty() && parts.deletions().all(|it| it),
            // The commit knows what the parts do.
            Self::Delete(_) | Self::Stage(..) => true,
            Self::Install(_) => false,
        }
    }

    fn stamps(&self) -> u32 {
        match self {
            Self::Rows(_, parts) => parts.len().max(1) as u32,
            Self::Delete(_) | Self::Install(_) => 1,
            Self::Stage(..) => 0,
        }
    }

    /// Takes the last of its stamps.
    fn stamped(self, stamp: Stamp) -> Command {
        match self {
            Self::Rows(id, rows) => Command::Write { id, stamp, rows },
            Self::Delete(delete) => Command::Delete { stamp, delete },
            Self::Install(content) => Command::Install { stamp, content },
            Self::Stage(transaction, parts) => Command::Stage { transaction, parts },
        }
    }
}

impl Command {
    async fn into_entry(self) -> trefoil_log::Payload {
        match postcard::experimental::serialized_size(&self) {
            Ok(..ENCODE_IN_PLACE_BELOW) => self.encode().into(),
            _ => blocking(move || self.encode().into()).await,
        }
    }
}

/// The way in to a replica's leading task.
pub(super) struct Inbox {
    requests: mpsc::Sender<Request>,
    unapplied_bytes: Arc<Semaphore>,
    unapplied_large_bytes: Arc<Semaphore>,
    /// What each committed write took of those and of the room for series, until it is applied.
    shares: Mutex<Vec<(LogIndex, OwnedSemaphorePermit, Option<Claim>)>>,
    is_stuck: AtomicBool,
    /// Whether it waits for a turn that a stuck replica of its node has, while a peer goes on.
    lacks_turn: AtomicBool,
    last_activity: Mutex<Instant>,
    pub holds: Holds,
    pub staged_series: StagedSeries,
}

impl Inbox {
    pub fn new() -> (Self, mpsc::Receiver<Request>) {
        let (requests, waiting) = mpsc::channel(QUEUE);
        let unapplied_bytes = Semaphore::new(UNAPPLIED_BYTES).into();
        let unapplied_large_bytes = Semaphore::new(UNAPPLIED_LARGE_BYTES).into();
        let (shares, last_activity) = (Mutex::default(), Instant::now().into());
        let (is_stuck, lacks_turn) = Default::default();
        let inbox = Self {
            requests,
            unapplied_bytes,
            unapplied_large_bytes,
            shares,
            is_stuck,
            lacks_turn,
            last_activity,
            holds: Holds::default(),
            staged_series: StagedSeries::default(),
        };
        (inbox, waiting)
    }

    /// A full queue will publish anyway.
    pub fn ask_to_publish(&self) {
        let _ = self.requests.try_send(Request::Publish);
    }

    /// Puts off sealing.
    pub fn note_activity(&self) {
        *self.last_activity.lock() = Instant::now();
    }

    /// `None` while a write is on its way into the log or the store.
    pub fn quiet_for(&self) -> Option<Duration> {
        let is_idle = self.unapplied_bytes.available_permits() == UNAPPLIED_BYTES
            && self.unapplied_large_bytes.available_permits() == UNAPPLIED_LARGE_BYTES;
        is_idle.then(|| self.last_activity.lock().elapsed())
    }
}

impl Replica {
    async fn save(
        self: Arc<Self>,
        id: WriteId,
        rows: Parts,
        (premise, arrived): (Premise, Instant),
        context: &ReplicaContext,
    ) -> Result<LogIndex, LeaderError> {
        let share = self.admit(&rows).await?;
        // Only now, when the large writes before it have been applied.
        let claim =
            self.claim_room_for_series(&rows, context).await.map_err(LeaderError::Refused)?;

        let sizes = Vec::from_iter(rows.iter().map(EncodedRows::decoded_bytes));
        let premise = Some(premise.held_for(arrived.elapsed()));
        let (index, stamp) = self.append(Payload::Rows(id, rows), premise).await?;
        self.backlogs.lock().note(stamp, &sizes);
        self.keep_until_applied(index, share, Some(claim));
        Ok(index)
    }

    /// Waits until these rows fit in what the leader may log ahead of its own store, and returns their share of that.
    pub(super) async fn admit(&self, rows: &Parts) -> Result<OwnedSemaphorePermit, LeaderError> {
        // Damaged rows would stop every replica that tried to apply them.
        rows.iter().try_for_each(|part| part.check()).map_err(LeaderError::Refused)?;
        let size = rows.size().max(rows.decoded_bytes() / DECODED_SHARE);
        let allowance = match size < LARGE_WRITE {
            true => &self.inbox.unapplied_bytes,
            false => &self.inbox.unapplied_large_bytes,
        };
        let size = size.min(UNAPPLIED_LARGE_BYTES) as u32;
        let admission = allowance.clone().acquire_many_owned(size);
        let (last_write, advances) =
            (self.store.view().last_write(), self.progress.borrow().advances);
        if let Ok(Ok(share)) = tokio::time::timeout(ADMISSION_TIMEOUT, admission).await {
            return Ok(share);
        }
        // One entry that is still advancing, as a large commit does, is waited for. So is a queue for room.
        let view = self.store.view();
        if view.unfinished_write().is_some() && view.last_write() > last_write
            || self.progress.borrow().advances > advances
        {
            return Err(LeaderError::Refused(stores_are_catching_up()));
        }
        let full = format!("partition {} cannot keep up with its writes", self.id);
        Err(LeaderError::Refused(ErrorKind::Overloaded.error(full)))
    }

    pub(super) fn keep_until_applied(
        &self,
        index: LogIndex,
        share: OwnedSemaphorePermit,
        claim: Option<Claim>,
    ) {
        self.inbox.shares.lock().push((index, share, claim));
        self.readmit();
    }

    /// Stamps a change and logs it. Returns its index and its last stamp once a majority holds it durably.
    pub(super) async fn append(
        &self,
        payload: Payload,
        premise: Option<Premise>,
    ) -> Result<(LogIndex, Stamp), LeaderError> {
        let may_add_tags = match &payload {
            Payload::Rows(_, parts) => !self.store.view().lists_tags_of(parts),
            Payload::Install(_) => true,
            Payload::Delete(_) | Payload::Stage(..) => false,
        };
        let (mut payload, mut premise, mut was_confirmed) = (payload, premise, false);
        loop {
            let keys = match &payload {
                Payload::Rows(_, parts) => Some(Extent::of(parts).into()),
                Payload::Install(_) | Payload::Delete(_) => Some(Box::default()),
                Payload::Stage(..) => None,
            };
            let (arrived, _turn) = (Instant::now(), self.inbox.holds.turn().await);
            let held = premise.map(|it| Box::new(it.held_for(arrived.elapsed())));
            let taking = self.request(|ticket| {
                let premise = held;
                Request::Write(PendingWrite { payload, premise, may_add_tags, keys, ticket, _turn })
            });
            match taking.await? {
                Taken::Logged(index, stamp) => return Ok((index, stamp)),
                Taken::Overtaken(_, None) => return Err(LeaderError::Refused(was_overtaken())),
                Taken::Overtaken(write, waiter) => {
                    // On a busy key it would be overtaken for ever.
                    let waiter = waiter.filter(|_| !std::mem::replace(&mut was_confirmed, true));
                    let (same, earlier) = *write;
                    (payload, premise) = (same, Some(Premise { waiter, ..earlier }));
                }
            }
        }
    }

    /// Gives back the shares of the writes that have been applied, or all if the store has stopped.
    fn readmit(&self) {
        let is_left_behind = self.inbox.lacks_turn.load(Relaxed)
            || (self.inbox.is_stuck.load(Relaxed) && self.has_peer_with_room());
        let (mut shares, now) = (self.inbox.shares.lock(), self.progress.borrow());
        let has_stopped = is_left_behind || now.setback.is_some();
        shares.retain(|&(index, ..)| !has_stopped && now.applied.index < index);
    }

    /// Waits for its turn at large writes. That may take as long as another replica's flush hangs, and meanwhile
    /// its own memtable is not full, so nothing else would keep it from holding up its peers.
    pub(super) async fn await_turn<'a>(
        &self,
        is_awaited: impl Future<Output = ()>,
        context: &'a ReplicaContext,
    ) -> SemaphorePermit<'a> {
        let readmitting = async {
            context.memtables.until_no_turn_is_given_for(STUCK_AFTER).await;
            loop {
                let is_leading = leading_term(&self.group).is_ok();
                if is_leading {
                    self.ask_peers(&context.peers).await;
                }
                self.inbox.lacks_turn.store(is_leading && self.has_peer_ahead(), Relaxed);
                self.readmit();
                tokio::time::sleep(STUCK_AFTER / 5).await;
            }
        };
        let turn = tokio::select! {
            biased;
            turn = context.memtables.turn(is_awaited) => turn,
            never = readmitting => never,
        };
        self.inbox.lacks_turn.store(false, Relaxed);
        turn
    }

    pub(super) async fn keep_readmitting(&self) {
        let mut progress = self.progress.subscribe();
        let mut full_since = None;
        loop {
            full_since = self
                .awaits_flush
                .load(Relaxed)
                .then(|| full_since.unwrap_or_else(tokio::time::Instant::now));
            let is_stuck = full_since.is_some_and(|since| since.elapsed() >= STUCK_AFTER);
            self.inbox.is_stuck.store(is_stuck, Relaxed);
            self.readmit();
            tokio::select! {
                biased;
                changed = progress.changed() => changed.expect("the replica holds the sender"),
                () = tokio::time::sleep(STUCK_AFTER / 5), if full_since.is_some() => {}
            }
        }
    }

    /// A fence that replicas can pass even if this leader is lost now, and no other is elected. It comes after
    /// the commits that the copy of the catalog has now.
    pub(super) async fn committed_fence(&self) -> Result<Fence, LeaderError> {
        let committed = async {
            let fence = self.request(Request::Fence).await?;
            let mut status = self.group.status();
            let now = status.wait_for(|now| now.committed >= fence.index || !now.leading).await;
            let is_committed = now.is_ok_and(|now| now.committed >= fence.index);
            if is_committed { Ok(fence) } else { Err(LeaderError::NotLeader(None)) }
        };
        let stuck = |_| LeaderError::Refused(self.unavailable("cannot commit its log"));
        tokio::time::timeout(COMMIT_PATIENCE, committed).await.map_err(stuck)?
    }

    pub(super) async fn request<T>(
        &self,
        request: impl FnOnce(Ticket<T>) -> Request,
    ) -> Result<T, LeaderError> {
        let (ticket, taken) = oneshot::channel();
        self.inbox
            .requests
            .send(request(ticket))
            .await
            .map_err(|_| LeaderError::NotLeader(None))?;
        let outcome = taken.await.map_err(|_| LeaderError::NotLeader(None))??;
        outcome.await.map_err(|failure| LeaderError::of(failure, &self.group))
    }

    /// Takes the requests on the thread of writes, where the log's driver runs too.
    pub(super) async fn keep_leading(
        self: &Arc<Self>,
        waiting: mpsc::Receiver<Request>,
        catalog: &Arc<CatalogClient>,
        peers: &Arc<Peers>,
    ) {
        let (replica, catalog) = (self.clone(), catalog.clone());
        let leading =
            async move { replica.take_requests(waiting, &catalog, catalog.peers()).await };
        finish(AbortOnDropHandle::new(peers.runtime(TrafficClass::Leading).spawn(leading))).await;
    }

    async fn take_requests(
        &self,
        mut waiting: mpsc::Receiver<Request>,
        catalog: &Arc<CatalogClient>,
        peers: &Arc<Peers>,
    ) {
        let (mut batch, mut publisher) = (Vec::new(), Publisher::new(self, catalog));
        let mut recent = RecentWrites::default();
        while waiting.recv_many(&mut batch, QUEUE).await > 0 {
            let term = leading_term(&self.group);
            let (mut writes, mut discards) = (Vec::new(), Vec::new());
            for request in batch.drain(..) {
                match request {
                    Request::Write(write) => writes.push(write),
                    Request::Fence(ticket) => {
                        let _ = ticket.send(term.clone().map(|term| publisher.fence(term)));
                    }
                    Request::Publish => term.iter().for_each(|&it| _ = publisher.publish_all(it)),
                    Request::Discard(transaction, ticket) => discards.push((transaction, ticket)),
                }
            }
            if !writes.is_empty() {
                let logged = (&mut publisher, &mut recent);
                self.log_writes(term.clone(), writes, logged, catalog, peers).await;
            }
            // Last, since the batch may have parts of their transactions.
            for (transaction, ticket) in discards {
                let _ = ticket.send(term.clone().map(|term| publisher.discard(term, transaction)));
            }
        }
    }

    async fn log_writes(
        &self,
        term: Result<Term, LeaderError>,
        writes: Vec<PendingWrite>,
        (publisher, recent): (&mut Publisher<'_>, &mut RecentWrites),
        catalog: &CatalogClient,
        peers: &Arc<Peers>,
    ) {
        let count: u32 = writes.iter().map(|write| write.payload.stamps()).sum();
        // Its dictionary may have values of writes that a recovery has lost, and a peer's may lack them.
        let was_recovered = term.as_ref().is_ok_and(|term| term.0 >= FORCED_TERMS);
        let may_add_tags = was_recovered || writes.iter().any(|write| write.may_add_tags);
        let wanted =
            ((count > 0).then_some(Stamped { partition: self.id, may_add_tags }), count.max(1));
        let (partition, known) = (self.partition.lock().clone(), catalog.copy.get());
        let mut footprints = Vec::with_capacity(writes.len());
        for write in &writes {
            footprints.push(write.payload.footprint(&partition, &known).await);
        }
        let times = footprints.iter().flat_map(|it| it.times.iter()).collect();
        let stamped =
            async { self.stamp_while_open(term?, wanted, &times, catalog, peers).await }.await;
        if let Ok((term, first)) = stamped {
            publisher.publish_below(term, first);
            recent.begin(term, first, publisher.last_commit);
        }
        let stamped =
            stamped.map(|(term, first)| (term, first, publisher.publish_below(term, first)));
        let mut taken = 0;
        for (write, footprint) in zip(writes, footprints) {
            let PendingWrite { payload, premise, keys, ticket, .. } = write;
            taken += i64::from(payload.stamps());
            let allowed = stamped.clone().and_then(|(term, first, commits)| {
                payload.check(catalog, first)?;
                let now = catalog.copy.get();
                let takes_it = |it: &Arc<_>| !now.is_in_trash(it) || payload.only_deletes();
                if !now.partition(partition.key()).is_some_and(takes_it) {
                    return Err(LeaderError::Refused(
                        now.window_has_left(partition.table, partition.time),
                    ));
                }
                if let Some(premise) = &premise {
                    premise.check(&now, first).map_err(LeaderError::Refused)?;
                    if payload.only_deletes() {
                        let is_whole = now.check_deletion(&premise.table, &[partition.id]);
                        is_whole.map_err(LeaderError::Refused)?;
                    }
                }
                Ok((term, first, commits, now))
            });
            let logged = async {
                let (term, first, commits, now) = allowed?;
                let fits = payload.check_buckets(&now, partition.table, footprint, first).await;
                fits.map_err(LeaderError::Refused)?;
                let stamp = Stamp(first.0 + taken - 1);
                if let Some(keys) = keys {
                    if let Some(premise) = premise
                        && let Some(waiter) = premise.waiter
                        && recent.may_have_overtaken(&keys, waiter.since)
                    {
                        let last = Stamp(first.0 + i64::from(count) - 1);
                        let (write, peers) = (Box::new((payload, *premise)), peers.clone());
                        let asking = async move {
                            Ok(Taken::Overtaken(write, waiter.confirm(last, &peers).await))
                        };
                        return Ok(asking.boxed());
                    }
                    recent.note(stamp, *keys);
                }
                let entry = payload.stamped(stamp).into_entry().await;
                let proposal = self.group.propose_after(term, entry, commits);
                Ok(proposal.map_ok(move |index| Taken::Logged(index, stamp)).boxed())
            };
            let _ = ticket.send(logged.await);
        }
    }

    /// Gets `count` consecutive stamps, at which the partition was open, and so were the buckets of these `times`.
    async fn stamp_while_open(
        &self,
        term: Term,
        (writes, count): (Option<Stamped>, u32),
        times: &TimeSet,
        client: &CatalogClient,
        peers: &Arc<Peers>,
    ) -> Result<(Term, Stamp), LeaderError> {
        let known = self.partition.lock().clone();
        let (table, key) = (known.table, known.key());
        for _ in 0..STAMPINGS {
            self.inbox.note_activity();
            let stamps = client.write_stamps(writes, count).map_err(LeaderError::Refused);
            let stamped = self.with_majority(stamps, term, client);
            // A node that cannot call out waits seconds for stamps, and every request would wait with it.
            let mut status = self.group.status();
            let first = tokio::select! {
                biased;
                stamped = stamped => stamped?,
                () = status.wait_for(|now| !now.leading || now.term != term).map(drop) => {
                    return Err(LeaderError::of(Failure::NotLeader, &self.group));
                }
            };
            let catalog = client.copy.get();
            // Members that an operator has written off may have formed a majority among themselves.
            if !catalog.is_current(peers.me) {
                return Err(LeaderError::NotLeader(None));
            }
            // The writer may have found the table in an old snapshot.
            if catalog.tables.get(&table).is_none_or(|table| table.dropped.is_some()) {
                return Err(LeaderError::Refused(table_was_dropped()));
            }
            let partition = catalog
                .partition(key)
                .ok_or_else(window_has_expired)
                .map_err(LeaderError::Refused)?;
            if partition.was_open_at(first) {
                let Some(closed) = catalog.to_reopen(table, times, first) else {
                    return Ok((term, first));
                };
                if !closed.is_empty() {
                    client.reopen_buckets(table, closed).await.map_err(LeaderError::Refused)?;
                }
            } else if !matches!(partition.phase, Phase::Open { .. }) {
                client.reopen(partition).await.map_err(LeaderError::Refused)?;
            }
        }
        Err(LeaderError::Refused(
            self.unavailable("was sealed again before it could take the write"),
        ))
    }
}
