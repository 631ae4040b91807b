//! Finding the rows of a block that marks hide, without looking at any other row.

use super::periods::Periods;
use super::picks::Hit;
use super::slots::Slots;
use super::spans::Span;
use crate::bitset::BitSet;
use crate::marks::Marks;
use crate::scan::Sieve;

/// The marks that matter to one reader of a segment.
pub struct Hidden {
    /// Their series and times, sorted.
    keys: Vec<(u32, i64)>,
    series: BitSet,
    /// The times and entries of those that are in the first `pages` pages to be read, sorted.
    placed: Vec<(i64, u32)>,
    pages: usize,
}

impl Hidden {
    pub fn new(marks: &Marks, sieve: &Sieve) -> Self {
        let mut keys: Vec<(u32, i64)> =
            marks.hiding(sieve).map(|mark| (mark.series, mark.time)).collect();
        keys.sort_unstable();
        let bound = keys.last().map_or(0, |&(series, _)| series as usize + 1);
        let series = BitSet::of(bound, keys.iter().map(|&(series, _)| series));
        Self { keys, series, placed: Vec::new(), pages: 0 }
    }

    /// To be called when the slots start afresh.
    pub fn forget(&mut self) {
        self.placed.clear();
        self.pages = 0;
    }

    /// The span and entry of each hidden row among a block's hits, in order.
    pub fn among(
        &mut self,
        slots: &Slots,
        periods: Periods,
        spans: &[Span],
        hits: &[Hit],
    ) -> Vec<(u32, u32)> {
        if !self.keys.is_empty() && self.pages < slots.pages.len() {
            self.place(slots, periods);
        }
        let mut found = Vec::new();
        if self.placed.is_empty() {
            return found;
        }
        // The marks from the last span's time on. Time goes back only where a new group begins.
        let (mut time, mut ahead) = (i64::MAX, &self.placed[..0]);
        for hit in hits {
            let span = &spans[hit.span as usize];
            if span.time < time || ahead.first().is_some_and(|key| key.0 < span.time) {
                ahead = &self.placed[self.placed.partition_point(|key| key.0 < span.time)..];
            }
            time = span.time;
            if ahead.first().is_some_and(|key| key.0 == time) {
                let entries = hit.entry..hit.entry + hit.count;
                let from = &ahead[ahead.partition_point(|&key| key < (time, entries.start))..];
                let hidden = from.iter().take_while(|&&key| key < (time, entries.end));
                found.extend(hidden.map(|&(_, entry)| (hit.span, entry)));
            }
        }
        found
    }

    fn place(&mut self, slots: &Slots, periods: Periods) {
        for (at, &(first, period)) in slots.pages.iter().enumerate().skip(self.pages) {
            let end = slots.pages.get(at + 1).map_or(slots.series.len(), |next| next.0);
            let time = periods.time(period);
            for (entry, &series) in (first as u32..).zip(&slots.series[first..end]) {
                if self.series.contains(series) {
                    let from = self.keys.partition_point(|&key| key < (series, time.first));
                    let keys =
                        self.keys[from..].iter().take_while(|&&key| key <= (series, time.last));
                    self.placed.extend(keys.map(|key| (key.1, entry)));
                }
            }
        }
        self.pages = slots.pages.len();
        self.placed.sort();
    }
}
