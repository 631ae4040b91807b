//! The statistics pass of the segment writer. It adds up a [summary](super::summary) of each rank in
//! each period of one tier, a run at a time, and makes the tier's pages.

use std::ops::Range;

use trefoil_exact::Splitter;
use trefoil_model::ColumnType;

use super::page::{self, PAGE_RANKS};
use super::{Periods, Summary};
use crate::value_column::ValueColumn;

/// The values of a block, ready to be added up.
pub struct Values<'a>(Vec<(&'a ValueColumn, Option<Splitter>)>);

impl<'a> Values<'a> {
    pub fn new(columns: &'a [ValueColumn]) -> Self {
        let splitter = |cells: &ValueColumn| {
            let is_plain = cells.ty == ColumnType::Float64 && !cells.has_nulls();
            is_plain.then(|| Splitter::for_bits(&cells.bits)).flatten()
        };
        Self(columns.iter().map(|cells| (cells, splitter(cells))).collect())
    }

    /// Adds a live run that has these `times`, from this `row` of the block on, to some censuses, each
    /// under a rank. The rows between two ends of anyone's periods are summed once for them all.
    #[inline]
    pub fn add_run<const N: usize>(
        &self,
        mut row: usize,
        mut times: &[i64],
        mut censuses: [(&mut Census, u32); N],
    ) {
        let mut periods = [0; N];
        while let [first, ..] = *times {
            let (mut places, mut last) = ([0; N], i64::MAX);
            for (at, (census, rank)) in censuses.iter().enumerate() {
                let (period, its_last) = census.period_of(first, periods[at]);
                (periods[at], last) = (period, last.min(its_last));
                places[at] = period * census.ranks + *rank as usize;
            }
            let is_whole = times[times.len() - 1] <= last;
            let within = || times.iter().take_while(|&&time| time <= last).count();
            let len = if is_whole { times.len() } else { within() };
            for ((census, _), place) in censuses.iter_mut().zip(places) {
                census.rows[place] += len as u32;
            }
            for (column, &(cells, splitter)) in self.0.iter().enumerate() {
                if cells.ty != ColumnType::Text {
                    let summary = Summary::of(cells, row..row + len, splitter);
                    for ((census, _), place) in censuses.iter_mut().zip(places) {
                        census.columns[column].1[place].merge(&summary);
                    }
                }
            }
            (times, row) = (&times[len..], row + len);
        }
    }
}

pub struct Census {
    pub periods: Periods,
    ranks: usize,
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
        Self { periods, ranks, rows: vec![0; places], columns: types.iter().map(column).collect() }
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

    /// The period of a time, and its last time. It is likely to be `guess`, or the next.
    #[inline]
    fn period_of(&self, time: i64, guess: usize) -> (usize, i64) {
        let is_it = |&period: &usize| self.periods.time(period).contains(time);
        let near = [guess, guess + 1].into_iter().find(is_it).filter(|&it| it < self.periods.len());
        let period = near.unwrap_or_else(|| self.periods.of(time));
        (period, self.periods.time(period).last.max(time))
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
