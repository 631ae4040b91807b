//! Finds all that is wrong with the cluster, from the catalog and the nodes' reports.
//!
//! `system.problems`, `trefoil status`, `trefoil verify` and `GET /ready` only read this list, so they
//! cannot disagree.

use trefoil_catalog::{Catalog, risks, zone_risks};
use trefoil_model::{NodeId, Problem, ReplicaState, Result, Severity};

use crate::{Cluster, NodeReport, clocks};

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
    }
    problems.extend(catalog.aggregate_problems());
    problems.extend(catalog.filling_problems());
    problems.extend(catalog.users.problem());
    problems.extend(catalog.old_time_problems());
    problems.extend(catalog.trash_problems());
    problems.extend(catalog.usage().problem());
    problems.sort_by_key(|problem| problem.severity);
    problems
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
