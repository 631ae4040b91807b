//! Taking back a disk that an empty one had replaced by mistake.
//!
//! A node that starts on an empty folder, say because its volume was not mounted, becomes a new
//! incarnation, and the cluster takes its real disk for lost. But the two never share a name in any
//! group, so nothing that the empty one voted for or acknowledged is held against the real one. If the
//! real disk returns, its members are like any that were away for a while: those that their groups still
//! count carry on, and those that were removed meanwhile are rebuilt. It is the empty disk that is lost
//! then, with all its promises, and it is repaired like any lost disk.
//!
//! A forced recovery breaks the rules of Raft for the members that it leaves out. So no disk that was
//! replaced before one is taken back after it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_model::{Error, ErrorKind, MemberId, Result};

use crate::{Action, Applicant, Catalog, NodeEntry, Partition};

/// How many of a node's replaced disks are remembered.
pub const FORMER_DISKS: usize = 4;

/// The disks that a node has had besides its present one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskHistory {
    /// The highest incarnation that the node has ever had, so that none is given out twice.
    highest: u32,
    /// The id and the incarnation of each disk that can be taken back, oldest first.
    former: Vec<(u128, u32)>,
}

/// What a disk is told that asks to join, and has been admitted and replaced before. It may never have heard
/// that it was admitted, so it draws another id and asks again.
pub fn disk_id_is_spent() -> Error {
    ErrorKind::InvalidParameter.error("this disk was admitted before, and another has replaced it")
}

impl NodeEntry {
    /// An incarnation that the node has never had.
    pub(crate) fn next_incarnation(&self) -> MemberId {
        MemberId { incarnation: self.disks.highest.max(self.member.incarnation) + 1, ..self.member }
    }

    /// Every incarnation that the node has had, but for the present one.
    pub fn gone_members(&self) -> impl Iterator<Item = MemberId> {
        let all = (0..self.next_incarnation().incarnation)
            .map(|it| MemberId { incarnation: it, ..self.member });
        all.filter(|&member| member != self.member)
    }

    /// Whether a disk is the node's, or is among the last that were replaced without an operator's word.
    pub fn remembers(&self, disk: u128) -> bool {
        self.disk == disk || self.check_never_had(disk).is_err()
    }

    /// A request to join may arrive after its disk has been replaced, and must not displace the next.
    pub(crate) fn check_never_had(&self, disk: u128) -> Result<()> {
        if self.disks.former.iter().all(|&(former, _)| former != disk) {
            return Ok(());
        }
        Err(disk_id_is_spent())
    }

    /// The node's history once it runs on `disk`.
    pub(crate) fn history_with(&self, disk: u128) -> DiskHistory {
        let present = (self.disk, self.member.incarnation);
        let mut former = [&self.disks.former[..], &[present]].concat();
        // An entry without a disk has been written off.
        former.retain(|&(id, _)| id != disk && id != 0);
        former.drain(..former.len().saturating_sub(FORMER_DISKS));
        DiskHistory { highest: self.disks.highest.max(self.member.incarnation), former }
    }

    pub(crate) fn forget_former_disks(&mut self) {
        self.disks.former.clear();
    }
}

impl Catalog {
    /// The member that a replaced disk would be again, if it can be taken back.
    ///
    /// It must be where the present disk was, which shows that this one has stopped. And some group must
    /// still name it: otherwise it has nothing to bring back, and starts afresh like any old disk.
    pub fn returning_member(&self, applicant: &Applicant) -> Option<MemberId> {
        let node = self.predecessor_of(applicant)?.node;
        let mut former = self.nodes[&node].disks.former.iter();
        let &(_, incarnation) = former.find(|(disk, _)| *disk == applicant.disk)?;
        let member = MemberId { node, incarnation };
        let voters = self.voters.iter().chain(&self.leaving_voters).copied();
        let holders = self.partitions().flat_map(|it| it.placements().map(|place| place.member));
        voters.chain(holders).find(|&named| named == member)
    }

    pub(crate) fn reinstate(&mut self, applicant: &Applicant) -> Result<()> {
        if self.node_with_disk(applicant.disk).is_some() {
            return Ok(());
        }
        let refusal = || ErrorKind::InvalidParameter.error("the disk cannot be taken back");
        let member = self.returning_member(applicant).ok_or_else(refusal)?;
        let draining = self.nodes[&member.node].draining;
        self.reseat(member, applicant);
        self.nodes.entry(member.node).and_modify(|entry| Arc::make_mut(entry).draining = draining);

        let successor = self.voters.iter_mut().find(|voter| voter.node == member.node);
        if let Some((new, old)) =
            successor.zip(self.leaving_voters.iter_mut().find(|it| **it == member))
        {
            std::mem::swap(new, old);
        }
        self.partitions_mut().for_each(|partition| partition.undo_replacement_of(member));
        Ok(())
    }

    pub(crate) fn forget_former_disks(&mut self) {
        self.nodes.values_mut().for_each(|entry| Arc::make_mut(entry).forget_former_disks());
    }
}

impl Partition {
    /// Calls off a replacement of `member` by the disk that has gone. One that was left half done could
    /// never end: the group would keep `member` until a successor votes, and its node cannot hold two.
    fn undo_replacement_of(&mut self, member: MemberId) {
        let is_successor = |other: MemberId| other.node == member.node && other != member;
        let new = self.replicas.iter_mut().find(|replica| is_successor(replica.member));
        let old = self.leaving.iter_mut().find(|replica| replica.member == member);
        let is_swapped = new.zip(old).map(|(new, old)| std::mem::swap(new, old)).is_some();
        if is_swapped || self.incoming.is_some_and(|it| is_successor(it.placement.member)) {
            self.act(&Action::Abandon);
            self.revision += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use trefoil_model::{NodeId, Stamp};

    use super::*;
    use crate::example::catalog_with_windows;
    use crate::{Addresses, Change, Incoming, Placement, Step};

    fn applicant(address: &str, disk: u128) -> Applicant {
        let addresses = Addresses { peer: address.into(), ..Addresses::default() };
        Applicant { node: None, disk, addresses, zone: None, expected_nodes: 1 }
    }

    fn incarnation(incarnation: u32) -> MemberId {
        MemberId { node: NodeId(1), incarnation }
    }

    fn change(catalog: &mut Catalog, change: Change) {
        catalog.apply(Stamp(0), &change).unwrap();
    }

    fn partition(catalog: &Catalog) -> Arc<Partition> {
        catalog.partitions().next().unwrap().clone()
    }

    /// Node 1 held a replica on disk 1, and has been started on the empty disk 2.
    fn after_the_mistake() -> Catalog {
        let mut catalog = catalog_with_windows(1);
        (1..=2).for_each(|disk| change(&mut catalog, Change::Join(applicant("a", disk))));
        catalog
    }

    #[test]
    fn a_disk_that_is_taken_back_has_its_old_name_and_no_name_is_given_out_twice() {
        let mut catalog = after_the_mistake();
        for _ in 0..2 {
            change(&mut catalog, Change::Reinstate(applicant("a", 1)));
            assert!(catalog.is_current(incarnation(0)));
        }
        assert_eq!(Vec::from_iter(catalog.nodes[&NodeId(1)].gone_members()), [incarnation(1)]);
        assert!(catalog.apply(Stamp(0), &Change::Join(applicant("a", 2))).is_err());
        change(&mut catalog, Change::Join(applicant("a", 3)));
        assert!(catalog.is_current(incarnation(2)));
    }

    #[test]
    fn only_a_disk_that_the_node_has_never_had_would_displace_it() {
        let displaced = |address, disk| after_the_mistake().displaced_by(&applicant(address, disk));
        assert_eq!(displaced("a", 3), Some(incarnation(1)));
        assert_eq!([displaced("a", 1), displaced("a", 2), displaced("b", 3)], [None; 3]);
    }

    #[test]
    fn a_disk_is_not_taken_back_elsewhere_or_after_an_operator_has_given_it_up() {
        assert_eq!(after_the_mistake().returning_member(&applicant("b", 1)), None);
        assert_eq!(after_the_mistake().returning_member(&applicant("a", 9)), None);
        let operators: [fn(&mut Catalog); 3] = [
            |it| change(it, Change::Recover),
            |it| change(it, Change::Repair(vec![Step::WriteOff(incarnation(1))])),
            |it| it.begin_epoch(7, Stamp(0), 0),
        ];
        for give_up in operators {
            let mut catalog = after_the_mistake();
            give_up(&mut catalog);
            assert!(catalog.apply(Stamp(0), &Change::Reinstate(applicant("a", 1))).is_err());
        }
    }

    #[test]
    fn steps_that_were_planned_for_the_empty_disk_do_nothing_once_it_is_gone() {
        let mut catalog = after_the_mistake();
        let placement = Placement { member: incarnation(1), layout: 0, newcomer: true };
        let begin = Action::Begin(Incoming { placement, replaces: Some(incarnation(0)), rank: 0 });
        let voters = Step::Voters { from: vec![incarnation(0)], to: vec![incarnation(1)] };
        let late = Change::Repair(vec![partition(&catalog).step(begin), voters]);
        change(&mut catalog, Change::Reinstate(applicant("a", 1)));
        change(&mut catalog, late);
        assert_eq!((partition(&catalog).incoming, catalog.voters), (None, vec![incarnation(0)]));
    }

    #[test]
    fn a_replacement_by_the_empty_disk_is_called_off_at_any_stage() {
        let placement = Placement { member: incarnation(1), layout: 0, newcomer: true };
        let begin = Action::Begin(Incoming { placement, replaces: Some(incarnation(0)), rank: 0 });
        for stages in [vec![begin.clone()], vec![begin, Action::Finish]] {
            let mut catalog = after_the_mistake();
            let before = partition(&catalog);
            for action in stages {
                let step = partition(&catalog).step(action);
                change(&mut catalog, Change::Repair(vec![step]));
            }
            let late = partition(&catalog).step(Action::Finish);
            change(&mut catalog, Change::Reinstate(applicant("a", 1)));
            change(&mut catalog, Change::Repair(vec![late]));
            let after = partition(&catalog);
            assert_eq!((&after.replicas, after.incoming), (&before.replicas, None));
            assert!(after.leaving == [placement] && after.unsettled);
        }
    }
}
