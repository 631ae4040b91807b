//! What a statement takes for granted about its table, until its commit.
//!
//! A premise holds if the catalog remembers each change since the statement, and each is
//! [harmless](trefoil_model::Table::check_takes_rows_of). Only leaders test premises, before they log anything.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_model::{ErrorKind, Result, ShardKey, Stamp, TableId};

use super::CommitRecord;
use crate::{Catalog, Partition, TableEntry, table_was_dropped};

/// What a statement that writes takes for granted about its table.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TablePremise {
    /// The table.
    pub table: TableId,
    /// The snapshot in which the statement found the table.
    pub seen: Stamp,
    /// The columns that the statement gives values.
    pub columns: Vec<usize>,
    /// As its [rows](trefoil_model::Gathered::bucket) have it.
    pub bucket: Option<(ShardKey, u64)>,
    /// Whether a client named the table and the columns. The cluster's own writes go by ids.
    pub by_name: bool,
}

impl TablePremise {
    /// Fails if the statement's names no longer mean at `stamp` what they meant to it.
    pub fn check(&self, catalog: &Catalog, stamp: Stamp) -> Result<()> {
        let Some(entry) = catalog.tables.get(&self.table) else { return Ok(()) };
        // The rivals may have been counted before the snapshot was last renewed.
        if self.bucket.is_some_and(|(it, rivals)| entry.lineage.feeds.rivals_of(it) > rivals) {
            return Err(ErrorKind::Conflict.error("another bucket has begun to feed these series"));
        }
        if !self.by_name || !catalog.may_be_redefined(self.seen, stamp)? {
            return Ok(());
        }
        entry.check_only_harmless_changes((self.seen, stamp), &self.columns)
    }

    /// The same, for a query at `stamp` that must show the statement's rows. Those of a dropped table would be missing.
    pub fn check_for_query(&self, catalog: &Catalog, stamp: Stamp) -> Result<()> {
        let dropped = catalog.tables.get(&self.table).and_then(|it| it.dropped);
        if dropped.is_some_and(|it| it <= stamp) {
            return Err(table_was_dropped());
        }
        self.check(catalog, stamp)
    }
}

impl Catalog {
    /// Fails unless all that a transaction has written, or has read serializably, means at `stamp` what it meant then.
    pub fn check_premises(&self, record: &CommitRecord, stamp: Stamp) -> Result<()> {
        record.premises.iter().try_for_each(|premise| premise.check(self, stamp))?;
        let Some((snapshot, read)) = &record.serializable else { return Ok(()) };
        if read.is_empty() || !self.may_be_redefined(*snapshot, stamp)? {
            return Ok(());
        }
        read.iter().try_for_each(|id| {
            let entry = self.tables.get(id).ok_or_else(|| {
                let error = ErrorKind::Conflict.error("a table that was read has been purged");
                error.with_hint("Run the transaction again.")
            })?;
            let columns = entry.table_as_of(*snapshot).declared().into_iter().map(|it| it.0);
            entry.check_only_harmless_changes((*snapshot, stamp), &Vec::from_iter(columns))
        })
    }

    /// Fails if a snapshot at `seen` lacks a partition, since it was in the trash then, or has replaced one that the snapshot has.
    /// What a statement has read there, or reads later, would be from other rows than it writes to.
    pub fn check_window_since(&self, partition: &Partition, seen: Stamp) -> Result<()> {
        let has_it = |entry: &Arc<TableEntry>| {
            let window = entry.window_at(partition.time.first);
            window.is_some_and(|all| all.partitions.iter().any(|it| it.id == partition.id))
        };
        match self.tables.get(&partition.table) {
            Some(now) if has_it(now) && !has_it(&now.as_of(seen)) => Err(ErrorKind::Conflict
                .error("a window of the table was restored or replaced after the snapshot")
                .with_hint("Run the transaction again.")),
            _ => Ok(()),
        }
    }

    /// False if no definition has changed between two stamps. Fails if one may have, and the catalog has forgotten how.
    fn may_be_redefined(&self, seen: Stamp, stamp: Stamp) -> Result<bool> {
        if self.redefined.min(stamp) <= seen {
            return Ok(false);
        } else if seen < self.changed.horizon() {
            return Err(ErrorKind::Conflict
                .error("definitions have changed since a statement that is over 15 minutes old")
                .with_hint("Run the transaction again."));
        }
        Ok(true)
    }
}

impl TableEntry {
    fn check_only_harmless_changes(
        &self,
        (seen, stamp): (Stamp, Stamp),
        columns: &[usize],
    ) -> Result<()> {
        if let Some((old, new)) = self.name_at(seen).zip(self.name_at(stamp))
            && old != new
        {
            let error = ErrorKind::Conflict.error(format!("table \"{old}\" was renamed meanwhile"));
            return Err(error.with_hint("Run the statement again."));
        }
        let (before, now) = (self.table_as_of(seen), self.table_as_of(stamp));
        now.check_takes_rows_of(&before, columns)?;
        if columns.is_empty() {
            return Ok(());
        }
        // The two ends do not show a default that has filled a new column and been dropped since, nor `on_duplicate`.
        let is_new = |at: usize| before.declared_at(at).is_none() && !now.hides(at);
        for (_, former) in self.former_declarations.iter().filter(|it| seen < it.0 && it.0 <= stamp)
        {
            if former.may_hide_a_change() && now.materialized().is_none() {
                now.check_takes_rows_of_any_rule()?;
            }
            let mut omitted =
                former.columns().filter(|it| is_new(it.0) && !columns.contains(&it.0));
            omitted.try_for_each(|(at, column)| now.check_may_be_omitted(at, column))?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests;
