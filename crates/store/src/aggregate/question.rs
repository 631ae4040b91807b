//! What one replica is asked, and what follows from that before any series is looked at.

use std::sync::Arc;

use trefoil_model::{ColumnType, Filter, Grouping, Result, Stamp, TimeRange};

use super::cache::Cache;
use super::formulas::{Aggregate, Known};
use super::parts::{self, Part};
use super::totals::around;
use crate::series::{Selection, SeriesGrouping};
use crate::value_column::ValueColumn;
use crate::version::Version;

/// First and last values are read from the rows of the periods at each end of an interval, so that
/// summaries save nothing unless it has more.
const PERIODS_FOR_ENDS: u64 = 4;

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
        })
    }

    /// The question of its inner groups alone, in some of its time. Those of some buckets are `unneeded`.
    pub fn inner(&self, time: TimeRange, unneeded: TimeRange) -> Result<Self> {
        let known = (!unneeded.is_empty()).then_some(Known { stamp: self.stamp, time: unneeded });
        let aggregate = Aggregate { known, ..self.aggregate.inner() };
        let asked = (&Filter { time, ..self.filter.clone() }, &aggregate);
        Self::new(Arc::clone(&self.version), self.stamp, asked, self.cache.as_ref())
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

    /// A range around the known times in which these series' rows may have changed, if any may.
    pub fn changed(&self, series: Option<&Selection>) -> Option<TimeRange> {
        let (Known { stamp, time }, version) = (self.aggregate.known?, &self.version);
        let since = stamp.min(version.applied.stamp);
        match version.changes.between(since, self.effective_stamp(), series) {
            Some(touched) => around(touched.into_iter().map(|it| it.time.intersect(time))),
            None => Some(time),
        }
    }

    /// The parts of a range before the known buckets, and after them.
    pub fn unknown_in(&self, time: TimeRange) -> impl Iterator<Item = TimeRange> + use<> {
        let sides =
            self.aggregate.known.map_or([Some(time), None], |Known { time: known, .. }| {
                let before = TimeRange { first: i64::MIN, last: known.first.saturating_sub(1) };
                let after = TimeRange { first: known.last.saturating_add(1), last: i64::MAX };
                [before, after].map(|side| Some(side.intersect(time)))
            });
        sides.into_iter().flatten().filter(|side| !side.is_empty())
    }

    /// Whether it may be answered from [strips](crate::strip), which takes that a row has its cell before
    /// any formula has seen it.
    pub fn suits_strips(&self) -> bool {
        let (table, grouping) = (&*self.version.table, self.grouping());
        let has =
            |column: &usize, ty| table.values.contains(column) && table.columns[*column].ty == ty;
        // Making a double of a float can change its NaN, which a formula might show.
        let mut read = grouping.formulas.iter().flat_map(|it| &it.columns);
        self.cache.is_some()
            && grouping.row_keys.is_empty()
            && grouping.condition.on_rows.is_none()
            && !self.values.iter().any(|&at| has(&table.values[at], ColumnType::Text))
            && !read.any(|column| has(column, ColumnType::Float32))
    }

    pub fn shortcuts(&self) -> Shortcuts {
        let (table, grouping) = (&*self.version.table, self.grouping());
        let fits = grouping.fits_summaries_but_for_ends();
        let tests_values = grouping.all_conditions().any(|it| !it.on_values.is_empty());
        // Whatever is asked of the rows that pass, summaries can show that a series has none.
        let summaries = self.cache.is_some() && (fits || !grouping.condition.on_values.is_empty());
        let keeps = |series_grouping: SeriesGrouping| {
            let mut tags = self.filter.tag_columns().chain(parts::tags_read(table, grouping));
            summaries
                && !tests_values
                && !grouping.has_ends()
                && tags.all(|tag| series_grouping.keeps(table, tag))
        };
        Shortcuts {
            summaries,
            are_uncertain: tests_values,
            periods_in_interval: if fits && grouping.has_ends() { PERIODS_FOR_ENDS } else { 1 },
            stems: self.values.is_empty() && keeps(SeriesGrouping::Stem),
            cohorts: keeps(SeriesGrouping::Cohort),
        }
    }
}
