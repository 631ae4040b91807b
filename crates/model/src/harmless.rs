//! Which changes of a table's definition are harmless to a statement that has not committed yet.
//!
//! PostgreSQL makes such a change wait for the statement's transaction. Here it goes ahead, so it is harmless only if
//! the outcome is as if it had waited. What is not listed here is harmful.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Declaration, Declared, EMPTY_TEXT, Error, ErrorKind, OnDuplicate, Result, Table};

impl Table {
    /// Fails unless rows that were made for its definition `before`, with values for these `columns`, still mean the same.
    pub fn check_takes_rows_of(&self, before: &Self, columns: &[usize]) -> Result<()> {
        // Both types are taken apart, so that each new field must be decided.
        let Self {
            declaration,
            // Only a statement that has named the table depends on this, so its caller checks it.
            name: _,
            // These only gain columns, which the declaration shows.
            columns: _,
            tags: _,
            values: _,
            added_tags: _,
            // These never change.
            time: _,
            tags_before_time: _,
            shard_by: _,
            // These say where rows are stored, and a write is tied to the partitions that exist.
            layouts: _,
            replaced_cohort_tags: _,
            split_by: _,
            shards: _,
            time_window: _,
            adapts_windows: _,
            // The rows expire like earlier ones, and a commit to a window that has expired is refused.
            retention: _,
            trash_retention: _,
            max_ahead: _,
        } = self;
        let Declaration {
            kind,
            columns: declared,
            on_duplicate,
            // A part of the name.
            schema: _,
            // Each write's footprint is held against the buckets.
            materialized: _,
            // The statement had the right when it ran.
            rights: _,
            // No row depends on these, or they never change.
            comment: _,
            key_name: _,
            notes: _,
            rounded: _,
        } = &**declaration;

        if *kind != before.declaration.kind {
            return Err(was_changed(format_args!("{} \"{}\"", self.noun(), self.name)));
        } else if columns.is_empty() {
            // A deletion of a range makes no rows.
            return Ok(());
        } else if *on_duplicate != before.declaration.on_duplicate {
            self.check_takes_rows_of_any_rule()?;
        }
        if *declared == before.declaration.columns {
            return Ok(());
        }
        self.check_columns(before, &columns.iter().copied().collect())
    }

    /// Fails unless it takes rows that were made for another `on_duplicate`.
    pub fn check_takes_rows_of_any_rule(&self) -> Result<()> {
        match self.declaration.on_duplicate {
            OnDuplicate::Replace => Ok(()),
            OnDuplicate::Match | OnDuplicate::Error | OnDuplicate::ReplaceExceptImport => {
                Err(was_changed(format_args!("on_duplicate of \"{}\"", self.name)))
            }
        }
    }

    /// Fails unless a column that is or was declared so has left the rows from before it as a write would that omits it.
    pub fn check_may_be_omitted(&self, at: usize, column: &Declared) -> Result<()> {
        let Declared { not_null, default, name, ty: _, comment: _, place: _ } = column;
        let is_harmless = match self.is_added_tag(at) {
            true => default.as_deref().is_none_or(|it| it == EMPTY_TEXT),
            false => !not_null && default.is_none(),
        };
        if is_harmless { Ok(()) } else { Err(column_was_changed(name)) }
    }

    fn check_columns(&self, before: &Self, written: &BTreeSet<usize>) -> Result<()> {
        let now = self.declared();
        let named = BTreeMap::from_iter(now.iter().map(|(at, it)| (&it.name, *at)));
        let placed = BTreeMap::from_iter(now.iter().filter_map(|(at, it)| Some((it.place?, *at))));
        let mut known = BTreeSet::new();
        // A column's type never changes, and `NOT NULL` is only ever dropped. Another column replaces it instead.
        for (at, old) in before.declared() {
            let heirs = [named.get(&old.name), placed.get(&old.place.unwrap_or(at))];
            let is_replaced = heirs.into_iter().flatten().any(|&heir| heir != at);
            if is_replaced || written.contains(&at) && self.hides(at) {
                return Err(column_was_changed(&old.name));
            }
            known.insert(at);
        }
        let mut omitted = now.iter().filter(|(at, _)| !known.contains(at) && !written.contains(at));
        omitted.try_for_each(|(at, column)| self.check_may_be_omitted(*at, column))
    }
}

fn column_was_changed(name: &str) -> Error {
    ErrorKind::Conflict
        .error(format!("column \"{name}\" was dropped or changed meanwhile"))
        .with_hint("Run the statement again.")
}

fn was_changed(what: std::fmt::Arguments) -> Error {
    ErrorKind::Conflict
        .error(format!("{what} was changed meanwhile"))
        .with_hint("Run the statement again.")
}
