//! The changes that SQL makes to one table's definition.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Column, Declared, ErrorKind, Result, Table, TableChanges, TableKind, View, cut_name};

/// One such change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Edit {
    /// Gives it this schema and this name.
    Move(String, String),
    /// Changes who may do what with it.
    Rights(crate::RightsEdit),
    /// Sets options.
    Options(TableChanges),
    /// Adds a stored column that SQL does not see yet. A transaction can write to it before it commits.
    Reserve(Column),
    /// Shows the column that was reserved under this name.
    Show(String, Declared),
    /// Changes the column at a position.
    Column(usize, ColumnEdit),
    /// Sets or removes its comment.
    Comment(Option<String>),
    /// Gives a view another query, which has these columns.
    Query(View, Vec<Declared>),
    /// Sets or removes a continuous aggregate's [`start_offset`](crate::Continuous::start_offset).
    StartOffset(Option<Duration>),
    /// Like `Reserve`, for a tag. Until it is shown, others' rows have the empty text in it.
    ReserveTag(Column),
    /// Like `StartOffset`, with the [interval](crate::Continuous::start_interval) too. Since format 20.
    StartInterval(Duration, (i32, i32, i64)),
}

/// A change to one column.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ColumnEdit {
    /// Hides it for good.
    Drop,
    /// Gives it another name.
    Rename(String),
    /// Sets or removes its default.
    Default(Option<String>),
    /// Sets or removes its comment.
    Comment(Option<String>),
    /// Lets it take nulls.
    AllowNull,
}

impl Table {
    /// The table after a change.
    pub fn edited(&self, edit: &Edit) -> Result<Self> {
        let mut table = self.clone();
        match edit {
            Edit::Move(schema, name) => table = self.moved(schema, name),
            Edit::Rights(edit) => {
                Arc::make_mut(&mut Arc::make_mut(&mut table.declaration).rights).edit(edit)?;
            }
            Edit::Options(changes) => table = self.altered(changes)?,
            Edit::Reserve(column) | Edit::ReserveTag(column) => {
                if self.column(&column.name).is_some() {
                    return Err(self.has_column_already(&column.name));
                }
                table.add_column(column, matches!(edit, Edit::ReserveTag(_)))?;
                Arc::make_mut(&mut table.declaration).columns.insert(self.columns.len(), None);
            }
            Edit::Show(stored, column) => {
                let at = self.column(stored).ok_or_else(column_is_gone)?;
                table.declare(at, column.clone());
            }
            Edit::Column(at, edit) => table.edit_column(*at, edit)?,
            Edit::Comment(text) => Arc::make_mut(&mut table.declaration).comment.clone_from(text),
            Edit::Query(view, columns) => table.replace_query(view, columns)?,
            Edit::StartOffset(offset) => table.set_policy(*offset, None),
            Edit::StartInterval(offset, interval) => {
                table.set_policy(Some(*offset), Some(*interval))
            }
        }
        table.check_declared_names().map(|()| table)
    }

    /// A name that no stored column has, and that is this one if it can be.
    pub fn free_name(&self, name: &str) -> String {
        let others = (2..).map(|number| format!("{number}_{name}"));
        let mut names = [name.into()].into_iter().chain(others).map(|it| cut_name(&it).to_owned());
        names.find(|it| self.column(it).is_none()).expect("there are more numbers than columns")
    }

    fn set_policy(&mut self, offset: Option<Duration>, interval: Option<(i32, i32, i64)>) {
        if let Some(aggregate) = self.continuous_mut() {
            (aggregate.start_offset, aggregate.start_interval) = (offset, interval);
        }
    }

    fn declare(&mut self, at: usize, column: Declared) {
        Arc::make_mut(&mut self.declaration).declare(at, self.columns.get(at), column);
    }

    fn edit_column(&mut self, at: usize, edit: &ColumnEdit) -> Result<()> {
        let mut column = self.declared_at(at).ok_or_else(column_is_gone)?;
        let name = &column.name;
        match edit {
            ColumnEdit::Drop | ColumnEdit::AllowNull if !self.values.contains(&at) => {
                return Err(ErrorKind::InvalidTableDefinition
                    .error(format!("column \"{name}\" is in the primary key")));
            }
            ColumnEdit::Drop if self.declared().len() == 1 => {
                let message = format!("dropping \"{name}\", the last column, is not supported");
                return Err(ErrorKind::Unsupported.error(message).with_hint("Drop the table."));
            }
            ColumnEdit::Drop => {
                Arc::make_mut(&mut self.declaration).columns.insert(at, None);
                return Ok(());
            }
            ColumnEdit::Rename(new) if new == name => return Err(self.has_column_already(new)),
            ColumnEdit::Rename(new) => column.name.clone_from(new),
            ColumnEdit::Default(text) => column.default.clone_from(text),
            ColumnEdit::Comment(text) => column.comment.clone_from(text),
            ColumnEdit::AllowNull => column.not_null = false,
        }
        self.declare(at, column);
        Ok(())
    }

    /// Other views know its columns by their positions, so it can only gain some.
    fn replace_query(&mut self, view: &View, columns: &[Declared]) -> Result<()> {
        let before = self.declared();
        let is_kept = |(at, old): &(usize, Declared)| {
            columns.get(at - 1).is_some_and(|new| new.name == old.name && new.ty == old.ty)
        };
        if self.view().is_none() || !before.iter().all(is_kept) {
            return Err(ErrorKind::InvalidTableDefinition
                .error("cannot drop a view's columns, or change their names or types")
                .with_hint("Drop the view, and create it again."));
        }
        let declaration = Arc::make_mut(&mut self.declaration);
        declaration.kind = TableKind::View(view.clone());
        declaration.columns.extend((1..).zip(columns.iter().cloned().map(Some)).skip(before.len()));
        Ok(())
    }

    pub(crate) fn check_declared_names(&self) -> Result<()> {
        let columns = self.declared();
        match crate::table::first_repeat(columns.iter().map(|it| &it.1.name)) {
            Some(twice) => Err(self.has_column_already(twice)),
            None => Ok(()),
        }
    }
}

fn column_is_gone() -> crate::Error {
    ErrorKind::UndefinedColumn.error("the column has been dropped")
}
