//! A file of any format, as chunks of rows that can be converted side by side.

use std::collections::HashMap;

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
    /// The columns that an export has made of `numeric`s, each with the fewest decimal places that a value had.
    pub scales: HashMap<String, u16>,
    /// How many of its last columns come from the names of its [folders](super::lake).
    pub from_path: usize,
    /// The columns of its folders that the table lacks. They are left out, although they may tell series apart.
    pub lacking: Vec<String>,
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
