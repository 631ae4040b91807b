//! One replica on disk: apply, flush, merge and scan.
//!
//! A replica is a *memtable* of recent writes and a set of immutable *segments*, each sorted in one
//! layout's order. Tags become one integer, the *series*, on the way in, and everything after that
//! works on series.
//!
//! ```text
//!  Write --apply--> memtable --flush--> segments --merge--> fewer segments, all in this layout
//!                        \                 /
//!                         `---- View -----'--scan--> Morsels --> Arrow batches
//!                                `--aggregate--> Totals
//! ```
//!
//! A write of a key that exists is resolved into a whole row on applying, so a scan never compares rows: it reads the blocks that
//! the index cannot rule out, and skips the rows that were not live at its stamp.
//!
//! Merging also makes *rollups*, which summarise hours and days. A transaction's rows are *staged* beside all that, until
//! it commits and they are applied like a write.
//!
//! The store owns no threads and reads no clock. Its node applies entries from one task, runs
//! [`Replica::flush`] and [`Replica::merge`] on background threads, and scans from any number more.

mod aggregate;
mod alarm;
mod audit;
mod changes;
mod compaction;
mod digest;
mod files;
mod inspect;
mod memtable;
mod midway;
mod options;
mod predicate;
mod read;
mod replacements;
mod replica;
mod rowset;
mod segment;
mod series;
mod strip;
mod tombstone;
mod transaction;
mod trial;
mod value_column;
mod version;
mod write;

pub use aggregate::{
    Accumulator, Aggregate, Aggregation, Best, Branch, Cache, Chain, Compiled, Derived, Known,
    Outline, Shortening, Totals, Whole, declined, ranks_equal_to,
};
pub use audit::Scrub;
pub use files::checkpoint::{Checkpoint, MANIFEST_NAME, Predecessor, still_to_copy};
pub use files::export::{ExportedFile, exported_files};
pub use files::format::check_format;
pub use files::manifest::Reach;
pub use files::salvage::Damage;
pub use inspect::{
    BlockDescription, FileDescription, Inspection, StoredRow, inspect, time_text, value_text,
};
pub use options::{Options, Owner};
pub use read::scan::{Morsel, View};
pub use replica::{Arrangement, Replica};
pub use segment::ahead::{Fetch, unless_it_must_read};
pub use segment::{Price, Reads, Waits, disk_stalls};
pub use series::{
    ListedValues, drop_large_dormant_series, written_series_bytes, written_series_limit,
};
pub use transaction::branch::TransactionBranch;
pub use transaction::judge::Judgement;
pub use transaction::staged::Publish;
pub use trefoil_kernels::lanes::{Arithmetic, Isa, Step};
pub use trial::Sample;
pub use write::apply::{CountedSeries, Write};
pub use write::delete::Delete;
pub use write::writers::Verdict;

pub use crate::replacements::all_replacement_bytes;
