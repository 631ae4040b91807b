//! Expired windows that have missed a change of their table's rows, since the trash is frozen.
//!
//! Such a window is *outdated*, and never returns to its table. It is out of the table's way, so a live window may
//! cover the same time. Its rows can be copied to a table of their own, with the columns that they had.

use std::collections::BTreeMap;
use std::sync::Arc;

use trefoil_model::{
    Declared, ErrorKind, PartitionId, Problem, Result, Severity, Stamp, Table, TimeRange,
};

use super::TrashKey;
use crate::{Catalog, TableEntry, Window};

impl Window {
    /// Tells it from any other window, even of the same time.
    pub fn id(&self) -> PartitionId {
        self.partitions[0].id
    }
}

impl TableEntry {
    /// The windows at some time that were in the trash at `stamp`, unless they are outdated already.
    pub fn windows_missed_at(&self, stamp: Stamp, time: TimeRange) -> Vec<PartitionId> {
        let was_absent = |first| {
            self.trash.window_absences.iter().any(|it| it.1 == first && it.0.contains(&stamp))
        };
        let expired = self.trash.windows.values().filter(|it| it.at <= stamp).map(|it| &it.window);
        let absent = self.all_windows().filter(|it| was_absent(it.time.first));
        expired.chain(absent).filter(|it| it.time.overlaps(time)).map(|it| it.id()).collect()
    }

    /// Fails if one of the windows that a statement has missed is live again.
    pub(crate) fn check_still_expired(&self, missed: &[PartitionId]) -> Result<()> {
        if !self.windows.values().any(|it| missed.contains(&it.id())) {
            return Ok(());
        }
        let name = &self.table.name;
        Err(ErrorKind::Conflict
            .error(format!("expired rows of \"{name}\" have come back since the statement ran"))
            .with_hint("Run the transaction again."))
    }

    pub(crate) fn outdate_windows(&mut self, is_chosen: impl Fn(&Window) -> bool) {
        let chosen = self.trash.windows.extract_if(.., |_, it| is_chosen(&it.window));
        self.trash.outdated.extend(chosen.map(|(first, it)| ((first, it.at), it.window)));
    }

    /// Takes note that the column at a position has been dropped or renamed at `stamp`, and what it was `before`.
    pub(crate) fn note_former_column(&mut self, stamp: Stamp, at: usize, before: Declared) {
        if self.trash.oldest_expiry().is_some() {
            self.trash.former_columns.push((stamp, at, before));
        }
    }

    /// Outdates the windows that would return with nulls, since another column has taken the place of one of theirs.
    pub(crate) fn outdate_for_replaced_columns(&mut self) {
        let Some(expired) = self.trash.expiries().map(|it| it.1).min() else { return };
        let mut then = Table::clone(&self.table);
        let former = self.former_columns(expired).into_iter().map(|(at, it)| (at, Some(it)));
        Arc::make_mut(&mut then.declaration).columns.extend(former);
        if self.replaces_a_column_of(&then) {
            self.outdate_windows(|_| true);
        }
    }

    /// The columns that have been dropped or renamed since a stamp, as they were then.
    fn former_columns(&self, since: Stamp) -> BTreeMap<usize, Declared> {
        let later = self.trash.former_columns.iter().filter(|it| since < it.0);
        later.rev().map(|(_, at, column)| (*at, column.clone())).collect()
    }

    /// The columns of the rows in its trash, by position. Each has the name that it had as the first window expired.
    /// A later column of the same name gets a number.
    pub fn trashed_columns(&self) -> BTreeMap<usize, Declared> {
        let mut columns = BTreeMap::from_iter(self.table.declared());
        columns
            .extend(self.trash.oldest_expiry().into_iter().flat_map(|it| self.former_columns(it)));
        let mut taken = Vec::new();
        for column in columns.values_mut() {
            let numbered = (2..).map(|number| format!("{number}_{}", column.name));
            let mut names = [column.name.clone()].into_iter().chain(numbered);
            let name = names.find(|it| !taken.iter().any(|own| own == trefoil_model::cut_name(it)));
            column.name = trefoil_model::cut_name(&name.expect("there are more numbers")).into();
            taken.push(column.name.clone());
        }
        columns
    }

    /// All the windows in its trash, in sets whose times do not overlap. Of two that do, the older is in an earlier set.
    pub fn trashed_layers(&self) -> Vec<Vec<TrashKey>> {
        let mut all = Vec::from_iter(self.trash.all());
        all.sort_by_key(|it| it.0);
        let (mut layers, mut last) = (Vec::<Vec<TrashKey>>::new(), BTreeMap::new());
        for (trashed, window) in all {
            if layers.is_empty() || super::overlapping(&last, window.time).next().is_some() {
                layers.push(Vec::new());
                last.clear();
            }
            last.insert(window.time.first, window.clone());
            let key = TrashKey { table: self.id, window: Some(window.time.first), trashed };
            layers.last_mut().expect("there is one by now").push(key);
        }
        layers
    }

    /// The windows of one such set, by their starts.
    pub fn trashed_layer(&self, keys: &[TrashKey]) -> Result<BTreeMap<i64, Arc<Window>>> {
        let all = BTreeMap::from_iter(self.trash.all().map(|it| ((it.1.time.first, it.0), it.1)));
        let window =
            |key: &TrashKey| Some((key.window?, Arc::clone(all.get(&(key.window?, key.trashed))?)));
        keys.iter().map(window).collect::<Option<_>>().ok_or_else(|| {
            let name = &self.table.name;
            ErrorKind::Conflict
                .error(format!("a window of \"{name}\" has left the trash meanwhile"))
        })
    }

    /// Fails if a copy of its rows at `stamp` would lack expired windows. They would go with it when the copy replaces it.
    pub fn check_copy_is_whole(&self, stamp: Stamp) -> Result<()> {
        if self.trash.oldest_expiry().is_none_or(|oldest| stamp < oldest) {
            return self.check_still_expired(&self.windows_missed_at(stamp, TimeRange::default()));
        }
        let name = &self.table.name;
        let hint = match self.trash.outdated.is_empty() {
            true => format!(
                "Run RESTORE WINDOWS OF {name} first, or give them up: PURGE TRASH OF {name}."
            ),
            false => format!(
                "Run RESTORE WINDOWS OF {name} AS other if you want them, and then PURGE TRASH OF {name}."
            ),
        };
        Err(ErrorKind::NotPopulated
            .error(format!("\"{name}\" has expired windows in the trash, which could not return to it afterwards"))
            .with_hint(hint))
    }

    /// Fails if it has outdated windows, which `RESTORE WINDOWS` cannot bring back.
    pub(crate) fn check_none_is_outdated(&self) -> Result<()> {
        if self.trash.outdated.is_empty() {
            return Ok(());
        }
        let name = &self.table.name;
        Err(ErrorKind::NotPopulated
            .error(format!("expired windows of \"{name}\" have missed a change of its rows, and cannot return to it"))
            .with_hint(format!("Get their rows as a table of their own: RESTORE WINDOWS OF {name} AS other.")))
    }
}

impl Catalog {
    /// A warning for each table whose retention covers outdated windows, which therefore stay in the trash.
    pub fn trash_problems(&self) -> impl Iterator<Item = Problem> {
        let now = self.time.for_retention(self.changed);
        let lacks_rows = move |entry: &&Arc<TableEntry>| {
            entry.trash.outdated.values().any(|it| entry.retains(it, now))
        };
        self.tables_at(self.changed).filter(lacks_rows).map(|entry| {
            let name = &entry.table.name;
            let message = format!(
                "rows of \"{name}\" that are within its retention stay in the trash, since they have missed a change of its rows. \
                 Run RESTORE WINDOWS OF {name} AS other if you want them, and then PURGE TRASH OF {name}"
            );
            Severity::Warning.problem("outdated_windows", message)
        })
    }
}
