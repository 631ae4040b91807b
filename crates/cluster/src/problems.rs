//! Finds all that is wrong with the cluster, from the catalog and the nodes' reports.
//!
//! `system.problems`, `trefoil status`, `trefoil verify` and `GET /ready` only read this list, so they
//! cannot disagree.

use trefoil_catalog::{Catalog, risks, zone_risks};
use trefoil_model::{NodeId, Problem, ReplicaState, Result, Severity};

use crate::{Cluster, NodeReport, clocks};

/// The kind of the one warning that delays the next restart, although no data is at risk.
pub const COLD_CACHES: &str = "cold_caches";
/// By when a node has opened its replicas and caught up, as a rule.
const NEW_FOR_SECONDS: f64 = 300.0;

/// Asks every node how it is, and lists the cluster's problems, the gravest last. It needs no majority.
pub async fn find_problems(cluster: &dyn Cluster) -> Vec<Problem> {
    let reports = cluster.reports().await;
    problems(&cluster.catalog(), &reports)
}

fn problems(catalog: &Catalog, reports: &[(NodeId, Result<NodeReport>)]) -> Vec<Problem> {
    let answered =
        || reports.iter().filter_map(|(node, report)| Some((*node, report.as_ref().ok()?)));
    let mut problems = Vec::new();
    for (node, _) in reports.iter().filter(|(_, report)| report.is_err()) {
        let is_draining = catalog.nodes.get(node).is_some_and(|entry| entry.draining);
        if !(is_draining && catalog.is_empty_handed(*node)) {
            problems.push(Severity::Unhealthy.problem("node_down", format!("node {node} is down")));
        }
    }
    problems.extend(answered().flat_map(|(_, report)| report.problems.iter().cloned()));
    problems.extend(answered().filter_map(|(node, report)| failed_replicas(node, report)));
    let memberships = answered().map(|(node, report)| (node, &report.memberships));
    let answers = memberships.collect();
    problems.extend(risks(catalog, &answers));
    problems.extend(zone_risks(catalog, &answers));
    problems.extend(catalog.clock_problems(&clocks::leads(reports)));
    if answered().any(|(_, report)| report.formats[0] < report.formats[1]) {
        let unfinished =
            "an upgrade is under way: once every node runs the new release, run FINISH UPGRADE";
        problems.push(Severity::Warning.problem("upgrade_unfinished", unfinished.to_owned()));
        problems.extend(catalog.waiting_fixes());
    }
    keep_cold_caches_of_new(&mut problems, answered().map(|(node, it)| (node, it.uptime_seconds)));
    problems.extend(catalog.aggregate_problems());
    problems.extend(catalog.filling_problems());
    problems.extend(catalog.users.problem());
    problems.extend(catalog.old_time_problems());
    problems.extend(catalog.doubted_figure_problems());
    problems.extend(catalog.trash_problems());
    problems.extend(catalog.usage().problem());
    problems.sort_by_key(|problem| problem.severity);
    problems
}

/// What a node says of another that its dashboards have lately had to go round.
pub fn cold_caches(node: NodeId) -> Problem {
    let message = format!("node {node} has just started, and dashboards are filling its caches");
    Severity::Warning.problem(COLD_CACHES, message)
}

/// Keeps one such warning for each node that has indeed started lately. So a node that keeps failing delays no restart for ever.
fn keep_cold_caches_of_new(
    problems: &mut Vec<Problem>,
    uptimes: impl Iterator<Item = (NodeId, f64)>,
) {
    let claimed = Vec::from_iter(problems.extract_if(.., |it| it.kind == COLD_CACHES));
    let new = uptimes.filter(|&(_, seconds)| seconds < NEW_FOR_SECONDS);
    problems.extend(new.map(|(node, _)| cold_caches(node)).filter(|it| claimed.contains(it)));
}

fn failed_replicas(node: NodeId, report: &NodeReport) -> Option<Problem> {
    let mut failed = report.replicas.iter().filter_map(|replica| match &replica.state {
        ReplicaState::Failed(why) => Some((replica.partition, why)),
        _ => None,
    });
    let ((partition, why), count) = (failed.next()?, 1 + failed.count());
    let message = format!(
        "{count} of node {node}'s replicas have failed, such as that of partition {partition}: {why}. \
         Restart the node to try again. If all of a partition's fail again, drop its table and restore \
         it from a backup"
    );
    Some(Severity::Unhealthy.problem("replica_failed", message))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cold_caches_are_told_once_and_only_of_nodes_that_answer_and_have_just_started() {
        let other = Severity::Warning.problem("other", String::new());
        let mut problems = Vec::from([1, 2, 1, 3].map(|node| cold_caches(NodeId(node))));
        problems.push(other.clone());
        let uptimes = [(NodeId(1), 5.0), (NodeId(2), 900.0), (NodeId(4), 5.0)];
        keep_cold_caches_of_new(&mut problems, uptimes.into_iter());
        assert_eq!(problems, [other, cold_caches(NodeId(1))]);
    }
}
