//! The rows that some [lanes](super::lanes) had in a few seconds, and how they become strips again.

use std::ops::Range;

use trefoil_kernels::lanes::{Isa, LANES, Magnitudes, Narrowed, lanes_in};
use trefoil_kernels::prefetch::{load_each, prefetch};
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

/// A matrix with a row for each second, or with more where a lane has several readings in one. It never changes.
#[derive(Clone)]
pub struct Plate {
    /// When its first second begins, the rows of each second, and those of them all.
    first: i64,
    depth: usize,
    height: usize,
    /// For each block of each row: the lanes that have a reading, and those whose value is null, unless none is.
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

/// The lanes of which something is true.
#[inline]
fn mask_of<T: Copy>(row: &[T; LANES], is_set: impl Fn(T) -> bool) -> u16 {
    (0..LANES).fold(0, |mask, at| mask | u16::from(is_set(row[at])) << at)
}

/// The same for each row.
fn masks<T: Copy>(cells: &[T], is_set: impl Fn(T) -> bool) -> Box<[u16]> {
    cells.as_chunks().0.iter().map(|row| mask_of(row, &is_set)).collect()
}

impl Plate {
    /// Nothing if it would be mostly empty.
    pub fn new(draft: Draft, are_doubles: bool) -> Option<Self> {
        let Draft { first, seconds, depth, offsets, numbers, nulls } = draft;
        let (present, height) = (masks(&offsets, |it| it != ABSENT), seconds * depth);
        let readings: usize = present.iter().map(|mask| mask.count_ones() as usize).sum();
        let (offsets, mut numbers) =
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
        let by_row = |masks: &[u16]| {
            let mut all = Vec::with_capacity(masks.len());
            (0..height).for_each(|row| all.extend(masks[row..].iter().step_by(height)));
            all.into_boxed_slice()
        };
        Some(Self {
            first,
            depth,
            height: if readings == 0 { 0 } else { height },
            nulls: if nulls.contains(&true) {
                by_row(&masks(&nulls, |it| it))
            } else {
                Box::default()
            },
            values: Isa::chosen().narrow((&mut numbers, &present), height, are_doubles),
            present: by_row(&present),
            clocks: offsets.chunks(height * LANES).map(clock).collect(),
            milliseconds: milliseconds[..].into(),
            microseconds: microseconds.into(),
        })
    }

    /// The same, with another number for the reading that a lane has at a time, if it has one and that fits.
    pub fn amended(&self, lane: usize, time: i64, number: u64) -> Option<Self> {
        let (block, lane) = (lane / LANES, lane % LANES);
        let has_it = |&row: &usize| {
            self.present[row * self.clocks.len() + block] >> lane & 1 == 1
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

    /// Loads some rows of some blocks into the processor's cache.
    pub fn warm(&self, blocks: Range<usize>, rows: Range<usize>) {
        prefetch(&self.clocks[blocks.clone()]);
        load_each(&self.present, self.clocks.len(), rows.clone(), blocks.clone());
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

    /// Leaves in the masks that some blocks, from the `first` on, have in a row only the readings of some time.
    fn keep_within(&self, time: TimeRange, row: usize, first: usize, masks: &mut [u16]) {
        let second = self.second_of(row);
        let [from, to] =
            [time.first, time.last].map(|end| (end - second).clamp(0, SECOND - 1) as u32);
        let whole = from.div_ceil(MILLISECOND) as u16..=(to / MILLISECOND) as u16;
        for (block, mask) in (first..).zip(masks) {
            let Clock { ends: [least, most], start } = self.clocks[block];
            if most < from || to < least {
                *mask = 0;
            } else if from <= least && most <= to {
            } else if self.microseconds.is_empty() {
                let own = self.milliseconds[start as usize + row * LANES..].first_chunk();
                *mask &= mask_of(own.expect("it has the row"), |it| {
                    (*whole.start() <= it) & (it <= *whole.end())
                });
            } else {
                let others =
                    lanes_in(*mask).filter(|&it| !time.contains(self.time_of(block, row, it)));
                others.for_each(|lane| *mask &= !(1 << lane));
            }
        }
    }
}

/// One row of a plate.
pub type Line<'a> = (&'a Plate, usize);

/// What a question wants of some lines.
#[derive(Clone, Copy)]
pub struct Reading<'a> {
    /// Each line's second has some of this.
    pub time: TimeRange,
    pub lanes: &'a Lanes,
    /// The lanes that it wants of each block.
    pub wanted: &'a [u16],
    /// Neighbouring blocks that agree in these tags make one [stack](crate::strip).
    pub telling: Tags,
    /// Whether it gains by spans that are shorter than a second.
    pub looks_into_seconds: bool,
}

/// Makes strips of plates, one after another, in the same memory.
#[derive(Default)]
pub struct PlateReader {
    pub(super) strip: Strip,
}

impl PlateReader {
    /// Gives `visit` what is wanted of some lines, which are in order of time.
    pub(super) fn read(&mut self, lines: &[Line], reading: Reading, visit: Visit) -> Result<()> {
        let Reading { lanes, wanted, telling, .. } = reading;
        let is_alike = |tags: Tags| tags & telling == 0;
        for lines in lines.chunks(STACK_ROWS) {
            let (mut end, mut width_before) = (0, 0);
            while let Some(first) = (end..wanted.len()).find(|&block| wanted[block] != 0) {
                let joins = |&block: &usize| {
                    let (own, first) = (lanes.blocks[block], lanes.blocks[first]);
                    wanted[block] != 0 && is_alike(first.within | own.before | own.within)
                };
                let others = (first + 1..wanted.len()).take(STACK_ROWS / lines.len() - 1);
                end = first + 1 + others.take_while(joins).count();
                let width = (end - first) as u32;
                self.strip.is_stack = is_alike(lanes.blocks[first].within);
                self.strip.repeats_spans = std::mem::replace(&mut width_before, width) == width
                    && !reading.looks_into_seconds;
                self.name_lanes(&lanes.series[first * LANES..], wanted[first]);
                if !self.strip.repeats_spans {
                    self.set_spans(lines, first..end, reading);
                }
                self.fill(lines, first..end, reading);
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
        self.strip.series.clear();
        if wanted == u16::MAX {
            return self.strip.series.extend_from_slice(&series[..LANES]);
        }
        let mut last = series[wanted.trailing_zeros() as usize];
        self.strip.series.extend((0..LANES).map(|lane| {
            if wanted >> lane & 1 == 1 {
                last = series[lane];
            }
            last
        }));
    }

    fn set_spans(&mut self, lines: &[Line], blocks: Range<usize>, reading: Reading) {
        let spans = &mut self.strip.spans;
        spans.clear();
        for &(plate, row) in lines {
            let span = |[least, most]: [u32; 2]| {
                let second = plate.second_of(row);
                let (first, last) = (second + i64::from(least), second + i64::from(most));
                TimeRange { first, last }.intersect(reading.time)
            };
            match reading.looks_into_seconds {
                true => spans.extend(plate.clocks[blocks.clone()].iter().map(|it| span(it.ends))),
                false => spans.resize(spans.len() + blocks.len(), span([0, SECOND as u32 - 1])),
            }
        }
    }

    /// Gives its strip the readings that some lines have in some blocks.
    fn fill(
        &mut self,
        lines: &[Line],
        blocks: Range<usize>,
        Reading { time, wanted, .. }: Reading,
    ) {
        let (strip, wanted, width) = (&mut self.strip, &wanted[blocks.clone()], blocks.len());
        let (len, mut start, mut magnitudes) = (lines.len() * width, 0, Some(Magnitudes::NONE));
        strip.present.resize(len, 0);
        strip.columns.iter_mut().for_each(|numbers| numbers.reset(len));
        for lines in lines.chunk_by(|a, b| std::ptr::eq(a.0, b.0) && a.1 + 1 == b.1) {
            let (plate, rows) = (lines[0].0, lines[0].1..lines[0].1 + lines.len());
            let (stride, present) =
                (plate.clocks.len(), &mut strip.present[start..][..rows.len() * width]);
            for (at, wanted) in wanted.iter().enumerate() {
                let own = &plate.present[rows.start * stride + blocks.start + at..];
                (0..rows.len())
                    .for_each(|row| present[row * width + at] = own[row * stride] & wanted);
            }
            let early = rows.clone().take_while(|&row| plate.second_of(row) < time.first);
            let late =
                rows.clone().rev().take_while(|&row| plate.second_of(row) + SECOND - 1 > time.last);
            for row in early.chain(late) {
                plate.keep_within(
                    time,
                    row,
                    blocks.start,
                    &mut present[(row - rows.start) * width..][..width],
                );
            }
            if let Some(numbers) = strip.columns.first_mut() {
                let out = &mut numbers.rows[start..];
                let own = Isa::chosen().widen(&plate.values, blocks.clone(), rows.clone(), out);
                magnitudes = magnitudes.zip(own).map(|(all, own)| all.with(own));
                (numbers.magnitudes, numbers.are_decimals) = (magnitudes, magnitudes.is_some());
                if !plate.nulls.is_empty() {
                    let own = rows.flat_map(|row| &plate.nulls[row * stride..][blocks.clone()]);
                    (start..).zip(own).for_each(|(row, &own)| numbers.set_nulls(row, own, len));
                }
            }
            start += lines.len() * width;
        }
    }
}
