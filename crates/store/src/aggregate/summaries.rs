//! Adding a segment's summaries to a sheet, in place of its rows.
//!
//! A summary is of the rows as the segment was written, and some may have been replaced since. Their
//! marks hold their values, so they are simply taken off the count and the sum. The least value
//! cannot be corrected so, if it is the one that went. All that is known then is a bound, which
//! becomes a [`Doubt`]. Nearly always some other row of the cell is as small as that bound, and it
//! does not matter. Otherwise that series' rows are read after all, or if the summary is a rollup's,
//! those of its segments.

use std::ops::Range;

use trefoil_model::{Result, TimeRange};

use super::sheet::{Kind, Part, Sheet};
use super::sources::Source;
use crate::cells::{Cells, float, is_float, key};
use crate::marks::{Mark, Marked, series_of};
use crate::scan::Sieve;
use crate::segment::{Segment, Skimmed, Summary};

/// A bound on the least or the greatest value that a series has left in a period of a segment.
#[derive(Clone, Copy)]
pub struct Doubt {
    pub source: Source,
    pub period: usize,
    pub series: u32,
    pub cell: usize,
    /// Which of the sheet's parts.
    pub part: usize,
    pub bound: i64,
}

/// How a range of time is to be read from one segment.
#[derive(Default)]
pub struct Division {
    /// These periods by their summaries,
    pub summarised: Vec<Range<usize>>,
    /// and these times by their rows.
    pub scanned: Vec<TimeRange>,
}

/// A period's summaries will do if all its rows are wanted, and belong to one of the `intervals`.
pub fn divide(
    segment: &Marked<Segment>,
    time: TimeRange,
    intervals: &[TimeRange],
    sieve: &Sieve,
    columns: &[Cells],
) -> Division {
    let (index, mut division) = (&segment.data.index, Division::default());
    // An infinity cannot be taken off a sum again.
    let is_finite = |mark: &Mark, cells: &Cells| {
        !is_float(cells.ty)
            || mark.values[cells.value].is_none_or(|bits| float(cells.ty, bits).is_finite())
    };
    let marks = segment.marks.within(time).iter();
    let spoilt = marks.filter(|mark| !columns.iter().all(|cells| is_finite(mark, cells)));
    let spoilt = spoilt.filter(|mark| sieve.wants(mark.series));
    let spoilt: Vec<usize> = spoilt.map(|mark| index.periods.of(mark.time)).collect();

    for period in index.periods.of(time.first)..=index.periods.of(time.last) {
        let all = index.periods.time(period).intersect(index.time);
        let wanted = all.intersect(time);
        let interval = intervals.get(intervals.partition_point(|one| one.last < wanted.first));
        let is_whole = wanted == all && interval.is_some_and(|one| one.last >= all.last);
        if is_whole && spoilt.binary_search(&period).is_err() {
            match division.summarised.last_mut() {
                Some(periods) if periods.end == period => periods.end += 1,
                _ => division.summarised.push(period..period + 1),
            }
        } else {
            match division.scanned.last_mut() {
                Some(before) if before.last + 1 == wanted.first => before.last = wanted.last,
                _ => division.scanned.push(wanted),
            }
        }
    }
    division
}

/// Some pages of one segment, whose summaries are to be added.
pub struct Skim {
    pub source: Source,
    pub rosters: Vec<usize>,
    pub periods: Range<usize>,
    /// Whether the sheet has counted their rows already, and wants only their extremes.
    pub is_counted: bool,
}

impl Skim {
    pub fn pages(&self) -> u64 {
        (self.rosters.len() * self.periods.len()) as u64
    }

    /// Adds them to `sheet`, whose `parts` are of `columns`. `cell_of` finds the cell of a time and a
    /// series. The sieve's time is that of the periods.
    pub fn add(
        mut self,
        segment: &Marked<Segment>,
        sieve: &Sieve,
        (sheet, parts, columns): (&mut Sheet, &[Part], &[Cells]),
        mut cell_of: impl FnMut(i64, u32) -> u32,
    ) -> Result<Vec<Doubt>> {
        let index = &segment.data.index;
        let place = |mark: &Mark| (mark.series, index.periods.of(mark.time));
        let mut marks: Vec<&Mark> = segment.marks.hiding(sieve).collect();
        let marked = series_of(marks.iter().copied()).unwrap_or_default();
        marks.sort_by_key(|mark| mark.series);
        let column_of = |part: &Part| columns.partition_point(|cells| cells.value < part.value);
        let columns_of_parts: Vec<usize> = parts.iter().map(column_of).collect();

        let mut doubts = Vec::new();
        let add = |Skimmed { series, period, mut rows, summaries }: Skimmed| {
            let time = index.periods.time(period).first.max(index.time.first);
            let cell = cell_of(time, series) as usize;
            if marked.contains(series) {
                let from = &marks[marks.partition_point(|mark| place(mark) < (series, period))..];
                let own = &from[..from.partition_point(|mark| place(mark) == (series, period))];
                rows -= own.len() as u32;
                for (summary, cells) in summaries.iter_mut().zip(columns) {
                    let values = own.iter().filter_map(|mark| mark.values[cells.value]);
                    for (kind, bound) in take_off(summary, cells, values) {
                        let wanted = Part { value: cells.value, kind };
                        doubts.extend(parts.binary_search(&wanted).map(|part| Doubt {
                            source: self.source,
                            period,
                            series,
                            cell,
                            part,
                            bound,
                        }));
                    }
                }
            }
            if self.is_counted {
                rows = 0;
                for it in summaries.iter_mut() {
                    *it = Summary { least: it.least, greatest: it.greatest, ..Summary::default() };
                }
            }
            sheet.add_summaries(cell, rows, columns_of_parts.iter().map(|&at| &summaries[at]));
        };
        segment.data.skim(&mut self.rosters, self.periods.clone(), sieve, columns, add)?;
        Ok(doubts)
    }
}

/// Takes values of a column off a summary that has them. An extreme that may have gone with them is
/// forgotten, and returned.
fn take_off(
    summary: &mut Summary,
    Cells { ty, .. }: &Cells,
    values: impl Iterator<Item = u64>,
) -> Vec<(Kind, i64)> {
    let (least, greatest) = (summary.least, summary.greatest);
    let mut lost = Vec::new();
    for bits in values {
        summary.count -= 1;
        match is_float(*ty) {
            true => summary.sum.add(-float(*ty, bits)),
            false => summary.integer_sum -= i128::from(bits as i64),
        }
        // If all the values are one, whichever are left have it too.
        if least < greatest && key(*ty, bits) == least {
            summary.least = i64::MAX;
            lost.push((Kind::Least, least));
        } else if least < greatest && key(*ty, bits) == greatest {
            summary.greatest = i64::MIN;
            lost.push((Kind::Greatest, greatest));
        }
    }
    if summary.count == 0 {
        *summary = Summary::default();
        lost.clear();
    }
    lost
}
