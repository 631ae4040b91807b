//! Aggregating around [tombstones](crate::tombstone).
//!
//! Summaries still count the rows that a tombstone covers, until their segment is rewritten. So within the
//! time that tombstones touch, their series are set apart and taken from rows, leaving out the segments in which
//! a series has none left. All other series keep their summaries there, though not those of their cohorts.

use trefoil_kernels::bitset::BitSet;
use trefoil_model::TimeRange;

use crate::predicate::Predicate;
use crate::rowset::range_of;
use crate::series::Selection;
use crate::tombstone::Tombstones;
use crate::version::Version;

/// A range of time in which some of the series that a predicate wants have had rows deleted.
pub struct Deleted {
    pub time: TimeRange,
    /// The wanted series that have lost none.
    pub intact: Selection,
    /// The others, for each segment in which they may have rows left, with its position.
    pub remains: Vec<(usize, Selection)>,
}

impl Deleted {
    /// The part of `time` in which summaries would count deleted rows, if there is one.
    pub fn within(version: &Version, predicate: &Predicate, time: TimeRange) -> Option<Self> {
        let segments =
            || version.segments.iter().enumerate().filter(|(_, it)| it.time.overlaps(time));
        let all = segments().flat_map(|(_, segment)| segment.replacements.tombstones.iter());
        let all: Tombstones = all.cloned().collect();
        let hiding = Vec::from_iter(all.iter().filter(|it| it.hides_from(predicate, time)));
        hiding.first()?;
        let time =
            time.intersect(range_of(hiding.iter().flat_map(|it| [it.time.first, it.time.last])));

        let bound = version.dictionary.len();
        let touched = BitSet::of(bound, hiding.iter().flat_map(|it| it.series()));
        let wanted = predicate.series.as_ref().map(|series| series.sorted().into_owned());
        let wanted = wanted.unwrap_or_else(|| (0..bound as u32).collect());
        let (touched, intact): (Vec<u32>, _) =
            wanted.into_iter().partition(|&id| touched.contains(id));

        let remains = segments().filter_map(|(at, segment)| {
            let own = Some(segment.time.intersect(time)).filter(|own| !own.is_empty())?;
            let tombstones = segment.replacements.tombstones.as_of(predicate.stamp);
            let whole = Vec::from_iter(tombstones.filter(|it| it.time.intersect(own) == own));
            let left = touched.iter().copied().filter(|&id| !whole.iter().any(|it| it.has(id)));
            let left = Vec::from_iter(left);
            (!left.is_empty()).then(|| (at, Selection::of(bound, left)))
        });
        Some(Self { time, intact: Selection::of(bound, intact), remains: remains.collect() })
    }
}
