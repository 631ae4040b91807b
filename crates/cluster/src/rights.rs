//! Holds a client against its user's roles, and against the rights on tables.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_catalog::{Catalog, TableEntry};
use trefoil_model::{
    Client, Error, ErrorKind, Filter, Holder, Privilege, Result, Rights, Role, Scope, Stamp, Table,
    TableId, TableKind, ViewSource,
};

use crate::Cluster;

/// The client's user if that still exists, or else the role that it has set.
pub fn holder<'a>(catalog: &'a Catalog, client: &'a Client) -> Result<Holder<'a>> {
    catalog.users.holder(client)
}

/// Fails unless the client's user still exists, and has `role`.
pub fn require(catalog: &Catalog, client: &Client, role: Option<Role>) -> Result<()> {
    let Holder { name, role: held, .. } = holder(catalog, client)?;
    match role.filter(|_| held < role).map(Role::name) {
        None => Ok(()),
        Some(role) => Err(ErrorKind::Forbidden
            .error(format!("permission denied: user \"{name}\" lacks the role {role}"))
            .with_hint(format!("Ask an admin to GRANT {role} TO \"{name}\"."))),
    }
}

/// Fails unless the client has a privilege on a table. Returns the rows that it holds for, unless those are all.
pub fn require_on(
    catalog: &Catalog,
    client: &Client,
    table: &Table,
    privilege: Privilege,
) -> Result<Option<Scope>> {
    require_on_columns(catalog, client, table, (privilege, None))
}

/// The same, but if columns are given, grants on those will do.
pub fn require_on_columns(
    catalog: &Catalog,
    client: &Client,
    table: &Table,
    (privilege, columns): (Privilege, Option<&[usize]>),
) -> Result<Option<Scope>> {
    let (user, rights) = (holder(catalog, client)?, &table.declaration.rights);
    if !rights.allow(user, privilege)
        && !columns.is_some_and(|it| rights.allow_columns(user, privilege, it))
    {
        return Err(lacks(privilege, table));
    }
    match rights.scope(user, privilege) {
        Some(_) if privilege == Privilege::Truncate => {
            Err(denied(table).with_hint("Its policies keep some rows from you. Use DELETE."))
        }
        scope => Ok(scope),
    }
}

fn denied(table: &Table) -> Error {
    ErrorKind::Forbidden.error(format!("permission denied for {} \"{}\"", table.noun(), table.name))
}

fn lacks(privilege: Privilege, table: &Table) -> Error {
    denied(table).with_hint(format!("Ask an admin to GRANT {} on it.", privilege.name()))
}

/// What a user's queries may read. The default is everything. Users with equal ones share plans and results.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Clearance(Option<Arc<Limits>>);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Limits {
    /// The tables and views that it may name, unless it may name all. Each has the snapshots at which it may not.
    granted: Option<BTreeMap<TableId, Vec<Range<Stamp>>>>,
    /// For those of them of which it may name only some columns, the positions of those.
    columns: BTreeMap<TableId, BTreeSet<usize>>,
    /// The rows that it sees of each table that hides some, however it comes to read that.
    scopes: BTreeMap<TableId, Scope>,
    /// The materialized views in which rows that are hidden from it may count.
    withheld: BTreeSet<TableId>,
    /// For tables and their materialized views, the snapshots at which policies hid rows that they now show.
    narrower: BTreeMap<TableId, Vec<Range<Stamp>>>,
    /// Whether it would rather fail than see only some of a table's rows: `row_security = off`.
    wants_all_rows: bool,
    /// Whether only dropped tables limit it.
    is_of_the_past: bool,
}

impl Limits {
    /// A continuous aggregate gets the scope of its raw table, if it groups by all the tags of that. Any other stored view is withheld.
    fn extend_to_stored_views(&mut self, catalog: &Catalog) {
        for entry in catalog.tables.values().filter(|it| it.table.materialized().is_some()) {
            // Renames pass a dropped view by.
            let stamp = Stamp(entry.dropped.map_or(i64::MAX, |it| it.0 - 1));
            if self.scopes.get(&entry.id).is_some_and(|own| own.0.is_empty()) {
                self.withheld.insert(entry.id);
            }
            let behind = tables_behind(&entry.table, catalog, stamp);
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
                aggregate
                    .scope_like(self.scopes.get(&catalog.raw_table_of(&entry.table, stamp)?.id)?)
            });
            match own_scope {
                Some(scope) => _ = self.scopes.entry(entry.id).or_insert(scope),
                None => _ = self.withheld.insert(entry.id),
            }
        }
    }
}

/// What a view reads, through any other views. `None` stands for what is gone.
fn tables_behind(view: &Arc<Table>, catalog: &Catalog, stamp: Stamp) -> BTreeSet<Option<TableId>> {
    let (mut views, mut seen) = (vec![view.clone()], BTreeSet::new());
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

/// The recent snapshots at which a table's rights were `too_few`. It may have had rows and columns then that were removed before they grew.
fn times_with(entry: &TableEntry, too_few: impl Fn(&Rights) -> bool) -> Vec<Range<Stamp>> {
    let mut all = vec![(Stamp(i64::MAX), &*entry.table.declaration.rights)];
    for (until, former) in entry.former_declarations.iter().rev() {
        all.push((*until, former.rights().unwrap_or(all[all.len() - 1].1)));
    }
    let (mut times, mut from) = (Vec::<Range<Stamp>>::new(), Stamp(i64::MIN));
    for (until, rights) in all.into_iter().rev() {
        match times.last_mut() {
            _ if from == until || !too_few(rights) => {}
            Some(last) if last.end == from => last.end = until,
            _ => times.push(from..until),
        }
        from = until;
    }
    times
}

/// When each view, or one that it reads, last got another query. A grant does not cover the earlier ones.
fn last_replacements(catalog: &Catalog) -> BTreeMap<TableId, Stamp> {
    let mut next = Vec::from_iter(catalog.tables.values().filter_map(|entry| {
        let text = &entry.table.view()?.text;
        let differs = |kind: &TableKind| matches!(kind, TableKind::View(it) if it.text != *text);
        Some((
            entry,
            entry.former_declarations.iter().rfind(|it| it.1.kind().is_some_and(differs))?.0,
        ))
    }));
    let mut replaced = BTreeMap::new();
    while let Some((entry, stamp)) = next.pop() {
        if replaced.get(&entry.id) < Some(&stamp) {
            replaced.insert(entry.id, stamp);
            let views = catalog.tables.values().filter(|it| it.table.view().is_some());
            next.extend(views.filter(|it| it.table.reads(&entry.table.name)).map(|it| (it, stamp)));
        }
    }
    replaced
}

/// The views, by their first ids, whose owners may no longer read what they read. No grant on one counts.
fn unbacked_views(catalog: &Catalog) -> BTreeSet<TableId> {
    let owned = catalog.tables.values().filter_map(|entry| {
        let (view, owner) = entry.table.query().zip(entry.table.declaration.rights.owner)?;
        let (name, owner) = catalog.users.with_id(owner).filter(|it| it.1.role().is_none())?;
        Some((entry, view, owner.holder(name)))
    });
    let (owned, mut unbacked) = (Vec::from_iter(owned), BTreeSet::new());
    loop {
        let known = unbacked.len();
        for &(entry, view, owner) in &owned {
            let stamp = Stamp(entry.dropped.map_or(i64::MAX, |it| it.0 - 1));
            let is_closed = |source: &ViewSource| {
                catalog.table_at(&source.table, stamp).is_some_and(|it| {
                    let rights = &it.table.declaration.rights;
                    !rights.allow_columns(owner, Privilege::Select, &source.used)
                        || unbacked.contains(&it.first_id())
                })
            };
            // A materialized view's earlier copies go by its latest.
            let is_superseded = entry.dropped.is_some() && entry.table.materialized().is_some();
            if !is_superseded && view.sources.iter().any(is_closed) {
                unbacked.insert(entry.first_id());
            }
        }
        if unbacked.len() == known {
            return unbacked;
        }
    }
}

impl Clearance {
    /// That of a client. One whose user is gone may name no table.
    pub fn of(catalog: &Catalog, client: &Client) -> Self {
        let Ok(user) = holder(catalog, client) else {
            return Self(Some(Limits { granted: Some([].into()), ..Limits::default() }.into()));
        };
        // Dropped tables count too, since an earlier snapshot can read them.
        // A materialized view's earlier copies go by the rights of its latest.
        let copies = catalog.tables.values().filter(|it| it.restoring.is_none());
        let latest = BTreeMap::from_iter(copies.filter_map(|it| Some((it.lineage.copy_of?, it))));
        let all = || {
            catalog.tables.values().map(|it| {
                let ruling = latest.get(&it.first_id()).filter(|_| it.dropped.is_some());
                (it, &ruling.map_or(it, |it| *it).table.declaration.rights)
            })
        };
        let granted = || {
            let replaced = last_replacements(catalog);
            let unbacked = unbacked_views(catalog);
            let is_granted = move |(entry, rights): &(&Arc<TableEntry>, &Arc<Rights>)| {
                rights.allow_columns(user, Privilege::Select, &[])
                    && !unbacked.contains(&entry.first_id())
            };
            all().filter(is_granted).map(move |(entry, rights)| {
                let now = rights.columns_of(user, Privilege::Select).map(Vec::from_iter);
                let mut closed = times_with(entry, |then| match &now {
                    Some(columns) => !then.allow_columns(user, Privilege::Select, columns),
                    None => !then.allow(user, Privilege::Select),
                });
                closed.extend(replaced.get(&entry.id).map(|&until| Stamp(i64::MIN)..until));
                (entry.id, closed)
            })
        };
        let scopes = all().filter_map(|(it, rights)| {
            // But one that is locked stays so, since it may have rows of other tables than the latest.
            let own = it.table.declaration.rights.scope(user, Privilege::Select);
            let lock = own.filter(|it| it.0.is_empty());
            Some((it.id, lock.or_else(|| rights.scope(user, Privilege::Select))?))
        });
        let narrower = all().map(|(entry, rights)| {
            let now = rights.scope(user, Privilege::Select);
            let lacks_some = |Scope(then)| {
                now.as_ref()
                    .is_none_or(|now| now.0 != then && now.0.iter().any(|it| !then.contains(it)))
            };
            // An earlier copy of a materialized view was locked only as it was dropped.
            let too_few = |it: &Rights| {
                !std::ptr::eq(it, &*entry.table.declaration.rights)
                    && it.scope(user, Privilege::Select).is_some_and(lacks_some)
            };
            (entry.id, times_with(entry, too_few))
        });
        let mut limits = Limits {
            narrower: narrower.filter(|it| !it.1.is_empty()).collect(),
            granted: user.role.is_none().then(|| granted().collect()),
            columns: all()
                .filter_map(|(it, rights)| {
                    Some((it.id, rights.columns_of(user, Privilege::Select)?))
                })
                .filter(|it| !it.1.is_empty())
                .collect(),
            scopes: scopes.collect(),
            ..Limits::default()
        };
        if !limits.scopes.is_empty() || !limits.narrower.is_empty() {
            limits.extend_to_stored_views(catalog);
            let mut limiting = limits.scopes.keys().chain(&limits.withheld);
            limits.is_of_the_past =
                limits.granted.is_none() && limiting.all(|id| catalog.tables[id].dropped.is_some());
        }
        Self((limits != Limits::default()).then(|| limits.into()))
    }

    /// The same, for a connection that is to be refused any table of which policies hide rows.
    pub(crate) fn without_row_security(mut self) -> Self {
        self.0.iter_mut().for_each(|it| Arc::make_mut(it).wants_all_rows = true);
        self
    }

    /// Whether it gives what a `later` one of this catalog does at the newest snapshot, but perhaps for tables that have come or gone.
    pub(crate) fn is_borne_out_by(&self, later: &Self, catalog: &Catalog) -> bool {
        let none = Limits::default();
        let [own, later] = [self, later].map(|it| it.0.as_deref().unwrap_or(&none));
        let is_kept = |id: &TableId, granted: &BTreeMap<TableId, _>| {
            granted.contains_key(id) && own.columns.get(id) == later.columns.get(id)
                || !catalog.tables.contains_key(id)
        };
        let has_lost_none = match (&own.granted, &later.granted) {
            (Some(own), Some(later)) => own.keys().all(|id| is_kept(id, later)),
            (own, later) => own.is_none() == later.is_none(),
        };
        has_lost_none && (&own.scopes, &own.withheld) == (&later.scopes, &later.withheld)
    }

    /// Fails unless a query at `stamp` may name a table or a view, which must be granted both then and now. What a
    /// view reads in turn needs no grant.
    pub fn check_may_name(&self, entry: &TableEntry, stamp: Stamp) -> Result<()> {
        let Some(granted) = self.granted() else { return Ok(()) };
        match granted.get(&entry.id) {
            None => Err(lacks(Privilege::Select, &entry.table)),
            Some(closed) if closed.iter().any(|it| it.contains(&stamp)) => {
                Err(denied(&entry.table)
                    .with_hint("It was granted or replaced after this snapshot. Take a new one."))
            }
            Some(_) => Ok(()),
        }
    }

    /// The error for naming a column of a table, unless it may.
    pub fn refusal_of_column(&self, entry: &TableEntry, column: usize) -> Option<Error> {
        let granted = self.0.as_ref()?.columns.get(&entry.id)?;
        let name = entry.table.declared_at(column).filter(|_| !granted.contains(&column))?.name;
        Some(denied(&entry.table).with_hint(format!("You may not read its column \"{name}\".")))
    }

    fn granted(&self) -> Option<&BTreeMap<TableId, Vec<Range<Stamp>>>> {
        self.0.as_ref()?.granted.as_ref()
    }

    /// Whether it may name a table now, and does not reach it only through views.
    pub fn is_granted(&self, table: TableId) -> bool {
        self.granted().is_none_or(|all| all.contains_key(&table))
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

    /// Whether a snapshot is too old for one of its grants or policies.
    pub fn postdates(&self, stamp: Stamp) -> bool {
        let all = self.granted().into_iter().chain(self.0.as_ref().map(|it| &it.narrower));
        let mut closed = all.flat_map(BTreeMap::values).flatten();
        closed.any(|it| it.contains(&stamp) && it.end < Stamp(i64::MAX))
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

    /// Whether it may read every row of a table.
    pub fn covers(&self, entry: &TableEntry) -> bool {
        self.is_granted(entry.id)
            && self.0.iter().all(|it| !it.columns.contains_key(&entry.id))
            && self.check_not_withheld(entry).is_ok()
            && self.scope(entry.id).is_none()
    }

    /// Fails unless it may read every row of every table, which `what` may count or quote. Dropped ones count only `with_trash`.
    pub fn check_covers_all(&self, what: &str, with_trash: bool) -> Result<()> {
        let message = format!("permission denied: {what} is for users who may read all rows");
        let limits =
            self.0.as_ref().filter(|it| with_trash && !it.scopes.is_empty() || !it.is_of_the_past);
        limits.map_or(Ok(()), |_| Err(ErrorKind::Forbidden.error(message)))
    }
}
