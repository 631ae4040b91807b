//! The totals of whole dormant replicas.
//!
//! A window of 90 days takes in all of 89 of them. Their totals stay the same until a write comes, and
//! to recall those needs neither a replica's dictionary nor its tiles.

use trefoil_model::{Filter, Stamp};

use super::cache::Key;
use super::{Aggregate, times_held};
use crate::View;

/// An aggregate of all the times of a replica, as it was after one write.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Whole {
    pub(super) key: Key,
    write: Stamp,
}

impl View {
    /// What to [remember](super::Cache::remember) an aggregate's totals by, if it is one of those.
    pub fn whole(&self, stamp: Stamp, filter: &Filter, aggregate: &Aggregate) -> Option<Whole> {
        let write = self.0.applied.stamp;
        let is_within = |held| filter.time.intersect(held) == held;
        let shares =
            aggregate.grouping.outer.as_ref().is_some_and(|outer| !outer.shared.is_empty());
        let is_whole =
            self.is_dormant() && stamp >= write && !shares && is_within(times_held(&self.0));
        // A key does not tell one list of spans from another.
        (is_whole && aggregate.grouping.spans.is_none())
            .then(|| Whole { key: Key::new(&self.0, filter, aggregate), write })
    }
}
