//! The buckets of a chart that its asker has kept, and which of those have changed.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_model::{Filter, Result, Stamp, TimeRange};

use super::question::Question;
use super::{Aggregate, Cache, Start};
use crate::View;

/// Whole buckets, as they were at a stamp that is no later than the query's. Totals may have any part
/// of their rows or none, and say instead which of them may have [changed](super::Totals::changed).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Known {
    /// When they were true.
    pub stamp: Stamp,
    /// Their time.
    pub time: TimeRange,
    /// Buckets of that time that are not known after all, in order and apart.
    pub gaps: Arc<[TimeRange]>,
}

impl Known {
    /// All the buckets of some time.
    pub fn new(stamp: Stamp, time: TimeRange) -> Self {
        Self { stamp, time, gaps: Arc::default() }
    }

    /// The parts of a range that are not known, in order.
    pub(super) fn lacking(&self, time: TimeRange) -> impl Iterator<Item = TimeRange> {
        let before = TimeRange { first: i64::MIN, last: self.time.first.saturating_sub(1) };
        let after = TimeRange { first: self.time.last.saturating_add(1), last: i64::MAX };
        let gaps = &self.gaps[self.gaps.partition_point(|gap| gap.last < time.first)..];
        let gaps = gaps.iter().copied().take_while(move |gap| gap.first <= time.last);
        let all = [before].into_iter().chain(gaps).chain([after]);
        all.map(move |it| it.intersect(time)).filter(|it| !it.is_empty())
    }
}

/// The times of some ranges, as others that are in order and apart.
pub(super) fn united(all: impl Iterator<Item = TimeRange>) -> Vec<TimeRange> {
    let mut all = Vec::from_iter(all.filter(|time| !time.is_empty()));
    all.sort_unstable_by_key(|time| time.first);
    all.dedup_by(|next, kept| {
        let meets = next.first <= kept.last.saturating_add(1);
        kept.last = if meets { kept.last.max(next.last) } else { kept.last };
        meets
    });
    all
}

impl View {
    /// What the totals of [`aggregate`](Self::aggregate) would say has [changed](super::Totals::changed), or
    /// more. It reads no file.
    pub fn changed(
        &self,
        stamp: Stamp,
        filter: &Filter,
        aggregate: &Aggregate,
        cache: Option<&Cache>,
    ) -> Result<Vec<TimeRange>> {
        self.0.check_readable(stamp)?;
        self.0.check_columns(aggregate.grouping.columns().chain(filter.tag_columns()))?;
        if !self.is_at_hand() {
            return Ok(self.changed_since(aggregate.known.as_ref()));
        }
        let question = Question::new(self.0.awake()?, stamp, (filter, aggregate), cache)?;
        question.version.check_tests(stamp, filter)?;
        Ok(question.changed(Start::of(&question)?.resolved.series.as_ref()))
    }

    /// All the known time, unless no write has come since.
    pub fn changed_since(&self, known: Option<&Known>) -> Vec<TimeRange> {
        Vec::from_iter(known.filter(|it| self.0.applied.stamp > it.stamp).map(|it| it.time))
    }
}
