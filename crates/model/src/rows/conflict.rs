//! What a row does to an earlier one that has its key.
//!
//! Rows take effect one after another, also within a write. Every rule here is associative, so a replica may
//! first merge a write's own rows of one key. Each is idempotent too, so sending rows again changes nothing.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::Rows;
use crate::Table;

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

    /// The rule for one of [`Table::values`].
    #[inline]
    pub fn of(&self, value: usize) -> Assignment {
        match self {
            Self::Replace => Assignment::New,
            Self::Update(rules) => rules.get(value).copied().unwrap_or(Assignment::Old),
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
