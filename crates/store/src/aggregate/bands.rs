//! Which cell of a partial aggregate each reading of a [strip](crate::strip) belongs in.
//!
//! A cell is an interval and a group. Rows that lie in one interval are a *band*, and neighbouring lanes of one
//! group are a *set*. So a strip is added with one update of each state for each set of each band.

use trefoil_kernels::lanes::{Band, LANES, Portions, lanes_in};
use trefoil_model::TimeRange;

use super::groups::Groups;
use super::partial::Partial;
use crate::strip::{Strip, TimeOf};

/// With more sets than this, it is quicker to add each lane by itself.
const MAX_SETS: usize = 4;

#[derive(Default)]
pub struct Bands {
    pub all: Vec<Band>,
    /// The first cell of each one's interval.
    pub firsts: Vec<usize>,
    /// The lanes of each set, and its group.
    pub sets: Vec<u16>,
    pub set_groups: Vec<u32>,
    /// The group of each lane.
    pub groups: Vec<u32>,
    /// The position of the interval that was last found.
    interval: usize,
}

impl Bands {
    /// Cuts up a strip, and takes out its readings that are not in `time`.
    pub fn find(
        &mut self,
        (strip, time_of): (&mut Strip, TimeOf),
        time: TimeRange,
        (partial, groups): (&Partial, &Groups),
    ) {
        self.all.clear();
        self.firsts.clear();
        let mut row = 0;
        while let Some(span) = strip.spans.get(row) {
            if strip.present[row] == 0 || !span.overlaps(time) {
                (strip.present[row], row) = (0, row + 1);
                continue;
            }
            let within = self.interval_at(span.first.max(time.first), partial).intersect(time);
            let is_within = |it: &&TimeRange| within.first <= it.first && it.last <= within.last;
            let len = strip.spans[row..].iter().take_while(is_within).count();
            if len > 0 {
                self.push(row..row + len, u16::MAX, partial);
            } else {
                self.cut(row, &mut strip.present[row], (time, time_of), partial);
            }
            row += len.max(1);
        }

        self.groups.clear();
        self.groups.extend(strip.series.iter().map(|&series| groups.of(series)));
        self.sets.clear();
        self.set_groups.clear();
        let mut lane = 0;
        for same in self.groups.chunk_by(|a, b| a == b) {
            self.sets.push(u16::MAX >> (LANES - same.len()) << lane);
            self.set_groups.push(same[0]);
            lane += same.len();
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
        let mut times = [0; LANES];
        lanes_in(*present).for_each(|lane| times[lane] = time_of(row, lane));
        let within = |range: TimeRange| {
            let is_within = |time: i64| (range.first <= time) & (time <= range.last);
            times.iter().rfold(0, |lanes, &time| lanes << 1 | u16::from(is_within(time)))
        };
        *present &= within(time);
        let mut left = *present;
        while let Some(lane) = lanes_in(left).next() {
            let lanes = left & within(self.interval_at(times[lane], partial)) | 1 << lane;
            self.push(row..row + 1, if lanes == *present { u16::MAX } else { lanes }, partial);
            left &= !lanes;
        }
    }

    #[inline]
    fn interval_at(&mut self, time: i64, partial: &Partial) -> TimeRange {
        let has = |at: &usize| partial.intervals.get(*at).is_some_and(|it| it.contains(time));
        let near = [self.interval + 1, self.interval].into_iter().find(has);
        self.interval = near.unwrap_or_else(|| partial.interval_at(time));
        partial.intervals[self.interval]
    }

    /// Adds rows of the interval that was last found.
    #[inline]
    fn push(&mut self, rows: std::ops::Range<usize>, lanes: u16, partial: &Partial) {
        let (first, rows) = (self.interval * partial.groups, rows.start as u32..rows.end as u32);
        match self.all.last_mut() {
            Some(last) if last.lanes & lanes == u16::MAX && self.firsts.last() == Some(&first) => {
                last.rows.end = rows.end;
            }
            _ => {
                self.all.push(Band { rows, lanes });
                self.firsts.push(first);
            }
        }
    }

    /// How kernels are to divide the readings that `masks` has.
    #[inline]
    pub fn portions<'a>(&'a self, masks: &'a [u16]) -> Portions<'a> {
        let sets = (self.sets.len() <= MAX_SETS).then_some(&self.sets[..]);
        Portions { masks, bands: &self.all, sets }
    }

    /// Gives `visit` each portion's cell, and those of a kernel's results from its first on. That has so many
    /// `parts` for each, which lie `stride` apart.
    #[inline]
    pub fn for_each<T>(&self, out: &[T], parts: usize, mut visit: impl FnMut(usize, &[T], usize)) {
        let (groups, stride) = match self.sets.len() {
            len @ ..=MAX_SETS => (&self.set_groups, len),
            _ => (&self.groups, LANES),
        };
        for (first, out) in self.firsts.iter().zip(out.chunks_exact(parts * stride)) {
            for (at, &group) in groups.iter().enumerate() {
                visit(first + group as usize, &out[at..], stride);
            }
        }
    }
}
