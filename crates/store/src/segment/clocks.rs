//! Which row of a [strip](crate::strip) each time of a [vector](super::vectors) goes in.
//!
//! If the vector keeps a [beat](super::beat), rows are ticks. Otherwise they are its positions, and line
//! up with those of other vectors only roughly.

use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;
use trefoil_kernels::lanes::{LANES, Places};
use trefoil_model::{Grid, Result, TimeRange};

use super::beat::{Beat, Jump, tick_at, times_before};
use super::keys::{Gap, Keys, Place, VectorRef};
use super::read::Source;
use super::vectors::Page;
use super::{Index, malformed};

/// A vector's first time is in one of so many rows.
const MAX_FIRST_ROW: i64 = 4096;

/// What the rows of a strip stand for. Runs can share a strip if they agree in this.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Axis {
    /// The length of a tick, or zero if rows are positions.
    pub step: i64,
    /// Where the tick of row zero begins, or the period that the positions are of.
    pub origin: i64,
}

/// One vector, as far as a range of time wants it.
#[derive(Clone, Default)]
pub struct Clock {
    pub axis: Axis,
    /// The row of its first time.
    first_row: u32,
    /// No time from this position on is wanted. It is zero if none is at all.
    pub end: u32,
    /// As a [`Beat`] has them.
    pub phases: [i64; 2],
    jumps: Range<u32>,
    /// Its page among those that are held, unless it is short or regular, and where its times begin.
    page: Option<u32>,
    start: u32,
}

/// The vectors that the runs of some strips refer to.
#[derive(Default)]
pub struct Clocks {
    pages: Vec<Arc<Page>>,
    /// The position of each, by the number of its first vector.
    positions: HashMap<u32, u32>,
    short: Vec<i64>,
    /// How many times all those have.
    pub times: usize,
}

impl Clocks {
    pub fn clear(&mut self) {
        self.pages.clear();
        self.positions.clear();
        self.short.clear();
        self.times = 0;
    }

    /// That of one of the vectors of the block at hand.
    pub fn open(
        &mut self,
        (index, source, keys): (&Index, &Source, &Keys),
        VectorRef { len, place }: VectorRef,
        time: TimeRange,
    ) -> Result<Clock> {
        let (page, start, beat) = match place {
            Place::Regular { first, step, .. } => (None, 0, Some(Beat::regular(first, step))),
            Place::Inline(start) => {
                self.short.extend_from_slice(&keys.times[start..][..len as usize]);
                self.times += len as usize;
                (None, self.short.len() - len as usize, None)
            }
            Place::Paged(number) => {
                let (page, at) = self.page_with(number, index, source)?;
                let own = &self.pages[page as usize];
                let start =
                    own.start_of(at, len as usize).ok_or_else(|| malformed(&source.path))?;
                (Some(page), start, own.beats[at].clone())
            }
        };
        let mut clock = Clock { page, start: start as u32, ..Clock::default() };
        let period = |time| Grid { width: index.grain.max(1), origin: 0 }.bucket(time).first;
        let Some(Beat { step, first_tick, phases, jumps }) = beat else {
            let times = &self.times_of(&clock)[..len as usize];
            let end = times.partition_point(|&it| it <= time.last);
            let end = if times[..end].last() >= Some(&time.first) { end as u32 } else { 0 };
            return Ok(Clock { axis: Axis { step: 0, origin: period(times[0]) }, end, ..clock });
        };

        let start = first_tick.wrapping_mul(step);
        let earliest = period(start.wrapping_add(phases[0])).max(index.time.first);
        let first_row =
            first_tick.wrapping_sub(earliest.div_euclid(step)).rem_euclid(MAX_FIRST_ROW);
        clock.axis = Axis { step, origin: start.wrapping_sub(first_row.wrapping_mul(step)) };
        (clock.first_row, clock.phases, clock.jumps) = (first_row as u32, phases, jumps);
        let jumps = self.jumps_of(&clock);
        let ticks = tick_at(jumps, len - 1) + 1;
        let wanted = rows_within(Axis { step, origin: start }, phases, time, ticks);
        if !wanted.is_empty() {
            clock.end = times_before(jumps, wanted.end);
        }
        Ok(clock)
    }

    fn page_with(&mut self, number: u32, index: &Index, source: &Source) -> Result<(u32, usize)> {
        let page = super::vectors::page_with(source.pages(), number);
        let page = page.ok_or_else(|| malformed(&source.path))?;
        let at = (number - page.first) as usize;
        if let Some(&held) = self.positions.get(&page.first) {
            return Ok((held, at));
        }
        let own = index.cached.get(&source.path, page.extent, |it| Page::decode(it, false))?;
        self.times += own.times.len();
        self.positions.insert(page.first, self.pages.len() as u32);
        self.pages.push(own);
        Ok((self.pages.len() as u32 - 1, at))
    }

    #[inline]
    fn times_of(&self, clock: &Clock) -> &[i64] {
        &clock.page.map_or(&self.short, |at| &self.pages[at as usize].times)[clock.start as usize..]
    }

    #[inline]
    fn jumps_of(&self, clock: &Clock) -> &[Jump] {
        let own = clock.jumps.start as usize..clock.jumps.end as usize;
        clock.page.filter(|_| !own.is_empty()).map_or(&[], |at| &self.pages[at as usize].jumps[own])
    }

    /// The time that a vector has in a row.
    #[inline]
    pub fn time(&self, clock: &Clock, row: u32) -> i64 {
        let Axis { step, origin } = clock.axis;
        if step > 0 && clock.phases[0] == clock.phases[1] {
            return origin
                .wrapping_add(step.wrapping_mul(row.into()))
                .wrapping_add(clock.phases[0]);
        }
        self.times_of(clock)[times_before(self.jumps_of(clock), row - clock.first_row) as usize]
    }

    /// Marks the rows of a run's readings in a lane that is blank, as far as its clock is wanted. Returns
    /// a range around them and their number, unless there is none.
    #[inline]
    pub fn place(
        &self,
        clock: &Clock,
        mut gaps: &[Gap],
        (places, lane): (&mut Vec<Places>, usize),
    ) -> Option<(Range<u32>, usize)> {
        let (jumps, end, lane) = (self.jumps_of(clock), clock.end, lane % LANES);
        let leading = gaps.first().filter(|gap| gap.kept == 0).map(|gap| gap.skipped);
        gaps = &gaps[usize::from(leading.is_some())..];
        let start = Some(leading.unwrap_or(0)).filter(|&start| start < end)?;
        let row_at = |position| clock.first_row + tick_at(jumps, position);
        let rows = row_at(start)..row_at(end - 1) + 1;
        let (first, last) = (rows.start as usize / LANES, (rows.end as usize - 1) / LANES);
        if places.len() <= last {
            places.resize(last + 1, Places::default());
        }
        places[first..=last].iter_mut().for_each(|chunk| chunk[lane] = 0xffff);
        places[first][lane] &= 0xffff << (rows.start as usize % LANES);
        places[last][lane] &= 0xffff >> (LANES - 1 - (rows.end as usize - 1) % LANES);

        let mut clear = |row: u32| places[row as usize / LANES][lane] &= !(1 << (row % 16));
        for jump in &jumps[jumps.partition_point(|it| it.position <= start)..] {
            if jump.position < end {
                (row_at(jump.position - 1) + 1..clock.first_row + jump.tick).for_each(&mut clear);
            }
        }
        let (mut at, mut count) = (start, end - start);
        for gap in gaps {
            at += gap.kept;
            if at >= end {
                break;
            }
            clear(row_at(at));
            let next = end.min(at + gap.skipped);
            (at + 1..next).for_each(|position| clear(row_at(position)));
            (at, count) = (next, count - (next - at));
        }
        Some((rows, count as usize))
    }
}

/// Those of the first `rows` of ticks that may have a time in a range, with such phases.
#[inline]
pub fn rows_within(axis: Axis, phases: [i64; 2], time: TimeRange, rows: u32) -> Range<u32> {
    // How many rows have their reading of this phase no later than a time.
    let up_to = |time: i64, phase: i64| {
        let since = time.saturating_sub(axis.origin).saturating_sub(phase);
        match since >= axis.step.saturating_mul(rows.into()) {
            true => rows,
            false if since < 0 => 0,
            false => (since / axis.step) as u32 + 1,
        }
    };
    up_to(time.first.saturating_sub(1), phases[1])..up_to(time.last, phases[0])
}
