//! A segment's table of series, in pages, so that a selective scan reads only a little of it.
//!
//! Within a segment, a *rank* counts only the series that the segment has rows of. A page says, for
//! consecutive ranks, which series each is and what its frames are. A reader lays the pages that it
//! has needed end to end, and calls a rank's place there its *slot*.

use super::frame::Frame;
use crate::wire::{Cursor, put_section, put_signed};

/// The ranks in a page.
pub const PAGE_RANKS: usize = 256;
const UNREAD: u32 = u32::MAX;

pub fn encode<'a>(series: &[u32], columns: impl Iterator<Item = &'a [Frame]>, out: &mut Vec<u8>) {
    let (mut section, mut previous) = (Vec::new(), 0);
    for &id in series {
        put_signed(&mut section, i64::from(id) - previous);
        previous = id.into();
    }
    put_section(out, &section);
    for frames in columns {
        section.clear();
        frames.iter().for_each(|frame| frame.encode(&mut section));
        put_section(out, &section);
    }
}

/// The pages of one segment that have been read.
pub struct Pages {
    /// The first slot of each of the segment's pages.
    starts: Vec<u32>,
    /// The series in each slot.
    pub series: Vec<u32>,
    /// One for each value column that is being read.
    pub columns: Vec<Frames>,
}

/// One column's frames, by slot.
pub struct Frames {
    /// Which of the table's values the column is.
    value: usize,
    pub frames: Vec<Frame>,
    /// The sum of the widths before each slot, and of all. It gives the size of any span, which is
    /// how a scan steps over rows without looking at them.
    pub bits_before: Vec<usize>,
}

impl Pages {
    /// None yet of so many pages, to be read with the frames of these value columns.
    pub fn new(pages: usize, values: impl Iterator<Item = usize>) -> Self {
        let column = |value| Frames { value, frames: Vec::new(), bits_before: vec![0] };
        Self {
            starts: vec![UNREAD; pages],
            series: Vec::new(),
            columns: values.map(column).collect(),
        }
    }

    #[inline]
    pub fn has(&self, page: usize) -> bool {
        self.starts[page] != UNREAD
    }

    /// The slot of a rank whose page has been read.
    #[inline]
    pub fn slot(&self, rank: u32) -> u32 {
        self.starts[rank as usize / PAGE_RANKS] + rank % PAGE_RANKS as u32
    }

    /// Adds a page of `ranks` series, all of which must be below `series_bound`.
    pub fn decode(
        &mut self,
        page: usize,
        bytes: &[u8],
        ranks: usize,
        series_bound: u32,
    ) -> Option<()> {
        let (mut bytes, start) = (Cursor(bytes), self.series.len());
        let (mut ids, mut id) = (Cursor(bytes.section()?), 0u32);
        self.series.resize(start + ranks, 0);
        for slot in &mut self.series[start..] {
            id = id.wrapping_add(ids.signed()? as u32);
            *slot = (id < series_bound).then_some(id)?;
        }

        for Frames { value, frames, bits_before } in &mut self.columns {
            let mut sections = bytes;
            let mut section = Cursor(std::iter::from_fn(|| sections.section()).nth(*value)?);
            let mut bits = bits_before[start];
            frames.resize(start + ranks, Frame::default());
            bits_before.resize(start + ranks + 1, 0);
            for (frame, after) in frames[start..].iter_mut().zip(&mut bits_before[start + 1..]) {
                *frame = Frame::decode(&mut section)?;
                bits += usize::from(frame.width);
                *after = bits;
            }
        }
        self.starts[page] = start as u32;
        Some(())
    }
}
