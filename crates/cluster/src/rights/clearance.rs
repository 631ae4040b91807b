//! What a connection's user may read of each table, worked out once for each revision of the catalog.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_catalog::{Catalog, TableEntry};
use trefoil_model::{
    Client, Error, ErrorKind, Filter, Holder, Privilege, Result, Rights, Role, Scope, Stamp, Table,
    TableId, UserId,
};

use super::grant::{Grant, times_with};
use super::{denied, holder};
use crate::{Cluster, Snapshot};

/// What a user's queries may read. The default is everything. Users with equal ones share plans and results.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Clearance(Option<Arc<Limits>>);

/// Dropped tables count too, since an earlier snapshot can read them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Limits {
    /// The tables and views that it may name, unless it may name all.
    granted: Option<BTreeMap<TableId, Grant>>,
    /// Those of them of which it may name only some columns, and may reach others through a view.
    partly_behind_views: BTreeSet<TableId>,
    /// The rows that it sees of each table that hides some, however it comes to read that.
    scopes: BTreeMap<TableId, Scope>,
    /// The materialized views and replaced tables to which its policies cannot be applied.
    withheld: BTreeSet<TableId>,
    /// For tables and their materialized views, the snapshots at which policies hid rows that they now show.
    narrower: BTreeMap<TableId, Vec<Range<Stamp>>>,
    /// Whether it would rather fail than see only some of a table's rows: `row_security = off`.
    wants_all_rows: bool,
    /// The user as whom the query runs, if its rows fill a materialized view.
    stores_as: Option<UserId>,
    /// Whether policies hide rows of a live table that everyone can list.
    misses_live_rows: bool,
    /// The same for one in the trash.
    misses_dropped_rows: bool,
}

impl Limits {
    fn note_policies(&mut self, catalog: &Catalog, user: Holder, entry: &TableEntry) {
        let now = match scope_now(catalog, user, entry) {
            Ok(scope) => scope,
            Err(Withheld) => {
                self.withheld.insert(entry.id);
                Some(Scope::default())
            }
        };
        let lacks_some = |Scope(then)| {
            now.as_ref()
                .is_none_or(|now| now.0 != then && now.0.iter().any(|it| !then.contains(it)))
        };
        let times = times_with(entry, user, |then, _| {
            scope_by(then, &entry.table, user).is_some_and(lacks_some)
        });
        self.narrower.extend((!times.is_empty()).then_some((entry.id, times)));
        self.scopes.extend(now.map(|it| (entry.id, it)));
    }

    /// A continuous aggregate gets the scope of its raw table, if it groups by all the tags of that. Any other stored view is withheld.
    fn extend_to_stored_views(&mut self, catalog: &Catalog) {
        for entry in catalog.tables.values().filter(|it| it.table.materialized().is_some()) {
            let behind = tables_behind(entry, catalog);
            let narrower = behind.iter().flatten().filter_map(|id| self.narrower.get(id));
            for times in Vec::from_iter(narrower.cloned()) {
                self.narrower.entry(entry.id).or_default().extend(times);
            }
            // The policies of one that is gone are unknown.
            let hides_rows = |it: &Option<_>| it.is_none_or(|id| self.scopes.contains_key(&id));
            if self.scopes.is_empty() || !behind.iter().any(hides_rows) {
                continue;
            }
            let own_scope = entry.table.continuous().and_then(|aggregate| {
                let raw = catalog.raw_table_of(&entry.table, last_stamp_of(entry))?;
                aggregate.scope_like(self.scopes.get(&raw.id)?)
            });
            match own_scope {
                Some(scope) => _ = self.scopes.entry(entry.id).or_insert(scope),
                None => _ = self.withheld.insert(entry.id),
            }
        }
    }

    fn note_grants(&mut self, catalog: &Catalog, user: Holder) {
        let of = |it: &Arc<TableEntry>| Some((it.id, Grant::of(catalog, user, it)?));
        let granted = BTreeMap::from_iter(catalog.tables.values().filter_map(of));
        let partial = granted.iter().filter(|it| !it.1.is_whole()).map(|it| *it.0);
        self.partly_behind_views = partial.collect();
        if !self.partly_behind_views.is_empty() {
            // Its own views read only what it may name.
            let entries = granted.keys().map(|id| &catalog.tables[id]);
            let views = entries.filter(|it| it.table.declaration.rights.owner != Some(user.id));
            let behind =
                BTreeSet::from_iter(views.flat_map(|it| tables_behind(it, catalog)).flatten());
            self.partly_behind_views
                .retain(|id| behind.contains(id) || catalog.tables[id].dropped.is_some());
        }
        self.granted = Some(granted);
    }
}

struct Withheld;

/// The rows that some rights of a table give a user, unless those are all.
///
/// A materialized view has no policies. Row security is its lock, which binds its owner too, since it may hold rows of
/// tables that it no longer names.
fn scope_by(rights: &Rights, table: &Table, user: Holder) -> Option<Scope> {
    match table.materialized() {
        Some(_) => (rights.has_row_security && user.role != Some(Role::Admin)).then(Scope::default),
        None => rights.scope(user, Privilege::Select),
    }
}

/// The same by its present rights. A successor's policies go by other tags, so they can be applied only if they are its own too.
fn scope_now(
    catalog: &Catalog,
    user: Holder,
    entry: &TableEntry,
) -> Result<Option<Scope>, Withheld> {
    let own = scope_by(&entry.table.declaration.rights, &entry.table, user);
    if own.is_some() && entry.table.materialized().is_some() {
        return Err(Withheld);
    }
    for successor in catalog.successors(entry).into_iter().flatten() {
        if scope_now(catalog, user, successor)?.is_some_and(|it| Some(it) != own) {
            return Err(Withheld);
        }
    }
    Ok(own)
}

/// The stamp at which the names in a view's query last meant its tables. Renames pass a dropped view by.
fn last_stamp_of(view: &TableEntry) -> Stamp {
    Stamp(view.dropped.map_or(i64::MAX, |it| it.0 - 1))
}

/// What a view reads, through any other views. `None` stands for what is gone.
fn tables_behind(view: &TableEntry, catalog: &Catalog) -> BTreeSet<Option<TableId>> {
    let (mut views, mut seen, stamp) =
        (vec![view.table.clone()], BTreeSet::new(), last_stamp_of(view));
    while let Some(view) = views.pop() {
        // The catalog locks a stored view whose table has row security and is out of its reach.
        for source in
            view.query().iter().flat_map(|it| &it.sources).filter(|it| !it.table.is_empty())
        {
            let entry = catalog.table_at(&source.table, stamp);
            if seen.insert(entry.map(|it| it.id)) {
                views.extend(entry.map(|it| it.table_as_of(stamp)));
            }
        }
    }
    seen
}

impl Clearance {
    /// That of a client. One whose user is gone may name no table.
    pub fn of(catalog: &Catalog, client: &Client) -> Self {
        let Ok(user) = holder(catalog, client) else {
            return Self(Some(Limits { granted: Some([].into()), ..Limits::default() }.into()));
        };
        let mut limits = Limits::default();
        if user.role == Some(Role::Admin) {
            return Self::default();
        } else if user.role.is_none() {
            limits.note_grants(catalog, user);
        }
        catalog.tables.values().for_each(|it| limits.note_policies(catalog, user, it));
        if !limits.scopes.is_empty() || !limits.narrower.is_empty() {
            limits.extend_to_stored_views(catalog);
        }
        // No `system` table or metric tells of the rows of a temporary or an uncommitted table.
        let limiting = limits.scopes.keys().chain(&limits.withheld).map(|id| &catalog.tables[id]);
        let mut seen = limiting.filter(|it| it.restoring.is_none());
        limits.misses_live_rows = seen.clone().any(|it| it.dropped.is_none());
        limits.misses_dropped_rows = seen.any(|it| it.dropped.is_some());
        Self((limits != Limits::default()).then(|| limits.into()))
    }

    /// The same, for a connection that is to be refused any table of which policies hide rows.
    pub(crate) fn without_row_security(mut self) -> Self {
        self.0.iter_mut().for_each(|it| Arc::make_mut(it).wants_all_rows = true);
        self
    }

    /// The same, for a query whose rows fill a materialized view. Those outlast the views that they came through, so no
    /// role of this `user` stands in for the rights of those views' owners.
    pub fn for_storing(mut self, user: UserId) -> Self {
        Arc::make_mut(self.0.get_or_insert_default()).stores_as = Some(user);
        self
    }

    pub(super) fn stores_as(&self) -> Option<UserId> {
        self.0.as_ref()?.stores_as
    }

    /// Whether a `later` one of this catalog has all its grants at the newest snapshot, and gives the same rows of the
    /// tables that a statement `reads`.
    pub(crate) fn is_borne_out_by(
        &self,
        later: &Self,
        catalog: &Catalog,
        reads: impl Fn(TableId) -> bool,
    ) -> bool {
        let none = Limits::default();
        let [own, later] = [self, later].map(|it| it.0.as_deref().unwrap_or(&none));
        let has_lost_none = match (&own.granted, &later.granted) {
            (Some(own), Some(later)) => own.iter().all(|(id, grant)| {
                later.get(id).is_some_and(|it| it.is_like(grant))
                    || !catalog.tables.contains_key(id)
            }),
            (own, later) => own.is_none() == later.is_none(),
        };
        let is_alike = |id: &TableId| {
            own.scopes.get(id) == later.scopes.get(id)
                && own.withheld.contains(id) == later.withheld.contains(id)
        };
        let limited = [own, later].into_iter().flat_map(|it| it.scopes.keys().chain(&it.withheld));
        has_lost_none && limited.filter(|id| reads(**id)).all(is_alike)
    }

    /// The error for naming a column of a table, as its snapshot sees that, unless it may.
    pub fn refusal_of_column(&self, entry: &TableEntry, column: usize) -> Option<Error> {
        let (grant, table) = (self.granted()?.get(&entry.id)?, &entry.table);
        let name = table.declared_at(column).filter(|_| !grant.gives(table, column))?.name;
        Some(denied(table).with_hint(format!("You may not read its column \"{name}\".")))
    }

    pub(super) fn granted(&self) -> Option<&BTreeMap<TableId, Grant>> {
        self.0.as_ref()?.granted.as_ref()
    }

    /// Whether it may name every column of a table at `stamp`, so that no view keeps any of that from it.
    pub fn is_granted(&self, table: TableId, stamp: Stamp) -> bool {
        let is_whole = |it: &Grant| it.is_whole() && !it.postdates(stamp);
        self.granted().is_none_or(|all| all.get(&table).is_some_and(is_whole))
    }

    /// Whether a scan of a table at `stamp` may be a view's, and read what it may not name.
    pub fn may_scan_more_than_granted(&self, table: TableId, stamp: Stamp) -> bool {
        self.granted().is_some_and(|all| all.get(&table).is_none_or(|it| it.postdates(stamp)))
            || self.0.iter().any(|it| it.partly_behind_views.contains(&table))
    }

    /// Fails if a scan could show it what was hidden at `stamp`, and was removed before its policies came to give that.
    pub async fn check_policies_reach(
        &self,
        cluster: &dyn Cluster,
        entry: &TableEntry,
        filter: &Filter,
        stamp: Stamp,
    ) -> Result<()> {
        let times = self.0.iter().filter_map(|it| it.narrower.get(&entry.id)).flatten();
        let widened = times.filter(|it| it.contains(&stamp)).map(|it| it.end).max();
        let Some(widened) = widened else { return Ok(()) };
        // A stored bucket outlasts the deletion of its rows for a while.
        let raw = entry.table.continuous().and_then(|it| it.source);
        let in_scope = match raw.and_then(|it| self.scope(it)).map(|it| &it.0[..]) {
            Some([tags]) => Filter { tags: tags.clone(), ..Filter::default() },
            _ => Filter::default(),
        };
        for (table, filter) in [(entry.id, filter)].into_iter().chain(raw.zip(Some(&in_scope))) {
            if cluster.may_lose(table, filter, [stamp, widened]).await? {
                let hint = "Rows were changed or removed after this snapshot, and before your policies gave them. Take a new one.";
                return Err(denied(&entry.table).with_hint(hint));
            }
        }
        Ok(())
    }

    /// Whether a query that need not be fresh may take an `old` snapshot, on a node that has this catalog by now.
    /// That snapshot's own catalog says what views' owners may read.
    pub fn admits(&self, old: &Snapshot, catalog: &Catalog) -> bool {
        let Some(limits) = &self.0 else { return true };
        let is_too_old = limits.narrower.values().flatten().any(|it| it.contains(&old.stamp));
        !is_too_old
            && limits.granted.as_ref().is_none_or(|all| {
                all.values().all(|it| !it.postdates(old.stamp))
                    && catalog.has_rights_of(&old.catalog)
            })
    }

    /// Fails for a table or a materialized view to which its policies cannot be applied, however a query comes to it.
    pub fn check_not_withheld(&self, entry: &TableEntry) -> Result<()> {
        let Some(limits) = &self.0 else { return Ok(()) };
        let hint = if limits.withheld.contains(&entry.id) {
            "Rows that policies keep from you count in it."
        } else if limits.wants_all_rows && limits.scopes.contains_key(&entry.id) {
            "Its policies keep some rows from you, and row_security is off."
        } else {
            return Ok(());
        };
        Err(denied(&entry.table).with_hint(hint))
    }

    /// The rows of a table that it sees, unless those are all.
    pub fn scope(&self, table: TableId) -> Option<&Scope> {
        self.0.as_ref()?.scopes.get(&table)
    }

    /// Whether it may read every row and column of a table at `stamp`.
    pub fn covers(&self, entry: &TableEntry, stamp: Stamp) -> bool {
        self.is_granted(entry.id, stamp)
            && self.check_not_withheld(entry).is_ok()
            && self.scope(entry.id).is_none()
    }

    /// Fails unless it may read every row of every table, which `what` may count or quote. Dropped ones count only `with_trash`.
    pub fn check_covers_all(&self, what: &str, with_trash: bool) -> Result<()> {
        let is_limited = self.0.as_ref().is_some_and(|it| {
            it.granted.is_some() || it.misses_live_rows || with_trash && it.misses_dropped_rows
        });
        if !is_limited {
            return Ok(());
        }
        let message = format!("permission denied: {what} is for users who may read all rows");
        Err(ErrorKind::Forbidden.error(message))
    }
}
