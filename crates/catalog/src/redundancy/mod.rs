//! The one definition of "the cluster can lose any one node".
//!
//! The catalog says only which members a Raft group *should* have. A rebuilt replica is in the catalog
//! before its group has made it a voter, and a voter may be running and yet be unable to vote. So the
//! verdict rests on what the members themselves report. A member is *sound* if it answers, may vote,
//! has room, follows a leader closely and holds a whole copy. The cluster can lose any one node if, for
//! the catalog's group and for every partition, in the trash or not:
//!
//! - at least three of the members that the catalog names are sound, so that two copies would be left
//!   to rebuild from, and
//! - the sound voters would still be a majority without any one of them. This must hold for the voters
//!   as each sound member knows them, and for those of a change that is under way. Learners never count.
//!
//! A node that holds nothing matters too, if it is silent and may be about to count: a replica that it was
//! building may be accepted, or a new window may have been placed on it a moment ago.
//!
//! A sealed partition needs no leader, since its group sleeps. It still needs its voters, to take a
//! late write and to replace a replica.

mod zones;

use std::collections::{BTreeMap, BTreeSet, HashMap};

use serde::{Deserialize, Serialize};
use trefoil_model::{MemberId, NodeId, PartitionId, Problem, Severity};

pub use self::zones::{ZONE_REDUNDANCY, zone_risks};
use crate::{Catalog, REPLICAS};

/// The kind of the problem that a cluster of one or two nodes always has.
pub const TOO_FEW_NODES: &str = "too_few_nodes";

/// Beyond this many different reasons, the rest are only counted.
const MAX_REASONS: usize = 20;
/// How many of the partitions that share a reason are named.
const MAX_NAMED: usize = 3;

/// What a running member of a Raft group says about itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberReport {
    /// The voters, as far as it knows.
    pub voters: Vec<MemberId>,
    /// The voters after a change that is in its log, and has yet to take effect.
    pub next_voters: Option<Vec<MemberId>>,
    /// Whether it leads, or knows who does.
    pub has_leader: bool,
    /// If it leads: the members whose logs are far behind its own.
    pub lagging: Vec<MemberId>,
    /// What it waits for before it may vote.
    pub doubt: Option<String>,
    /// Whether that is only because most of its group is away, which is no fault of its node's.
    pub lacks_only_a_majority: bool,
    /// Whether it has no room for more entries.
    pub is_full: bool,
    /// Whether its state machine is damaged, or is being copied from a peer.
    pub lacks_copy: bool,
}

/// What one node says about all its members.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Memberships {
    /// Which of the node's disks it runs on.
    pub incarnation: u32,
    /// The version of its copy of the catalog.
    pub catalog_version: u64,
    /// Whether it has been asked to stop.
    pub is_stopping: bool,
    /// If it leads the catalog: the nodes that have been silent for so long that nothing which was
    /// planned for them can still be on its way.
    pub long_silent: Vec<NodeId>,
    /// Its member of each group.
    pub groups: HashMap<PartitionId, MemberReport>,
}

/// The reports of the nodes that answered.
pub type Answers<'a> = HashMap<NodeId, &'a Memberships>;

/// Every reason why the cluster cannot lose any one node. If there is none, it can.
pub fn risks(catalog: &Catalog, answers: &Answers) -> Vec<Problem> {
    let mut reasons = BTreeMap::<_, Vec<_>>::new();
    for group in groups(catalog, answers) {
        for reason in group.shortcomings() {
            reasons.entry((Severity::AtRisk, reason)).or_default().push(group.id);
        }
        if !group.has_majority() {
            let why = group.why_no_stand_in().unwrap_or_default();
            reasons.entry((Severity::Unavailable, why)).or_default().push(group.id);
        }
    }

    let total = catalog.partitions().count();
    let mut problems = Vec::from_iter(too_few_nodes(catalog.nodes.len()));
    if answers.values().any(|node| node.catalog_version > catalog.version) {
        let message = "cannot tell whether a node can be lost: this node's catalog is behind";
        problems.push(Severity::AtRisk.problem("redundancy", message));
    }
    if reasons.is_empty() {
        let is_newly_silent = |node: &&NodeId| {
            !answers.contains_key(node) && !answers.values().any(|it| it.long_silent.contains(node))
        };
        let takers =
            catalog.nodes.iter().filter(|(_, entry)| !entry.draining).map(|(node, _)| node);
        problems.extend(takers.filter(is_newly_silent).take(MAX_REASONS).map(|node| {
            let message = format!("cannot lose a node: node {node} has only just fallen silent");
            Severity::AtRisk.problem("redundancy", message)
        }));
    }
    let unlisted = reasons.len().saturating_sub(MAX_REASONS);
    if unlisted > 0 {
        let message = format!("cannot lose a node, for {unlisted} more reasons than are listed");
        problems.push(Severity::AtRisk.problem("redundancy", message));
    }
    for ((severity, reason), groups) in reasons.into_iter().skip(unlisted) {
        let groups = name_groups(&groups, total);
        problems.push(match severity {
            Severity::Unavailable => severity.problem(
                "no_majority",
                format!("no majority, so writes are refused: {groups}{reason}"),
            ),
            _ => {
                severity.problem("redundancy", format!("cannot lose a node: in {groups}, {reason}"))
            }
        });
    }
    problems
}

/// Why the cluster cannot do without a member's disk, unless each of its groups has two sound copies and a
/// sound majority that are not its own.
pub fn why_needed(catalog: &Catalog, answers: &Answers, member: MemberId) -> Option<String> {
    if answers.values().any(|node| node.catalog_version > catalog.version) {
        return Some("the catalog is changing".into());
    }
    let needed = groups(catalog, answers).filter(|group| group.needs(member));
    let needed: Vec<_> = needed.map(|group| group.id).collect();
    let groups = name_groups(&needed, catalog.partitions().count());
    (!needed.is_empty()).then(|| format!("too few others are sound in {groups}"))
}

/// Why a node does not yet stand in for the one that it was before it lost its disk or its mark.
///
/// This needs no other node's report, and is `None` on a node that merely takes over a replica.
pub fn own_shortcoming(catalog: &Catalog, node: NodeId, own: &Memberships) -> Option<String> {
    let (me, answers) = (MemberId { node, incarnation: own.incarnation }, [(node, own)].into());
    let is_missing = |group: &Group| {
        let is_awaited = |report: &MemberReport| {
            let is_needed = report.voters.len() < REPLICAS
                || report.voters.iter().any(|&voter| !catalog.is_current(voter));
            let is_doubted = report.doubt.is_some() && !report.lacks_only_a_majority;
            if report.voters.contains(&me) { is_doubted } else { is_needed }
        };
        let mut here = group.wanted.iter().filter(|member| member.node == node);
        here.any(|&member| member != me || group.report(me).is_some_and(is_awaited))
    };
    let missing: Vec<_> = groups(catalog, &answers).filter(is_missing).map(|it| it.id).collect();
    let groups = name_groups(&missing, catalog.partitions().count());
    (!missing.is_empty()).then(|| format!("this node has yet to earn its vote in {groups}"))
}

fn too_few_nodes(nodes: usize) -> Option<Problem> {
    let message = match nodes {
        0 | 1 => "one node alone has no redundancy: it keeps one copy, in one layout",
        2 => "two nodes have no redundancy for writes: losing either one stops them",
        _ => return None,
    };
    Some(Severity::AtRisk.problem(TOO_FEW_NODES, message))
}

/// Such as `the catalog and 4 of 12 partitions (2, 3, 5, ...)`.
fn name_groups(groups: &[PartitionId], total: usize) -> String {
    let partitions = groups.strip_prefix(&[PartitionId::CATALOG]).unwrap_or(groups);
    let mut parts = Vec::from_iter((partitions.len() < groups.len()).then(|| "the catalog".into()));
    if !partitions.is_empty() {
        let mut ids: Vec<_> = partitions.iter().take(MAX_NAMED).map(|id| id.to_string()).collect();
        ids.extend((partitions.len() > MAX_NAMED).then(|| "...".into()));
        parts.push(format!("{} of {total} partitions ({})", partitions.len(), ids.join(", ")));
    }
    parts.join(" and ")
}

/// One Raft group, as the catalog means it to be and as its members report it.
struct Group<'a> {
    catalog: &'a Catalog,
    answers: &'a Answers<'a>,
    id: PartitionId,
    wanted: Vec<MemberId>,
    /// Members that the catalog has replaced, and that may still vote.
    leaving: Vec<MemberId>,
    /// The member that is being built.
    incoming: Option<MemberId>,
    needs_leader: bool,
}

/// The catalog's own group comes first.
fn groups<'a>(catalog: &'a Catalog, answers: &'a Answers) -> impl Iterator<Item = Group<'a>> {
    let (wanted, leaving) = (catalog.voters.clone(), catalog.leaving_voters.clone());
    let own = Group {
        catalog,
        answers,
        id: PartitionId::CATALOG,
        wanted,
        leaving,
        incoming: None,
        needs_leader: true,
    };
    let partitions = catalog.partitions().map(move |partition| Group {
        catalog,
        answers,
        id: partition.id,
        wanted: partition.replicas.iter().map(|replica| replica.member).collect(),
        leaving: partition.leaving.iter().map(|replica| replica.member).collect(),
        incoming: partition.incoming.map(|incoming| incoming.placement.member),
        needs_leader: partition.seal().is_none(),
    });
    [own].into_iter().chain(partitions)
}

impl Group<'_> {
    fn node(&self, member: MemberId) -> Option<&Memberships> {
        let node = self.answers.get(&member.node).copied();
        node.filter(|node| node.incarnation == member.incarnation)
    }

    fn report(&self, member: MemberId) -> Option<&MemberReport> {
        self.node(member)?.groups.get(&self.id)
    }

    fn members(&self) -> impl Iterator<Item = MemberId> {
        self.wanted.iter().chain(&self.leaving).copied()
    }

    /// Why a member is not sound.
    fn flaw(&self, member: MemberId) -> Option<String> {
        let is_lagging = || {
            let mut reports = self.members().filter_map(|peer| self.report(peer));
            reports.any(|report| report.lagging.contains(&member))
        };
        let flaw = match (self.node(member), self.report(member)) {
            _ if !self.catalog.is_current(member) => "lost its copy with an earlier disk",
            (None, _) => "does not answer",
            (Some(node), _) if node.is_stopping => "is stopping",
            // It could not reach a node whose disk or address it has yet to hear of.
            (Some(node), _) if node.catalog_version < self.catalog.nodes_version => {
                "has an old copy of the catalog"
            }
            (_, None) => "has no running member",
            (_, Some(MemberReport { doubt: Some(doubt), .. })) => &format!("cannot vote: {doubt}"),
            (_, Some(report)) if report.lacks_copy => "has no whole copy",
            (_, Some(report)) if report.is_full => "has no room",
            (_, Some(report)) if self.needs_leader && !report.has_leader => "knows of no leader",
            _ if is_lagging() => "is catching up",
            _ => return None,
        };
        Some(format!("node {} {flaw}", member.node))
    }

    /// Why the group could not lose any one node.
    fn shortcomings(&self) -> BTreeSet<String> {
        // A cluster of one or two nodes is told once that it is too small, and not for each group.
        let nodes = self.catalog.nodes.len();
        let at_most = if nodes < REPLICAS { nodes } else { usize::MAX };
        let mut found = BTreeSet::new();
        let mut require = |members: &[MemberId], sound: usize| {
            let flaws: Vec<_> = members.iter().filter_map(|&member| self.flaw(member)).collect();
            if members.len() - flaws.len() >= sound.min(at_most) {
                return;
            }
            found.extend(flaws);
            let absent = self.wanted.iter().filter(|wanted| !members.contains(wanted));
            found.extend(absent.map(|&member| {
                self.flaw(member).unwrap_or_else(|| format!("node {} has no vote yet", member.node))
            }));
            if found.is_empty() {
                found.insert(format!("only {} of {REPLICAS} members exist", members.len()));
            }
        };

        require(&self.wanted, REPLICAS);
        let sound = self.members().filter(|&member| self.flaw(member).is_none());
        for report in sound.filter_map(|member| self.report(member)) {
            for voters in [&report.voters].into_iter().chain(&report.next_voters) {
                require(voters, (voters.len() / 2 + 2).max(REPLICAS));
            }
        }
        let is_gone = |&new: &MemberId| self.node(new).is_none() && found.is_empty();
        let gone = self.incoming.filter(is_gone).map(|new| new.node);
        found.extend(
            gone.map(|node| format!("a replica is moving to node {node}, which is silent")),
        );
        found
    }

    /// Whether it would lack a majority, or a second copy, without `member`.
    fn needs(&self, member: MemberId) -> bool {
        let is_sound = |other: &&MemberId| **other != member && self.flaw(**other).is_none();
        let sound = |members: &[MemberId]| members.iter().filter(is_sound).count();
        let reports = self.members().filter_map(|it| self.report(it));
        let mut rolls = reports.flat_map(|it| [&it.voters].into_iter().chain(&it.next_voters));
        (self.members().any(|it| it == member) && sound(&self.wanted) < REPLICAS - 1)
            || rolls.any(|voters| voters.contains(&member) && sound(voters) <= voters.len() / 2)
    }

    /// Why a member that answers cannot stand in for a missing one, if the group has only two voters.
    fn why_no_stand_in(&self) -> Option<String> {
        let mut rolls = self.members().filter_map(|it| self.report(it)).map(|it| &it.voters);
        let voters = rolls.find(|voters| voters.len() == 2)?;
        let missing = voters.iter().find(|it| self.node(**it).is_none())?.node;
        let back = self.members().find(|it| !voters.contains(it) && self.node(*it).is_some())?.node;
        Some(format!(
            "; node {back} can get its vote back only with node {missing}, so start that on its disk, \
             or give it up with `trefoil recover --lost {missing}`"
        ))
    }

    /// Whether any member knows of voters of which a majority can vote.
    fn has_majority(&self) -> bool {
        let can_vote =
            |voter: &&MemberId| self.report(**voter).is_some_and(|it| it.doubt.is_none());
        let mut reports = self.members().filter_map(|member| self.report(member));
        reports
            .any(|report| report.voters.iter().filter(can_vote).count() > report.voters.len() / 2)
    }
}

#[cfg(test)]
mod tests;
