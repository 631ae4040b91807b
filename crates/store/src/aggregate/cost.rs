//! What an aggregate would cost a replica that has none of its tiles.
//!
//! The window is divided between summaries and rows just as the [sweep](super::sweep) would divide it. But
//! no series is put in its group and no block is looked for, since a query asks this of three replicas
//! and will read only one. The rows that are left over cost their share of what a [scan](crate::read::estimate) would.

use trefoil_model::{Cost, Estimate, Filter, Function, Grouping, Result, TimeRange};

use super::question::Question;
use super::sources::{Source, Taken};
use super::summaries::divide;
use super::{Aggregate, Cache, MAX_CELLS, count_intervals, intervals, times_held};
use crate::View;
use crate::predicate::Predicate;
use crate::read::estimate::{BLOCKS, Survey, share_of_series};
use crate::rowset::Visibility;
use crate::value_column::ValueColumn;

/// Summaries settle a condition on the value for about this share of the rows.
const SETTLED: f64 = 0.5;
/// A search for the latest rows reads about this share of its window.
const SEARCHED: f64 = 1.0 / 16.0;

impl View {
    /// As [`estimate`](Self::estimate), but with the cost of an aggregate, which may use summaries if
    /// it has a `cache`.
    pub fn estimate_aggregate(
        &self,
        filter: &Filter,
        aggregate: &Aggregate,
        cache: Option<&Cache>,
    ) -> Result<Estimate> {
        let question =
            Question::new(self.0.awake()?, Visibility::NEVER, (filter, aggregate), cache)?;
        let predicate = Predicate::new(&question.version, Visibility::NEVER, filter);
        let survey = Survey::of(&question.version, &predicate, &question.values, BLOCKS);
        let mut estimate = survey.estimate();
        if estimate.blocks > 0 && cache.is_some() && question.grouping().needs_only_latest() {
            estimate.in_files = estimate.in_files.scaled(SEARCHED);
        } else if estimate.blocks > 0
            && let Some(cost) = cost_with_summaries(&question, &predicate, &survey)
        {
            estimate.in_files = cost;
        }
        for cost in [&mut estimate.in_files, &mut estimate.in_buffer] {
            cost.rows = cost.rows.saturating_mul(operations(question.grouping()));
        }
        Ok(estimate)
    }
}

/// About how many simple operations it takes to aggregate one row.
pub(super) fn operations(grouping: &Grouping) -> u64 {
    let calls = grouping.measures.iter().filter(|it| matches!(it.function, Function::Call { .. }));
    let dear = calls.count() + grouping.row_keys.len();
    (1 + grouping.measures.len() / 2 + grouping.formulas.len() + 4 * dear) as u64
}

/// That of the files, unless summaries are of no use.
fn cost_with_summaries(
    question: &Question,
    predicate: &Predicate,
    survey: &Survey,
) -> Option<Cost> {
    let (version, shortcuts, grid) =
        (&*question.version, question.shortcuts(), question.grouping().grid);
    let window: TimeRange = predicate.time.intersect(times_held(version));
    if !shortcuts.summaries || window.is_empty() || count_intervals(window, grid) > MAX_CELLS {
        return None;
    }
    let cells =
        Vec::from_iter(question.values.iter().map(|&at| ValueColumn::new(&version.table, at)));
    let (intervals, share) =
        (Vec::from_iter(intervals(window, grid)), share_of_series(version, predicate));
    let (mut cost, mut taken, mut pruner) =
        (Cost::default(), Taken::default(), predicate.pruner(version));
    for source in Source::all_in(version, window, Some(predicate)) {
        let file = source.file(version);
        let of_rows = |time| match source {
            Source::Segment(at) => survey.cost_in(at, time),
            Source::Rollup(_) => Cost::default(),
        };
        for time in taken.left_to(source, version, window) {
            let (marked, tiers) =
                (source.marked(version, predicate, time), shortcuts.tiers(file, predicate.stamp));
            let division = divide(
                &marked,
                tiers,
                time,
                (&intervals, shortcuts.periods_in_interval),
                (predicate, &cells),
            );
            cost += division.scanned.into_iter().map(of_rows).sum();
            for (tier, periods) in division.summarised {
                let (first, last) =
                    (tier.periods.time(periods.start), tier.periods.time(periods.end - 1));
                let time = time.intersect(TimeRange { first: first.first, last: last.last });
                taken.add(source, time);
                let rosters = file.rosters_matching(tier, pruner.ranks_in(file));
                cost += file.cost_of_summaries(tier, &rosters, periods, share);
                if shortcuts.are_uncertain {
                    cost += of_rows(time).scaled(1.0 - SETTLED);
                }
            }
        }
    }
    Some(cost)
}
