//! Which row of a [strip](crate::strip) each time of a [vector](super::vectors) goes in.
//!
//! If the vector keeps a [beat](super::beat), rows are ticks. Otherwise they are its positions, and line
//! up with those of other vectors only roughly.

use std::collections::hash_map::Entry;
use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;
use trefoil_kernels::lanes::{LANES, Places};
use trefoil_model::{Grid, Result, TimeRange};

use super::beat::{Beat, Jump, tick_at, times_before};
use super::keys::{Keys, Place, VectorRef};
use super::read::Source;
use super::vectors::Page;
use super::{Index, malformed};

/// A vector's first time is in one of so many rows.
const MAX_FIRST_ROW: i64 = 4096;

/// What each of a run's gaps keeps, and one less than it skips.
type Gaps<'a> = [&'a [i32]; 2];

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
    /// The position of its last jump, from which on a row is so far `ahead` of its position.
    steady_from: u32,
    ahead: u32,
    /// Its page among those that are held, unless it is short or regular, and where its times begin.
    page: Option<u32>,
    start: u32,
}

/// The vectors that the runs of some strips refer to.
#[derive(Default)]
pub struct Clocks {
    pub all: Vec<Clock>,
    pages: Vec<Arc<Page>>,
    /// The position of each, by the number of its first vector.
    positions: HashMap<u32, u32>,
    short: Vec<i64>,
    /// The memory that all those take, in times.
    pub times: usize,
    /// What was worked out for the last vector, which mostly holds for the next.
    last_page: (Range<u32>, u32),
    last_beat: Option<(Beat, u32)>,
    period: Period,
    window: Window,
}

/// A period of the segment's grain, and the first tick of some length that the segment has in it.
#[derive(Default)]
struct Period {
    time: Range<i64>,
    step: i64,
    first_tick: i64,
}

/// The tick and the phase of each end of the wanted time, for ticks of some length.
#[derive(Default)]
struct Window {
    step: i64,
    ends: [(i64, i64); 2],
}

impl Clocks {
    pub fn clear(&mut self) {
        self.all.clear();
        self.pages.clear();
        self.positions.clear();
        self.short.clear();
        (self.times, self.last_page, self.last_beat, self.period, self.window) = Default::default();
    }

    /// Adds that of one of the vectors of the block at hand, and gives its position. The segment and the time stay
    /// the same until it is cleared.
    pub fn open(
        &mut self,
        block: (&Index, &Source, &Keys),
        vector: VectorRef,
        time: TimeRange,
    ) -> Result<u32> {
        let clock = self.clock_of(block, vector, time)?;
        self.all.push(clock);
        self.times += size_of::<Clock>() / size_of::<i64>();
        Ok(self.all.len() as u32 - 1)
    }

    #[inline(always)]
    fn clock_of(
        &mut self,
        (index, source, keys): (&Index, &Source, &Keys),
        VectorRef { len, place }: VectorRef,
        time: TimeRange,
    ) -> Result<Clock> {
        let last = self.last_beat.take();
        let (page, start, beat) = match place {
            Place::Regular { first, step, .. } => (None, 0, Some(Beat::regular(first, step))),
            Place::Inline(start) => {
                self.short.extend_from_slice(&keys.times[start..][..len as usize]);
                self.times += len as usize;
                (None, self.short.len() - len as usize, None)
            }
            Place::Paged(number) => {
                if !self.last_page.0.contains(&number) {
                    self.turn_to(number, index, source)?;
                }
                let (page, at) = (self.last_page.1, (number - self.last_page.0.start) as usize);
                let own = &self.pages[page as usize];
                let start =
                    own.start_of(at, len as usize).ok_or_else(|| malformed(&source.path))?;
                (Some(page), start, own.beats[at].clone())
            }
        };
        // Jumps are named by their places in a page, so those of two pages cannot be compared.
        self.last_beat = beat.clone().filter(|it| it.jumps.is_empty()).map(|beat| (beat, len));
        if let Some(like) = self.all.last().filter(|_| last.is_some() && last == self.last_beat) {
            return Ok(Clock { page, start: start as u32, ..like.clone() });
        }
        let mut clock = Clock { page, start: start as u32, ..Clock::default() };
        let Some(Beat { step, first_tick, phases, jumps }) = beat else {
            let times = &self.times_of(&clock)[..len as usize];
            let end = times.partition_point(|&it| it <= time.last);
            let end = if times[..end].last() >= Some(&time.first) { end as u32 } else { 0 };
            let first = times[0];
            let origin = self.period_of(first, 1, index).time.start;
            return Ok(Clock { axis: Axis { step: 0, origin }, end, ..clock });
        };

        let start = first_tick.wrapping_mul(step);
        let earliest = self.period_of(start.wrapping_add(phases[0]), step, index).first_tick;
        let first_row = first_tick.wrapping_sub(earliest).rem_euclid(MAX_FIRST_ROW);
        clock.axis = Axis { step, origin: start.wrapping_sub(first_row.wrapping_mul(step)) };
        (clock.first_row, clock.phases, clock.jumps) = (first_row as u32, phases, jumps);
        let last = self.jumps_of(&clock).last().copied().unwrap_or(Jump { position: 0, tick: 0 });
        (clock.steady_from, clock.ahead) =
            (last.position, clock.first_row + last.tick - last.position);
        if time.first <= index.time.first && index.time.last <= time.last {
            return Ok(Clock { end: len, ..clock });
        }
        if self.window.step != step {
            let ends =
                [time.first, time.last].map(|end| (end.div_euclid(step), end.rem_euclid(step)));
            self.window = Window { step, ends };
        }
        let (jumps, [first, last]) = (self.jumps_of(&clock), self.window.ends);
        let ticks = i64::from(tick_at(jumps, len - 1)) + 1;
        let own = |tick: i64, is_past: bool| {
            tick.saturating_sub(first_tick).saturating_add(is_past.into()).clamp(0, ticks)
        };
        let wanted = own(first.0, phases[1] < first.1)..own(last.0, phases[0] <= last.1);
        if !wanted.is_empty() {
            clock.end = times_before(jumps, wanted.end as u32);
        }
        Ok(clock)
    }

    #[inline(always)]
    fn period_of(&mut self, time: i64, step: i64, index: &Index) -> &Period {
        if self.period.step != step || !self.period.time.contains(&time) {
            let TimeRange { first, last } =
                Grid { width: index.grain.max(1), origin: 0 }.bucket(time);
            self.period = Period {
                time: first..last,
                step,
                first_tick: first.max(index.time.first).div_euclid(step),
            };
        }
        &self.period
    }

    /// Makes the page that should have a vector the last page.
    fn turn_to(&mut self, number: u32, index: &Index, source: &Source) -> Result<()> {
        let page = super::vectors::page_with(source.pages(), number);
        let page = page.ok_or_else(|| malformed(&source.path))?;
        let held = match self.positions.entry(page.first) {
            Entry::Occupied(held) => *held.get(),
            Entry::Vacant(vacant) => {
                let own =
                    index.cached.get(&source.path, page.extent, |it| Page::decode(it, false))?;
                self.times += own.times.len();
                self.pages.push(own);
                *vacant.insert(self.pages.len() as u32 - 1)
            }
        };
        let vectors = self.pages[held as usize].beats.len() as u32;
        self.last_page = (page.first..page.first.saturating_add(vectors), held);
        Ok(())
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
        let position = match row >= clock.ahead + clock.steady_from {
            true => row - clock.ahead,
            false => times_before(self.jumps_of(clock), row - clock.first_row),
        };
        self.times_of(clock)[position as usize]
    }

    /// Gives a lane the rows of a run's readings, as far as its clock is wanted, and says how many they are.
    #[inline(always)]
    pub fn place(
        &self,
        clock: &Clock,
        mut gaps: Gaps,
        (places, lane): (&mut Places, usize),
    ) -> u32 {
        let (mut start, end, lane) = (0, clock.end, lane % LANES);
        if let [[0, kept @ ..], [more, skipped @ ..]] = gaps {
            (start, gaps) = (*more as u32 + 1, [kept, skipped]);
        }
        if start >= end {
            return 0;
        }
        if start >= clock.steady_from {
            let ahead = clock.ahead;
            return mark((gaps, start..end), (places, lane), |position| ahead + position);
        }
        self.place_among_jumps(clock, (gaps, start), (places, lane))
    }

    #[inline(never)]
    fn place_among_jumps(
        &self,
        clock: &Clock,
        (gaps, start): (Gaps, u32),
        (places, lane): (&mut Places, usize),
    ) -> u32 {
        let (end, lane) = (clock.end, lane % LANES);
        // Of the many jumps that corrections give a vector, only the last few matter to most runs.
        let jumps = self.jumps_of(clock);
        let later = jumps.iter().rposition(|it| it.position <= start).map_or(0, |at| at + 1);
        let own = &jumps[later.saturating_sub(1)..];
        let row_at = |position| clock.first_row + tick_at(own, position);
        let count = mark((gaps, start..end), (places, lane), row_at);
        let mut ahead = row_at(start) - start;
        for jump in jumps[later..].iter().take_while(|jump| jump.position < end) {
            let row = clock.first_row + jump.tick;
            places.leave_out(lane, ahead + jump.position..row);
            ahead = row - jump.position;
        }
        count
    }
}

/// Gives a lane the rows of some positions but for their gaps, which are counted from the first. Says how many
/// positions that leaves.
#[inline(always)]
fn mark(
    ([kept, skipped], Range { start, end }): (Gaps, Range<u32>),
    (places, lane): (&mut Places, usize),
    row_at: impl Fn(u32) -> u32,
) -> u32 {
    places.set(lane, row_at(start)..row_at(end - 1) + 1);
    let (mut at, mut count) = (start, end - start);
    for (&kept, &more) in kept.iter().zip(skipped) {
        at += kept as u32;
        if at >= end {
            break;
        }
        let mut skipped = 1;
        if more == 0 {
            places.leave_out_one(lane, row_at(at));
        } else {
            skipped = (more as u32 + 1).min(end - at);
            places.leave_out(lane, row_at(at)..row_at(at + skipped - 1) + 1);
        }
        (at, count) = (at + skipped, count - skipped);
    }
    count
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
