//! Reading [packed](super::Packed) chunks of one roster as [strips](crate::strip). The pages that they have for one
//! of the roster's strips are read end to end, with the lanes that are not wanted left out of their masks.

use std::ops::Range;

use trefoil_kernels::lanes::{Excerpt, LANES, Row};
use trefoil_model::Result;

use super::{PARSED, Packed, ticks_in};
use crate::memtable::strips::{Memtable, READINGS};
use crate::memtable::{Chunk, MADE_FROM_ITS_ROWS, Roster, Tick};
use crate::predicate::Predicate;
use crate::series::Tags;
use crate::strip::{STACK_ROWS, Strip, Times, Visit};

/// About so many pages are on their way into the processor's cache while one is unpacked.
const PAGES_AHEAD: usize = 8;

/// Reads one list of packed chunks after another, in the same memory.
#[derive(Default)]
pub struct PageReader {
    pieces: Vec<Piece>,
    /// For each frame that is read, its piece and its position in that one's chunk.
    frames: Vec<[u8; 2]>,
    /// Those of the frames that the predicate's stamp does not have.
    unwritten: Vec<usize>,
    /// The roster's strips with the lanes that are still to be read, and how many have none left.
    strips: Vec<(usize, u16)>,
    done: usize,
    /// The slot and the frame of each reading that has been replaced or deleted, in order.
    hidden: Vec<(usize, usize)>,
    stack: Vec<Layer>,
}

/// The frames that are read of one chunk.
struct Piece {
    /// Its position in the memtable.
    chunk: usize,
    rows: Range<usize>,
    /// How many frames are read before them.
    start: usize,
}

/// One of the roster's strips, in the stack at hand.
#[derive(Clone, Copy)]
struct Layer {
    strip: usize,
    first_slot: usize,
    lanes: u16,
    /// The strip that comes some way after it, if any does.
    coming: Option<usize>,
}

type Held<'a> = (&'a Piece, &'a Chunk, &'a Packed);

fn packed_at(all: &Memtable, at: usize) -> &Packed {
    all[at].data.packed().expect("it was found to be packed")
}

impl PageReader {
    /// Begins with the chunks at some positions, and gives the strip their spans.
    pub fn open(
        &mut self,
        (all, chunks): (&Memtable, &[usize]),
        wanted: &Predicate,
        strip: &mut Strip,
    ) {
        self.pieces.clear();
        self.frames.clear();
        self.unwritten.clear();
        self.hidden.clear();
        let mut latest = i64::MIN;
        for &chunk in chunks {
            let (packed, start, time) = (packed_at(all, chunk), self.frames.len(), all[chunk].time);
            let rows = match time.intersect(wanted.time) == time {
                true => 0..packed.ticks.len(),
                false => ticks_in(&packed.ticks, wanted.time),
            };
            if rows.is_empty() {
                continue;
            }
            let frame_of = |row: usize| start + row - rows.start;
            if packed.last_stamp > wanted.stamp {
                let is_later = |&row: &usize| packed.ticks[row].stamp > wanted.stamp;
                self.unwritten.extend(rows.clone().filter(is_later).map(frame_of));
            }
            let ended = packed.ended(&all[chunk].replacements, wanted).expect(MADE_FROM_ITS_ROWS);
            self.hidden
                .extend(ended.iter().map(|it| (it.slot as usize, frame_of(it.row as usize))));
            // A late frame is packed with those that came after it.
            strip.breaks.extend((start > 0 && time.first <= latest).then_some(start));
            latest = latest.max(time.last);
            strip.spans.extend_from_slice(&packed.spans[rows.clone()]);
            self.frames.extend(rows.clone().map(|row| [self.pieces.len() as u8, row as u8]));
            self.pieces.push(Piece { chunk, rows, start });
        }
        self.hidden.sort_unstable();
        self.strips.clear();
        self.done = 0;
        if self.unwritten.len() < self.frames.len() {
            packed_at(all, chunks[0]).roster.list_strips(wanted.series.as_ref(), &mut self.strips);
        }
        for piece in &self.pieces {
            let (chunk, first) = (&all[piece.chunk].data, self.strips.iter().take(self.ahead()));
            for &(own, _) in first {
                let values = strip.columns.iter().filter_map(|it| chunk.position_of(it.value));
                values.for_each(|value| packed_at(all, piece.chunk).prefetch(value, own));
            }
        }
    }

    /// By so many strips the asking for pages is ahead of their unpacking.
    fn ahead(&self) -> usize {
        PAGES_AHEAD.div_ceil(self.pieces.len())
    }

    /// Gives `visit` some more strips, and says whether any are left after those. Series that agree in the `telling`
    /// tags may be stacked.
    pub fn read(
        &mut self,
        all: &Memtable,
        (strip, telling): (&mut Strip, Tags),
        visit: Visit,
    ) -> Result<bool> {
        let pieces = std::mem::take(&mut self.pieces);
        let held = |it| -> Held { (it, &all[it.chunk].data, packed_at(all, it.chunk)) };
        let held = Vec::from_iter(pieces.iter().map(held));
        let end = self.strips.len().min(self.done + READINGS / LANES / self.frames.len().max(1));
        let mut excerpts = Vec::with_capacity(2 * LANES);
        while self.done < end {
            let roster = &*held[0].2.roster;
            let are_alike = self.take_stack((roster, telling), PAGES_AHEAD.div_ceil(held.len()));
            strip.shared_tags = if are_alike { telling } else { 0 };
            self.fill(strip, &held, &mut excerpts);
            visit(strip, &Stack { reader: self, held: &held })?;
        }
        drop(excerpts);
        self.pieces = pieces;
        Ok(self.done < self.strips.len())
    }

    /// Takes the next strip, or as much of the next few as has only series that are like its first. Says whether
    /// all that it has taken are.
    fn take_stack(&mut self, (roster, telling): (&Roster, Tags), ahead: usize) -> bool {
        let (strip, lanes) = self.strips[self.done];
        let (slots, most) = (roster.slots_of(strip), (STACK_ROWS / self.frames.len()).max(1));
        let first = slots.start + lanes.trailing_zeros() as usize;
        let alike = first + roster.alike_from(first as u32, telling, most * LANES);
        let end = slots.end.max(alike);
        self.stack.clear();
        while self.stack.len() < most
            && let Some(&(strip, lanes)) = self.strips.get(self.done)
            && let first_slot = roster.slots_of(strip).start
            && let own @ 1.. =
                lanes & ((1u32 << end.saturating_sub(first_slot).min(LANES)) - 1) as u16
        {
            let coming = self.strips.get(self.done + ahead).map(|it| it.0);
            self.stack.push(Layer { strip, first_slot, lanes: own, coming });
            if own != lanes {
                self.strips[self.done].1 &= !own;
                break;
            }
            self.done += 1;
        }
        alike >= slots.start + LANES - lanes.leading_zeros() as usize
    }

    fn fill<'a>(&self, strip: &mut Strip, held: &[Held<'a>], excerpts: &mut Vec<Excerpt<'a>>) {
        let (width, roster) = (self.stack.len(), &*held[0].2.roster);
        let (len, Layer { first_slot, lanes, .. }) = (width * self.frames.len(), self.stack[0]);
        strip.set_width(width);
        // Each lane that any row uses needs a series. One that the first strip does not want has that of one that it does.
        let mut slot = first_slot + lanes.trailing_zeros() as usize;
        let used = self.stack.iter().fold(0, |all, it| all | it.lanes);
        strip.series.clear();
        strip.series.extend((0..LANES - used.leading_zeros() as usize).map(|lane| {
            slot = if lanes >> lane & 1 == 1 { first_slot + lane } else { slot };
            roster.series[slot]
        }));

        let Strip { present, columns, .. } = strip;
        present.resize(len, 0);
        let list = |piece: &Piece, (packed, value): (&'a Packed, usize), out: &mut Vec<_>| {
            for (at, layer) in (piece.start * width..).zip(&self.stack) {
                layer.coming.inspect(|&coming| packed.prefetch(value, coming));
                let bytes = packed.bytes_from(value, layer.strip);
                out.push(Excerpt { bytes, rows: piece.rows.clone(), lanes: layer.lanes, at });
            }
        };
        // All of a strip's pages in one chunk have the same masks.
        let mut has_masks = false;
        for numbers in columns {
            numbers.reset(len);
            excerpts.clear();
            for &(piece @ Piece { rows, start, .. }, chunk, packed) in held {
                match chunk.position_of(numbers.value) {
                    Some(value) => list(piece, (packed, value), excerpts),
                    None => (start * width..(start + rows.len()) * width)
                        .for_each(|row| numbers.set_nulls(row, u16::MAX, len)),
                }
            }
            numbers.unpack(excerpts, width, present).expect(PARSED);
            has_masks |= numbers.nulls.is_empty();
        }
        if !has_masks {
            excerpts.clear();
            held.iter().for_each(|&(piece, _, packed)| list(piece, (packed, 0), excerpts));
            excerpts.iter().for_each(|it| _ = it.open(present, width).expect(PARSED));
        }
        self.unwritten.iter().for_each(|frame| present[frame * width..][..width].fill(0));
        let mut hidden = &self.hidden[self.hidden.partition_point(|it| it.0 < first_slot)..];
        for (at, layer) in self.stack.iter().enumerate().take_while(|_| !self.hidden.is_empty()) {
            hidden = &hidden[hidden.iter().take_while(|it| it.0 < layer.first_slot).count()..];
            for (slot, frame) in hidden.iter().take_while(|it| it.0 < layer.first_slot + LANES) {
                present[frame * width + at] &= !(1 << (slot - layer.first_slot));
            }
        }
    }
}

/// Where the rows of the strip at hand are from.
struct Stack<'a> {
    reader: &'a PageReader,
    held: &'a [Held<'a>],
}

impl Stack<'_> {
    /// A row's frame, its first slot, and the roster's lines.
    #[inline]
    fn source_of(&self, row: usize) -> (&Tick, u32, u32) {
        let PageReader { frames, stack, .. } = self.reader;
        let (row, width) = (row as u32, stack.len() as u32);
        let [piece, own] = frames[(row / width) as usize].map(usize::from);
        let Packed { ticks, roster, .. } = self.held[piece].2;
        (&ticks[own], stack[(row % width) as usize].first_slot as u32, roster.lines as u32)
    }
}

impl Times for Stack<'_> {
    fn of(&self, row: usize, lane: usize) -> i64 {
        let (tick, first, lines) = self.source_of(row);
        tick.times.of(((first + lane as u32) % lines) as usize)
    }

    fn of_row(&self, row: usize, _: u16, out: &mut Row) {
        let (tick, first, lines) = self.source_of(row);
        tick.times.of_slots(first, lines, out);
    }
}
