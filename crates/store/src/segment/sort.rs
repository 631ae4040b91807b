//! Putting rows into a layout's order, which is (group, time, rank).
//!
//! What is sorted is not rows but *runs*: rows that are next to one another in the input and will be
//! in the output. Runs are dealt out to their groups, and each group is sorted on its own. Dealing
//! keeps their order and the sort finds what is already in order, so merging segments of this
//! layout takes time in proportion to their spans.

use std::ops::Range;

use super::page::PAGE_RANKS;
use crate::bitset::BitSet;
use crate::rowset::RowSet;
use crate::series::Ranking;

/// Consecutive rows of the input, of one time and life, with consecutive ranks in one page.
#[derive(Clone, Copy, Default)]
pub struct Run {
    pub time: i64,
    pub rank: u32,
    pub row: u32,
    pub len: u32,
    pub life: u32,
}

/// The series that have rows in a segment, in its order.
pub struct Ranks {
    /// The series of each rank.
    pub series: Vec<u32>,
    /// The rank of each series that has one.
    pub of: Vec<u32>,
    /// The group of each rank, counting only the groups that the segment has.
    pub groups: Vec<u32>,
    /// Whether a run may go on into each rank.
    joins: Vec<bool>,
}

impl Ranks {
    pub fn new(rows: &RowSet, members: &[Range<usize>], ranking: &Ranking) -> Self {
        let mut present = vec![false; ranking.len()];
        let mut replaced = Vec::new();
        for row in members.iter().cloned().flatten() {
            present[rows.series[row] as usize] = true;
            if rows.life_of(row).is_replaced() {
                replaced.push(rows.series[row]);
            }
        }
        // Two rows can have one key only if one is replaced. Keeping such series out of longer runs
        // means that no run overlaps another, so that sorting runs sorts their rows.
        let alone = BitSet::of(ranking.len(), replaced);

        let (series, groups, joins) = Default::default();
        let mut ranks = Self { series, of: vec![0; ranking.len()], groups, joins };
        let (mut group, mut previous) = (0, None);
        let all = ranking.series.iter().zip(&ranking.groups);
        for (&id, &id_group) in all.filter(|&(&id, _)| present[id as usize]) {
            let rank = ranks.series.len();
            let (previous_id, previous_group) =
                previous.replace((id, id_group)).unwrap_or((id, id_group));
            group += u32::from(id_group != previous_group);
            ranks.of[id as usize] = rank as u32;
            ranks.series.push(id);
            ranks.groups.push(group);
            ranks.joins.push(
                id_group == previous_group
                    && !rank.is_multiple_of(PAGE_RANKS)
                    && !alone.contains(id)
                    && !alone.contains(previous_id),
            );
        }
        ranks
    }

    /// The same rows that the ranks were made for, in order.
    pub fn sort(&self, rows: &RowSet, members: &[Range<usize>]) -> Vec<Run> {
        // There can be a run for each row, so they are counted first and dealt into one exact list.
        let mut places = vec![0; self.groups.last().map_or(0, |&last| last as usize + 1)];
        self.for_each_run(rows, members, |group, _| places[group] += 1);
        let mut count = 0;
        for place in &mut places {
            (*place, count) = (count, count + *place);
        }

        let mut runs = vec![Run::default(); count];
        self.for_each_run(rows, members, |group, run| {
            runs[places[group]] = run;
            places[group] += 1;
        });
        let mut start = 0;
        for end in places {
            runs[start..end].sort_by_key(|run| i128::from(run.time) << 32 | i128::from(run.rank));
            start = end;
        }
        runs
    }

    /// Gives `visit` each run, in the order of the input, after its group.
    fn for_each_run(
        &self,
        rows: &RowSet,
        members: &[Range<usize>],
        mut visit: impl FnMut(usize, Run),
    ) {
        for range in members {
            let (series, times) = (&rows.series[..range.end], &rows.times[..range.end]);
            let mut row = range.start;
            while row < range.end {
                let (rank, time, life) =
                    (self.of[series[row] as usize], times[row], rows.life[row]);
                let continues = |&(row, rank): &(usize, u32)| {
                    self.of[series[row] as usize] == rank
                        && self.joins[rank as usize]
                        && (times[row], rows.life[row]) == (time, life)
                };
                let len = 1 + (row + 1..range.end).zip(rank + 1..).take_while(continues).count();
                let run = Run { time, rank, row: row as u32, len: len as u32, life };
                visit(self.groups[rank as usize] as usize, run);
                row += len;
            }
        }
    }
}
