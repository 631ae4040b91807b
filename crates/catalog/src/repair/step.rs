//! The steps of a repair, and what each does to the catalog.

use serde::{Deserialize, Serialize};
use trefoil_model::{MemberId, NodeId};

use crate::placement::topology::Topology;
use crate::{Catalog, Incoming, Partition, PartitionKey, Placement};

/// One step of a repair. It does nothing if what it was planned for has changed since.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    /// Changes a partition that is still at `revision`.
    Partition {
        /// The partition.
        key: PartitionKey,
        /// Its revision when the step was planned.
        revision: u64,
        /// What to do.
        action: Action,
    },
    /// Changes the catalog's voters, if they are still `from`.
    Voters {
        /// The voters when the step was planned.
        from: Vec<MemberId>,
        /// The new ones.
        to: Vec<MemberId>,
    },
    /// The catalog's group has let this voter go.
    VoterLeft(MemberId),
    /// An operator has declared a node's disk gone for good. If it returns, it starts afresh.
    WriteOff(MemberId),
}

/// What a step does to a partition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    /// Starts building a replica.
    Begin(Incoming),
    /// Makes the incoming replica count.
    Finish,
    /// Gives up on the incoming replica.
    Abandon,
    /// Notes who is in the partition's group by now.
    Settle {
        /// Its voters.
        voters: Vec<MemberId>,
        /// Its learners.
        learners: Vec<MemberId>,
    },
    /// Names the node that should lead.
    Prefer(NodeId),
    /// Gives up on the replicas of these members, without waiting for successors.
    WriteOff(Vec<MemberId>),
    /// Makes a replica that is leaving count again, since its successor was lost before it had a vote.
    TakeBack {
        /// The one that is leaving, and still votes.
        old: MemberId,
        /// Its successor.
        new: MemberId,
    },
    /// Gives each of two replicas the other's layout.
    SwapLayouts([MemberId; 2]),
}

impl Partition {
    /// The step that does `action` to the partition as it is now.
    pub fn step(&self, action: Action) -> Step {
        Step::Partition { key: self.key(), revision: self.revision, action }
    }

    /// What ends the wait for a successor that is lost, given the group's real `voters`.
    ///
    /// The group keeps the old member until the new one votes, and with no spare node it would for ever.
    /// Only a voter is taken back, since a copy that was abandoned is leaving too, and may be wrong.
    ///
    /// It may also stand in for another replica that was lost, but not for one whose failure domain is
    /// further from the others. Whether there is room for that is the planner's to say.
    pub fn take_back(
        &self,
        voters: &[MemberId],
        is_lost: impl Fn(MemberId) -> bool,
        catalog: &Catalog,
    ) -> Option<Action> {
        let lost =
            self.replicas.iter().filter(|it| is_lost(it.member) && !voters.contains(&it.member));
        let pairs = lost.flat_map(|new| self.leaving.iter().map(move |old| (old, new)));
        let pairs = pairs.filter(|(Placement { member: old, .. }, _)| {
            voters.contains(old) && !is_lost(*old) && self.nodes().all(|node| node != old.node)
        });
        let pairs = pairs.filter(|&(old, new)| {
            let topology = Topology::of(catalog);
            let others = self.nodes().filter(|&node| node != new.member.node);
            let others = Vec::from_iter(others.map(|node| topology.position(node)));
            let crowding =
                |it: &Placement| topology.crowding(topology.position(it.member.node), &others);
            self.replicas.last() == Some(new) || crowding(old) <= crowding(new)
        });
        // A change of the table's layouts may have hidden which replaced which.
        let (old, new) = pairs.min_by_key(|(old, new)| old.layout != new.layout)?;
        Some(Action::TakeBack { old: old.member, new: new.member })
    }

    pub(crate) fn act(&mut self, action: &Action) {
        match action {
            Action::Begin(incoming) => _ = self.incoming.get_or_insert(*incoming),
            Action::Finish => {
                let Some(Incoming { placement, replaces, .. }) = self.incoming.take() else {
                    return;
                };
                self.dismiss(|member| Some(member) == replaces);
                self.replicas.push(placement);
            }
            Action::Abandon => {
                self.leaving.extend(self.incoming.take().map(|incoming| incoming.placement));
                self.unsettled = true;
            }
            Action::Settle { voters, learners } => {
                let stays = |member| voters.contains(member) || learners.contains(member);
                self.leaving =
                    self.leaving.iter().filter(|old| stays(&old.member)).copied().collect();
                let all_vote = self.replicas.iter().all(|replica| voters.contains(&replica.member));
                self.unsettled = !(all_vote && self.leaving.is_empty());
            }
            Action::TakeBack { old, new } => {
                let new = self.replicas.iter_mut().find(|replica| replica.member == *new);
                let old = self.leaving.iter_mut().find(|replica| replica.member == *old);
                if let Some((new, old)) = new.zip(old) {
                    old.layout = new.layout;
                    std::mem::swap(new, old);
                }
            }
            Action::SwapLayouts(members) => {
                let mut both = self.replicas.iter_mut().filter(|it| members.contains(&it.member));
                if let (Some(one), Some(other)) = (both.next(), both.next()) {
                    std::mem::swap(&mut one.layout, &mut other.layout);
                }
            }
            Action::Prefer(node) => self.preferred_leader = *node,
            Action::WriteOff(lost) => {
                self.act(&Action::Abandon);
                self.dismiss(|member| lost.contains(&member));
            }
        }
    }

    fn dismiss(&mut self, goes: impl Fn(MemberId) -> bool) {
        self.leaving.extend(self.replicas.extract_if(.., |replica| goes(replica.member)));
        self.unsettled = true;
    }
}

impl Catalog {
    pub(crate) fn take_step(&mut self, step: &Step) {
        match step {
            // Since this was planned, the disk that is to get something may have been displaced by one
            // that was put back. That one's replica would then pass for the one being built.
            Step::Partition { action: Action::Begin(incoming), .. }
                if !self.is_current(incoming.placement.member) => {}
            Step::Partition { key, revision, action } => {
                if let Some(partition) = self.partition_mut(*key)
                    && partition.revision == *revision
                {
                    partition.act(action);
                    partition.revision += 1;
                    let preferred = partition.preferred_leader;
                    let fit = partition.nodes().max_by_key(|&node| node == preferred);
                    partition.preferred_leader = fit.unwrap_or(preferred);
                }
            }
            Step::Voters { from, to }
                if *from == self.voters
                    && to.iter().all(|voter| from.contains(voter) || self.is_current(*voter)) =>
            {
                self.leaving_voters.extend(from.iter().filter(|voter| !to.contains(voter)));
                self.leaving_voters.retain(|voter| !to.contains(voter));
                self.voters.clone_from(to);
            }
            Step::Voters { .. } => {}
            Step::VoterLeft(voter) => self.leaving_voters.retain(|leaving| leaving != voter),
            Step::WriteOff(member) => {
                if let Some(entry) = self.nodes.get_mut(&member.node)
                    && entry.member == *member
                {
                    let entry = std::sync::Arc::make_mut(entry);
                    entry.member = entry.next_incarnation();
                    entry.forget_former_disks();
                    entry.disk = 0;
                }
            }
        }
    }
}
