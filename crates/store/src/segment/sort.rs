//! Putting rows into a layout's order, which is (group, time, rank).
//!
//! No two rows are compared. The rows of one time are put in order of rank by writing each into its
//! rank's place in a table, and reading the table back. That gives *runs* of consecutive ranks, in
//! order of time. There are far fewer of those than rows, and they are dealt out to their groups.

use std::ops::Range;

use super::page::PAGE_RANKS;
use crate::rowset::RowSet;
use crate::series::Ranking;

/// A time with fewer rows than one for so many ranks is sorted by comparing after all.
const SPARSE: usize = 512;

/// Rows of one time and life, with consecutive ranks in one group and one roster.
#[derive(Clone, Copy, Default)]
pub struct Run {
    pub time: i64,
    pub life: u32,
    pub rank: u32,
    /// Where its rows are in [`Sorter::rows`].
    pub start: u32,
    pub len: u32,
}

/// The series that have rows in a segment, in its order.
pub struct Ranks {
    /// The series of each rank.
    pub series: Vec<u32>,
    /// The rank of each series that has one.
    pub of: Vec<u32>,
    /// The group of each rank, as the ranking numbers them.
    pub groups: Vec<u32>,
    /// Whether a run may go on into each rank.
    joins: Vec<bool>,
}

impl Ranks {
    pub fn new(ranking: &Ranking, is_present: impl Fn(u32) -> bool) -> Self {
        let (series, groups, joins) = Default::default();
        let mut ranks = Self { series, of: vec![0; ranking.len()], groups, joins };
        let all = ranking.series.iter().zip(&ranking.groups);
        for (&id, &group) in all.filter(|&(&id, _)| is_present(id)) {
            let rank = ranks.series.len();
            ranks
                .joins
                .push(ranks.groups.last() == Some(&group) && !rank.is_multiple_of(PAGE_RANKS));
            ranks.of[id as usize] = rank as u32;
            ranks.series.push(id);
            ranks.groups.push(group);
        }
        ranks
    }
}

/// Sorts one set of rows after another, in the same memory.
#[derive(Default)]
pub struct Sorter {
    /// The result: runs in the layout's order, and the positions of their rows.
    pub runs: Vec<Run>,
    pub rows: Vec<u32>,
    /// The runs, in order of time.
    by_time: Vec<Run>,
    /// For the time at hand: each rank's row, a bit for each rank that has one, and then each rank
    /// with its row in the low half.
    table: Vec<u32>,
    taken: Vec<u64>,
    keys: Vec<u64>,
    /// Where runs begin among the keys.
    starts: Vec<u32>,
}

impl Sorter {
    /// Takes the rows with their [instants](RowSet::instants).
    pub fn sort(&mut self, rows: &RowSet, instants: &[Range<usize>], ranks: &Ranks) {
        self.table.resize(ranks.series.len(), 0);
        self.taken.resize(ranks.series.len().div_ceil(64), 0);
        self.rows.clear();
        self.by_time.clear();
        let mut instants: Vec<(i64, Range<usize>)> =
            instants.iter().map(|run| (rows.times[run.start], run.clone())).collect();
        instants.sort_by_key(|&(time, _)| time);
        for instants in instants.chunk_by(|a, b| a.0 == b.0) {
            self.sort_keys(rows, instants.iter().map(|(_, run)| run.clone()), ranks);
            self.add_runs(instants[0].0, rows, ranks);
        }
        self.deal(ranks);
    }

    /// Puts the rows of one time into `keys`.
    fn sort_keys(
        &mut self,
        rows: &RowSet,
        instants: impl Iterator<Item = Range<usize>> + Clone,
        ranks: &Ranks,
    ) {
        let Self { table, taken, keys, .. } = self;
        let key = |rank: usize, row: u32| (rank as u64) << 32 | u64::from(row);
        let ranked = |run: Range<usize>| {
            let first = run.start as u32;
            rows.series[run].iter().map(|&id| ranks.of[id as usize] as usize).zip(first..)
        };
        // Two rows can have one key only if one is replaced, so those stay out of the table.
        let is_sparse = instants.clone().map(|run| run.len()).sum::<usize>() * SPARSE < table.len();
        let is_tabled = |run: &Range<usize>| !is_sparse && !rows.life_of(run.start).is_replaced();

        keys.clear();
        let (mut least, mut greatest) = (usize::MAX, 0);
        for run in instants.clone().filter(is_tabled) {
            // Neighbours often share a word, which is gathered here instead of in memory.
            let (mut at, mut word) = (0, 0);
            for (rank, row) in ranked(run) {
                table[rank] = row;
                if rank / 64 != at {
                    taken[at] |= std::mem::take(&mut word);
                    at = rank / 64;
                }
                word |= 1 << (rank % 64);
                (least, greatest) = (least.min(at), greatest.max(at));
            }
            taken[at] |= word;
        }
        for (at, word) in taken.iter_mut().enumerate().take(greatest + 1).skip(least) {
            let mut word = std::mem::take(word);
            keys.extend((0..word.count_ones()).map(|_| {
                let rank = at * 64 + word.trailing_zeros() as usize;
                word &= word - 1;
                key(rank, table[rank])
            }));
        }

        let tabled = keys.len();
        let others = instants.filter(|run| !is_tabled(run)).flat_map(ranked);
        keys.extend(others.map(|(rank, row)| key(rank, row)));
        if keys.len() > tabled {
            keys.sort();
        }
    }

    /// Cuts `keys` into runs. Where they end cannot be predicted, so that is found without a branch.
    fn add_runs(&mut self, time: i64, rows: &RowSet, ranks: &Ranks) {
        let Self { keys, starts, .. } = self;
        let parts = |key: u64| ((key >> 32) as u32, rows.life[key as u32 as usize]);
        if starts.len() <= keys.len() {
            starts.resize(keys.len() + 1, 0);
        }
        let (mut count, mut expected) = (0, (u32::MAX, 0));
        for (at, &key) in (0..).zip(&*keys) {
            let (rank, life) = parts(key);
            starts[count] = at;
            let goes_on = (rank == expected.0) & (life == expected.1) & ranks.joins[rank as usize];
            (count, expected) = (count + usize::from(!goes_on), (rank + 1, life));
        }
        starts[count] = keys.len() as u32;

        let before = self.rows.len() as u32;
        self.by_time.extend(starts[..=count].windows(2).map(|ends| {
            let (rank, life) = parts(keys[ends[0] as usize]);
            Run { time, life, rank, start: before + ends[0], len: ends[1] - ends[0] }
        }));
        self.rows.extend(keys.iter().map(|&key| key as u32));
    }

    /// Sorts the runs by group, keeping their order within each.
    fn deal(&mut self, ranks: &Ranks) {
        let group = |run: &Run| ranks.groups[run.rank as usize] as usize;
        let groups = self.by_time.iter().map(group);
        let (first, last) = groups.fold((usize::MAX, 0), |(a, b), it| (a.min(it), b.max(it)));
        if first >= last {
            return std::mem::swap(&mut self.runs, &mut self.by_time);
        }
        let mut places = vec![0; last - first + 1];
        self.by_time.iter().for_each(|run| places[group(run) - first] += 1);
        let mut count = 0;
        for place in &mut places {
            (*place, count) = (count, count + *place);
        }
        self.runs.resize(count, Run::default());
        for run in &self.by_time {
            let place = &mut places[group(run) - first];
            self.runs[*place] = *run;
            *place += 1;
        }
    }
}
