//! `system.trash`: the dropped tables and expired windows that can still be restored.

use std::collections::HashMap;
use std::sync::Arc;

use trefoil_catalog::{Catalog, TrashItem};
use trefoil_cluster::Cluster;

use super::computed::Columns;

pub(super) struct TrashRow {
    item: TrashItem,
    trashed: i64,
    kept_until: i64,
    /// Of the replicas that answer: the rows of one of each partition, and the bytes of all.
    rows: u64,
    bytes: u64,
}

pub(super) async fn trash(cluster: Arc<dyn Cluster>, catalog: Arc<Catalog>) -> Vec<TrashRow> {
    let mut sizes = HashMap::<_, (u64, u64)>::new();
    let reports = cluster.reports().await.into_iter().filter_map(|(_, report)| report.ok());
    for replica in reports.flat_map(|report| report.replicas) {
        let (rows, bytes) = sizes.entry(replica.partition).or_default();
        (*rows, *bytes) = (replica.stats.rows.max(*rows), *bytes + replica.stats.bytes);
    }
    let row = |item: TrashItem| {
        let sizes = || item.partitions().filter_map(|partition| sizes.get(&partition.id));
        TrashRow {
            rows: sizes().map(|&(rows, _)| rows).sum(),
            bytes: sizes().map(|&(_, bytes)| bytes).sum(),
            trashed: catalog.time.at(item.trashed),
            kept_until: catalog.time.at(item.kept_until),
            item,
        }
    };
    catalog.trash().into_iter().map(row).collect()
}

pub(super) fn columns(columns: &mut Columns<'_, TrashRow>) {
    columns.text("table_name", |row| Some(row.item.entry.table.name.clone()));
    columns.text("kind", |row| {
        Some(if row.item.window.is_some() { "window" } else { "table" }.into())
    });
    columns.time("window_start", |row| Some(row.item.window.as_ref()?.time.first));
    columns.time("trashed", |row| Some(row.trashed));
    columns.time("kept_until", |row| Some(row.kept_until));
    columns.integer("partitions", |row| Some(row.item.partitions().count()));
    columns.integer("rows", |row| Some(row.rows));
    columns.integer("bytes", |row| Some(row.bytes));
    columns.boolean("outdated", |row| Some(row.item.is_outdated));
}
