//! Each node's wall clock, beside the cluster's time.

use trefoil_model::{NodeId, Result};

use crate::NodeReport;

/// A row of `system.clocks`. Times are in microseconds since 1970.
pub struct ClockRow {
    /// The node.
    pub node: NodeId,
    /// What its wall clock said.
    pub clock: i64,
    /// The cluster's time then, if any voter of the catalog has answered.
    pub cluster_time: Option<i64>,
}

/// How far each node's clock is ahead of the cluster's time, in microseconds.
pub(crate) fn leads(reports: &[(NodeId, Result<NodeReport>)]) -> Vec<(NodeId, i64)> {
    rows(reports).iter().filter_map(|row| Some((row.node, row.clock - row.cluster_time?))).collect()
}

/// A row for each node that has answered.
pub fn rows(reports: &[(NodeId, Result<NodeReport>)]) -> Vec<ClockRow> {
    let reports = || reports.iter().filter_map(|(node, it)| Some((*node, it.as_ref().ok()?)));
    let known = cluster_time(reports().map(|(_, report)| report));
    let row = |(node, report): (_, &NodeReport)| ClockRow {
        node,
        clock: report.clock,
        cluster_time: report.cluster_time.or(known),
    };
    reports().map(row).collect()
}

/// As the catalog's leader has it, or else any voter.
fn cluster_time<'a>(reports: impl Iterator<Item = &'a NodeReport>) -> Option<i64> {
    let times = reports.filter_map(|report| Some((report.catalog_leader, report.cluster_time?)));
    times.max().map(|(_, time)| time)
}
