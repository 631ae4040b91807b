//! A running replica: a store, its member of the partition's Raft group, and the tasks between them.
//!
//! - [lead] stamps writes and appends them, and places fences, while this member leads;
//! - [stage] has it log a transaction's parts, [publish] their commit or their end, and [hold] has writes wait for a commit;
//! - [quorum] has it refuse them if its followers are gone;
//! - [deduplication] keeps rows that it holds already out of the log;
//! - [apply] feeds committed entries to the store, and [apply_lag] says how late it is;
//! - [verdict] tells a write's gateway what came of it;
//! - [branches] answers for transactions that have yet to commit;
//! - [threshold] has a query wait until the store holds all that it must see;
//! - [maintenance] flushes and merges, and lets the log go behind what is flushed, within the node's
//!   budget for [memtables] and under a [compaction_throttle];
//! - [room] has applying wait while the node's memtables together have used that budget up;
//! - [eviction] does some of that sooner, when series or replacements take too much memory;
//! - [backpressure] holds writers back when that falls behind, or the [backlog] of writes to apply grows;
//! - [transfer] copies a checkpoint from a peer's [checkpoint_source], at a [pace], when the log is not enough;
//! - [relayout] sorts the files again, in turn with its peers, when the table gets other layouts;
//! - [damage] has that replace a store that is damaged, which [scrub] looks out for, or else
//!   [salvage] repair it from peers that are damaged too;
//! - [retry] decides what each of these tasks does about a failure, and [unsynced] about a failed fsync;
//! - [seal] seals the partition once it is quiet, and lets its group sleep;
//! - [roster] changes who is in the group, when the rebalancer says so;
//! - [delete] counts the rows of a `DELETE`, and logs it;
//! - [backup] sends its files to a backup, or takes them from one;
//! - [holding] says how far it has got, for a forced recovery;
//! - [set_aside] keeps what it gives up, unless its group is known to have that, and [logged] reads that;
//! - [status] adds up all replicas for the metrics;
//! - [local] starts and removes replicas as the catalog says, unless a [departure] shows lost writes.

mod apply;
mod apply_lag;
pub(crate) mod audit;
mod backlog;
pub(crate) mod backpressure;
pub(crate) mod backup;
pub(crate) mod branches;
pub(crate) mod cardinality;
mod checkpoint_source;
mod compaction_throttle;
pub(crate) mod damage;
pub(crate) mod deduplication;
mod delay;
pub(crate) mod delete;
pub(crate) mod departure;
mod eviction;
pub(crate) mod footprint;
pub(crate) mod hold;
pub(crate) mod holding;
pub(crate) mod last_writes;
pub(crate) mod lead;
pub(crate) mod local;
pub(crate) mod logged;
pub(crate) mod maintenance;
mod memtables;
pub(crate) mod overdue;
mod pace;
pub(crate) mod premise;
mod priority_lock;
pub(crate) mod publish;
pub(crate) mod questions;
mod quorum;
mod read_ahead;
mod relayout;
mod retry;
mod room;
pub(crate) mod roster;
mod salvage;
pub(crate) mod scrub;
pub(crate) mod seal;
pub(crate) mod set_aside;
mod spares;
pub(crate) mod stage;
mod status;
mod threshold;
mod transfer;
mod unsynced;
pub(crate) mod verdict;
pub(crate) mod weigh;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use trefoil_catalog::Partition;
use trefoil_log::Group;
use trefoil_model::{
    Error, ErrorKind, Fence, LogIndex, LogPosition, MemberId, PartitionId, Parts, Problem,
    ReplicaReport, ReplicaState, Result, Severity, Stamp, Task, WriteId,
};
use trefoil_store::View;

/// A replica this many entries behind its own log no longer calls itself ready.
const CATCHING_UP_BEYOND: u64 = 64;

/// An entry of a partition's log.
#[derive(Serialize, Deserialize)]
enum Command {
    /// Its parts have consecutive stamps, of which this is the last.
    Write {
        id: WriteId,
        stamp: Stamp,
        rows: Parts,
    },
    /// Marks the position at which every replica is about to be audited. It is one byte, so a log takes
    /// it even while its disk is full.
    Verify,
    /// Gives a partition that has never been written to the rows of a backup, which have this content.
    Install {
        stamp: Stamp,
        content: trefoil_model::Content,
    },
    Delete {
        stamp: Stamp,
        delete: trefoil_store::Delete,
    },
    /// The same, unless its rows have changed since they were counted. Only logs of format 17 have it.
    DeleteAsCounted {
        stamp: Stamp,
        delete: trefoil_store::Delete,
    },
    /// Keeps parts of a transaction, which no query sees.
    Stage {
        transaction: trefoil_model::TransactionId,
        parts: Vec<trefoil_model::Part>,
    },
    /// Applies the parts that a transaction has committed, and drops all its parts. See [`trefoil_store::Publish`].
    Publish {
        transaction: trefoil_model::TransactionId,
        stamp: Stamp,
        parts: trefoil_model::PartNumbers,
        tables: Vec<trefoil_model::TableId>,
    },
    /// Drops all the parts of a transaction.
    Discard {
        transaction: trefoil_model::TransactionId,
    },
}

impl Command {
    fn encode(&self) -> Bytes {
        // A buffer that grew would hold a large write twice for a moment.
        let size = postcard::experimental::serialized_size(self);
        let encoded = size.and_then(|size| postcard::to_io(self, Vec::with_capacity(size)));
        encoded.expect("commands always serialise").into()
    }
}

pub(crate) struct Replica {
    id: PartitionId,
    /// The partition as the catalog last described it.
    pub(crate) partition: Mutex<Arc<Partition>>,
    pub(crate) store: trefoil_store::Replica,
    group: Group,
    progress: watch::Sender<Progress>,
    inbox: lead::Inbox,
    /// Where among the voters it begins to look for a majority.
    quorum_turn: AtomicUsize,
    own_fences: threshold::OwnFences,
    /// Its applying and flushing.
    activity: crate::runtime::activity::Activity,
    apply_lag: Mutex<apply_lag::ApplyLag>,
    /// Whether it holds all of a sealed partition, and so needs no leader.
    is_resting: AtomicBool,
    /// Raised after each flush, which is what merging and a full memtable wait for.
    flushes: watch::Sender<()>,
    /// The views at recent `Verify` entries, and when each was taken.
    marked: Mutex<VecDeque<(View, Instant)>>,
    /// Held while entries are applied, and by whoever needs a moment without any.
    applying: tokio::sync::Mutex<()>,
    /// The entry of a write that has parts left to apply, so that it is not read again for each.
    unfinished: Mutex<Option<trefoil_log::Entry>>,
    read_ahead: Mutex<read_ahead::ReadAhead>,
    /// Its memtable's part of the node's account.
    charge: Mutex<trefoil_resources::Charge>,
    /// Whether applying is waiting for a flush, be it its own or another replica's.
    awaits_flush: AtomicBool,
    /// The last entry that a query needs, and that no flush has made room for in time.
    overdue: watch::Sender<LogIndex>,
    /// Whether the last flush found the disk full.
    lacks_room: AtomicBool,
    peer_backpressure: Mutex<backpressure::PeerBackpressure>,
    backlogs: Mutex<backpressure::Backlogs>,
    /// The progress of the copy that is under way, or else of sorting the last one.
    meter: Mutex<pace::Meter>,
    /// The [rank](trefoil_catalog::Incoming::rank) with which its last copy was made.
    copy_rank: std::sync::atomic::AtomicU8,
    finding: Mutex<Option<damage::Finding>>,
    saving_finding: Mutex<()>,
    /// Wakes the applying task when the store has been quarantined.
    quarantined: Notify,
    /// Says that an fsync has failed.
    poisoned: Notify,
    /// Asks for an audit.
    suspicion: Notify,
    /// Whether it differs from a peer, and no majority has said yet which is right.
    is_disputed: AtomicBool,
}

#[derive(Clone, Default)]
struct Progress {
    applied: LogPosition,
    /// The stamp of the last write that this process has applied.
    last_write: Stamp,
    /// Rises with each pause within a large commit, and while it waits for room behind flushes that end.
    advances: u64,
    /// Why the store is not following the log, if it is not: `Copying`, `Repairing` or `Failed`.
    setback: Option<ReplicaState>,
}

impl Replica {
    /// The replica once it has passed `fence`, or as it is now.
    pub async fn view(&self, fence: Option<Fence>, patience: Duration) -> Result<View> {
        let passed = |applied| fence.is_none_or(|fence| fence.is_passed_by(applied));
        let is_there = |now: &Progress| now.setback.is_none() && passed(now.applied);
        if is_there(&self.progress.borrow()) {
            return Ok(self.store.view());
        }
        // A query should turn to another replica at once, and not wait for somebody to make room.
        let no_room = || self.unavailable("is behind, and has no room for more");
        if self.is_out_of_room() && !passed(self.store.applied()) {
            return Err(no_room());
        }
        let mut status = self.group.status();
        let stuck = async { status.wait_for(|now| now.is_full && !passed(now.last)).await.is_ok() };
        tokio::select! {
            biased;
            outcome = self.wait_until(passed, patience) => outcome.map(|()| self.store.view()),
            true = stuck => Err(no_room()),
        }
    }

    /// Why its rows may not be the partition's, although its files are sound.
    pub fn conflict(&self) -> Option<Problem> {
        let status = self.group.status();
        let status = status.borrow();
        if status.is_forked {
            return Some(Severity::Unavailable.problem("forked", status.doubt.clone()?));
        }
        self.is_disputed.load(Relaxed).then(|| {
            let message = "its replicas differ, and no two agree; start the node of the third, or stop the \
                           node of the wrong one and remove that replica's folder";
            Severity::Unavailable.problem("replicas_differ", message)
        })
    }

    /// Whether the catalog has accepted this member's copy. One that is being built serves no query.
    pub fn counts_for(&self, me: MemberId) -> bool {
        self.partition.lock().incoming.is_none_or(|incoming| incoming.placement.member != me)
    }

    /// The replica as it was at the `Verify` entry at `index`.
    pub async fn marked_view(&self, index: LogIndex, patience: Duration) -> Result<View> {
        self.wait_until(|applied| applied.index >= index, patience).await?;
        let mut marked = self.marked.lock();
        let found = marked.iter().position(|(view, _)| view.position().index == index);
        let view = found.and_then(|at| marked.remove(at)).map(|(view, _)| view);
        view.ok_or_else(|| self.unavailable("has already moved past the position to compare"))
    }

    pub fn report(&self) -> ReplicaReport {
        let (status, stats) = (self.group.status().borrow().clone(), self.store.stats());
        let tolerated = if self.is_out_of_room() { 0 } else { CATCHING_UP_BEYOND };
        let behind = status.committed.0.saturating_sub(stats.applied.0) > tolerated
            || status.needs_checkpoint.is_some();
        let is_adrift = status.leader.is_none() && !self.is_resting.load(Relaxed);
        let doubt = status.doubt.map(ReplicaState::InDoubt);
        let state = match self.progress.borrow().setback.clone().or(doubt) {
            Some(setback) => setback,
            None if behind || is_adrift => ReplicaState::CatchingUp,
            None if stats.foreign_segments > 0 => ReplicaState::Sorting,
            None => ReplicaState::Ready,
        };
        let mut meter = *self.meter.lock();
        if meter.task == Task::Sorting {
            meter.left_bytes = stats.foreign_bytes;
        }
        let is_at_work = meter.task != Task::Sorting || stats.foreign_bytes > 0;
        ReplicaReport {
            partition: self.id,
            state,
            leader: status.leading,
            first_index: status.first_index,
            committed: status.committed,
            stats,
            progress: is_at_work.then(|| meter.read(tokio::time::Instant::now())),
        }
    }

    async fn wait_until(
        &self,
        reached: impl Fn(LogPosition) -> bool,
        patience: Duration,
    ) -> Result<()> {
        self.wait_for_progress(|now| reached(now.applied), patience).await
    }

    async fn wait_for_progress(
        &self,
        reached: impl Fn(&Progress) -> bool,
        patience: Duration,
    ) -> Result<()> {
        let mut progress = self.progress.subscribe();
        let setback = loop {
            let before = progress.borrow().advances;
            let settled = progress.wait_for(|now| now.setback.is_some() || reached(now));
            if let Ok(Ok(now)) = tokio::time::timeout(patience, settled).await {
                break now.setback.clone();
            }
            // Every replica takes as long over a large commit, so it is waited for while it advances.
            if progress.borrow().advances == before {
                return Err(self.unavailable("is too far behind its log"));
            }
        };
        match &setback {
            None => Ok(()),
            Some(ReplicaState::Failed(why)) => Err(self.unavailable(&format!("has failed: {why}"))),
            Some(ReplicaState::Repairing(why)) => {
                Err(self.unavailable(&format!("is being repaired: {why}")))
            }
            Some(_) => Err(self.unavailable("is copying a checkpoint")),
        }
    }

    /// Sends away whoever waits for the replica, and waits until nothing can write its files.
    async fn wind_up(self: Arc<Self>) {
        let moved = ReplicaState::Failed("it has been moved away".into());
        self.progress.send_modify(|now| now.setback = Some(moved));
        self.recharge();
        // A flush or a merge that has begun runs to its end, and holds the replica until then.
        while Arc::strong_count(&self) > 1 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }

    fn unavailable(&self, why: &str) -> Error {
        ErrorKind::Unavailable.error(format!("the replica of partition {} {why}", self.id))
    }

    /// Takes the store out of service. The member keeps voting, since its log is unharmed.
    fn fail(&self, error: &Error) {
        tracing::error!("the replica of partition {} has failed: {error}", self.id);
        self.progress
            .send_modify(|now| now.setback = Some(ReplicaState::Failed(error.to_string())));
        self.recharge();
    }
}
