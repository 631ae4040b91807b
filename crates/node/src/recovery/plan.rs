//! Deciding what a cluster carries on from, given what each node holds. This is a pure function.
//!
//! Disks may have been copied at different times, so the catalog and each partition may be furthest on
//! a different node. All of them are parts of one history, so the plan takes the latest catalog and,
//! for each of its partitions, the longest log. Whatever the catalog said about a log is then made
//! true again: who its voters are, where it is sealed, and that later stamps are higher than its own.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_catalog::{Catalog, Change, NodeEntry, Partition, Phase, Placement, REPLICAS, Step};
use trefoil_log::FORCED_TERMS;
use trefoil_model::{Fence, LogIndex, LogPosition, NodeId, PartitionId, Stamp, Term};

use super::survey::{Holding, Holdings};

/// The beginning of an epoch.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Plan {
    /// The first catalog of the epoch. It says where every replica is.
    pub catalog: Arc<Catalog>,
    /// The term in which every group begins.
    pub term: Term,
    pub partitions: BTreeMap<PartitionId, Beginning>,
    /// Those of the disks that it was made for.
    pub tickets: BTreeSet<u64>,
    /// What it does, for an operator.
    pub summary: Vec<String>,
}

/// How a partition's group begins.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Beginning {
    /// The node whose log it carries on from.
    pub source: NodeId,
    /// The entry after the end of that log.
    pub first: LogIndex,
    /// The nodes that keep their replicas. The partition's other replicas begin empty.
    pub kept: Vec<NodeId>,
}

/// The latest catalog that anyone has. Of two with one version, the one that is known to have been
/// committed is right, or else the one from the later term.
pub(super) fn latest_catalog(all: &[Holdings]) -> &Arc<Catalog> {
    let committed = all.iter().map(|it| (&it.catalog, Term(u64::MAX)));
    let tentative = all.iter().filter_map(|it| Some((it.tentative.as_ref()?, it.catalog_term)));
    let rank = |(it, term): &(&Arc<Catalog>, Term)| (it.epoch.number(), it.version, *term);
    committed.chain(tentative).max_by_key(rank).expect("the coordinator takes part").0
}

impl Plan {
    /// `id` is drawn at random, and names the new epoch.
    pub fn make(all: &[Holdings], id: u64) -> Self {
        let mut catalog = Catalog::clone(latest_catalog(all));
        let ceiling = all.iter().map(|it| it.ceiling).fold(catalog.changed, Stamp::max);
        let mut clocks: Vec<i64> = all.iter().map(|it| it.clock).collect();
        clocks.sort_unstable();
        let logs = all.iter().flat_map(|it| it.replicas.values().map(|replica| replica.log.term));
        let highest = logs.chain(all.iter().map(|it| it.catalog_term)).max().unwrap_or_default();
        let term = Term(highest.0 + FORCED_TERMS);

        let written_off = seat(&mut catalog, all, ceiling);
        let holders = holders(&catalog, all);
        let mut partitions = BTreeMap::new();
        for partition in catalog.partitions_mut() {
            let holders = holders.get(&partition.id).map_or(&[][..], Vec::as_slice);
            partitions.insert(partition.id, refound(partition, holders, all, term));
        }
        catalog.begin_epoch(id, ceiling, clocks[clocks.len() / 2]);

        let mut summary = vec![format!("the catalog carries on in {}", catalog.epoch)];
        summary.extend(written_off.iter().map(|node| format!("node {node}'s disk is written off")));
        summary.extend(partitions.iter().map(|(id, it)| match it.first.0 - 1 {
            0 => format!("partition {id} has no entry left, and begins empty"),
            last => format!("partition {id} carries on from node {}, at entry {last}", it.source),
        }));
        let tickets = all.iter().map(|it| it.ticket).collect();
        Self { catalog: catalog.into(), term, partitions, tickets, summary }
    }

    /// Where the catalog's log begins. All before it is in the catalog itself.
    pub fn catalog_position(&self) -> LogPosition {
        LogPosition { index: LogIndex(1), term: self.term }
    }
}

/// Makes the catalog's nodes and voters those that take part. Returns the nodes that it wrote off.
fn seat(catalog: &mut Catalog, all: &[Holdings], stamp: Stamp) -> Vec<NodeId> {
    let is_absent = |entry: &&Arc<NodeEntry>| {
        entry.disk != 0 && all.iter().all(|it| it.member.node != entry.member.node)
    };
    let absent: Vec<_> = catalog.nodes.values().filter(is_absent).map(|it| it.member).collect();
    let write_off = Change::Repair(absent.iter().copied().map(Step::WriteOff).collect());
    catalog.apply(stamp, &write_off).expect("repairs never fail");
    for Holdings { member, applicant, .. } in all {
        catalog.reseat(*member, applicant);
    }

    let mut voters: Vec<_> = all.iter().map(|it| it.member).collect();
    let voted = |node| catalog.voters.iter().any(|voter| voter.node == node);
    voters.sort_by_key(|it| (catalog.nodes[&it.node].draining, !voted(it.node)));
    voters.truncate(if voters.len() >= 5 { 5 } else { REPLICAS });
    catalog.founder.get_or_insert(voters[0]);
    (catalog.voters, catalog.leaving_voters) = (voters, Vec::new());
    absent.iter().map(|member| member.node).collect()
}

type Holder<'a> = (NodeId, &'a Holding);

/// Who holds each of the catalog's partitions, the most advanced first.
fn holders<'a>(catalog: &Catalog, all: &'a [Holdings]) -> BTreeMap<PartitionId, Vec<Holder<'a>>> {
    let place = |it: &Arc<Partition>| (it.id, (it.table, it.time, it.shard));
    let wanted: BTreeMap<_, _> = catalog.partitions().map(place).collect();
    let committed = all.iter().map(|it| it.catalog.last_id).max().unwrap_or(0);
    let mut holders: BTreeMap<_, Vec<Holder>> = BTreeMap::new();
    for node in all {
        let own = node.tentative.as_ref().unwrap_or(&node.catalog);
        let own: BTreeMap<_, _> = own.partitions().map(place).collect();
        // A change that was never committed may have given the same ids to another window.
        let is_same = |id: &PartitionId| match own.get(id) {
            Some(place) => wanted.get(id) == Some(place),
            None => id.0 <= committed,
        };
        for (id, holding) in node.replicas.iter().filter(|(id, _)| is_same(id)) {
            holders.entry(*id).or_default().push((node.member.node, holding));
        }
    }
    for holders in holders.values_mut() {
        holders
            .sort_by_key(|(_, it)| Reverse((it.is_whole, it.log.last().term, it.log.last().index)));
    }
    holders
}

/// Places a partition on the nodes that take part, and says what each starts from.
///
/// Replicas stay where the catalog has them, even those whose disks are from before they were made.
/// A node that the catalog has moved one away from gets it back only if it has the most, or there is room.
fn refound(
    partition: &mut Partition,
    holders: &[Holder],
    all: &[Holdings],
    term: Term,
) -> Beginning {
    let member = |node| all.iter().map(|it| it.member).find(|member| member.node == node);
    let placed = |node| partition.replicas.iter().find(|replica| replica.member.node == node);
    let last = holders.first().map(|(_, it)| it.log.last()).unwrap_or_default();
    let longest = holders.iter().filter(|(_, it)| it.log.last() == last && it.is_whole);
    let source = longest.clone().find(|(node, _)| placed(*node).is_some()).or(holders.first());

    let (old, others): (Vec<_>, Vec<_>) =
        holders.iter().map(|&(node, _)| node).partition(|&node| placed(node).is_some());
    let mut nodes: Vec<NodeId> = Vec::new();
    let first = source.map(|&(node, _)| node);
    for node in first.into_iter().chain(old).chain(partition.nodes()).chain(others) {
        if nodes.len() < REPLICAS && !nodes.contains(&node) && member(node).is_some() {
            nodes.push(node);
        }
    }
    if nodes.is_empty() {
        nodes.push(all[partition.id.0 as usize % all.len()].member.node);
    }

    let is_free = |old: &&Placement| !nodes.contains(&old.member.node);
    let mut free = partition.replicas.iter().filter(is_free).map(|old| old.layout);
    let mut place = |&node: &NodeId| {
        let layout = placed(node).map(|old| old.layout).or_else(|| free.next()).unwrap_or(0);
        Some(Placement { member: member(node)?, layout, newcomer: true })
    };
    partition.replicas = nodes.iter().filter_map(&mut place).collect();
    partition.founders = partition.replicas.iter().map(|replica| replica.member).collect();
    if !nodes.contains(&partition.preferred_leader) {
        partition.preferred_leader = nodes[0];
    }
    (partition.incoming, partition.leaving, partition.unsettled) = (None, Vec::new(), false);
    partition.revision += 1;

    // The log may go on beyond the old seal, or end before it.
    let first = LogIndex(last.index.0 + 1);
    if partition.seal().is_some() {
        partition.phase = Phase::Sealed(Fence { index: first, term });
    }
    let can_follow = |(node, it): &&Holder| {
        nodes.contains(node) && source.is_some_and(|(_, source)| it.log.can_follow(&source.log))
    };
    let kept = holders.iter().filter(can_follow).map(|&(node, _)| node).collect();
    Beginning { source: nodes[0], first, kept }
}
