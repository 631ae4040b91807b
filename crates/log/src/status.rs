//! What a member tells the world about its group.

use trefoil_model::{Error, LogIndex, LogPosition, MemberId, NodeId, Term};

/// What a sole voter that is held knows of its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hold {
    /// Its mark or its receipt agrees with it.
    Restarted,
    /// Nothing shows that it is current.
    InDoubt,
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
    /// The end of this member's log, committed or not. A change of this alone wakes no watcher.
    pub last: LogPosition,
    /// The voters.
    pub voters: Vec<MemberId>,
    /// The voter whose place another is just taking. The two share one vote, so a majority of all the voters
    /// is always enough for a decision, and is not always needed.
    pub outgoing: Option<MemberId>,
    /// The voters after a change that is in its log, and has yet to take effect. A change of this
    /// alone wakes no watcher.
    pub next_voters: Option<Vec<MemberId>>,
    /// If it leads: the members whose logs are far behind. A change of this alone wakes no watcher.
    pub lagging: Vec<MemberId>,
    /// Members that receive the log but do not vote yet.
    pub learners: Vec<MemberId>,
    /// Set while the entries that the state machine needs next are gone, from the leader's log or
    /// from this one: it must get a checkpoint at or above this index from a peer, then call
    /// [`Group::restore`](crate::Group::restore).
    pub needs_checkpoint: Option<LogIndex>,
    /// Whether it needs a checkpoint, and no peer could show that the group has all that this member has
    /// committed. The state machine must then apply all that, and keep a copy of itself.
    pub is_unproven: bool,
    /// What the member waits for, while it cannot be sure that its disk has forgotten nothing.
    pub doubt: Option<String>,
    /// Whether it has its mark, and waits only because its group lacks a majority.
    pub lacks_only_a_majority: bool,
    /// Set while it is its group's only voter, and waits for [`Group::hold`](crate::Group::hold) to let it go.
    pub hold: Option<Hold>,
    /// An emptied voter without which this member's doubt was settled. Had another voter's disk gone back in time too,
    /// entries could be lost without a trace.
    pub passed_over: Option<NodeId>,
    /// Whether members have committed different entries. Nothing of the group may then be served, and
    /// `doubt` says what ends that.
    pub is_forked: bool,
    /// Whether its disk is full or it is clogged, so that its log may not grow beyond `last` for a
    /// long time.
    pub is_full: bool,
    /// Whether it is half way to being clogged, so that the state machine should save what it has.
    pub wants_release: bool,
    /// Whether the write-ahead log will soon have to copy its entries, unless the state machine saves them.
    pub is_overdue: bool,
    /// Whether it has stopped ticking. A change of this alone wakes no watcher.
    pub asleep: bool,
    /// Why the member has stopped for good, if it has. It then neither votes nor acknowledges.
    pub stopped: Option<Error>,
}
