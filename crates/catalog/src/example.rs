//! A small catalog, for tests.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use trefoil_model::{Column, ColumnType, Stamp, Table, TableDefinition, TableId};

use crate::{Catalog, Change, NodeEntry, Placement, ShardPlan};

pub const SECOND: i64 = 1_000_000;
pub const TABLE: TableId = TableId(1);

pub fn at(second: i64) -> Stamp {
    Stamp(second * SECOND)
}

/// A table with windows of a second, which keeps them for so many seconds.
pub fn create_table(name: &str, shards: u32, retention: Option<u64>) -> Change {
    static REQUESTS: AtomicU64 = AtomicU64::new(0);
    let table = Table::new(TableDefinition {
        name: name.into(),
        columns: vec![Column { name: "time".into(), ty: ColumnType::Timestamp }],
        primary_key: vec!["time".into()],
        shards: Some(shards),
        time_window: Some(Duration::from_secs(1)),
        retention: retention.map(Duration::from_secs),
        ..TableDefinition::default()
    });
    let request = REQUESTS.fetch_add(1, Ordering::Relaxed);
    Change::CreateTable { table: table.unwrap().into(), request }
}

/// One table of one shard, kept for a minute, with a window for each of its first seconds.
pub fn catalog_with_windows(seconds: i64) -> Catalog {
    let mut catalog = Catalog::default();
    for change in [create_table("t", 1, Some(60))].into_iter().chain((0..seconds).map(open_window))
    {
        catalog.apply(Stamp(0), &change).unwrap();
    }
    catalog
}

pub fn open_window(second: i64) -> Change {
    open_window_of(TABLE, second)
}

pub fn open_window_of(table: TableId, second: i64) -> Change {
    let member = NodeEntry::numbered(1, None).member;
    let replicas = vec![Placement { member, layout: 0, newcomer: false }];
    let shards = vec![ShardPlan { replicas, leader: member.node }];
    Change::OpenWindow {
        table,
        time: second * SECOND,
        shards,
        map: Default::default(),
        within: None,
    }
}

/// The second at which each window that a snapshot sees begins.
pub fn seen_at(catalog: &Catalog, stamp: Stamp) -> Vec<i64> {
    catalog.tables[&TABLE].as_of(stamp).windows.keys().map(|first| first / SECOND).collect()
}
