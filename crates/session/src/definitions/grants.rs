//! `GRANT` and `REVOKE` on tables, and row policies.

use std::sync::Arc;

use trefoil_catalog::{Redefinition, TableEntry};
use trefoil_cluster::{Settings, Snapshot};
use trefoil_model::{
    Edit, Error, ErrorKind, Grantee, Policy, Result, RightsEdit, Scope, Table, TimeRange,
};
use trefoil_sql::statement::{Alternative, Granted, Noun, RightsStatement, TableName};

use super::names::check_schema;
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
                let edit = if *revokes { RightsEdit::Revoke } else { RightsEdit::Grant };
                (self.granted(snapshot, on)?, edit(privileges.clone(), grantees(to)?))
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

fn too_free() -> Error {
    ErrorKind::Unsupported.error("this condition is not supported in a policy").with_hint(
        "Compare tags, the columns of the primary key other than the time, with constants. \
         docs/rights.md has the forms.",
    )
}
