//! Putting loose rows in order of rank and time, and cutting that into runs.
//!
//! The rows are dealt out to their ranks by counting. Those of one rank are then nearly always in
//! order of time already, and are cut into runs wherever a period of the grain ends.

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
    /// How many different groups they have.
    pub fn group_count(&self) -> u32 {
        self.groups.chunk_by(|a, b| a == b).count() as u32
    }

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

/// What a sort must know besides the rows.
pub struct Order<'a> {
    pub ranks: &'a Ranks,
    pub grain: i64,
    pub max_run: usize,
    /// Whether most runs are likely to go into [pages](super::value_pages), so that packing them would be a waste.
    pub has_pages: bool,
    /// Rows that were replaced by then are left out.
    pub horizon: Stamp,
}

impl Order<'_> {
    /// How many of some times make the next run. They rise, unless they are of replaced rows.
    #[inline]
    pub fn run_length(&self, times: &[i64], are_replaced: bool) -> usize {
        let mut times = &times[..times.len().min(self.max_run)];
        if are_replaced {
            times = times.chunk_by(|a, b| a < b).next().unwrap_or(times);
        }
        let last = times[0].saturating_add(self.grain - 1 - times[0].rem_euclid(self.grain));
        let is_whole = times[times.len() - 1] <= last;
        if is_whole { times.len() } else { times.partition_point(|&it| it <= last) }
    }
}

/// Sorts one set of rows after another, in the same memory.
#[derive(Default)]
pub struct Sorter {
    /// The result: the positions and the times of the rows.
    pub rows: Vec<u32>,
    pub times: Vec<i64>,
    /// The positions of the rows that were left out.
    pub expired: Vec<usize>,
    /// Where the next row goes, for each rank's live rows and then for its replaced ones.
    places: Vec<u32>,
}

impl Sorter {
    /// Takes rows whose ranks all lie in `some`.
    pub fn take(&mut self, rows: &RowSet, some: Range<u32>, ranks: &Ranks) {
        self.deal(rows, some, ranks);
        self.times.clear();
        self.times.extend(self.rows.iter().map(|&row| rows.times[row as usize]));
        self.expired.clear();
    }

    /// Sorts the live rows and the replaced ones of the rank at this position, and says where they are.
    #[inline]
    pub fn sort(&mut self, rows: &RowSet, at: usize, horizon: Stamp) -> [Range<usize>; 2] {
        let start = if at == 0 { 0 } else { self.places[2 * at - 1] as usize };
        let [middle, end] = [0, 1].map(|pile| self.places[2 * at + pile] as usize);
        let (live, mut replaced) = (start..middle, middle..end);
        if !self.times[live.clone()].is_sorted() {
            self.sort_pile(rows, live.clone(), |row| (Visibility::NEVER, rows.times[row]));
        }
        if !replaced.is_empty() {
            // Those that one write replaced, or one write after another, make a run.
            self.sort_pile(rows, replaced.clone(), |row| {
                (rows.visibility_of(row).until, rows.times[row])
            });
            let is_expired = |&row: &usize| rows.visibility_of(row).above(horizon).is_none();
            let all = self.rows[replaced.clone()].iter().map(|&row| row as usize);
            self.expired.extend(all.take_while(is_expired).inspect(|_| replaced.start += 1));
        }
        [live, replaced]
    }

    /// Deals the rows into piles, keeping their order, and leaves the end of each pile in `places`.
    fn deal(&mut self, rows: &RowSet, some: Range<u32>, ranks: &Ranks) {
        let is_replaced: Vec<u8> =
            rows.visibilities.iter().map(|it| it.is_replaced().into()).collect();
        let piles = rows.series.iter().zip(&rows.visibility).map(|(&id, &visibility)| {
            2 * (ranks.of[id as usize] - some.start) as usize
                + usize::from(is_replaced[visibility as usize])
        });
        deal(piles, 2 * some.len(), (&mut self.places, &mut self.rows));
    }

    fn sort_pile(&mut self, rows: &RowSet, at: Range<usize>, key: impl Fn(usize) -> (Stamp, i64)) {
        self.rows[at.clone()].sort_by_key(|&row| key(row as usize));
        for (time, &row) in self.times[at.clone()].iter_mut().zip(&self.rows[at]) {
            *time = rows.times[row as usize];
        }
    }
}

/// Sorts the positions of some items by which of `count` piles each is for, keeping their order, and notes where each
/// pile ends.
#[inline(always)]
pub fn deal(
    piles: impl ExactSizeIterator<Item = usize> + Clone,
    count: usize,
    (ends, sorted): (&mut Vec<u32>, &mut Vec<u32>),
) {
    ends.clear();
    ends.resize(count, 0);
    sorted.resize(piles.len(), 0);
    let (places, sorted) = (&mut ends[..], &mut sorted[..]);
    piles.clone().for_each(|pile| places[pile] += 1);
    let mut count = 0;
    for place in places.iter_mut() {
        (*place, count) = (count, count + *place);
    }
    for (pile, at) in piles.zip(0..) {
        sorted[places[pile] as usize] = at;
        places[pile] += 1;
    }
}
