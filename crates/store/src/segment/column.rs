//! One value column of one block.
//!
//! Numbers are packed end to end, each in the width of its series' frame. Nothing is compressed
//! further, so a scan goes straight to the rows it wants and decodes no others. Nulls, and the
//! values that no frame holds, are listed apart. Text is compressed a block at a time.

use trefoil_model::ColumnType;

use super::frame::Frame;
use super::page::Page;
use super::spans::Span;
use crate::cells::Cells;
use crate::wire::{Cursor, put_compressed, put_unsigned};

/// A number is read with one load of this many bytes, so a block is followed by as many spare.
pub const PADDING: usize = 16;

/// Consecutive rows of one span that a scan wants.
#[derive(Clone, Copy)]
pub struct Pick {
    /// The span's position in the block.
    pub span: u32,
    /// The first row's position in the block.
    pub row: u32,
    /// The first row's rank, counted from the start of its page.
    pub slot: u16,
    pub len: u16,
}

impl Pick {
    #[inline]
    pub fn slots(self) -> std::ops::Range<usize> {
        self.slot.into()..usize::from(self.slot + self.len)
    }

    fn rows(self) -> std::ops::Range<usize> {
        self.row as usize..self.row as usize + usize::from(self.len)
    }
}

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

    let (mut packed, mut whole) = (Vec::with_capacity(2 * rows.len()), Vec::new());
    let (mut pending, mut pending_bits, mut last_whole) = (0u128, 0, 0);
    for (at, (row, frame)) in rows.enumerate() {
        let offset = frame.offset(cells.bits[row]).unwrap_or_else(|| {
            if !cells.is_null(row) {
                put_unsigned(&mut whole, (at - last_whole) as u64);
                whole.extend(cells.bits[row].to_le_bytes());
                last_whole = at;
            }
            0
        });
        pending |= u128::from(offset) << pending_bits;
        pending_bits += frame.width;
        if pending_bits >= 64 {
            packed.extend_from_slice(&(pending as u64).to_le_bytes());
            (pending, pending_bits) = (pending >> 64, pending_bits - 64);
        }
    }
    packed.extend_from_slice(&pending.to_le_bytes()[..pending_bits.div_ceil(8).into()]);
    put_compressed(out, &whole);
    out.extend(packed);
}

/// What to decode of a block, and what is needed to find it.
pub struct Wanted<'a> {
    pub rows: usize,
    pub spans: &'a [Span],
    pub picks: &'a [Pick],
    /// The segment's pages, of which those that the spans refer to have been read.
    pub pages: &'a [Option<Page>],
}

/// Appends the wanted rows to `out`. `bytes` runs on for [`PADDING`] beyond the column, and
/// `column` is its position among those that the pages were decoded with.
pub fn decode(
    bytes: &[u8],
    column: usize,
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
        unpack(bytes.0, column, wanted, &mut out.bits)?;
        patch(body.expand(scratch)?, wanted.picks, &mut out.bits[start..])?;
    }

    let nulls = nulls.expand(scratch)?.0;
    if !nulls.is_empty() {
        for (at, row) in (start..).zip(wanted.picks.iter().flat_map(|pick| pick.rows())) {
            if nulls.get(row / 8)? >> (row % 8) & 1 == 1 {
                out.set_null(at);
            }
        }
    }
    Some(())
}

fn unpack(packed: &[u8], column: usize, wanted: &Wanted, out: &mut Vec<u64>) -> Option<()> {
    let frames_of = |span: &Span| Some(&wanted.pages[span.page()].as_ref()?.columns[column]);
    // Where the span at `passed` begins.
    let (mut passed, mut span_bit) = (0, 0);
    for pick in wanted.picks {
        for span in &wanted.spans[passed..pick.span as usize] {
            let (before, slots) = (&frames_of(span)?.bits_before, span.slots());
            span_bit += usize::from(before[slots.end] - before[slots.start]);
        }
        passed = pick.span as usize;

        let span = &wanted.spans[passed];
        let frames = frames_of(span)?;
        let bit_of = |slot: usize| {
            span_bit
                + usize::from(frames.bits_before[slot] - frames.bits_before[span.slots().start])
        };
        let mut bit = bit_of(pick.slots().start);
        (bit_of(pick.slots().end) / 8 + PADDING <= packed.len()).then_some(())?;
        out.extend(frames.frames[pick.slots()].iter().map(|frame| {
            let word = packed[bit / 8..].first_chunk().map_or(0, |word| u128::from_le_bytes(*word));
            let cell = frame.cell((word >> (bit % 8)) as u64);
            bit += usize::from(frame.width);
            cell
        }));
    }
    Some(())
}

/// Overwrites those of the picked rows that were stored whole.
fn patch(mut whole: Cursor, mut picks: &[Pick], mut out: &mut [u64]) -> Option<()> {
    let mut row = 0;
    while !whole.0.is_empty() {
        row += whole.size()?;
        let cell = u64::from_le_bytes(whole.bytes(8)?.try_into().ok()?);
        while let [pick, rest @ ..] = picks
            && pick.rows().end <= row
        {
            (picks, out) = (rest, &mut out[pick.len.into()..]);
        }
        if let Some(pick) = picks.first().filter(|pick| pick.rows().contains(&row)) {
            out[row - pick.rows().start] = cell;
        }
    }
    Some(())
}

fn decode_text(mut bytes: Cursor, wanted: &Wanted, out: &mut Cells) -> Option<()> {
    let mut starts = vec![0; wanted.rows + 1];
    for row in 0..wanted.rows {
        starts[row + 1] = starts[row] + bytes.size()?;
    }
    for row in wanted.picks.iter().flat_map(|pick| pick.rows()) {
        out.push_text(bytes.0.get(*starts.get(row)?..*starts.get(row + 1)?)?);
    }
    Some(())
}
