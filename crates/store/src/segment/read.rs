//! Reading blocks: keys first, and then the values of only those rows that pass.

use std::fs::File;
use std::iter::repeat_n;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use trefoil_model::{Error, Result, Stamp};

use super::column::{self, PADDING, Pick, Wanted};
use super::page::{self, PAGE_RANKS, Page};
use super::spans::{self, Span};
use super::{Extent, Index, Segment};
use crate::bitset::BitSet;
use crate::directory::{corrupt, unreadable};
use crate::marks::{Marked, Marks};
use crate::rowset::{Life, RowSet};
use crate::scan::Sieve;
use crate::wire::Cursor;

/// The most that is read ahead in one call.
const MAX_READ: u64 = 256 << 10;

/// Reads some blocks of one segment in turn. Every call must pass the same index, sieve and
/// columns, since what it has learnt of pages is kept.
pub struct Reader {
    path: PathBuf,
    file: File,
    blocks: std::vec::IntoIter<u32>,
    /// Bytes read ahead, and where in the file they begin.
    window: Vec<u8>,
    window_offset: u64,
    pages: Vec<Option<Page>>,
    /// For each page that has been read, if the sieve tells series apart.
    verdicts: Vec<Option<Verdicts>>,
    /// The series that have marks.
    marked: Option<BitSet>,
    /// Empty until needed.
    stamps: Vec<Stamp>,
    spans: Vec<Span>,
    picks: Vec<Pick>,
    scratch: Vec<u8>,
}

/// Running counts over a page's ranks, which judge a whole span by two subtractions.
struct Verdicts {
    /// The series that the sieve wants.
    wanted_before: Vec<u16>,
    /// Those of them that have no mark.
    plain_before: Vec<u16>,
}

/// A block whose keys have been decoded.
struct Opened {
    rows: usize,
    /// Where in the window its value columns begin.
    columns: usize,
}

impl Reader {
    /// `blocks` are positions in the index, in ascending order.
    pub fn open(index: &Index, path: &Path, blocks: Vec<u32>) -> Result<Self> {
        Ok(Self {
            path: path.into(),
            file: File::open(path).map_err(unreadable(path))?,
            blocks: blocks.into_iter(),
            window: Vec::new(),
            window_offset: 0,
            pages: index.pages.iter().map(|_| None).collect(),
            verdicts: index.pages.iter().map(|_| None).collect(),
            marked: None,
            stamps: Vec::new(),
            spans: Vec::new(),
            picks: Vec::new(),
            scratch: Vec::new(),
        })
    }

    /// Appends the rows of the next block that pass, or says that there is no block left.
    pub fn read(&mut self, of: &Marked<Segment>, sieve: &Sieve, out: &mut RowSet) -> Result<bool> {
        let index = &of.data.index;
        let with_stamps = sieve.stamp < index.last_written;
        let Some(block) = self.next_block(index, with_stamps, out)? else { return Ok(false) };
        self.pick(&of.marks, sieve, with_stamps).ok_or_else(|| self.malformed())?;
        self.decode(&block, out).ok_or_else(|| self.malformed())?;
        Ok(true)
    }

    /// Appends every row of the next block with its life, or says that there is no block left.
    pub fn read_all(&mut self, index: &Index, out: &mut RowSet) -> Result<bool> {
        let Some(block) = self.next_block(index, true, out)? else { return Ok(false) };
        // Rows of one write are scattered, and would each add a life if this did not remember.
        let mut lives = foldhash::HashMap::default();
        let mut row = 0;
        self.picks.clear();
        for (at, span) in (0..).zip(&self.spans) {
            let life = Life { from: self.stamps[span.stamp as usize], until: span.until };
            let life = *lives.entry((span.stamp, span.until)).or_insert_with(|| out.add_life(life));
            out.life.extend(repeat_n(life, span.len as usize));
            let slot = span.slots().start as u16;
            self.picks.push(Pick { span: at, row, slot, len: span.len as u16 });
            row += span.len;
        }
        self.decode(&block, out).ok_or_else(|| self.malformed())?;
        Ok(true)
    }

    fn malformed(&self) -> Error {
        corrupt(&self.path, "has bytes that pass their checksum but do not decode")
    }

    /// Reads the next block, decodes its spans, and reads the pages that they refer to.
    fn next_block(&mut self, index: &Index, stamps: bool, out: &RowSet) -> Result<Option<Opened>> {
        let Some(at) = self.blocks.next() else { return Ok(None) };
        let block = &index.blocks[at as usize];
        let start = self.fetch(index, block.extent)?;
        let end = start + block.extent.len as usize;
        block.extent.check(&self.window[start..end], &self.path)?;
        if stamps && self.stamps.is_empty() {
            self.read_stamps(index)?;
        }

        let mut bytes = Cursor(&self.window[start..end]);
        let mut decode = || {
            let (keys, stamps_section) = (bytes.compressed()?, bytes.compressed()?);
            spans::decode_keys(keys, index.ranks, &mut self.scratch, &mut self.spans)?;
            if stamps {
                let known = self.stamps.len();
                spans::decode_stamps(stamps_section, known, &mut self.scratch, &mut self.spans)?;
            }
            Some(Opened { rows: block.rows as usize, columns: end - bytes.0.len() })
        };
        let opened = decode().ok_or_else(|| self.malformed())?;
        self.read_pages(index, out)?;
        Ok(Some(opened))
    }

    /// Brings `extent` into the window, with the blocks that are wanted right after it, and says
    /// where it begins.
    fn fetch(&mut self, index: &Index, extent: Extent) -> Result<usize> {
        if extent.end() + PADDING as u64 > self.window_offset + self.window.len() as u64 {
            let mut end = extent.end();
            for &next in self.blocks.as_slice() {
                let next = index.blocks[next as usize].extent;
                if next.offset != end || next.end() - extent.offset > MAX_READ {
                    break;
                }
                end = next.end();
            }
            let len = (end - extent.offset) as usize;
            self.window.resize(len + PADDING, 0);
            self.window_offset = extent.offset;
            let read = self.file.read_exact_at(&mut self.window[..len], extent.offset);
            read.map_err(unreadable(&self.path))?;
        }
        Ok((extent.offset - self.window_offset) as usize)
    }

    fn read_stamps(&mut self, index: &Index) -> Result<()> {
        let bytes = index.stamps.read(&self.file, &self.path)?;
        let (mut bytes, mut stamp) = (Cursor(&bytes), 0i64);
        while !bytes.0.is_empty() {
            stamp = stamp.wrapping_add(bytes.signed().ok_or_else(|| self.malformed())?);
            self.stamps.push(Stamp(stamp));
        }
        Ok(())
    }

    fn read_pages(&mut self, index: &Index, out: &RowSet) -> Result<()> {
        let pages = self.spans.iter().map(Span::page);
        let mut missing: Vec<usize> = pages.filter(|&page| self.pages[page].is_none()).collect();
        missing.dedup();
        missing.sort_unstable();
        missing.dedup();
        for run in missing.chunk_by(|&a, &b| a + 1 == b) {
            let offset = index.pages[run[0]].offset;
            let mut bytes = vec![0; (index.pages[run[run.len() - 1]].end() - offset) as usize];
            self.file.read_exact_at(&mut bytes, offset).map_err(unreadable(&self.path))?;
            for &at in run {
                let extent = index.pages[at];
                let bytes = &bytes[(extent.offset - offset) as usize..][..extent.len as usize];
                extent.check(bytes, &self.path)?;
                let ranks = PAGE_RANKS.min(index.ranks as usize - at * PAGE_RANKS);
                let values = out.values.iter().map(|cells| cells.value);
                let page = page::decode(bytes, ranks, index.series_bound as usize, values);
                self.pages[at] = Some(page.ok_or_else(|| self.malformed())?);
            }
        }
        Ok(())
    }

    /// Finds the rows of the current block that pass.
    fn pick(&mut self, marks: &Marks, sieve: &Sieve, with_stamps: bool) -> Option<()> {
        let marked = self.marked.get_or_insert_with(|| marks.series());
        let mut next_row = 0;
        self.picks.clear();
        for (at, span) in (0..).zip(&self.spans) {
            let row = next_row;
            next_row += span.len;
            let from = if with_stamps { self.stamps[span.stamp as usize] } else { Life::ALWAYS };
            let life = Life { from, until: span.until };
            if !sieve.time.contains(span.time) || !life.covers(sieve.stamp) {
                continue;
            }

            let (series, slots) = (&self.pages[span.page()].as_ref()?.series, span.slots());
            let Verdicts { wanted_before: wanted, plain_before: plain } = self.verdicts
                [span.page()]
            .get_or_insert_with(|| Verdicts::new(series, sieve, marked));
            if wanted[slots.end] == wanted[slots.start] {
                continue;
            }
            let whole = Pick { span: at, row, slot: slots.start as u16, len: span.len as u16 };
            if plain[slots.end] - plain[slots.start] == whole.len {
                self.picks.push(whole);
                continue;
            }
            for (row, slot) in (row..).zip(slots) {
                let passes = wanted[slot + 1] > wanted[slot]
                    && (plain[slot + 1] > plain[slot]
                        || !marks.hide(span.time, series[slot], sieve.stamp));
                if passes {
                    match self.picks.last_mut() {
                        Some(last) if last.span == at && last.slots().end == slot => last.len += 1,
                        _ => self.picks.push(Pick { span: at, row, slot: slot as u16, len: 1 }),
                    }
                }
            }
        }
        Some(())
    }

    /// Appends the picked rows.
    fn decode(&mut self, block: &Opened, out: &mut RowSet) -> Option<()> {
        if self.picks.is_empty() {
            return Some(());
        }
        for pick in &self.picks {
            let span = &self.spans[pick.span as usize];
            out.series.extend_from_slice(&self.pages[span.page()].as_ref()?.series[pick.slots()]);
            out.times.extend(repeat_n(span.time, pick.len.into()));
        }
        let (spans, picks, pages) = (&self.spans, &self.picks, &self.pages);
        let wanted = Wanted { rows: block.rows, spans, picks, pages };
        for (column, cells) in out.values.iter_mut().enumerate() {
            let mut bytes = Cursor(&self.window[block.columns..]);
            for _ in 0..cells.value {
                bytes.section()?;
            }
            let len = bytes.size()?;
            column::decode(bytes.bytes(len + PADDING)?, column, &wanted, &mut self.scratch, cells)?;
        }
        Some(())
    }
}

impl Verdicts {
    fn new(series: &[u32], sieve: &Sieve, marked: &BitSet) -> Self {
        let mut wanted_before = vec![0; series.len() + 1];
        let mut plain_before = wanted_before.clone();
        for (slot, &id) in series.iter().enumerate() {
            let wanted = sieve.series.as_ref().is_none_or(|selection| selection.contains(id));
            wanted_before[slot + 1] = wanted_before[slot] + u16::from(wanted);
            plain_before[slot + 1] = plain_before[slot] + u16::from(wanted & !marked.contains(id));
        }
        Self { wanted_before, plain_before }
    }
}

impl Marked<Segment> {
    /// Appends every row in stored order, with its life as it was known at `stamp`.
    pub fn read_all(&self, stamp: Stamp, out: &mut RowSet) -> Result<()> {
        let (index, path) = (&self.data.index, &self.data.file.path);
        let start = out.len();
        out.reserve(index.rows as usize);
        let mut reader = Reader::open(index, path, (0..index.blocks.len() as u32).collect())?;
        while reader.read_all(index, out)? {}
        self.marks.absorb(stamp, out, start).map_err(|error| error.context(path.display()))
    }
}
