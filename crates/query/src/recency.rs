//! Which snapshot a connection reads at, when `trefoil.max_staleness` lets it be an old one.
//!
//! The node keeps a recent [`Cut`] that can be read without any leader. A connection may use it
//! unless it is too old, or would take the connection back behind its own writes or reads. Ages are
//! measured on this node's monotonic clock from before a stamp was asked for, so they err only
//! towards too old, and no wall clock matters.
//!
//! The connection's own last snapshot is a candidate too. Otherwise a busy connection that had once
//! taken a fresh stamp would stay ahead of every cut, by taking another for each query.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use trefoil_model::{Result, Stamp};

use crate::{Cluster, Cut, Settings, Snapshot};

/// No snapshot is promised to stay readable for longer.
const STALEST: Duration = Duration::from_secs(600);

/// What a connection has seen and done, which its reads must not go back behind. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct Recency(Arc<Mutex<Floor>>);

#[derive(Debug, Default)]
struct Floor {
    /// The highest stamp that it has read at.
    read: Stamp,
    /// When its last write ended. Any stamp that is asked for later is above all that it has saved.
    written: Option<Instant>,
    last_fresh: Option<Cut>,
}

/// It is not a setting, though it travels with them.
impl PartialEq for Recency {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for Recency {}

impl Recency {
    /// To be called when a write or a change to the catalog has ended, whatever its outcome.
    pub(crate) fn note_write(&self) {
        self.0.lock().written = Some(Instant::now());
    }
}

impl Floor {
    /// The newest snapshot at hand that is young enough at `now`, and not below the floor.
    fn choose(&self, cut: Option<&Cut>, now: Instant, allowed: Duration) -> Option<Snapshot> {
        let is_fit = |cut: &&Cut| {
            now.duration_since(cut.asked) < allowed.min(STALEST)
                && cut.snapshot.stamp >= self.read
                && self.written.is_none_or(|written| written < cut.asked)
        };
        let fit = cut.into_iter().chain(&self.last_fresh).filter(is_fit);
        fit.map(|cut| &cut.snapshot).max_by_key(|snapshot| snapshot.stamp).cloned()
    }
}

/// The snapshot for a query: the pinned one, an old one if that is allowed, or else a fresh one.
pub(crate) async fn snapshot(cluster: &dyn Cluster, settings: &Settings) -> Result<Snapshot> {
    if settings.snapshot.is_none() && !settings.max_staleness.is_zero() {
        let mut floor = settings.recency.0.lock();
        if let Some(old) =
            floor.choose(cluster.cut().as_ref(), Instant::now(), settings.max_staleness)
        {
            floor.read = old.stamp;
            return Ok(old);
        }
    }
    current_snapshot(cluster, settings).await
}

/// The pinned snapshot, or else a fresh one.
pub(crate) async fn current_snapshot(
    cluster: &dyn Cluster,
    settings: &Settings,
) -> Result<Snapshot> {
    let asked = Instant::now();
    let snapshot = cluster.snapshot(settings.snapshot).await?;
    let mut floor = settings.recency.0.lock();
    floor.read = floor.read.max(snapshot.stamp);
    if settings.snapshot.is_none() {
        floor.last_fresh = Some(Cut { snapshot: snapshot.clone(), asked });
    }
    Ok(snapshot)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_old_snapshot_is_used_only_if_it_is_young_enough_and_not_below_the_floor() {
        let start = Instant::now();
        let at = |second: i64| start + Duration::from_secs(second as u64);
        let cut = |second| Cut {
            snapshot: Snapshot { stamp: Stamp(second), catalog: Arc::default() },
            asked: at(second),
        };
        // The node's cut is from second 10.
        for (read, written, last_fresh, now, allowed, chosen) in [
            (0, None, None, 12, 5, Some(10)),
            (0, None, None, 16, 5, None),
            (0, None, None, 700, 3600, None),
            (10, Some(9), Some(8), 12, 5, Some(10)),
            (0, Some(11), None, 12, 5, None),
            (11, None, None, 12, 5, None),
            (11, None, Some(11), 12, 5, Some(11)),
            (11, Some(12), Some(11), 13, 5, None),
        ] {
            let (written, last_fresh) = (written.map(at), last_fresh.map(cut));
            let floor = Floor { read: Stamp(read), written, last_fresh };
            let snapshot = floor.choose(Some(&cut(10)), at(now), Duration::from_secs(allowed));
            assert_eq!(snapshot.map(|it| it.stamp.0), chosen, "{floor:?} at {now}");
        }
    }
}
