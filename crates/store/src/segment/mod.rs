//! Segments: immutable files of rows in one layout's order.
//!
//! ```text
//! header | block ... | tier ... | stamps | list of blocks | contents | index
//!
//! block = spans' keys | spans' stamps | one section for each value column
//! tier  = roster ... | page ...
//! ```
//!
//! The manifest holds the index and its checksum, and from there checksums lead to everything else.
//! Only the index, whose size is fixed, stays in memory. The list of blocks and the contents are
//! [read when needed](lazy). A file is open only while someone reads it, and the rest is left to the
//! operating system's cache.

mod blocks;
mod bounds;
mod census;
mod column;
mod frame;
mod hidden;
mod lazy;
mod narrow;
mod page;
mod periods;
mod picks;
mod read;
mod reads;
mod roll;
mod skim;
mod slots;
mod sort;
mod spans;
mod stored;
mod summary;
mod tiers;
mod write;

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use serde::{Deserialize, Serialize};
use trefoil_exact::Digest;
use trefoil_model::format::HEADER;
use trefoil_model::{Error, Layout, Result, Stamp, TimeRange};

use crate::directory::{StoredFile, check_header, corrupt, unreadable};
use blocks::Blocks;
use bounds::Bounds;
use lazy::Lazy;
pub use periods::Periods;
pub use read::Reader;
pub use reads::{Price, Reads};
pub use roll::roll_up;
pub use skim::Skimmed;
pub use sort::Ranks;
pub use summary::Summary;
use tiers::Places;
pub use tiers::{Muster, Tier};
pub use write::{Outline, Writer};

/// A piece of a file, and its checksum.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Extent {
    pub offset: u64,
    pub len: u32,
    #[serde(with = "postcard::fixint::le")]
    pub checksum: u32,
}

impl Extent {
    pub fn end(self) -> u64 {
        self.offset.saturating_add(self.len.into())
    }

    fn check(self, bytes: &[u8], path: &Path) -> Result<()> {
        if crc32fast::hash(bytes) == self.checksum {
            return Ok(());
        }
        Err(corrupt(path, &format!("fails its checksum at byte {}", self.offset)))
    }

    fn read(self, file: &File, path: &Path) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        read_into(&mut bytes, (file, path), self.offset..self.end())?;
        self.check(&bytes, path)?;
        Ok(bytes)
    }
}

/// Reads a range of a file. A long one is held against the file's length before it is given any memory.
fn read_into(bytes: &mut Vec<u8>, (file, path): (&File, &Path), range: Range<u64>) -> Result<()> {
    const LONG: u64 = 16 << 20;
    let is_in_file =
        || Ok::<_, Error>(range.end <= file.metadata().map_err(unreadable(path))?.len());
    if range.end > i64::MAX as u64 || range.end - range.start > LONG && !is_in_file()? {
        return Err(malformed(path));
    }
    bytes.resize((range.end - range.start) as usize, 0);
    reads::read_counted(file, bytes, range.start).map_err(unreadable(path))
}

/// All that is known of a segment without reading it.
#[derive(Debug, Serialize, Deserialize)]
pub struct Index {
    /// The order of the rows, which need not be the replica's.
    pub layout: Layout,
    pub time: TimeRange,
    /// Whether the rows are stragglers, far in time from those they were written with.
    pub stray: bool,
    /// All the rows, replaced or not.
    pub rows: u64,
    /// The digest of all the rows, replaced or not.
    pub digest: Digest,
    /// What the rows take in memory.
    pub row_bytes: u64,
    /// The rows that had been replaced when the segment was written.
    pub replaced_rows: u64,
    /// The stamp at which the last of those was.
    pub last_replaced: Stamp,
    /// The stamp of the newest row. A scan at or above it need not read stamps.
    pub last_written: Stamp,
    /// Above every series that has rows here.
    pub series_bound: u32,
    pub blocks: Blocks,
    /// The summaries of the series that have rows here, and any of their cohorts, the coarsest first.
    pub series: Tier,
    pub cohorts: Vec<Tier>,
    contents: Lazy<Contents>,
    stamps: Extent,
}

/// Where in a segment to look for what.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Contents {
    /// The bounds of each [stripe](blocks) of blocks.
    stripes: Vec<Bounds>,
    /// By their numbers.
    tiers: Vec<Places>,
}

impl Index {
    /// The contents, if they have a place for each stripe, tier and roster that the index counts.
    fn contents(&self, path: &Path) -> Result<Arc<Contents>> {
        let contents = self.contents.get(path)?;
        let has = |tier: &Tier| {
            contents.tiers.get(tier.number).is_some_and(|it| it.roster_ends.len() == tier.rosters())
        };
        let fits = contents.stripes.len() == self.blocks.len().div_ceil(blocks::STRIPE_BLOCKS)
            && has(&self.series)
            && self.cohorts.iter().all(has);
        if fits { Ok(contents) } else { Err(malformed(path)) }
    }
}

/// A segment file and its index.
pub struct Segment {
    pub file: StoredFile,
    /// Where the index is, which is at the end.
    pub index_extent: Extent,
    pub index: Arc<Index>,
    /// The scans that have wanted some of it since it was opened, and the estimates too: the router
    /// sends few scans to a segment in the wrong order.
    pub demand: AtomicU64,
}

impl Segment {
    pub fn new(file: StoredFile, index_extent: Extent, index: Arc<Index>) -> Self {
        Self { file, index_extent, index, demand: 0.into() }
    }

    pub fn note_demand(&self) {
        self.demand.fetch_add(1, Ordering::Relaxed);
    }

    fn contents(&self) -> Result<Arc<Contents>> {
        self.index.contents(&self.file.path)
    }

    /// Checks that the file is there, as long as it was written, and ends with its index.
    pub fn check_ends(&self) -> Result<()> {
        read_index(&self.file.path, self.index_extent).map(drop)
    }

    /// Checks the same, and all else that reading every row would take from the cache or leave out.
    pub fn check_index(&self) -> Result<()> {
        self.check_ends()?;
        let path = &self.file.path;
        self.index.blocks.list.read(path)?;
        check_each(
            path,
            self.index.contents.read(path)?.tiers.iter().skip(1).flat_map(Places::extents),
        )
    }
}

/// Checks every byte of a file against the checksum of its index, without decoding a row.
pub fn check_bytes(path: &Path, index_extent: Extent) -> Result<()> {
    let Index { blocks, contents, stamps, .. } = read_index(path, index_extent)?;
    let (blocks, tiers) = (blocks.list.read(path)?, contents.read(path)?.tiers);
    let blocks = blocks.iter().map(|block| block.extent);
    check_each(path, blocks.chain(tiers.iter().flat_map(Places::extents)).chain([stamps]))
}

fn check_each(path: &Path, mut extents: impl Iterator<Item = Extent>) -> Result<()> {
    let file = File::open(path).map_err(unreadable(path))?;
    extents.try_for_each(|extent| extent.read(&file, path).map(drop))
}

fn malformed(path: &Path) -> Error {
    corrupt(path, "has bytes that pass their checksum but do not decode")
}

fn read_index(path: &Path, extent: Extent) -> Result<Index> {
    let file = File::open(path).map_err(unreadable(path))?;
    if file.metadata().map_err(unreadable(path))?.len() != extent.end() {
        return Err(corrupt(path, "is not as long as it was written"));
    }
    let mut header = [0; HEADER.len()];
    file.read_exact_at(&mut header, 0).map_err(unreadable(path))?;
    check_header(path, &header)?;
    postcard::from_bytes(&extent.read(&file, path)?)
        .map_err(|_| corrupt(path, "has an index that does not decode"))
}
