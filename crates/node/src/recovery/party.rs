//! Which nodes take part in a recovery, and whether they are enough. These are pure decisions.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_catalog::{Catalog, MemberReport, Partition};
use trefoil_model::{ErrorKind, MemberId, NodeId, PartitionId, Result};

use crate::catalog::client::Past;
use crate::membership::discovery::Introduction;

/// The nodes that take part in a recovery.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Party {
    /// In the order of their numbers.
    pub nodes: Vec<Introduction>,
    pub losses: Losses,
}

/// What an operator has declared gone for good.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Losses {
    pub nodes: Vec<NodeId>,
    pub partitions: Vec<PartitionId>,
}

impl Losses {
    /// Whether a node's disk has been given up, now or earlier.
    pub fn has_disk_of(&self, node: NodeId, catalog: &Catalog) -> bool {
        self.nodes.contains(&node) || catalog.nodes.get(&node).is_none_or(|entry| entry.disk == 0)
    }

    /// Fails unless all these partitions have been given up. `details` follow their list.
    pub fn check_has<'a>(
        &self,
        catalog: &Catalog,
        partitions: impl Iterator<Item = &'a Arc<Partition>>,
        details: &str,
    ) -> Result<()> {
        let partitions = Vec::from_iter(partitions);
        if partitions.iter().all(|it| self.partitions.contains(&it.id)) {
            return Ok(());
        }
        let tables =
            BTreeSet::from_iter(partitions.iter().map(|it| &catalog.tables[&it.table].table.name));
        let (ids, tables) = (list(partitions.iter().map(|it| it.id)), list(tables.into_iter()));
        let command = self.command_with(partitions.iter().map(|it| it.id));
        Err(ErrorKind::Unavailable
            .error(format!(
                "no disk has a whole replica of partitions {ids}, of tables {tables}{details}"
            ))
            .with_hint(format!(
                "Start a node on a disk or a copy that has them, or else give up the rows that no \
                 sound replica has with `{command}`."
            )))
    }

    /// The command that gives up these partitions too.
    pub fn command_with(&self, more: impl Iterator<Item = PartitionId>) -> String {
        let lost = match self.nodes.is_empty() {
            true => String::new(),
            false => format!(" --lost {}", list(self.nodes.iter())),
        };
        let ids = BTreeSet::from_iter(self.partitions.iter().copied().chain(more));
        format!("trefoil recover{lost} --lost-partitions {}", list(ids.into_iter()))
    }

    /// What to tell an operator who has to start these nodes, or name them too.
    pub fn advice(&self, more: impl Iterator<Item = NodeId>) -> String {
        let all = list(BTreeSet::from_iter(self.nodes.iter().copied().chain(more)).into_iter());
        format!("Start what can be started, or else run `trefoil recover --lost {all}`.")
    }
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

pub(super) fn list(items: impl Iterator<Item = impl ToString>) -> String {
    items.map(|item| item.to_string()).collect::<Vec<_>>().join(",")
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
        Self { nodes: answers, losses: Losses::default() }
    }

    /// Takes an operator's word that these nodes will never return, unless it is plainly wrong.
    ///
    /// A node that is back with another disk may be named too. Only its earlier disk is meant then.
    pub fn without(self, losses: Losses, catalog: &Catalog) -> Result<Self> {
        let members = groups(catalog).flat_map(|(_, members)| members);
        let former = members.filter(|&member| !catalog.is_current(member));
        let renewed: BTreeSet<NodeId> = former.map(|member| member.node).collect();
        for &node in &losses.nodes {
            if !catalog.nodes.contains_key(&node) {
                return Err(ErrorKind::UndefinedObject.error(format!("there is no node {node}")));
            }
            if self.has(node) && !renewed.contains(&node) {
                return Err(ErrorKind::InvalidParameter
                    .error(format!("node {node} is answering"))
                    .with_hint("Name only nodes that are gone for good."));
            }
        }
        Ok(Self { losses, ..self })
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

    /// Whether the catalog has a leader, and each of `node`'s groups a majority of running nodes that can vote
    /// without it. Whatever its disk has forgotten is then on theirs, and no recovery is needed.
    ///
    /// During a move, a group's voters are not the catalog's replicas. So each member's `report` counts too.
    /// And a replica that was built before its node stopped may be given its vote at any moment.
    pub fn can_spare<'a>(
        &self,
        node: NodeId,
        catalog: &Catalog,
        report: impl Fn(NodeId, PartitionId) -> Option<&'a MemberReport>,
    ) -> bool {
        let incoming = |it: &Arc<Partition>| Some((it.id, it.incoming?.placement.member));
        let incoming = BTreeMap::from_iter(catalog.partitions().filter_map(incoming));
        let has_majority = |(group, members): (PartitionId, Vec<MemberId>)| {
            let running = |member: &MemberId| {
                self.get(member.node).filter(|it| it.member == *member && !it.is_suspended)?;
                report(member.node, group)
            };
            let can_vote =
                |member: &&MemberId| running(member).is_some_and(|it| it.doubt.is_none());
            let is_enough =
                |all: &Vec<MemberId>| all.iter().filter(can_vote).count() > all.len() / 2;
            let reports = members.iter().filter_map(running).filter(|it| !it.voters.is_empty());
            let mut voters = reports.flat_map(|it| [&it.voters].into_iter().chain(&it.next_voters));
            let absent = incoming.get(&group).filter(|it| running(it).is_none());
            let with_absent = Vec::from_iter(members.iter().chain(absent).copied());
            is_enough(&with_absent) && voters.all(is_enough)
        };
        let placed =
            catalog.partitions().filter(|it| it.placements().any(|it| it.member.node == node));
        let mut own = BTreeSet::from_iter(placed.map(|partition| partition.id));
        if catalog.voters.iter().chain(&catalog.leaving_voters).any(|it| it.node == node) {
            own.insert(PartitionId::CATALOG);
        }
        self.has_leader() && groups(catalog).filter(|(id, _)| own.contains(id)).all(has_majority)
    }

    pub fn has_leader(&self) -> bool {
        self.nodes.iter().any(|node| node.leads_catalog)
    }

    /// Fails if a node is missing that may have more than those that are here.
    ///
    /// That is any node that has not been removed: its copy may be from another time than this catalog, and
    /// hold what the catalog has elsewhere. A node that has come back with an empty disk has nothing. But its
    /// folder may only be unmounted, so it takes an operator to give it up where a majority depends on it.
    /// A damaged copy is not empty, and must always be named.
    pub fn check_is_enough_for(&self, catalog: &Catalog) -> Result<()> {
        let [emptied, damaged] = [Past::Nothing, Past::DamagedCopy].map(|wanted| {
            let applicants = self.nodes.iter().flat_map(|node| &node.applicants);
            let applicants = applicants.filter(|(_, past)| *past == wanted);
            let predecessors = applicants.filter_map(|(it, _)| catalog.predecessor_of(it));
            BTreeSet::from_iter(predecessors.map(|it| it.node))
        });
        let is_named = |node: NodeId| self.losses.has_disk_of(node, catalog);
        let mut absent = BTreeSet::from_iter(catalog.nodes.keys().copied());
        absent.retain(|&node| !self.has(node) && !is_named(node) && !catalog.is_removed(node));
        if let Some(silent) = absent.difference(&emptied).next() {
            let why =
                if damaged.contains(silent) { "has a damaged copy" } else { "does not answer" };
            let silent = format!("node {silent} {why}, and may have more than the others");
            let advice = self.losses.advice(absent.into_iter());
            return Err(ErrorKind::Unavailable.error(silent).with_hint(advice));
        }

        let is_empty = |member: &&MemberId| match self.get(member.node) {
            Some(present) => present.member != **member && !catalog.is_current(**member),
            None => true,
        };
        let mut short = groups(catalog).filter_map(|(group, members)| {
            let unnamed = members.iter().filter(|member| !is_named(member.node));
            let named = members.len() - unnamed.clone().count();
            let empty = Vec::from_iter(unnamed.filter(is_empty).map(|it| it.node));
            // A new disk that was admitted may be all that is left, and the plan judges what it has.
            let is_judged_later =
                named * 2 >= members.len() && empty.iter().all(|&it| self.has(it));
            let is_short = !empty.is_empty() && (named + empty.len()) * 2 >= members.len();
            (is_short && !is_judged_later).then_some((group, empty))
        });
        let Some((group, empty)) = short.next() else { return Ok(()) };
        let (nodes, group) = (list(empty.iter()), group.describe());
        let all = empty.into_iter().chain(short.flat_map(|(_, empty)| empty));
        Err(ErrorKind::Unavailable
            .error(format!(
                "too many nodes of {group} are lost or have empty disks: the real disk of node \
                 {nodes} may have more than the others"
            ))
            .with_hint(self.losses.advice(all)))
    }
}

#[cfg(test)]
mod tests {
    use trefoil_catalog::{Change, Epoch, Incoming, Placement, ShardPlan};
    use trefoil_model::{Column, ColumnType, Stamp, Table, TableDefinition, TableId};

    use super::*;

    fn members(nodes: &[u32]) -> Vec<MemberId> {
        nodes.iter().map(|&node| MemberId { node: NodeId(node), incarnation: 0 }).collect()
    }

    /// Four nodes, of which the third leads the catalog.
    fn party(restored: &[u32]) -> Party {
        let introduce = |member: MemberId| Introduction {
            member,
            address: String::new(),
            epoch: Epoch::default(),
            version: 0,
            leads_catalog: member.node == NodeId(3),
            is_suspended: restored.contains(&member.node.0),
            is_cloning: false,
            applicants: Vec::new(),
            hints: Vec::new(),
        };
        let nodes = members(&[1, 2, 3, 4]).into_iter().map(introduce).collect();
        Party { nodes, losses: Losses::default() }
    }

    #[test]
    fn a_restored_node_is_not_spare_if_its_group_is_about_to_give_another_restored_one_a_vote() {
        let columns = vec![Column { name: "time".into(), ty: ColumnType::Timestamp }];
        let (name, primary_key) = ("t".into(), vec!["time".into()]);
        let definition =
            TableDefinition { name, columns, primary_key, shards: Some(1), ..Default::default() };
        let place = |member| Placement { member, layout: 0, newcomer: false };
        let replicas = members(&[1, 3, 4]).into_iter().map(place).collect();
        let shards = vec![ShardPlan { replicas, leader: NodeId(3) }];
        let mut catalog = Catalog::default();
        for change in [
            Change::CreateTable { table: Table::new(definition).unwrap().into(), request: 0 },
            Change::OpenWindow {
                table: TableId(1),
                time: 0,
                shards,
                map: Default::default(),
                within: None,
            },
        ] {
            catalog.apply(Stamp(0), &change).unwrap();
        }
        let incoming = Incoming { placement: place(members(&[2])[0]), replaces: None, rank: 0 };
        catalog.partitions_mut().for_each(|it| it.incoming = Some(incoming));

        let report = MemberReport { voters: members(&[1, 3, 4]), ..Default::default() };
        for (restored, is_spare) in [(&[1][..], true), (&[2], true), (&[1, 2], false)] {
            for &node in restored {
                let verdict =
                    party(restored).can_spare(NodeId(node), &catalog, |_, _| Some(&report));
                assert_eq!(verdict, is_spare, "{restored:?}");
            }
        }
    }

    #[test]
    fn a_restored_node_is_spare_only_if_the_real_voters_have_a_majority_without_it() {
        // Node 4 is taking over from node 2. Nodes 1 and 2 have been restored.
        let (voters, leaving_voters) = (members(&[1, 3, 4]), members(&[2]));
        let catalog = Catalog { voters, leaving_voters, ..Catalog::default() };
        let party = party(&[1, 2]);
        for (voters, next_voters, is_spare) in [
            (&[1, 3, 4][..], None, true),
            (&[1, 2, 3], None, false),
            (&[1, 2, 3, 4], None, false),
            (&[1, 3, 4], Some(members(&[1, 2, 3, 4])), false),
        ] {
            let report =
                MemberReport { voters: members(voters), next_voters, ..Default::default() };
            for node in [1, 2].map(NodeId) {
                assert_eq!(
                    party.can_spare(node, &catalog, |_, _| Some(&report)),
                    is_spare,
                    "{voters:?}"
                );
            }
        }
    }
}
