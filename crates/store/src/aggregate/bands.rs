//! Which cell of a partial aggregate each reading of a [strip](crate::strip) belongs in.
//!
//! A cell is an interval and a group. Rows that lie in one interval are a *band*, and the lanes of one
//! group are a *set*. So a strip is added with at most one update of each state for each set of each band.

use trefoil_kernels::lanes::{Band, Isa, LANES, Portions, Reduction, Row, lanes_in};
use trefoil_kernels::prefetch::prefetch;
use trefoil_model::TimeRange;

use super::groups::Groups;
use super::partial::Partial;
use crate::strip::{Strip, TimeOf, lanes_within};

/// With more sets than this, it is quicker to add each lane by itself.
const MAX_SETS: usize = 4;

#[derive(Default)]
pub struct Bands {
    cuts: Cuts,
    /// The group of each lane. A lane that the strip does not use has that of another.
    pub groups: [u32; LANES],
    /// The lanes of each set, and its group.
    pub sets: Vec<u16>,
    pub set_groups: Vec<u32>,
    /// Those of the next strip, until they are known to differ.
    next: Cuts,
    /// Whether any strip with the spans of the last has these cuts.
    is_by_spans: bool,
    /// The time, first span, step and length of the last, if those tell its spans.
    pattern: Option<(TimeRange, TimeRange, i64, usize)>,
}

#[derive(Default)]
struct Cuts {
    bands: Vec<Band>,
    /// The first cell of each one's interval.
    firsts: Vec<usize>,
    longest: usize,
    /// The positions of the spans that reach beyond the wanted time.
    to_trim: Vec<usize>,
    /// No band that begins before this row may be continued.
    last_break: u32,
    /// The position of the interval that was last found.
    interval: usize,
}

impl Bands {
    /// For another partial aggregate.
    pub fn clear(&mut self) {
        self.is_by_spans = false;
        self.sets.clear();
    }

    /// Cuts up a strip, and takes out its readings that are not in `time`. If any lane of any band then has
    /// another cell than before, `settle` is called first.
    #[inline]
    pub fn find(
        &mut self,
        (strip, time_of): (&mut Strip, TimeOf),
        time: TimeRange,
        (partial, groups, is_one_group): (&mut Partial, &Groups, bool),
        settle: impl FnOnce(&Self, &mut Partial),
    ) {
        let first = strip.spans.first().filter(|_| strip.step > 0);
        let pattern = first.map(|&first| (time, first, strip.step, strip.spans.len()));
        let repeats = strip.keeps_spans || pattern.is_some() && pattern == self.pattern;
        let has_other_cuts = !(repeats && self.is_by_spans);
        if has_other_cuts {
            self.is_by_spans = self.next.find((strip, time_of), time, partial);
            self.pattern = pattern;
        }
        let mut own = self.groups;
        match is_one_group {
            true => own.fill(groups.of(strip.series[0])),
            false => groups.of_all(&strip.series, &mut own),
        }
        let has_other_cells =
            own != self.groups || has_other_cuts && self.next.firsts != self.cuts.firsts;
        if has_other_cells && !self.sets.is_empty() {
            settle(self, partial);
        }
        if has_other_cuts {
            std::mem::swap(&mut self.cuts, &mut self.next);
        }
        self.cuts.trim((strip, time_of), time);
        if !has_other_cells && !self.sets.is_empty() {
            return;
        }
        let (used, unused) = own.split_at_mut(strip.series.len());
        unused.fill(used.last().copied().unwrap_or_default());
        if own != self.groups || self.sets.is_empty() {
            self.set_groups(own);
        }
    }

    fn set_groups(&mut self, groups: [u32; LANES]) {
        self.groups = groups;
        self.sets.clear();
        self.set_groups.clear();
        // Where each series or each sensor is a group, nothing is gained by looking for more lanes of one.
        if groups[..=MAX_SETS].is_sorted_by(|a, b| a < b) {
            self.sets.extend_from_slice(&std::array::from_fn::<_, LANES, _>(|lane| 1 << lane));
            return self.set_groups.extend_from_slice(&groups);
        }
        let mut lane = 0;
        for same in groups.chunk_by(|a, b| a == b) {
            let lanes = u16::MAX >> (LANES - same.len()) << lane;
            lane += same.len();
            match self.set_groups.iter().take(MAX_SETS).position(|&it| it == same[0]) {
                Some(at) => self.sets[at] |= lanes,
                None => {
                    self.sets.push(lanes);
                    self.set_groups.push(same[0]);
                }
            }
        }
    }

    /// Each band, and the first cell of its interval.
    #[inline]
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&Band, usize)> {
        self.cuts.bands.iter().zip(self.cuts.firsts.iter().copied())
    }

    /// How kernels are to divide the readings that `masks` has.
    #[inline]
    pub fn portions<'a>(&'a self, masks: &'a [u16]) -> Portions<'a> {
        Portions {
            masks,
            bands: &self.cuts.bands,
            longest: self.cuts.longest,
            magnitudes: None,
            are_short: false,
        }
    }

    /// Adds to totals the count of some readings.
    #[inline]
    pub fn count(&self, portions: Portions, totals: &mut Vec<Row>) {
        match self.sets.len() {
            1 => Isa::chosen().count_together(portions, totals),
            _ => Isa::chosen().count(portions, totals),
        }
    }

    /// Gives `visit` cells, each with some of a kernel's totals, which have so many parts. It spoils those.
    #[inline]
    pub fn reduce<const PARTS: usize>(
        &self,
        how: Reduction,
        totals: &mut [Row],
        visit: impl FnMut(usize, [u64; PARTS]),
    ) {
        self.reduce_lanes(how, totals);
        self.for_each_total(totals, visit);
    }

    /// The first half of that, for what [`count`](Self::count) has added.
    #[inline]
    pub fn reduce_counts(&self, totals: &mut [Row]) {
        if self.sets.len() > 1 {
            self.reduce_lanes(Reduction::SumOfIntegers, totals);
        }
    }

    /// The second half.
    #[inline]
    pub fn for_each_count(&self, totals: &[Row], mut visit: impl FnMut(usize, u64)) {
        let &[group] = &self.set_groups[..] else {
            return self.for_each_total(totals, |cell, [count]| visit(cell, count));
        };
        for (firsts, counts) in self.cuts.firsts.chunks(LANES).zip(totals) {
            firsts.iter().zip(&counts.0).for_each(|(first, &it)| visit(first + group as usize, it));
        }
    }

    /// Whether each lane is added to its cell by itself. Such a cell has few rows, and is mostly added to once.
    #[inline]
    pub fn are_by_lanes(&self) -> bool {
        self.sets.len() > MAX_SETS
    }

    /// Begins to load its own of some cells into the processor's cache, if each lane has one and they lie together.
    #[inline]
    pub fn prefetch<T>(&self, cells: &[T]) {
        let (start, end) = (self.groups[0] as usize, self.groups[LANES - 1] as usize + 1);
        if self.are_by_lanes() && (start..=start + 2 * LANES).contains(&end) {
            self.cuts.firsts.iter().for_each(|first| prefetch(&cells[first + start..first + end]));
        }
    }

    #[inline]
    fn reduce_lanes(&self, how: Reduction, totals: &mut [Row]) {
        if self.sets.len() <= MAX_SETS && !totals.is_empty() {
            Isa::chosen().reduce(how, &self.sets, totals);
        }
    }

    #[inline]
    fn for_each_total<const PARTS: usize>(
        &self,
        totals: &[Row],
        mut visit: impl FnMut(usize, [u64; PARTS]),
    ) {
        let groups = if self.sets.len() <= MAX_SETS { &self.set_groups } else { &self.groups[..] };
        for (first, rows) in self.cuts.firsts.iter().zip(totals.as_chunks::<PARTS>().0) {
            for (lane, &group) in (0..LANES).zip(groups) {
                let mut parts = [0; PARTS];
                for (part, row) in parts.iter_mut().zip(rows) {
                    *part = row.0[lane];
                }
                visit(first + group as usize, parts);
            }
        }
    }

    /// Gives `visit` the cell, the row and the lane of each reading that `masks` has, a set of a band at a time.
    #[inline]
    pub fn for_each_reading(&self, masks: &[u16], mut visit: impl FnMut(usize, usize, usize)) {
        for (band, first) in self.iter() {
            for (set, &group) in self.sets.iter().zip(&self.set_groups) {
                for row in band.rows.clone().map(|row| row as usize) {
                    let lanes = lanes_in(masks[row] & band.lanes & set);
                    lanes.for_each(|lane| visit(first + group as usize, row, lane));
                }
            }
        }
    }
}

impl Cuts {
    /// Says whether they follow from the strip's spans alone.
    fn find(
        &mut self,
        (strip, time_of): (&mut Strip, TimeOf),
        time: TimeRange,
        partial: &Partial,
    ) -> bool {
        self.bands.clear();
        self.firsts.clear();
        self.to_trim.clear();
        self.longest = 1;
        let (mut at, mut is_by_spans, width) = (0, true, strip.width);
        for &end in strip.breaks.iter().chain([&strip.spans.len()]) {
            self.last_break = (at * width) as u32;
            let spans = &strip.spans[..end];
            while let Some(&span) = spans.get(at) {
                let (wanted, start) = (span.intersect(time), at);
                at += 1;
                if wanted.is_empty() {
                    self.to_trim.push(start);
                    continue;
                }
                let TimeRange { first, last } =
                    self.interval_at(wanted.first, partial).intersect(time);
                if wanted.last > last {
                    for row in start * width..at * width {
                        self.cut(row, &mut strip.present[row], (time, time_of), partial);
                    }
                    is_by_spans = false;
                    continue;
                }
                if wanted != span {
                    self.to_trim.push(start);
                }
                while spans.get(at).is_some_and(|it| first <= it.first && it.last <= last) {
                    at += 1;
                }
                self.push(start * width..at * width, u16::MAX, partial);
            }
        }
        is_by_spans
    }

    /// Takes out the readings that are not in `time`.
    #[inline]
    fn trim(&self, (strip, time_of): (&mut Strip, TimeOf), time: TimeRange) {
        for &at in &self.to_trim {
            let (rows, mut times) = (at * strip.width..(at + 1) * strip.width, Row::default());
            if strip.spans[at].intersect(time).is_empty() {
                strip.present[rows].fill(0);
                continue;
            }
            for row in rows {
                time_of.of_row(row, strip.present[row], &mut times);
                strip.present[row] = lanes_within(&times, strip.present[row], time);
            }
        }
    }

    /// Finds the interval of each reading of a row in which one ends.
    fn cut(
        &mut self,
        row: usize,
        present: &mut u16,
        (time, time_of): (TimeRange, TimeOf),
        partial: &Partial,
    ) {
        let mut times = Row::default();
        time_of.of_row(row, *present, &mut times);
        *present = lanes_within(&times, *present, time);
        let mut left = *present;
        while let Some(lane) = lanes_in(left).next() {
            let interval = self.interval_at(times.0[lane] as i64, partial);
            let lanes = lanes_within(&times, left, interval) | 1 << lane;
            self.push(row..row + 1, if lanes == *present { u16::MAX } else { lanes }, partial);
            left &= !lanes;
        }
    }

    #[inline(always)]
    fn interval_at(&mut self, time: i64, partial: &Partial) -> TimeRange {
        let has = |at: usize| {
            partial.intervals.get(at).is_some_and(|it| it.first <= time && time <= it.last)
        };
        if has(self.interval + 1) {
            self.interval += 1;
        } else if !has(self.interval) {
            self.interval = partial.interval_at(time);
        }
        partial.intervals[self.interval]
    }

    /// Adds rows of the interval that was last found.
    #[inline(always)]
    fn push(&mut self, rows: std::ops::Range<usize>, lanes: u16, partial: &Partial) {
        let (first, mut rows) =
            (self.interval * partial.groups, rows.start as u32..rows.end as u32);
        match self.bands.last_mut() {
            Some(last)
                if last.lanes & lanes == u16::MAX
                    && self.firsts.last() == Some(&first)
                    && last.rows.start >= self.last_break =>
            {
                (rows.start, last.rows.end) = (last.rows.start, rows.end);
            }
            _ => {
                self.bands.push(Band { rows: rows.clone(), lanes });
                self.firsts.push(first);
            }
        }
        self.longest = self.longest.max(rows.len());
    }
}
