//! The statistics pass of the segment writer. It adds up a [summary](super::summary) of each rank in
//! each period of one tier, a run at a time, and makes the tier's pages.

use std::ops::Range;

use trefoil_exact::Splitter;
use trefoil_kernels::stretch;
use trefoil_model::{ColumnType, TimeRange};

use super::page::{self, PAGE_RANKS};
use super::{Periods, Summary};
use crate::rowset::RowSet;
use crate::value_column::ValueColumn;

/// The rows of a block, ready to be added up.
pub struct Values<'a> {
    times: &'a [i64],
    columns: Vec<(&'a ValueColumn, Option<Splitter>)>,
}

impl<'a> Values<'a> {
    pub fn new(rows: &'a RowSet) -> Self {
        let splitter = |cells: &ValueColumn| {
            let is_plain = cells.ty == ColumnType::Float64 && !cells.has_nulls();
            is_plain.then(|| Splitter::for_bits(&cells.bits)).flatten()
        };
        Self {
            times: &rows.times,
            columns: rows.values.iter().map(|cells| (cells, splitter(cells))).collect(),
        }
    }

    /// Adds the rows of a live run to some censuses, each under a rank. The rows between two ends of anyone's
    /// periods are summed once for them all.
    #[inline]
    pub fn add_run<const N: usize>(
        &self,
        mut rows: Range<usize>,
        mut censuses: [(&mut Census, u32); N],
    ) {
        let mut places = [0; N];
        while !rows.is_empty() {
            let (times, most, mut last) =
                (&self.times[rows.start..], rows.len().min(Splitter::MOST), i64::MAX);
            for ((census, rank), place) in censuses.iter_mut().zip(&mut places) {
                let (period, its_last) = census.period_of(times[0]);
                (*place, last) = (period * census.ranks + *rank as usize, last.min(its_last));
            }
            let (count, mut len) = (|| times[..most].partition_point(|&time| time <= last), None);
            for (column, &(cells, splitter)) in self.columns.iter().enumerate() {
                let summary = match splitter {
                    Some(splitter) => {
                        let stretch = stretch::until(
                            splitter,
                            (times, &cells.bits[rows.start..]),
                            most,
                            last,
                        );
                        len = Some(stretch.len);
                        Summary::of_doubles(stretch)
                    }
                    None if cells.ty == ColumnType::Text => continue,
                    None => {
                        Summary::of(cells, rows.start..rows.start + *len.get_or_insert_with(count))
                    }
                };
                for ((census, _), place) in censuses.iter_mut().zip(places) {
                    census.columns[column].1[place].merge(&summary);
                }
            }
            let len = len.unwrap_or_else(count);
            for ((census, _), place) in censuses.iter_mut().zip(places) {
                census.rows[place] += len as u32;
            }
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
