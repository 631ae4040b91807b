//! Writing a segment, in memory that does not depend on its rows.
//!
//! The writer is told the series, the grain and the periods of the summaries first. Then it takes one
//! batch of rows after another, each of which belongs after those before it. A batch is
//! [sorted](super::sort) into runs, the runs are given [time vectors](super::sharing), and then they
//! are coded a block at a time.
//!
//! The series' summaries are added up on the way, unless so many series and columns would take too much
//! memory. The writer then asks for the rows again, some rosters at a time.

use std::ops::Range;
use std::path::Path;

use foldhash::HashMap;
use trefoil_exact::Digest;
use trefoil_kernels::rice::Packer;
use trefoil_model::{Layout, Result, Stamp};

use super::blocks::{Block, Blocks, List, MAX_BLOCK_ROWS, Stripe, part_with, parts_of};
use super::census::{Census, Values};
use super::column::Encoder;
use super::keys::{Keys, Place, Run, VectorRef};
use super::output::Output;
use super::page::PAGE_RANKS;
use super::sharing::{Fit, Sharing};
use super::sort::{Order, Ranks, SortedRun, Sorter};
use super::tiers::{Muster, Places, Tier};
use super::vectors::{MAX_TIMES, MIN_PAGED, PageWriter};
use super::{Bounds, Extent, Index, Periods, Reader, Segment};
use crate::files::directory::{Directory, Kind, StoredFile};
use crate::rowset::{RowSet, Visibility, range_of};
use crate::series::Dictionary;
use crate::value_column::ValueColumn;

/// Where a block has several parts, those of so many blocks or bytes are written part by part. A scan
/// of one column then reads long stretches that it wants all of.
const GROUP_BLOCKS: usize = 32;
const GROUP_BYTES: usize = 8 << 20;
/// A block is read whole, so one of long rows has only as many as take about this much memory.
const BLOCK_BYTES: usize = 8 << 20;

/// What must be known of a segment before its first row.
pub struct Outline<'a> {
    pub layout: &'a Layout,
    pub grain: i64,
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
    file: StoredFile,
    out: Output,
    index: Index,
    /// Of all the series, if there is room for it.
    census: Option<Census>,
    census_bytes: usize,
    muster: Option<Muster>,
    sorter: Sorter,
    sharing: Sharing,
    pages: PageWriter,
    /// Where each of the shared vectors is, with its page's position, unless it is too short for one.
    places: Vec<Option<(Place, u32)>>,
    /// The block at hand: its keys, the position there of each shared vector, and its values.
    keys: Keys,
    own_vectors: HashMap<u32, u32>,
    values: Vec<ValueColumn>,
    packer: Packer,
    encoder: Encoder,
    /// The parts of the blocks that are yet to be written.
    group: Vec<Vec<Vec<u8>>>,
    /// All the blocks so far, the places of their parts, and each block's pages of vectors.
    blocks: Vec<Block>,
    extents: Vec<Extent>,
    pages_used: Vec<(usize, u32)>,
    left_out: Digest,
}

impl<'a> Writer<'a> {
    pub fn create(
        directory: &Directory,
        outline: Outline<'a>,
        muster: Option<Muster>,
        dictionary: &'a Dictionary,
        blank: RowSet,
        census_bytes: usize,
    ) -> Result<Self> {
        let file = directory.claim(Kind::Segment);
        let types: Vec<_> = blank.values.iter().map(|cells| cells.ty).collect();
        let (periods, series) = (outline.periods, outline.ranks.series.len());
        let fits = series * Census::bytes_of_a_rank(periods, types.len()) <= census_bytes;
        Ok(Self {
            out: Output::create(&file.path)?,
            index: empty_index(&outline, types.len()),
            census: (fits || series <= PAGE_RANKS).then(|| Census::new(periods, series, &types)),
            census_bytes,
            muster,
            sorter: Sorter::default(),
            sharing: Sharing::default(),
            pages: PageWriter::default(),
            places: Vec::new(),
            keys: Keys::default(),
            own_vectors: HashMap::default(),
            values: blank.values,
            packer: Packer::default(),
            encoder: Encoder::default(),
            group: Vec::new(),
            blocks: Vec::new(),
            extents: Vec::new(),
            pages_used: Vec::new(),
            left_out: Digest::default(),
            outline,
            dictionary,
            file,
        })
    }

    /// Sorts and writes rows of some ranks. They all belong after those written so far.
    pub fn append(&mut self, rows: &RowSet, some: Range<u32>) -> Result<()> {
        let Outline { ranks, grain, horizon, block_rows, .. } = self.outline;
        let fitting = BLOCK_BYTES * rows.len() / rows.bytes().max(1);
        let block_rows = block_rows.min(MAX_BLOCK_ROWS).min(fitting.max(1));
        let order = Order { ranks, grain, horizon, max_run: block_rows.min(MAX_TIMES / 2) };
        let mut sorter = std::mem::take(&mut self.sorter);
        sorter.sort(rows, some, &order);
        self.left_out += rows.digest_of(&sorter.expired, self.dictionary);
        self.index.row_bytes += rows.bytes_without(&sorter.expired) as u64;

        let fits = self.find_vectors(rows, &sorter);
        self.write_vectors()?;
        let (mut start, mut in_block) = (0, 0);
        for (at, run) in sorter.runs.iter().enumerate() {
            in_block += run.at.len();
            if sorter.runs.get(at + 1).is_none_or(|next| in_block + next.at.len() > block_rows) {
                self.write_block(rows, &sorter, &sorter.runs[start..=at], &fits[start..=at])?;
                (start, in_block) = (at + 1, 0);
            }
        }
        self.sharing.end_batch();
        self.places.truncate(self.sharing.written);
        self.sorter = sorter;
        Ok(())
    }

    fn find_vectors(&mut self, rows: &RowSet, sorter: &Sorter) -> Vec<Fit> {
        let from = |visibility: &Visibility| {
            visibility.above(self.outline.horizon).map_or(Visibility::ALWAYS, |it| it.from)
        };
        let of_visibilities: Vec<i64> =
            rows.visibilities.iter().map(|visibility| from(visibility).0).collect();
        let last = of_visibilities.iter().copied().max().map_or(Visibility::ALWAYS, Stamp);
        self.index.last_written = self.index.last_written.max(last);

        let gather = |run: &SortedRun, stamps: &mut Vec<i64>| {
            let visibilities =
                sorter.rows[run.at.clone()].iter().map(|&row| rows.visibility[row as usize]);
            stamps.clear();
            stamps.extend(visibilities.map(|visibility| of_visibilities[visibility as usize]));
        };
        let (mut fits, mut stamps) = (Vec::with_capacity(sorter.runs.len()), Vec::new());
        for run in &sorter.runs {
            gather(run, &mut stamps);
            fits.push(self.sharing.find(&sorter.times[run.at.clone()], &stamps));
        }
        for (run, fit) in sorter.runs.iter().zip(&mut fits) {
            if self.sharing.is_stale(fit) {
                gather(run, &mut stamps);
                *fit = self.sharing.refit(fit.vector, &sorter.times[run.at.clone()], &stamps);
            }
        }
        fits
    }

    /// Puts the new vectors into pages.
    fn write_vectors(&mut self) -> Result<()> {
        for vector in &self.sharing.vectors[self.sharing.written..] {
            self.places.push((vector.times.len() >= MIN_PAGED).then(|| {
                let (number, page) = self.pages.add(vector, &mut self.packer);
                let regular = |step| Place::Regular { number, first: vector.times[0], step };
                (vector.step().map_or(Place::Paged(number), regular), page)
            }));
            if self.pages.is_full() {
                self.pages.end_page(|bytes| self.out.put_bytes(bytes))?;
            }
        }
        Ok(())
    }

    fn write_block(
        &mut self,
        rows: &RowSet,
        sorter: &Sorter,
        runs: &[SortedRun],
        fits: &[Fit],
    ) -> Result<()> {
        self.keys.clear();
        self.own_vectors.clear();
        self.values.iter_mut().for_each(ValueColumn::clear);
        for (run, fit) in runs.iter().zip(fits) {
            let positions = sorter.rows[run.at.clone()].iter().map(|&row| row as usize);
            self.add_keys(run, fit);
            for (cells, all) in self.values.iter_mut().zip(&rows.values) {
                cells.extend(all, positions.clone());
            }
            if run.is_replaced {
                self.keys.untils.extend(positions.map(|row| rows.visibility_of(row).until.0));
            }
        }
        let values = Values::new(&self.values);
        for (sorted, run) in runs.iter().zip(&self.keys.runs).filter(|it| !it.0.is_replaced) {
            let (row, times) = (run.row as usize, &sorter.times[sorted.at.clone()]);
            let of_series = self.census.as_mut().map(|census| (census, sorted.rank));
            match (of_series, self.muster.as_mut().map(|muster| muster.finest(run.series))) {
                (Some(series), Some(cohort)) => values.add_run(row, times, [series, cohort]),
                (Some(one), None) | (None, Some(one)) => values.add_run(row, times, [one]),
                (None, None) => {}
            }
        }

        let Self { index, keys, .. } = self;
        let last = keys.untils.iter().copied().max().map_or(Visibility::ALWAYS, Stamp);
        index.last_replaced = index.last_replaced.max(last);
        index.replaced_rows += keys.untils.len() as u64;
        index.rows += keys.rows() as u64;
        let ends = runs.iter().flat_map(|run| [run.at.start, run.at.end - 1]);
        let stretches = runs.chunk_by(|a, b| b.rank.wrapping_sub(a.rank) <= 1);
        let bounds = Bounds::new(
            ends.map(|at| sorter.times[at]),
            stretches.map(|some| [some[0].rank, some[some.len() - 1].rank]),
            &self.outline.ranks.series,
        );
        self.blocks.push(Block { rows: keys.rows() as u32, bounds });

        let mut parts = vec![Vec::new(); parts_of(index.values)];
        keys.encode(bounds.time.first, &mut self.packer, &mut parts[0]);
        for cells in &self.values {
            let part = &mut parts[part_with(cells.value, index.values)];
            self.encoder.encode(cells, &keys.runs, part);
        }
        let is_single = parts.len() == 1;
        self.group.push(parts);
        let bytes: usize = self.group.iter().flatten().map(Vec::len).sum();
        if is_single || self.group.len() == GROUP_BLOCKS || bytes >= GROUP_BYTES {
            self.write_group()?;
        }
        Ok(())
    }

    fn add_keys(&mut self, run: &SortedRun, fit: &Fit) {
        let Self { keys, sharing, .. } = self;
        let vector = *self.own_vectors.entry(fit.vector).or_insert_with(|| {
            let shared = &sharing.vectors[fit.vector as usize];
            let place = if let Some((place, page)) = self.places[fit.vector as usize] {
                let used = (self.blocks.len(), page);
                self.pages_used.extend((self.pages_used.last() != Some(&used)).then_some(used));
                place
            } else {
                keys.times.extend(&shared.times);
                keys.stamps.extend(&shared.stamps);
                Place::Inline(keys.times.len() - shared.times.len())
            };
            keys.vectors.push(VectorRef { len: shared.times.len() as u32, place });
            keys.vectors.len() as u32 - 1
        });
        let wide = |some: &Range<u32>| some.start as usize..some.end as usize;
        let (row, first_gap) = (keys.rows() as u32, keys.gaps.len() as u32);
        keys.gaps.extend_from_slice(&sharing.differences.gaps[wide(&fit.gaps)]);
        let restamped = sharing.differences.restamped[wide(&fit.restamped)].iter();
        keys.restamped.extend(restamped.map(|&(at, stamp)| (row + at, stamp)));
        keys.runs.push(Run {
            series: self.outline.ranks.series[run.rank as usize],
            vector,
            gaps: first_gap..keys.gaps.len() as u32,
            row,
            len: run.at.len() as u32,
            is_replaced: run.is_replaced,
        });
    }

    fn write_group(&mut self) -> Result<()> {
        let (start, parts) = (self.extents.len(), parts_of(self.index.values));
        self.extents.resize(start + parts * self.group.len(), Extent::default());
        for part in 0..parts {
            for (at, block) in self.group.iter().enumerate() {
                self.extents[start + at * parts + part] = self.out.put_bytes(&block[part])?;
            }
        }
        self.group.clear();
        Ok(())
    }

    /// Makes the segment durable, if it has any rows, and gives the digest of those that were left
    /// out. Its own digest is that of the rows as they read back from the file, so comparing the two
    /// with what went in checks the coding too.
    ///
    /// `read_again` gives the rows of some ranks, as they were appended, to a function.
    pub fn finish(
        mut self,
        directory: &Directory,
        read_again: impl FnMut(Range<u32>, &mut dyn FnMut(&RowSet)) -> Result<()>,
    ) -> Result<(Option<Segment>, Digest)> {
        if self.blocks.is_empty() {
            return Ok((None, self.left_out));
        }
        self.write_group()?;
        self.pages.end_page(|bytes| self.out.put_bytes(bytes))?;
        self.write_lists()?;
        let tier = match self.census.take() {
            Some(census) => self.out.put_tier(self.outline.ranks, &census)?,
            None => self.write_summaries(read_again)?,
        };
        self.index.tiers.push(tier);
        self.out.put_cohorts(self.muster.take(), &mut self.index)?;
        let Self { mut index, mut out, file, .. } = self;
        drop((self.sorter, self.sharing));
        out.flush()?;
        index.digest = read_back(&index, &file.path, self.dictionary, RowSet::of(self.values))?;
        // Reading it back is no reason to keep its index in memory.
        index.cached = Default::default();
        Ok((Some(out.end(directory, file, index)?), self.left_out))
    }

    /// Appends the tier of the series, as many rosters at a time as there is room for.
    fn write_summaries(
        &mut self,
        mut read_again: impl FnMut(Range<u32>, &mut dyn FnMut(&RowSet)) -> Result<()>,
    ) -> Result<Extent> {
        let Outline { ranks, periods, .. } = self.outline;
        let types: Vec<_> = self.values.iter().map(|cells| cells.ty).collect();
        let roster_bytes = PAGE_RANKS * Census::bytes_of_a_rank(periods, types.len());
        let (rosters, mut places) = ((self.census_bytes / roster_bytes).max(1), Places::default());
        for (first, ids) in (0..).step_by(rosters).zip(ranks.series.chunks(rosters * PAGE_RANKS)) {
            let mut census = Census::new(periods, ids.len(), &types);
            let start = (first * PAGE_RANKS) as u32;
            let mut add = |rows: &RowSet| census.add_rows(rows, |id| ranks.of[id as usize] - start);
            read_again(start..start + ids.len() as u32, &mut add)?;
            self.out.put_pages((ranks, first), &census, &mut places)?;
        }
        self.out.put_plain(&places)
    }

    fn write_lists(&mut self) -> Result<()> {
        let (ranks, parts) = (self.outline.ranks, parts_of(self.index.values));
        let most_rows = self.blocks.iter().map(|block| block.rows).max().unwrap_or(0);
        let mut all = Blocks { count: self.blocks.len(), most_rows, stripes: Vec::new() };
        let (len, mut used) = (all.stripe_len(), &self.pages_used[..]);
        for (stripe, blocks) in self.blocks.chunks(len).enumerate() {
            let (own, later) = used.split_at(used.partition_point(|it| it.0 / len <= stripe));
            let mut pages: Vec<u32> = own.iter().map(|&(_, page)| page).collect();
            used = later;
            pages.sort_unstable();
            pages.dedup();
            let list = List {
                blocks: blocks.into(),
                extents: self.extents[stripe * len * parts..][..blocks.len() * parts].into(),
                pages: pages.into_iter().map(|page| self.pages.pages[page as usize]).collect(),
            };
            let list = self.out.put(|bytes| list.encode(&mut self.packer, bytes))?;

            let times = blocks.iter().flat_map(|it| [it.bounds.time.first, it.bounds.time.last]);
            let stretches = blocks.iter().flat_map(|block| block.bounds.series);
            let stretches = stretches.map(|ends| ends.map(|series| ranks.of[series as usize]));
            all.stripes.push(Stripe { bounds: Bounds::new(times, stretches, &ranks.series), list });
        }
        let times = all.stripes.iter().flat_map(|it| [it.bounds.time.first, it.bounds.time.last]);
        (self.index.time, self.index.blocks) = (range_of(times), all);
        Ok(())
    }
}

pub(crate) fn empty_index(outline: &Outline, values: usize) -> Index {
    let series = &outline.ranks.series;
    Index {
        layout: outline.layout.clone(),
        grain: outline.grain,
        values,
        time: range_of([]),
        stray: outline.stray,
        rows: 0,
        digest: Digest::default(),
        row_bytes: 0,
        replaced_rows: 0,
        last_replaced: Visibility::ALWAYS,
        last_written: Visibility::ALWAYS,
        series_bound: series.iter().max().map_or(0, |id| id + 1),
        blocks: Blocks::default(),
        series: Tier { number: 0, ranks: series.len() as u32, periods: outline.periods },
        cohorts: Vec::new(),
        tiers: Vec::new(),
        cached: Default::default(),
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
    rows.clear();
    while reader.read_all(index, &mut rows)? {
        digest += rows.digest(dictionary);
        rows.clear();
    }
    Ok(digest)
}
