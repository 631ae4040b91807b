//! Writing a segment, in memory that does not depend on its rows.
//!
//! The writer is told the series and the periods first. Then it takes one [tract](super::census)
//! after another, in the layout's order: first all of a tract's rows to survey, and then the same
//! rows to sort and code. Both may come in pieces.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};

use foldhash::HashMap;
use serde::Serialize;
use trefoil_exact::Digest;
use trefoil_model::format::HEADER;
use trefoil_model::{Layout, Result, Stamp, TimeRange};

use super::blocks::{Block, Blocks, STRIPE_BLOCKS};
use super::census::Census;
use super::lazy::Lazy;
use super::page::{self, PAGE_RANKS};
use super::sort::{Ranks, Run, Sorter};
use super::spans::{self, Span};
use super::tiers::{Muster, Places, Tier};
use super::{Bounds, Contents, Extent, Index, Periods, Reader, Segment, column};
use crate::cells::Cells;
use crate::directory::{Directory, Kind, StoredFile, failed};
use crate::rowset::{Life, RowSet, range_of};
use crate::series::Dictionary;
use crate::wire::{put_section, put_signed};

/// What must be known of a segment before its first row.
pub struct Outline<'a> {
    pub layout: &'a Layout,
    pub stray: bool,
    /// These two may have room for rows that never come.
    pub ranks: &'a Ranks,
    pub periods: Periods,
    pub block_rows: usize,
    /// Rows that were replaced by then are left out.
    pub horizon: Stamp,
}

pub struct Writer<'a> {
    outline: Outline<'a>,
    dictionary: &'a Dictionary,
    /// No rows, with the table's values.
    blank: RowSet,
    file: StoredFile,
    out: Output,
    index: Index,
    blocks: Vec<Block>,
    census: Census,
    muster: Option<Muster>,
    sorter: Sorter,
    /// The rows' stamps as they first appear, and the position of each.
    stamps: Vec<Stamp>,
    stamp_positions: HashMap<Stamp, u32>,
    /// The block that is being filled: its spans, and each row's position and place.
    spans: Vec<Span>,
    rows: Vec<(u32, u32)>,
    left_out: Digest,
}

impl<'a> Writer<'a> {
    pub fn create(
        directory: &Directory,
        outline: Outline<'a>,
        muster: Option<Muster>,
        dictionary: &'a Dictionary,
        blank: RowSet,
    ) -> Result<Self> {
        let file = directory.claim(Kind::Segment);
        let types = blank.values.iter().map(|cells| cells.ty).collect();
        Ok(Self {
            out: Output::create(&file.path)?,
            index: empty_index(&outline),
            blocks: Vec::new(),
            census: Census::new(outline.periods, types),
            muster,
            sorter: Sorter::default(),
            stamps: Vec::new(),
            stamp_positions: HashMap::default(),
            spans: Vec::new(),
            rows: Vec::new(),
            left_out: Digest::default(),
            outline,
            dictionary,
            blank,
            file,
        })
    }

    /// Begins a tract: whole groups, over the periods that `time` touches.
    pub fn open_tract(&mut self, ranks: Range<u32>, time: TimeRange) {
        self.census.open(ranks, time);
    }

    /// Takes some of the tract's rows, in any order, with their [instants](RowSet::instants).
    pub fn survey(&mut self, rows: &RowSet, instants: &[Range<usize>]) {
        self.census.survey(rows, instants, self.outline.ranks);
        self.muster.iter_mut().for_each(|muster| muster.survey(rows, instants));
    }

    pub fn end_survey(&mut self) {
        self.census.close(self.index.series.ranks);
    }

    /// Sorts and writes rows of the tract that all belong after those written so far.
    pub fn append(&mut self, rows: &RowSet, instants: &[Range<usize>]) -> Result<()> {
        let mut sorter = std::mem::take(&mut self.sorter);
        sorter.sort(rows, instants, self.outline.ranks);
        let (mut period_of, mut expired) = (self.index.series.periods.finder(), Vec::new());
        let mut stamp_of_life = vec![None; rows.lives.len()];
        for &Run { time, life, mut rank, start, len } in &sorter.runs {
            let mut positions = &sorter.rows[start as usize..][..len as usize];
            let Some(Life { from, until }) = rows.lives[life as usize].above(self.outline.horizon)
            else {
                expired.extend(positions.iter().map(|&row| row as usize));
                continue;
            };
            let stamp = *stamp_of_life[life as usize].get_or_insert_with(|| self.position(from));
            let shift = self.census.shift(period_of(time));
            while !positions.is_empty() {
                let room = self.outline.block_rows - self.rows.len();
                let (some, rest) = positions.split_at(room.min(positions.len()));
                let first = rank.wrapping_add(shift);
                self.rows
                    .extend(some.iter().enumerate().map(|(at, &row)| (row, first + at as u32)));
                let len = some.len() as u32;
                let span = Span { time, until, rank, len, stamp, ..Span::default() };
                if !self.spans.last_mut().is_some_and(|last| last.try_extend(&span)) {
                    self.spans.push(span);
                }
                (positions, rank) = (rest, rank + len);
                if some.len() == room {
                    self.end_block(&rows.values)?;
                }
            }
        }
        self.sorter = sorter;
        self.left_out += rows.digest_of(&expired, self.dictionary);
        self.index.row_bytes += rows.bytes_without(&expired) as u64;
        if self.rows.is_empty() { Ok(()) } else { self.end_block(&rows.values) }
    }

    fn position(&mut self, stamp: Stamp) -> u32 {
        *self.stamp_positions.entry(stamp).or_insert_with(|| {
            self.stamps.push(stamp);
            self.stamps.len() as u32 - 1
        })
    }

    fn end_block(&mut self, values: &[Cells]) -> Result<()> {
        let Self { index, spans, rows, census, .. } = self;
        for span in spans.iter().filter(|span| span.until != Life::NEVER) {
            index.replaced_rows += u64::from(span.len);
            index.last_replaced = index.last_replaced.max(span.until);
        }
        let extent = self.out.put(|out| {
            spans::encode(spans, out);
            let mut section = Vec::new();
            for (cells, frames) in values.iter().zip(&census.frames) {
                section.clear();
                let rows = rows.iter().map(|&(row, place)| (row as usize, frames[place as usize]));
                column::encode(cells, rows, &mut section);
                put_section(out, &section);
            }
        })?;
        let bounds = Bounds::new(
            spans.iter().map(|span| span.time),
            spans.iter().map(|span| [span.rank, span.rank + span.len - 1]),
            &self.outline.ranks.series,
        );
        self.blocks.push(Block { extent, rows: rows.len() as u32, bounds });
        index.rows += rows.len() as u64;
        spans.clear();
        rows.clear();
        Ok(())
    }

    /// Makes the segment durable, if it has any rows, and gives the digest of those that were left
    /// out. Its own digest is that of the rows as they read back from the file, so comparing the two
    /// with what went in checks the coding too.
    pub fn finish(mut self, directory: &Directory) -> Result<(Option<Segment>, Digest)> {
        if self.blocks.is_empty() {
            return Ok((None, self.left_out));
        }
        let mut contents = Contents { tiers: self.write_tiers()?, stripes: Vec::new() };
        let Self { mut index, mut out, file, stamps, outline: Outline { ranks, .. }, .. } = self;
        drop((self.census, self.sorter));
        index.last_written = stamps.iter().copied().max().unwrap_or(Life::ALWAYS);
        index.stamps = out.put(|bytes| {
            let mut previous = 0;
            for stamp in &stamps {
                put_signed(bytes, stamp.0.wrapping_sub(previous));
                previous = stamp.0;
            }
        })?;
        let stripe = |blocks: &[Block]| {
            let bounds = || blocks.iter().map(|block| block.bounds);
            let times = bounds().flat_map(|bounds| [bounds.time.first, bounds.time.last]);
            let stretches = bounds().flat_map(|bounds| bounds.series);
            let stretches = stretches.map(|ends| ends.map(|series| ranks.of[series as usize]));
            Bounds::new(times, stretches, &ranks.series)
        };
        contents.stripes = self.blocks.chunks(STRIPE_BLOCKS).map(stripe).collect();
        index.time = range_of(contents.stripes.iter().flat_map(|s| [s.time.first, s.time.last]));
        index.blocks = Blocks::new(&self.blocks, out.put_plain(&self.blocks)?);
        index.contents = Lazy::at(out.put_plain(&contents)?);

        out.file.flush().map_err(failed(&file.path))?;
        index.digest = read_back(&index, &file.path, self.dictionary, self.blank)?;
        Ok((Some(out.end(directory, file, index)?), self.left_out))
    }

    fn write_tiers(&mut self) -> Result<Vec<Places>> {
        let mut tiers = vec![self.out.put_tier(self.outline.ranks, &self.census)?];
        if let Some((censuses, ranks)) = self.muster.take().map(Muster::finish) {
            for census in censuses {
                let (number, periods) = (tiers.len(), census.periods);
                self.index.cohorts.push(Tier { number, ranks: ranks.series.len() as u32, periods });
                tiers.push(self.out.put_tier(&ranks, &census)?);
            }
        }
        Ok(tiers)
    }
}

pub(super) fn empty_index(outline: &Outline) -> Index {
    let series = &outline.ranks.series;
    Index {
        layout: outline.layout.clone(),
        time: range_of([]),
        stray: outline.stray,
        rows: 0,
        digest: Digest::default(),
        row_bytes: 0,
        replaced_rows: 0,
        last_replaced: Life::ALWAYS,
        last_written: Life::ALWAYS,
        series_bound: series.iter().max().map_or(0, |id| id + 1),
        blocks: Blocks::default(),
        series: Tier { number: 0, ranks: series.len() as u32, periods: outline.periods },
        cohorts: Vec::new(),
        contents: Lazy::default(),
        stamps: Extent::default(),
    }
}

fn read_back(
    index: &Index,
    path: &Path,
    dictionary: &Dictionary,
    mut rows: RowSet,
) -> Result<Digest> {
    let mut reader = Reader::open(index, path, (0..index.blocks.len() as u32).collect(), &rows)?;
    let mut digest = Digest::default();
    while reader.read_all(index, &mut rows)? {
        digest += rows.digest(dictionary);
        rows.clear();
    }
    Ok(digest)
}

/// A segment file that is being written.
pub(super) struct Output {
    path: PathBuf,
    file: BufWriter<File>,
    offset: u64,
    scratch: Vec<u8>,
}

impl Output {
    pub fn create(path: &Path) -> Result<Self> {
        let mut file = BufWriter::with_capacity(1 << 18, File::create(path).map_err(failed(path))?);
        file.write_all(&HEADER).map_err(failed(path))?;
        Ok(Self { path: path.into(), file, offset: HEADER.len() as u64, scratch: Vec::new() })
    }

    /// Appends the bytes that `encode` makes.
    pub fn put(&mut self, encode: impl FnOnce(&mut Vec<u8>)) -> Result<Extent> {
        self.scratch.clear();
        encode(&mut self.scratch);
        self.file.write_all(&self.scratch).map_err(failed(&self.path))?;
        let (len, checksum) = (self.scratch.len() as u32, crc32fast::hash(&self.scratch));
        let extent = Extent { offset: self.offset, len, checksum };
        self.offset = extent.end();
        Ok(extent)
    }

    pub fn put_plain(&mut self, value: &impl Serialize) -> Result<Extent> {
        self.put(|bytes| _ = postcard::to_io(value, bytes).expect("plain data serialises"))
    }

    /// Appends the rosters, and gives places that have room for their pages.
    pub fn put_rosters(&mut self, ranks: &Ranks, periods: Periods) -> Result<Places> {
        let mut places = Places::default();
        for series in ranks.series.chunks(PAGE_RANKS) {
            places.rosters.push(self.put(|bytes| page::encode_roster(series, bytes))?);
            places.roster_ends.push([series[0], series[series.len() - 1]]);
        }
        places.pages = vec![Extent::default(); periods.len() * places.rosters.len()];
        Ok(places)
    }

    /// Pages lie in the order of the rows, so that what a layout keeps together is read in one go.
    fn put_tier(&mut self, ranks: &Ranks, census: &Census) -> Result<Places> {
        let mut places = self.put_rosters(ranks, census.periods)?;
        let rosters = places.rosters.len();
        let mut order: Vec<usize> = (0..places.pages.len()).collect();
        order.sort_by_key(|page| ranks.groups[page % rosters * PAGE_RANKS]);
        for at in order {
            places.pages[at] =
                self.put(|bytes| bytes.extend(census.page(at / rosters, at % rosters)))?;
        }
        Ok(places)
    }

    /// Appends the index, and makes the file durable.
    pub fn end(mut self, directory: &Directory, file: StoredFile, index: Index) -> Result<Segment> {
        let index_extent = self.put_plain(&index)?;
        self.file.flush().map_err(failed(&self.path))?;
        directory.sync(self.file.get_ref(), &self.path)?;
        Ok(Segment::new(file, index_extent, index.into()))
    }
}
