//! Reading blocks: keys first, and then the values of only those rows that pass.

use std::fs::File;
use std::path::{Path, PathBuf};

use trefoil_model::{Error, Result, Stamp};

use super::column::{self, PADDING, Wanted};
use super::hidden::Hidden;
use super::picks::Picks;
use super::slots::Slots;
use super::spans::{self, Span};
use super::{Extent, Index, Segment, malformed};
use crate::directory::unreadable;
use crate::marks::Marked;
use crate::rowset::{Life, RowSet};
use crate::scan::Sieve;
use crate::wire::Cursor;

/// The most that is read ahead in one call.
const MAX_READ: u64 = 256 << 10;

/// Reads some blocks of one segment in turn. Every call must pass the same segment, sieve and
/// columns, since what it has learnt of pages is kept.
pub struct Reader {
    path: PathBuf,
    file: File,
    /// Where the blocks that are yet to be read lie.
    blocks: std::vec::IntoIter<Extent>,
    /// Bytes read ahead, and where in the file they begin.
    window: Vec<u8>,
    window_offset: u64,
    slots: Slots,
    /// Found at the first block.
    hidden: Option<Hidden>,
    /// The segment's stamps, if they are needed.
    stamps: Vec<Stamp>,
    /// The current block: its spans, the rows picked, and where in the window its values begin.
    spans: Vec<Span>,
    picks: Picks,
    values_at: usize,
    scratch: Vec<u8>,
}

impl Reader {
    /// For `blocks`, which are ascending positions in the index, and the values that `like` has.
    pub fn open(index: &Index, path: &Path, blocks: Vec<u32>, like: &RowSet) -> Result<Self> {
        let list = index.blocks.list(path)?;
        let blocks: Vec<Extent> = blocks.iter().map(|&at| list[at as usize].extent).collect();
        Ok(Self {
            path: path.into(),
            file: File::open(path).map_err(unreadable(path))?,
            blocks: blocks.into_iter(),
            window: Vec::new(),
            window_offset: 0,
            slots: Slots::new(index, like.values.iter().map(|cells| cells.value)),
            hidden: None,
            stamps: Vec::new(),
            spans: Vec::new(),
            picks: Picks::default(),
            values_at: 0,
            scratch: Vec::new(),
        })
    }

    /// Appends the rows of the next block that pass, or says that there is no block left.
    pub fn read(&mut self, of: &Marked<Segment>, sieve: &Sieve, out: &mut RowSet) -> Result<bool> {
        let index = &of.data.index;
        if sieve.stamp < index.last_written && self.stamps.is_empty() {
            self.read_stamps(index)?;
        }
        if sieve.series.is_none() && self.slots.series.capacity() == 0 {
            self.slots.reserve(index.series.ranks as usize);
        }
        if !self.next_block(index, sieve)? {
            return Ok(false);
        }

        let Self { slots, stamps, spans, picks, .. } = self;
        picks.pick(spans, slots, |span| {
            let from = stamps.get(span.stamp as usize).copied().unwrap_or(Life::ALWAYS);
            sieve.time.contains(span.time) & Life { from, until: span.until }.covers(sieve.stamp)
        });
        if !picks.is_empty() {
            let hidden = self.hidden.get_or_insert_with(|| Hidden::new(&of.marks, sieve));
            picks.remove(&hidden.among(slots, index.series.periods, spans, picks.hits()));
        }
        self.decode(out).ok_or_else(|| self.malformed())?;
        Ok(true)
    }

    /// Appends every row of the next block, without its life, or says that there is none left.
    pub fn read_all(&mut self, index: &Index, out: &mut RowSet) -> Result<bool> {
        if !self.next_block(index, &Sieve::ALL)? {
            return Ok(false);
        }
        self.picks.pick(&self.spans, &self.slots, |_| true);
        self.decode(out).ok_or_else(|| self.malformed())?;
        Ok(true)
    }

    /// Appends the rows of the next block that have the sieve's times and series, with the lives
    /// that the file gives them, or says that there is no block left.
    pub fn read_with_lives(
        &mut self,
        index: &Index,
        sieve: &Sieve,
        out: &mut RowSet,
    ) -> Result<bool> {
        if self.stamps.is_empty() {
            self.read_stamps(index)?;
        }
        if !self.next_block(index, sieve)? {
            return Ok(false);
        }
        self.picks.pick(&self.spans, &self.slots, |span| sieve.time.contains(span.time));
        self.decode(out).ok_or_else(|| self.malformed())?;

        let picked = self.picks.spans();
        let (Some(&first), Some(&last)) = (picked.first(), picked.last()) else { return Ok(true) };
        let life = |span: &Span| {
            out.add_life(Life { from: self.stamps[span.stamp as usize], until: span.until })
        };
        let lives: Vec<u32> = self.spans[first as usize..=last as usize].iter().map(life).collect();
        out.life.extend(picked.iter().map(|&span| lives[(span - first) as usize]));
        Ok(true)
    }

    fn malformed(&self) -> Error {
        malformed(&self.path)
    }

    /// Reads the next block, decodes its spans, and reads the pages that they refer to.
    fn next_block(&mut self, index: &Index, sieve: &Sieve) -> Result<bool> {
        let Some(extent) = self.blocks.next() else { return Ok(false) };
        let start = self.fetch(extent)?;
        let end = start + extent.len as usize;
        extent.check(&self.window[start..end], &self.path)?;

        let mut bytes = Cursor(&self.window[start..end]);
        let mut decode = || {
            let (keys, stamps) = (bytes.compressed()?, bytes.compressed()?);
            spans::decode_keys(keys, index.series.ranks, &mut self.scratch, &mut self.spans)?;
            if !self.stamps.is_empty() {
                spans::decode_stamps(
                    stamps,
                    self.stamps.len(),
                    &mut self.scratch,
                    &mut self.spans,
                )?;
            }
            Some(end - bytes.0.len())
        };
        self.values_at = decode().ok_or_else(|| self.malformed())?;
        // A window's edge often falls between two instants of a block. Its pages cost more than it does.
        if !self.spans.iter().any(|span| sieve.time.contains(span.time)) {
            self.spans.clear();
        }
        if self.slots.forget_if_full(index) {
            self.hidden.iter_mut().for_each(Hidden::forget);
        }
        self.slots.place(
            index,
            (&self.file, &self.path),
            &mut self.spans,
            sieve.series.as_ref(),
        )?;
        Ok(true)
    }

    /// Brings `extent` into the window, with the blocks that are wanted right after it, and says
    /// where it begins.
    fn fetch(&mut self, extent: Extent) -> Result<usize> {
        if extent.end() + PADDING as u64 > self.window_offset + self.window.len() as u64 {
            let mut end = extent.end();
            for &next in self.blocks.as_slice() {
                if next.offset != end || next.end() - extent.offset > MAX_READ {
                    break;
                }
                end = next.end();
            }
            let len = (end - extent.offset) as usize;
            self.window.resize(len + PADDING, 0);
            self.window_offset = extent.offset;
            let read =
                super::reads::read_counted(&self.file, &mut self.window[..len], extent.offset);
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

    /// Appends the picked rows.
    fn decode(&mut self, out: &mut RowSet) -> Option<()> {
        let (spans, picks, series) = (&self.spans[..], &self.picks, &self.slots.series[..]);
        if picks.is_empty() {
            return Some(());
        }
        out.series.extend(picks.entries().iter().map(|&entry| series[entry as usize]));
        out.times.extend(picks.spans().iter().map(|&span| spans[span as usize].time));
        for (frames, cells) in self.slots.columns.iter().zip(&mut out.values) {
            let mut bytes = Cursor(&self.window[self.values_at..]);
            for _ in 0..cells.value {
                bytes.section()?;
            }
            let len = bytes.size()?;
            let bytes = bytes.bytes(len + PADDING)?;
            let wanted = Wanted { spans, picks, slots: &self.slots.slots };
            column::decode(bytes, frames, &wanted, &mut self.scratch, cells)?;
        }
        Some(())
    }
}
