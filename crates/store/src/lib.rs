//! One replica on disk: apply, flush, merge and scan.
//!
//! The store owns no threads and reads no clock. Its node applies entries from one task, runs
//! [`Replica::flush`] and [`Replica::merge`] on background threads, and scans from any number more.
#![allow(unused_variables, clippy::todo)]

use std::path::{Path, PathBuf};
use std::sync::Arc;

use arrow::array::RecordBatch;
use trefoil_model::{
    Audit, Estimate, Filter, Layout, LogPosition, ReplicaStats, Result, Rows, Stamp, Table, WriteId,
};

/// Sizes that shape a replica's files. The defaults suit production; tests shrink them.
#[derive(Clone, Debug, Default)]
pub struct Options {}

/// The rows of one statement that fall in one partition: one log entry, all or nothing.
#[derive(Clone, Debug)]
pub struct Write {
    /// The same in every retry, so that only the first copy counts.
    pub id: WriteId,
    /// Above the stamp of every earlier write of the log.
    pub stamp: Stamp,
    /// The rows.
    pub rows: Rows,
}

/// One copy of a partition, in one layout. All methods may be called concurrently.
pub struct Replica {}

impl Replica {
    /// Opens the replica in `dir`, as of its last flush, or creates an empty one.
    pub fn open(dir: &Path, table: Arc<Table>, layout: Layout, options: Options) -> Result<Self> {
        todo!()
    }

    /// Applies the next entry of the log: a write, or one that only moves the position.
    pub fn apply(&self, position: LogPosition, write: Option<&Write>) -> Result<()> {
        todo!()
    }

    /// The last entry applied.
    pub fn applied(&self) -> LogPosition {
        todo!()
    }

    /// The replica as it is now. Cheap, and unaffected by whatever happens next.
    pub fn view(&self) -> View {
        todo!()
    }

    /// Sizes and positions. Cheap.
    pub fn stats(&self) -> ReplicaStats {
        todo!()
    }

    /// Whether the buffer is large enough to be worth a flush, whatever its age.
    pub fn wants_flush(&self) -> bool {
        todo!()
    }

    /// Whether flushing is so far behind that applying should wait for it.
    pub fn is_full(&self) -> bool {
        todo!()
    }

    /// Makes everything applied so far durable, and returns the position that it covers.
    /// Applying and scanning go on meanwhile.
    pub fn flush(&self) -> Result<LogPosition> {
        todo!()
    }

    /// Whether [`merge`](Self::merge) has anything to do. Cheap.
    pub fn wants_merge(&self) -> bool {
        todo!()
    }

    /// Does one bounded piece of merging or re-sorting, and says whether there was any to do.
    /// Applying, flushing and scanning go on meanwhile.
    pub fn merge(&self) -> Result<bool> {
        todo!()
    }

    /// Flushes, and pins the files that make up the replica, for a peer to copy.
    pub fn checkpoint(&self) -> Result<Checkpoint> {
        todo!()
    }

    /// Replaces the whole replica, atomically and durably, by a peer's checkpoint whose files have
    /// been copied into `staging`, a directory on the same file system. The files are checked first.
    /// They keep the peer's order until merged. Earlier views stay readable.
    pub fn install(&self, staging: &Path) -> Result<LogPosition> {
        todo!()
    }
}

/// The files of a replica at one log position. They stay on disk, unchanged, until it is dropped.
pub struct Checkpoint {}

impl Checkpoint {
    /// The last entry that the files cover.
    pub fn position(&self) -> LogPosition {
        todo!()
    }

    /// The name that each file must have in the staging directory, and where to read it.
    pub fn files(&self) -> Vec<(String, PathBuf)> {
        todo!()
    }
}

/// A replica at one log position.
#[derive(Clone)]
pub struct View {}

impl View {
    /// The last entry that the view reflects.
    pub fn position(&self) -> LogPosition {
        todo!()
    }

    /// What a scan with this filter would read, from the indexes alone.
    pub fn estimate(&self, filter: &Filter) -> Estimate {
        todo!()
    }

    /// Plans a scan of the rows that were live at `stamp` and pass `filter`, exactly.
    ///
    /// `columns` are positions in the table, in any order, possibly none. Batches have the
    /// matching projection of [`Table::arrow_schema`]. Refuses a stamp below the horizon.
    pub fn scan(&self, stamp: Stamp, filter: &Filter, columns: &[usize]) -> Result<Vec<Morsel>> {
        todo!()
    }

    /// Recomputes the content from the files, bypassing every cache, and from the buffer. Fails
    /// with `Corrupt` if a checksum is wrong or the result is not the digest that was kept.
    pub fn audit(&self) -> Result<Audit> {
        todo!()
    }
}

/// A piece of a scan that one thread reads: some hundred thousand rows, in batches of bounded size.
pub struct Morsel {}

impl Morsel {
    /// The blocks that reading it to the end reads.
    pub fn blocks(&self) -> u64 {
        todo!()
    }
}

impl Iterator for Morsel {
    type Item = Result<RecordBatch>;

    fn next(&mut self) -> Option<Self::Item> {
        todo!()
    }
}

/// What one segment file holds.
#[derive(Clone, Debug, serde::Serialize)]
pub struct SegmentDescription {}

/// Describes the segment at `path`, or every segment under that directory, with at most
/// `max_rows` of each one's rows in stored order. Safe while the node runs.
pub fn inspect(path: &Path, max_rows: usize) -> Result<Vec<SegmentDescription>> {
    todo!()
}
