//! A small catalog, for tests.

use std::time::Duration;

use trefoil_model::{Column, ColumnType, Stamp, Table, TableDefinition, TableId};

use crate::{Catalog, Change, NodeEntry, place};

pub const SECOND: i64 = 1_000_000;
pub const TABLE: TableId = TableId(1);

/// One table of one shard, kept for a minute, with a window for each of its first seconds.
pub fn catalog_with_windows(seconds: i64) -> Catalog {
    let table = Table::new(TableDefinition {
        name: "t".into(),
        columns: vec![Column { name: "time".into(), ty: ColumnType::Timestamp }],
        primary_key: vec!["time".into()],
        time_window: Some(Duration::from_secs(1)),
        retention: Some(Duration::from_secs(60)),
        ..TableDefinition::default()
    });
    let create = Change::CreateTable { table: table.unwrap().into(), request: 1 };
    let mut catalog = Catalog::default();
    for change in [create].into_iter().chain((0..seconds).map(open_window)) {
        catalog.apply(Stamp(0), &change).unwrap();
    }
    catalog
}

pub fn open_window(second: i64) -> Change {
    let shards = place(&[&NodeEntry::numbered(1, None)], &[], 1, 1, 0);
    Change::OpenWindow { table: TABLE, time: second * SECOND, shards }
}
