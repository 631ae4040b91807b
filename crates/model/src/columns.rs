//! Adding value columns to a table.
//!
//! A column is added at the end, and nothing is rewritten: files and writes from before it simply lack it,
//! which means null. So any two definitions of one table agree as far as the shorter goes. A replica may learn
//! of a column from a write before its node's catalog has it, and then knows its type but not yet its name.

use arrow::datatypes::DataType;

use crate::table::MAX_COLUMNS;
use crate::{Column, ColumnType, ErrorKind, Result, Table};

impl Table {
    /// Adds a value column, unless it has just that one already.
    pub(crate) fn add_column(&mut self, column: &Column) -> Result<()> {
        crate::check_name(&column.name)?;
        let invalid = |message| Err(ErrorKind::InvalidTableDefinition.error(message));
        match self.column(&column.name) {
            Some(at) if self.columns[at] == *column => Ok(()),
            Some(_) => Err(self.has_column_already(&column.name)),
            None if column.name.is_empty() => invalid("a column needs a name".into()),
            None if column.ty == ColumnType::Timestamp => {
                invalid("a table has exactly one timestamptz column".into())
            }
            None if self.columns.len() == MAX_COLUMNS => {
                invalid(format!("a table has at most {MAX_COLUMNS} columns"))
            }
            None => {
                self.push_value(column.clone());
                Ok(())
            }
        }
    }

    /// The error for adding a column whose name is taken.
    pub fn has_column_already(&self, name: &str) -> crate::Error {
        ErrorKind::DuplicateColumn
            .error(format!("column \"{name}\" of table \"{}\" already exists", self.name))
    }

    fn push_value(&mut self, column: Column) {
        self.values.push(self.columns.len());
        self.columns.push(column);
    }

    /// The table as it was before its last `count` columns were added.
    pub fn without_last_columns(&self, count: usize) -> Self {
        let mut earlier = self.clone();
        earlier.columns.truncate(self.columns.len() - count);
        earlier.values.truncate(self.values.len() - count);
        earlier
    }

    /// The table with more values of these types, which have no names. `None` if one is not a value's type.
    pub fn with_unnamed_values<'a>(
        &self,
        types: impl Iterator<Item = &'a DataType>,
    ) -> Option<Self> {
        use ColumnType::{Boolean, Float32, Float64, Int16, Int32, Int64, Text};
        let mut wider = self.clone();
        for wanted in types {
            let mut all = [Text, Int16, Int32, Int64, Float32, Float64, Boolean].into_iter();
            wider.push_value(Column {
                name: String::new(),
                ty: all.find(|it| it.arrow() == *wanted)?,
            });
        }
        Some(wider)
    }

    /// Whether it has a column at this position, and knows its name.
    pub fn knows_column(&self, column: usize) -> bool {
        self.columns.get(column).is_some_and(|it| !it.name.is_empty())
    }

    /// This table, with whatever more another definition of it knows of its columns. `None` if the two
    /// cannot be of one table.
    pub fn with_columns_of(&self, other: &Self) -> Option<Self> {
        ((self.time, &self.tags) == (other.time, &other.tags)).then_some(())?;
        let mut joined = self.clone();
        for (at, column) in other.columns.iter().enumerate() {
            match joined.columns.get_mut(at) {
                None => joined.push_value(column.clone()),
                Some(own) if own.ty != column.ty => return None,
                Some(own) if own.name.is_empty() => own.name.clone_from(&column.name),
                Some(own) => (column.name.is_empty() || own.name == column.name).then_some(())?,
            }
        }
        Some(joined)
    }

    /// Whether a replica of this table can use files that were written for one of `other`.
    pub fn reads_files_of(&self, other: &Self) -> bool {
        self.columns.starts_with(&other.columns)
            && (&self.tags, &self.layouts, &self.shard_by)
                == (&other.tags, &other.layouts, &other.shard_by)
    }
}
