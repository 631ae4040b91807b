//! Many Raft groups on one node, behind one driver and one write-ahead log.
#![allow(unused_variables, clippy::todo)]

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use tokio::sync::watch;
use trefoil_model::{Fence, LogIndex, LogPosition, MemberId, NodeId, PartitionId, Result, Term};

/// Timing and limits.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// How long a follower goes without its leader before it may stand for election.
    pub election_timeout: Duration,
}

/// Carries packets between nodes. It may lose, repeat, delay or reorder them, and never blocks.
pub trait Transport: Send + Sync + 'static {
    /// Sends a packet, which holds the messages of any number of groups.
    fn send(&self, to: NodeId, packet: Bytes);
}

/// A node's Raft groups. Dropping it stops the driver.
pub struct Log {}

impl Log {
    /// Opens or creates the write-ahead log in `dir`. No group runs until it is started.
    pub fn open(
        dir: &Path,
        me: MemberId,
        options: Options,
        transport: Arc<dyn Transport>,
    ) -> Result<Self> {
        todo!()
    }

    /// Takes a packet from a peer. Messages for groups that are not running here are dropped.
    pub fn receive(&self, packet: Bytes) {
        todo!()
    }

    /// Starts a group from what the disk holds of it, or afresh.
    pub async fn start(&self, spec: GroupSpec) -> Result<Group> {
        todo!()
    }

    /// Stops a group, if it runs, and deletes its log for good.
    pub async fn remove(&self, id: PartitionId) -> Result<()> {
        todo!()
    }
}

/// What it takes to start a group.
#[derive(Clone, Debug)]
pub struct GroupSpec {
    /// The group.
    pub id: PartitionId,
    /// The voters that the group was founded with: the same list on every member, also on one that
    /// is added later and is not in it. The log keeps track of changes since.
    pub founders: Vec<MemberId>,
    /// Stands for election at once in a new group, and is handed the lead whenever it is fit.
    pub preferred_leader: Option<NodeId>,
    /// The last entry that the state machine holds durably.
    pub applied: LogPosition,
}

/// What a member knows of its group.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// The current term.
    pub term: Term,
    /// Whom it takes for the leader.
    pub leader: Option<NodeId>,
    /// Whether it leads, and has committed an entry of its own term.
    pub leading: bool,
    /// The first entry that the log still holds.
    pub first_index: LogIndex,
    /// The last entry that is committed and can be read here.
    pub committed: LogIndex,
    /// The voters.
    pub voters: Vec<MemberId>,
    /// Members that receive the log but do not vote yet.
    pub learners: Vec<MemberId>,
    /// Set while the leader no longer has the entries that this member lacks: the state machine
    /// must get a checkpoint at or above this index from a peer, then call [`Group::restore`].
    pub needs_checkpoint: Option<LogIndex>,
}

/// A committed entry.
#[derive(Clone, Debug)]
pub struct Entry {
    /// Where it is in the log.
    pub position: LogPosition,
    /// What was proposed. Empty for the log's own entries.
    pub data: Bytes,
}

/// Why a proposal or a fence failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// This member does not lead in that term. Nothing was appended, or ever will be.
    #[error("not the leader")]
    NotLeader,
    /// Too much is waiting for a majority already. Nothing was appended.
    #[error("the log is overloaded")]
    Overloaded,
    /// The entry was appended, and the lead was lost. It may or may not commit.
    #[error("the lead was lost before the entry committed")]
    Unknown,
}

/// A handle on one running group. Requests reach the driver in the order of the calls, whether or
/// not their futures are polled, and every future resolves once the lead is lost.
#[derive(Clone)]
pub struct Group {}

impl Group {
    /// Follows the group's status.
    pub fn status(&self) -> watch::Receiver<Status> {
        todo!()
    }

    /// Appends an entry if this member leads in `term`. Resolves once a majority has fsynced it.
    pub fn propose(
        &self,
        term: Term,
        data: Bytes,
    ) -> BoxFuture<'static, Result<LogIndex, Failure>> {
        todo!()
    }

    /// Notes the last index, after every earlier proposal, if this member leads in `term`. Resolves
    /// once a majority has confirmed, after this call, that it still does. Costs no fsync.
    pub fn fence(&self, term: Term) -> BoxFuture<'static, Result<Fence, Failure>> {
        todo!()
    }

    /// Committed entries from `from` on: as many as fit `max_bytes`, but at least one if there is
    /// one. May read the disk, on the caller's thread.
    pub fn read(&self, from: LogIndex, max_bytes: usize) -> Result<Vec<Entry>> {
        todo!()
    }

    /// Says that the state machine holds everything up to `index` durably, so that the log may drop
    /// it. A bounded tail is kept for followers that are a little behind.
    pub fn release(&self, index: LogIndex) {
        todo!()
    }

    /// Says that the state machine has durably installed a checkpoint. Once this resolves, the log
    /// carries on after `position`.
    pub async fn restore(&self, position: LogPosition) -> Result<()> {
        todo!()
    }

    /// Asks the leader in `term` to make `member` a voter: first a learner, and a voter once it has
    /// caught up. Does nothing elsewhere. Repeat it until the status shows the result.
    pub fn add_voter(&self, term: Term, member: MemberId) {
        todo!()
    }
}
