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
use crate::bitset::BitSet;
use crate::cells::{Cells, float, is_float, key};
use crate::marks::{Mark, Marked};
use crate::scan::Sieve;
use crate::segment::{Segment, Skimmed, Summary, Tier};
use crate::series::{Dictionary, Grain};

/// A bound on the least or the greatest value that a series has left in a period of a segment.
#[derive(Clone, Copy)]
pub struct Doubt {
    pub source: Source,
    /// That of the period.
    pub time: TimeRange,
    pub series: u32,
    /// Whether the series stands for its cohort.
    pub is_leader: bool,
    pub cell: usize,
    /// Which of the sheet's parts.
    pub part: usize,
    pub bound: i64,
}

/// How a range of time is to be read from one segment.
pub struct Division {
    /// These periods of these tiers by their summaries,
    pub summarised: Vec<(Tier, Range<usize>)>,
    /// and these times by their rows.
    pub scanned: Vec<TimeRange>,
}

/// A period's summaries will do if all its rows are wanted, and belong to one of the `intervals`.
/// Each of the `tiers` in turn takes what it can.
pub fn divide(
    segment: &Marked<Segment>,
    tiers: impl Iterator<Item = Tier>,
    time: TimeRange,
    intervals: &[TimeRange],
    (sieve, columns): (&Sieve, &[Cells]),
) -> Division {
    // An infinity cannot be taken off a sum again.
    let is_finite = |mark: &Mark, cells: &Cells| {
        !is_float(cells.ty)
            || mark.values[cells.value].is_none_or(|bits| float(cells.ty, bits).is_finite())
    };
    let is_spoilt = |time: TimeRange| {
        let mut marks = segment.marks.within(time).iter().filter(|mark| sieve.wants(mark.series));
        marks.any(|mark| !columns.iter().all(|cells| is_finite(mark, cells)))
    };

    let (mut summarised, mut scanned) = (Vec::new(), vec![time]);
    for tier @ Tier { periods, .. } in tiers {
        let mut taken: Vec<Range<usize>> = Vec::new();
        for time in std::mem::take(&mut scanned) {
            for period in periods.of(time.first)..=periods.of(time.last) {
                let all = periods.time(period).intersect(segment.time);
                let wanted = all.intersect(time);
                let interval =
                    intervals.get(intervals.partition_point(|it| it.last < wanted.first));
                if wanted.is_empty() {
                    continue;
                }
                if wanted == all
                    && interval.is_some_and(|it| it.last >= all.last)
                    && !is_spoilt(all)
                {
                    match taken.last_mut() {
                        Some(periods) if periods.end == period => periods.end += 1,
                        _ => taken.push(period..period + 1),
                    }
                } else {
                    match scanned.last_mut() {
                        Some(before) if before.last + 1 == wanted.first => {
                            before.last = wanted.last
                        }
                        _ => scanned.push(wanted),
                    }
                }
            }
        }
        summarised.extend(taken.into_iter().map(|periods| (tier, periods)));
    }
    Division { summarised, scanned }
}

/// Some pages of one segment, whose summaries are to be added.
pub struct Skim {
    pub source: Source,
    pub tier: Tier,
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
        (segment, dictionary): (&Marked<Segment>, &Dictionary),
        sieve: &Sieve,
        (sheet, parts, columns): (&mut Sheet, &[Part], &[Cells]),
        mut cell_of: impl FnMut(i64, u32) -> u32,
    ) -> Result<Vec<Doubt>> {
        let (periods, is_leader) = (self.tier.periods, self.tier.is_of_cohorts());
        let place = |mark: &Mark| {
            let leader = is_leader.then(|| dictionary.read().leader(Grain::Cohort, mark.series));
            (leader.unwrap_or(mark.series), periods.of(mark.time))
        };
        let mut marks: Vec<_> = segment.marks.hiding(sieve).map(|it| (place(it), it)).collect();
        marks.sort_by_key(|it| it.0);
        let bound = marks.last().map_or(0, |((series, _), _)| *series as usize + 1);
        let marked = BitSet::of(bound, marks.iter().map(|&((series, _), _)| series));
        let column_of = |part: &Part| columns.partition_point(|cells| cells.value < part.value);
        let columns_of_parts: Vec<usize> = parts.iter().map(column_of).collect();

        let mut doubts = Vec::new();
        let add = |Skimmed { series, period, mut rows, summaries }: Skimmed| {
            let time = periods.time(period).first.max(segment.time.first);
            let cell = cell_of(time, series) as usize;
            if marked.contains(series) {
                let from = &marks[marks.partition_point(|it| it.0 < (series, period))..];
                let own = &from[..from.partition_point(|it| it.0 == (series, period))];
                rows -= own.len() as u32;
                for (summary, cells) in summaries.iter_mut().zip(columns) {
                    let values = own.iter().filter_map(|(_, mark)| mark.values[cells.value]);
                    for (kind, bound) in take_off(summary, cells, values) {
                        let wanted = Part { value: cells.value, kind };
                        doubts.extend(parts.binary_search(&wanted).map(|part| Doubt {
                            source: self.source,
                            time: periods.time(period),
                            is_leader,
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
        segment.data.skim(
            self.tier,
            &mut self.rosters,
            self.periods.clone(),
            sieve,
            columns,
            add,
        )?;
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
