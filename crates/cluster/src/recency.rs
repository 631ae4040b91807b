//! Which snapshot a connection reads at, when `trefoil.max_staleness` lets it be an old one.
//!
//! The node keeps a recent [`StaleSnapshot`] that can be read without any leader. A connection may use it
//! unless it is too old, or would take the connection back behind its own writes or reads. Ages are
//! measured on this node's monotonic clock from before a stamp was asked for, so they err only
//! towards too old, and no wall clock matters.
//!
//! The connection's own last snapshot is a candidate too. Otherwise a busy connection that had once
//! taken a fresh stamp would stay ahead of every stale snapshot, by taking another for each query.
//!
//! One that was asked for after a statement arrived is not stale at all, for that statement. So a
//! driver that sends `Parse` and `Execute` together pays for one stamp, and not for two.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use trefoil_catalog::{Catalog, Change};
use trefoil_model::{Client, Error, ErrorKind, FIRST_USER, Result, Stamp};

use crate::{Cluster, Settings, Snapshot, StaleSnapshot};

/// No snapshot is promised to stay readable for longer.
const STALEST: Duration = Duration::from_secs(600);

/// How long a fresh snapshot serves statements that had already arrived. It is their `now()`.
const SHARED_FOR: Duration = Duration::from_millis(100);

/// What a connection has seen and done, which its reads must not go back behind. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct Recency(Arc<Mutex<Floor>>);

#[derive(Debug, Default)]
struct Floor {
    /// The highest stamp that it has read at.
    read: Stamp,
    /// When its last write ended. Any stamp that is asked for later is above all that it has saved.
    written: Option<Instant>,
    last_fresh: Option<StaleSnapshot>,
    /// The time of its last snapshot.
    last_time: Option<i64>,
    /// That of the statement before, which preparing the next one must not replace.
    earlier_time: Option<i64>,
    /// When the statement that is running had arrived by.
    arrived: Option<Instant>,
}

/// It is not a setting, though it travels with them.
impl PartialEq for Recency {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for Recency {}

impl Recency {
    /// To be called before each statement is run, with a moment at which the client had sent it.
    pub fn note_arrival(&self, arrived: Instant) {
        let mut floor = self.0.lock();
        floor.arrived = Some(arrived);
        floor.earlier_time = floor.earlier_time.or(floor.last_time);
    }

    /// The time of the first statement that has read at a snapshot since this was last called.
    pub fn take_last_time(&self) -> Option<i64> {
        let mut floor = self.0.lock();
        floor.earlier_time.take().or(floor.last_time.take())
    }

    /// The latest snapshot that has been read at.
    pub fn last_read(&self) -> Stamp {
        self.0.lock().read
    }

    /// To be called when a write or a change to the catalog has ended, whatever its outcome.
    pub fn note_write(&self) {
        self.0.lock().written = Some(Instant::now());
    }
}

impl Floor {
    /// The newest snapshot at hand that is young enough at `now`, and not below the floor.
    fn choose(
        &self,
        stale: Option<&StaleSnapshot>,
        now: Instant,
        allowed: Duration,
    ) -> Option<Snapshot> {
        let is_fit = |stale: &&StaleSnapshot| {
            let is_fresh = self.arrived.is_some_and(|arrived| arrived < stale.asked);
            let allowed = if is_fresh { allowed.max(SHARED_FOR) } else { allowed };
            now.duration_since(stale.asked) < allowed.min(STALEST)
                && stale.snapshot.stamp >= self.read
                && self.written.is_none_or(|written| written < stale.asked)
        };
        let fit = stale.into_iter().chain(&self.last_fresh).filter(is_fit);
        fit.map(|stale| &stale.snapshot).max_by_key(|snapshot| snapshot.stamp).cloned()
    }
}

/// The snapshot for a query: the pinned one, an old one if that is allowed, or else a fresh one.
pub async fn snapshot(cluster: &dyn Cluster, settings: &Settings) -> Result<Snapshot> {
    // An older snapshot could lack the windows that the transaction has written to.
    if settings.snapshot.is_none() && settings.own_writes.is_empty() {
        let stale = (!settings.max_staleness.is_zero()).then(|| cluster.stale_snapshot()).flatten();
        let mut floor = settings.recency.0.lock();
        // A forced recovery ends the connection's own last snapshot too.
        if let Some(old) = floor.choose(stale.as_ref(), Instant::now(), settings.max_staleness)
            && cluster.catalog().check_barrier(old.stamp).is_ok()
            && settings.clearance.admits(&old, &cluster.catalog())
            && !predates_role(cluster, settings, old.stamp)
        {
            (floor.read, floor.last_time) = (old.stamp, Some(old.now()));
            return Ok(old);
        }
    }
    current_snapshot(cluster, settings).await
}

/// Fails unless this node has had the current catalog within the [lease](Change::RIGHTS_LEASE), or gets it now.
///
/// A node that is cut off cannot know who has lost a right meanwhile. It goes on serving the first user, who can lose none.
pub async fn confirm_rights(cluster: &dyn Cluster, client: Option<&Client>) -> Result<()> {
    let Some(client) = client.filter(|it| it.user != FIRST_USER) else { return Ok(()) };
    if cluster.catalog_age() >= Change::RIGHTS_LEASE {
        let hint =
            format!("Until it reaches a majority, this node serves only user \"{FIRST_USER}\".");
        let snapshot = cluster.snapshot(None).await.map_err(|error| error.with_hint(hint))?;
        crate::rights::holder(&snapshot.catalog, client)?;
    }
    Ok(())
}

fn predates_role(cluster: &dyn Cluster, settings: &Settings, stamp: Stamp) -> bool {
    let catalog = cluster.catalog();
    let mut names = settings.client.iter().flat_map(|it| [&*it.user, it.current_user()]);
    names.any(|it| catalog.was_promoted_after(it, stamp))
}

/// What to tell a client that has pinned no snapshot of a statement's `error`.
///
/// Replicas refuse a statement that a forced recovery has overtaken as they do an old pin. But this
/// client has nothing to correct, and need only send it again, as after any other outage.
pub fn for_unpinned(error: Error) -> Error {
    if !Catalog::is_refusal_by_barrier(&error) {
        return error;
    }
    ErrorKind::Unavailable
        .error("the cluster was recovered or lost power while the statement ran")
        .with_hint("Send it again.")
}

/// The pinned snapshot, or else a fresh one.
pub async fn current_snapshot(cluster: &dyn Cluster, settings: &Settings) -> Result<Snapshot> {
    let asked = Instant::now();
    let snapshot = cluster.snapshot(settings.snapshot).await?;
    if settings.snapshot.is_some() && predates_role(cluster, settings, snapshot.stamp) {
        let message = "permission denied: your role was granted after this snapshot";
        return Err(ErrorKind::Forbidden.error(message).with_hint("Take a new one."));
    }
    let mut premises = settings.own_writes.values().flat_map(|it| &it.premises);
    premises.try_for_each(|it| it.check_for_query(&snapshot.catalog, snapshot.stamp))?;
    let mut floor = settings.recency.0.lock();
    floor.read = floor.read.max(snapshot.stamp);
    floor.last_time = Some(snapshot.now());
    if settings.snapshot.is_none() {
        floor.last_fresh = Some(StaleSnapshot { snapshot: snapshot.clone(), asked });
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
        let stale = |second| StaleSnapshot {
            snapshot: Snapshot { stamp: Stamp(second), catalog: Arc::default() },
            asked: at(second),
        };
        // The node's stale snapshot is from second 10.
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
            let (written, last_fresh) = (written.map(at), last_fresh.map(stale));
            let floor = Floor { read: Stamp(read), written, last_fresh, ..Floor::default() };
            let snapshot = floor.choose(Some(&stale(10)), at(now), Duration::from_secs(allowed));
            assert_eq!(snapshot.map(|it| it.stamp.0), chosen, "{floor:?} at {now}");
        }
    }

    #[test]
    fn a_fresh_snapshot_is_used_again_only_for_a_statement_that_had_arrived_before_it() {
        let start = Instant::now();
        let at = |millis| start + Duration::from_millis(millis);
        let snapshot = Snapshot { stamp: Stamp(7), catalog: Arc::default() };
        for (arrived, written, now, is_used) in [
            (9, None, 11, true),
            (10, None, 11, false),
            (11, None, 11, false),
            (9, Some(11), 12, false),
            (9, None, 500, false),
        ] {
            let floor = Floor {
                last_time: None,
                earlier_time: None,
                read: Stamp(7),
                written: written.map(at),
                last_fresh: Some(StaleSnapshot { snapshot: snapshot.clone(), asked: at(10) }),
                arrived: Some(at(arrived)),
            };
            assert_eq!(floor.choose(None, at(now), Duration::ZERO).is_some(), is_used, "{floor:?}");
        }
    }
}
