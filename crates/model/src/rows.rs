//! Rows on their way in: from a client's Arrow batch, through the log, to a replica.
//!
//! Tags repeat heavily, so each tag column is a short dictionary and a code for each row. Splitting
//! by shard, and finding a row's series, then look at each distinct string once.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use serde::{Deserialize, Serialize};

use crate::{Result, Table};

/// The value of a tag. Text orders by its bytes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Tag {
    /// An integer of any width.
    Integer(i64),
    /// Text.
    Text(Arc<str>),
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

/// One tag of many rows.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TagColumn {
    /// Distinct values, in no particular order.
    pub dictionary: Vec<Tag>,
    /// Each row's position in the dictionary.
    pub codes: Vec<u32>,
}

/// Rows of one table, in the order in which they were sent. A key may repeat: the last one wins.
#[derive(Clone, Debug, PartialEq)]
pub struct Rows {
    /// Each row's time.
    pub times: Vec<i64>,
    /// One column for each of [`Table::tags`].
    pub tags: Vec<TagColumn>,
    /// One array for each of [`Table::values`], of that column's Arrow type.
    pub values: Vec<ArrayRef>,
}

impl Rows {
    /// Takes the rows of batches that have the table's columns, in its order and of its Arrow
    /// types. A text tag may also be `Utf8`, `LargeUtf8` or a dictionary of any of the three.
    ///
    /// Fails on a null key, naming its row (from 1) and column.
    pub fn from_batches(_table: &Table, _batches: &[RecordBatch]) -> Result<Self> {
        todo!()
    }

    /// The number of rows.
    pub fn len(&self) -> usize {
        self.times.len()
    }

    /// Whether there are no rows.
    pub fn is_empty(&self) -> bool {
        self.times.is_empty()
    }
}
