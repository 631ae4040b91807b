//! Dropping the windows that have outlived their table's retention.
//!
//! A window expires as one stamped change, like a dropped table: snapshots from that stamp on lack
//! it, and earlier ones keep it until the horizon has passed them. Only the change's stamp says what
//! time it is, so every copy of the catalog expires the same windows, whatever its node's clock says.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_model::{Error, ErrorKind, Stamp, Table, TimeRange};

use crate::{Catalog, TableEntry, Window};

/// A window that only older snapshots see. It takes no writes, and is not repaired.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Expired {
    /// Snapshots from this stamp on lack it.
    pub at: Stamp,
    /// Its partitions, as they were then.
    pub window: Arc<Window>,
}

/// Whether even the last microsecond of a window is older than the retention.
pub(crate) fn has_expired(table: &Table, window: TimeRange, now: Stamp) -> bool {
    window.last < table.accepted_times(now).first
}

/// What a write is told whose rows were accepted a moment before their window expired.
pub fn window_has_expired() -> Error {
    ErrorKind::TimeOutOfRange.error("some rows have just become older than the table's retention")
}

impl Catalog {
    /// Whether [`Change::Expire`](crate::Change::Expire) would do anything at `now`.
    pub fn has_anything_to_expire(&self, now: Stamp) -> bool {
        self.tables.values().any(|entry| {
            entry.is_forgettable(now)
                || entry.oldest_has_expired(now)
                || entry.expired.first().is_some_and(|oldest| oldest.at < now.horizon())
        })
    }

    pub(crate) fn expire(&mut self, now: Stamp) {
        self.tables.retain(|_, entry| !entry.is_forgettable(now));
        for entry in self.tables.values_mut().map(Arc::make_mut) {
            entry.expired.retain(|expired| expired.at >= now.horizon());
            while entry.oldest_has_expired(now) {
                let oldest = entry.windows.pop_first();
                entry.expired.extend(oldest.map(|(_, window)| Expired { at: now, window }));
            }
        }
    }
}

impl TableEntry {
    /// The table with the windows that a snapshot at `stamp` sees, some of which may have expired since.
    pub fn as_of(self: &Arc<Self>, stamp: Stamp) -> Arc<Self> {
        let mut then = self.clone();
        for Expired { window, .. } in self.expired.iter().filter(|expired| stamp < expired.at) {
            Arc::make_mut(&mut then).windows.insert(window.time.first, window.clone());
        }
        then
    }

    /// Whether no snapshot that can still be read at `now` sees the table.
    fn is_forgettable(&self, now: Stamp) -> bool {
        self.dropped.is_some_and(|dropped| dropped < now.horizon())
    }

    fn oldest_has_expired(&self, now: Stamp) -> bool {
        self.windows.values().next().is_some_and(|it| has_expired(&self.table, it.time, now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Change;
    use crate::example::{SECOND, TABLE, catalog_with_windows, open_window};

    /// The second at which each window that a snapshot sees begins.
    fn seen_at(catalog: &Catalog, stamp: Stamp) -> Vec<i64> {
        catalog.tables[&TABLE].as_of(stamp).windows.keys().map(|first| first / SECOND).collect()
    }

    #[test]
    fn a_window_expires_only_once_its_last_microsecond_is_too_old() {
        for (now, left) in [
            (61 * SECOND - 1, vec![0, 1, 2]),
            (61 * SECOND, vec![1, 2]),
            (62 * SECOND, vec![2]),
            (999 * SECOND, vec![]),
        ] {
            let mut catalog = catalog_with_windows(3);
            assert_eq!(catalog.has_anything_to_expire(Stamp(now)), left.len() < 3);
            catalog.apply(Stamp(now), &Change::Expire).unwrap();
            assert_eq!(seen_at(&catalog, Stamp(now)), left);
            assert!(!catalog.has_anything_to_expire(Stamp(now)));
        }
    }

    #[test]
    fn an_expired_window_serves_older_snapshots_until_the_horizon_passes() {
        let (mut catalog, expiry) = (catalog_with_windows(1), Stamp(100 * SECOND));
        catalog.apply(expiry, &Change::Expire).unwrap();
        assert_eq!(seen_at(&catalog, Stamp(expiry.0 - 1)), [0]);
        assert_eq!((catalog.partitions().count(), catalog.live_partitions().count()), (1, 0));

        let last_chance = expiry.plus(Stamp::HORIZON_LAG);
        assert!(!catalog.has_anything_to_expire(last_chance));
        assert!(catalog.has_anything_to_expire(Stamp(last_chance.0 + 1)));
        catalog.apply(Stamp(last_chance.0 + 1), &Change::Expire).unwrap();
        assert_eq!(catalog.partitions().count(), 0);
    }

    #[test]
    fn a_write_that_raced_with_the_expiry_does_not_open_the_window_again() {
        let mut catalog = catalog_with_windows(1);
        catalog.apply(Stamp(61 * SECOND), &Change::Expire).unwrap();
        let refusal = catalog.apply(Stamp(61 * SECOND + 1), &open_window(0)).unwrap_err();
        assert_eq!(refusal.kind, ErrorKind::TimeOutOfRange);
    }
}
