//! The times that a transaction's writes have computed from its clock, as by `date_trunc('second', now())`.
//!
//! Their values do not show where they came from, so they are noted where they are computed. They then count as the
//! clock's in any later write of the transaction, for the check of [ties](super::ties).

use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DataType, TimestampMicrosecondType};
use datafusion::common::ScalarValue;
use foldhash::HashSet;
use parking_lot::Mutex;
use trefoil_cluster::{Settings, Snapshot};
use trefoil_model::{ColumnType, Result};
use trefoil_plan::provenance::is_of_the_clock;
use trefoil_query::Engine;
use trefoil_scalar::TimeStyle;
use trefoil_sql::Query;
use trefoil_sql::lexer::mentions;

use super::{Destination, Load, convert};
use crate::Session;
use crate::replacements::named_in;

const MOST_LISTED: usize = 200_000;
/// Each function that reads the clock has one of these in its name.
const CLOCK_WORDS: [&str; 4] = ["now", "_timestamp", "localtime", "current_date"];

/// Clones share the times.
#[derive(Clone, Default)]
pub(crate) struct ComputedTimes(pub(super) Arc<Mutex<Times>>);

#[derive(Default)]
pub(super) struct Times {
    listed: HashSet<i64>,
    /// Covers those that came once the list was full.
    unlisted: Option<RangeInclusive<i64>>,
}

impl Times {
    pub fn contains(&self, time: &i64) -> bool {
        self.listed.contains(time) || self.unlisted.as_ref().is_some_and(|it| it.contains(time))
    }

    fn insert(&mut self, time: i64) {
        if self.listed.len() < MOST_LISTED {
            self.listed.insert(time);
        } else if !self.contains(&time) {
            let (first, last) = self.unlisted.take().map_or((time, time), |it| it.into_inner());
            self.unlisted = Some(first.min(time)..=last.max(time));
        }
    }
}

impl ComputedTimes {
    /// Notes an expression's values as a time column would store them, if they are times.
    pub(super) fn note(&self, values: &ArrayRef, style: TimeStyle) {
        if matches!(values.data_type(), DataType::Timestamp(..) | DataType::Date32)
            && let Ok(stored) = convert(values, ColumnType::Timestamp, style)
        {
            let (stored, mut times) =
                (stored.as_primitive::<TimestampMicrosecondType>(), self.0.lock());
            stored.iter().flatten().for_each(|time| times.insert(time));
        }
    }
}

/// Whether some SQL may call a function that reads the clock.
pub(super) fn mentions_clock(text: &str) -> bool {
    CLOCK_WORDS.iter().any(|word| mentions(text, word))
}

impl Load {
    /// Whether some SQL may read the clock, itself or through a view.
    pub(super) fn may_read_clock(&self, text: &str) -> bool {
        let snapshot @ Snapshot { catalog, .. } = &self.snapshot;
        let view_of = |id| catalog.tables.get(&id)?.table.query();
        let has_view_that_does = || {
            let sources = named_in(text, snapshot);
            sources.iter().filter_map(|it| view_of(it.0)).any(|it| mentions_clock(&it.text))
        };
        mentions_clock(text) || mentions(text, "select") && has_view_that_does()
    }

    /// The positions of a query's outputs that come of the clock. There are none to note if nothing will be checked
    /// for ties: neither this load, nor a later one of its transaction.
    pub(super) async fn outputs_of_the_clock(
        &self,
        (engine, settings): (&Arc<Engine>, &Settings),
        (query, parameters): (&Query, &[ScalarValue]),
    ) -> Result<Vec<usize>> {
        let is_last = matches!(self.destination, Destination::Transaction { commits: true, .. });
        let is_checked = self.ties.as_ref().is_some_and(|it| it.refuses);
        if is_last && !is_checked || !self.may_read_clock(&query.text) {
            return Ok(Vec::new());
        }
        let types = Vec::from_iter(parameters.iter().map(|it| Some(it.data_type())));
        let settings = Settings { plan_cache: false, ..settings.clone() };
        let described = Box::pin(engine.prepare(query, &types, &settings)).await?;
        let fields = described.schema.fields();
        Ok(Vec::from_iter((0..fields.len()).filter(|&at| is_of_the_clock(&fields[at]))))
    }
}

impl Session {
    /// Notes the value of an argument of `EXECUTE`, if its expression may have read the clock.
    pub fn note_argument(&self, expression: &str, value: &ScalarValue) {
        if mentions_clock(expression)
            && let Ok(value) = value.to_array()
        {
            self.transaction.computed_times.note(&value, self.time_style());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_beyond_the_list_are_covered_by_a_range() {
        let (mut times, most) = (Times::default(), MOST_LISTED as i64);
        (0..most + 2).for_each(|at| times.insert(2 * at));
        let found = [2, 3, 2 * most, 2 * most + 2, 2 * most + 3].map(|it| times.contains(&it));
        assert_eq!((found, times.listed.len()), ([true, false, true, true, false], MOST_LISTED));
    }
}
