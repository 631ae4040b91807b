//! Where a view has come from.
//!
//! Policies reach a materialized one through the names in its query. But it keeps its rows when it is dropped, or when a view that it
//! reads is replaced, and those names then lead elsewhere. So it remembers every table that they have led to. If
//! one that they no longer lead to has row security, or ever gets it, so does the view, which leaves it to admins.
//! So does a continuous aggregate that is parted from a table which its owner may not read.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_model::{Privilege, SnapshotId, Stamp, Table, TableId, View};

use crate::fillings::Fillings;
use crate::originals::Restored;
use crate::replay::presumed_ties;
use crate::ties::by_name;
use crate::{Catalog, Feeds, Fix, Redefinition, TableEntry};

/// The default is that of any other table.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Lineage {
    /// If it has been refreshed, the id that it was created with. An earlier copy that is restored gets an id that no table has.
    pub copy_of: Option<TableId>,
    /// The [first ids](TableEntry::first_id) of the tables whose rows may count in it.
    pub(crate) origins: BTreeSet<TableId>,
    /// The first id of the table that each of its sources is [tied](crate::ties) to, by their positions.
    pub(crate) ties: BTreeMap<usize, TableId>,
    /// If it has come from a backup, which any table may.
    pub(crate) restored: Option<Restored>,
    /// The rows that it was filled with, which any table may have.
    pub(crate) fillings: Fillings,
    /// When format 17 began, in any table that is older.
    pub upgraded: Option<Stamp>,
    /// What has sent it line protocol.
    pub feeds: Arc<Feeds>,
    /// Its stored columns whose adding was rolled back.
    pub spare_columns: BTreeSet<usize>,
    /// When format 20 began, in a materialized view that kept figures which an earlier release may have computed wrongly.
    #[serde(default, deserialize_with = "trefoil_model::format::since_18")]
    pub(crate) doubted: Option<Stamp>,
}

/// A table whose rows may count in a materialized view, as a backup knows it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FormerSource {
    name: String,
    request: u64,
    id: TableId,
}

impl FormerSource {
    /// One of which only the name is known.
    pub(crate) fn named(name: &str) -> Self {
        Self { name: name.into(), request: 0, id: TableId(0) }
    }

    pub(crate) fn of(entry: &Arc<TableEntry>) -> Self {
        Self { name: entry.table.name.clone(), request: entry.request, id: entry.id }
    }
}

impl Catalog {
    /// Runs once, as format 17 begins.
    pub(crate) fn upgrade_lineages(&mut self, stamp: Stamp) {
        let before = self.tables.clone();
        for entry in self.tables.values_mut().map(Arc::make_mut) {
            entry.lineage.ties = presumed_ties(entry, &before, stamp);
            entry.lineage.upgraded = Some(stamp);
        }
        for (view, origins) in former_origins(&before) {
            let view = self.tables.get_mut(&view).expect("it has just been found");
            Arc::make_mut(view).lineage.origins.extend(origins);
        }
    }

    /// The change which notes that a view is filled by a query at `stamp`.
    pub fn tracing(&self, view: TableId, query: &View, stamp: Stamp) -> Redefinition {
        let reached = behind(query, &by_name(&self.tables, stamp), stamp);
        Redefinition::Trace(view, with_origins(&reached).collect())
    }

    /// What a backup records of a materialized view: the tables that filled it. Its names may lead elsewhere by its restore.
    pub fn former_sources(&self, view: &TableEntry) -> Vec<FormerSource> {
        let has_any = !view.lineage.origins.is_empty();
        let former = self
            .tables
            .values()
            .take_while(|_| has_any)
            .filter(|it| view.lineage.origins.contains(&it.first_id()));
        former.map(FormerSource::of).collect()
    }

    /// The same for one of `all` the tables in a backup that 0.2.0 took of this cluster. Any older table may be a source
    /// that has its stored columns, unless the backup has it under another name.
    pub fn former_sources_then(
        &self,
        view: &Table,
        all: &[Arc<Table>],
        backup: SnapshotId,
    ) -> Vec<FormerSource> {
        let named = |name: &str| all.iter().find(|it| it.name == name);
        let mut next = Vec::from_iter(view.materialized().map(|it| &it.view));
        let mut sources = BTreeMap::new();
        while let Some(query) = next.pop() {
            let new =
                query.sources.iter().filter(|it| sources.insert(&it.table, &it.stored).is_none());
            next.extend(new.filter_map(|it| named(&it.table)?.query()));
        }
        let is_source = |TableEntry { table, created, .. }: &TableEntry| {
            let is_it = |(&name, &stored): (&&String, &&Vec<_>)| {
                table.columns.starts_with(stored)
                    && (table.name == *name || named(&table.name).is_none())
            };
            self.snapshot_id(*created).0 <= backup.0
                && sources
                    .iter()
                    .filter(|it| named(it.0).is_some_and(|it| it.view().is_none()))
                    .any(is_it)
        };
        self.tables.values().filter(|it| is_source(it)).map(FormerSource::of).collect()
    }

    /// The change which gives that record to a view that is being restored. Each table is sought in the
    /// same restore, then as itself, and then by its name. Once it has been dropped, its copies from backups count too.
    pub fn retracing(&self, view: &TableEntry, sources: &[FormerSource]) -> Option<Redefinition> {
        let find = |FormerSource { name, request, id }: &FormerSource| {
            let restored = self.tables_of_restore(view.request).find(|it| it.table.name == *name);
            let same = self.tables.get(id).filter(|it| it.request == *request);
            Some(restored.or(same).or_else(|| self.table_at(name, Stamp(i64::MAX)))?.first_id())
        };
        let is_gone = |FormerSource { name, request, id }: &&FormerSource| {
            self.tables_of_restore(view.request).all(|it| it.table.name != *name)
                && self
                    .tables
                    .get(id)
                    .is_none_or(|it| it.request != *request || it.dropped.is_some())
        };
        let copies = sources.iter().filter(is_gone).flat_map(|source| {
            let all = self.tables.values().filter(|it| it.is_copy_of((source.request, source.id)));
            all.map(|it| it.first_id())
        });
        let origins = sources.iter().filter_map(find).chain(copies).collect();
        (!sources.is_empty()).then_some(Redefinition::Trace(view.id, origins))
    }

    /// Notes what each materialized view's names lead to now, and locks those that policies no longer reach.
    pub(crate) fn trace_origins(&mut self, stamp: Stamp) {
        let views =
            Vec::from_iter(self.tables.values().filter(|it| it.table.materialized().is_some()));
        if views.is_empty() || self.replays_before(17) {
            return;
        }
        let guarded =
            self.tables.values().filter(|it| it.table.declaration.rights.has_row_security);
        let guarded = BTreeSet::from_iter(guarded.map(|it| it.first_id()));
        let (named, mut changes) = (by_name(&self.tables, stamp), Vec::new());
        for view in views {
            // Snapshots still read a copy that a refresh has replaced.
            let is_read = view.dropped.is_none() || self.successor_of(view.id).is_some();
            let query = view.table.query().filter(|_| is_read);
            let reached = query.map(|it| behind(it, &named, stamp)).unwrap_or_default();
            let mut origins = view.lineage.origins.clone();
            origins.extend(with_origins(&reached));
            // The names of one that awaits its commit do not follow renames yet.
            let escapes = |id: &TableId| {
                view.restoring.is_none()
                    && !reached.contains_key(id)
                    && (guarded.contains(id) || self.parts_from_ungranted(view, *id, stamp))
            };
            // They are forgotten, so that an admin can unlock it.
            let must_lock = origins.extract_if(.., escapes).count() > 0;
            if must_lock || origins != view.lineage.origins {
                changes.push((view.id, origins, must_lock));
            }
        }
        for (id, origins, must_lock) in changes {
            let view = Arc::make_mut(self.tables.get_mut(&id).expect("it has just been found"));
            view.lineage.origins = origins;
            if must_lock {
                let declaration = Arc::make_mut(&mut Arc::make_mut(&mut view.table).declaration);
                Arc::make_mut(&mut declaration.rights).has_row_security = true;
            }
        }
    }

    /// Whether an aggregate, whose names no longer lead to a table, loses that for good while its owner may not read it.
    ///
    /// Buckets are stored whatever the owner's rights, or raw rows could not expire. Only the check of the table's rights
    /// keeps them from the aggregate's readers, and that check ends with the table.
    fn parts_from_ungranted(&self, view: &TableEntry, table: TableId, stamp: Stamp) -> bool {
        let owner = view.table.continuous().and(view.table.declaration.rights.owner);
        let owner = owner.filter(|_| self.has(Fix::PARTED_AGGREGATES));
        owner.zip(self.tables.get(&table)).is_some_and(|(owner, table)| {
            let may_read = |it| table.table.declaration.rights.allow(it, Privilege::Select);
            // An owner can be dropped while the aggregate is in the trash, and may then read nothing.
            table.dropped.map_or(view.dropped.is_none(), |it| it == stamp)
                && !self.users.owner(owner).is_some_and(may_read)
        })
    }
}

/// What materialized views read before a view of theirs got another query. Format 15 has that view's former
/// declarations for as long as it is not changed again.
fn former_origins(tables: &BTreeMap<TableId, Arc<TableEntry>>) -> Vec<(TableId, Vec<TableId>)> {
    let mut origins = Vec::new();
    for (inner, query) in tables.values().filter_map(|it| Some((it, it.table.view()?))) {
        let is_other =
            |&then: &Stamp| inner.table_as_of(then).view().is_some_and(|it| it.text != query.text);
        for then in inner.former_declarations.iter().map(|it| Stamp(it.0.0 - 1)).filter(is_other) {
            let named = by_name(tables, then);
            for view in tables.values().filter(|it| it.created <= then) {
                let Some(own) = view.table_as_of(then).materialized().cloned() else { continue };
                let reached = behind(&own.view, &named, then);
                if reached.contains_key(&inner.id) {
                    origins.push((view.id, reached.into_keys().collect()));
                }
            }
        }
    }
    origins
}

/// All that a query reads, through any views, by their first ids.
fn behind<'a>(
    query: &View,
    named: &BTreeMap<&str, &'a TableEntry>,
    stamp: Stamp,
) -> BTreeMap<TableId, &'a TableEntry> {
    let tables_of = |query: &View| {
        Vec::from_iter(query.sources.iter().filter_map(|it| named.get(&*it.table).copied()))
    };
    let (mut next, mut reached) = (tables_of(query), BTreeMap::new());
    while let Some(entry) = next.pop() {
        if reached.insert(entry.first_id(), entry).is_none() {
            next.extend(entry.table_as_of(stamp).query().into_iter().flat_map(tables_of));
        }
    }
    reached
}

fn with_origins(tables: &BTreeMap<TableId, &TableEntry>) -> impl Iterator<Item = TableId> {
    tables.keys().chain(tables.values().flat_map(|it| &it.lineage.origins)).copied()
}
