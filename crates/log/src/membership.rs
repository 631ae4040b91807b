//! Who is in a group, and how that changes.
//!
//! A change is a log entry that holds the whole new membership, and differs from the one before by
//! one member. It takes effect once it is committed. Since an entry is complete in itself, a member
//! that skipped part of the log for a checkpoint needs only the latest, which it asks of its leader.

use raft::Raft;
use raft::eraftpb::{ConfChangeSingle, ConfChangeType, ConfChangeV2, ConfState, Entry, EntryType};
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
    pub voters: Vec<MemberId>,
    pub learners: Vec<MemberId>,
}

impl Membership {
    pub fn founded_by(founders: &[MemberId]) -> Self {
        Self { since: 0, voters: founders.to_vec(), learners: Vec::new() }
    }

    /// The next step, at `index`, towards `member` being a voter, if one can be taken now.
    pub fn towards_voter(&self, member: MemberId, caught_up: bool, index: u64) -> Option<Self> {
        let mut next = Self { since: index, ..self.clone() };
        if self.voters.contains(&member) {
            return None;
        } else if !self.learners.contains(&member) {
            next.learners.push(member);
        } else if caught_up {
            next.learners.retain(|learner| *learner != member);
            next.voters.push(member);
        } else {
            return None;
        }
        Some(next)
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
        if self.since <= old.since {
            return Ok(());
        }
        let voters = self.voters.iter().filter(|member| !old.voters.contains(member));
        let learners = self.learners.iter().filter(|member| !old.learners.contains(member));
        let steps: Vec<_> = (voters.map(|member| (ConfChangeType::AddNode, *member)))
            .chain(learners.map(|member| (ConfChangeType::AddLearnerNode, *member)))
            .collect();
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_newcomer_learns_first_and_votes_only_once_it_has_caught_up() {
        let [founder, newcomer] = [1, 2].map(|n| MemberId { node: NodeId(n), incarnation: 7 });
        let learning = Membership::founded_by(&[founder]).towards_voter(newcomer, true, 5).unwrap();
        assert_eq!((&learning.voters, &learning.learners), (&vec![founder], &vec![newcomer]));
        assert_eq!(learning.towards_voter(newcomer, false, 6), None);

        let voting = learning.towards_voter(newcomer, true, 6).unwrap();
        assert_eq!((&voting.voters, &voting.learners), (&vec![founder, newcomer], &vec![]));
        assert_eq!(voting.towards_voter(newcomer, true, 7), None);
        assert_eq!(Membership::from_entry(&voting.to_entry()), Some(voting));
    }
}
