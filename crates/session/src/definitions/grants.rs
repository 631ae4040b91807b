//! `GRANT` and `REVOKE` on tables and schemas, default privileges, owners and row policies.

use std::sync::Arc;

use trefoil_catalog::{Expected, Fix, Redefinition, TableEntry};
use trefoil_cluster::{Settings, Snapshot};
use trefoil_model::{
    Edit, Error, ErrorKind, Grantee, Policy, Privilege, Result, RightsEdit, SchemaEdit, Scope,
    Table, TimeRange, WHOLE_DATABASE,
};
use trefoil_sql::statement::{Alternative, Granted, Noun, RightsStatement, TableName};

use super::names::check_schema;
use super::owners::passing_on;
use crate::Session;

/// Each is planned by itself.
const MAX_ALTERNATIVES: usize = 100;

impl Session {
    pub(super) async fn change_rights(
        &self,
        snapshot: &Snapshot,
        statement: &RightsStatement,
    ) -> Result<Vec<Redefinition>> {
        let grantees = |names: &[String]| -> Result<Vec<Grantee>> {
            names.iter().map(|name| snapshot.catalog.users.grantee(name)).collect()
        };
        let (tables, edit) = match statement {
            RightsStatement::Grant { revokes, privileges, on, to } => {
                let (to, mut changes) = (grantees(to)?, Vec::new());
                for entry in self.granted(snapshot, on)? {
                    // A column that is given another type meanwhile would take the right to another position.
                    for name in privileges.iter().flat_map(|it| &it.1) {
                        let column =
                            Expected::Declared(entry.table.declared_named(name)?, name.clone());
                        changes.push(Redefinition::Expect(entry.id, column));
                    }
                    let edits = grants(&entry.table, *revokes, privileges, &to)?;
                    changes.extend(edits.map(|it| Redefinition::Edit(entry.id, Edit::Rights(it))));
                }
                return Ok(changes);
            }
            RightsStatement::GrantCreate { revokes, schemas, to } => {
                return of_schemas(
                    snapshot,
                    schemas,
                    SchemaEdit::Creators(!revokes, grantees(to)?),
                );
            }
            RightsStatement::Defaults { makers, schemas, revokes, privileges, to } => {
                let mut changes = Vec::new();
                for maker in makers {
                    let (maker, to) = (self.id_of(snapshot, maker)?, grantees(to)?);
                    let edit = SchemaEdit::Defaults(!revokes, maker, privileges.clone(), to);
                    changes.extend(of_schemas(snapshot, schemas, edit)?);
                }
                return Ok(changes);
            }
            RightsStatement::SchemaOwner { schema, owner } => {
                let edit = SchemaEdit::Owner(self.owner_named(snapshot, owner)?);
                return of_schemas(snapshot, std::slice::from_ref(schema), edit);
            }
            RightsStatement::Reassign { from, to } => {
                let from = from.iter().map(|it| self.id_of(snapshot, it).map(Some));
                let (from, to) =
                    (from.collect::<Result<Vec<_>>>()?, self.owner_named(snapshot, to)?);
                let Snapshot { stamp, catalog } = snapshot;
                // A copy that has been replaced goes by its successor.
                let may_return = |it: &&Arc<TableEntry>| {
                    it.dropped.is_some() && !it.is_purged() && catalog.successors(it).is_none()
                };
                let trash = catalog.tables.values().filter(|_| catalog.has(Fix::OWNERS_IN_TRASH));
                let live = catalog.tables_at(*stamp).filter(|it| it.dropped.is_none());
                let tables = live.chain(trash.filter(may_return));
                let tables = tables.filter(|it| from.contains(&it.table.declaration.rights.owner));
                let tables = tables.flat_map(|entry| {
                    passing_on(&entry.table, to).map(|edit| match entry.dropped {
                        None => Redefinition::Edit(entry.id, Edit::Rights(edit)),
                        Some(_) => Redefinition::RightsInTrash(entry.id, edit),
                    })
                });
                let schemas = catalog.schema_rights.iter().filter(|it| from.contains(&it.1.owner));
                let schemas =
                    schemas.map(|it| Redefinition::Schema(it.0.clone(), SchemaEdit::Owner(to)));
                return Ok(tables.chain(schemas).collect());
            }
            RightsStatement::CreatePolicy { name, on, command, to, condition } => {
                let entry = self.find_as(snapshot, on, Some(Noun::Table))?;
                let (rows, owner_tags) = self.rows_of(condition, &entry.table, snapshot).await?;
                let (command, grantees, condition) = (*command, grantees(to)?, condition.clone());
                let policy = Policy { command, grantees, condition, rows, owner_tags };
                (vec![entry], RightsEdit::CreatePolicy(name.clone(), policy))
            }
            RightsStatement::DropPolicy { name, on, if_exists } => {
                let has_it =
                    |it: &TableEntry| it.table.declaration.rights.policies.contains_key(name);
                match self.find_as(snapshot, on, None) {
                    Ok(it) if has_it(&it) => (vec![it], RightsEdit::DropPolicy(name.clone())),
                    _ if *if_exists => return Ok(Vec::new()),
                    Err(error) => return Err(error),
                    Ok(_) => {
                        let message = format!("table \"{on}\" has no policy \"{name}\"");
                        return Err(ErrorKind::UndefinedObject.error(message));
                    }
                }
            }
        };
        Ok(tables.iter().map(|it| Redefinition::Edit(it.id, Edit::Rights(edit.clone()))).collect())
    }

    fn granted(&self, snapshot: &Snapshot, on: &Granted) -> Result<Vec<Arc<TableEntry>>> {
        match on {
            Granted::Tables(all) => all.iter().map(|it| self.find_as(snapshot, it, None)).collect(),
            Granted::InSchemas(schemas) => {
                schemas.iter().try_for_each(|it| check_schema(snapshot, it))?;
                let is_in_one = |it: &&Arc<TableEntry>| schemas.contains(&it.table.schema().into());
                Ok(snapshot.catalog.tables_at(snapshot.stamp).filter(is_in_one).cloned().collect())
            }
        }
    }

    /// The rows that meet a policy's condition for everyone, and the tags that it compares with the user's name.
    async fn rows_of(
        &self,
        condition: &str,
        table: &Table,
        snapshot: &Snapshot,
    ) -> Result<(Scope, Vec<usize>)> {
        let tag = |name: &String| {
            table
                .declared_named(name)
                .ok()
                .filter(|at| table.tags.contains(at))
                .ok_or_else(too_free)
        };
        let settings =
            Settings { snapshot: Some(snapshot.id()), ..self.variables.settings.clone() };
        let all =
            Alternative::all_in(condition, &TableName::new(table.schema(), table.own_name()))?;
        if all.len() > MAX_ALTERNATIVES {
            let message = format!("a policy joins at most {MAX_ALTERNATIVES} conditions by OR");
            return Err(ErrorKind::TooLarge.error(message).with_hint("Use IN."));
        }
        let (mut scope, mut owner_tags) = (Scope::default(), Vec::new());
        for alternative in all {
            match alternative {
                Alternative::Owner(name) => owner_tags.push(tag(&name)?),
                Alternative::Rows(query, names) => {
                    names.iter().try_for_each(|name| tag(name).map(drop))?;
                    // They are those that a DELETE with this condition would mean.
                    let running = self.engine.queries().begin(&query.text, &settings.client);
                    let rows =
                        self.engine.plan_deletion(running.part(), &query, &[], &settings).await;
                    running.finish(rows.as_ref().err());
                    match rows? {
                        (rows, trefoil_model::Fit::Exact) if rows.time.is_empty() => {}
                        (rows, trefoil_model::Fit::Exact) if rows.time == TimeRange::default() => {
                            scope.0.push(rows.tags)
                        }
                        _ => return Err(too_free()),
                    }
                }
            }
        }
        Ok((scope, owner_tags))
    }
}

/// The edits that grant or revoke some privileges, each on a whole table or on some of its columns.
fn grants(
    table: &Table,
    revokes: bool,
    privileges: &[(Privilege, Vec<String>)],
    to: &[Grantee],
) -> Result<impl Iterator<Item = RightsEdit> + use<>> {
    let whole = Vec::from_iter(privileges.iter().filter(|it| it.1.is_empty()).map(|it| it.0));
    let columns = privileges
        .iter()
        .flat_map(|(it, names)| names.iter().map(|name| Ok((*it, table.declared_named(name)?))));
    let (columns, edit) = (
        columns.collect::<Result<Vec<_>>>()?,
        if revokes { RightsEdit::Revoke } else { RightsEdit::Grant },
    );
    let whole = (!whole.is_empty()).then(|| edit(whole, to.into()));
    Ok(whole
        .into_iter()
        .chain((!columns.is_empty()).then(|| RightsEdit::Columns(!revokes, columns, to.into()))))
}

fn of_schemas(
    snapshot: &Snapshot,
    schemas: &[String],
    edit: SchemaEdit,
) -> Result<Vec<Redefinition>> {
    schemas
        .iter()
        .filter(|it| *it != WHOLE_DATABASE)
        .try_for_each(|it| check_schema(snapshot, it))?;
    Ok(schemas.iter().map(|it| Redefinition::Schema(it.clone(), edit.clone())).collect())
}

fn too_free() -> Error {
    ErrorKind::Unsupported.error("this condition is not supported in a policy").with_hint(
        "Compare tags, the columns of the primary key other than the time, with constants. \
         docs/rights.md has the forms.",
    )
}
