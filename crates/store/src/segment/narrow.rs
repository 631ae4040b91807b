//! Ruling out series and blocks by their summaries, for a scan that limits a value.
//!
//! A search for readings above a limit finds them in few series, and in few of their periods. The
//! summaries say which.

use trefoil_model::{Result, ValueRange};

use super::Segment;
use super::blocks::Block;
use super::skim::Skimmed;
use crate::predicate::Predicate;
use crate::rowset::range_of;
use crate::series::Selection;
use crate::value_column::ValueColumn;
use crate::version::Version;

impl Segment {
    /// Drops those of `blocks` that have no row within the predicate's value ranges, and returns a predicate of
    /// only the series that may have one. There is none if summaries cannot tell.
    pub fn narrow(
        &self,
        version: &Version,
        predicate: &Predicate,
        blocks: &mut Vec<u32>,
    ) -> Result<Option<Predicate>> {
        if predicate.value_ranges.is_empty() || !self.is_summarised_at(predicate.stamp) {
            return Ok(None);
        }
        let (index, periods) = (&self.index, self.index.series.periods);
        let ranking = version.dictionary.ranking(&index.layout.order, index.series_bound as usize);
        let ranks_of = |ends: [u32; 2]| ends.map(|series| ranking.ranks[series as usize]);
        let lists = index.lists(&self.file.path, blocks)?;
        let bounds = || blocks.iter().map(|&block| lists.block(block).bounds);

        let time = range_of(bounds().flat_map(|it| [it.time.first, it.time.last]));
        let time = time.intersect(predicate.time);
        let reach = bounds().flat_map(|it| it.series).flat_map(ranks_of);
        let (lowest, highest) = (reach.clone().min(), reach.max());
        let mut rosters =
            self.rosters_matching(index.series, predicate.pruner(version).ranks_in(self));
        let places = self.places(index.series)?;
        rosters.retain(|&at| {
            let [first, last] = ranks_of(places.roster_ends[at]);
            Some(first) <= highest && Some(last) >= lowest
        });

        // The rank and the period of each summary that reaches into every value range.
        let mut found: Vec<(u32, usize)> = Vec::new();
        let columns = predicate
            .value_ranges
            .iter()
            .map(|range| ValueColumn::new(&version.table, range.value));
        let within = periods.of(time.first)..periods.of(time.last) + 1;
        let note = |Skimmed { series, period, summaries, .. }: Skimmed| {
            let mut pairs = predicate.value_ranges.iter().zip(&*summaries);
            if pairs.all(|(range, it): (&ValueRange, _)| range.overlaps(it.least, it.greatest)) {
                found.push((ranking.ranks[series as usize], period));
            }
        };
        self.skim(
            index.series,
            &mut rosters,
            within,
            predicate,
            &columns.collect::<Vec<_>>(),
            note,
        )?;
        found.sort_unstable();

        let has_any = |Block { bounds, .. }: &Block| {
            let own = periods.of(bounds.time.first)..=periods.of(bounds.time.last);
            bounds.series.map(ranks_of).into_iter().any(|[first, last]| {
                let from = &found[found.partition_point(|it| it.0 < first)..];
                from.iter().take_while(|it| it.0 <= last).any(|it| own.contains(&it.1))
            })
        };
        blocks.retain(|&block| has_any(lists.block(block)));
        found.dedup_by_key(|it| it.0);
        let series = found.iter().map(|it| ranking.series[it.0 as usize]).collect();
        let series = Some(Selection::of(index.series_bound as usize, series));
        Ok(Some(Predicate {
            stamp: predicate.stamp,
            time: predicate.time,
            series,
            value_ranges: Vec::new(),
        }))
    }
}
