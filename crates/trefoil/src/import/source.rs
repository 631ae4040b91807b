//! A file of any format, as chunks of rows that can be converted side by side.

use anyhow::Result;
use arrow::array::ArrayRef;

use super::columns::Column;

pub struct Source {
    /// Those of its columns.
    pub names: Vec<String>,
    /// What its rows are counted in: `line` or `row`.
    pub unit: &'static str,
    /// Whether its columns have types of their own, so that a text of digits is still a text.
    pub has_types: bool,
    /// What to try if the names make no sense.
    pub not_a_header: String,
    pub chunks: Box<dyn Iterator<Item = Result<Chunk>> + Send>,
}

/// Gives some rows, once it is known what their columns are for.
pub type Chunk = Box<dyn Fn(&[Column]) -> Result<Values> + Send>;

pub struct Values {
    /// One for each of the file's columns. Those that are not read may be empty.
    pub columns: Vec<ArrayRef>,
    /// The number of each row's line, or of the row itself, from 1.
    pub places: Vec<u64>,
}
