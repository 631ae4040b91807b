//! Who is in a group, and how that changes.
//!
//! A change is a log entry that holds the whole new membership, and differs from the one before by
//! one member. It takes effect once it is committed. Since an entry is complete in itself, a member
//! that skipped part of the log for a checkpoint needs only the latest, which it asks of a peer.

use raft::eraftpb::{ConfChangeSingle, ConfChangeType, ConfChangeV2, ConfState, Entry, EntryType};
use raft::{INVALID_ID, Raft, StateRole};
use serde::{Deserialize, Serialize};
use trefoil_model::{MemberId, NodeId};

use crate::storage::Storage;

/// The number by which raft-rs knows a member.
pub(crate) fn raft_id(member: MemberId) -> u64 {
    u64::from(member.node.0) << 32 | u64::from(member.incarnation)
}

pub(crate) fn member_id(raft_id: u64) -> MemberId {
    MemberId { node: NodeId((raft_id >> 32) as u32), incarnation: raft_id as u32 }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Membership {
    /// The index of the entry that made it so: 0 for the founders.
    pub since: u64,
    /// The term of that entry.
    pub term: u64,
    /// Of the roster that it was a step towards.
    pub revision: u64,
    pub voters: Vec<MemberId>,
    pub learners: Vec<MemberId>,
}

impl Membership {
    pub fn founded_by(founders: &[MemberId]) -> Self {
        Self { voters: founders.to_vec(), ..Self::default() }
    }

    /// Later memberships are greater. Forcing may lose entries, whose indexes are then used again.
    pub fn order(&self) -> (u64, u64) {
        (self.term, self.since)
    }

    pub fn members(&self) -> impl Iterator<Item = &MemberId> {
        self.voters.iter().chain(&self.learners)
    }

    /// The entry that announces this membership. Its data is empty, as the state machine expects.
    pub fn to_entry(&self) -> Entry {
        let context = postcard::to_stdvec(self).expect("numbers serialise").into();
        Entry { entry_type: EntryType::EntryConfChange, context, ..Entry::default() }
    }

    pub fn from_entry(entry: &Entry) -> Option<Self> {
        let is_change = entry.entry_type == EntryType::EntryConfChange;
        is_change.then(|| postcard::from_bytes(&entry.context).ok()).flatten()
    }

    pub fn conf_state(&self) -> ConfState {
        let ids = |members: &[MemberId]| members.iter().copied().map(raft_id).collect();
        let (voters, learners) = (ids(&self.voters), ids(&self.learners));
        ConfState { voters, learners, ..ConfState::default() }
    }

    /// Puts this membership into effect, unless a later one is already.
    pub fn adopt(self, raft: &mut Raft<Storage>) -> raft::Result<()> {
        let old = &raft.store().record().membership;
        if self.order() <= old.order() {
            return Ok(());
        }
        // raft-rs takes one member at a time, and must never be left without a voter.
        let voters = self.voters.iter().filter(|member| !old.voters.contains(member));
        let learners = self.learners.iter().filter(|member| !old.learners.contains(member));
        let removed = old.members().filter(|member| !self.members().any(|it| it == *member));
        let steps: Vec<_> = (voters.map(|member| (ConfChangeType::AddNode, *member)))
            .chain(learners.map(|member| (ConfChangeType::AddLearnerNode, *member)))
            .chain(removed.map(|member| (ConfChangeType::RemoveNode, *member)))
            .collect();
        // A leader may inherit the entry that demotes it, and a candidate's votes were cast by others.
        let is_demoted = !self.voters.contains(&member_id(raft.id));
        if raft.state != StateRole::Follower && (is_demoted || raft.state != StateRole::Leader) {
            raft.become_follower(raft.term, INVALID_ID);
        }
        for (change_type, member) in steps {
            let node_id = raft_id(member);
            let step = ConfChangeSingle { change_type, node_id, ..ConfChangeSingle::default() };
            let change = ConfChangeV2 { changes: vec![step].into(), ..ConfChangeV2::default() };
            raft.apply_conf_change(&change)?;
        }
        raft.mut_store().amend().membership = self;
        Ok(())
    }
}
