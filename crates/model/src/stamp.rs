//! Stamps: the one order of all writes and queries.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A place in the order of all writes and queries, issued by the catalog's leader.
///
/// Stamps only ever increase, whatever the clocks do. They count the microseconds for which the cluster
/// has been running, from the time of its founding, and the horizon goes by that. The catalog says which
/// time of day a stamp stands for, which is the same number until a long outage or a correction.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Stamp(pub i64);

impl Stamp {
    /// How far the horizon trails: the ten minutes that a snapshot is promised, and five more for a
    /// query that begins at the end of them.
    pub const HORIZON_LAG: Duration = Duration::from_secs(15 * 60);

    /// The stamp this much later.
    pub fn plus(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(micros(duration)))
    }

    /// The stamp this much earlier.
    pub fn minus(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(micros(duration)))
    }

    /// The oldest snapshot that must still be readable once this stamp has been issued.
    pub fn horizon(self) -> Self {
        self.minus(Self::HORIZON_LAG)
    }
}

impl fmt::Display for Stamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// What clients call a snapshot: `trefoil_snapshot()` gives it, and `trefoil.snapshot` pins it.
///
/// It is a [`Stamp`] plus a shift that the catalog keeps. The shift leaps whenever the cluster may have forgotten
/// stamps, so one that is issued again gets another id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SnapshotId(pub i64);

impl fmt::Display for SnapshotId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

pub(crate) fn micros(duration: Duration) -> i64 {
    i64::try_from(duration.as_micros()).unwrap_or(i64::MAX)
}
