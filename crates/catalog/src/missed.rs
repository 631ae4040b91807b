//! The statements that expired windows have missed, since no query sees the trash.
//!
//! Rows that were left out of a copy must not be deleted with its source. A window that has missed a deletion must not
//! come back unasked. So a window either takes a deletion, or stays as it was and waits for `RESTORE WINDOWS`.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_model::{ErrorKind, Result, Stamp, Table, TableId, TimeSet};

use crate::retention::has_expired;
use crate::{Catalog, Change, RestoreStep, TableEntry};

/// What has been done to a table's other rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Missed {
    /// They may have been copied.
    Copy,
    /// Some have been deleted, by a condition that expired rows may meet too.
    Deletion,
}

impl Catalog {
    /// The change which notes what a table's expired windows have missed at some times, unless that is known.
    pub fn missing(&self, table: TableId, missed: Missed, times: &TimeSet) -> Option<Change> {
        let entry = self.tables.get(&table)?;
        let new = entry.trashed_times().intersect(times).without(&entry.times_that_missed(missed));
        (!new.is_empty()).then_some(Change::NoteMissed(table, missed, new))
    }

    pub(crate) fn note_missed(&mut self, table: TableId, missed: Missed, times: &TimeSet) {
        let Some(entry) = self.tables.get_mut(&table).map(Arc::make_mut) else { return };
        let known = std::mem::take(&mut entry.lineage.missed);
        for (time, expired) in entry.trash.expiries() {
            let note = |missed| (time.first, expired, missed);
            entry.lineage.missed.extend(known.range(note(Missed::Copy)..=note(Missed::Deletion)));
            if times.iter().any(|it| it.overlaps(time)) {
                entry.lineage.missed.insert(note(missed));
            }
        }
    }

    /// Fails if a table's new definition would bring back a window that has missed a deletion.
    pub(crate) fn check_may_return(&self, stamp: Stamp, id: TableId, table: &Table) -> Result<()> {
        let (Some(entry), now) = (self.tables.get(&id), self.time.for_retention(stamp)) else {
            return Ok(());
        };
        let latest = entry.times_that_missed(Missed::Deletion).iter().last();
        if latest.is_none_or(|time| has_expired(table, time, now)) {
            return Ok(());
        }
        let name = &table.name;
        Err(ErrorKind::NotPopulated
            .error(format!(
                "that retention would bring back expired rows of \"{name}\" that a deletion has passed over"
            ))
            .with_hint(format!(
                "Run RESTORE WINDOWS OF {name} first, and repeat any deletion that should hold for them. Or give them up with PURGE TRASH OF {name}."
            )))
    }

    /// The same for a statement that has turned `before` into this, and has brought back an aggregate or set the time.
    pub(crate) fn check_returned(&self, before: &Self, change: &Change) -> Result<()> {
        let Change::Once(_, change) = change else { return Ok(()) };
        if !matches!(
            **change,
            Change::SetTime(_)
                | Change::RestoreTable { .. }
                | Change::Restore(_, RestoreStep::Finish { .. })
        ) {
            return Ok(());
        }
        let has_returned = |new: &&Arc<TableEntry>| {
            let missed =
                before.tables.get(&new.id).map(|it| it.times_that_missed(Missed::Deletion));
            missed.is_some_and(|times| new.windows.keys().any(|&first| times.contains(first)))
        };
        let Some(entry) = self.tables.values().filter(|it| it.dropped.is_none()).find(has_returned)
        else {
            return Ok(());
        };
        let name = &entry.table.name;
        let first = match before.tables[&entry.id].dropped {
            Some(_) => "Drop its aggregates for now, and restore the table. Then run",
            None => "First run",
        };
        Err(ErrorKind::NotPopulated
            .error(format!("that would bring back expired rows of \"{name}\" that a deletion has passed over"))
            .with_hint(format!("{first} RESTORE WINDOWS OF {name}, and repeat any deletion that should hold for them.")))
    }
}

impl TableEntry {
    /// The times of its windows in the trash that have missed such a statement.
    pub fn times_that_missed(&self, missed: Missed) -> TimeSet {
        let windows = self.trash.expiries();
        let noted = windows.filter(|it| self.lineage.missed.contains(&(it.0.first, it.1, missed)));
        noted.map(|it| it.0).collect()
    }
}
