//! Which nodes take part in a recovery, and whether they are enough. These are pure decisions.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use trefoil_catalog::{Applicant, Catalog};
use trefoil_model::{ErrorKind, MemberId, NodeId, PartitionId, Result};

use crate::discovery::Introduction;

/// The nodes that take part in a recovery.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Party {
    /// In the order of their numbers.
    pub nodes: Vec<Introduction>,
    /// The nodes that an operator has declared gone for good.
    lost: Vec<NodeId>,
}

/// The members of the catalog's group and of each partition's.
fn groups(catalog: &Catalog) -> impl Iterator<Item = (PartitionId, Vec<MemberId>)> {
    let partitions = catalog.partitions().map(|partition| {
        (partition.id, partition.replicas.iter().map(|replica| replica.member).collect())
    });
    [(PartitionId::CATALOG, catalog.voters.clone())].into_iter().chain(partitions)
}

/// The nodes whose present disks hold a replica or a vote.
fn holders(catalog: &Catalog) -> BTreeSet<NodeId> {
    let members = groups(catalog).flat_map(|(_, members)| members);
    let current = members.filter(|&member| catalog.is_current(member)).map(|member| member.node);
    current.filter(|node| catalog.nodes[node].disk != 0).collect()
}

fn list(nodes: impl Iterator<Item = NodeId>) -> String {
    nodes.map(|node| node.to_string()).collect::<Vec<_>>().join(",")
}

impl Party {
    /// The nodes of the latest epoch that `me` could enter, and the restored ones from before it.
    ///
    /// A disk from an earlier epoch may hold the only copy of some partition. One from a separate
    /// recovery is left out, since its ids and terms mean something else.
    pub fn of(me: Introduction, mut answers: Vec<Introduction>) -> Self {
        let later = answers.iter().map(|node| &node.epoch).filter(|it| it.follows(&me.epoch));
        let epoch = later.max_by_key(|it| (it.number(), it.id())).unwrap_or(&me.epoch).clone();
        answers.retain(|node| {
            let fits = node.epoch == epoch || (node.is_suspended && epoch.follows(&node.epoch));
            fits && node.member.node != me.member.node
        });
        answers.push(me);
        // Of two disks with one number, the one that an operator has restored is meant, or the later.
        answers.sort_by_key(|it| {
            (it.member.node, std::cmp::Reverse((it.is_suspended, it.epoch.number(), it.version)))
        });
        answers.dedup_by_key(|node| node.member.node);
        Self { nodes: answers, lost: Vec::new() }
    }

    /// Takes an operator's word that these nodes will never return, unless it is plainly wrong.
    ///
    /// A node that is back with another disk may be named too. Only its earlier disk is meant then.
    pub fn without(self, lost: &[NodeId], catalog: &Catalog) -> Result<Self> {
        let members = groups(catalog).flat_map(|(_, members)| members);
        let former = members.filter(|&member| !catalog.is_current(member));
        let renewed: BTreeSet<NodeId> = former.map(|member| member.node).collect();
        for &node in lost {
            if !catalog.nodes.contains_key(&node) {
                return Err(ErrorKind::UndefinedObject.error(format!("there is no node {node}")));
            }
            if self.has(node) && !renewed.contains(&node) {
                return Err(ErrorKind::InvalidParameter
                    .error(format!("node {node} is answering"))
                    .with_hint("Name only nodes that are gone for good."));
            }
        }
        Ok(Self { lost: lost.to_vec(), ..self })
    }

    fn get(&self, node: NodeId) -> Option<&Introduction> {
        let at = self.nodes.binary_search_by_key(&node, |it| it.member.node);
        at.ok().map(|at| &self.nodes[at])
    }

    pub fn has(&self, node: NodeId) -> bool {
        self.get(node).is_some()
    }

    /// The node with the latest copy of the catalog.
    pub fn foremost(&self) -> &Introduction {
        let latest = self.nodes.iter().max_by_key(|node| (node.epoch.number(), node.version));
        latest.expect("a party has the node that gathered it")
    }

    /// The first node that no party can do without, so that all who gather one turn to the same.
    pub fn coordinator(&self, catalog: &Catalog) -> &Introduction {
        holders(catalog).into_iter().find_map(|node| self.get(node)).unwrap_or(&self.nodes[0])
    }

    /// Whether the catalog has a leader, and each of `node`'s groups a majority without it, of running
    /// nodes that `can_vote` there. Whatever its disk has forgotten is then on theirs, and no recovery is needed.
    pub fn can_spare(
        &self,
        node: NodeId,
        catalog: &Catalog,
        can_vote: impl Fn(NodeId, PartitionId) -> bool,
    ) -> bool {
        let has_majority = |(group, members): (PartitionId, Vec<MemberId>)| {
            let counts = |other: &&MemberId| {
                self.get(other.node).is_some_and(|it| it.member == **other && !it.is_suspended)
                    && can_vote(other.node, group)
            };
            members.iter().filter(counts).count() > members.len() / 2
        };
        let mut own =
            groups(catalog).filter(|(_, members)| members.iter().any(|it| it.node == node));
        self.nodes.iter().any(|node| node.leads_catalog) && own.all(has_majority)
    }

    /// Fails if a node is missing that may have more than those that are here.
    ///
    /// A node that has come back with an empty disk has nothing. But its folder may only be
    /// unmounted, so it takes an operator to give up on a group's majority.
    pub fn check_is_enough_for(&self, catalog: &Catalog) -> Result<()> {
        let applicants = self.nodes.iter().flat_map(|node| &node.applicants);
        let predecessor = |applicant: &Applicant| catalog.predecessor_of(applicant);
        let emptied: BTreeSet<_> = applicants.filter_map(predecessor).map(|it| it.node).collect();
        let mut absent = holders(catalog);
        absent.retain(|node| !self.has(*node) && !self.lost.contains(node));
        let advice = || {
            let all = list(self.lost.iter().chain(&absent).copied());
            format!("Start what can be started, or else run `trefoil recover --lost {all}`.")
        };
        if let Some(silent) = absent.iter().find(|node| !emptied.contains(node)) {
            let silent =
                format!("node {silent} does not answer, and may have more than the others");
            return Err(ErrorKind::Unavailable.error(silent).with_hint(advice()));
        }
        let is_short = |(_, members): &(PartitionId, Vec<MemberId>)| {
            let empty = members.iter().filter(|member| absent.contains(&member.node));
            empty.count() * 2 >= members.len().max(1)
        };
        match groups(catalog).find(is_short).filter(|_| self.lost.is_empty()) {
            None => Ok(()),
            Some((group, _)) => Err(ErrorKind::Unavailable
                .error(format!("too many nodes of {} have empty disks", group.describe()))
                .with_hint(advice())),
        }
    }
}
