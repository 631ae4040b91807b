//! Writing rows as a segment.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::iter::Peekable;
use std::ops::Range;
use std::path::Path;

use trefoil_exact::Digest;
use trefoil_model::{ColumnType, Layout, Result, Stamp};

use super::frame::Frame;
use super::page::{self, PAGE_RANKS};
use super::sort::{Ranks, Run};
use super::spans::{self, Span};
use super::summary::Survey;
use super::{Block, Bounds, Extent, Index, Periods, Reader, STRIPE_BLOCKS, Segment, column};
use crate::cells::Cells;
use crate::directory::{Directory, Kind, MAGIC, failed};
use crate::rowset::{Life, RowSet, range_of};
use crate::series::Dictionary;
use crate::wire::{put_section, put_signed};

/// Rows that are to become a segment.
pub struct Draft<'a> {
    pub rows: &'a RowSet,
    /// Which of `rows`. At least one.
    pub members: Vec<Range<usize>>,
    pub stray: bool,
    pub layout: &'a Layout,
    pub dictionary: &'a Dictionary,
    pub block_rows: usize,
}

/// The live rows of each rank in the first period, then in the next, and their surveys by column.
struct Census {
    rows: Vec<u32>,
    surveys: Vec<Vec<Survey>>,
}

/// The block that is being filled.
#[derive(Default)]
struct Filling {
    spans: Vec<Span>,
    /// Each row's position in the input, and that of its frame.
    rows: Vec<(u32, u32)>,
}

impl Draft<'_> {
    /// Writes the segment durably. Its digest is that of the rows as they read back from the file,
    /// so comparing it with what went in checks the coding too.
    pub fn write(self, directory: &Directory) -> Result<Segment> {
        let ranking = self.dictionary.ranking(&self.layout.order, self.dictionary.len());
        let ranks = Ranks::new(self.rows, &self.members, &ranking);
        let (stamps, stamp_of_life) = self.stamps();
        let mut index = self.outline(&ranks, &stamps);
        let census = self.census(&ranks, index.periods);
        let frames = |surveys: &Vec<Survey>| surveys.iter().map(Survey::frame).collect();
        let frames: Vec<Vec<Frame>> = census.surveys.iter().map(frames).collect();
        let mut runs = ranks.sort(self.rows, &self.members).into_iter().peekable();

        let file = directory.claim(Kind::Segment);
        let mut out = Output::create(&file.path)?;
        let mut block = Filling::default();
        while runs.peek().is_some() {
            self.fill(&index, &mut block, &mut runs, &stamp_of_life);
            let spans = &block.spans;
            for span in spans.iter().filter(|span| span.until != Life::NEVER) {
                index.replaced_rows += u64::from(span.len);
                index.last_replaced = index.last_replaced.max(span.until);
            }
            index.blocks.push(Block {
                extent: out.put(|bytes| self.encode_block(&block, &frames, bytes))?,
                rows: block.rows.len() as u32,
                bounds: Bounds::new(
                    spans.iter().map(|span| span.time),
                    spans.iter().map(|span| [span.rank, span.rank + span.len - 1]),
                    &ranks.series,
                ),
            });
        }
        drop(runs);
        self.write_pages(&mut index, &ranks, &census, &mut out)?;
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
        index.stripes = index.blocks.chunks(STRIPE_BLOCKS).map(stripe).collect();

        out.file.flush().map_err(failed(&file.path))?;
        index.digest = self.read_back(&index, &file.path)?;
        let encoded = postcard::to_stdvec(&index).expect("plain data serialises");
        let index_extent = out.put(|bytes| bytes.extend(encoded))?;
        out.file.flush().map_err(failed(&file.path))?;
        directory.sync(out.file.get_ref(), &file.path)?;
        Ok(Segment { file, index_extent, index, demand: 0.into() })
    }

    fn members(&self) -> impl Iterator<Item = usize> + '_ {
        self.members.iter().cloned().flatten()
    }

    /// Surveys the rows that are live. One that was replaced is stored whole unless it happens to fit.
    fn census(&self, ranks: &Ranks, periods: Periods) -> Census {
        let (rows, count) = (self.rows, ranks.series.len());
        let mut census = Census { rows: vec![0; periods.len() * count], surveys: Vec::new() };
        let (mut period_of, mut live) = (periods.finder(), Vec::new());
        let blank = |cells: &Cells| vec![Survey::new(cells.ty); census.rows.len()];
        census.surveys = rows.values.iter().map(blank).collect();
        for range in &self.members {
            for start in range.clone().step_by(self.block_rows) {
                let some = start..range.end.min(start + self.block_rows);
                live.clear();
                live.extend(some.filter(|&row| !rows.life_of(row).is_replaced()).map(|row| {
                    let rank = ranks.of[rows.series[row] as usize] as usize;
                    (row, period_of(rows.times[row]) * count + rank)
                }));
                live.iter().for_each(|&(_, at)| census.rows[at] += 1);
                for (cells, surveys) in rows.values.iter().zip(&mut census.surveys) {
                    let present = live.iter().filter(|&&(row, _)| !cells.is_null(row));
                    match cells.ty {
                        ColumnType::Text => {}
                        ty @ ColumnType::Float64 => {
                            present.for_each(|&(row, at)| surveys[at].add(ty, cells.bits[row]));
                        }
                        ty => present.for_each(|&(row, at)| surveys[at].add(ty, cells.bits[row])),
                    }
                }
            }
        }
        census
    }

    /// Pages lie in the order of the rows, so that what a layout keeps together is read in one go.
    fn write_pages(
        &self,
        index: &mut Index,
        ranks: &Ranks,
        census: &Census,
        out: &mut Output,
    ) -> Result<()> {
        for series in ranks.series.chunks(PAGE_RANKS) {
            index.rosters.push(out.put(|bytes| page::encode_roster(series, bytes))?);
            index.roster_ends.push([series[0], series[series.len() - 1]]);
        }
        let rosters = index.rosters.len();
        index.pages = vec![Extent::default(); index.periods.len() * rosters];
        let mut order: Vec<usize> = (0..index.pages.len()).collect();
        order.sort_by_key(|page| ranks.groups[page % rosters * PAGE_RANKS]);
        for at in order {
            let first = at / rosters * ranks.series.len() + at % rosters * PAGE_RANKS;
            let own = first..first + index.ranks_in(at % rosters);
            let columns = self.rows.values.iter().zip(&census.surveys);
            let columns = columns.map(|(cells, surveys)| (cells.ty, &surveys[own.clone()]));
            index.pages[at] =
                out.put(|bytes| page::encode(&census.rows[own.clone()], columns, bytes))?;
        }
        Ok(())
    }

    /// The distinct stamps of the rows in ascending order, and where among them each life begins.
    fn stamps(&self) -> (Vec<Stamp>, Vec<u32>) {
        let lives = &self.rows.lives;
        let mut used = vec![false; lives.len()];
        self.members().for_each(|row| used[self.rows.life[row] as usize] = true);
        let mut stamps: Vec<Stamp> =
            lives.iter().zip(used).filter(|(_, used)| *used).map(|(life, _)| life.from).collect();
        stamps.sort_unstable();
        stamps.dedup();
        let position = |life: &Life| stamps.partition_point(|&stamp| stamp < life.from) as u32;
        let positions = lives.iter().map(position).collect();
        (stamps, positions)
    }

    /// The index, before any block is in it.
    fn outline(&self, ranks: &Ranks, stamps: &[Stamp]) -> Index {
        let rows: usize = self.members.iter().map(Range::len).sum();
        let texts = self.rows.values.iter().filter(|cells| cells.ty == ColumnType::Text);
        let text_bytes: usize =
            texts.flat_map(|cells| self.members().map(|row| cells.text(row).len())).sum();
        let time = range_of(self.members().map(|row| self.rows.times[row]));
        Index {
            layout: self.layout.clone(),
            time,
            stray: self.stray,
            rows: rows as u64,
            digest: Digest::default(),
            row_bytes: (self.rows.fixed_bytes(rows) + text_bytes) as u64,
            replaced_rows: 0,
            last_replaced: Life::ALWAYS,
            last_written: stamps.last().copied().unwrap_or(Life::ALWAYS),
            ranks: ranks.series.len() as u32,
            series_bound: ranks.series.iter().max().map_or(0, |id| id + 1),
            blocks: Vec::with_capacity(rows.div_ceil(self.block_rows)),
            stripes: Vec::new(),
            periods: Periods::choose(time, rows as u64, ranks.series.len()),
            rosters: Vec::new(),
            roster_ends: Vec::new(),
            pages: Vec::new(),
            stamps: Extent::default(),
        }
    }

    /// Takes the next block's worth of rows from `runs`.
    fn fill(
        &self,
        index: &Index,
        block: &mut Filling,
        runs: &mut Peekable<impl Iterator<Item = Run>>,
        stamp_of_life: &[u32],
    ) {
        block.spans.clear();
        block.rows.clear();
        let mut period_of = index.periods.finder();
        while block.rows.len() < self.block_rows
            && let Some(run) = runs.peek_mut()
        {
            let Run { time, rank, row, len, life } = *run;
            let len = len.min((self.block_rows - block.rows.len()) as u32);
            *run = Run { rank: rank + len, row: row + len, len: run.len - len, ..*run };
            runs.next_if(|rest| rest.len == 0);

            let frame = period_of(time) as u32 * index.ranks + rank;
            block.rows.extend((0..len).map(|at| (row + at, frame + at)));
            let (stamp, until) =
                (stamp_of_life[life as usize], self.rows.lives[life as usize].until);
            let span = Span { time, until, rank, len, stamp, ..Span::default() };
            if !block.spans.last_mut().is_some_and(|last| last.try_extend(&span)) {
                block.spans.push(span);
            }
        }
    }

    fn encode_block(&self, block: &Filling, frames: &[Vec<Frame>], out: &mut Vec<u8>) {
        spans::encode(&block.spans, out);
        let mut section = Vec::new();
        for (cells, frames) in self.rows.values.iter().zip(frames) {
            section.clear();
            let rows = block.rows.iter().map(|&(row, at)| (row as usize, frames[at as usize]));
            column::encode(cells, rows, &mut section);
            put_section(out, &section);
        }
    }

    fn read_back(&self, index: &Index, path: &Path) -> Result<Digest> {
        let mut rows = self.rows.emptied();
        let mut reader =
            Reader::open(index, path, (0..index.blocks.len() as u32).collect(), &rows)?;
        let mut digest = Digest::default();
        while reader.read_all(index, &mut rows)? {
            digest += rows.digest(self.dictionary);
            rows.clear();
        }
        Ok(digest)
    }
}

/// A segment file that is being written.
struct Output<'a> {
    path: &'a Path,
    file: BufWriter<File>,
    offset: u64,
    scratch: Vec<u8>,
}

impl<'a> Output<'a> {
    fn create(path: &'a Path) -> Result<Self> {
        let mut file = BufWriter::with_capacity(1 << 18, File::create(path).map_err(failed(path))?);
        file.write_all(&MAGIC).map_err(failed(path))?;
        Ok(Self { path, file, offset: MAGIC.len() as u64, scratch: Vec::new() })
    }

    /// Appends the bytes that `encode` makes.
    fn put(&mut self, encode: impl FnOnce(&mut Vec<u8>)) -> Result<Extent> {
        self.scratch.clear();
        encode(&mut self.scratch);
        self.file.write_all(&self.scratch).map_err(failed(self.path))?;
        let (len, checksum) = (self.scratch.len() as u32, crc32fast::hash(&self.scratch));
        let extent = Extent { offset: self.offset, len, checksum };
        self.offset = extent.end();
        Ok(extent)
    }
}
