//! `system.clocks`: each node's wall clock, beside the cluster's time.

use std::sync::Arc;

use trefoil_cluster::Cluster;
use trefoil_cluster::clocks::{ClockRow, rows};

use super::computed::Columns;

pub(super) async fn clocks(cluster: Arc<dyn Cluster>) -> Vec<ClockRow> {
    rows(&cluster.reports().await)
}

pub(super) fn columns(columns: &mut Columns<'_, ClockRow>) {
    columns.integer("node", |row| Some(row.node.0));
    columns.time("clock", |row| Some(row.clock));
    columns.time("cluster_time", |row| row.cluster_time);
    columns.float("seconds_ahead", |row| Some((row.clock - row.cluster_time?) as f64 / 1e6));
}
