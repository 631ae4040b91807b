//! The statistics pass of the segment writer. It adds up a [summary](super::summary) of each rank in
//! each period of one tier, a run at a time, and makes the tier's pages.

use std::ops::Range;

use trefoil_exact::Splitter;
use trefoil_kernels::lanes::{Isa, Stretch};
use trefoil_model::{ColumnType, TimeRange};

use super::page::{self, PAGE_RANKS};
use super::{Periods, Summary};
use crate::rowset::RowSet;
use crate::value_column::ValueColumn;

/// The rows of a block, ready to be added up.
pub struct Values<'a> {
    times: &'a [i64],
    columns: Vec<(&'a ValueColumn, Option<Splitter>)>,
    stretches: Vec<Stretch>,
}

impl<'a> Values<'a> {
    pub fn new(rows: &'a RowSet) -> Self {
        let splitter = |cells: &ValueColumn| {
            let is_plain = cells.ty == ColumnType::Float64 && !cells.has_nulls();
            is_plain.then(|| Splitter::for_bits(&cells.bits)).flatten()
        };
        Self {
            times: &rows.times,
            stretches: Vec::new(),
            columns: rows.values.iter().map(|cells| (cells, splitter(cells))).collect(),
        }
    }

    /// Adds the rows of a live run to a census under a rank, and to any other, whose periods should be the longer.
    /// Each row is summed once for both.
    #[inline]
    pub fn add_run(
        &mut self,
        mut rows: Range<usize>,
        (fine, rank): (&mut Census, u32),
        mut coarse: Option<(&mut Census, u32)>,
    ) {
        while !rows.is_empty() {
            let (times, mut len) = (&self.times[rows.start..], rows.len().min(Splitter::MOST));
            let mut coarse = coarse.as_mut().map(|(census, rank)| {
                let (period, last) = census.period_of(times[0]);
                len = if times[len - 1] <= last {
                    len
                } else {
                    times[..len].partition_point(|&it| it <= last)
                };
                (period * census.ranks + *rank as usize, &mut **census)
            });
            let mut has_counted = false;
            for (column, &(cells, splitter)) in self.columns.iter().enumerate() {
                let all = match splitter {
                    Some(splitter) => {
                        let ((first, last), cells) =
                            (fine.period_of(times[0]), &cells.bits[rows.start..]);
                        Isa::chosen().by_periods(
                            splitter,
                            (times, cells),
                            len,
                            (last, fine.periods.length()),
                            &mut self.stretches,
                        );
                        for stretch in &self.stretches {
                            let place = (first + stretch.period) * fine.ranks + rank as usize;
                            fine.columns[column].1[place].merge(&Summary::of_doubles(*stretch));
                            fine.rows[place] += if has_counted { 0 } else { stretch.len as u32 };
                        }
                        has_counted = true;
                        Summary::of_doubles(
                            self.stretches.iter().fold(Stretch::EMPTY, Stretch::and),
                        )
                    }
                    None if cells.ty == ColumnType::Text => continue,
                    None => {
                        let mut all = Summary::default();
                        fine.for_each_period(&times[..len], rank, |fine, place, some| {
                            let summary =
                                Summary::of(cells, rows.start + some.start..rows.start + some.end);
                            fine.columns[column].1[place].merge(&summary);
                            all.merge(&summary);
                        });
                        all
                    }
                };
                coarse
                    .iter_mut()
                    .for_each(|(place, census)| census.columns[column].1[*place].merge(&all));
            }
            if !has_counted {
                fine.for_each_period(&times[..len], rank, |fine, place, some| {
                    fine.rows[place] += some.len() as u32
                });
            }
            coarse.into_iter().for_each(|(place, census)| census.rows[place] += len as u32);
            rows.start += len;
        }
    }
}

pub struct Census {
    pub periods: Periods,
    ranks: usize,
    /// The period that was last asked for, and its time.
    recent: (usize, TimeRange),
    /// The live rows of each rank in the first period, then in the next, and so on.
    rows: Vec<u32>,
    /// For each value column, its type and a summary of the same rows, unless it is text.
    columns: Vec<(ColumnType, Vec<Summary>)>,
}

impl Census {
    pub fn new(periods: Periods, ranks: usize, types: &[ColumnType]) -> Self {
        let places = ranks * periods.len();
        let column = |&ty: &ColumnType| {
            (ty, vec![Summary::default(); if ty == ColumnType::Text { 0 } else { places }])
        };
        let recent = (0, periods.time(0));
        Self {
            periods,
            ranks,
            recent,
            rows: vec![0; places],
            columns: types.iter().map(column).collect(),
        }
    }

    /// The memory that each rank takes in one of these periods and so many columns.
    pub fn bytes_of_a_rank(periods: Periods, columns: usize) -> usize {
        periods.len() * (size_of::<u32>() + columns * size_of::<Summary>())
    }

    pub fn ranks(&self) -> usize {
        self.ranks
    }

    pub fn rosters(&self) -> usize {
        self.ranks.div_ceil(PAGE_RANKS)
    }

    /// Gives `visit` a rank's place in each period that some rising times have, and their positions.
    #[inline]
    fn for_each_period(
        &mut self,
        times: &[i64],
        rank: u32,
        mut visit: impl FnMut(&mut Self, usize, Range<usize>),
    ) {
        let mut start = 0;
        while let Some(&first) = times.get(start) {
            let (period, last) = self.period_of(first);
            let end = start + times[start..].iter().take_while(|&&time| time <= last).count();
            visit(self, period * self.ranks + rank as usize, start..end);
            start = end;
        }
    }

    /// The period of a time, and its last time.
    #[inline(always)]
    fn period_of(&mut self, time: i64) -> (usize, i64) {
        if !self.recent.1.contains(time) {
            let next = self.recent.0 + 1;
            let is_next = next < self.periods.len() && self.periods.time(next).contains(time);
            let period = if is_next { next } else { self.periods.of(time) };
            self.recent = (period, self.periods.time(period));
        }
        (self.recent.0, self.recent.1.last.max(time))
    }

    /// Takes in so many `rows` of a rank in a period, given a summary of them in each column that is
    /// not text. Gives nothing if there are then too many to count.
    pub fn add_summaries<'a>(
        &mut self,
        (rank, period): (usize, usize),
        rows: u32,
        summaries: impl Iterator<Item = &'a Summary>,
    ) -> Option<()> {
        let place = period * self.ranks + rank;
        self.rows[place] = self.rows[place].checked_add(rows)?;
        let own = self.columns.iter_mut().filter_map(|(_, all)| all.get_mut(place));
        own.zip(summaries).for_each(|(own, other)| own.merge(other));
        Some(())
    }

    /// Takes in a census of the same ranks, each of whose periods lies in one of its own. Gives
    /// nothing if there are then too many rows to count.
    pub fn add_up(&mut self, finer: &Self) -> Option<()> {
        for (place, &rows) in finer.rows.iter().enumerate() {
            let period = self.periods.of(finer.periods.time(place / self.ranks).first);
            let summaries = finer.columns.iter().filter_map(|(_, all)| all.get(place));
            self.add_summaries((place % self.ranks, period), rows, summaries)?;
        }
        Some(())
    }

    /// Appends the page of one period and one roster, counting from its own first rank.
    pub fn encode_page(&self, period: usize, roster: usize, out: &mut Vec<u8>) {
        let place = |roster: usize| period * self.ranks + self.ranks.min(roster * PAGE_RANKS);
        let places: Range<usize> = place(roster)..place(roster + 1);
        let columns = self.columns.iter();
        let columns = columns.map(|(ty, all)| (*ty, all.get(places.clone()).unwrap_or_default()));
        page::encode(&self.rows[places.clone()], columns, out);
    }
}
