//! How many partitions a cluster has room for, and who may use that room.
//!
//! Every replica takes some memory even while it sleeps, so each node says how many it can hold. Each
//! table *claims* the partitions that it has, or all that it will have once its retention is filled,
//! whichever is more. A window that fits within its table's claim is always opened. Anything else raises
//! the claims, and is allowed only up to a share of the room that depends on what it is for. So rows
//! with wrong dates run out of room first, then new tables, and current rows last.

use std::time::Duration;

use trefoil_model::{ErrorKind, NodeId, Problem, Result, Severity, Stamp, TableId, TimeRange};

use crate::{Catalog, REPLICAS, TableEntry, TrashItem, Window};

/// The replicas that a node is taken to have room for, until it has said.
const ASSUMED_CAPACITY: u64 = 16_384;
/// The shares of the room, in percent, up to which claims may be raised by a window of the past or the
/// future, by a table that is created, altered or restored, and by a current window.
const FOR_OTHER_WINDOWS: u64 = 80;
const FOR_TABLES: u64 = 90;
const FOR_CURRENT_WINDOWS: u64 = 100;
/// The share from which an operator is warned.
const WARNING: u64 = 70;
/// A window is current if it is this near to the present, and no more than three windows from it.
const CURRENT_WITHIN: Duration = Duration::from_secs(600);
/// Besides those that retention spans: the one that is partly expired, and the one opened ahead.
const SPARE_WINDOWS: u64 = 2;

/// How full a cluster is, in partitions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Usage {
    /// How many it has room for.
    pub room: u64,
    /// How many its tables have, or will have once their retention is filled.
    pub claimed: u64,
}

impl Usage {
    /// What to tell an operator, if the room is running out.
    pub fn problem(self) -> Option<Problem> {
        let Self { room, claimed } = self;
        (claimed >= self.share(WARNING)).then(|| {
            let is_full = claimed > self.share(FOR_TABLES);
            let severity = if is_full { Severity::Unhealthy } else { Severity::Warning };
            let message = format!(
                "tables claim {claimed} of the {room} partitions that the nodes have room for: from \
                 {} on, only current windows are opened. See system.tables, and drop a table, \
                 shorten a retention, raise max_replicas or add nodes",
                self.share(FOR_OTHER_WINDOWS)
            );
            severity.problem("replica_limit", message)
        })
    }

    pub(crate) fn share(self, percent: u64) -> u64 {
        self.room * percent / 100
    }
}

/// Whether a window holds the time `now`, or is near it.
pub fn is_current(window: TimeRange, now: i64) -> bool {
    let near = (CURRENT_WITHIN.as_micros() as i64).min(3 * (window.last - window.first + 1));
    window.overlaps(TimeRange { first: now - near, last: now + near })
}

fn count<'a>(windows: impl Iterator<Item = &'a std::sync::Arc<Window>>) -> u64 {
    windows.map(|window| window.partitions.len() as u64).sum()
}

impl TableEntry {
    /// The partitions that it has, or will have once its retention is filled.
    pub fn claim(&self) -> u64 {
        self.claim_with(0)
    }

    fn claim_with(&self, more: u64) -> u64 {
        let table = &self.table;
        if table.view().is_some() {
            return 0;
        }
        let window = table.time_window.as_micros();
        let kept = table.retention.map_or(1, |retention| retention.as_micros().div_ceil(window));
        let windows = kept.min(u32::MAX.into()) as u64 + SPARE_WINDOWS;
        (count(self.windows.values()) + more).max(windows * u64::from(table.shards))
    }
}

impl Catalog {
    /// How many replicas a node has room for.
    pub fn capacity_of(&self, node: NodeId) -> u64 {
        self.capacities.get(&node).copied().unwrap_or(ASSUMED_CAPACITY)
    }

    /// How full the cluster is. Replicas are spread evenly, so the smallest node decides.
    pub fn usage(&self) -> Usage {
        let smallest = self.staying_nodes().filter_map(|node| self.capacities.get(&node)).min();
        let replicas = smallest.copied().unwrap_or(ASSUMED_CAPACITY);
        let live = self.tables.values().filter(|entry| entry.dropped.is_none());
        Usage {
            room: replicas * self.staying_nodes().count().max(REPLICAS) as u64 / REPLICAS as u64,
            claimed: live.map(|entry| entry.claim()).sum(),
        }
    }

    fn staying_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.nodes.iter().filter(|(_, entry)| !entry.draining).map(|(&node, _)| node)
    }

    /// Fails unless a table may open these windows, which it lacks, at `stamp`.
    pub fn check_room(&self, table: TableId, windows: &[TimeRange], stamp: Stamp) -> Result<()> {
        let Some(entry) = self.tables.get(&table) else { return Ok(()) };
        let (name, more) =
            (&entry.table.name, windows.len() as u64 * u64::from(entry.table.shards));
        let are_current = windows.iter().all(|&window| is_current(window, self.time.at(stamp)));

        let (usage, rise) = (self.usage(), entry.claim_with(more) - entry.claim());
        let limit = usage.share(match are_current {
            true => FOR_CURRENT_WINDOWS,
            false if entry.restoring.is_some() && !self.replays_before(17) => FOR_TABLES,
            false => FOR_OTHER_WINDOWS,
        });
        if rise > 0 && usage.claimed + rise > limit {
            let kept = if are_current { "" } else { ", and the rest is kept for current rows" };
            return Err(ErrorKind::Overloaded
                .error(format!(
                    "no room for {more} more partitions of table \"{name}\": tables claim {} of \
                     the {limit} that may be used{kept}",
                    usage.claimed
                ))
                .with_hint(
                    "Check the rows' dates. Or drop a table, raise max_replicas or add nodes.",
                ));
        }
        Ok(())
    }

    /// Makes a change to a table's definition or windows, unless the claims would then be too high.
    pub(crate) fn if_it_fits(
        &mut self,
        change: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let mut changed = self.clone();
        change(&mut changed)?;
        let (before, after) = (self.usage(), changed.usage());
        let limit = after.share(FOR_TABLES);
        if after.claimed > before.claimed.max(limit) {
            return Err(ErrorKind::TooLarge
                .error(format!(
                    "the table would need {} more partitions, and the cluster has room for {} more",
                    after.claimed - before.claimed,
                    limit.saturating_sub(before.claimed)
                ))
                .with_hint(
                    "A table has `shards` partitions for each time_window of its retention. Use a \
                     longer time_window, fewer shards or a shorter retention, or raise max_replicas \
                     or add nodes.",
                ));
        }
        *self = changed;
        Ok(())
    }

    /// Purges the oldest of the trash, for as long as the nodes hold more than they have room for.
    pub(crate) fn purge_for_room(&mut self) {
        let held = self.tables.values().map(|entry| count(entry.all_windows())).sum::<u64>();
        let mut excess = held.saturating_sub(self.usage().room);
        if excess == 0 {
            return;
        }
        let is_needed = |item: &TrashItem| {
            let was_short = excess > 0;
            excess = excess.saturating_sub(item.partitions().count() as u64);
            was_short.then(|| item.key())
        };
        let keys: Vec<_> = self.trash().iter().map_while(is_needed).collect();
        keys.iter().for_each(|key| self.purge(key));
    }
}

#[cfg(test)]
mod tests {
    use trefoil_model::TableChanges;

    use super::*;
    use crate::example::{at, create_table, open_window_of};
    use crate::{Change, NodeEntry};

    const NOW: i64 = 1_000_000;
    const KEPT: TableId = TableId(1);
    const JUNK: TableId = TableId(2);

    /// Room for 100 partitions, of which a table with a retention claims 12 and one without claims 3.
    fn small_cluster() -> Catalog {
        let mut catalog = Catalog::default();
        catalog.nodes.insert(NodeId(1), NodeEntry::numbered(1, None).into());
        let capacity = Change::SetCapacity(NodeId(1), 100);
        for change in [capacity, create_table("kept", 1, Some(10)), create_table("junk", 1, None)] {
            catalog.apply(at(NOW), &change).unwrap();
        }
        catalog
    }

    fn open_until_refused(catalog: &mut Catalog, table: TableId, from: i64) -> usize {
        let opens = |&second: &i64| catalog.apply(at(NOW), &open_window_of(table, second)).is_ok();
        (from..).take_while(opens).count()
    }

    #[test]
    fn wrong_dates_run_out_of_room_first_and_never_take_what_a_table_has_claimed() {
        let mut catalog = small_cluster();
        assert_eq!(catalog.usage().problem(), None);
        assert_eq!(open_until_refused(&mut catalog, JUNK, 0), 68);
        assert!(catalog.usage().problem().is_some());
        catalog.apply(at(NOW), &create_table("new", 1, None)).unwrap();
        assert_eq!(open_until_refused(&mut catalog, JUNK, NOW), 4);
        catalog.apply(at(NOW), &Change::SetCapacity(NodeId(1), 88)).unwrap();
        assert_eq!(open_until_refused(&mut catalog, JUNK, NOW - 3), 1);
        assert_eq!(open_until_refused(&mut catalog, KEPT, NOW - 10), 12);
    }

    #[test]
    fn a_table_that_could_not_fill_its_retention_is_refused_and_one_may_always_shrink() {
        let mut catalog = small_cluster();
        let before = catalog.clone();
        let shards = |shards| {
            Change::AlterTable(KEPT, TableChanges { shards: Some(shards), ..Default::default() })
        };
        for change in [create_table("big", 2, Some(36)), shards(8)] {
            assert_eq!(catalog.apply(at(NOW), &change).unwrap_err().kind, ErrorKind::TooLarge);
            assert_eq!(catalog, before);
        }
        for change in [shards(7), Change::SetCapacity(NodeId(1), 10), shards(6)] {
            catalog.apply(at(NOW), &change).unwrap();
        }
    }

    #[test]
    fn the_trash_gives_up_its_room_only_when_it_is_needed() {
        let mut catalog = small_cluster();
        open_until_refused(&mut catalog, JUNK, 0);
        catalog.apply(at(NOW), &Change::DropTable(JUNK)).unwrap();
        catalog.apply(at(NOW), &create_table("next", 1, None)).unwrap();
        let next = catalog.table_at("next", at(NOW)).unwrap().id;
        for second in 1..=40 {
            catalog.apply(at(NOW), &open_window_of(next, second)).unwrap();
            assert_eq!(catalog.trash().is_empty(), 68 + second > 100);
        }
    }
}
