//! Adding values and tags to a table.
//!
//! A column is added at the end, and nothing is rewritten: files and writes from before it simply lack it. That
//! means null for a value, and the empty text for a tag. So any two definitions of one table agree as far as the
//! shorter goes. A replica may learn of a column from a write before its node's catalog has it. It then knows the
//! column's type and its role, but not yet its name or its position.
//!
//! Among [`Table::tags`] an added tag goes before the last one, since rows are kept in bursts that differ only in that.

use arrow::datatypes::DataType;
use serde::{Deserialize, Serialize};

use crate::table::MAX_COLUMNS;
use crate::{Column, ColumnType, ErrorKind, Result, Rows, Table};

impl Column {
    /// A value column of which only the type is known. `None` if that is not a value's type.
    pub fn unnamed(ty: &DataType) -> Option<Self> {
        use ColumnType::{Boolean, Float32, Float64, Int16, Int32, Int64, Text};
        let mut all = [Text, Int16, Int32, Int64, Float32, Float64, Boolean].into_iter();
        Some(Self { name: String::new(), ty: all.find(|it| it.arrow() == *ty)? })
    }
}

/// Where a definition with `to` tags has the tag that one with `from` tags has at this position, unless it lacks that.
#[inline]
pub fn place_of_tag(tag: usize, from: usize, to: usize) -> Option<usize> {
    if tag + 1 == from { to.checked_sub(1) } else { (tag + 1 < to).then_some(tag) }
}

/// What a replica knows of its table's columns.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownColumns {
    /// The first columns, whose names it knows, each with whether it is a tag.
    named: Vec<(Column, bool)>,
    /// The types of all the values, and the number of all the tags.
    values: Vec<ColumnType>,
    tags: usize,
}

impl KnownColumns {
    /// Those that some rows have.
    pub fn of_rows(rows: &Rows) -> Self {
        let values = rows.values.iter().map_while(|it| Some(Column::unnamed(it.data_type())?.ty));
        Self { named: Vec::new(), values: values.collect(), tags: rows.keys.tags.len() }
    }

    /// Takes in the further values and tags of other rows of the table.
    pub fn extend(&mut self, other: &Self) {
        self.values.extend(other.values.iter().skip(self.values.len()));
        self.tags = self.tags.max(other.tags);
    }
}

impl Table {
    /// Adds a value or a tag, unless it has just that column already.
    pub(crate) fn add_column(&mut self, column: &Column, is_tag: bool) -> Result<()> {
        crate::check_name(&column.name)?;
        let invalid = |message| Err(ErrorKind::InvalidTableDefinition.error(message));
        match self.column(&column.name) {
            Some(at) if self.columns[at] == *column => Ok(()),
            Some(_) => Err(self.has_column_already(&column.name)),
            None if column.name.is_empty() => invalid("a column needs a name".into()),
            None if column.ty == ColumnType::Timestamp => {
                invalid("a table has exactly one timestamptz column".into())
            }
            None if is_tag && column.ty != ColumnType::Text => {
                invalid("a tag that is added must be text".into())
            }
            None if self.columns.len() >= MAX_COLUMNS => {
                invalid(format!("a table has at most {MAX_COLUMNS} columns"))
            }
            None => {
                self.push_column(column.clone(), is_tag);
                Ok(())
            }
        }
    }

    /// The error for adding a column whose name is taken.
    pub fn has_column_already(&self, name: &str) -> crate::Error {
        ErrorKind::DuplicateColumn
            .error(format!("column \"{name}\" of table \"{}\" already exists", self.name))
    }

    fn push_column(&mut self, column: Column, is_tag: bool) {
        if is_tag {
            self.tags.insert(self.tags.len().saturating_sub(1), self.columns.len());
            self.added_tags += 1;
        } else {
            self.values.push(self.columns.len());
        }
        self.columns.push(column);
    }

    /// The table as it was before its last `count` columns were added.
    pub fn without_last_columns(&self, count: usize) -> Self {
        let (mut earlier, kept) = (self.clone(), self.columns.len() - count);
        earlier.columns.truncate(kept);
        earlier.values.retain(|&at| at < kept);
        earlier.tags.retain(|&at| at < kept);
        earlier.added_tags -= self.tags.len() - earlier.tags.len();
        earlier.layouts.iter_mut().for_each(|it| it.order.retain(|&at| at < kept));
        earlier
    }

    /// The number that the tag at a position of [`Self::tags`] has for good: its place in the key, without the time.
    #[inline]
    pub fn ordinal_of_tag(&self, tag: usize) -> usize {
        let first = self.tags.len() - self.added_tags;
        match tag + 1 {
            next if next == self.tags.len() => first.saturating_sub(1),
            next if next < first => tag,
            next => next,
        }
    }

    /// The positions in [`Self::tags`] of the tags that it was created with.
    pub fn first_tags(&self) -> impl Iterator<Item = usize> {
        let first = self.tags.len() - self.added_tags;
        (0..self.tags.len()).filter(move |&tag| self.ordinal_of_tag(tag) < first)
    }

    /// The columns of its tags, in the order of the key.
    pub fn tags_in_key_order(&self) -> Vec<usize> {
        let mut tags = self.tags.clone();
        (0..tags.len()).for_each(|tag| tags[self.ordinal_of_tag(tag)] = self.tags[tag]);
        tags
    }

    /// Whether a column is a tag that was added.
    pub fn is_added_tag(&self, column: usize) -> bool {
        let tag = self.tags.iter().position(|&it| it == column);
        tag.is_some_and(|tag| self.ordinal_of_tag(tag) + self.added_tags >= self.tags.len())
    }

    /// What a replica with this definition knows.
    pub fn known_columns(&self) -> KnownColumns {
        let named = self.columns.iter().enumerate().take_while(|it| !it.1.name.is_empty());
        KnownColumns {
            named: named.map(|(at, it)| (it.clone(), self.tags.contains(&at))).collect(),
            values: self.values.iter().map(|&at| self.columns[at].ty).collect(),
            tags: self.tags.len(),
        }
    }

    /// This table, with whatever more a replica knows of its columns. `None` if they cannot be this table's.
    pub fn with_known(&self, other: &KnownColumns) -> Option<Self> {
        let own = self.known_columns();
        own.named.iter().zip(&other.named).all(|(own, other)| own == other).then_some(())?;
        let mut joined = self.without_last_columns(self.columns.len() - own.named.len());
        for (column, is_tag) in other.named.iter().skip(own.named.len()) {
            joined.column(&column.name).is_none().then_some(())?;
            joined.push_column(column.clone(), *is_tag);
        }
        for known in [&own, other] {
            for (nth, &ty) in known.values.iter().enumerate() {
                match joined.values.get(nth) {
                    Some(&at) => (joined.columns[at].ty == ty).then_some(())?,
                    None => joined.push_column(Column { name: String::new(), ty }, false),
                }
            }
            joined.add_unnamed_tags(known.tags.min(MAX_COLUMNS));
        }
        Some(joined)
    }

    /// Gives it at least so many tags.
    pub fn add_unnamed_tags(&mut self, tags: usize) {
        while self.tags.len() < tags {
            self.push_column(Column { name: String::new(), ty: ColumnType::Text }, true);
        }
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
        self.began_like(other).then(|| self.with_known(&other.known_columns()))?
    }

    /// Whether both were created with the same key.
    fn began_like(&self, other: &Self) -> bool {
        let first = |it: &Self| Vec::from_iter(it.first_tags().map(|tag| it.tags[tag]));
        other.added_tags <= other.tags.len()
            && (self.time, first(self)) == (other.time, first(other))
    }

    /// Whether a replica of this table can use files that were written for one of `other`.
    pub fn reads_files_of(&self, other: &Self) -> bool {
        self.known_columns().named.starts_with(&other.known_columns().named)
            && self.with_columns_of(other).as_ref() == Some(self)
            && (self.first_cohort_tags(), &self.shard_by)
                == (other.first_cohort_tags(), &other.shard_by)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::TableDefinition;

    /// Each capital is a tag, and each small letter a value. Those after the bar are added.
    fn table(letters: &str) -> Table {
        let column = |it: char| Column { name: it.into(), ty: ColumnType::Text };
        let (first, added) = letters.split_once('|').unwrap();
        let time = Column { name: "time".into(), ty: ColumnType::Timestamp };
        let tags = first.chars().filter(char::is_ascii_uppercase).map(String::from);
        let mut table = Table::new(TableDefinition {
            name: "t".into(),
            columns: [time].into_iter().chain(first.chars().map(column)).collect(),
            primary_key: ["time".into()].into_iter().chain(tags).collect(),
            ..TableDefinition::default()
        })
        .unwrap();
        added.chars().for_each(|it| table.add_column(&column(it), it.is_uppercase()).unwrap());
        table
    }

    #[test]
    fn a_tag_keeps_its_ordinal_and_can_be_found_among_any_number_of_tags() {
        for letters in ["ABv|CwD", "Av|BC", "v|ABC"] {
            let whole = table(letters);
            assert!(whole.tags_in_key_order().is_sorted(), "{letters}");
            for lacking in 0..=letters.split_once('|').unwrap().1.len() {
                let earlier = whole.without_last_columns(lacking);
                assert_eq!(earlier, table(&letters[..letters.len() - lacking]));
                for (tag, column) in whole.tags.iter().enumerate() {
                    let place = place_of_tag(tag, whole.tags.len(), earlier.tags.len());
                    assert_eq!(place, earlier.tags.iter().position(|it| it == column));
                    let ordinal = place.map(|it| earlier.ordinal_of_tag(it));
                    assert!(ordinal.is_none_or(|it| it == whole.ordinal_of_tag(tag)));
                }
            }
        }
    }

    #[test]
    fn columns_that_a_write_has_brought_take_their_places_once_they_are_named() {
        let (first, whole) = (table("Av|"), table("Av|BwC"));
        let unnamed = KnownColumns { named: Vec::new(), ..whole.known_columns() };
        let learned = first.with_known(&unnamed).unwrap();
        assert_eq!((learned.tags.len(), learned.values.len()), (3, 2));
        let partly = learned.with_columns_of(&table("Av|B")).unwrap();
        for known in [&learned, &partly] {
            assert_eq!(known.with_columns_of(&whole).as_ref(), Some(&whole));
            assert_eq!(whole.with_columns_of(known).as_ref(), Some(&whole));
        }
        assert_eq!(whole.with_columns_of(&table("Av|b")), None);
    }
}
