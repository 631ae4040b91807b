//! Putting rows into a layout's order, which is (group, time at the grain, rank, time).
//!
//! The rows are dealt out to their ranks by counting. Those of one rank are then nearly always in
//! order of time already, and are cut into runs wherever a period of the grain ends. Only the runs,
//! of which there are far fewer than rows, are sorted by comparing.

use std::ops::Range;

use trefoil_model::Stamp;

use crate::rowset::{RowSet, Visibility};
use crate::series::Ranking;

/// The series that have rows in a segment, in its order.
pub struct Ranks {
    /// The series of each rank.
    pub series: Vec<u32>,
    /// The rank of each series that has one.
    pub of: Vec<u32>,
    /// The group of each rank, as the ranking numbers them.
    pub groups: Vec<u32>,
}

impl Ranks {
    pub fn new(ranking: &Ranking, is_present: impl Fn(u32) -> bool) -> Self {
        let mut ranks = Self { series: Vec::new(), of: vec![0; ranking.len()], groups: Vec::new() };
        let all = ranking.series.iter().zip(&ranking.groups);
        for (&id, &group) in all.filter(|&(&id, _)| is_present(id)) {
            ranks.of[id as usize] = ranks.series.len() as u32;
            ranks.series.push(id);
            ranks.groups.push(group);
        }
        ranks
    }
}

/// Rows of one series in one period of the grain, with rising times. All are live, or all replaced.
#[derive(Clone)]
pub struct SortedRun {
    pub rank: u32,
    pub is_replaced: bool,
    /// Positions in [`Sorter::rows`] and [`Sorter::times`].
    pub at: Range<usize>,
    period: i64,
}

/// What a sort must know besides the rows.
pub struct Order<'a> {
    pub ranks: &'a Ranks,
    pub grain: i64,
    pub max_run: usize,
    /// Rows that were replaced by then are left out.
    pub horizon: Stamp,
}

/// Sorts one set of rows after another, in the same memory.
#[derive(Default)]
pub struct Sorter {
    /// The result: runs in the layout's order, and the positions and the times of their rows.
    pub runs: Vec<SortedRun>,
    pub rows: Vec<u32>,
    pub times: Vec<i64>,
    /// The positions of the rows that were left out.
    pub expired: Vec<usize>,
    /// Where the next row goes, for each rank's live rows and then for its replaced ones.
    places: Vec<u32>,
}

impl Sorter {
    /// Takes rows whose ranks all lie in `some`.
    pub fn sort(&mut self, rows: &RowSet, some: Range<u32>, order: &Order) {
        self.deal(rows, some.clone(), order.ranks);
        self.times.clear();
        self.times.extend(self.rows.iter().map(|&row| rows.times[row as usize]));
        self.runs.clear();
        self.expired.clear();
        let mut start = 0;
        for pile in 0..self.places.len() {
            let (rank, is_replaced) = (some.start + pile as u32 / 2, pile % 2 == 1);
            let mut at = start..self.places[pile] as usize;
            start = at.end;
            if is_replaced && !at.is_empty() {
                // Those that one write replaced, or one write after another, make a run.
                self.sort_pile(rows, at.clone(), |row| {
                    (rows.visibility_of(row).until, rows.times[row])
                });
                let is_expired =
                    |&row: &usize| rows.visibility_of(row).above(order.horizon).is_none();
                let all = self.rows[at.clone()].iter().map(|&row| row as usize);
                self.expired.extend(all.take_while(is_expired).inspect(|_| at.start += 1));
            } else if !self.times[at.clone()].is_sorted() {
                self.sort_pile(rows, at.clone(), |row| (Visibility::NEVER, rows.times[row]));
            }
            self.cut(SortedRun { rank, is_replaced, at, period: 0 }, order);
        }
        let place = |run: &SortedRun| (order.ranks.groups[run.rank as usize], run.period);
        if !self.runs.is_sorted_by_key(place) {
            self.runs.sort_by_key(place);
        }
    }

    /// Deals the rows into piles, keeping their order, and leaves the end of each pile in `places`.
    fn deal(&mut self, rows: &RowSet, some: Range<u32>, ranks: &Ranks) {
        let is_replaced: Vec<u8> =
            rows.visibilities.iter().map(|it| it.is_replaced().into()).collect();
        let piles = rows.series.iter().zip(&rows.visibility).map(|(&id, &visibility)| {
            2 * (ranks.of[id as usize] - some.start) as usize
                + usize::from(is_replaced[visibility as usize])
        });
        self.places.clear();
        self.places.resize(2 * some.len(), 0);
        self.rows.resize(rows.len(), 0);
        let (places, sorted) = (&mut self.places[..], &mut self.rows[..]);
        piles.clone().for_each(|pile| places[pile] += 1);
        let mut count = 0;
        for place in places.iter_mut() {
            (*place, count) = (count, count + *place);
        }
        for (pile, row) in piles.zip(0..) {
            sorted[places[pile] as usize] = row;
            places[pile] += 1;
        }
    }

    fn sort_pile(&mut self, rows: &RowSet, at: Range<usize>, key: impl Fn(usize) -> (Stamp, i64)) {
        self.rows[at.clone()].sort_by_key(|&row| key(row as usize));
        for (time, &row) in self.times[at.clone()].iter_mut().zip(&self.rows[at]) {
            *time = rows.times[row as usize];
        }
    }

    /// Adds the runs of one pile.
    fn cut(&mut self, mut pile: SortedRun, order: &Order) {
        while !pile.at.is_empty() {
            let times = &self.times[pile.at.clone()];
            let mut times = &times[..times.len().min(order.max_run)];
            if pile.is_replaced {
                times = times.chunk_by(|a, b| a < b).next().unwrap_or(times);
            }
            let period = times[0].div_euclid(order.grain);
            let last = times[0].saturating_add(order.grain - 1 - times[0].rem_euclid(order.grain));
            let is_whole = times[times.len() - 1] <= last;
            let len = if is_whole { times.len() } else { times.partition_point(|&it| it <= last) };
            self.runs.push(SortedRun { at: pile.at.start..pile.at.start + len, period, ..pile });
            pile.at.start += len;
        }
    }
}
