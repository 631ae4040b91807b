//! Adding value columns to a table.
//!
//! A column is added at the end, and nothing is rewritten: files and writes from before it simply lack it,
//! which means null. So any two definitions of one table agree as far as the shorter goes. A replica may learn
//! of a column from a write before its node's catalog has it, and then knows its type but not yet its name.

use arrow::datatypes::DataType;

use crate::table::MAX_COLUMNS;
use crate::{Column, ColumnType, ErrorKind, Result, Table};

impl Column {
    /// A value column of which only the type is known. `None` if that is not a value's type.
    pub fn unnamed(ty: &DataType) -> Option<Self> {
        use ColumnType::{Boolean, Float32, Float64, Int16, Int32, Int64, Text};
        let mut all = [Text, Int16, Int32, Int64, Float32, Float64, Boolean].into_iter();
        Some(Self { name: String::new(), ty: all.find(|it| it.arrow() == *ty)? })
    }
}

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
        let mut wider = self.clone();
        for ty in types {
            wider.push_value(Column::unnamed(ty)?);
        }
        Some(wider)
    }

    /// Its value columns, in order.
    pub fn value_columns(&self) -> Vec<Column> {
        self.values.iter().map(|&at| self.columns[at].clone()).collect()
    }

    /// This table, with whatever more a replica knows of its `values`. `None` if they cannot be this table's.
    pub fn with_values(&self, values: &[Column]) -> Option<Self> {
        let mut other = self.clone();
        for (nth, column) in values.iter().enumerate() {
            match self.values.get(nth) {
                Some(&at) => other.columns[at] = column.clone(),
                None if !column.name.is_empty() && self.column(&column.name).is_some() => {
                    return None;
                }
                None => other.push_value(column.clone()),
            }
        }
        self.with_columns_of(&other)
    }

    /// Gives each column whose name has been lost one that says so.
    pub fn name_unnamed_columns(&mut self) {
        while let Some(at) = self.columns.iter().position(|it| it.name.is_empty()) {
            let mut names = (at + 1..).map(|number| format!("recovered_{number}"));
            let free = names.find(|name| self.column(name).is_none());
            self.columns[at].name = free.expect("there are more numbers than columns");
        }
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
            && (&self.tags, self.first_cohort_tags(), &self.shard_by)
                == (&other.tags, other.first_cohort_tags(), &other.shard_by)
    }
}
