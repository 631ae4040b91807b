//! Filling a [strip](crate::strip) from some of a roster's strips, in chunks that are all packed or all plain.

use trefoil_kernels::lanes::{Excerpt, LANES, Row, lanes_in, number};
use trefoil_kernels::prefetch::prefetch as prefetch_all;
use trefoil_model::ColumnType;

use super::{Frames, Piece, roster_of};
use crate::memtable::packed::{PARSED, copy_lanes};
use crate::memtable::{Chunk, Roster, Tick};
use crate::strip::{Numbers, Strip, Times};

/// One of a roster's strips, and the lanes that are wanted of it.
#[derive(Clone, Copy)]
pub struct Layer {
    pub strip: usize,
    pub first_slot: usize,
    pub lanes: u16,
}

/// Where the rows of a strip come from.
pub struct Stack<'a, 'b> {
    pub roster: &'a Roster,
    /// That of each piece of the frames.
    pub chunks: &'b [&'a Chunk],
    pub frames: &'b Frames,
    pub layers: &'b [Layer],
}

/// Begins to load into the processor's cache some values that chunks have in some of their roster's strips.
#[inline]
pub fn prefetch<'a>(
    chunks: impl Iterator<Item = &'a Chunk> + Clone,
    strips: &[(usize, u16)],
    values: impl Iterator<Item = usize> + Clone,
) {
    let Some(roster) = chunks.clone().next().map(roster_of) else { return };
    for near in strips.chunk_by(|a, b| a.0 + 1 == b.0) {
        let strips = near[0].0..near[0].0 + near.len();
        let slots = roster.slots_of(strips.start).start..roster.slots_of(strips.end - 1).end;
        prefetch_all(&roster.series[slots.clone()]);
        for chunk in chunks.clone() {
            chunk.frame().inspect(|frame| frame.present.prefetch(slots.start as u32));
            for value in values.clone().filter_map(|it| chunk.position_of(it)) {
                match chunk.packed() {
                    Some(packed) => packed.prefetch(value, strips.clone()),
                    None => prefetch_all(&chunk.values[value].bits[slots.clone()]),
                }
            }
        }
    }
}

/// Gives each of some rows the cells of its layer.
#[multiversion::multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn copy_layers(cells: &[u64], layers: &[Layer], rows: &mut [Row]) {
    rows.iter_mut().zip(layers).for_each(|(row, it)| copy_lanes(cells, it.first_slot, row));
}

impl<'a> Stack<'a, '_> {
    pub fn fill(&self, strip: &mut Strip, excerpts: &mut Vec<Excerpt<'a>>) {
        let (width, Layer { first_slot, lanes, .. }) = (self.layers.len(), self.layers[0]);
        strip.set_width(width);
        // Each lane that any row uses needs a series. One that the first strip does not want has that of one that it does.
        let mut slot = first_slot + lanes.trailing_zeros() as usize;
        let used = self.layers.iter().fold(0, |all, it| all | it.lanes);
        strip.series.clear();
        strip.series.extend((0..LANES - used.leading_zeros() as usize).map(|lane| {
            slot = if lanes >> lane & 1 == 1 { first_slot + lane } else { slot };
            self.roster.series[slot]
        }));

        let Strip { present, columns, .. } = strip;
        present.resize(width * self.frames.sources.len(), 0);
        columns.iter_mut().for_each(|numbers| numbers.reset(present.len()));
        match self.chunks[0].packed() {
            Some(_) => self.unpack(present, columns, excerpts),
            None => self.copy(present, columns),
        }
        self.frames.unwritten.iter().for_each(|frame| present[frame * width..][..width].fill(0));
        let hidden = &self.frames.hidden[..];
        let mut hidden = &hidden[hidden.partition_point(|it| it.0 < first_slot)..];
        for (at, layer) in self.layers.iter().enumerate() {
            hidden = &hidden[hidden.iter().take_while(|it| it.0 < layer.first_slot).count()..];
            for (slot, frame) in hidden.iter().take_while(|it| it.0 < layer.first_slot + LANES) {
                present[frame * width + at] &= !(1 << (slot - layer.first_slot));
            }
        }
    }

    fn copy(&self, present: &mut [u16], columns: &mut [Numbers]) {
        let (width, len) = (self.layers.len(), present.len());
        for (start, chunk) in (0..).step_by(width).zip(self.chunks) {
            let frame = chunk.frame().expect("all the chunks are plain");
            for (mask, layer) in present[start..].iter_mut().zip(self.layers) {
                *mask = frame.present.window(layer.first_slot as u32) as u16 & layer.lanes;
            }
            for numbers in &mut *columns {
                let Some(cells) = chunk.column(numbers.value) else {
                    (start..start + width).for_each(|row| numbers.set_nulls(row, u16::MAX, len));
                    continue;
                };
                let (ty, rows) = (numbers.ty, &mut numbers.rows[start..start + width]);
                copy_layers(&cells.bits, self.layers, rows);
                if ty == ColumnType::Float32 {
                    rows.iter_mut().for_each(|row| row.0 = row.0.map(|cell| number(ty, cell)));
                }
                for (row, layer) in (start..).zip(self.layers).take_while(|_| cells.has_nulls()) {
                    let nulls =
                        lanes_in(layer.lanes).filter(|it| cells.is_null(layer.first_slot + it));
                    nulls.for_each(|lane| numbers.set_nulls(row, 1 << lane, len));
                }
            }
        }
    }

    fn unpack(
        &self,
        present: &mut [u16],
        columns: &mut [Numbers],
        excerpts: &mut Vec<Excerpt<'a>>,
    ) {
        let (width, len) = (self.layers.len(), present.len());
        let pieces = || self.frames.pieces.iter().zip(self.chunks.iter().copied());
        let list = |(piece, chunk): (&Piece, &'a Chunk), value: usize, out: &mut Vec<_>| {
            let packed = chunk.packed().expect("all the chunks are packed");
            out.extend((piece.start * width..).zip(self.layers).map(|(at, layer)| {
                let bytes = packed.bytes_from(value, layer.strip);
                Excerpt { bytes, rows: piece.rows.clone(), lanes: layer.lanes, at }
            }));
        };
        excerpts.reserve(width * self.chunks.len());
        // All of a strip's pages in one chunk have the same masks.
        let mut has_masks = false;
        for numbers in columns {
            for own @ (Piece { rows, start, .. }, chunk) in pieces() {
                match chunk.position_of(numbers.value) {
                    Some(value) => list(own, value, excerpts),
                    None => (start * width..(start + rows.len()) * width)
                        .for_each(|row| numbers.set_nulls(row, u16::MAX, len)),
                }
            }
            numbers.unpack(excerpts, width, present).expect(PARSED);
            has_masks |= numbers.nulls.is_empty();
            excerpts.clear();
        }
        if !has_masks {
            pieces().for_each(|own| list(own, 0, excerpts));
            excerpts.drain(..).for_each(|it| _ = it.open(present, width).expect(PARSED));
        }
    }

    /// A row's frame, and its first slot.
    #[inline]
    fn source_of(&self, row: usize) -> (&Tick, u32) {
        let (row, width) = (row as u32, self.layers.len() as u32);
        let [piece, own] = self.frames.sources[(row / width) as usize].map(usize::from);
        let (_, ticks) = self.chunks[piece].ticks().expect("it was found to have frames");
        (&ticks[own], self.layers[(row % width) as usize].first_slot as u32)
    }
}

impl Times for Stack<'_, '_> {
    fn of(&self, row: usize, lane: usize) -> i64 {
        let (tick, first) = self.source_of(row);
        tick.times.of(((first + lane as u32) % self.roster.lines as u32) as usize)
    }

    fn of_row(&self, row: usize, _: u16, out: &mut Row) {
        let (tick, first) = self.source_of(row);
        tick.times.of_slots(first, self.roster.lines as u32, out);
    }
}
