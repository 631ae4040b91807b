//! One value column of one block.
//!
//! Numbers are packed end to end, each in the width of its series' frame. Nothing is compressed
//! further, so a scan goes straight to the rows it wants and decodes no others. Nulls, and the
//! values that no frame holds, are listed apart. Text is compressed a block at a time.

use std::hint::select_unpredictable;

use trefoil_model::ColumnType;

use super::frame::Frame;
use super::picks::Picks;
use super::slots::Frames;
use super::spans::Span;
use crate::cells::Cells;
use crate::wire::{Cursor, put_compressed, put_unsigned};

/// A number is read with one load of this many bytes, so a block is followed by as many spare.
pub const PADDING: usize = 16;

/// Appends these rows of `cells`, each given with its frame.
pub fn encode(
    cells: &Cells,
    rows: impl ExactSizeIterator<Item = (usize, Frame)> + Clone,
    out: &mut Vec<u8>,
) {
    let mut nulls = Vec::new();
    if cells.has_nulls() && rows.clone().any(|(row, _)| cells.is_null(row)) {
        nulls.resize(rows.len().div_ceil(8), 0);
        for (at, (row, _)) in rows.clone().enumerate() {
            nulls[at / 8] |= u8::from(cells.is_null(row)) << (at % 8);
        }
    }
    put_compressed(out, &nulls);

    if cells.ty == ColumnType::Text {
        let mut text = Vec::new();
        rows.clone().for_each(|(row, _)| put_unsigned(&mut text, cells.text(row).len() as u64));
        rows.for_each(|(row, _)| text.extend_from_slice(cells.text(row)));
        return put_compressed(out, &text);
    }

    let (mut packed, mut whole) = (vec![0; 8 * rows.len() + PADDING], Vec::new());
    let (mut bits, mut pending, mut last_whole) = (0, 0u64, 0);
    for (at, (row, frame)) in rows.enumerate() {
        let offset = frame.offset(cells.bits[row]).unwrap_or_else(|| {
            if !cells.is_null(row) {
                put_unsigned(&mut whole, (at - last_whole) as u64);
                whole.extend(cells.bits[row].to_le_bytes());
                last_whole = at;
            }
            0
        });
        // The word is stored whether or not it is full, which no branch predictor could tell.
        let (used, width) = (bits % 64, usize::from(frame.width));
        pending |= offset << used;
        packed[bits / 64 * 8..][..8].copy_from_slice(&pending.to_le_bytes());
        pending = select_unpredictable(used + width >= 64, offset >> 1 >> (63 - used), pending);
        bits += width;
    }
    packed[bits / 64 * 8..][..8].copy_from_slice(&pending.to_le_bytes());
    put_compressed(out, &whole);
    out.extend(&packed[..bits.div_ceil(8)]);
}

/// The rows of a block that are to be decoded.
pub struct Wanted<'a> {
    pub spans: &'a [Span],
    pub picks: &'a Picks,
    /// The slot of each entry.
    pub slots: &'a [u32],
}

impl Wanted<'_> {
    /// Their positions in the block.
    fn rows(&self) -> impl Iterator<Item = usize> + '_ {
        self.picks.iter().map(|(span, entry)| {
            let span = &self.spans[span];
            (span.row + (self.slots[entry] - span.slot)) as usize
        })
    }
}

/// Appends the wanted rows to `out`. `bytes` runs on for [`PADDING`] beyond the column.
pub fn decode(
    bytes: &[u8],
    frames: &Frames,
    wanted: &Wanted,
    scratch: &mut Vec<u8>,
    out: &mut Cells,
) -> Option<()> {
    let mut bytes = Cursor(bytes);
    let start = out.bits.len();
    let (nulls, body) = (bytes.compressed()?, bytes.compressed()?);
    if out.ty == ColumnType::Text {
        decode_text(body.expand(scratch)?, wanted, out)?;
    } else {
        unpack(bytes.0, frames, wanted, &mut out.bits)?;
        patch(body.expand(scratch)?, wanted, &mut out.bits[start..])?;
    }

    let nulls = nulls.expand(scratch)?.0;
    if !nulls.is_empty() {
        for (at, row) in (start..).zip(wanted.rows()) {
            if nulls.get(row / 8)? >> (row % 8) & 1 == 1 {
                out.set_null(at);
            }
        }
    }
    Some(())
}

fn unpack(packed: &[u8], frames: &Frames, wanted: &Wanted, out: &mut Vec<u64>) -> Option<()> {
    let (before, entries) = (&frames.bits_before[..], &frames.entries[..]);
    // A row's bits begin at its span's origin plus the bits before its slot.
    let mut end = 0u32;
    let origin = |span: &Span| {
        let origin = end.wrapping_sub(before[span.slot as usize]);
        end = origin.wrapping_add(before[(span.slot + span.len) as usize]);
        origin
    };
    let origins: Vec<u32> = wanted.spans.iter().map(origin).collect();
    (end as usize / 8 + PADDING <= packed.len()).then_some(())?;

    let start = out.len();
    out.resize(start + wanted.picks.entries().len(), 0);
    for (cell, (span, entry)) in out[start..].iter_mut().zip(wanted.picks.iter()) {
        let (frame, before) = entries[entry];
        let bit = origins[span].wrapping_add(before) as usize;
        let word = u128::from_le_bytes(packed.get(bit / 8..bit / 8 + PADDING)?.try_into().ok()?);
        *cell = frame.cell((word >> (bit % 8)) as u64);
    }
    Some(())
}

/// Overwrites those of the wanted rows that were stored whole.
fn patch(mut whole: Cursor, wanted: &Wanted, out: &mut [u64]) -> Option<()> {
    let (mut row, mut cells) = (0, wanted.rows().zip(out).peekable());
    while !whole.0.is_empty() {
        row += whole.size()?;
        let stored = u64::from_le_bytes(whole.bytes(8)?.try_into().ok()?);
        while cells.next_if(|(at, _)| *at < row).is_some() {}
        if let Some((_, cell)) = cells.next_if(|(at, _)| *at == row) {
            *cell = stored;
        }
    }
    Some(())
}

fn decode_text(mut bytes: Cursor, wanted: &Wanted, out: &mut Cells) -> Option<()> {
    let rows = wanted.spans.last().map(|last| (last.row + last.len) as usize)?;
    let mut starts = vec![0; rows + 1];
    for row in 0..rows {
        starts[row + 1] = starts[row] + bytes.size()?;
    }
    for row in wanted.rows() {
        out.push_text(bytes.0.get(starts[row]..starts[row + 1])?);
    }
    Some(())
}
