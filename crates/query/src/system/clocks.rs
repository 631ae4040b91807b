//! `system.clocks`: each node's wall clock, beside the cluster's time.

use std::sync::Arc;

use trefoil_model::{NodeId, Result};

use super::computed::Columns;
use crate::{Cluster, NodeReport};

pub(super) struct ClockRow {
    node: NodeId,
    clock: i64,
    cluster_time: Option<i64>,
}

pub(super) async fn clocks(cluster: Arc<dyn Cluster>) -> Vec<ClockRow> {
    rows(&cluster.reports().await)
}

/// How far each node's clock is ahead of the cluster's time, in microseconds.
pub(super) fn leads(reports: &[(NodeId, Result<NodeReport>)]) -> Vec<(NodeId, i64)> {
    rows(reports).iter().filter_map(|row| Some((row.node, row.clock - row.cluster_time?))).collect()
}

fn rows(reports: &[(NodeId, Result<NodeReport>)]) -> Vec<ClockRow> {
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

pub(super) fn columns(columns: &mut Columns<'_, ClockRow>) {
    columns.integer("node", |row| Some(row.node.0));
    columns.time("clock", |row| Some(row.clock));
    columns.time("cluster_time", |row| row.cluster_time);
    columns.float("seconds_ahead", |row| Some((row.clock - row.cluster_time?) as f64 / 1e6));
}
