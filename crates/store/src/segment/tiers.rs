//! A segment's summaries, of its series and of their [cohorts](crate::series::SeriesGrouping).
//!
//! A *tier* is a summary of each of some ranks in each of some periods, kept in [pages](super::page).
//! The first is that of the series. Where several series make a cohort there
//! are further tiers, whose ranks are cohorts, each under its leader's name.
//!
//! Those are a few per cent of a segment, and are as quick to read in one layout as in another. So
//! when a replica is lost, the panels that cover whole sites or fleets hardly notice.

use serde::{Deserialize, Serialize};
use trefoil_model::{ColumnSet, ColumnType, TimeRange};

use super::cached::Part;
use super::census::Census;
use super::page::PAGE_RANKS;
use super::{Extent, Periods, Ranks};
use crate::series::{Dictionary, Ranking};

/// The lengths of cohorts' periods in a segment, in microseconds. Each divides the next.
pub const COHORT_PERIODS: [i64; 4] = [10_000_000, 60_000_000, 300_000_000, 3_600_000_000];
/// Cohorts get tiers if they have so many series on average, and a summary stands for so many rows.
const MIN_SERIES: usize = 3;
const MIN_ROWS: u64 = 128;
/// A tier has at least so many times the periods of the next.
const MIN_STEP: usize = 3;
/// No tier has more summaries than this in all its columns, since they are added up in memory.
pub const MAX_SUMMARIES: usize = 1 << 20;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Tier {
    /// Its position among those of its segment.
    pub(super) number: usize,
    pub ranks: u32,
    pub periods: Periods,
}

impl Tier {
    pub fn is_of_cohorts(self) -> bool {
        self.number > 0
    }

    pub(super) fn rosters(self) -> usize {
        (self.ranks as usize).div_ceil(PAGE_RANKS)
    }

    /// The ranks in the roster at this position.
    pub(super) fn ranks_in(self, roster: usize) -> usize {
        PAGE_RANKS.min(self.ranks as usize - roster * PAGE_RANKS)
    }
}

/// Where a tier lies in its file.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Places {
    pub rosters: Vec<Extent>,
    /// The first and last series of each roster.
    pub roster_ends: Vec<[u32; 2]>,
    /// The page of each roster in the first period, then in the next, and so on.
    pub pages: Vec<Extent>,
}

impl Places {
    pub fn extents(&self) -> impl Iterator<Item = Extent> {
        self.rosters.iter().chain(&self.pages).copied()
    }
}

impl Part for Places {
    fn bytes(&self) -> usize {
        size_of_val(&*self.rosters) + size_of_val(&*self.roster_ends) + size_of_val(&*self.pages)
    }
}

/// The tiers of cohorts that a segment is to have, as its rows come.
pub struct Muster {
    /// Those in which the series of a cohort agree.
    pub tags: ColumnSet,
    /// Its series are the leaders, and every other series has its leader's rank.
    ranks: Ranks,
    /// The finest first. That one takes the rows.
    censuses: Vec<Census>,
}

impl Muster {
    /// For so many `rows` of some series in `time`, unless no tier of these `lengths` is worth having.
    pub fn new(
        (dictionary, ranking, tags): (&Dictionary, &Ranking, ColumnSet),
        series: &[u32],
        (time, rows): (TimeRange, u64),
        (types, lengths): (&[ColumnType], &[i64]),
    ) -> Option<Self> {
        let all = dictionary.read();
        let leaders = Vec::from_iter(series.iter().copied().map(all.cohort_leader(tags)));
        drop(all);
        let mut leads = vec![false; ranking.len()];
        leaders.iter().for_each(|&leader| leads[leader as usize] = true);
        let mut ranks = Ranks::new(ranking, |id| leads[id as usize]);
        for (&id, &leader) in series.iter().zip(&leaders) {
            ranks.of[id as usize] = ranks.of[leader as usize];
        }

        let open = |periods: Periods| Census::new(periods, ranks.series.len(), types);
        let chosen = choose((time, rows), series.len(), ranks.series.len(), (types.len(), lengths));
        let censuses: Vec<Census> = chosen.into_iter().map(open).collect();
        (!censuses.is_empty()).then_some(Self { tags, ranks, censuses })
    }

    /// Those of the finest tier.
    pub(crate) fn periods(&self) -> Periods {
        self.censuses[0].periods
    }

    /// The census that takes the rows, and the rank there of a series' cohort.
    pub(crate) fn finest(&mut self, series: u32) -> (&mut Census, u32) {
        (&mut self.censuses[0], self.ranks.of[series as usize])
    }

    /// The census of each tier, the coarsest first, and their ranks, unless a cohort has too many rows
    /// to count.
    pub(super) fn finish(mut self) -> Option<(Vec<Census>, Ranks)> {
        for at in 1..self.censuses.len() {
            let (finer, rest) = self.censuses.split_at_mut(at);
            rest[0].add_up(&finer[at - 1])?;
        }
        self.censuses.reverse();
        Some((self.censuses, self.ranks))
    }
}

/// The periods of each tier of cohorts, the finest first.
fn choose(
    (time, rows): (TimeRange, u64),
    series: usize,
    cohorts: usize,
    (columns, lengths): (usize, &[i64]),
) -> Vec<Periods> {
    let mut chosen: Vec<Periods> = Vec::new();
    for periods in lengths.iter().filter_map(|&length| Periods::on_grid(time, length)) {
        if series >= MIN_SERIES * cohorts
            && rows >= MIN_ROWS * cohorts as u64 * periods.len() as u64
            && cohorts * periods.len() * columns <= MAX_SUMMARIES
            && chosen.last().is_none_or(|finer| finer.len() >= MIN_STEP * periods.len())
        {
            chosen.push(periods);
        }
    }
    chosen
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_cohorts_get_tiers_that_are_far_apart() {
        for (case, seconds, every, series, expected) in [
            ("a flush", 30, 1, 50, &[3, 1][..]),
            ("five minutes", 300, 1, 50, &[30, 5, 1]),
            ("a reading a minute", 3_600, 60, 50, &[12, 1]),
            ("small cohorts", 300, 1, 8, &[5, 1]),
            ("hardly cohorts", 3_600, 1, 2, &[]),
            ("strays", 300, 300, 50, &[]),
        ] {
            let time = TimeRange { first: 0, last: seconds * 1_000_000 - 1 };
            let rows = (10 * series as i64 * seconds / every) as u64;
            let found = choose((time, rows), 10 * series, 10, (1, &COHORT_PERIODS));
            assert_eq!(Vec::from_iter(found.iter().map(|it| it.len())), expected, "{case}");
        }
    }
}
