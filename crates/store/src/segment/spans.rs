//! The keys and lives of a block's rows.
//!
//! Series that report together lie together, so sorted rows fall into *spans*: one time, one life,
//! and consecutive ranks. A block stores spans, not rows, and a scan accepts or rejects most spans
//! whole. The step from one span to the next (so much later, so many ranks on) takes few distinct
//! values, so each is written out once and is a byte after that.

use foldhash::HashMap;
use trefoil_model::Stamp;

use super::page::PAGE_RANKS;
use crate::rowset::Life;
use crate::wire::{Compressed, put_compressed, put_compressed_to_save, put_signed, put_unsigned};

/// The symbol for a step that is written out. The first so many of those get symbols of their own.
const NEW_STEP: u8 = u8::MAX;
/// Every scan of a block expands its keys, so compressing them must save half a bit a row.
const ROWS_PER_BYTE_SAVED: usize = 16;

/// Rows of one time and life, and of consecutive ranks within one roster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Span {
    pub time: i64,
    pub until: Stamp,
    pub rank: u32,
    pub len: u32,
    /// The position of the rows' stamp among the segment's stamps.
    pub stamp: u32,
    /// For a reader: the first row's position in the block, and its rank's slot.
    pub row: u32,
    pub slot: u32,
}

impl Span {
    #[inline]
    pub fn roster(&self) -> usize {
        self.rank as usize / PAGE_RANKS
    }

    /// Takes in `next`, if it continues the span.
    #[inline]
    pub fn try_extend(&mut self, next: &Self) -> bool {
        let continues = next.rank == self.rank + self.len
            && (next.time, next.stamp, next.until) == (self.time, self.stamp, self.until)
            && next.roster() == self.roster();
        self.len += next.len * u32::from(continues);
        continues
    }
}

/// Appends two sections: the keys, and the stamps, which few scans need.
pub fn encode(spans: &[Span], out: &mut Vec<u8>) {
    let mut keys = Vec::with_capacity(3 * spans.len());
    put_unsigned(&mut keys, spans.len() as u64);
    keys.extend(spans.iter().map(|span| (span.len - 1) as u8));

    let mut symbols: HashMap<(i64, i64), u8> = HashMap::default();
    let mut written_out = Vec::new();
    let (mut time, mut rank) = (0, 0);
    for span in spans {
        let step = (span.time.wrapping_sub(time), i64::from(span.rank) - i64::from(rank));
        (time, rank) = (span.time, span.rank + span.len);
        let symbol = symbols.get(&step).copied().unwrap_or(NEW_STEP);
        keys.push(symbol);
        if symbol == NEW_STEP {
            put_signed(&mut written_out, step.0);
            put_signed(&mut written_out, step.1);
            if symbols.len() < NEW_STEP.into() {
                symbols.insert(step, symbols.len() as u8);
            }
        }
    }
    keys.extend(written_out);
    for (at, span) in spans.iter().enumerate().filter(|(_, span)| span.until != Life::NEVER) {
        put_unsigned(&mut keys, at as u64);
        put_signed(&mut keys, span.until.0);
    }
    let rows: usize = spans.iter().map(|span| span.len as usize).sum();
    put_compressed_to_save(out, &keys, rows / ROWS_PER_BYTE_SAVED);

    let (mut stamps, mut previous) = (Vec::with_capacity(spans.len()), 0);
    for span in spans {
        put_signed(&mut stamps, i64::from(span.stamp) - previous);
        previous = span.stamp.into();
    }
    put_compressed(out, &stamps);
}

/// Replaces `spans` by those of a block in a segment of `ranks` series, without their stamps.
pub fn decode_keys(
    section: Compressed,
    ranks: u32,
    scratch: &mut Vec<u8>,
    spans: &mut Vec<Span>,
) -> Option<()> {
    let mut bytes = section.expand(scratch)?;
    let count = bytes.size()?;
    let (lens, symbols) = (bytes.bytes(count)?, bytes.bytes(count)?);

    let (mut steps, mut known) = ([(0i64, 0u32); 256], 0);
    let (mut time, mut rank, mut row) = (0i64, 0u32, 0u32);
    spans.resize(count, Span::default());
    for (span, (&len, &symbol)) in spans.iter_mut().zip(lens.iter().zip(symbols)) {
        let mut step = steps[usize::from(symbol)];
        if symbol == NEW_STEP {
            step = (bytes.signed()?, bytes.signed()? as u32);
            steps[known] = step;
            known = (known + 1).min(NEW_STEP.into());
        }
        let len = u32::from(len) + 1;
        (time, rank) = (time.wrapping_add(step.0), rank.wrapping_add(step.1));
        *span = Span { time, until: Life::NEVER, rank, len, stamp: 0, row, slot: 0 };
        (rank % PAGE_RANKS as u32 + len <= PAGE_RANKS as u32).then_some(())?;
        rank = rank.checked_add(len).filter(|&end| end <= ranks)?;
        row += len;
    }
    while !bytes.0.is_empty() {
        let span = spans.get_mut(bytes.size()?)?;
        span.until = Stamp(bytes.signed()?);
    }
    Some(())
}

/// Fills in the stamps of `spans`, in a segment that has `stamps` of them.
pub fn decode_stamps(
    section: Compressed,
    stamps: usize,
    scratch: &mut Vec<u8>,
    spans: &mut [Span],
) -> Option<()> {
    let (mut bytes, mut stamp) = (section.expand(scratch)?, 0u32);
    for span in spans {
        stamp = stamp.wrapping_add(bytes.signed()? as u32);
        span.stamp = ((stamp as usize) < stamps).then_some(stamp)?;
    }
    Some(())
}
