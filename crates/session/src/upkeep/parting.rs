//! Stores an aggregate's buckets before a drop parts it from its table, since it then has no others. So would a restore of
//! it alone, and so they are stored before a backup too.

use std::time::Duration;

use trefoil_catalog::Redefinition;
use trefoil_model::{ColumnEdit, Edit, Error, Result, TableId, TimeRange, TimeSet};

use super::keeping::is_of_the_query;
use crate::Session;

/// A drop or a backup must work whatever keeps buckets from being stored, a full disk above all. The rows stay in the trash, or in the backup.
const PATIENCE: Duration = Duration::from_secs(20);

impl Session {
    /// For the aggregates that read a table or a column which these changes drop.
    pub(crate) async fn store_before_parting(&mut self, changes: &[Redefinition]) {
        let catalog = self.engine.cluster().catalog();
        for change in changes {
            let (table, column) = match *change {
                Redefinition::Drop(table) => (table, None),
                Redefinition::Edit(table, Edit::Column(at, ColumnEdit::Drop)) => (table, Some(at)),
                _ => continue,
            };
            for (view, _) in catalog.aggregates_of(table).filter(|it| it.0.dropped.is_none()) {
                let raw = &catalog.tables[&table].table.name;
                if column.is_none_or(|at| view.table.may_use(raw, at)) {
                    let stored =
                        tokio::time::timeout(PATIENCE, self.store_all(view.id, table)).await;
                    if !matches!(stored, Ok(Ok(()))) {
                        let name = &view.table.name;
                        tracing::warn!(
                            "\"{name}\" has not stored all its buckets before a drop in \"{raw}\""
                        );
                    }
                }
            }
        }
    }

    /// For all aggregates. No writer waits for a backup, so a bucket that keeps getting rows is not stored.
    pub(crate) async fn store_before_backup(&self) {
        let catalog = self.engine.cluster().catalog();
        let all = catalog.tables_at(catalog.changed).filter(|it| it.table.continuous().is_some());
        let storing = async {
            for view in Vec::from_iter(all) {
                if let Err(error) | Ok(Some(error)) = self.store_what_it_can(view.id).await {
                    tracing::warn!(
                        "\"{}\" has not stored all its buckets before a backup: {error}",
                        view.table.name
                    );
                }
            }
        };
        if self.check_writable().is_ok() {
            let _ = tokio::time::timeout(PATIENCE, storing).await;
        }
    }

    /// Writers wait only for what they have reopened meanwhile.
    async fn store_all(&mut self, aggregate: TableId, table: TableId) -> Result<()> {
        self.store_what_it_can(aggregate).await?;
        self.hold_tables(vec![table]).await;
        self.store_what_it_can(aggregate).await?.map_or(Ok(()), Err)
    }

    /// It narrows a time on which the query fails to what is unstored, and halves that, down to single buckets.
    /// Returns the error of one of those.
    async fn store_what_it_can(&self, aggregate: TableId) -> Result<Option<Error>> {
        let catalog = self.engine.cluster().catalog();
        let Some(it) = catalog.tables.get(&aggregate).and_then(|it| it.table.continuous()) else {
            return Ok(None);
        };
        let (grid, mut failure) = (&it.holdings.grid, None);
        let mut left = Vec::from_iter(it.holdings.live().hull());
        while let Some(time) = left.pop() {
            match self.store_even_unended(aggregate, time).await {
                Err(error) if is_of_the_query(&error) => {
                    let cut = grid.bucket(time.last).first;
                    let unstored = self.unsettled(aggregate, time);
                    if !unstored.iter().eq([time]) {
                        left.extend(unstored.iter());
                    } else if time.first < cut {
                        let last = grid.bucket(time.first.midpoint(cut - 1)).last;
                        left.extend([
                            TimeRange { last, ..time },
                            TimeRange { first: last + 1, ..time },
                        ]);
                    }
                    failure = Some(error);
                }
                stored => stored?,
            }
        }
        Ok(failure)
    }

    /// The parts of a time that an aggregate has yet to store.
    fn unsettled(&self, aggregate: TableId, time: TimeRange) -> TimeSet {
        let catalog = self.engine.cluster().catalog();
        let it = catalog.tables.get(&aggregate).and_then(|it| it.table.continuous());
        it.map(|it| TimeSet::from(time).without(&it.holdings.settled())).unwrap_or_default()
    }
}
