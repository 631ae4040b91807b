//! Segments: immutable files of rows in one layout's order.
//!
//! Time is sorted at a [grain], within which each series is a *run* of rows. A run's times are those of
//! a vector that many runs share, and its values are coded by their differences, or while they are recent,
//! as [pages](value_pages).
//!
//! ```text
//! header | blocks and pages of time vectors ... | list of blocks ... | tier ... | index
//!
//! block = keys of runs | visibilities | value column ...
//! tier  = rosters and pages of summaries ... | places of those
//! ```
//!
//! The manifest holds the index and its checksum, and from there checksums lead to everything else.
//! Only the index, which is small, stays in memory. The lists of blocks, the time vectors and
//! the places of summaries are [cached] while they are in use. A file is open only while someone
//! reads it, and the rest is left to the operating system's cache.

pub(crate) mod ahead;
mod beat;
mod blocks;
mod bounds;
mod cached;
pub(crate) mod census;
mod clocks;
mod column;
mod cost;
mod expand;
pub mod grain;
mod hidden;
mod keys;
mod lift;
mod narrow;
mod opened;
pub(crate) mod output;
pub(crate) mod page;
mod periods;
mod plan;
mod read;
mod reads;
mod runs;
mod sharing;
mod skim;
mod sort;
mod stalls;
mod stored;
mod strand;
mod strips;
mod summary;
mod survey;
mod tiers;
mod value_pages;
mod vectors;
pub(crate) mod write;

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use blocks::{Blocks, List};
use bounds::Bounds;
use cached::Cached;
pub use periods::Periods;
pub use plan::Plan;
pub use read::Reader;
use reads::read_each;
pub use reads::{Price, Reads, Waits};
pub use runs::{Clock, Runs};
use serde::{Deserialize, Serialize};
pub use skim::Skimmed;
pub use sort::{Ranks, deal};
pub use stalls::disk_stalls;
pub use strips::StripReader;
pub use summary::Summary;
pub(crate) use tiers::Places;
pub use tiers::{COHORT_PERIODS, MAX_SUMMARIES, Muster, Tier};
use trefoil_exact::Digest;
use trefoil_model::format::HEADER_LEN;
use trefoil_model::{ColumnSet, Error, Layout, Result, Stamp, Table, TimeRange};
pub use value_pages::Paging;
pub use write::{Outline, Writer};

use crate::files::directory::{StoredFile, check_header, corrupt, unreadable};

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

    pub fn read(self, file: &File, path: &Path) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        read_into(&mut bytes, (file, path), self.offset..self.end())?;
        self.check(&bytes, path)?;
        Ok(bytes)
    }
}

/// Reads a range of a file into the start of `bytes`, which only ever grow, so that they are cleared only once. A long
/// range is held against the file's length before it is given any memory.
fn read_into(bytes: &mut Vec<u8>, (file, path): (&File, &Path), range: Range<u64>) -> Result<()> {
    const LONG: u64 = 16 << 20;
    let is_in_file =
        || Ok::<_, Error>(range.end <= file.metadata().map_err(unreadable(path))?.len());
    if range.end > i64::MAX as u64 || range.end - range.start > LONG && !is_in_file()? {
        return Err(malformed(path));
    }
    let len = (range.end - range.start) as usize;
    bytes.resize(bytes.len().max(len), 0);
    reads::read_counted(file, &mut bytes[..len], range.start).map_err(unreadable(path))
}

/// All that is known of a segment without reading it.
#[derive(Debug, Serialize, Deserialize)]
pub struct Index {
    /// The order of the rows, which need not be the replica's.
    pub layout: Layout,
    /// The length of the periods by which that order sorts time, in microseconds.
    pub grain: i64,
    /// How many value columns it has. Any that the table has gained since are null.
    pub values: usize,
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
    /// The stamp of the newest row, or of a later change that a merge has forgotten. A scan at or above it need not read stamps.
    pub last_written: Stamp,
    /// Is added to each stamp in the file's blocks and pages. Only the manifest's copy of an index can have one,
    /// if the segment was written [before its commit](crate::transaction::prepared).
    #[serde(default, deserialize_with = "trefoil_model::format::since_18")]
    stamp_shift: i64,
    /// The rows in blocks of [pages](value_pages).
    #[serde(default, deserialize_with = "trefoil_model::format::since_18")]
    pub paged_rows: u64,
    /// Above every series that has rows here.
    pub series_bound: u32,
    /// How many sets of its series differ in the tags that come before the time. Zero if that is not known.
    #[serde(deserialize_with = "trefoil_model::format::since_15")]
    pub groups: u32,
    pub blocks: Blocks,
    /// The summaries of the series that have rows here, and any of their cohorts, the coarsest first.
    pub series: Tier,
    pub cohorts: Vec<Tier>,
    #[serde(deserialize_with = "trefoil_model::format::since_15")]
    cohort_tags: Option<ColumnSet>,
    /// Where the places of each tier are, by the tiers' numbers.
    pub(crate) tiers: Vec<Extent>,
    #[serde(skip)]
    cached: Cached,
}

impl Index {
    /// Whether it is safe to go by. One that has passed its checksum always is, unless it was forged.
    pub fn is_sound(&self) -> bool {
        let is_sound = |tier: &Tier| {
            // The places of a tier have a checksum of four bytes for each page.
            let pages = tier.rosters() as u64 * tier.periods.len() as u64;
            let places = self.tiers.get(tier.number).map_or(0, |extent| extent.len / 4);
            tier.periods.cover(self.time) && (1..=places.into()).contains(&pages)
        };
        self.has_sound_stripes() && self.cohorts.iter().chain([&self.series]).all(is_sound)
    }

    /// Adds so much to the stamps of all its rows, none of which may have been forgotten.
    pub fn shift_stamps(&mut self, shift: i64) {
        self.stamp_shift += shift;
        self.last_written.0 += shift;
        if self.replaced_rows > 0 {
            self.last_replaced.0 += shift;
        }
    }

    /// Turns stamps that have been read from the file into those of its rows.
    fn correct_stamps<'a>(&self, stamps: impl IntoIterator<Item = &'a mut i64>) {
        if self.stamp_shift != 0 {
            stamps.into_iter().for_each(|stamp| *stamp = stamp.wrapping_add(self.stamp_shift));
        }
    }

    /// The tags in which the series of each of its cohorts agree. A file of format 12 does not say, and has
    /// those that its table began with.
    pub fn cohort_tags(&self, table: &Table) -> ColumnSet {
        self.cohort_tags.unwrap_or_else(|| table.first_cohort_tags())
    }

    /// Whether its cohorts tell these tags apart, given the `first` tags of its table's.
    pub fn has_cohorts_by(&self, tags: ColumnSet, first: ColumnSet) -> bool {
        self.cohort_tags.unwrap_or(first).includes(tags)
    }

    /// The summaries in its finest tier of cohorts, in all columns.
    pub fn cohort_summaries(&self) -> u64 {
        self.cohorts
            .last()
            .map_or(0, |it| u64::from(it.ranks) * (it.periods.len() * self.values) as u64)
    }

    /// Where the rosters and pages of one of its tiers are, from the cache or else from `path`.
    fn places(&self, path: &Path, tier: Tier) -> Result<Arc<Places>> {
        let extent = *self.tiers.get(tier.number).ok_or_else(|| malformed(path))?;
        let places: Arc<Places> = self.cached.get(path, extent, |bytes| {
            let places: Places = postcard::from_bytes(bytes).ok()?;
            let mut ends = places.roster_ends.iter().flatten();
            ends.all(|&series| series < self.series_bound).then_some(places)
        })?;
        let fits = [places.rosters.len(), places.roster_ends.len()] == [tier.rosters(); 2];
        if fits { Ok(places) } else { Err(malformed(path)) }
    }

    /// Checks every byte before the index against its checksum, bypassing the cache. It may leave out
    /// the blocks.
    fn check_pieces(&self, path: &Path, with_blocks: bool) -> Result<()> {
        let (file, mut extents) = (File::open(path).map_err(unreadable(path))?, Vec::new());
        for (at, stripe) in self.blocks.stripes.iter().enumerate() {
            let list = List::decode(self, at, &stripe.list.read(&file, path)?);
            let list = list.ok_or_else(|| malformed(path))?;
            extents.extend(list.pages.iter().map(|page| page.extent));
            extents.extend(list.extents.iter().filter(|_| with_blocks));
        }
        for extent in &self.tiers {
            let places = postcard::from_bytes::<Places>(&extent.read(&file, path)?);
            extents.extend(places.map_err(|_| malformed(path))?.extents());
        }
        // Stripes share pages of time vectors.
        extents.sort_unstable_by_key(|extent| extent.offset);
        extents.dedup_by_key(|extent| (extent.offset, extent.len, extent.checksum));
        let mut all: Vec<usize> = (0..extents.len()).collect();
        read_each((&file, path), &extents, &mut all, |_, _| Some(()))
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
    opened: opened::Opened,
}

impl Segment {
    pub fn new(file: StoredFile, index_extent: Extent, index: Arc<Index>) -> Self {
        Self { file, index_extent, index, demand: 0.into(), opened: Default::default() }
    }

    pub fn note_demand(&self) {
        self.demand.fetch_add(1, Ordering::Relaxed);
    }

    fn places(&self, tier: Tier) -> Result<Arc<Places>> {
        self.index.places(&self.file.path, tier)
    }

    /// Checks that the file is there, as long as it was written, and ends with its index.
    pub fn check_ends(&self) -> Result<()> {
        read_index(&self.file.path, self.index_extent).map(drop)
    }

    /// Checks the same, and all else that reading every row would take from the cache or leave out.
    pub fn check_index(&self) -> Result<()> {
        self.check_ends()?;
        self.index.check_pieces(&self.file.path, false)
    }
}

/// Checks every byte of a file against the checksum of its index, without decoding a row.
pub fn check_bytes(path: &Path, index_extent: Extent) -> Result<()> {
    read_index(path, index_extent)?.check_pieces(path, true)
}

fn malformed(path: &Path) -> Error {
    corrupt(path, "has bytes that pass their checksum but do not decode")
}

fn read_index(path: &Path, extent: Extent) -> Result<Index> {
    let file = File::open(path).map_err(unreadable(path))?;
    if file.metadata().map_err(unreadable(path))?.len() != extent.end() {
        return Err(corrupt(path, "is not as long as it was written"));
    }
    let mut header = [0; HEADER_LEN];
    file.read_exact_at(&mut header, 0).map_err(unreadable(path))?;
    let version = check_header(path, &header)?;
    trefoil_model::format::decode(version, &extent.read(&file, path)?)
        .map_err(|_| corrupt(path, "has an index that does not decode"))
}
