//! Reading summaries instead of rows.

use std::fs::File;
use std::ops::Range;

use trefoil_model::{Result, Stamp};

use super::page::{self, Page, Roster};
use super::reads::read_each;
use super::summary::Summary;
use super::{Segment, Tier};
use crate::cells::Cells;
use crate::directory::unreadable;
use crate::scan::Sieve;
use crate::series::SelectedRanks;

/// The rows that one series has in one period, and their summary in each wanted column.
pub struct Skimmed<'a> {
    pub series: u32,
    pub period: usize,
    pub rows: u32,
    pub summaries: &'a mut [Summary],
}

impl Segment {
    /// Whether its summaries are of the rows that were live at `stamp`, but for its marks.
    pub fn is_summarised_at(&self, stamp: Stamp) -> bool {
        stamp >= self.index.last_written.max(self.index.last_replaced)
    }

    /// The rosters of a tier that may have one of some ranks, or all. If it cannot tell, reading them will fail.
    pub fn rosters_matching(&self, tier: Tier, ranks: Option<&SelectedRanks>) -> Vec<usize> {
        let Some((ranks, places)) = ranks.and_then(|it| Some((it, self.places(tier).ok()?))) else {
            return (0..tier.rosters()).collect();
        };
        let ends = &places.roster_ends;
        ranks.among(ends, |&ends| ends).filter(|&at| ranks.any_in(ends[at])).collect()
    }

    /// Gives `visit` each series that passes and is in one of `rosters`, for each of `periods` in
    /// which it has rows, with a summary for each of `columns`.
    pub fn skim(
        &self,
        tier: Tier,
        rosters: &mut [usize],
        periods: Range<usize>,
        sieve: &Sieve,
        columns: &[Cells],
        mut visit: impl FnMut(Skimmed),
    ) -> Result<()> {
        let (index, path, places) = (&self.index, &*self.file.path, self.places(tier)?);
        let file = (&File::open(path).map_err(unreadable(path))?, path);
        let mut wanted: Vec<(usize, Roster)> = Vec::new();
        read_each(file, &places.rosters, rosters, |at, bytes| {
            wanted
                .push((at, page::decode_roster((index, tier), at, bytes, sieve.series.as_ref())?));
            Some(())
        })?;
        wanted.retain(|(_, roster)| !roster.is_empty());
        wanted.sort_unstable_by_key(|&(at, _)| at);

        let count = tier.rosters();
        let pages =
            periods.flat_map(|period| wanted.iter().map(move |(at, _)| period * count + at));
        let mut summaries = vec![Summary::default(); columns.len()];
        read_each(file, &places.pages, &mut pages.collect::<Vec<_>>(), |at, bytes| {
            let (number, roster) =
                &wanted[wanted.partition_point(|(other, _)| *other < at % count)];
            let page = Page::parse(bytes, tier.ranks_in(*number))?;
            let stored = columns.iter().map(|cells| page.column(cells.value));
            let mut stored = stored.collect::<Option<Vec<_>>>()?;
            for &(place, series) in roster {
                let (place, rows) = (usize::from(place), page.rows.get(place.into()));
                if rows == 0 {
                    continue;
                }
                for ((summary, column), cells) in summaries.iter_mut().zip(&mut stored).zip(columns)
                {
                    *summary = Summary::decode(column.record(place)?, cells.ty, rows)?;
                }
                visit(Skimmed { series, period: at / count, rows, summaries: &mut summaries });
            }
            Some(())
        })
    }
}
