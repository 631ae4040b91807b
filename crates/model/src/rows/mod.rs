//! Rows on their way in: from a client's Arrow batch, through the log, to a replica.
//!
//! Tags repeat heavily, so each tag column is a short dictionary and codes, and most have only one code for a
//! whole [burst](keys) of rows. Splitting by shard, and finding a row's series, look at each distinct string once.

mod coded;
mod conflict;
mod encode;
mod import;
mod keys;
mod narrow;
mod parts;
mod regroup;
mod rounded;
mod sheets;
mod size;
mod split;
mod steps;

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, new_null_array};
use arrow::datatypes::DataType;
use serde::{Deserialize, Deserializer, Serialize};

pub use conflict::{Assignment, Expectation, MAX_KEPT_TEXT_BYTES, OnConflict};
pub use encode::{EncodedRows, decode_sharing};
pub use keys::{Keys, TagColumn};
pub use parts::{Gathered, MAX_ENCODED_BYTES, Parts, too_large_for_the_log};
pub use rounded::{Collisions, Rounded, Saved};
pub use sheets::{Burst, Piece, Sheets};
pub use size::{DISTINCT_TAG_BYTES, MAX_PART_BYTES, MAX_TAG_BYTES, PART_BYTES, row_too_large};

/// The value of a tag. Text orders by its bytes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Tag {
    /// An integer of any width.
    Integer(i64),
    /// Text.
    Text(#[serde(deserialize_with = "text")] Arc<str>),
}

/// With one allocation, where serde would make two. Each write has hundreds of these.
fn text<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Arc<str>, D::Error> {
    <&str>::deserialize(deserializer).map(Arc::from)
}

impl Tag {
    /// Whether it is the empty text, which is what a series has in a tag that was added after it.
    pub fn is_empty(&self) -> bool {
        matches!(self, Self::Text(text) if text.is_empty())
    }
}

/// A [`Tag`] that is borrowed, as from the bytes that it was serialised to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub enum TagRef<'a> {
    /// An integer of any width.
    Integer(i64),
    /// The bytes of text.
    Text(&'a [u8]),
}

impl TagRef<'_> {
    /// Nothing if its text is not UTF-8.
    pub fn to_tag(self) -> Option<Tag> {
        match self {
            Self::Integer(integer) => Some(Tag::Integer(integer)),
            Self::Text(text) => str::from_utf8(text).ok().map(Tag::from),
        }
    }
}

impl<'a> From<&'a Tag> for TagRef<'a> {
    #[inline]
    fn from(tag: &'a Tag) -> Self {
        match tag {
            Tag::Integer(integer) => Self::Integer(*integer),
            Tag::Text(text) => Self::Text(text.as_bytes()),
        }
    }
}

impl From<&str> for Tag {
    fn from(text: &str) -> Self {
        Self::Text(text.into())
    }
}

impl std::fmt::Display for Tag {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Integer(integer) => integer.fmt(f),
            Self::Text(text) => text.fmt(f),
        }
    }
}

/// Rows of one table, in the order in which they were sent. A key may repeat.
#[derive(Clone, Debug, PartialEq)]
pub struct Rows {
    /// Their times and tags.
    pub keys: Keys,
    /// One array for each of [`Table::values`](crate::Table::values), of that column's Arrow type.
    /// A column that was left out is null.
    pub values: Vec<ArrayRef>,
    /// What each does to an earlier row with its key.
    pub on_conflict: OnConflict,
    /// Which of them had their times rounded.
    pub rounded: Rounded,
}

impl Rows {
    /// Rows that replace those with their keys, and of which none was rounded.
    pub fn new(keys: Keys, values: Vec<ArrayRef>) -> Self {
        Self { keys, values, on_conflict: OnConflict::Replace, rounded: Rounded::default() }
    }

    /// The number of rows.
    pub fn len(&self) -> usize {
        self.keys.len()
    }

    /// Whether there are no rows.
    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }
}

/// Whether a column is one that its statement left out, or might as well have.
pub fn is_all_null(array: &dyn Array) -> bool {
    array.null_count() == array.len()
}

/// Columns that are all null. Those of one type share an array, however many they are.
pub struct Nulls {
    rows: usize,
    made: Vec<ArrayRef>,
}

impl Nulls {
    /// For columns of so many rows.
    pub fn new(rows: usize) -> Self {
        Self { rows, made: Vec::new() }
    }

    /// A column of this type.
    pub fn of(&mut self, ty: &DataType) -> ArrayRef {
        if let Some(array) = self.made.iter().find(|array| array.data_type() == ty) {
            return array.clone();
        }
        self.made.push_mut(new_null_array(ty, self.rows)).clone()
    }
}

fn arrow_failure(error: arrow::error::ArrowError) -> crate::Error {
    crate::ErrorKind::Internal.error(error.to_string())
}

#[cfg(test)]
mod tests;
