//! Reading summaries instead of rows.

use std::ops::Range;

use trefoil_model::{Result, Stamp};

use super::page::{self, Page, Roster};
use super::reads::read_each;
use super::summary::Summary;
use super::{Extent, Segment, Tier, malformed};
use crate::predicate::Predicate;
use crate::series::SelectedRanks;
use crate::value_column::ValueColumn;

/// The rows that one series has in one period, and their summary in each wanted column.
pub struct Skimmed<'a> {
    pub series: u32,
    pub period: usize,
    pub rows: u32,
    pub summaries: &'a mut [Summary],
}

impl Segment {
    /// Whether its summaries are of the rows that were live at `stamp`, but for its replacements.
    pub fn is_summarised_at(&self, stamp: Stamp) -> bool {
        stamp >= self.index.last_written.max(self.index.last_replaced)
    }

    /// The rosters of a tier that may have one of some ranks, or all. If it cannot tell, reading them will fail.
    pub fn rosters_matching(&self, tier: Tier, ranks: Option<&SelectedRanks>) -> Vec<usize> {
        let is_put_off = self.puts_off(self.index.tiers.get(tier.number).copied().into_iter());
        let Some((ranks, places)) =
            ranks.filter(|_| !is_put_off).and_then(|it| Some((it, self.places(tier).ok()?)))
        else {
            return (0..tier.rosters()).collect();
        };
        let ends = &places.roster_ends;
        ranks.among(ends, |&ends| ends).filter(|&at| ranks.any_in(ends[at])).collect()
    }

    /// Each of some rosters, and then its pages. They are read together, and a roster comes first.
    pub(super) fn extents_of_summaries(
        &self,
        tier: Tier,
        rosters: &[usize],
        periods: Range<usize>,
    ) -> Result<Vec<Extent>> {
        let (places, mut extents) = (self.places(tier)?, Vec::new());
        for &at in rosters {
            let pages =
                periods.clone().map(|period| places.pages.get(period * tier.rosters() + at));
            for extent in [places.rosters.get(at)].into_iter().chain(pages) {
                extents.push(*extent.ok_or_else(|| malformed(&self.file.path))?);
            }
        }
        Ok(extents)
    }

    /// Gives `visit` each series that passes and is in one of `rosters`, for each of `periods` in
    /// which it has rows, with a summary for each of `columns`.
    pub fn skim(
        &self,
        tier: Tier,
        rosters: &mut [usize],
        periods: Range<usize>,
        predicate: &Predicate,
        columns: &[ValueColumn],
        mut visit: impl FnMut(Skimmed),
    ) -> Result<()> {
        let (index, path) = (&self.index, &*self.file.path);
        let file = (&*self.opened.get(path)?, path);
        let (each, extents) =
            (periods.len() + 1, self.extents_of_summaries(tier, rosters, periods.clone())?);
        let mut decoded: Vec<Option<Roster>> = vec![None; rosters.len()];
        let mut summaries = vec![Summary::default(); columns.len()];
        read_each(file, &extents, &mut Vec::from_iter(0..extents.len()), |at, bytes| {
            let (number, roster) = (rosters[at / each], &mut decoded[at / each]);
            let Some(period) = (at % each).checked_sub(1).map(|nth| periods.start + nth) else {
                let wanted = predicate.series.as_ref();
                *roster = Some(page::decode_roster((index, tier), number, bytes, wanted)?);
                return Some(());
            };
            let page = Page::parse(bytes, tier.ranks_in(number))?;
            let stored = columns.iter().map(|cells| page.column(cells.value));
            let mut stored = stored.collect::<Option<Vec<_>>>()?;
            for &(place, series) in roster.as_ref()? {
                let (place, rows) = (usize::from(place), page.rows.get(place.into()));
                if rows == 0 {
                    continue;
                }
                for ((summary, column), cells) in summaries.iter_mut().zip(&mut stored).zip(columns)
                {
                    *summary = Summary::decode(column.record(place)?, cells.ty, rows)?;
                }
                visit(Skimmed { series, period, rows, summaries: &mut summaries });
            }
            Some(())
        })
    }
}
