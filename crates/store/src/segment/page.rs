//! A segment's table of series, in pages, so that a selective scan reads only a little of it.
//!
//! Within a segment, a *rank* counts only the series that the segment has rows of. A page says, for
//! consecutive ranks, which series each is and what its frames are.

use super::frame::Frame;
use crate::wire::{Cursor, put_section, put_signed};

/// The ranks in a page.
pub const PAGE_RANKS: usize = 256;

/// A decoded page.
pub struct Page {
    pub series: Vec<u32>,
    /// One for each value column that is being read.
    pub columns: Vec<Frames>,
}

/// One column's frames for the series of a page.
pub struct Frames {
    pub frames: Vec<Frame>,
    /// The sum of the widths before each rank, and of all. It gives the size of any run of ranks,
    /// which is how a scan steps over rows without looking at them.
    pub bits_before: Vec<u16>,
}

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

/// Decodes a page of `ranks` series, all below `known_series`, with these value columns.
pub fn decode(
    bytes: &[u8],
    ranks: usize,
    known_series: usize,
    values: impl Iterator<Item = usize>,
) -> Option<Page> {
    let mut bytes = Cursor(bytes);
    let (mut ids, mut id) = (Cursor(bytes.section()?), 0i64);
    let mut series = Vec::with_capacity(ranks);
    for _ in 0..ranks {
        id = id.wrapping_add(ids.signed()?);
        series.push(u32::try_from(id).ok().filter(|&id| (id as usize) < known_series)?);
    }

    let column = |value: usize| {
        let mut sections = bytes;
        let mut section = Cursor(std::iter::from_fn(|| sections.section()).nth(value)?);
        let (mut frames, mut bits_before) = (vec![Frame::default(); ranks], vec![0; ranks + 1]);
        let mut bits = 0;
        for (frame, after) in frames.iter_mut().zip(&mut bits_before[1..]) {
            *frame = Frame::decode(&mut section)?;
            bits += u16::from(frame.width);
            *after = bits;
        }
        Some(Frames { frames, bits_before })
    };
    Some(Page { series, columns: values.map(column).collect::<Option<_>>()? })
}
