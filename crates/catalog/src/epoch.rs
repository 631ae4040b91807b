//! Epochs: the periods between a cluster's forced recoveries.
//!
//! A cluster that is restored from copies, or carries on without the catalog's majority, may have
//! forgotten changes that some disk still remembers. Versions of the catalog, ids and positions in logs
//! would then each have two meanings. So such a recovery begins a new epoch, and nodes of different
//! epochs exchange nothing but introductions. Versions are compared only within one epoch.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_model::format::{Until15, since_15};
use trefoil_model::{ColumnEdit, ColumnType, Edit, Stamp, Table, TableId};

use crate::stamps::LEASE;
use crate::{Catalog, ClusterId, Partition, Window};

/// The first id of an epoch is a multiple of this, so ids that were given out and forgotten are not
/// used again, and one can tell from an id whether it is older than a recovery.
const ID_GAP: u64 = 1_000_000;

/// What a disk is to a recovery. Where a recovery's disks differ, the later kind here counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Basis {
    /// A copy that an operator has trusted, to replace the cluster that it came from.
    #[default]
    Copies,
    /// A disk that the earlier epoch was running on.
    Originals,
    /// A copy that an operator has trusted, to begin a cluster of its own.
    Clone,
}

/// An epoch, as the random ids of the recoveries that led to it. A new cluster has had none.
///
/// A count would not do: two recoveries that were made from the same copy would have the same one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch {
    ids: Vec<u64>,
    passwords: Until15<Vec<u64>>,
    bases: Vec<Basis>,
    /// When the last recovery was made, by its nodes' clocks, but always after the one before it.
    #[serde(deserialize_with = "since_15")]
    began: i64,
}

impl Epoch {
    /// How many recoveries led to it.
    pub fn number(&self) -> usize {
        self.ids.len()
    }

    /// Tells it from every other epoch of its cluster.
    pub fn id(&self) -> u64 {
        self.ids.last().copied().unwrap_or(0)
    }

    /// The id that a cluster has in this epoch, given the one that it was `founded` with.
    pub fn cluster_id(&self, founded: ClusterId) -> ClusterId {
        /// It is odd, so that different epochs give different ids, and large, so that they look different.
        const SPREAD: u128 = 0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835;
        ClusterId(founded.0 ^ u128::from(self.id()).wrapping_mul(SPREAD))
    }

    /// Whether one or more recoveries led from the `earlier` epoch to this one.
    pub fn follows(&self, earlier: &Self) -> bool {
        self != earlier && self.ids.starts_with(&earlier.ids)
    }

    /// The epoch that a recovery with this random id begins.
    pub fn next(&self, id: u64) -> Self {
        let mut next = self.clone();
        next.ids.push(id);
        next.bases.push(Basis::default());
        next
    }

    /// Notes what the last recovery was made from, and when.
    pub fn note_recovery(&mut self, basis: Basis, now: i64) {
        self.bases.last_mut().into_iter().for_each(|last| *last = basis);
        self.began = self.began.max(now);
    }

    /// The id of the recovery that cloned its cluster, if one did.
    fn cloning(&self) -> Option<u64> {
        self.bases.iter().rposition(|&it| it == Basis::Clone).map(|at| self.ids[at])
    }

    /// Whether its cluster began as a clone of another.
    pub fn is_clone(&self) -> bool {
        self.cloning().is_some()
    }

    /// Whether a clone was made on the way from either epoch to the other.
    pub fn is_stranger_to(&self, other: &Self) -> bool {
        self.cloning() != other.cloning()
    }

    /// Whether the nodes of the `other` epoch must give way to this one.
    ///
    /// Of any two that are no strangers, just one replaces the other, whatever the clocks said. They only choose
    /// between separate recoveries, of which the later is taken for what the operator wants.
    pub fn replaces(&self, other: &Self) -> bool {
        let rank = |it: &Self| (it.began, it.number(), it.id());
        !self.is_stranger_to(other) && rank(self) > rank(other)
    }

    /// Whether a cluster that was `founded` with one id has the `named` one, or has replaced the one that had it.
    pub fn succeeds(&self, founded: ClusterId, named: ClusterId) -> bool {
        let up_to = |number: usize| Self {
            ids: self.ids[..number].to_vec(),
            bases: self.bases[..number].to_vec(),
            ..Self::default()
        };
        let mut line = (0..=self.number()).map(up_to).filter(|it| !it.is_stranger_to(self));
        line.any(|epoch| epoch.cluster_id(founded) == named)
    }
}

impl fmt::Display for Epoch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "epoch {} ({:08x})", self.number(), self.id() as u32)
    }
}

impl Catalog {
    /// Begins the next epoch, whose stamps all lie above [`Self::recovered`].
    ///
    /// No disk remembers how far beyond `highest` stamps were issued, and clocks that say `now` may be slow. So
    /// the snapshots' ids leap, by an amount that the random `id` decides.
    pub fn begin_epoch(&mut self, id: u64, highest: Stamp, now: i64) {
        // There is no "rest", so that whoever adds a field must decide what a recovery does to it.
        let Self {
            // The recovery's plan has made these true of the disks that take part.
            nodes: _,
            founder: _,
            voters: _,
            leaving_voters: _,
            nodes_version: _,
            // These hold as they are.
            removed_addresses: _,
            former_addresses: _,
            expected_nodes: _,
            partitions_placed: _,
            users: _,
            schemas: _,
            schema_rights: _,
            audit: _,
            capacities: _,
            format: _,
            secrets: _,
            requests: _,
            recovered: _,
            // No node that has restarted presumes a stamp from before.
            redefined: _,
            snapshots,
            version,
            tables,
            last_id,
            time,
            epoch,
            changed,
            past,
            transactions,
            // Only a connection's own view of the catalog has one.
            beneath: _,
        } = self;
        (*past, transactions.revision) = Default::default();
        let highest = highest.max(*changed);
        let ceiling = highest.max(Stamp(now - time.offset()).plus(LEASE));
        snapshots.leap(id);
        if highest != Stamp::default() {
            time.skip(highest, ceiling);
            tables.values_mut().for_each(|entry| Arc::make_mut(entry).skip(highest, ceiling));
        }
        *epoch = epoch.next(id);
        *last_id = (*last_id / ID_GAP + 2) * ID_GAP;
        *changed = ceiling;
        *version += 1;
        self.note_recovery(ceiling);
    }

    /// Ends all that rests on what the partitions held before a forced recovery at `stamp`.
    pub(crate) fn note_recovery(&mut self, stamp: Stamp) {
        self.recovered = stamp;
        self.forget_former_disks();
        self.abandon_restores();
        self.forget_commits_to_purged();
        self.reopen_for_publishing(stamp);
        // A change that is lost may have taken them.
        for entry in self.tables.values_mut().filter(|it| !it.lineage.spare_columns.is_empty()) {
            Arc::make_mut(entry).lineage.spare_columns.clear();
        }
        self.reconcile_aggregates(stamp);
    }

    /// A restore from a backup must not go on to show a table whose partitions may have lost its rows.
    pub fn abandon_restores(&mut self) {
        self.tables.retain(|_, entry| entry.restoring.is_none());
    }

    /// Gives a table the columns of a `wider` definition, which the catalog has forgotten and a replica has
    /// not. Otherwise the next column to be added would take the place of one, and with it its values.
    ///
    /// A replica knows only how a column is stored. One that may have had another type does not answer to its name.
    pub fn recall_columns(&mut self, id: TableId, mut wider: Table, stamp: Stamp) {
        let Some(entry) = self.tables.get_mut(&id).map(Arc::make_mut) else { return };
        let may_differ = |&at: &usize| {
            use ColumnType::{Int32, Int64, Text};
            wider.knows_column(at) && matches!(wider.columns[at].ty, Int32 | Int64 | Text)
        };
        let doubtful =
            Vec::from_iter((entry.table.columns.len()..wider.columns.len()).filter(may_differ));
        wider.name_unnamed_columns();
        for at in doubtful {
            let name = format!("recovered_{}_{}", at + 1, wider.columns[at].name);
            let rename = ColumnEdit::Rename(trefoil_model::cut_name(&name).into());
            wider = wider.edited(&Edit::Column(at, rename)).unwrap_or(wider);
        }
        entry
            .columns_added
            .extend(wider.columns[entry.table.columns.len()..].iter().map(|_| stamp));
        entry.table = wider.into();
    }

    /// The same partitions as [`Self::partitions`], to be changed.
    pub fn partitions_mut(&mut self) -> impl Iterator<Item = &mut Partition> {
        let tables = self.tables.values_mut().map(Arc::make_mut);
        let windows = tables.flat_map(|entry| {
            let expired = entry.trash.all_mut();
            expired.chain(entry.windows.values_mut()).map(Arc::<Window>::make_mut)
        });
        windows.flat_map(|window| &mut window.partitions).map(Arc::make_mut)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::example::{SECOND, TABLE, at, catalog_with_windows};
    use crate::{Change, RestoreStep};

    const DAY: i64 = 86_400;

    #[test]
    fn recoveries_use_up_none_of_the_time_in_the_trash() {
        for change in [Change::DropTable(TABLE), Change::Expire] {
            let mut catalog = catalog_with_windows(1);
            catalog.apply(at(100), &change).unwrap();
            let left = |it: &Catalog| it.trash()[0].kept_until.0 - it.changed.0;
            let before = left(&catalog);
            for days in [2, 9] {
                catalog.begin_epoch(7, catalog.changed, days * DAY * SECOND);
                catalog.apply(catalog.changed, &Change::Expire).unwrap();
                assert_eq!(left(&catalog), before);
            }
            catalog.apply(Stamp(catalog.changed.0 + before + 1), &Change::Expire).unwrap();
            assert!(catalog.trash().is_empty());
        }
    }

    #[test]
    fn a_restore_from_a_backup_that_spans_a_recovery_shows_no_table() {
        let mut catalog = catalog_with_windows(1);
        let table = Table { name: "other".into(), ..Table::clone(&catalog.tables[&TABLE].table) };
        catalog.apply(at(1), &Change::Restore(99, RestoreStep::Begin(vec![table.into()]))).unwrap();
        catalog.apply(at(2), &Change::Recover).unwrap();
        let finish = Change::Restore(
            99,
            RestoreStep::Finish { tables: 1, users: Vec::new(), decoys: None, by: None },
        );
        assert!(catalog.apply(at(3), &finish).is_err());
    }

    #[test]
    fn two_recoveries_from_one_copy_both_follow_it_and_neither_follows_the_other() {
        let first = Epoch::default();
        let (one, other) = (first.next(7), first.next(8));
        assert!(one.follows(&first) && other.next(9).follows(&first));
        assert!(!one.follows(&one) && !first.follows(&one));
        assert!(!one.follows(&other) && !other.next(9).follows(&one));
    }

    #[test]
    fn of_two_epochs_just_one_replaces_the_other_unless_a_clone_lies_between_them() {
        let after = |epoch: &Epoch, id, basis, now| {
            let mut next = epoch.next(id);
            next.note_recovery(basis, now);
            next
        };
        let first = Epoch::default();
        let restored = after(&first, 9, Basis::Copies, 100);
        let with_slow_clocks = after(&restored, 8, Basis::Originals, 50);
        let restored_again = after(&first, 7, Basis::Copies, 200);
        let clone = after(&restored, 6, Basis::Clone, 300);
        let lines = [
            vec![after(&first, 4, Basis::Clone, 500)],
            vec![clone.clone(), after(&clone, 5, Basis::Copies, 400)],
            vec![first, restored, with_slow_clocks, restored_again],
        ];
        let all =
            || (0..).zip(&lines).flat_map(|(line, it)| (0..).zip(it).map(move |it| (line, it)));
        for (line, (place, epoch)) in all() {
            for (other_line, (other_place, other)) in all() {
                let expected = line == other_line && place > other_place;
                assert_eq!(epoch.replaces(other), expected, "{epoch} and {other}");
            }
        }
    }
}
