//! Finding the rows of a block that marks hide, without looking at any other row.

use super::page::Pages;
use super::spans::Span;
use crate::bitset::BitSet;
use crate::marks::Marks;
use crate::scan::Sieve;

/// The marks that matter to one reader of a segment.
pub struct Hidden {
    /// Their series and times, sorted.
    keys: Vec<(u32, i64)>,
    series: BitSet,
    /// The times and slots of those that are in the first `slots` slots, sorted.
    placed: Vec<(i64, u32)>,
    slots: usize,
}

impl Hidden {
    pub fn new(marks: &Marks, sieve: &Sieve) -> Self {
        let mut keys: Vec<(u32, i64)> =
            marks.hiding(sieve).map(|mark| (mark.series, mark.time)).collect();
        keys.sort_unstable();
        let bound = keys.last().map_or(0, |&(series, _)| series as usize + 1);
        let series = BitSet::of(bound, keys.iter().map(|&(series, _)| series));
        Self { keys, series, placed: Vec::new(), slots: 0 }
    }

    /// The span and slot of each hidden row of a block, in order.
    pub fn among(&mut self, pages: &Pages, spans: &[Span]) -> Vec<(u32, u32)> {
        if !self.keys.is_empty() && self.slots < pages.series.len() {
            self.place(pages);
        }
        let mut found = Vec::new();
        if self.placed.is_empty() {
            return found;
        }
        // The marks of one time, which often serve many spans in a row.
        let (mut time, mut of_time) = (None, &self.placed[..0]);
        for (at, span) in (0..).zip(spans) {
            if time.replace(span.time) != Some(span.time) {
                let later = &self.placed[self.placed.partition_point(|key| key.0 < span.time)..];
                let any = later.first().is_some_and(|key| key.0 == span.time);
                of_time =
                    &later[..if any { later.partition_point(|key| key.0 == span.time) } else { 0 }];
            }
            let slots =
                of_time[of_time.partition_point(|key| key.1 < span.slot)..].iter().map(|key| key.1);
            slots
                .take_while(|&slot| slot < span.slot + span.len)
                .for_each(|slot| found.push((at, slot)));
        }
        found
    }

    fn place(&mut self, pages: &Pages) {
        for (slot, &series) in (self.slots as u32..).zip(&pages.series[self.slots..]) {
            if self.series.contains(series) {
                let keys = self.keys[self.keys.partition_point(|key| key.0 < series)..].iter();
                self.placed.extend(keys.take_while(|key| key.0 == series).map(|key| (key.1, slot)));
            }
        }
        self.slots = pages.series.len();
        self.placed.sort();
    }
}
