//! Finding the frames and summaries of a segment, a tract at a time, and gathering them into pages.
//!
//! A *tract* is some consecutive ranks over some whole periods. All its rows are surveyed before any
//! is coded. In each period the tracts come in order of rank, so a page is complete as soon as a
//! tract has reached its end, and only its bytes are kept.
//!
//! Finding a float's decimals takes a division, so only the extremes and the rows of a sample of times
//! choose a frame. Should another value have more decimals, it is stored whole. Summaries are exact.

use std::ops::Range;

use trefoil_model::{ColumnType, TimeRange};

use super::Periods;
use super::frame::Frame;
use super::page::{self, PAGE_RANKS};
use super::sort::Ranks;
use super::summary::{Gist, Survey};
use crate::cells::{Cells, float, is_float};
use crate::rowset::RowSet;

/// One time in 2 to this power is in the sample.
const SAMPLE_BITS: u32 = 3;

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
    pub periods: Periods,
    types: Vec<ColumnType>,
    /// The tract at hand. Its *places* are its ranks in its first period, then in the next.
    tract: (Range<u32>, Range<usize>),
    counts: Counts,
    /// For each column of floats, what has yet to be added to its surveys.
    gists: Vec<Vec<Gist>>,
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
        let gists = vec![Vec::new(); types.len()];
        Self { periods, types, tract: (0..0, 0..0), counts, gists, frames, pages }
    }

    /// Begins the tract of these ranks and of the periods that `time` touches.
    pub fn open(&mut self, ranks: Range<u32>, time: TimeRange) {
        let periods = self.periods.of(time.first)..self.periods.of(time.last) + 1;
        let places = ranks.len() * periods.len();
        self.tract = (ranks, periods);
        self.counts.clear();
        self.counts.rows.resize(places, 0);
        for (column, &ty) in self.types.iter().enumerate() {
            self.counts.surveys[column].resize_with(places, || Survey::new(ty));
            self.gists[column].clear();
            self.gists[column].resize_with(if is_float(ty) { places } else { 0 }, Gist::default);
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
        let (mut period_of, mut places) = (self.periods.finder(), Vec::new());
        for run in instants.iter().filter(|run| !rows.life_of(run.start).is_replaced()) {
            let time = rows.times[run.start];
            let (shift, counts) = (self.shift(period_of(time)), &mut self.counts.rows[..]);
            places.clear();
            places.extend(rows.series[run.clone()].iter().map(|&id| {
                let place = ranks.of[id as usize].wrapping_add(shift);
                counts[place as usize] += 1;
                place
            }));
            let columns = self.counts.surveys.iter_mut().zip(&mut self.gists);
            for (cells, (surveys, gists)) in rows.values.iter().zip(columns) {
                let column = Column { cells, surveys, gists, is_sampled: is_sampled(time) };
                match (cells.ty, cells.has_nulls()) {
                    (ColumnType::Text, _) => {}
                    (ty @ ColumnType::Float64, false) => column.add(ty, false, run, &places),
                    (ty, has_nulls) => column.add(ty, has_nulls, run, &places),
                }
            }
        }
    }

    /// Takes in a closed census of the same ranks, each of whose periods lies in one of its own.
    pub fn add_up(&mut self, finer: &Self) {
        let ranks = self.tract.0.len();
        for (period, from) in finer.tract.1.clone().zip((0..).step_by(ranks)) {
            let into = self.shift(self.periods.of(finer.periods.time(period).first)) as usize;
            for (into, from) in (into..into + ranks).zip(from..) {
                self.counts.rows[into] += finer.counts.rows[from];
                for (column, &ty) in self.types.iter().enumerate() {
                    let summary = finer.counts.surveys[column][from].summary();
                    self.counts.surveys[column][into].add_summary(ty, summary);
                }
            }
        }
    }

    /// Ends the survey of a tract, in a segment of so many ranks.
    pub fn close(&mut self, all_ranks: u32) {
        for (column, &ty) in self.types.iter().enumerate() {
            let (surveys, frames) = (&mut self.counts.surveys[column], &mut self.frames[column]);
            let gists = surveys.iter_mut().zip(&self.gists[column]);
            gists.for_each(|(survey, gist)| survey.add_gist(ty, gist));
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

/// By a hash, since readings and their times may well have a rhythm in common.
fn is_sampled(time: i64) -> bool {
    let mixed = (time as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (mixed ^ mixed >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93) >> (u64::BITS - SAMPLE_BITS) == 0
}

/// One column of an instant, and where it is surveyed.
struct Column<'a> {
    cells: &'a Cells,
    surveys: &'a mut [Survey],
    gists: &'a mut [Gist],
    is_sampled: bool,
}

impl Column<'_> {
    /// Inlined, so that there is a loop for the commonest type.
    #[inline(always)]
    fn add(self, ty: ColumnType, has_nulls: bool, rows: &Range<usize>, places: &[u32]) {
        for ((row, &place), &bits) in rows.clone().zip(places).zip(&self.cells.bits[rows.clone()]) {
            if has_nulls && self.cells.is_null(row) {
                continue;
            }
            if is_float(ty) && Gist::is_ordinary(float(ty, bits)) {
                self.gists[place as usize].add(float(ty, bits));
                if self.is_sampled {
                    self.surveys[place as usize].sample(bits);
                }
            } else {
                self.surveys[place as usize].add(ty, bits);
            }
        }
    }
}
