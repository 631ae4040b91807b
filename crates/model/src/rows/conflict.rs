//! What a row does to an earlier one that has its key.
//!
//! Rows take effect one after another, also within a write. Every rule here is associative, so a replica may
//! first merge a write's own rows of one key. Sending rows again changes nothing, or is refused.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::Rows;
use crate::{Error, ErrorKind, Stamp, Table};

/// The most text that one part of a write may leave as it is in rows that exist. A replica copies it into its buffer,
/// and the size of the write says nothing of it.
pub const MAX_KEPT_TEXT_BYTES: usize = 8 << 20;

/// What becomes of a row whose key is written again. A row with a new key is always saved as it is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum OnConflict {
    /// It is replaced whole, even in columns that the write does not know of. All writes of format 12 do this.
    #[default]
    Replace,
    /// Each of [`Table::values`] is assigned by its own rule. Those that have none stay as they are.
    Update(Arc<[Assignment]>),
    /// It stays as it is, and the rows that are added are counted.
    Nothing,
    /// The partition refuses the write.
    Fail,
    /// As for `Update`, but the partition refuses the write if any of its rows has changed since this stamp.
    UpdateAsRead(Stamp, Arc<[Assignment]>),
    /// It is deleted, and no row is added. The partition refuses the write likewise.
    DeleteAsRead(Stamp),
    /// All the partition's rows that a deletion covers are deleted. They had this content at this stamp. It is the first
    /// of several parts, and its one row only takes it to that partition. Only logs of format 17 have it.
    Clear(Arc<crate::Deletion>, Stamp, Box<crate::Content>),
}

/// What a write needs of the rows that have its keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Expectation {
    /// There are none.
    Absent,
    /// They are as they were at this stamp.
    AsRead(Stamp),
}

impl Expectation {
    /// What a statement is told if it is not met.
    pub fn error(self) -> Error {
        match self {
            Self::Absent => ErrorKind::DuplicateKey
                .error("duplicate key value violates the table's primary key")
                .with_hint("Use UPDATE, or INSERT ... ON CONFLICT."),
            Self::AsRead(_) => ErrorKind::Conflict
                .error("some of the rows were changed meanwhile, or were read over ten minutes ago")
                .with_hint("Run the statement again."),
        }
    }
}

/// Which of its two values a column gets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Assignment {
    /// The new one, even if that is null.
    New,
    /// The one that it has.
    Old,
    /// `coalesce(new, old)`, for rows in which a null means that the column was left out.
    NewUnlessNull,
    /// `coalesce(old, new)`.
    OldUnlessNull,
}

impl Assignment {
    /// Whether the column keeps its old value.
    #[inline]
    pub fn keeps(self, old_is_null: bool, new_is_null: bool) -> bool {
        match self {
            Self::New => false,
            Self::Old => true,
            Self::NewUnlessNull => new_is_null,
            Self::OldUnlessNull => !old_is_null,
        }
    }
}

impl OnConflict {
    /// Changes these columns of a table, and no others.
    pub fn set(table: &Table, columns: &[usize]) -> Self {
        let of = |column| if columns.contains(column) { Assignment::New } else { Assignment::Old };
        Self::Update(table.values.iter().map(of).collect())
    }

    /// What it needs of the rows that exist, if anything.
    pub fn expectation(&self) -> Option<Expectation> {
        match *self {
            Self::Fail => Some(Expectation::Absent),
            Self::UpdateAsRead(stamp, _) | Self::DeleteAsRead(stamp) => {
                Some(Expectation::AsRead(stamp))
            }
            Self::Replace | Self::Update(_) | Self::Nothing | Self::Clear(..) => None,
        }
    }

    /// The rule for one of [`Table::values`].
    #[inline]
    pub fn of(&self, value: usize) -> Assignment {
        match self {
            Self::Replace | Self::Fail | Self::DeleteAsRead(_) | Self::Clear(..) => Assignment::New,
            Self::Update(rules) | Self::UpdateAsRead(_, rules) => {
                rules.get(value).copied().unwrap_or(Assignment::Old)
            }
            Self::Nothing => Assignment::Old,
        }
    }
}

impl Rows {
    /// Whether a row that they change may keep a text, in one of the columns that they know of.
    pub fn may_keep_text(&self) -> bool {
        self.on_conflict != OnConflict::Nothing
            && self.values.iter().enumerate().any(|(value, array)| {
                array.data_type().is_string()
                    && self.on_conflict.of(value).keeps(false, array.null_count() > 0)
            })
    }
}
