//! Looks up the names in an `ON CONFLICT`.

use std::collections::BTreeSet;

use trefoil_model::{Assignment, ErrorKind, OnConflict, Result, Table};
use trefoil_sql::statement::{Arbiter, Conflict};

use super::find_column;

/// What the clause has a table's replicas do.
pub(super) fn rule(table: &Table, conflict: &Conflict) -> Result<OnConflict> {
    conflict.arbiter.iter().try_for_each(|arbiter| check_is_primary_key(table, arbiter))?;
    let Some(assignments) = &conflict.assignments else { return Ok(OnConflict::Nothing) };
    let mut by_column = vec![None; table.columns.len()];
    for (name, assignment) in assignments {
        if by_column[find_column(table, name)?].replace(*assignment).is_some() {
            return Err(ErrorKind::Syntax.error(format!("column \"{name}\" is set twice")));
        }
    }
    // A column of the key is the same in both rows.
    let of_value = |&column: &usize| by_column[column].unwrap_or(Assignment::Old);
    Ok(OnConflict::Update(table.values.iter().map(of_value).collect()))
}

fn check_is_primary_key(table: &Table, arbiter: &Arbiter) -> Result<()> {
    let key = BTreeSet::from_iter(table.key());
    let error = match arbiter {
        Arbiter::Constraint(name) if *name == table.key_name() => return Ok(()),
        Arbiter::Constraint(name) => ErrorKind::UndefinedObject
            .error(format!("table \"{}\" has no constraint \"{name}\"", table.name)),
        Arbiter::Columns(names) => {
            let columns = names.iter().map(|name| find_column(table, name));
            let columns = columns.collect::<Result<BTreeSet<_>>>()?;
            // A program goes on working when a collector adds a tag.
            if columns.is_subset(&key) && key.difference(&columns).all(|&it| table.is_added_tag(it))
            {
                return Ok(());
            }
            ErrorKind::InvalidColumnReference
                .error("the columns of ON CONFLICT are not the primary key")
        }
    };
    let names = Vec::from_iter(key.iter().map(|&column| &*table.columns[column].name));
    Err(error.with_hint(format!("The key's columns are {}.", names.join(", "))))
}

impl super::Load {
    /// Has rows erase the texts of dropped columns, which could otherwise be too long to keep.
    pub(super) fn erase_dropped_texts(&self, rows: &mut trefoil_model::Rows) {
        // Its own snapshot has drops that a rollback would undo.
        let catalog = self.cluster.catalog();
        let Some(entry) = catalog.tables.get(&self.id) else { return };
        let table = &entry.table;
        let is_dropped = |&at: &usize| {
            table.columns.get(at).is_some_and(|it| it.ty == trefoil_model::ColumnType::Text)
                && table.hides(at)
                && self.table.hides(at)
                && (at + entry.columns_added.len() < table.columns.len()
                    || entry.hides_old_text(at)
                    || table.declaration.notes.dropped.contains(&at))
                && !catalog
                    .views_of(&table.name, self.snapshot.stamp)
                    .any(|it| it.table.may_use(&table.name, at))
        };
        // A rounded row may change no stored value.
        if let OnConflict::Update(rules) | OnConflict::UpdateAsRead(_, rules) =
            &mut rows.on_conflict
            && rows.rounded.is_empty()
            && self.table.values.iter().any(is_dropped)
        {
            let rule = |(at, &rule)| if is_dropped(at) { Assignment::New } else { rule };
            *rules = self.table.values.iter().zip(rules.iter()).map(rule).collect();
        }
    }
}
