//! The totals of whole dormant replicas.
//!
//! A window of 90 days takes in all of 89 of them. Their totals stay the same until a write comes, and
//! to recall those needs neither a replica's dictionary nor its tiles.

use std::collections::BTreeMap;

use trefoil_model::{Filter, Grouping, Stamp, TagSet, TagTest};

use super::times_held;
use crate::View;

/// An aggregate of all the times of a replica, as it was after one write.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Whole {
    replica: u64,
    write: Stamp,
    pub(super) filter: BTreeMap<usize, TagSet>,
    tests: Vec<TagTest>,
    grouping: Grouping,
}

impl View {
    /// What to [remember](super::Cache::remember) an aggregate's totals by, if it is one of those.
    pub fn whole(&self, stamp: Stamp, filter: &Filter, grouping: &Grouping) -> Option<Whole> {
        let (replica, write) = (self.0.changes.id, self.0.applied.stamp);
        let is_within = |held| filter.time.intersect(held) == held;
        let is_whole = self.is_dormant()
            && stamp >= write
            && filter.bands.is_empty()
            && is_within(times_held(&self.0));
        is_whole.then(|| Whole {
            replica,
            write,
            filter: filter.tags.clone(),
            tests: filter.tests.clone(),
            grouping: grouping.clone(),
        })
    }
}
