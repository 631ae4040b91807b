//! What a write takes for granted, which its leader checks once the write has its stamp.

pub(crate) mod overtaking;

use std::time::Duration;

use serde::{Deserialize, Serialize};
use trefoil_catalog::{Catalog, TablePremise};
use trefoil_model::{ErrorKind, Result, Stamp};

use self::overtaking::Waiter;

/// The most that a leader adds to a deadline for the time that it has held the write back.
const LONGEST_HOLD: Duration = Duration::from_secs(20);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Premise {
    pub table: TablePremise,
    /// It is not logged at a later stamp, since its client may have given up, and corrected the rows.
    pub deadline: Stamp,
    /// Whether the snapshot in which it found its table is older than its statement.
    pub is_presumed: bool,
    /// It travels [beside](overtaking::ForWaiter) the call.
    #[serde(skip)]
    pub waiter: Option<Waiter>,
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
    use trefoil_catalog::{Change, Feed, Feeds, UserChange};
    use trefoil_model::{Column, ColumnType, ShardKey, Table, TableDefinition, TableId, format};

    use super::*;

    fn with_a_table() -> (Catalog, TableId) {
        let mut catalog = Catalog { format: format::VERSION, ..Catalog::default() };
        let definition = Table::new(TableDefinition {
            name: "t".into(),
            columns: vec![Column { name: "time".into(), ty: ColumnType::Timestamp }],
            primary_key: vec!["time".into()],
            ..TableDefinition::default()
        });
        catalog
            .apply(Stamp(1), &Change::CreateTable { table: definition.unwrap().into(), request: 1 })
            .unwrap();
        (catalog, TableId(1))
    }

    #[test]
    fn a_presumed_write_is_refused_after_a_change_of_users_and_not_after_housekeeping() {
        let change = UserChange::Create("ada".into(), Vec::new());
        let of_users = Change::Users { change, request: 2, by: None };
        for (change, seen, is_presumed, holds) in [
            (&of_users, 1, true, false),
            (&of_users, 2, true, true),
            (&of_users, 1, false, true),
            (&Change::Expire, 1, true, true),
            (&Change::Together(vec![Change::Expire, of_users.clone()]), 1, true, false),
        ] {
            let ((mut catalog, table), seen) = (with_a_table(), Stamp(seen));
            catalog.apply(Stamp(2), change).unwrap();
            let table =
                TablePremise { table, seen, columns: Vec::new(), bucket: None, by_name: true };
            let premise = Premise { table, deadline: Stamp(3), is_presumed, waiter: None };
            assert_eq!(premise.check(&catalog, Stamp(3)).is_ok(), holds, "{change:?} {premise:?}");
        }
    }

    #[test]
    fn a_rival_bucket_stops_a_write_whose_snapshot_was_renewed_after_it_came() {
        let (mut catalog, table) = with_a_table();
        let buckets = ["north", "south"].map(|it| ShardKey::of([&it.into()]));
        let holds = buckets.map(|bucket| {
            let feeds =
                Feeds { buckets: vec![Feed::new(bucket, [].into_iter())], ..Feeds::default() };
            let seen = Stamp(catalog.changed.0 + 1);
            catalog.apply(seen, &Change::Feed(table, feeds.into())).unwrap();
            let (columns, bucket) = (Vec::new(), Some((buckets[0], 0)));
            let table = TablePremise { table, seen, columns, bucket, by_name: true };
            Premise { table, deadline: seen, is_presumed: false, waiter: None }
                .check(&catalog, seen)
                .is_ok()
        });
        assert_eq!(holds, [true, false]);
    }
}
