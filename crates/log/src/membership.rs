//! Who is in a group, and how that changes.
//!
//! A change is a log entry that holds the whole new membership, and differs from the one before by
//! one member. It takes effect once it is committed. Since an entry is complete in itself, a member
//! that skipped part of the log for a checkpoint needs only the latest, which it asks of a peer.
//!
//! One voter replaces another by Raft's joint consensus. During that [`Swap`] both vote, and a decision takes
//! a majority of the voters before it and one of those after it. Those that stay are enough for both. If four
//! voters simply needed three, the group would stop with a zone that held the old one and the new one.

use raft::eraftpb::{
    ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, ConfState, Entry,
    EntryType,
};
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

/// Two voters, of which one is taking the other's place.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Swap {
    pub old: MemberId,
    pub new: MemberId,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub(crate) struct Membership {
    /// The index of the entry that made it so: 0 for the founders.
    pub since: u64,
    /// The term of that entry.
    pub term: u64,
    /// Of the roster that it was a step towards.
    pub revision: u64,
    pub voters: Vec<MemberId>,
    pub learners: Vec<MemberId>,
    /// Both of these are among the voters.
    pub swap: Option<Swap>,
}

/// Records and entries have no version, so a swap takes no field of its own. Its new voter is the last
/// one, and its old voter is listed as a learner too, which it is about to be.
#[derive(Serialize, Deserialize)]
struct Stored {
    since: u64,
    term: u64,
    revision: u64,
    voters: Vec<MemberId>,
    learners: Vec<MemberId>,
}

impl From<Membership> for Stored {
    fn from(Membership { since, term, revision, voters, mut learners, swap }: Membership) -> Self {
        assert!(swap.is_none_or(|swap| voters.last() == Some(&swap.new)));
        learners.extend(swap.map(|swap| swap.old));
        Self { since, term, revision, voters, learners }
    }
}

impl From<Stored> for Membership {
    fn from(Stored { since, term, revision, voters, mut learners }: Stored) -> Self {
        let old = learners.pop_if(|last| voters.contains(last));
        let swap = old.zip(voters.last()).map(|(old, &new)| Swap { old, new });
        Self { since, term, revision, voters, learners, swap }
    }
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

    /// The sets of voters of each of which a decision needs a majority: one, or two during a swap.
    pub fn electorates(&self) -> impl Iterator<Item = impl Iterator<Item = MemberId> + Clone> {
        let left_out = [self.swap.map(|swap| swap.old)].into_iter();
        (left_out.chain(self.swap.map(|swap| Some(swap.new))))
            .map(|left_out| self.voters.iter().copied().filter(move |it| Some(*it) != left_out))
    }

    /// The highest `value` that enough voters for a decision have reached.
    pub fn reached_by_majority<T: Ord + Copy>(&self, value: impl Fn(MemberId) -> T) -> Option<T> {
        let reached = self.electorates().map(|voters| {
            let (values, half) = (voters.clone().map(&value), voters.count() / 2);
            values
                .clone()
                .filter(|least| values.clone().filter(|it| it >= least).count() > half)
                .max()
        });
        reached.min().flatten()
    }

    /// Whether the voters that `agree` are enough for a decision.
    pub fn has_majority(&self, agree: impl Fn(MemberId) -> bool) -> bool {
        self.reached_by_majority(agree) == Some(true)
    }

    /// This membership with no swap, and with `voter` as a learner.
    pub fn demoting(&self, voter: MemberId) -> Self {
        let mut next = Self { swap: None, ..self.clone() };
        next.voters.retain(|it| *it != voter);
        next.learners.push(voter);
        next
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
        let mut electorates = self.electorates().map(|voters| voters.map(raft_id).collect());
        ConfState {
            voters: electorates.next().unwrap_or_default(),
            voters_outgoing: electorates.next().unwrap_or_default(),
            learners: self.learners.iter().copied().map(raft_id).collect(),
            learners_next: self.swap.iter().map(|swap| raft_id(swap.old)).collect(),
            ..ConfState::default()
        }
    }

    /// Puts this membership into effect, unless a later one is already.
    pub fn adopt(self, raft: &mut Raft<Storage>) -> raft::Result<()> {
        use ConfChangeType::{AddLearnerNode, AddNode, RemoveNode};
        let old = &raft.store().record().membership;
        if self.order() <= old.order() {
            return Ok(());
        }
        // raft-rs must end a swap before all else, takes one member at a time, and must never be left without a voter.
        let mut changes = Vec::from_iter(old.swap.map(|_| ConfChangeV2::default()));
        let from = old.swap.map_or_else(|| old.clone(), |swap| old.demoting(swap.old));
        let to = self.swap.map_or_else(|| self.clone(), |swap| self.demoting(swap.new));
        let voters = to.voters.iter().filter(|member| !from.voters.contains(member));
        let learners = to.learners.iter().filter(|member| !from.learners.contains(member));
        let removed = from.members().filter(|member| !to.members().any(|it| it == *member));
        let steps = (voters.map(|member| (AddNode, *member)))
            .chain(learners.map(|member| (AddLearnerNode, *member)))
            .chain(removed.map(|member| (RemoveNode, *member)));
        changes.extend(steps.map(|step| conf_change(&[step])));
        changes.extend(self.swap.map(|Swap { old, new }| ConfChangeV2 {
            transition: ConfChangeTransition::Explicit,
            ..conf_change(&[(AddNode, new), (AddLearnerNode, old)])
        }));
        // A leader may inherit the entry that demotes it, and a candidate's votes were cast by others.
        let is_demoted = !self.voters.contains(&member_id(raft.id));
        if raft.state != StateRole::Follower && (is_demoted || raft.state != StateRole::Leader) {
            raft.become_follower(raft.term, INVALID_ID);
        }
        for change in changes {
            raft.apply_conf_change(&change)?;
        }
        raft.mut_store().amend().membership = self;
        Ok(())
    }
}

fn conf_change(steps: &[(ConfChangeType, MemberId)]) -> ConfChangeV2 {
    let single = |&(change_type, member): &(_, MemberId)| ConfChangeSingle {
        change_type,
        node_id: raft_id(member),
        ..ConfChangeSingle::default()
    };
    ConfChangeV2 { changes: steps.iter().map(single).collect(), ..ConfChangeV2::default() }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::member::new_raft;

    fn membership(voters: &[u64], learners: &[u64], swap: Option<[u64; 2]>) -> Membership {
        let [voters, learners] =
            [voters, learners].map(|it| it.iter().map(|id| member_id(*id)).collect());
        let swap = swap.map(|it| it.map(member_id)).map(|[old, new]| Swap { old, new });
        Membership { voters, learners, swap, ..Membership::default() }
    }

    #[test]
    fn a_swap_is_decided_by_those_that_stay_or_by_any_three() {
        let during = membership(&[1, 2, 3, 4], &[], Some([3, 4]));
        for agreeing in 0..16_u32 {
            let has_majority = during.has_majority(|it| agreeing >> (raft_id(it) - 1) & 1 == 1);
            assert_eq!(has_majority, agreeing == 0b11 || agreeing.count_ones() >= 3);
        }
    }

    #[test]
    fn any_membership_can_be_stored_started_from_and_adopted_after_any_other() {
        let all = [
            membership(&[1], &[], None),
            membership(&[1, 2, 3], &[4], None),
            membership(&[1, 2, 3, 4], &[], Some([3, 4])),
            membership(&[1, 2, 4, 3], &[5], Some([4, 3])),
            membership(&[1, 5, 6, 2], &[3], Some([1, 2])),
        ];
        for (from, to) in all.iter().flat_map(|from| all.iter().map(move |to| (from, to))) {
            let mut storage = Storage::default();
            storage.amend().membership = from.clone();
            let mut raft = new_raft(1, storage).unwrap();
            let to = Membership { since: 1, ..to.clone() };
            Membership::from_entry(&to.to_entry()).unwrap().adopt(&mut raft).unwrap();
            assert_eq!(raft.store().record().membership, to);
            let [found, wanted] = [raft.prs().conf().to_conf_state(), to.conf_state()].map(|it| {
                [it.voters, it.voters_outgoing, it.learners, it.learners_next]
                    .map(std::collections::BTreeSet::from_iter)
            });
            assert_eq!(found, wanted, "from {from:?}");
        }
    }
}
