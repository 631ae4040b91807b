//! The one check of whether a query may read a table, and all that it reaches through that.
//!
//! The binder makes it for each name, and a cached plan repeats it. It follows the definitions that the binder binds:
//! those of the snapshot, with the connection's uncommitted ones. Rights come from the committed catalog alone.

use std::collections::BTreeSet;
use std::sync::Arc;

use trefoil_catalog::{Catalog, TableEntry};
use trefoil_model::{
    Error, Holder, Privilege, Result, Role, Stamp, Table, TableKind, UserId, ViewSource,
};

use super::grant::Grant;
use super::{Clearance, denied, lacks};
use crate::Snapshot;

/// Why a view may not read one of its sources.
enum Refusal {
    OwnerIsGone,
    NotGranted,
    GrantedLater,
    DescribesAnother,
}

impl Clearance {
    /// Fails unless a query may name a table or a view of its snapshot. That must be granted both then and now, and so
    /// must each source of a view be to the view's owner. A role covers all of them, unless the rows are to be stored.
    pub fn check_may_read(&self, snapshot: &Snapshot, named: &TableEntry) -> Result<()> {
        let granted = self.granted();
        if granted.is_none() && self.stores_as().is_none() {
            return Ok(());
        }
        let (stamp, committed) = (snapshot.stamp, snapshot.catalog.committed());
        if let Some(granted) = granted {
            let grant =
                granted.get(&named.id).ok_or_else(|| lacks(Privilege::Select, &named.table))?;
            if grant.postdates(stamp) {
                return Err(Refusal::GrantedLater.error(&named.table));
            }
        }
        // With each goes whether its query is run on a grant. A materialized view has its rows already.
        let (mut views, mut seen) = (vec![(named, granted.is_some())], BTreeSet::new());
        while let Some((view, is_run)) = views.pop() {
            if view.table.query().is_none() || !seen.insert((view.id, is_run)) {
                continue;
            }
            let (bound, known) = (view.table_as_of(stamp), committed.tables.get(&view.id));
            if is_run && known.is_some_and(|it| has_had_another_query(it, stamp)) {
                return Err(Refusal::GrantedLater.error(&named.table));
            }
            // A query that only this connection has needs the connection's own rights, whoever owns its view.
            let known = known.filter(|it| {
                it.restoring.is_none() && it.table_as_of(stamp).query() == bound.query()
            });
            let owners = known.map(|it| owners_of(committed, it, stamp));
            for (at, source) in bound.query().iter().flat_map(|it| &it.sources).enumerate() {
                // The binder reports a source that is gone, and a materialized view does without it.
                let Some(entry) = snapshot.source(source) else { continue };
                // The same text may have been given again, under another search path.
                if is_run && known.is_some_and(|it| committed.has_left_source(it, at, entry)) {
                    return Err(Refusal::GrantedLater.error(&named.table));
                }
                let checked = match &owners {
                    None => granted
                        .iter()
                        .try_for_each(|it| check_source(it.get(&entry.id), entry, source, stamp)),
                    Some(owners) => owners.iter().try_for_each(|&owner| {
                        let grant = grant_of_owner(committed, owner, entry, stamp)?;
                        check_source(grant.as_ref(), entry, source, stamp)
                    }),
                };
                checked.map_err(|it| it.error(&named.table))?;
                views.push((entry, is_run && bound.view().is_some()));
            }
        }
        Ok(())
    }

    /// Fails unless a query may read a table that describes the cluster or the connection, `within` some views.
    ///
    /// Such a table shows what the query's user may see. If that is stored, another owner's view must not choose it.
    pub fn check_may_describe(
        &self,
        snapshot: Option<&Snapshot>,
        within: &[Arc<Table>],
    ) -> Result<()> {
        let Some((user, snapshot)) = self.stores_as().zip(snapshot) else { return Ok(()) };
        let users = &snapshot.catalog.committed().users;
        let may_see = |owner: UserId| {
            owner == user || users.owner(owner).is_some_and(|it| it.role == Some(Role::Admin))
        };
        let foreign = within.iter().find(|it| !it.declaration.rights.owner.is_none_or(may_see));
        foreign.map_or(Ok(()), |view| Err(Refusal::DescribesAnother.error(view)))
    }
}

impl Snapshot {
    /// The table that a view of it reads as one of its sources, unless that is gone.
    pub fn source(&self, source: &ViewSource) -> Option<&Arc<TableEntry>> {
        self.catalog.table_at(&source.table, self.stamp)
    }
}

/// Whether a view has been replaced since `stamp`. A grant on it does not cover its earlier queries.
fn has_had_another_query(view: &TableEntry, stamp: Stamp) -> bool {
    let Some(now) = view.table.view() else { return false };
    let differs = |kind: &TableKind| matches!(kind, TableKind::View(it) if it.text != now.text);
    let mut since = view.former_declarations.iter().rev().take_while(|it| stamp < it.0);
    since.any(|it| it.1.kind().is_some_and(differs))
}

/// Those who own a view now, or its latest copy, and who did at `stamp`. The admins are left out.
fn owners_of(catalog: &Catalog, view: &TableEntry, stamp: Stamp) -> BTreeSet<UserId> {
    let latest = catalog.successors(view).into_iter().flatten().map(|it| it.table.clone());
    let all = latest.chain([view.table.clone(), view.table_as_of(stamp)]);
    all.filter_map(|it| it.declaration.rights.owner).collect()
}

fn grant_of_owner(
    catalog: &Catalog,
    owner: UserId,
    source: &TableEntry,
    stamp: Stamp,
) -> Result<Option<Grant>, Refusal> {
    let now = catalog.users.owner(owner).ok_or(Refusal::OwnerIsGone)?;
    let Some(source) = catalog.tables.get(&source.id) else { return Ok(None) };
    let grant = Grant::of(catalog, now, source);
    if grant.is_none() || !catalog.was_promoted_after(now.name, stamp) {
        return Ok(grant);
    }
    // Which role and teams it had then is not on record.
    let alone = Holder { role: None, teams: &[], ..now };
    Grant::of(catalog, alone, source).map(Some).ok_or(Refusal::GrantedLater)
}

fn check_source(
    grant: Option<&Grant>,
    entry: &TableEntry,
    source: &ViewSource,
    stamp: Stamp,
) -> Result<(), Refusal> {
    let gives_all_used = |grant: &&Grant| {
        grant.is_whole() || {
            let table = entry.table_as_of(stamp);
            source.used.iter().all(|&at| grant.gives(&table, at))
        }
    };
    match grant.filter(gives_all_used) {
        None => Err(Refusal::NotGranted),
        Some(grant) if grant.postdates(stamp) => Err(Refusal::GrantedLater),
        Some(_) => Ok(()),
    }
}

impl Refusal {
    /// It speaks only of what the query has `named`.
    fn error(self, named: &Table) -> Error {
        denied(named).with_hint(match self {
            Self::OwnerIsGone => {
                "Its owner, or that of a view which it reads, has been dropped. Ask an admin to set another with OWNER TO."
            }
            Self::NotGranted => {
                "Its owner, or that of a view which it reads, may not read all of that view's tables."
            }
            Self::GrantedLater => "It was granted or replaced after this snapshot. Take a new one.",
            Self::DescribesAnother => {
                "It reads a system or catalog table, whose rows are stored only for its own owner. Give both views one owner."
            }
        })
    }
}
