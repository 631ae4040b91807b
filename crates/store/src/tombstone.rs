//! Range tombstones: notes that all the rows of some series, in a range of time, have been deleted.
//!
//! A tombstone is kept among the [replacements](crate::replacements) of each chunk and segment that was there when it was
//! applied, and covers every row of those. Rows that are written later go into others, which do not have
//! it. So it takes the same memory however many rows it covers. A flush or a merge gives each covered row
//! the tombstone's stamp as the end of its visibility, just as it does for a row that was replaced.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_model::{Stamp, TimeRange};

use crate::predicate::Predicate;
use crate::rowset::{RowSet, Visibility, runs};
use crate::series::Selection;

/// The rows of these series in this time were deleted at this stamp.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tombstone {
    pub until: Stamp,
    pub time: TimeRange,
    /// Ascending, and apart.
    series: Vec<Range<u32>>,
}

impl Tombstone {
    /// For the rows of a predicate, in a replica that has so many series.
    pub fn new(until: Stamp, predicate: &Predicate, all_series: usize) -> Self {
        let series = match predicate.series.as_ref().map(Selection::sorted) {
            None => std::iter::once(0..all_series as u32).collect(),
            Some(ids) => {
                let stretches = ids.chunk_by(|id, next| id + 1 == *next);
                stretches.map(|ids| ids[0]..ids[0] + ids.len() as u32).collect()
            }
        };
        Self { until, time: predicate.time, series }
    }

    pub fn has(&self, series: u32) -> bool {
        let next = self.series.partition_point(|stretch| stretch.end <= series);
        self.series.get(next).is_some_and(|stretch| stretch.start <= series)
    }

    pub fn series(&self) -> impl Iterator<Item = u32> {
        self.series.iter().cloned().flatten()
    }

    /// The least and the greatest of its series, unless it has none.
    pub fn ends(&self) -> Option<[u32; 2]> {
        Some([self.series.first()?.start, self.series.last()?.end - 1])
    }

    /// Whether it may hide a row that the predicate would otherwise pass in `time`.
    pub fn hides_from(&self, predicate: &Predicate, time: TimeRange) -> bool {
        let has_one =
            |wanted: &Selection| self.series.iter().any(|it| wanted.any_in([it.start, it.end - 1]));
        self.until <= predicate.stamp
            && self.time.overlaps(time)
            && predicate.series.as_ref().is_none_or(has_one)
    }
}

/// The tombstones on one chunk or segment, oldest first. Cheap to clone.
#[derive(Clone, Debug, Default)]
pub struct Tombstones(Option<Arc<[Arc<Tombstone>]>>);

impl FromIterator<Arc<Tombstone>> for Tombstones {
    fn from_iter<I: IntoIterator<Item = Arc<Tombstone>>>(tombstones: I) -> Self {
        let mut all = Vec::from_iter(tombstones);
        all.sort_by_key(|it| it.until);
        all.dedup_by_key(|it| it.until);
        Self((!all.is_empty()).then(|| all.into()))
    }
}

impl Tombstones {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    #[inline]
    pub fn iter(&self) -> std::slice::Iter<'_, Arc<Tombstone>> {
        self.0.as_deref().unwrap_or_default().iter()
    }

    /// The same, with so much added to their stamps.
    pub fn shifted(&self, shift: i64) -> Self {
        let shifted = |it: &Arc<Tombstone>| Tombstone {
            until: Stamp(it.until.0 + shift),
            ..Tombstone::clone(it)
        };
        self.iter().map(shifted).map(Arc::new).collect()
    }

    /// Those that had been applied by `stamp`.
    pub fn as_of(&self, stamp: Stamp) -> impl Iterator<Item = &Arc<Tombstone>> {
        self.iter().take_while(move |it| it.until <= stamp)
    }

    /// Takes out those of `rows` from `start` on that had been deleted by `stamp`.
    #[inline]
    pub fn remove_from(&self, rows: &mut RowSet, start: usize, stamp: Stamp) {
        if !self.is_empty() {
            let deleted = Vec::from_iter(self.find(rows, start, stamp).into_iter().map(|it| it.0));
            if !deleted.is_empty() {
                rows.remove(&deleted);
            }
        }
    }

    /// Ends the visibilities of the same rows instead, unless they had ended before.
    pub fn end_visibilities_in(&self, rows: &mut RowSet, start: usize, stamp: Stamp) {
        for (row, until) in self.find(rows, start, stamp) {
            if !rows.visibility_of(row).is_replaced() {
                rows.visibility[row] =
                    rows.add_visibility(Visibility { until, ..rows.visibility_of(row) });
            }
        }
    }

    /// Each of those rows, with the stamp of the first tombstone that covers it.
    pub fn find(&self, rows: &RowSet, start: usize, stamp: Stamp) -> Vec<(usize, Stamp)> {
        let (mut found, mut own) = (Vec::new(), Vec::new());
        for run in runs(&rows.series[if self.is_empty() { rows.len() } else { start }..]) {
            own.clear();
            own.extend(self.as_of(stamp).filter(|it| it.has(rows.series[start + run.start])));
            for row in (start + run.start..start + run.end).take_while(|_| !own.is_empty()) {
                let first = own.iter().find(|it| it.time.contains(rows.times[row]));
                found.extend(first.map(|it| (row, it.until)));
            }
        }
        found
    }
}
