//! The columns of `system.memory`, `system.query_totals` and `system.slow_queries`. Their rows come from each
//! node's [monitor](crate::monitor).

use std::time::Duration;

use trefoil_model::NodeId;

use super::computed::Columns;
use super::queries::{phase_columns, query_columns};
use crate::monitor::{MemoryRow, SlowQuery, TotalsRow};

pub(super) fn millis(time: Duration) -> Option<f64> {
    Some(time.as_secs_f64() * 1000.0)
}

pub(super) fn memory_columns(columns: &mut Columns<'_, (NodeId, MemoryRow)>) {
    columns.integer("node", |(node, _)| Some(node.0));
    columns.text("share", |(_, row)| Some(row.share.clone()));
    columns.text("cache", |(_, row)| row.cache.clone());
    columns.integer("budget_bytes", |(_, row)| Some(row.budget_bytes));
    columns.integer("used_bytes", |(_, row)| row.used_bytes);
    for (at, name) in ["entries", "hits", "misses"].into_iter().enumerate() {
        columns.integer(name, |(_, row)| Some(row.lookups?[at]));
    }
    columns.text("purpose", |(_, row)| row.purpose.clone());
}

pub(super) fn totals_columns(columns: &mut Columns<'_, (NodeId, TotalsRow)>) {
    columns.time("minute", |(_, row)| Some(row.minute));
    columns.integer("node", |(node, _)| Some(node.0));
    columns.text("class", |(_, row)| Some(row.class.name().into()));
    columns.text("kind", |(_, row)| Some(row.kind.as_deref()?.into()));
    columns.text("user_name", |(_, row)| Some(row.client.as_ref()?.user.clone()));
    columns.integer("queries", |(_, row)| Some(row.sums.queries));
    columns.integer("slow", |(_, row)| Some(row.sums.slow));
    columns.integer("refused", |(_, row)| Some(row.sums.refused));
    columns.integer("failed", |(_, row)| Some(row.sums.failed));
    columns.integer("cancelled", |(_, row)| Some(row.sums.cancelled));
    columns.float("total_ms", |(_, row)| millis(row.sums.phases.total()));
    columns.float("max_ms", |(_, row)| millis(row.sums.longest));
    phase_columns(columns, |(_, row)| &row.sums.phases);
    columns.float("replica_cpu_ms", |(_, row)| millis(row.sums.replica_cpu));
    columns.integer("blocks", |(_, row)| Some(row.sums.blocks));
    columns.integer("rows", |(_, row)| Some(row.sums.rows));
}

pub(super) fn slow_columns(columns: &mut Columns<'_, (NodeId, SlowQuery)>) {
    query_columns(columns, |(_, slow)| &slow.query);
    columns.integer("skipped", |(_, slow)| Some(slow.skipped));
}
