//! Sorting rows into a layout's order, and writing them as a segment.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;

use trefoil_exact::Digest;
use trefoil_model::{ColumnType, Layout, Result, Stamp};

use super::frame::{Fitter, Frame};
use super::page::{self, PAGE_RANKS};
use super::spans::{self, Span};
use super::{Block, Extent, Index, Reader, Segment, column};
use crate::bitset::BitSet;
use crate::cells::Cells;
use crate::directory::{Directory, Kind, MAGIC, failed};
use crate::rowset::{Life, RowSet, range_of};
use crate::series::Dictionary;
use crate::wire::{put_section, put_signed};

/// Rows that are to become a segment.
pub struct Draft<'a> {
    pub rows: &'a RowSet,
    /// Which of `rows`. At least one.
    pub members: Vec<u32>,
    pub stray: bool,
    pub layout: &'a Layout,
    pub dictionary: &'a Dictionary,
    pub block_rows: usize,
}

/// A row's place in its group.
#[derive(Clone, Copy, Default)]
struct Key {
    time: i64,
    rank: u32,
    row: u32,
}

/// The series that have rows in the segment.
struct Ranks {
    /// The series of each rank.
    series: Vec<u32>,
    /// The group of each rank.
    groups: Vec<u32>,
    /// The rank of each series that has one.
    of: Vec<u32>,
}

impl Draft<'_> {
    /// Writes the segment durably. Its digest is that of the rows as they read back from the file,
    /// so comparing it with what went in checks the coding too.
    pub fn write(mut self, directory: &Directory) -> Result<Segment> {
        let ranks = self.ranks();
        let frames: Vec<Vec<Frame>> =
            self.rows.values.iter().map(|cells| self.frames(cells, &ranks)).collect();
        let (stamps, stamp_of_life) = self.stamps();
        let mut index = self.summary(&ranks, &stamps);
        let keys = self.sorted(&ranks);

        let file = directory.claim(Kind::Segment);
        let mut out = Output::create(&file.path)?;
        let mut spans = Vec::new();
        for keys in keys.chunks(self.block_rows) {
            self.find_spans(keys, &stamp_of_life, &mut spans);
            for span in spans.iter().filter(|span| span.until != Life::NEVER) {
                index.replaced_rows += u64::from(span.len);
                index.last_replaced = index.last_replaced.max(span.until);
            }
            index.blocks.push(Block {
                extent: out.put(|bytes| self.encode_block(keys, &spans, &frames, bytes))?,
                rows: keys.len() as u32,
                time: range_of(spans.iter().map(|span| span.time)),
                series: stretches(&spans).map(|ends| ends.map(|rank| ranks.series[rank as usize])),
            });
        }
        drop(keys);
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
        index.time = range_of(index.blocks.iter().flat_map(|b| [b.time.first, b.time.last]));

        out.file.flush().map_err(failed(&file.path))?;
        index.digest = self.read_back(&index, &file.path)?;
        let encoded = postcard::to_stdvec(&index).expect("plain data serialises");
        let index_extent = out.put(|bytes| bytes.extend(encoded))?;
        out.file.flush().map_err(failed(&file.path))?;
        directory.sync(out.file.get_ref(), &file.path)?;
        Ok(Segment { file, index_extent, index })
    }

    fn members(&self) -> impl Iterator<Item = usize> + '_ {
        self.members.iter().map(|&row| row as usize)
    }

    fn ranks(&self) -> Ranks {
        let known = self.dictionary.len();
        let ranking = self.dictionary.ranking(&self.layout.order, known);
        let present = BitSet::of(known, self.members().map(|row| self.rows.series[row]));
        let mut ranks = Ranks { series: Vec::new(), groups: Vec::new(), of: vec![0; known] };
        for (&id, &group) in ranking.series.iter().zip(&ranking.groups) {
            if present.contains(id) {
                ranks.of[id as usize] = ranks.series.len() as u32;
                ranks.series.push(id);
                ranks.groups.push(group);
            }
        }
        ranks
    }

    /// The frame of each rank.
    fn frames(&self, cells: &Cells, ranks: &Ranks) -> Vec<Frame> {
        let mut fitters = vec![Fitter::new(cells.ty); ranks.series.len()];
        if cells.ty != ColumnType::Text {
            for row in self.members().filter(|&row| !cells.is_null(row)) {
                fitters[ranks.of[self.rows.series[row] as usize] as usize].add(cells.bits[row]);
            }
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
        let texts = self.rows.values.iter().filter(|cells| cells.ty == ColumnType::Text);
        let text_bytes: usize =
            texts.flat_map(|cells| self.members().map(|row| cells.text(row).len())).sum();
        Index {
            layout: self.layout.clone(),
            time: range_of([]),
            stray: self.stray,
            rows: self.members.len() as u64,
            digest: Digest::default(),
            row_bytes: (self.rows.fixed_bytes(self.members.len()) + text_bytes) as u64,
            replaced_rows: 0,
            last_replaced: Life::ALWAYS,
            last_written: stamps.last().copied().unwrap_or(Life::ALWAYS),
            ranks: ranks.series.len() as u32,
            series_bound: ranks.series.iter().max().map_or(0, |id| id + 1),
            blocks: Vec::with_capacity(self.members.len().div_ceil(self.block_rows)),
            pages: Vec::new(),
            stamps: Extent::default(),
        }
    }

    /// Deals the rows out to their groups, then sorts each group. Dealing keeps the order that the
    /// rows had, and the sort finds runs, so segments that are already sorted merge in linear time.
    fn sorted(&mut self, ranks: &Ranks) -> Vec<Key> {
        let members = std::mem::take(&mut self.members);
        let rank_of = |row: u32| ranks.of[self.rows.series[row as usize] as usize];
        let mut next = vec![0; ranks.groups.last().map_or(0, |&group| group as usize + 1)];
        members.iter().for_each(|&row| next[ranks.groups[rank_of(row) as usize] as usize] += 1);
        let mut taken = 0;
        for next in &mut next {
            taken += std::mem::replace(next, taken);
        }

        let mut keys = vec![Key::default(); members.len()];
        for row in members {
            let rank = rank_of(row);
            let place: &mut usize = &mut next[ranks.groups[rank as usize] as usize];
            keys[*place] = Key { time: self.rows.times[row as usize], rank, row };
            *place += 1;
        }
        let mut start = 0;
        for end in next {
            keys[start..end].sort_by_key(|key| i128::from(key.time) << 32 | i128::from(key.rank));
            start = end;
        }
        keys
    }

    fn find_spans(&self, keys: &[Key], stamp_of_life: &[u32], spans: &mut Vec<Span>) {
        spans.clear();
        for key in keys {
            let life = self.rows.life[key.row as usize] as usize;
            let (stamp, until) = (stamp_of_life[life], self.rows.lives[life].until);
            let row = Span { time: key.time, until, rank: key.rank, len: 1, stamp };
            if !spans.last_mut().is_some_and(|span| span.try_extend(&row)) {
                spans.push(row);
            }
        }
    }

    fn encode_block(&self, keys: &[Key], spans: &[Span], frames: &[Vec<Frame>], out: &mut Vec<u8>) {
        spans::encode(spans, out);
        let mut section = Vec::new();
        for (cells, frames) in self.rows.values.iter().zip(frames) {
            section.clear();
            let rows = keys.iter().map(|key| (key.row as usize, frames[key.rank as usize]));
            column::encode(cells, rows, &mut section);
            put_section(out, &section);
        }
    }

    fn read_back(&self, index: &Index, path: &Path) -> Result<Digest> {
        let mut rows = self.rows.emptied();
        let mut reader = Reader::open(index, path, (0..index.blocks.len() as u32).collect())?;
        let mut digest = Digest::default();
        while reader.read_all(index, &mut rows)? {
            digest += rows.digest(self.dictionary, 0..rows.len());
            rows.clear();
        }
        Ok(digest)
    }
}

/// The first and last ranks of two stretches that cover `spans`, leaving out the widest gap.
fn stretches(spans: &[Span]) -> [[u32; 2]; 2] {
    let ends = |span: &Span| (span.rank, span.rank + span.len - 1);
    let first = spans.iter().map(|span| span.rank).min().unwrap_or(0);
    let last = spans.iter().map(|span| ends(span).1).max().unwrap_or(0);
    let covered = spans.iter().map(ends).flat_map(|(low, high)| low - first..high - first + 1);
    let covered = BitSet::of((last - first) as usize + 1, covered);
    let (mut gap, mut previous) = ([0, 0], 0);
    for rank in covered.iter() {
        if rank - previous > gap[1] - gap[0] {
            gap = [previous, rank];
        }
        previous = rank;
    }
    [[first, first + gap[0]], [first + gap[1], last]]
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
