//! The statistics pass of the segment writer. It adds up a [summary](super::summary) of each rank in
//! each period of one tier, a run at a time, and makes the tier's pages.

use std::ops::Range;

use trefoil_model::ColumnType;

use super::page::{self, PAGE_RANKS};
use super::{Periods, Summary};
use crate::cells::Cells;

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

    /// Takes in a live run that has these `times`, and whose values are in `values` from `row` on.
    pub fn add_run(&mut self, rank: u32, mut times: &[i64], values: &[Cells], mut row: usize) {
        let mut period = self.periods.of(times[0]);
        while let [first, ..] = *times {
            if first > self.periods.time(period).last {
                period = self.periods.of(first);
            }
            let last = self.periods.time(period).last.max(first);
            let is_whole = times[times.len() - 1] <= last;
            let within = || times.iter().take_while(|&&time| time <= last).count();
            let len = if is_whole { times.len() } else { within() };
            let place = period * self.ranks + rank as usize;
            self.rows[place] += len as u32;
            for ((_, summaries), cells) in self.columns.iter_mut().zip(values) {
                if let Some(summary) = summaries.get_mut(place) {
                    summary.add_all(cells, row..row + len);
                }
            }
            (times, row) = (&times[len..], row + len);
            period = (period + 1).min(self.periods.len() - 1);
        }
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

    /// Takes in a census of the same ranks, each of whose periods lies in one of its own.
    pub fn add_up(&mut self, finer: &Self) {
        for (place, &rows) in finer.rows.iter().enumerate() {
            let period = self.periods.of(finer.periods.time(place / self.ranks).first);
            let summaries = finer.columns.iter().filter_map(|(_, all)| all.get(place));
            self.add_summaries((place % self.ranks, period), rows, summaries)
                .expect("a segment has fewer than 2^32 rows");
        }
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
