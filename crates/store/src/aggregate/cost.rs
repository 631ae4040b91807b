//! What an aggregate would cost a replica that has none of its tiles.
//!
//! The window is divided between summaries and rows just as the [sweep](super::sweep) would divide it. But
//! no series is put in its group and no block is looked for, since a query asks this of three replicas
//! and will read only one. The rows that are left over cost their share of what a [scan](crate::read::estimate) would.

use trefoil_model::{
    Cost, Estimate, Filter, Function, Grouping, Measure, Operand, Result, TimeRange,
};

use super::question::Question;
use super::sources::{Source, Taken};
use super::summaries::divide;
use super::{Aggregate, Cache, MAX_INTERVALS, count_intervals, intervals, times_held};
use crate::View;
use crate::predicate::Predicate;
use crate::read::estimate::{BLOCKS, Survey, share_of_series};
use crate::rowset::Visibility;
use crate::value_column::ValueColumn;

/// Summaries settle a condition on the value for about this share of the rows.
const SETTLED: f64 = 0.5;
/// A search for the latest rows reads about this share of its window.
const SEARCHED: f64 = 1.0 / 16.0;
/// Strips decode and add so many values in the time of one that is by itself.
const STRIP_VALUES: u64 = 4;
const STRIP_ROWS: u64 = 12;

impl View {
    /// As [`estimate`](Self::estimate), but with the cost of an aggregate, which may use summaries if
    /// it has a `cache`.
    pub fn estimate_aggregate(
        &self,
        filter: &Filter,
        aggregate: &Aggregate,
        cache: Option<&Cache>,
    ) -> Result<Estimate> {
        self.0.check_columns(aggregate.grouping.columns().chain(filter.tag_columns()))?;
        let question =
            Question::new(self.0.awake()?, Visibility::NEVER, (filter, aggregate), cache)?;
        let predicate = Predicate::new(&question.version, Visibility::NEVER, filter);
        let survey = Survey::of(&question.version, &predicate, &question.values, BLOCKS);
        let mut estimate = survey.estimate();
        let of_rows = |cost| question.cost_of_rows(cost);
        (estimate.in_files, estimate.in_buffer) =
            (of_rows(estimate.in_files), of_rows(estimate.in_buffer));
        if estimate.blocks > 0 && cache.is_some() && question.grouping().needs_only_latest() {
            estimate.in_files = estimate.in_files.scaled(SEARCHED);
        } else if estimate.blocks > 0
            && let Some(cost) = cost_with_summaries(&question, &predicate, &survey)
        {
            estimate.in_files = cost;
        }
        Ok(estimate)
    }
}

impl Question {
    /// What it takes to aggregate rows, given what it takes to read them one by one.
    pub(super) fn cost_of_rows(&self, cost: Cost) -> Cost {
        let Grouping { measures, formulas, row_keys, .. } = self.grouping();
        let is_outlined = |formula: usize| {
            let compiled = &self.aggregate.formulas[formula];
            compiled.outline().is_some() || compiled.picks_by().is_some()
        };
        let in_strips = self.suits_strips();
        // Those that are worked out row by row, in simple operations.
        let is_dear = |it: &&Measure| matches!((it.function, it.of), (Function::Call { .. }, Operand::Formula(at)) if !(in_strips && is_outlined(at)));
        let calls = measures.iter().filter(is_dear).count() + row_keys.len();
        let (plain, rows) =
            (1 + measures.len() as u64 / 2, |each: u64| cost.rows.saturating_mul(each));
        if !in_strips {
            return Cost { rows: rows(plain + (formulas.len() + 4 * calls) as u64), ..cost };
        }
        let reads_values = |&at: &usize| {
            formulas[at].columns.iter().any(|it| !self.version.table.tags.contains(it))
        };
        let others =
            (0..formulas.len()).filter(reads_values).filter(|&at| !is_outlined(at)).count();
        Cost {
            values: cost.values / STRIP_VALUES,
            rows: rows(plain + STRIP_ROWS * (others + calls) as u64) / STRIP_ROWS,
            ..cost
        }
    }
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
    if !shortcuts.summaries || window.is_empty() || count_intervals(window, grid) > MAX_INTERVALS {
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
            Source::Segment(at) => question.cost_of_rows(survey.cost_in(at, time)),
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
