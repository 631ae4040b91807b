//! The rows that the catalog counts on: those that a table has as it takes its name or replaces a column, and an aggregate's stored buckets.
//!
//! A forced recovery may have a later catalog than it has rows for. So the leader notes each partition's last
//! write with such a change, and the recovery compares. Buckets that it lacks are computed again from the trash. A
//! table that it cannot make whole answers no query, until an operator gives up the rest.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_model::{
    ColumnEdit, Edit, ErrorKind, PartitionId, Problem, Result, Severity, Stamp, Table, TableId,
    TimeSet,
};

use crate::{
    Catalog, Change, Fix, Partition, PartitionKey, Phase, Redefinition, TableEntry, Window,
    WriteWatermarks,
};

/// What the catalog counts on in one partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Filling {
    /// The stamp of the change since which it does.
    pub noted: Stamp,
    /// No write that came before that is stamped above this.
    pub last_write: Stamp,
    /// Whether its table was seen before, and has replaced no table or column. It may then lose writes like any table.
    pub is_only_renamed: bool,
    /// Whether its table is a view, or has been swapped in. Any other goes on without a partition that no disk has.
    pub stands_in: bool,
}

/// What it counts on in one table. Since format 17.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Fillings {
    partitions: Arc<BTreeMap<PartitionId, Filling>>,
    /// The partitions that a restore has brought back without some of that.
    short: BTreeSet<PartitionId>,
    /// Snapshots below this would see what a short partition had.
    short_until: Stamp,
    /// For an aggregate, the catalog's last change before one of its buckets last ceased to be final.
    #[serde(default, deserialize_with = "trefoil_model::format::since_18")]
    thawed_after: Option<Stamp>,
}

/// The last write of some partitions of each table.
pub type LastWrites = BTreeMap<TableId, Vec<(PartitionId, Stamp)>>;

impl Catalog {
    /// Adds to the `change` that has turned `before` into this the last writes that it counts on.
    pub fn with_fillings(
        &self,
        before: &Self,
        change: Change,
        last_write: impl Fn(PartitionId) -> Stamp,
    ) -> Change {
        let (mut writes, floor) = (LastWrites::new(), last_write(PartitionId::CATALOG));
        for new in self.tables.values() {
            let Some(old) = before.tables.get(&new.id).filter(|old| !Arc::ptr_eq(old, new)) else {
                continue;
            };
            let times = new.times_counted_on_since(old, self.changed);
            for partition in new.partitions().filter(|it| overlaps(&times, it)) {
                let last = last_write(partition.id);
                let was_asked = last == floor
                    && new.filling(partition.id).is_some_and(|it| it.noted == self.changed);
                // A job that began under this leader has written only where it knows.
                let was_spared = last == floor
                    && old.table.continuous().is_some_and(|it| {
                        old.name_at(self.changed) == new.name_at(self.changed)
                            && it.holdings.waiting_since(floor).intersect(&times).is_empty()
                    });
                if !was_asked && !was_spared && !is_unwritten(partition, last) {
                    writes.entry(new.id).or_default().push((partition.id, last));
                }
            }
        }
        if writes.is_empty() { change } else { Change::Filled(writes, change.into()) }
    }

    /// The partitions of the tables that a change names or replaces a column in, of whose last writes the watermarks have only a bound.
    pub fn named_below_floor(
        &self,
        change: &Change,
        watermarks: &WriteWatermarks,
    ) -> Vec<Arc<Partition>> {
        let names = |it: &&Redefinition| {
            matches!(it, Redefinition::Show { .. } | Redefinition::Edit(_, Edit::Move(..)))
        };
        let named_by = |change: &Change| match change {
            Change::Redefine(all) => {
                let named = all.iter().filter(names).filter_map(Redefinition::table);
                named.chain(self.replacing_columns(all)).collect()
            }
            Change::RestoreTable { table, .. } => BTreeSet::from([*table]),
            _ => BTreeSet::new(),
        };
        let named = BTreeSet::from_iter(change.leaves().into_iter().flat_map(named_by));
        let floor = watermarks.last_write(PartitionId::CATALOG);
        let tables = named.iter().filter_map(|id| self.tables.get(id));
        let is_unknown = |it: &&Arc<Partition>| {
            watermarks.last_write(it.id) == floor && !is_unwritten(it, floor)
        };
        tables.flat_map(|it| it.partitions()).filter(is_unknown).cloned().collect()
    }

    /// The tables in which these changes put a column in another's place.
    fn replacing_columns(&self, changes: &[Redefinition]) -> BTreeSet<TableId> {
        let edited = changes.iter().filter_map(|change| match change {
            Redefinition::Edit(id, Edit::Column(_, ColumnEdit::Drop | ColumnEdit::Rename(_))) => {
                Some(*id)
            }
            _ => None,
        });
        let mut tables = BTreeSet::from_iter(edited);
        if !tables.is_empty() {
            let after = self.with_uncommitted(changes, self.changed);
            tables.retain(|id| {
                after
                    .tables
                    .get(id)
                    .zip(self.tables.get(id))
                    .is_some_and(|(new, old)| new.replaces_a_column_of(&old.table))
            });
        }
        tables
    }

    pub(crate) fn note_fillings(&mut self, noted: Stamp, writes: &LastWrites) {
        for (id, writes) in writes {
            let Some(entry) = self.tables.get(id) else { continue };
            let is_old = entry.created < noted;
            let is_swap = (is_old || entry.lineage.restored.is_none())
                && !self.has_replaced_none(entry, self);
            let stands_in = is_swap || entry.table.query().is_some();
            let is_as_it_was =
                is_old && !entry.replaces_a_column_of(&entry.table_as_of(Stamp(noted.0 - 1)));
            let entry = Arc::make_mut(self.tables.get_mut(id).expect("it has just been found"));
            let left = BTreeSet::from_iter(entry.all_partitions().map(|it| it.id));
            let all = Arc::make_mut(&mut entry.lineage.fillings.partitions);
            all.retain(|id, _| left.contains(id));
            for &(id, last_write) in writes {
                let stands_in = stands_in || all.get(&id).is_some_and(|it| it.stands_in);
                let is_only_renamed =
                    is_as_it_was && !stands_in && all.get(&id).is_none_or(|it| it.is_only_renamed);
                all.insert(id, Filling { noted, last_write, is_only_renamed, stands_in });
            }
        }
    }

    /// Takes note if some of an aggregate's buckets that were `finals` before this change no longer are.
    pub(crate) fn note_thawing(&mut self, id: TableId, finals: &TimeSet) {
        let has_thawed = |entry: &&mut Arc<TableEntry>| {
            let aggregate = entry.table.continuous();
            aggregate.is_some_and(|it| !finals.without(&it.holdings.finals()).is_empty())
        };
        if self.has(Fix::WHOLE_BUCKETS)
            && let Some(entry) = self.tables.get_mut(&id).filter(has_thawed)
        {
            Arc::make_mut(entry).lineage.fillings.thawed_after = Some(self.changed);
        }
    }

    /// Whether a change of format 15, which notes no filling, may have begun to count on a partition since `then`.
    pub fn may_lack_note_since(&self, partition: &Partition, then: &Self) -> bool {
        let entry = &self.tables[&partition.table];
        if then.format >= 17 || self.format >= 17 && entry.lineage.upgraded.is_none() {
            return false;
        }
        let old = then.tables.get(&entry.id).filter(|it| it.restoring.is_none());
        if let Some(aggregate) = entry.table.continuous() {
            let earlier = old.and_then(|it| Some(it.table.continuous()?.holdings.finals()));
            let new = aggregate.holdings.finals().without(&earlier.unwrap_or_default());
            return overlaps(&new, partition);
        }
        old.is_some_and(|it| entry.replaces_a_column_of(&it.table))
            || old.is_none_or(|it| it.table.name != entry.table.name)
                && (old.is_none() && !is_unwritten(partition, entry.created)
                    || !self.has_replaced_none(entry, then))
    }

    /// Deals with the partitions that a restore has found `short` of their fillings, given the catalog of its
    /// `oldest` copy and the partitions whose rows it has `lost` altogether.
    pub fn do_without_fillings(
        &mut self,
        short: &BTreeSet<PartitionId>,
        oldest: &Self,
        lost: &BTreeSet<PartitionId>,
    ) {
        for entry in Vec::from_iter(self.tables.values().cloned()) {
            let mut own =
                Vec::from_iter(entry.all_partitions().filter(|it| short.contains(&it.id)));
            if own.is_empty() {
                continue;
            }
            let then = oldest.tables.get(&entry.id);
            if let Some(aggregate) = entry.table.continuous() {
                let holdings = &aggregate.holdings;
                let finals_in =
                    |windows: TimeSet| holdings.stored_in(&windows).intersect(&holdings.frozen());
                let finals = finals_in(own.iter().map(|it| it.time).collect());
                // Buckets that were final in the oldest copy are on the disks, unless they may have been computed again.
                let then =
                    then.filter(|_| entry.lineage.fillings.thawed_after < Some(oldest.changed));
                let earlier = then.and_then(|it| Some(it.table.continuous()?.holdings.finals()));
                let mut after = holdings.clone();
                let raw = aggregate.source.filter(|_| aggregate.is_following);
                if let Some(raw) = raw.and_then(|id| self.tables.get_mut(&id)).map(Arc::make_mut) {
                    raw.take_back_windows(oldest.changed, |window| {
                        window
                            .partitions
                            .iter()
                            .all(|it| overlaps(&finals, it) && !lost.contains(&it.id))
                    });
                    let live = raw.windows.values().map(|it| it.time).collect();
                    after.thaw(self.changed, &holdings.returned(raw.id, &live));
                }
                let wrong = after.frozen().without(&earlier.unwrap_or_default());
                own.retain(|it| !finals_in(it.time.into()).intersect(&wrong).is_empty());
            } else if then
                .is_some_and(|it| it.restoring.is_none() && !entry.replaces_a_column_of(&it.table))
                && self.has_replaced_none(&entry, oldest)
            {
                // It has only lost its last writes, as any table may.
                continue;
            }
            if let Some(entry) = self.tables.get_mut(&entry.id).map(Arc::make_mut) {
                entry.lineage.fillings.short.extend(own.iter().map(|it| it.id));
            }
        }
    }

    /// Has the tables of these partitions refuse queries, until an operator gives up what the partitions lack.
    pub fn note_short(&mut self, partitions: impl IntoIterator<Item = PartitionKey>) {
        for key in partitions {
            if let Some(entry) = self.tables.get_mut(&key.table()) {
                Arc::make_mut(entry).lineage.fillings.short.insert(key.id());
            }
        }
    }

    fn has_replaced_none(&self, entry: &TableEntry, earlier: &Self) -> bool {
        let mut all = self.tables.values().chain(earlier.tables.values());
        let had_name = |it: &TableEntry| {
            let lately = [self.changed, it.created.max(self.changed.horizon())];
            it.table.name == entry.table.name
                || lately.iter().any(|&stamp| it.name_at(stamp) == Some(&entry.table.name))
        };
        all.all(|it| it.id == entry.id || !had_name(it))
    }

    /// Lets their tables answer with what these partitions have.
    pub fn give_up_fillings(&mut self, stamp: Stamp, partitions: &[PartitionId]) {
        self.give_up_commits(partitions);
        for entry in self.tables.values_mut() {
            let Fillings { partitions: noted, short, .. } = &entry.lineage.fillings;
            if partitions.iter().any(|id| noted.contains_key(id) || short.contains(id)) {
                let fillings = &mut Arc::make_mut(entry).lineage.fillings;
                if partitions.iter().any(|id| fillings.short.contains(id)) {
                    fillings.short_until = stamp;
                }
                fillings.short.retain(|id| !partitions.contains(id));
                Arc::make_mut(&mut fillings.partitions).retain(|id, _| !partitions.contains(id));
            }
        }
    }

    /// A warning for each table that [is not whole](TableEntry::check_whole).
    pub fn filling_problems(&self) -> impl Iterator<Item = Problem> {
        self.tables_at(self.changed).filter_map(|it| it.check_whole().err()).map(|error| {
            let message = format!("{}. {}", error.message, error.hint.unwrap_or_default());
            Severity::Warning.problem("table_incomplete", message)
        })
    }
}

/// Whether a partition is younger than a stamp that none of its writes is above.
fn is_unwritten(partition: &Partition, bound: Stamp) -> bool {
    partition.reopenings == 0 && matches!(partition.phase, Phase::Open { since } if bound <= since)
}

fn overlaps(times: &TimeSet, partition: &Partition) -> bool {
    times.iter().any(|it| it.overlaps(partition.time))
}

impl TableEntry {
    fn all_partitions(&self) -> impl Iterator<Item = &Arc<Partition>> {
        self.all_windows().flat_map(|it| &it.partitions)
    }

    /// What the catalog counts on in one of its partitions.
    pub fn filling(&self, partition: PartitionId) -> Option<Filling> {
        self.lineage.fillings.partitions.get(&partition).copied()
    }

    /// Whether it may have the values of one of its `old` columns only in another. That is so if the name has gone
    /// to another column, or the column has been dropped and one that was added after it stays.
    pub(crate) fn replaces_a_column_of(&self, old: &Table) -> bool {
        let table = &self.table;
        if table.query().is_some() || table.declaration.columns == old.declaration.columns {
            return false;
        }
        let first_added = table.columns.len().saturating_sub(self.columns_added.len());
        let names = BTreeMap::from_iter(table.declared().into_iter().map(|(at, it)| (it.name, at)));
        let last_added = names.values().max().filter(|&&at| at >= first_added);
        old.declared().iter().any(|(at, column)| {
            names.get(&column.name).is_some_and(|heir| heir != at)
                || table.hides(*at) && last_added > Some(at)
        })
    }

    /// Those of its partitions that a restore has left short of that.
    pub fn short_partitions(&self) -> Vec<PartitionId> {
        let short = &self.lineage.fillings.short;
        let live = self.partitions().take_while(|_| !short.is_empty());
        live.map(|it| it.id).filter(|id| short.contains(id)).collect()
    }

    /// Fails if it has any, or had at `stamp`.
    pub fn check_whole_at(&self, stamp: Stamp) -> Result<()> {
        self.check_whole()?;
        if stamp < self.lineage.fillings.short_until {
            let (noun, name) = (self.table.noun(), &self.table.name);
            let message = format!("{noun} \"{name}\" lacked some of its rows at the snapshot");
            return Err(ErrorKind::NotPopulated.error(message));
        }
        Ok(())
    }

    /// Fails if it has any.
    pub fn check_whole(&self) -> Result<()> {
        let ids = Vec::from_iter(self.short_partitions().iter().map(ToString::to_string)).join(",");
        if ids.is_empty() {
            return Ok(());
        }
        let (noun, name) = (self.table.noun(), &self.table.name);
        Err(ErrorKind::NotPopulated
            .error(format!(
                "{noun} \"{name}\" has come through a forced recovery without some of the rows that it was filled with, or with a part of a transaction"
            ))
            .with_hint(format!(
                "Empty it or make it anew, or drop it and restore an earlier one from the trash. To read what is left, \
                 give up the rest with `trefoil recover --lost-partitions {ids}`."
            )))
    }

    /// The times of the rows that the change at `stamp` has begun to count on.
    fn times_counted_on_since(&self, old: &Self, stamp: Stamp) -> TimeSet {
        match (self.table.continuous(), old.table.continuous(), self.name_at(stamp)) {
            (.., name @ Some(_)) if name != old.name_at(stamp) => TimeSet::all(),
            (Some(new), Some(old), _) => new.holdings.held().without(&old.holdings.held()),
            _ if self.replaces_a_column_of(&old.table) => TimeSet::all(),
            _ => TimeSet::default(),
        }
    }

    /// Undoes the expiry of some windows that came after a stamp, for a recovery, which no snapshot outlives.
    fn take_back_windows(&mut self, after: Stamp, is_wanted: impl Fn(&Window) -> bool) {
        let recent = self.trash.expiries().filter(|it| it.1 > after).map(|it| it.0.first);
        let recent = BTreeSet::from_iter(recent);
        let back = (self.trash.windows)
            .extract_if(.., |first, it| recent.contains(first) && is_wanted(&it.window));
        self.windows.extend(back.map(|(first, it)| (first, it.window)));
    }
}
