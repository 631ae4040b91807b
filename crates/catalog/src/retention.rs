//! Expiring the windows that have outlived their table's retention.
//!
//! A window expires as one stamped change, like a dropped table: snapshots from that stamp on lack
//! it, earlier ones keep it, and it waits in the trash. Only the change's stamp says what
//! time it is, so every copy of the catalog expires the same windows, whatever its node's clock says.

use std::sync::Arc;

use trefoil_model::{Error, ErrorKind, Stamp, Table, TimeRange};

use crate::{Catalog, TableEntry};

/// Whether even the last microsecond of a window is older than the retention at the time `now`.
pub(crate) fn has_expired(table: &Table, window: TimeRange, now: i64) -> bool {
    window.last < table.accepted_times(now).first
}

/// What a write is told whose rows were accepted a moment before their window expired.
pub fn window_has_expired() -> Error {
    ErrorKind::TimeOutOfRange.error("some rows have just become older than the table's retention")
}

impl Catalog {
    /// Whether [`Change::Expire`](crate::Change::Expire) would do anything at `stamp`.
    pub fn has_anything_to_expire(&self, stamp: Stamp) -> bool {
        self.tables.values().any(|entry| {
            self.is_forgettable(entry, stamp)
                || entry.has_overdue_windows(stamp, self.time.for_retention(stamp))
                || self.expiring(entry, stamp).next().is_some()
        })
    }

    pub(crate) fn expire(&mut self, stamp: Stamp) {
        let forgotten = self.tables.values().filter(|it| self.is_forgettable(it, stamp));
        for id in Vec::from_iter(forgotten.map(|it| it.id)) {
            self.tables.remove(&id);
        }
        let now = self.time.for_retention(stamp);
        let due = self.tables.values().map(|entry| Vec::from_iter(self.expiring(entry, stamp)));
        let due = Vec::from_iter(due);
        for (entry, due) in self.tables.values_mut().map(Arc::make_mut).zip(due) {
            entry.forget_overdue(stamp, now);
            for first in due {
                entry.trash_window(stamp, first);
            }
        }
    }

    /// The starts of the windows that are due to expire. A dropped table stays as it was dropped.
    fn expiring(&self, entry: &TableEntry, stamp: Stamp) -> impl Iterator<Item = i64> {
        let now = self.time.for_retention(stamp);
        let is_seen = entry.dropped.is_none() && entry.restoring.is_none();
        let is_too_old = move |&time: &TimeRange| is_seen && has_expired(&entry.table, time, now);
        let too_old = entry.windows.values().map(|window| window.time).take_while(is_too_old);
        let free = too_old.map_while(move |time| match self.is_needed(entry, time, stamp) {
            true => self.is_passed_over(&entry.table, time, stamp).then_some(None),
            false => Some(Some(time.first)),
        });
        let is_spared = move |first: &i64| entry.trash.spared.get(first) > Some(&stamp);
        free.flatten().filter(move |first| !is_spared(first))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Change;
    use crate::example::{SECOND, TABLE, catalog_with_windows, open_window, seen_at};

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
    fn an_expired_window_serves_older_snapshots_and_is_forgotten_after_its_grace_period() {
        let (mut catalog, expiry) = (catalog_with_windows(1), Stamp(100 * SECOND));
        catalog.apply(expiry, &Change::Expire).unwrap();
        assert_eq!(seen_at(&catalog, Stamp(expiry.0 - 1)), [0]);
        assert_eq!((catalog.partitions().count(), catalog.trash().len()), (1, 1));

        let last_chance = expiry.plus(catalog.tables[&TABLE].table.window_grace());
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
