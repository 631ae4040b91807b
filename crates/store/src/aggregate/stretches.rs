//! The cells of some rows, as stretches of neighbours that have the same one.
//!
//! A segment's rows come as runs of one series, so their cell changes only with the bucket. Each state
//! is then updated once for a stretch, and no cell is written down for each row.

use std::ops::Range;

use trefoil_model::TimeRange;

use super::groups::Groups;
use super::partial::Partial;
use crate::rowset::RowSet;

/// Each stretch's cell, and where it ends. None is empty.
#[derive(Default)]
pub struct Stretches(Vec<[u32; 2]>);

impl Stretches {
    /// The places of rows that lie in the intervals of `partial`.
    pub fn of_places(rows: &RowSet, partial: &Partial, groups: &Groups) -> Self {
        let (intervals, width) = (&partial.intervals[..], partial.groups as u32);
        // Neighbouring rows are nearly always of one interval, or of one and the next.
        let (mut at, mut interval) = (0, intervals[0]);
        let mut find = |time: i64| -> (u32, TimeRange) {
            if time < interval.first || time > interval.last {
                let is_next = intervals.get(at + 1).is_some_and(|next| next.contains(time));
                at = if is_next { at + 1 } else { partial.interval_at(time) };
                interval = intervals[at];
            }
            (at as u32 * width, interval)
        };
        let (mut all, mut row) = (Self(Vec::with_capacity(rows.len() / 8 + 1)), 0);
        let runs = rows.long_runs.iter().map(|run| run.start as usize..run.end as usize);
        for run in runs.chain(std::iter::once(rows.len()..rows.len())) {
            for row in row..run.start {
                all.extend(find(rows.times[row]).0 + groups.of(rows.series[row]), row + 1);
            }
            let (times, mut usual) = (&rows.times[..run.end], 1);
            let group = rows.series[run.clone()].first().map_or(0, |&series| groups.of(series));
            row = run.start;
            while row < run.end {
                let (first_place, TimeRange { last, .. }) = find(times[row]);
                // A series that reports regularly has as many rows in each bucket.
                let ends_at = |end: usize| {
                    times[end - 1] <= last && times.get(end).is_none_or(|&it| it > last)
                };
                let end = (row + usual).min(run.end);
                usual = if ends_at(end) {
                    end - row
                } else {
                    times[row..].partition_point(|&it| it <= last)
                };
                row += usual;
                all.extend(first_place + group, row);
            }
        }
        all
    }

    /// Of rows that each have their own of `cells`.
    pub fn of_cells(cells: impl Iterator<Item = u32>) -> Self {
        let mut all = Self(Vec::new());
        cells.zip(1..).for_each(|(cell, end)| all.extend(cell, end));
        all
    }

    /// Gives the rows up to `end` a cell.
    #[inline]
    pub fn extend(&mut self, cell: u32, end: usize) {
        match self.0.last_mut() {
            Some(last) if last[0] == cell => last[1] = end as u32,
            _ => self.0.push([cell, end as u32]),
        }
    }

    /// How many rows there are.
    pub fn rows(&self) -> usize {
        self.0.last().map_or(0, |&[_, end]| end as usize)
    }

    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (usize, Range<usize>)> {
        let mut start = 0;
        self.0.iter().map(move |&[cell, end]| {
            (cell as usize, std::mem::replace(&mut start, end as usize)..end as usize)
        })
    }

    /// The cell of each row.
    pub fn cells(&self) -> Vec<u32> {
        let mut cells = Vec::with_capacity(self.rows());
        self.iter().for_each(|(cell, rows)| cells.resize(rows.end, cell as u32));
        cells
    }

    pub fn count(&self, counts: &mut [u64]) {
        self.iter().for_each(|(cell, rows)| counts[cell] += rows.len() as u64);
    }

    /// The positions of the rows that pass, and their stretches, unless all pass. Whether a row does
    /// is often random, so nothing branches on it.
    #[inline]
    pub fn only(&self, mut passes: impl FnMut(usize) -> bool) -> Option<(Vec<u32>, Self)> {
        let (mut kept, mut len) = (vec![0u32; self.rows()], 0);
        let (mut stretches, mut count) = (vec![[0; 2]; self.0.len()], 0);
        for (cell, rows) in self.iter() {
            let before = len;
            for row in rows {
                kept[len] = row as u32;
                len += usize::from(passes(row));
            }
            stretches[count] = [cell as u32, len as u32];
            count += usize::from(len > before);
        }
        kept.truncate(len);
        stretches.truncate(count);
        (len < self.rows()).then_some((kept, Self(stretches)))
    }
}
