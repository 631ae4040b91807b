//! The one definition of "the cluster can lose any one zone".
//!
//! A zone can be lost if, in the catalog's group and in every partition, the sound voters outside it are a
//! majority. As for a node, this must hold for the voters as each sound member knows them.

use std::collections::BTreeMap;

use foldhash::HashMap;
use trefoil_model::{MemberId, NodeId, Problem, Severity};

use super::{Answers, Group, MAX_REASONS, groups, name_groups};
use crate::{Catalog, REPLICAS};

/// The kind of the problems that keep a cluster from losing a zone.
pub const ZONE_REDUNDANCY: &str = "zone_redundancy";

/// A problem for each zone that the cluster could not lose. One that has no zones has none.
pub fn zone_risks(catalog: &Catalog, answers: &Answers) -> Vec<Problem> {
    let zones = catalog.zones();
    if zones.is_empty() {
        return Vec::new();
    }
    let members =
        zones.iter().flat_map(|(&zone, nodes)| nodes.iter().map(move |&node| (node, zone)));
    let zone_of = HashMap::from_iter(members);
    let mut dependants = BTreeMap::<_, Vec<_>>::new();
    for group in groups(catalog, answers) {
        let needed =
            group.needed_zones(&zone_of).unwrap_or_else(|| zones.keys().copied().collect());
        needed.into_iter().for_each(|zone| dependants.entry(zone).or_default().push(group.id));
    }

    let is_alone = |node: &&NodeId| !zone_of.contains_key(node) && !catalog.nodes[node].draining;
    let (severity, advice) = match zones.len() + catalog.nodes.keys().filter(is_alone).count() {
        ..REPLICAS => (Severity::Warning, "; that takes three zones"),
        _ => (Severity::Unhealthy, ""),
    };
    let total = catalog.partitions().count();
    let problem = |(zone, groups): (&str, Vec<_>)| {
        let groups = name_groups(&groups, total);
        let message = format!("cannot lose zone {zone}: {groups} would have no majority{advice}");
        severity.problem(ZONE_REDUNDANCY, message)
    };
    dependants.into_iter().take(MAX_REASONS).map(problem).collect()
}

impl Group<'_> {
    /// The zones without which it would have no sound majority, unless it has none as it is.
    fn needed_zones<'z>(&self, zone_of: &HashMap<NodeId, &'z str>) -> Option<Vec<&'z str>> {
        let is_sound = |member: &MemberId| self.flaw(*member).is_none();
        let reports = self.members().filter(is_sound).filter_map(|member| self.report(member));
        let mut rolls =
            Vec::from_iter(reports.flat_map(|it| [&it.voters].into_iter().chain(&it.next_voters)));
        rolls.dedup();
        rolls.first()?;
        let mut needed = Vec::new();
        for voters in rolls {
            let sound = Vec::from_iter(voters.iter().copied().filter(is_sound));
            let spare = sound.len().checked_sub(voters.len() / 2 + 1)?;
            let zones = || sound.iter().filter_map(|voter| zone_of.get(&voter.node).copied());
            needed.extend(zones().filter(|&zone| zones().filter(|&it| it == zone).count() > spare));
        }
        needed.sort_unstable();
        needed.dedup();
        Some(needed)
    }
}
