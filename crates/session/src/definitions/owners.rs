//! What a user who is no admin may define: what it owns, and new things where it has `CREATE`.

use std::collections::BTreeSet;
use std::sync::Arc;

use trefoil_catalog::{Catalog, Redefinition, TableEntry};
use trefoil_cluster::{Settings, Snapshot, holder};
use trefoil_model::{
    Client, ColumnEdit, EMPTY_TEXT, Edit, Error, ErrorKind, Grantee, Holder, Privilege, Result,
    RightsEdit, Role, SchemaEdit, TEMPORARY, Table, UserId, WHOLE_DATABASE,
};
use trefoil_sql::statement::{CURRENT_USER, TableName};

use super::create::schema_of;
use crate::Session;

/// Fails unless each of some changes may be made by its client, after a snapshot and the changes before it.
pub(super) fn check_may_make(
    before: &Snapshot,
    changes: &[(&Redefinition, Option<&Client>)],
) -> Result<()> {
    let is_admin = |client| holder(&before.catalog, client).is_ok_and(|it| it.acts_for(None));
    if changes.iter().filter_map(|it| it.1).all(is_admin) {
        return Ok(());
    }
    let mut catalog = before.catalog.clone();
    for &(change, by) in changes {
        if let Some(client) = by.filter(|it| !is_admin(it)) {
            let user = holder(&catalog, client)?;
            let now = Snapshot { stamp: before.stamp, catalog: catalog.clone() };
            check_one(&now, user, change).or_else(|refusal| {
                follows_from_another(change, changes, [&before.catalog, &catalog])
                    .then_some(())
                    .ok_or(refusal)
            })?;
        }
        catalog = catalog.with_uncommitted(std::slice::from_ref(change), before.stamp).into();
    }
    Ok(())
}

fn check_one(
    Snapshot { stamp, catalog }: &Snapshot,
    user: Holder,
    change: &Redefinition,
) -> Result<()> {
    use Redefinition::*;
    let owns_schema =
        |name: &str| user.acts_for(catalog.schema_rights.get(name).and_then(|it| it.owner));
    let check_owns_schema =
        |name: &str| owns_schema(name).then_some(()).ok_or_else(|| not_owner("schema", name));
    let check_may_give = |owner: &Option<UserId>| {
        let refusal =
            || ErrorKind::Forbidden.error("permission denied: you are no member of that role");
        user.acts_for(*owner).then_some(()).ok_or_else(refusal)
    };
    let table = change.table().and_then(|id| Some(&*catalog.tables.get(&id)?.table));
    match (change, table) {
        (CreateSchema(_), _) => check_may_create(catalog, user, WHOLE_DATABASE),
        (DropSchema(name), _) => check_owns_schema(name),
        (Schema(_, SchemaEdit::Defaults(_, maker, ..)), _) => check_may_give(&Some(*maker)),
        (Schema(name, SchemaEdit::Owner(owner)), _) => {
            check_owns_schema(name).and_then(|()| check_may_give(owner))
        }
        (Schema(name, _), _) => check_owns_schema(name),
        // The change itself fails if its table is gone.
        (Tie(..) | Expect(..) | Trace(..), _) | (_, None) => Ok(()),
        (Show { schema, .. }, Some(table)) => {
            // An aggregate keeps its table's rows from expiring, and its final buckets refuse writes.
            let raw = table.continuous().and(catalog.raw_table_of(table, *stamp));
            raw.iter().try_for_each(|it| check_owns(user, &it.table))?;
            check_may_create(catalog, user, schema)
        }
        (Drop(_), Some(table)) if owns_schema(table.schema()) => Ok(()),
        (Edit(_, edit), Some(table)) if only_extends(table, edit) => {
            let may = table.declaration.rights.allow(user, Privilege::Extend);
            may.then_some(()).ok_or_else(|| {
                not_owner(table.noun(), &table.name)
                    .with_hint("Ask an admin to GRANT EXTEND on it.")
            })
        }
        (change, Some(table)) => check_owns(user, table).and_then(|()| match change {
            Edit(_, trefoil_model::Edit::Move(schema, _)) => {
                check_may_create(catalog, user, schema)
            }
            Edit(_, trefoil_model::Edit::Rights(RightsEdit::Owner(owner)))
            | RightsInTrash(_, RightsEdit::Owner(owner)) => check_may_give(owner),
            Edit(_, trefoil_model::Edit::Rights(RightsEdit::RowSecurity(_)))
                if table.materialized().is_some() && !user.acts_for(None) =>
            {
                let message =
                    "permission denied: only an admin locks or unlocks a materialized view";
                Err(ErrorKind::Forbidden.error(message))
            }
            Recompute(_, how) => {
                let sources = how.query.iter().flat_map(|it| &it.0.sources);
                let mut raw = sources.filter_map(|it| catalog.table_at(&it.table, *stamp));
                raw.try_for_each(|it| check_owns(user, &it.table))
            }
            _ => Ok(()),
        }),
    }
}

/// Whether an edit adds a column that other writers need not know of.
fn only_extends(table: &Table, edit: &Edit) -> bool {
    match edit {
        Edit::Reserve(_) | Edit::ReserveTag(_) => true,
        Edit::Show(stored, column) => {
            // Earlier rows have the empty text in a new tag. Any other default must be written to each of them.
            let is_tag = table.column(stored).is_some_and(|at| table.tags.contains(&at));
            !column.not_null && column.default.iter().all(|it| is_tag && it == EMPTY_TEXT)
        }
        _ => false,
    }
}

/// Whether a change needs no right of its own, since it is part of another of `all`, which does.
fn follows_from_another(
    change: &Redefinition,
    all: &[(&Redefinition, Option<&Client>)],
    catalogs: [&Catalog; 2],
) -> bool {
    use Redefinition::{CreateSchema, Drop, Edit, Schema, Show, Supersede};
    all.iter().any(|(other, _)| match (change, other) {
        (Show { table, .. }, Supersede(_, _, copy)) => table == copy,
        (Schema(name, SchemaEdit::Owner(_)), CreateSchema(new)) => name == new,
        (Drop(view), Drop(read) | Edit(read, trefoil_model::Edit::Column(_, ColumnEdit::Drop))) => {
            catalogs.iter().any(|catalog| {
                let pair = catalog.tables.get(view).zip(catalog.tables.get(read));
                pair.is_some_and(|(view, read)| {
                    view.id != read.id && view.table.reads(&read.table.name)
                })
            })
        }
        _ => false,
    })
}

pub(super) fn check_owns(user: Holder, table: &Table) -> Result<()> {
    let owns = user.acts_for(table.declaration.rights.owner);
    owns.then_some(()).ok_or_else(|| not_owner(table.noun(), &table.name))
}

fn not_owner(noun: &str, name: &str) -> Error {
    let what =
        if name == WHOLE_DATABASE { "the database".into() } else { format!("{noun} \"{name}\"") };
    ErrorKind::Forbidden
        .error(format!("permission denied: only an admin or its owner may change {what}"))
}

/// Fails unless a user may make tables in a schema, or schemas in the database.
pub(crate) fn check_may_create(catalog: &Catalog, user: Holder, schema: &str) -> Result<()> {
    let rights = catalog.schema_rights.get(schema);
    if schema == TEMPORARY || user.acts_for(None) || rights.is_some_and(|it| it.let_create(user)) {
        return Ok(());
    }
    let what = match schema {
        WHOLE_DATABASE => "DATABASE trefoil".into(),
        _ => format!("SCHEMA {}", trefoil_scalar::quote_name(schema)),
    };
    Err(ErrorKind::Forbidden
        .error(format!(
            "permission denied: user \"{}\" may create nothing in {}",
            user.name,
            what.to_lowercase()
        ))
        .with_hint(format!("Ask an admin to GRANT CREATE ON {what} TO \"{}\".", user.name)))
}

/// Fails if one of these users owns a table or a schema. A view has its owner's rights, so it must not outlast that.
pub(crate) fn check_own_nothing(snapshot: &Snapshot, names: &[String]) -> Result<()> {
    snapshot.catalog.check_own_nothing(names)
}

/// The edits that give a table to another owner. As in PostgreSQL, the grants that its former owner had go with it.
pub(super) fn passing_on(
    table: &Table,
    to: Option<UserId>,
) -> impl Iterator<Item = RightsEdit> + use<> {
    let rights = &table.declaration.rights;
    let former = rights.owner.filter(|&it| Some(it) != to).map(Grantee::User);
    let on_columns = rights.column_grants.iter().map(|it| (it.0, it.1));
    let own = rights.grants.iter().copied().chain(on_columns).filter(|it| Some(it.0) == former);
    let own = Vec::from_iter(BTreeSet::from_iter(own.map(|it| it.1)));
    let revoke = former.filter(|_| !own.is_empty()).map(|it| RightsEdit::Revoke(own, vec![it]));
    revoke.into_iter().chain([RightsEdit::Owner(to)])
}

impl Session {
    /// A new table under its name, with its owner and the grants that this user's new tables get.
    pub(super) fn placed(
        &self,
        snapshot: &Snapshot,
        table: &Table,
        name: &TableName,
    ) -> Result<Table> {
        let snapshot = &self.with_committed_users(snapshot);
        let (user, schema) = (holder(&snapshot.catalog, &self.client)?, schema_of(name));
        check_may_create(&snapshot.catalog, user, schema)?;
        let mut table = table.moved(schema, name);
        let rights = Arc::make_mut(&mut Arc::make_mut(&mut table.declaration).rights);
        rights.owner = (user.role != Some(Role::Admin)).then_some(user.id);
        let all = [WHOLE_DATABASE, schema].map(|it| snapshot.catalog.schema_rights.get(it));
        let defaults = all.into_iter().flatten().flat_map(|it| &it.defaults);
        rights.grants.extend(defaults.filter(|it| it.0 == user.id).map(|it| (it.1, it.2)));
        Ok(table)
    }

    /// The settings for filling a materialized view as this user. Each view beneath it gives only what its owner may read.
    pub(super) fn for_storing(&self, settings: Settings) -> Result<Settings> {
        let user = holder(&self.engine.cluster().catalog(), &self.client)?.id;
        Ok(Settings {
            clearance: settings.clearance.for_storing(user),
            plan_cache: false,
            ..settings
        })
    }

    /// The same as the view's owner, whoever asks.
    pub(super) fn as_owner_of(&self, view: &Table, mut settings: Settings) -> Result<Settings> {
        let Some(owner) = view.declaration.rights.owner else { return self.for_storing(settings) };
        let catalog = self.engine.cluster().catalog();
        let owner = catalog.users.owner(owner).ok_or_else(|| {
            let message =
                format!("permission denied: the owner of \"{}\" has been dropped", view.name);
            ErrorKind::Forbidden.error(message).with_hint("Set another with OWNER TO.")
        })?;
        settings.client = Some(self.client.for_owner(owner).into());
        (settings.inventory, settings.cleared_at) = Default::default();
        settings.clear_by(&catalog);
        settings.clearance = settings.clearance.for_storing(owner.id);
        Ok(settings)
    }

    /// Fails unless the user owns a table, or is an admin.
    pub(super) fn check_owns(&self, snapshot: &Snapshot, entry: &TableEntry) -> Result<()> {
        check_owns(
            holder(&self.with_committed_users(snapshot).catalog, &self.client)?,
            &entry.table,
        )
    }

    /// The id of the user or the role that a statement names, where that may be `CURRENT_USER`.
    pub(super) fn id_of(&self, snapshot: &Snapshot, name: &str) -> Result<UserId> {
        match name {
            CURRENT_USER => holder(&snapshot.catalog, &self.client).map(|it| it.id),
            name => snapshot.catalog.users.team_named(name),
        }
    }

    /// The same, for a new owner. The first user stands for the admins.
    pub(super) fn owner_named(&self, snapshot: &Snapshot, name: &str) -> Result<Option<UserId>> {
        self.id_of(snapshot, name).map(|id| Some(id).filter(|&it| it != UserId::default()))
    }

    /// The changes that make a schema its maker's, or else the given user's.
    pub(super) fn owning(
        &self,
        snapshot: &Snapshot,
        schema: &str,
        owner: Option<&str>,
    ) -> Result<Vec<Redefinition>> {
        let committed = self.with_committed_users(snapshot);
        let user = holder(&committed.catalog, &self.client)?;
        let owner = match owner {
            None => (user.role != Some(Role::Admin)).then_some(user.id),
            Some(name) => self.owner_named(snapshot, name)?,
        };
        if !user.acts_for(owner) {
            return Err(
                ErrorKind::Forbidden.error("permission denied: you are no member of that role")
            );
        }
        Ok(Vec::from_iter(
            owner.map(|_| Redefinition::Schema(schema.into(), SchemaEdit::Owner(owner))),
        ))
    }
}
