//! A filter and a stamp, resolved for one replica.

use trefoil_model::{Filter, Stamp, TimeRange, ValueRange};

use crate::rowset::Visibility;
use crate::series::Selection;
use crate::version::Version;

/// Which rows a reader wants.
pub struct Predicate {
    /// Those that were live at this stamp,
    pub stamp: Stamp,
    /// lie in this range,
    pub time: TimeRange,
    /// and belong to one of these series, if any are named.
    pub series: Option<Selection>,
    /// Rows outside these may be left out.
    pub value_ranges: Vec<ValueRange>,
}

impl Predicate {
    /// Every row that is live now.
    pub const ALL: Self = Self {
        value_ranges: Vec::new(),
        stamp: Visibility::NEVER,
        time: TimeRange { first: i64::MIN, last: i64::MAX },
        series: None,
    };

    pub fn new(version: &Version, stamp: Stamp, filter: &Filter) -> Self {
        let series = Selection::matching(&version.dictionary, filter);
        let value_ranges =
            filter.value_ranges.iter().filter(|range| range.value < version.table.values.len());
        Self { stamp, time: filter.time, series, value_ranges: value_ranges.copied().collect() }
    }

    #[inline]
    pub fn wants(&self, series: u32) -> bool {
        self.series.as_ref().is_none_or(|selection| selection.contains(series))
    }
}
