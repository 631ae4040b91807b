//! The handle on one group, for its leader's callers and for its state machine.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use tokio::sync::{oneshot, watch};
use trefoil_model::{
    ErrorKind, Fence, LogIndex, LogPosition, MemberId, NodeId, PartitionId, Result, Term,
};

use crate::budget::{Budget, Permit, Reply};
use crate::cache::Cache;
use crate::disk::Disk;
use crate::driver::{Input, Running};
use crate::lead::Request;
use crate::lineage::{Recollection, SharedLineage};
use crate::prerequisites::{Dependency, Prerequisites};
use crate::threads::{Inbox, closed};
use crate::{Log, Payload, Roster, Status};

/// Keeps a batch well below the 2 GiB that raft-engine can write at once.
const LARGEST_ENTRY: usize = 256 << 20;

/// What it takes to start a group.
#[derive(Clone, Debug)]
pub struct GroupSpec {
    /// The group.
    pub id: PartitionId,
    /// The voters that the group was founded with: the same list on every member, also on one that
    /// is added later and is not in it. The log keeps track of changes since.
    pub founders: Vec<MemberId>,
    /// Whether this member was added after the founding, perhaps under the name of one that was
    /// removed. It then neither votes, stands nor trusts `founders` until it has caught up from a
    /// leader. Matters only if the log holds nothing of the group.
    pub newcomer: bool,
    /// Stands for election at once in a new group, and is handed the lead whenever it is fit.
    pub preferred_leader: Option<NodeId>,
    /// The last entry that the state machine holds durably.
    pub applied: LogPosition,
}

/// A committed entry.
#[derive(Clone, Debug)]
pub struct Entry {
    /// Where it is in the log.
    pub position: LogPosition,
    /// What was proposed. Empty for the log's own entries.
    pub data: Bytes,
}

impl Entry {
    pub(crate) fn of(entry: raft::eraftpb::Entry) -> Self {
        let position = LogPosition { index: LogIndex(entry.index), term: Term(entry.term) };
        Self { position, data: entry.data }
    }
}

/// Why a proposal or a fence failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// This member does not lead in that term. Nothing was appended, or ever will be.
    #[error("not the leader")]
    NotLeader,
    /// Too much is waiting for a majority already, or for the state machines, or the entry is over
    /// 256 MiB. Nothing was appended.
    #[error("the log is overloaded")]
    Overloaded,
    /// The leader's disk is full, or too many of its followers' are. Nothing was appended.
    #[error("a disk that holds the log is full")]
    DiskFull,
    /// The entry was appended, and the lead was lost. It may or may not commit.
    #[error("the lead was lost before the entry committed")]
    Unknown,
}

/// A handle on one running group. Requests reach the driver in the order of the calls, whether or
/// not their futures are polled, and every future resolves once the lead is lost.
#[derive(Clone)]
pub struct Group {
    id: PartitionId,
    status: watch::Receiver<Status>,
    cache: Arc<Cache>,
    me: MemberId,
    lineage: SharedLineage,
    /// Weak, so that the directory is free again as soon as the log is dropped.
    wal: Weak<dyn Disk + Send + Sync>,
    inbox: Inbox,
    proposals: Budget,
    requests: Budget,
}

impl Group {
    pub(crate) fn new(
        log: &Log,
        id: PartitionId,
        Running { status, cache, me, lineage }: Running,
    ) -> Self {
        Self {
            id,
            status,
            cache,
            me,
            lineage,
            wal: Arc::downgrade(&log.wal),
            inbox: log.threads.inbox.clone(),
            proposals: log.proposals.clone(),
            requests: log.requests.clone(),
        }
    }

    /// Stops the group on every member, since `node` has applied entries that this one's log lacks.
    pub fn note_fork(&self, node: NodeId) {
        self.inbox.send(Input::Forked(self.id, node), None);
    }

    /// What this node remembers `of` another.
    pub fn recall(&self, of: MemberId) -> Recollection {
        Recollection { by: self.me, of, marks: self.lineage.read().marks_for(of) }
    }

    /// Whether that shows this node to have gone back in time. The peer's next packet will then stop the log.
    pub fn is_given_away_by(&self, &Recollection { by, of, marks }: &Recollection) -> bool {
        of == self.me && self.lineage.read().check_all(by, marks).is_err()
    }

    /// Follows the group's status. The channel closes after the group has stopped. Do not hold on to
    /// a borrow of it, which would make the driver wait.
    pub fn status(&self) -> watch::Receiver<Status> {
        self.status.clone()
    }

    /// Appends an entry if this member leads in `term`. Resolves once a majority has fsynced it.
    pub fn propose(
        &self,
        term: Term,
        data: Bytes,
    ) -> BoxFuture<'static, Result<LogIndex, Failure>> {
        self.propose_with(term, data.into(), Dependency::None)
    }

    /// The same, but it is refused if one of the `earlier` proposals was.
    pub fn propose_after(
        &self,
        term: Term,
        data: impl Into<Payload>,
        earlier: &Prerequisites,
    ) -> BoxFuture<'static, Result<LogIndex, Failure>> {
        self.propose_with(term, data.into(), Dependency::After(earlier.clone()))
    }

    /// As [`Self::propose_after`], and it becomes one of the `earlier` proposals itself.
    pub fn propose_prerequisite(
        &self,
        term: Term,
        data: Bytes,
        earlier: &Prerequisites,
    ) -> BoxFuture<'static, Result<LogIndex, Failure>> {
        self.propose_with(term, data.into(), Dependency::Among(earlier.clone()))
    }

    fn propose_with(
        &self,
        term: Term,
        payload: Payload,
        dependency: Dependency,
    ) -> BoxFuture<'static, Result<LogIndex, Failure>> {
        let bytes = payload.data.len();
        let permit = self.proposals.take(bytes).filter(|_| bytes <= LARGEST_ENTRY);
        let propose = |reply| Request::Propose(payload, reply);
        self.request(term, (permit, dependency), propose, Failure::Unknown)
    }

    /// Notes the last index, after every earlier proposal, if this member leads in `term`. Resolves
    /// once a majority has confirmed, after this call, that it still does. Costs no fsync.
    pub fn fence(&self, term: Term) -> BoxFuture<'static, Result<Fence, Failure>> {
        self.fence_after(term, &Prerequisites::default())
    }

    /// The same, but it is refused if one of the `earlier` proposals was.
    pub fn fence_after(
        &self,
        term: Term,
        earlier: &Prerequisites,
    ) -> BoxFuture<'static, Result<Fence, Failure>> {
        let (permit, dependency) = (self.requests.take(0), Dependency::After(earlier.clone()));
        self.request(term, (permit, dependency), Request::Fence, Failure::NotLeader)
    }

    fn request<T: Send + 'static>(
        &self,
        term: Term,
        (permit, dependency): (Option<Permit>, Dependency),
        request: impl FnOnce(Reply<T>) -> Request,
        if_unanswered: Failure,
    ) -> BoxFuture<'static, Result<T, Failure>> {
        let Some(permit) = permit else {
            dependency.note_failure(&Failure::Overloaded);
            return ready(Err(Failure::Overloaded)).boxed();
        };
        let (mut reply, outcome) = Reply::new(permit);
        reply.dependency = dependency;
        if !self.send(Input::Request(self.id, term, request(reply)), None) {
            return ready(Err(Failure::NotLeader)).boxed();
        }
        outcome.map(|outcome| outcome.unwrap_or(Err(if_unanswered))).boxed()
    }

    /// A handle on a group that has stopped must not reach one started later under the same id.
    fn send(&self, input: Input, permit: Option<Permit>) -> bool {
        self.status.has_changed().is_ok() && self.inbox.send(input, permit)
    }

    /// Committed entries from `from` on: as many as fit `max_bytes`, but at least one if there is
    /// one. May read the disk, on the caller's thread. Fails if `from` has been dropped.
    pub fn read(&self, from: LogIndex, max_bytes: usize) -> Result<Vec<Entry>> {
        let wal = self.wal.upgrade().ok_or_else(closed)?;
        let entries = self.cache.read(&*wal, self.id, from.0, max_bytes);
        if let Some(why) = &self.status.borrow().stopped {
            return Err(why.clone());
        }
        if let Some(damage) = entries.as_ref().err().filter(|it| it.kind == ErrorKind::Corrupt) {
            self.inbox.fail(damage.clone());
        }
        Ok(entries?.into_iter().map(Entry::of).collect())
    }

    /// Says that the state machine holds everything up to `index` durably, so that the log may drop
    /// it. A bounded tail is kept for followers that are a little behind.
    pub fn release(&self, index: LogIndex) {
        self.hint(Input::Release(self.id, index));
    }

    /// Resolves once the disk says how much has committed, or at once if the disk is full.
    pub async fn save_commit(&self) -> Result<()> {
        self.ask(|reply| Input::SaveCommit(self.id, reply)).await
    }

    /// Says that the state machine has durably installed a checkpoint. Once this resolves, the log
    /// carries on after `position`, or else the status asks for a later checkpoint.
    pub async fn restore(&self, position: LogPosition) -> Result<()> {
        self.ask(|reply| Input::Restore(self.id, position, reply)).await
    }

    /// Has the leader in `term` move the group towards `roster`, one safe change at a time. Does
    /// nothing elsewhere, and is forgotten when the term ends, so repeat it until the status shows
    /// the result. A member may delete its log once it is neither a voter nor a learner there.
    pub fn steer(&self, term: Term, roster: Roster) {
        self.hint(Input::Steer(self.id, term, roster));
    }

    /// Changes the preferred leader.
    pub fn prefer(&self, leader: Option<NodeId>) {
        self.send(Input::Prefer(self.id, leader), None);
    }

    /// Says whether the group expects no more entries, and the state machine has applied them all.
    /// A resting group stops ticking and sending whenever it is idle and its members are level.
    pub fn rest(&self, is_resting: bool) {
        self.send(Input::Rest(self.id, is_resting), None);
    }

    /// Says what a member that is [held](Status::hold) waits for, or with `None` lets it go.
    pub fn hold(&self, why: Option<String>) {
        self.send(Input::Hold(self.id, why), None);
    }

    /// Has a sleeping group check on its leader, and elect another if that one is gone.
    pub fn wake(&self) {
        self.hint(Input::Wake(self.id));
    }

    /// Makes this member the only voter, durably, with its whole log and a term far above the old.
    /// Whatever only other members held is lost, so this is for an operator who knows that a
    /// majority is gone for good, and for the survivor with the most advanced [`Status::last`].
    pub async fn force_alone(&self, revision: u64) -> Result<()> {
        self.ask(|reply| Input::ForceAlone(self.id, revision, reply)).await
    }

    async fn ask(&self, input: impl FnOnce(oneshot::Sender<Result<()>>) -> Input) -> Result<()> {
        let (reply, outcome) = oneshot::channel();
        self.send(input(reply), None);
        outcome.await.map_err(|_| self.status.borrow().stopped.clone().unwrap_or_else(closed))?
    }

    /// Sends what will be said again, and so can be dropped when the inbox is full.
    fn hint(&self, input: Input) {
        if let Some(permit) = self.requests.take(0) {
            self.send(input, Some(permit));
        }
    }
}
