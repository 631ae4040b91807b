//! The results of subqueries and of small scans, kept until one of their partitions is written to.

use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::common::ScalarValue;
use trefoil_model::Stamp;
use trefoil_resources::{Cache, Share};

use super::run::InputKey;
use super::small_tables::ScanKey;

const USUAL_BYTES: u64 = 16 << 10;

/// All that a result depends on, but for the rows in its partitions.
#[derive(PartialEq, Eq, Hash)]
pub(super) enum Source {
    Input(Box<InputKey>),
    Scan(Box<ScanKey>),
}

/// What a [`Source`] of the same name gave.
#[derive(Clone)]
pub(super) enum Kept {
    Input(Arc<[ScalarValue]>),
    Scan(RecordBatch),
}

/// Results, each with the stamp at which it was read. Clones share them.
#[derive(Clone)]
pub(super) struct Results(Cache<Source, (Stamp, Kept)>);

impl Results {
    pub fn new(bytes: u64) -> Self {
        Self(Cache::new("small_results", Share::Plans, bytes, USUAL_BYTES))
    }

    /// The result that was read at one of some stamps, between which nothing was written to its partitions.
    pub fn get(&self, source: &Source, stamps: &RangeInclusive<Stamp>) -> Option<Kept> {
        self.0.get(source).filter(|(read_at, _)| stamps.contains(read_at)).map(|(_, kept)| kept)
    }

    pub fn insert(&self, source: Source, read_at: Stamp, kept: Kept, bytes: u64) {
        self.0.insert(source, (read_at, kept), bytes);
    }

    /// The bytes of the largest result that is worth keeping.
    pub fn most_bytes(&self) -> u64 {
        self.0.capacity() / 3
    }
}
