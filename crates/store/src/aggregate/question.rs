//! What one replica is asked, and what follows from that before any series is looked at.

use std::sync::Arc;

use trefoil_model::{
    ColumnSet, ColumnType, Condition, Filter, Grouping, Operand, Result, SpanRows, Stamp, TimeRange,
};

use super::cache::Cache;
use super::formulas::Aggregate;
use super::groups::Resolved;
use super::known::{Known, united};
use super::parts::{self, Kind, Part};
use crate::series::{Selection, Tags, bit_of};
use crate::value_column::ValueColumn;
use crate::version::Version;

/// First and last values are read from the rows of the periods at each end of an interval, so that
/// summaries save nothing unless it has more.
const PERIODS_FOR_ENDS: u64 = 4;

#[derive(Clone)]
pub struct Question {
    pub version: Arc<Version>,
    pub stamp: Stamp,
    pub filter: Filter,
    pub aggregate: Aggregate,
    pub parts: Vec<Part>,
    /// The values that are read, in order, as positions in [`Table::values`](trefoil_model::Table).
    pub values: Vec<usize>,
    /// Without one, no shortcut is taken.
    pub cache: Option<Cache>,
    /// Whether a [walk](super::walks) may be spared the rows that cannot matter to it.
    pub may_leap: bool,
}

/// What may stand in for rows: summaries at all, counts of whole stems, and summaries of whole cohorts.
#[derive(Clone, Copy)]
pub struct Shortcuts {
    pub summaries: bool,
    /// Whether a series' summary may turn out not to do, so that its rows are read after all.
    pub are_uncertain: bool,
    /// A period's summaries are used only in an interval that is at least so many times as long.
    pub periods_in_interval: u64,
    pub stems: bool,
    pub cohorts: bool,
    /// The tags that it tells apart, and the [first of the table's cohorts](trefoil_model::Table::first_cohort_tags).
    pub tags: [ColumnSet; 2],
}

impl Question {
    pub fn new(
        version: Arc<Version>,
        stamp: Stamp,
        (filter, aggregate): (&Filter, &Aggregate),
        cache: Option<&Cache>,
    ) -> Result<Self> {
        Ok(Self {
            parts: Part::all_for(&version.table, aggregate)?,
            values: parts::values_read(&version.table, &aggregate.grouping),
            version,
            stamp,
            filter: filter.clone(),
            aggregate: aggregate.clone(),
            cache: cache.cloned(),
            may_leap: true,
        })
    }

    pub fn without_leaps(&self) -> Self {
        Self { may_leap: false, ..self.clone() }
    }

    /// The question of its inner groups alone, in some of its time. Those of some buckets are `unneeded`.
    pub fn inner(&self, time: TimeRange, unneeded: TimeRange) -> Result<Self> {
        let known = (!unneeded.is_empty()).then(|| Known::new(self.stamp, unneeded));
        let aggregate = Aggregate { known, ..self.aggregate.inner() };
        let asked = (&Filter { time, ..self.filter.clone() }, &aggregate);
        let inner = Self::new(Arc::clone(&self.version), self.stamp, asked, self.cache.as_ref())?;
        Ok(Self { may_leap: self.may_leap, ..inner })
    }

    pub fn grouping(&self) -> &Grouping {
        &self.aggregate.grouping
    }

    /// Where a value column, given by its position in the table, is among those that are read.
    pub fn position_of(&self, column: usize) -> usize {
        let values = &self.version.table.values;
        self.values.iter().position(|&value| values[value] == column).expect("it is read")
    }

    /// An empty column for each of the values that are read.
    pub fn blank_values(&self) -> Vec<ValueColumn> {
        self.values.iter().map(|&at| ValueColumn::new(&self.version.table, at)).collect()
    }

    /// About the time of its stamp.
    pub fn now(&self) -> i64 {
        self.version.time_of(self.stamp)
    }

    /// No write of the replica is stamped between the two, so the answer is the same at either.
    pub fn effective_stamp(&self) -> Stamp {
        self.stamp.min(self.version.applied.stamp)
    }

    /// The known buckets in which these series' rows may have changed.
    pub fn changed(&self, series: Option<&Selection>) -> Vec<TimeRange> {
        let Some(Known { stamp, time, .. }) = self.aggregate.known else { return Vec::new() };
        let (since, grid) = (stamp.min(self.version.applied.stamp), self.grouping().answer().grid);
        match self.version.changes.between([since, self.effective_stamp()], time, series).zip(grid)
        {
            Some((touched, grid)) => {
                let touched = touched.iter().map(|it| it.time.intersect(time));
                united(touched.filter(|it| !it.is_empty()).map(|it| TimeRange {
                    first: grid.bucket(it.first).first,
                    last: grid.bucket(it.last).last,
                }))
            }
            None => vec![time],
        }
    }

    /// The parts of a range that are not in known buckets.
    pub fn unknown_in(&self, time: TimeRange) -> impl Iterator<Item = TimeRange> {
        let known = self.aggregate.known.as_ref();
        let all = Some(time).filter(|it| known.is_none() && !it.is_empty());
        known.into_iter().flat_map(move |known| known.lacking(time)).chain(all)
    }

    /// The tags by which it tells one of its series from another.
    pub fn telling_tags(&self) -> Tags {
        let table = &*self.version.table;
        let tags = parts::tags_read(table, self.grouping());
        tags.filter_map(|it| table.tags.iter().position(|&tag| tag == it))
            .fold(0, |all, tag| all | bit_of(table, tag))
    }

    /// If it has a group for each instant, and no condition that would leave few of those: about the rows of each.
    pub fn rows_of_an_instant(&self, resolved: &Resolved) -> Option<u64> {
        let grouping @ Grouping { row_keys, formulas, condition, .. } = self.grouping();
        let is_time = |&key: &usize| {
            formulas[key].columns == [self.version.table.time]
                && self.aggregate.formulas[key].data_type().is_temporal()
        };
        let is_by_instants = row_keys.iter().any(is_time)
            && grouping.spans.is_none()
            && !(condition.tests_values() || condition.on_rows.is_some());
        is_by_instants.then(|| resolved.len().div_ceil(resolved.groups.len().max(1)) as u64)
    }

    /// Whether it may be answered from [strips](crate::strip), which takes that a row has its cell before
    /// any formula has seen it, or else that it is [of one double](Self::is_of_one_double).
    pub fn suits_strips(&self) -> bool {
        let (table, grouping) = (&*self.version.table, self.grouping());
        let has =
            |column: &usize, ty| table.values.contains(column) && table.columns[*column].ty == ty;
        // Making a double of a float can change its NaN, which a formula might show.
        let mut read = grouping.formulas.iter().flat_map(|it| &it.columns);
        self.cache.is_some()
            && (!self.sorts_rows_by_formulas() || self.is_of_one_double())
            && !self.values.iter().any(|&at| has(&table.values[at], ColumnType::Text))
            && !read.any(|column| has(column, ColumnType::Float32))
    }

    /// Whether it takes a formula to tell whether a row counts, or in which cell.
    pub fn sorts_rows_by_formulas(&self) -> bool {
        let Grouping { row_keys, condition, .. } = self.grouping();
        !row_keys.is_empty() || condition.on_rows.is_some()
    }

    /// Whether one value of doubles is all that tells the rows of a place apart for it, and those may come in any order.
    pub fn is_of_one_double(&self) -> bool {
        let (table, grouping) = (&*self.version.table, self.grouping());
        let Some(column) = (self.values.len() == 1).then(|| table.values[self.values[0]]) else {
            return false;
        };
        let reads_it =
            |&formula: &usize| grouping.formulas[formula].columns.iter().all(|&it| it == column);
        let takes_it = |part: &Part| match (part.kind, part.of) {
            (Kind::First | Kind::Last | Kind::Members, _) => false,
            (_, Operand::Row) => true,
            (_, Operand::Column(it)) => it == column,
            (_, Operand::Formula(it)) => reads_it(&it),
        };
        table.columns[column].ty == ColumnType::Float64
            && !grouping.needs_only_latest()
            && grouping.constants.is_empty()
            && grouping.spans.is_none()
            && grouping.row_keys.iter().all(reads_it)
            && grouping.all_conditions().all(|it| it.on_rows.iter().all(reads_it))
            && grouping.conditions.iter().all(|it| it.on_tags.is_none())
            && self.parts.iter().all(takes_it)
    }

    pub fn shortcuts(&self) -> Shortcuts {
        let (table, grouping) = (&*self.version.table, self.grouping());
        let fits = grouping.fits_summaries_but_for_ends();
        let tests_values =
            grouping.all_conditions().any(Condition::tests_values) || grouping.spans.is_some();
        let rules_out = grouping.condition.tests_values()
            || grouping.spans.as_ref().is_some_and(|it| it.wanted == SpanRows::Inside);
        // Whatever is asked of the rows that pass, summaries can show that a series has none.
        // What they leave in doubt is read last, which is too late for a walk.
        let summaries = self.cache.is_some() && (fits || rules_out && !self.aggregate.has_walk());
        let tags = ColumnSet::from_iter(
            self.filter.tag_columns().chain(parts::tags_read(table, grouping)),
        );
        let knows_tags = table.tags.iter().all(|&it| it < ColumnSet::CAPACITY);
        let takes_sets = summaries && !tests_values && !grouping.has_ends() && knows_tags;
        Shortcuts {
            summaries,
            are_uncertain: tests_values,
            periods_in_interval: if fits && grouping.has_ends() { PERIODS_FOR_ENDS } else { 1 },
            stems: self.values.is_empty()
                && takes_sets
                && !table.tags.last().is_some_and(|&last| tags.contains(last)),
            cohorts: takes_sets,
            tags: [tags, table.first_cohort_tags()],
        }
    }
}
