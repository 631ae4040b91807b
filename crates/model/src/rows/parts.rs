//! Rows that are too many to hold at once, as a list of encoded parts.
//!
//! A write must be all or nothing, so it is one log entry however much memory its rows would take. Nobody
//! decodes more than one of its parts at a time: neither the node that splits it, nor a replica.

use serde::{Deserialize, Serialize};

use super::{EncodedRows, Rows};
use crate::{Attempt, Error, ErrorKind, OnConflict, Result, Sender, TimeRange};

/// The most that a write's parts may take as they are encoded. A `COPY` of 64 MiB comes to less.
pub const MAX_ENCODED_BYTES: usize = 128 << 20;
/// The most text that a statement may come to. Its partitions answer no query while they apply it.
const MAX_TEXT_BYTES: usize = 8 << 30;

/// Some rows in order, in parts that each fit in memory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parts(Vec<EncodedRows>);

impl Parts {
    /// Adds a part at the end, unless they would be too large for the log.
    pub fn push(&mut self, part: EncodedRows) -> Result<()> {
        if self.size() + part.size() > MAX_ENCODED_BYTES {
            return Err(too_large_for_the_log());
        }
        self.0.push(part);
        Ok(())
    }

    /// The same rows with each part cut into so many, as far as it has the rows.
    pub fn cut(&self, pieces: usize) -> Result<Self> {
        let mut smaller = Self::default();
        for part in self.iter() {
            let rows = part.decode()?;
            let each = rows.len().div_ceil(pieces).max(1);
            for start in (0..rows.len()).step_by(each) {
                smaller.push(rows.slice(start..rows.len().min(start + each)).encode()?)?;
            }
        }
        Ok(smaller)
    }

    /// For each part, whether it deletes rows.
    pub fn deletions(&self) -> impl Iterator<Item = bool> {
        self.iter().map(|it| matches!(it.times_and_rule(), Some((_, OnConflict::DeleteAsRead(_)))))
    }

    /// Their encoded size in bytes.
    pub fn size(&self) -> usize {
        self.iter().map(EncodedRows::size).sum()
    }

    /// What all their rows would [take in memory](Rows::bytes).
    pub fn decoded_bytes(&self) -> usize {
        self.iter().map(EncodedRows::decoded_bytes).sum()
    }
}

impl std::ops::Deref for Parts {
    type Target = [EncodedRows];

    fn deref(&self) -> &[EncodedRows] {
        &self.0
    }
}

impl IntoIterator for Parts {
    type Item = EncodedRows;
    type IntoIter = std::vec::IntoIter<EncodedRows>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.into_iter()
    }
}

impl From<EncodedRows> for Parts {
    fn from(only: EncodedRows) -> Self {
        Self(vec![only])
    }
}

/// The error for rows that pass [`MAX_ENCODED_BYTES`].
pub fn too_large_for_the_log() -> Error {
    too_large(format!("take over {} MiB even when compressed", MAX_ENCODED_BYTES >> 20))
}

fn too_large(why: String) -> Error {
    let error = ErrorKind::TooLarge.error(format!("the statement's rows {why}"));
    error.with_hint("Send fewer rows in each statement.")
}

/// The rows of a statement that are saved together, before they are split by partition.
#[derive(Default)]
pub struct Gathered {
    /// All but the last rows.
    pub earlier: Parts,
    /// These need not be encoded until they are split, and are all that most statements have.
    pub last: Option<Rows>,
    /// The client's number for the statement, if it gave one.
    pub attempt: Option<Attempt>,
    /// Whether each partition may save its share by itself, as for line protocol. An `attempt` always may.
    pub may_be_partial: bool,
    /// Whether their snapshot is older than their statement. They are then saved only if nothing has been redefined since.
    pub is_presumed: bool,
    /// If their statement has itself seen to it that each aggregate counts them once, the stamp by which it has judged that.
    pub judged: Option<crate::Stamp>,
    /// The connection that sends them, unless the cluster does so by itself.
    pub sender: Option<Sender>,
    /// The table's columns that the statement gives values.
    pub columns: Vec<usize>,
    /// For points that may change stored values, their bucket, and how many rivals the catalog had noted for it.
    pub bucket: Option<(crate::ShardKey, u64)>,
    /// Their room in the node's memory. A write goes on when its statement is cancelled.
    pub room: Option<Box<dyn Send + Sync>>,
    /// The number of rows, the bytes of text and the span of time of each part of `earlier`.
    rows: usize,
    text_bytes: usize,
    spans: Vec<TimeRange>,
    tag_bytes: usize,
}

impl Gathered {
    /// Adds rows to the earlier ones, in as many parts as they need.
    pub fn push(&mut self, rows: &Rows) -> Result<()> {
        self.text_bytes += rows.text_bytes();
        if self.text_bytes > MAX_TEXT_BYTES {
            return Err(too_large(format!("have over {} GiB of text", MAX_TEXT_BYTES >> 30)));
        }
        if rows.is_one_part() || rows.len() == 1 {
            self.push_part(rows)?;
        } else {
            for cut in rows.cuts()? {
                self.push_part(&rows.slice(cut))?;
            }
        }
        self.rows += rows.len();
        self.tag_bytes += distinct_tag_bytes(rows);
        Ok(())
    }

    /// Adds the earlier rows of another.
    pub fn append(&mut self, other: Self) -> Result<()> {
        other.earlier.into_iter().try_for_each(|part| self.earlier.push(part))?;
        self.spans.extend(other.spans);
        self.rows += other.rows;
        self.text_bytes += other.text_bytes;
        self.tag_bytes += other.tag_bytes;
        Ok(())
    }

    fn push_part(&mut self, rows: &Rows) -> Result<()> {
        self.earlier.push(rows.encode()?)?;
        let times = || rows.keys.times.iter().copied();
        self.spans.push(TimeRange {
            first: times().min().unwrap_or(0),
            last: times().max().unwrap_or(-1),
        });
        Ok(())
    }

    /// Whether any of the rows is a deletion.
    pub fn deletes(&self) -> bool {
        self.last.iter().any(|it| matches!(it.on_conflict, OnConflict::DeleteAsRead(_)))
            || self.earlier.deletions().any(|it| it)
    }

    /// Whether one more part might be refused.
    pub fn is_nearly_full(&self) -> bool {
        self.earlier.size() > MAX_ENCODED_BYTES / 2 || self.text_bytes > MAX_TEXT_BYTES / 8 * 7
    }

    /// The number of rows.
    pub fn rows(&self) -> usize {
        self.rows + self.last.as_ref().map_or(0, Rows::len)
    }

    /// About the most memory that the distinct values of the rows' tags take in a replica.
    pub fn tag_bytes(&self) -> usize {
        self.tag_bytes + self.last.as_ref().map_or(0, distinct_tag_bytes)
    }

    /// The windows that the rows fall in, oldest first, given the window of each time. It decodes the earlier
    /// parts that span several.
    pub fn windows(&self, window_of: impl Fn(i64) -> TimeRange) -> Result<Vec<TimeRange>> {
        let mut windows = self.last.as_ref().map_or(Vec::new(), |rows| rows.windows(&window_of));
        for (part, span) in self.earlier.iter().zip(&self.spans) {
            match window_of(span.first) {
                only if !span.is_empty() && only.contains(span.last) => windows.push(only),
                _ => windows.extend(part.decode()?.windows(&window_of)),
            }
            windows.sort_by_key(|window| window.first);
            windows.dedup();
        }
        Ok(windows)
    }
}

fn distinct_tag_bytes(rows: &Rows) -> usize {
    let values = rows.keys.tags.iter().flat_map(|column| column.dictionary.iter());
    values.map(|value| super::DISTINCT_TAG_BYTES + 2 * value.text_bytes()).sum()
}

impl From<Rows> for Gathered {
    fn from(rows: Rows) -> Self {
        Self { last: Some(rows), ..Self::default() }
    }
}
