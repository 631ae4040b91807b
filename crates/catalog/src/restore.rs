//! Tables that are being restored from a backup.
//!
//! Such a table has windows and replicas like any other, but no snapshot sees it, so nobody can read or
//! write it. When every partition has its rows, [one change](Completion) makes all the tables visible and adds the users.
//! A restore that stops before that has therefore restored nothing. Its tables are removed when it gives
//! up, when another restore begins with the same names, or when its lease runs out.

mod completion;
mod namesakes;
#[cfg(test)]
mod rights_tests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trefoil_model::{Client, ErrorKind, Result, Secret, Stamp, Table, TableId};

pub use self::completion::Completion;
use crate::{Catalog, Original, TableEntry, User};

/// How long unseen tables are kept after their restore, or their connection, was last heard from.
pub const RESTORE_LEASE: Duration = Duration::from_secs(600);

/// One step of a restore. Each is harmless the second time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RestoreStep {
    /// Creates these tables, unseen.
    Begin(Vec<Arc<Table>>),
    /// Extends the lease.
    Renew,
    /// Makes the tables visible, and adds those of the users whose names are free.
    Finish {
        /// How many tables it began with.
        tables: usize,
        /// The backup's users.
        users: Vec<(String, Arc<User>)>,
        /// The [key of the decoys](crate::Secrets::decoys) that stood beside them.
        decoys: Option<Secret>,
        /// Who asked for those users. Nothing changes unless that client still has the right.
        by: Option<Arc<Client>>,
    },
    /// Removes the tables, unless they are visible.
    Abandon,
    /// Says when the backup was taken, and of which tables, once all their windows are open. Since format 17.
    Trace(i64, Vec<Option<Original>>),
    /// Ties a view that is restored alone to tables of this cluster, by the positions of its sources.
    Tie(BTreeMap<usize, TableId>),
    /// Says how many of each table's last columns were added to it. Since format 20.
    NoteAdded(Vec<usize>),
}

impl Catalog {
    /// The tables of the restore that has this `request`, in the order in which it named them.
    pub fn tables_of_restore(&self, request: u64) -> impl Iterator<Item = &Arc<TableEntry>> {
        self.tables.values().filter(move |entry| entry.request == request)
    }

    pub(crate) fn restore(&mut self, stamp: Stamp, request: u64, step: &RestoreStep) -> Result<()> {
        let is_unfinished = |it: &TableEntry| it.request == request && it.restoring.is_some();
        let lease = Some(stamp.plus(RESTORE_LEASE));
        match step {
            RestoreStep::Begin(_) if self.tables_of_restore(request).next().is_some() => {}
            RestoreStep::Begin(tables) => {
                for table in tables {
                    self.tables
                        .retain(|_, it| it.restoring.is_none() || it.table.name != table.name);
                    self.add_table(stamp, table, request)?.restoring = lease;
                }
            }
            RestoreStep::Renew => {
                let own = self.tables.values_mut().filter(|it| is_unfinished(it));
                own.for_each(|entry| Arc::make_mut(entry).restoring = lease);
            }
            RestoreStep::Finish { tables, users, decoys, by } => {
                if self.tables_of_restore(request).count() != *tables {
                    return Err(restore_was_dropped());
                }
                let own = self.tables.values().filter(|it| is_unfinished(it));
                let own = Vec::from_iter(own.map(|it| (it.id, it.table.clone())));
                // It has finished before, and one of its users may have been dropped since.
                if own.len() < *tables {
                    return Ok(());
                }
                by.iter().try_for_each(|client| self.users.check_may_manage(client))?;
                for (id, table) in own {
                    self.check_name_is_free(&table.name, stamp)?;
                    let entry = Arc::make_mut(self.table_mut(id)?);
                    (entry.created, entry.restoring) = (stamp, None);
                    self.spare_expired_windows(stamp, id)?;
                }
                if !self.replays_before(18) {
                    self.name_sources(stamp);
                }
                // Real names keep their salts, so if the others' changed, a stranger could tell them apart.
                // A cluster that has users of its own keeps its decoys for the same reason.
                if let (Some(secrets), Some(decoys)) = (&mut self.secrets, decoys)
                    && self.users.iter().count() == 1
                {
                    secrets.decoys = *decoys;
                }
                self.users = self.users.with_missing(users)?.into();
            }
            RestoreStep::Trace(time, originals) => self.note_originals(request, *time, originals),
            RestoreStep::Tie(ties) => {
                let own = self.tables.values_mut().filter(|it| is_unfinished(it));
                own.for_each(|entry| Arc::make_mut(entry).lineage.ties.clone_from(ties));
            }
            RestoreStep::NoteAdded(counts) => {
                let own = self.tables.values_mut().filter(|it| is_unfinished(it));
                for (entry, &count) in own.zip(counts).filter(|it| *it.1 > 0) {
                    let TableEntry { table, columns_added, .. } = Arc::make_mut(entry);
                    *columns_added = vec![stamp; count.min(table.columns.len())];
                    // No open transaction is about to show one of them.
                    let hidden =
                        Vec::from_iter((0..table.columns.len()).filter(|&at| table.hides(at)));
                    Arc::make_mut(&mut Arc::make_mut(table).declaration)
                        .notes
                        .dropped
                        .extend(hidden);
                }
            }
            RestoreStep::Abandon => self.tables.retain(|_, entry| !is_unfinished(entry)),
        }
        Ok(())
    }
}

/// What a restore is told whose tables have been removed.
pub fn restore_was_dropped() -> trefoil_model::Error {
    ErrorKind::Cancelled
        .error("another restore of the same table has begun, or this one was silent for too long")
        .with_hint("A forced recovery ends a restore too. Run it again.")
}

#[cfg(test)]
mod tests {
    use trefoil_model::{Column, ColumnType, TableDefinition};

    use super::*;
    use crate::Change;

    fn table(name: &str) -> Arc<Table> {
        let columns = vec![Column { name: "time".into(), ty: ColumnType::Timestamp }];
        let (name, primary_key) = (name.into(), vec!["time".into()]);
        let definition = TableDefinition { name, columns, primary_key, ..Default::default() };
        Table::new(definition).unwrap().into()
    }

    fn begun() -> Catalog {
        let mut catalog = Catalog::default();
        let begin = Change::Restore(7, RestoreStep::Begin(vec![table("a"), table("b")]));
        [1, 2].into_iter().for_each(|at| catalog.apply(Stamp(at), &begin).unwrap());
        catalog
    }

    fn finish() -> Change {
        Change::Restore(
            7,
            RestoreStep::Finish { tables: 2, users: Vec::new(), decoys: None, by: None },
        )
    }

    #[test]
    fn tables_appear_together_and_only_to_later_snapshots() {
        let mut catalog = begun();
        assert_eq!(catalog.tables_at(Stamp(3)).count(), 0);
        [4, 5].into_iter().for_each(|at| catalog.apply(Stamp(at), &finish()).unwrap());
        catalog.apply(Stamp(6), &Change::Restore(7, RestoreStep::Abandon)).unwrap();
        assert_eq!([3, 4, 7].map(|at| catalog.tables_at(Stamp(at)).count()), [0, 2, 2]);
    }

    #[test]
    fn a_restore_that_has_lost_a_table_or_its_name_restores_none() {
        let long_after = Stamp(3).plus(2 * RESTORE_LEASE);
        for change in [
            Change::Restore(7, RestoreStep::Abandon),
            Change::Restore(8, RestoreStep::Begin(vec![table("b")])),
            Change::CreateTable { table: table("b"), request: 9 },
            Change::Expire,
        ] {
            let mut catalog = begun();
            catalog.apply(long_after, &change).unwrap();
            assert!(catalog.apply(Stamp(long_after.0 + 1), &finish()).is_err(), "{change:?}");
            assert!(catalog.table_at("a", Stamp(long_after.0 + 2)).is_none());
        }
    }
}
