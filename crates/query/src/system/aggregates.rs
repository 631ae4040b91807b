//! `system.continuous_aggregates`: which buckets of each are stored, a row for each range of them.

use std::sync::Arc;

use trefoil_catalog::TableEntry;
use trefoil_model::{Table, TimeRange};

use super::computed::Columns;

pub(super) struct Buckets {
    aggregate: Arc<Table>,
    state: &'static str,
    time: TimeRange,
}

pub(super) fn buckets(tables: &[Arc<TableEntry>]) -> Vec<Buckets> {
    let mut rows = Vec::new();
    for TableEntry { table, .. } in tables.iter().map(|it| &**it) {
        let Some(holdings) = table.continuous().map(|it| &it.holdings) else { continue };
        let (live, held, expired) = (holdings.live(), holdings.held(), holdings.expired());
        let unheld = match table.reads("") {
            true => ("outdated", live.intersect(&holdings.last_stored()).without(&held)),
            false => ("computed", live.without(&held)),
        };
        for (state, times) in [
            ("kept", holdings.frozen().without(&expired)),
            ("final", expired),
            ("stored", live.intersect(&held)),
            unheld,
        ] {
            rows.extend(times.iter().map(|time| Buckets { aggregate: table.clone(), state, time }));
        }
    }
    rows
}

pub(super) fn columns(columns: &mut Columns<'_, Buckets>) {
    columns.text("view_name", |row| Some(row.aggregate.name.clone()));
    columns.text("table_name", |row| {
        Some(row.aggregate.query()?.sources.first()?.table.clone()).filter(|it| !it.is_empty())
    });
    columns.text("state", |row| Some(row.state.into()));
    columns.time("range_start", |row| Some(row.time.first).filter(|&it| it > i64::MIN));
    columns.time("range_end", |row| row.time.last.checked_add(1));
}
