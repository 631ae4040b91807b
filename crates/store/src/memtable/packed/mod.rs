//! Successive frames of one roster as [pages](Page), in about an eighth of their memory.
//!
//! A page has one value of one of the roster's [strips](Roster::slots_of), with a row for each frame. Any frame's cells
//! are read without those before it, so a packed chunk serves a short window as quickly as its frames did.

mod file;
mod mending;
mod packing;
mod rows;

use std::ops::Range;
use std::sync::Arc;

pub use file::{Home, PackReader, Unread, check_pack};
pub use packing::Packing;
pub use rows::Part;
use trefoil_kernels::bitset::BitSet;
use trefoil_kernels::lanes::{Isa, LANES, PAGE_ROWS, Page, Row, lanes_in};
use trefoil_kernels::prefetch::prefetch;
use trefoil_model::{ErrorKind, Result, Stamp, TimeRange};

use super::{Chunk, Frame, Keys, Roster, Tick, VACANT};
use crate::rowset::range_of;
use crate::value_column::ValueColumn;

/// A page is read more quickly if so many bytes follow it.
const SLACK: usize = 128;
/// While frames are packed, their cells are asked for so many slots ahead.
const AHEAD: usize = 3 * LANES;
pub const PARSED: &str = "each page was parsed when its chunk was made";

pub struct Packed {
    pub roster: Arc<Roster>,
    /// One for each frame. A line's times rise among those in which it has rows.
    pub ticks: Box<[Tick]>,
    /// The time of each of those, and their last stamp, which are all that most readers want of them.
    pub spans: Box<[TimeRange]>,
    pub last_stamp: Stamp,
    /// The slots that have a row in any.
    pub present: BitSet,
    /// Those of the first value, strip by strip, then those of the next, and then some slack.
    pages: Box<[u8]>,
    starts: Box<[u32]>,
}

impl Packed {
    /// Nothing unless `pages` are those of so many values, and have rows only in slots that have series.
    fn new(
        roster: Arc<Roster>,
        ticks: Box<[Tick]>,
        mut pages: Vec<u8>,
        values: usize,
    ) -> Option<Self> {
        let (strips, len, mut start) = (roster.strips(), pages.len(), 0);
        pages.resize(len + SLACK, 0);
        let (mut starts, mut present) = (Vec::new(), vec![0; roster.series.len().div_ceil(64)]);
        for at in 0..values * strips {
            let page = Page::parse(pages.get(start..)?).filter(|it| it.rows() == ticks.len())?;
            starts.push(u32::try_from(start).ok()?);
            start += page.len();
            if at < strips {
                let mut masks = [0; PAGE_ROWS];
                page.masks(0..ticks.len(), u16::MAX, &mut masks, 1);
                let slots = roster.slots_of(at);
                for slot in lanes_in(masks.iter().fold(0, |any, mask| any | mask)) {
                    let slot = slots.start + slot;
                    (slot < slots.end && roster.series[slot] != VACANT).then_some(())?;
                    present[slot / 64] |= 1 << (slot % 64);
                }
            }
        }
        let (present, pages, starts) = (BitSet::of_words(present), pages[..].into(), starts.into());
        let spans = ticks.iter().map(|it| it.time).collect();
        let last_stamp = ticks.iter().map(|it| it.stamp).max()?;
        let packed = Self { roster, ticks, spans, last_stamp, present, pages, starts };
        (start == len && values > 0).then_some(packed)
    }

    /// The page of a strip, for the value at a position among the chunk's.
    #[inline]
    pub fn page(&self, value: usize, strip: usize) -> Page<'_> {
        Page::parse(self.bytes_from(value, strip)).expect(PARSED)
    }

    /// Its bytes, and all that follow.
    #[inline]
    pub fn bytes_from(&self, value: usize, strip: usize) -> &[u8] {
        &self.pages[self.starts[value * self.roster.strips() + strip] as usize..]
    }

    /// Begins to load into the processor's cache its frames' times, and where the first value's pages lie from a strip on.
    #[inline]
    pub fn prefetch_places(&self, strip: usize) {
        prefetch(&self.spans);
        prefetch(&self.starts[strip..=strip]);
    }

    /// Begins to load some pages into the processor's cache.
    #[inline]
    pub fn prefetch(&self, value: usize, strips: Range<usize>) {
        let starts = &self.starts[value * self.roster.strips()..];
        let end = starts.get(strips.end).map_or(self.pages.len(), |&it| it as usize);
        prefetch(&self.pages[starts[strips.start] as usize..end]);
    }

    fn bytes(&self) -> usize {
        let ticks: usize = self.ticks.iter().map(|it| size_of::<Tick>() + it.bytes()).sum();
        self.pages.len()
            + size_of_val(&*self.starts)
            + self.roster.series.len() / 8
            + ticks
            + size_of_val(&*self.spans)
    }
}

/// The least range of some frames that has all those with rows in `time`.
pub fn ticks_in(ticks: &[Tick], time: TimeRange) -> Range<usize> {
    spans_in(ticks.iter().map(|it| it.time), time)
}

/// The same, given only their times.
#[inline]
pub fn spans_in(
    spans: impl DoubleEndedIterator<Item = TimeRange> + ExactSizeIterator + Clone,
    time: TimeRange,
) -> Range<usize> {
    let start = spans.clone().position(|it| it.overlaps(time)).unwrap_or(0);
    start..spans.into_iter().rposition(|it| it.overlaps(time)).map_or(0, |last| last + 1)
}

impl Chunk {
    /// Packs at most [`PAGE_ROWS`] frames of one roster, with the same values, all numbers, and each line's times rising.
    /// Every page is read back.
    fn pack(frames: &[(&Self, &Frame)]) -> Result<Self> {
        let ((first, Frame { roster, .. }), len) = (frames[0], frames.len());
        // Most readings take less, and a buffer that grew would be copied.
        let room = 2 * len * roster.series.len() * first.values.len();
        let (isa, mut pages) = (Isa::chosen(), Vec::with_capacity(room));
        let ([mut cells, mut back], mut masks) = ([[Row::default(); PAGE_ROWS]; 2], [0; PAGE_ROWS]);
        let mut are_alike = true;
        for (value, &ValueColumn { ty, .. }) in first.values.iter().enumerate() {
            for strip in 0..roster.strips() {
                let (slots, start) = (roster.slots_of(strip), pages.len());
                for (row, (chunk, frame)) in frames.iter().enumerate() {
                    masks[row] = frame.mask_of(slots.clone());
                    let own = &chunk.values[value].bits;
                    copy_lanes(own, slots.start, &mut cells[row]);
                    // The processor does not follow so many frames at once by itself.
                    prefetch(own.get(slots.start + AHEAD..slots.end + AHEAD).unwrap_or_default());
                }
                isa.pack_pages(ty, &cells[..len], &masks[..len], &mut pages);
                let end = pages.len();
                pages.resize(end + SLACK, 0);
                let page = Page::parse(&pages[start..]).filter(|it| it.rows() == len);
                are_alike &= page.is_some_and(|page| {
                    let mut own = [0; PAGE_ROWS];
                    page.masks(0..len, u16::MAX, &mut own, 1);
                    isa.unpack_cells(&page, ty, 0..len, &mut back);
                    own == masks && are_same(&cells[..len], &back, &masks)
                });
                pages.truncate(end);
            }
        }
        let ticks = frames.iter().map(|(_, frame)| frame.tick.clone()).collect();
        let packed = Packed::new(Arc::clone(roster), ticks, pages, first.values.len());
        let packed = packed.filter(|_| are_alike).ok_or_else(|| {
            ErrorKind::Internal.error("new pages do not hold the rows that went into them")
        })?;
        let values = first.values.iter().map(ValueColumn::emptied).collect();
        Ok(Self::of_packed(packed, values, frames.iter().map(|it| it.0.digest).sum()))
    }

    /// `values` have no cells, and only say what the pages hold.
    fn of_packed(packed: Packed, values: Vec<ValueColumn>, digest: trefoil_exact::Digest) -> Self {
        Self {
            time: range_of(packed.ticks.iter().flat_map(|it| [it.time.first, it.time.last])),
            digest,
            series: packed.roster.ends(),
            shared_codes: Arc::clone(&packed.roster.shared_codes),
            bytes: packed.bytes(),
            rows: packed.ticks.iter().map(Tick::rows).sum(),
            keys: Keys::Packed(packed),
            values,
            home: None,
        }
    }
}

/// Gives a row's lanes the cells from `first` on, as far as there are any.
#[inline(always)]
pub fn copy_lanes(cells: &[u64], first: usize, row: &mut Row) {
    /// The compiler would otherwise make one call of `memcpy` of both cases.
    #[cold]
    #[inline(never)]
    fn copy_last(cells: &[u64], row: &mut Row) {
        row.0[..cells.len()].copy_from_slice(cells);
    }
    match cells[first..].first_chunk::<LANES>() {
        Some(own) => row.0 = *own,
        None => copy_last(&cells[first..], row),
    }
}

/// Whether two lists of rows agree in the lanes of each row's mask.
#[multiversion::multiversion(targets("x86_64+avx512f+avx512dq+avx512vl+avx512bw", "x86_64+avx2"))]
fn are_same(rows: &[Row], others: &[Row], masks: &[u16]) -> bool {
    let mut differences = [0; LANES];
    for ((row, other), &mask) in rows.iter().zip(others).zip(masks) {
        for (lane, difference) in differences.iter_mut().enumerate() {
            let counts = (u64::from(mask) >> lane & 1).wrapping_neg();
            *difference |= (row.0[lane] ^ other.0[lane]) & counts;
        }
    }
    differences == [0; LANES]
}
