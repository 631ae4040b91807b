//! What stored columns are called, and what their values mean.
//!
//! A replica keeps each column under the name and in the type with which it was added. Only the catalog knows that
//! one has since been renamed or dropped, or has been replaced by a column of another type.

use trefoil_model::{ColumnRole, ColumnType, Stamp, Table, place_of_tag};
use trefoil_scalar::time::{EARLIEST, LATEST};
use trefoil_scalar::{Type, Value, Zone};

/// Begins the name that a column is stored under, if it was added to take the place of another.
const SUCCESSOR: &str = "trefoil_column_";

/// Names the columns of one partition.
pub struct Legend {
    table: Option<Table>,
    /// Whether a value column may have lost its name to another, in a change that `table` lacks.
    is_behind: bool,
}

impl Legend {
    /// Goes by a catalog's table as of a stamp, and for the rest by a replica's, which has no commit after `last_commit`.
    pub fn new(
        defined: Option<(&Table, Stamp)>,
        stored: Option<&Table>,
        last_commit: Option<Stamp>,
    ) -> Self {
        let joined = defined.and_then(|(table, as_of)| {
            Some((stored.map_or(Some(table.clone()), |it| table.with_columns_of(it))?, as_of))
        });
        let may_lack_a_commit = last_commit > joined.as_ref().map(|it| it.1);
        let table = joined.map(|it| it.0).or_else(|| stored.cloned());
        let is_open = |table: &Table, at: usize| match table.declared_at(at) {
            Some(column) => column.name.starts_with(SUCCESSOR),
            None => may_lack_a_commit && !table.declaration.notes.dropped.contains(&at),
        };
        let is_behind = table.iter().any(|it| it.values.iter().any(|&at| is_open(it, at)));
        Self { table, is_behind }
    }

    pub fn table_name(&self) -> &str {
        self.table.as_ref().map_or("", |table| &table.name)
    }

    /// Where the table has a column of rows that have so many tags.
    fn position(&self, role: ColumnRole, tags: usize) -> Option<usize> {
        let table = self.table.as_ref()?;
        match role {
            ColumnRole::Time => Some(table.time),
            ColumnRole::Value(value) => table.values.get(value).copied(),
            ColumnRole::Tag(tag) => {
                let all = table.tags.len();
                let own = (0..all).find(|&it| place_of_tag(it, all, tags) == Some(tag));
                own.map(|it| table.tags[it])
            }
        }
    }

    /// The heading of a column of rows that have so many tags.
    pub fn heading(&self, role: ColumnRole, tags: usize) -> Heading {
        let known = self.position(role, tags).and_then(|at| self.heading_at(at));
        known.unwrap_or_else(|| {
            Heading::plain(match role {
                ColumnRole::Time => "time".into(),
                ColumnRole::Tag(tag) => format!("tag {}", tag + 1),
                ColumnRole::Value(value) => format!("value {}", value + 1),
            })
        })
    }

    /// The heading of the column at a position in the table, if its name is known.
    pub fn heading_at(&self, at: usize) -> Option<Heading> {
        let table = self.table.as_ref().filter(|table| table.knows_column(at))?;
        let (stored, is_value) = (&table.columns[at], table.values.contains(&at));
        let marked = |mark, name: &str| format!("{mark} column {} ({name})", at + 1);
        let Some(declared) = table.declared_at(at) else {
            let is_taken = table.declared_named(&stored.name).is_ok();
            return Some(Heading::plain(match is_value || is_taken {
                true => marked("hidden", &stored.name),
                false => stored.name.clone(),
            }));
        };
        let is_integer = matches!(stored.ty, ColumnType::Int32 | ColumnType::Int64);
        let ty = table.converted(at).filter(|_| is_integer).and_then(|it| Type::named(&it.name));
        let name = match is_value && self.is_behind {
            true => marked("stored", &declared.name),
            false => declared.name,
        };
        Some(Heading { name, counted: ty.map(|ty| (ty, stored.ty)) })
    }
}

/// One column, as it is shown.
pub struct Heading {
    pub name: String,
    /// If it is a date or a time that is stored as a count of days or microseconds: its type, and the count's.
    counted: Option<(Type, ColumnType)>,
}

impl Heading {
    pub fn plain(name: String) -> Self {
        Self { name, counted: None }
    }

    /// The text that SQL would show for a stored value.
    pub fn text(&self, stored: String) -> String {
        let Some(((ty, width), count)) = self.counted.zip(stored.parse::<i64>().ok()) else {
            return stored;
        };
        // The infinities are the ends of either range.
        let count = match (width, i32::try_from(count)) {
            (ColumnType::Int32, Ok(i32::MIN)) => EARLIEST,
            (ColumnType::Int32, Ok(i32::MAX)) => LATEST,
            _ => count,
        };
        trefoil_scalar::text::shown(&Value::Int(count), ty, Zone::UTC)
    }
}
