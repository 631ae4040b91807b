//! Finding the frames and summaries of a segment, a tract at a time, and gathering them into pages.
//!
//! A *tract* is some consecutive ranks over some whole periods. All its rows are surveyed before any
//! is coded. In each period the tracts come in order of rank, so a page is complete as soon as a
//! tract has reached its end, and only its bytes are kept.

use std::ops::Range;

use trefoil_model::{ColumnType, TimeRange};

use super::Periods;
use super::frame::Frame;
use super::page::{self, PAGE_RANKS};
use super::sort::Ranks;
use super::summary::Survey;
use crate::rowset::RowSet;

/// The live rows of some series in some periods, and their surveys in each column.
#[derive(Clone)]
struct Counts {
    rows: Vec<u32>,
    surveys: Vec<Vec<Survey>>,
}

impl Counts {
    fn clear(&mut self) {
        self.rows.clear();
        self.surveys.iter_mut().for_each(Vec::clear);
    }
}

pub struct Census {
    periods: Periods,
    types: Vec<ColumnType>,
    /// The tract at hand. Its *places* are its ranks in its first period, then in the next.
    tract: (Range<u32>, Range<usize>),
    counts: Counts,
    /// The frame of each place in each column, once the tract has been closed.
    pub frames: Vec<Vec<Frame>>,
    /// For each period, the pages that are complete, and the beginning of the next.
    pages: Vec<(Vec<Vec<u8>>, Counts)>,
}

impl Census {
    pub fn new(periods: Periods, types: Vec<ColumnType>) -> Self {
        let counts = Counts { rows: Vec::new(), surveys: vec![Vec::new(); types.len()] };
        let pages = vec![(Vec::new(), counts.clone()); periods.len()];
        let frames = vec![Vec::new(); types.len()];
        Self { periods, types, tract: (0..0, 0..0), counts, frames, pages }
    }

    /// Begins the tract of these ranks and of the periods that `time` touches.
    pub fn open(&mut self, ranks: Range<u32>, time: TimeRange) {
        let periods = self.periods.of(time.first)..self.periods.of(time.last) + 1;
        let places = ranks.len() * periods.len();
        self.tract = (ranks, periods);
        self.counts.clear();
        self.counts.rows.resize(places, 0);
        for (surveys, &ty) in self.counts.surveys.iter_mut().zip(&self.types) {
            surveys.resize_with(places, || Survey::new(ty));
        }
    }

    /// What to add to a rank, with wrapping, for its place in this period.
    #[inline]
    pub fn shift(&self, period: usize) -> u32 {
        let (ranks, periods) = &self.tract;
        (((period - periods.start) * ranks.len()) as u32).wrapping_sub(ranks.start)
    }

    /// Surveys those of some rows of the tract that are live. One that was replaced is stored whole
    /// unless it happens to fit.
    pub fn survey(&mut self, rows: &RowSet, instants: &[Range<usize>], ranks: &Ranks) {
        let mut period_of = self.periods.finder();
        for run in instants.iter().filter(|run| !rows.life_of(run.start).is_replaced()) {
            let shift = self.shift(period_of(rows.times[run.start]));
            let place = |&id: &u32| ranks.of[id as usize].wrapping_add(shift) as usize;
            let places = || rows.series[run.clone()].iter().map(place);
            places().for_each(|place| self.counts.rows[place] += 1);
            for (cells, surveys) in rows.values.iter().zip(&mut self.counts.surveys) {
                let all = places().zip(&cells.bits[run.clone()]);
                match cells.ty {
                    ColumnType::Text => {}
                    ty @ ColumnType::Float64 if !cells.has_nulls() => {
                        all.for_each(|(place, &bits)| surveys[place].add(ty, bits));
                    }
                    ty => {
                        let present = run.clone().zip(all).filter(|(row, _)| !cells.is_null(*row));
                        present.for_each(|(_, (place, &bits))| surveys[place].add(ty, bits));
                    }
                }
            }
        }
    }

    /// Ends the survey of a tract, in a segment of so many ranks.
    pub fn close(&mut self, all_ranks: u32) {
        for (frames, surveys) in self.frames.iter_mut().zip(&self.counts.surveys) {
            frames.clear();
            frames.extend(surveys.iter().map(Survey::frame));
        }
        let (ranks, periods) = self.tract.clone();
        let mut place = 0;
        for (pages, next) in &mut self.pages[periods] {
            let mut rank = ranks.start;
            assert_eq!(pages.len() * PAGE_RANKS + next.rows.len(), rank as usize, "tracts adjoin");
            while rank < ranks.end {
                let count = (PAGE_RANKS - next.rows.len()).min((ranks.end - rank) as usize);
                next.rows.extend(&self.counts.rows[place..place + count]);
                for (next, surveys) in next.surveys.iter_mut().zip(&self.counts.surveys) {
                    next.extend_from_slice(&surveys[place..place + count]);
                }
                (place, rank) = (place + count, rank + count as u32);
                if next.rows.len() == PAGE_RANKS || rank == all_ranks {
                    let columns = self.types.iter().zip(&next.surveys);
                    let columns = columns.map(|(&ty, surveys)| (ty, &surveys[..]));
                    page::encode(&next.rows, columns, pages.push_mut(Vec::new()));
                    next.clear();
                }
            }
        }
    }

    /// The bytes of a page, once every tract has been closed.
    pub fn page(&self, period: usize, roster: usize) -> &[u8] {
        &self.pages[period].0[roster]
    }
}
