//! What a write takes for granted, which its leader checks once the write has its stamp.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use trefoil_catalog::{Catalog, TablePremise};
use trefoil_model::{ErrorKind, Result, Stamp};

/// The most that a leader adds to a deadline for the time that it has held the write back.
const LONGEST_HOLD: Duration = Duration::from_secs(20);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Premise {
    pub table: TablePremise,
    /// It is not logged at a later stamp, since its client may have given up, and corrected the rows.
    pub deadline: Stamp,
    /// Whether the snapshot in which it found its table is older than its statement.
    pub is_presumed: bool,
}

pub(crate) fn missed_its_deadline() -> trefoil_model::Error {
    ErrorKind::Unavailable.error("the write was too long on its way")
}

impl Premise {
    pub(super) fn held_for(self, time: Duration) -> Self {
        Self { deadline: self.deadline.plus(time.min(LONGEST_HOLD)), ..self }
    }

    /// Fails unless the write may be logged at `stamp`. The catalog must have every change below that.
    pub(super) fn check(&self, catalog: &Catalog, stamp: Stamp) -> Result<()> {
        if stamp > self.deadline {
            return Err(missed_its_deadline());
        }
        if self.is_presumed {
            catalog.check_not_redefined_since(self.table.seen)?;
        }
        self.table.check(catalog, stamp)
    }
}

#[cfg(test)]
mod tests {
    use trefoil_catalog::{Change, Feed, Feeds};
    use trefoil_model::{Column, ColumnType, ShardKey, Table, TableDefinition, TableId};

    use super::*;

    #[test]
    fn a_rival_bucket_stops_a_write_whose_snapshot_was_renewed_after_it_came() {
        let (mut catalog, table) = (Catalog::default(), TableId(1));
        let definition = Table::new(TableDefinition {
            name: "t".into(),
            columns: vec![Column { name: "time".into(), ty: ColumnType::Timestamp }],
            primary_key: vec!["time".into()],
            ..TableDefinition::default()
        });
        catalog
            .apply(Stamp(1), &Change::CreateTable { table: definition.unwrap().into(), request: 1 })
            .unwrap();
        let buckets = ["north", "south"].map(|it| ShardKey::of([&it.into()]));
        let holds = buckets.map(|bucket| {
            let feeds =
                Feeds { buckets: vec![Feed::new(bucket, [].into_iter())], ..Feeds::default() };
            let seen = Stamp(catalog.changed.0 + 1);
            catalog.apply(seen, &Change::Feed(table, feeds.into())).unwrap();
            let (columns, bucket) = (Vec::new(), Some((buckets[0], 0)));
            let table = TablePremise { table, seen, columns, bucket, by_name: true };
            Premise { table, deadline: seen, is_presumed: false }.check(&catalog, seen).is_ok()
        });
        assert_eq!(holds, [true, false]);
    }
}
