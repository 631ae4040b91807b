//! The rows that some [lanes](super::lanes) had in a few seconds, and how they become strips again.

use std::ops::Range;

use trefoil_kernels::lanes::LANES;
use trefoil_kernels::prefetch::{prefetch, prefetch_each};
use trefoil_kernels::scale::Narrowed;
use trefoil_model::{Result, TimeRange};

use super::draft::{ABSENT, Draft};
use super::lanes::Lanes;
use crate::aggregate::tiles::SECOND;
use crate::rowset::range_of;
use crate::series::Tags;
use crate::strip::{STACK_ROWS, Strip, Visit};

/// A plate has at most so many cells for each reading, and so many more.
const SPARSENESS: usize = 4;
const SPARE_CELLS: usize = 16 << 10;
const MILLISECOND: u32 = 1_000;

/// A matrix with a row for each second, or with more where a lane has several readings in one. It is kept
/// block by block, and never changes.
#[derive(Clone)]
pub struct Plate {
    /// When its first second begins, the rows of each second, and those of them all.
    first: i64,
    depth: usize,
    height: usize,
    /// For each row of each block: the lanes that have a reading, and those whose value is null, unless none is.
    present: Box<[u16]>,
    nulls: Box<[u16]>,
    values: Narrowed,
    clocks: Box<[Clock]>,
    /// For the blocks in which that differs, how far into its second each reading is. The second may be empty.
    milliseconds: Box<[u16]>,
    microseconds: Box<[u16]>,
}

/// The times of one block's readings.
#[derive(Clone, Copy)]
struct Clock {
    /// The least and the most microseconds that any is into its second.
    ends: [u32; 2],
    /// Where its milliseconds begin, if those two differ.
    start: u32,
}

/// For each row, the lanes of which something is true.
fn masks<T: Copy>(cells: &[T], is_set: impl Fn(T) -> bool) -> Box<[u16]> {
    let mask =
        |row: &[T; LANES]| (0..LANES).fold(0, |mask, at| mask | u16::from(is_set(row[at])) << at);
    cells.as_chunks().0.iter().map(mask).collect()
}

impl Plate {
    /// Nothing if it would be mostly empty.
    pub fn new(draft: Draft, are_doubles: bool) -> Option<Self> {
        let Draft { first, seconds, depth, offsets, numbers, nulls } = draft;
        let (present, height) = (masks(&offsets, |it| it != ABSENT), seconds * depth);
        let readings: usize = present.iter().map(|mask| mask.count_ones() as usize).sum();
        let (offsets, numbers) =
            if readings == 0 { Default::default() } else { (offsets, numbers) };
        (offsets.len() <= SPARSENESS * readings + SPARE_CELLS).then_some(())?;

        let (mut milliseconds, mut microseconds) = (Vec::with_capacity(offsets.len()), Vec::new());
        let clock = |own: &[u32]| {
            let (most, start) =
                (own.iter().fold(0, |most, &it| most.max(it as i32)) as u32, milliseconds.len());
            let least = own.iter().copied().fold(most, u32::min);
            let own = own[..if least < most { own.len() } else { 0 }]
                .iter()
                .map(|&it| (it as i32).max(0) as u32);
            milliseconds.extend(own.clone().map(|it| (it / MILLISECOND) as u16));
            let rest = own
                .zip(&milliseconds[start..])
                .map(|(it, &whole)| (it - u32::from(whole) * MILLISECOND) as u16);
            if rest.clone().fold(0, |any, it| any | it) != 0 {
                microseconds.resize(start, 0);
                microseconds.extend(rest);
            }
            Clock { ends: [least, most], start: start as u32 }
        };
        Some(Self {
            first,
            depth,
            height: if readings == 0 { 0 } else { height },
            nulls: if nulls.contains(&true) { masks(&nulls, |it| it) } else { Box::default() },
            values: Narrowed::of((&numbers, &present), height, are_doubles),
            present,
            clocks: offsets.chunks(height * LANES).map(clock).collect(),
            milliseconds: milliseconds[..].into(),
            microseconds: microseconds.into(),
        })
    }

    /// The same, with another number for the reading that a lane has at a time, if it has one and that fits.
    pub fn amended(&self, lane: usize, time: i64, number: u64) -> Option<Self> {
        let (block, lane) = (lane / LANES, lane % LANES);
        let has_it = |&row: &usize| {
            self.present[block * self.height + row] >> lane & 1 == 1
                && self.time_of(block, row, lane) == time
        };
        let row = self.rows_in(range_of([time])).find(has_it).filter(|_| self.nulls.is_empty())?;
        let mut plate = self.clone();
        plate.values.set([block, row, lane], number).then_some(plate)
    }

    pub fn bytes(&self) -> usize {
        let all = [&self.present, &self.nulls, &self.milliseconds, &self.microseconds];
        let own = size_of::<Self>() + size_of_val(&*self.clocks) + self.values.bytes();
        own + all.into_iter().map(|it| size_of_val(&**it)).sum::<usize>()
    }

    /// Its rows that may have readings in some of its time.
    pub fn rows_in(&self, time: TimeRange) -> Range<usize> {
        let rows_before =
            |time: i64| (((time - self.first) / SECOND) as usize * self.depth).min(self.height);
        if time.is_empty() {
            0..0
        } else {
            rows_before(time.first)..rows_before(time.last + SECOND)
        }
    }

    /// Begins to load some rows of some blocks into the processor's cache.
    pub fn warm(&self, blocks: Range<usize>, rows: Range<usize>) {
        prefetch(&self.clocks[blocks.clone()]);
        prefetch_each(&self.present, self.height, blocks.clone(), rows.clone());
        self.values.warm(blocks, rows);
    }

    #[inline]
    fn second_of(&self, row: usize) -> i64 {
        self.first + (row >> self.depth.trailing_zeros()) as i64 * SECOND
    }

    #[inline]
    fn time_of(&self, block: usize, row: usize, lane: usize) -> i64 {
        let Clock { ends: [mut offset, most], start } = self.clocks[block];
        if offset < most {
            let at = start as usize + row * LANES + lane;
            let rest = self.microseconds.get(at).copied().unwrap_or(0);
            offset = u32::from(self.milliseconds[at]) * MILLISECOND + u32::from(rest);
        }
        self.second_of(row) + i64::from(offset)
    }
}

/// One row of a plate.
pub type Line<'a> = (&'a Plate, usize);

/// Makes strips of plates, one after another, in the same memory.
#[derive(Default)]
pub struct PlateReader {
    pub(super) strip: Strip,
}

impl PlateReader {
    /// Gives `visit` some lines, which are in order of time, in the lanes that are `wanted` of each block.
    ///
    /// Neighbouring blocks that agree in the `telling` tags make one [stack](crate::strip).
    pub(super) fn read(
        &mut self,
        lines: &[Line],
        (lanes, wanted): (&Lanes, &[u16]),
        telling: Tags,
        visit: Visit,
    ) -> Result<()> {
        let is_alike = |tags: Tags| tags & telling == 0;
        for lines in lines.chunks(STACK_ROWS) {
            let mut end = 0;
            while let Some(first) = (end..wanted.len()).find(|&block| wanted[block] != 0) {
                let joins = |&block: &usize| {
                    let (own, first) = (lanes.blocks[block], lanes.blocks[first]);
                    wanted[block] != 0 && is_alike(first.within | own.before | own.within)
                };
                let others = (first + 1..wanted.len()).take(STACK_ROWS / lines.len() - 1);
                end = first + 1 + others.take_while(joins).count();
                self.name_lanes(&lanes.series[first * LANES..], wanted[first]);
                self.fill(lines, first, &wanted[first..end]);
                let width = (end - first) as u32;
                visit(&mut self.strip, &|row, lane| {
                    let (plate, own) = lines[(row as u32 / width) as usize];
                    plate.time_of(first + (row as u32 % width) as usize, own, lane)
                })?;
            }
        }
        Ok(())
    }

    /// A lane that is not wanted gets the series of a neighbour that is.
    fn name_lanes(&mut self, series: &[u32], wanted: u16) {
        let mut last = series[wanted.trailing_zeros() as usize];
        self.strip.series.clear();
        self.strip.series.extend((0..LANES).map(|lane| {
            if wanted >> lane & 1 == 1 {
                last = series[lane];
            }
            last
        }));
    }

    /// Gives its strip the rows that some lines have in the blocks from the `first` on.
    fn fill(&mut self, lines: &[Line], first: usize, wanted: &[u16]) {
        let (strip, blocks, len) =
            (&mut self.strip, first..first + wanted.len(), lines.len() * wanted.len());
        strip.is_stack = wanted.len() > 1;
        strip.present.resize(len, 0);
        strip.spans.resize(len, TimeRange::default());
        strip.columns.iter_mut().for_each(|numbers| numbers.reset(len));
        let all = strip
            .present
            .chunks_exact_mut(wanted.len())
            .zip(strip.spans.chunks_exact_mut(wanted.len()));
        for (&(plate, row), (present, spans)) in lines.iter().zip(all) {
            let second = plate.second_of(row);
            for (((block, wanted), present), span) in
                blocks.clone().zip(wanted).zip(present).zip(spans)
            {
                let [least, most] = plate.clocks[block].ends;
                *present = plate.present[block * plate.height + row] & wanted;
                *span =
                    TimeRange { first: second + i64::from(least), last: second + i64::from(most) };
            }
        }
        let (Some(numbers), mut start) = (strip.columns.first_mut(), 0) else { return };
        numbers.are_decimals = lines.iter().all(|(plate, _)| plate.values.are_decimals());
        for lines in lines.chunk_by(|a, b| std::ptr::eq(a.0, b.0) && a.1 + 1 == b.1) {
            let (plate, rows) = (lines[0].0, lines[0].1..lines[0].1 + lines.len());
            plate.values.widen(blocks.clone(), rows.clone(), &mut numbers.rows[start..]);
            if !plate.nulls.is_empty() {
                let own = rows
                    .flat_map(|row| blocks.clone().map(move |block| block * plate.height + row));
                (start..)
                    .zip(own)
                    .for_each(|(row, own)| numbers.set_nulls(row, plate.nulls[own], len));
            }
            start += lines.len() * wanted.len();
        }
    }
}
