//! Writing rows as a segment.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::iter::Peekable;
use std::ops::Range;
use std::path::Path;

use trefoil_exact::Digest;
use trefoil_model::{ColumnType, Layout, Result, Stamp};

use super::frame::{Fitter, Frame};
use super::page::{self, PAGE_RANKS};
use super::sort::{Ranks, Run};
use super::spans::{self, Span};
use super::{Block, Bounds, Extent, Index, Reader, STRIPE_BLOCKS, Segment, column};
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

/// The block that is being filled.
#[derive(Default)]
struct Filling {
    spans: Vec<Span>,
    /// Each row's position in the input, and its rank.
    rows: Vec<(u32, u32)>,
}

impl Draft<'_> {
    /// Writes the segment durably. Its digest is that of the rows as they read back from the file,
    /// so comparing it with what went in checks the coding too.
    pub fn write(self, directory: &Directory) -> Result<Segment> {
        let ranking = self.dictionary.ranking(&self.layout.order, self.dictionary.len());
        let ranks = Ranks::new(self.rows, &self.members, &ranking);
        let frames: Vec<Vec<Frame>> =
            self.rows.values.iter().map(|cells| self.frames(cells, &ranks)).collect();
        let (stamps, stamp_of_life) = self.stamps();
        let mut index = self.summary(&ranks, &stamps);
        let mut runs = ranks.sort(self.rows, &self.members).into_iter().peekable();

        let file = directory.claim(Kind::Segment);
        let mut out = Output::create(&file.path)?;
        let mut block = Filling::default();
        while runs.peek().is_some() {
            self.fill(&mut block, &mut runs, &stamp_of_life);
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
        for (at, series) in ranks.series.chunks(PAGE_RANKS).enumerate() {
            let columns = frames.iter().map(|frames| &frames[at * PAGE_RANKS..][..series.len()]);
            index.pages.push(out.put(|bytes| page::encode(series, columns, bytes))?);
        }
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
        index.time = range_of(index.stripes.iter().flat_map(|s| [s.time.first, s.time.last]));

        out.file.flush().map_err(failed(&file.path))?;
        index.digest = self.read_back(&index, &file.path)?;
        let encoded = postcard::to_stdvec(&index).expect("plain data serialises");
        let index_extent = out.put(|bytes| bytes.extend(encoded))?;
        out.file.flush().map_err(failed(&file.path))?;
        directory.sync(out.file.get_ref(), &file.path)?;
        Ok(Segment { file, index_extent, index })
    }

    fn members(&self) -> impl Iterator<Item = usize> + '_ {
        self.members.iter().cloned().flatten()
    }

    /// The frame of each rank.
    fn frames(&self, cells: &Cells, ranks: &Ranks) -> Vec<Frame> {
        let mut fitters = vec![Fitter::new(cells.ty); ranks.series.len()];
        if cells.ty != ColumnType::Text {
            self.members().filter(|&row| !cells.is_null(row)).for_each(|row| {
                fitters[ranks.of[self.rows.series[row] as usize] as usize].add(cells.bits[row]);
            });
        }
        fitters.into_iter().map(Fitter::frame).collect()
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
    fn summary(&self, ranks: &Ranks, stamps: &[Stamp]) -> Index {
        let rows: usize = self.members.iter().map(Range::len).sum();
        let texts = self.rows.values.iter().filter(|cells| cells.ty == ColumnType::Text);
        let text_bytes: usize =
            texts.flat_map(|cells| self.members().map(|row| cells.text(row).len())).sum();
        Index {
            layout: self.layout.clone(),
            time: range_of([]),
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
            pages: Vec::new(),
            stamps: Extent::default(),
        }
    }

    /// Takes the next block's worth of rows from `runs`.
    fn fill(
        &self,
        block: &mut Filling,
        runs: &mut Peekable<impl Iterator<Item = Run>>,
        stamp_of_life: &[u32],
    ) {
        block.spans.clear();
        block.rows.clear();
        while block.rows.len() < self.block_rows
            && let Some(run) = runs.peek_mut()
        {
            let Run { time, rank, row, len, life } = *run;
            let len = len.min((self.block_rows - block.rows.len()) as u32);
            *run = Run { rank: rank + len, row: row + len, len: run.len - len, ..*run };
            runs.next_if(|rest| rest.len == 0);

            block.rows.extend((0..len).map(|at| (row + at, rank + at)));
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
            let rows = block.rows.iter().map(|&(row, rank)| (row as usize, frames[rank as usize]));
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
