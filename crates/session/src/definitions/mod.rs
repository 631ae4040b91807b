//! The statements that define tables, views and schemas.
//!
//! Each is turned into [`Redefinition`]s, which are checked against the catalog as the connection sees it.
//! They then join its transaction.

mod alter;
mod converted_default;
mod create;
mod drop;
mod grants;
mod materialized;
mod names;
mod owners;
mod rekeying;
mod restored_windows;
mod rewriting;
mod uncommitted;

use datafusion::common::ScalarValue;
use trefoil_catalog::{Catalog, Redefinition};
use trefoil_cluster::Snapshot;
use trefoil_model::{ErrorKind, Result};
use trefoil_sql::statement::{Definition, Materialization, Noun};

pub(crate) use self::materialized::policy_answer;
pub(crate) use self::names::find;
pub(crate) use self::owners::{check_may_create, check_own_nothing};
pub(crate) use self::uncommitted::{Uncommitted, never_seen};
use crate::{Access, Outcome, Session};

/// How often a statement is decided, if others keep changing what it depends on.
const MAX_TRIES: usize = 3;

impl Session {
    /// Another connection may make or drop the same thing between a statement's look at the catalog and its
    /// change. It is then decided again, so that `IF EXISTS` and `IF NOT EXISTS` hold.
    pub(crate) async fn run_definition(
        &mut self,
        definition: &Definition,
        parameters: Vec<ScalarValue>,
    ) -> Result<Outcome> {
        use ErrorKind::{DuplicateColumn, DuplicateSchema, DuplicateTable};
        use ErrorKind::{UndefinedColumn, UndefinedSchema, UndefinedTable};
        let may_be_stale = |kind| {
            matches!(kind, DuplicateColumn | DuplicateSchema | DuplicateTable)
                || matches!(kind, UndefinedColumn | UndefinedSchema | UndefinedTable)
        };
        let mut tries = if self.defers() { 1 } else { MAX_TRIES };
        loop {
            tries -= 1;
            match Box::pin(self.try_definition(definition, parameters.clone())).await {
                Err(error) if tries > 0 && may_be_stale(error.kind) => {}
                outcome => return outcome,
            }
        }
    }

    async fn try_definition(
        &mut self,
        definition: &Definition,
        parameters: Vec<ScalarValue>,
    ) -> Result<Outcome> {
        let done = Outcome::Done(definition.tag());
        if let Definition::DropTemporary = definition {
            self.discard_temporary();
            return Ok(done);
        }
        self.check_writable()?;
        let snapshot = &self.fresh_snapshot().await?;
        // These act before they change a definition, or change none.
        if let Definition::Materialize { name, .. }
        | Definition::CreateIndex { name, .. }
        | Definition::Hypertable { name, .. } = definition
            && !matches!(
                definition,
                Definition::Materialize { action: Materialization::Create(_), .. }
            )
        {
            self.check_owns(snapshot, &*self.find_as(snapshot, name, None)?)?;
        }
        let changes = match definition {
            Definition::CreateTableAs { .. } => {
                return Box::pin(self.create_table_as(snapshot, definition, parameters)).await;
            }
            Definition::Materialize { name, action } => {
                return Box::pin(self.materialize(snapshot, (name, action), parameters, done))
                    .await;
            }
            Definition::CreateView { name, or_replace, columns, query } => {
                self.create_view(snapshot, name, *or_replace, columns, query).await?
            }
            Definition::Alter { noun, name, if_exists, alterations } => {
                match self.find_as(snapshot, name, Some(*noun).filter(|it| *it != alter::EITHER)) {
                    Err(error) if *if_exists && error.kind == ErrorKind::UndefinedTable => {
                        return Ok(done);
                    }
                    entry if alterations.iter().any(rewriting::rewrites_rows) => {
                        let (id, steps) = (entry?.id, self.begin_steps());
                        let outcome = Box::pin(self.alter_in_steps(id, alterations)).await;
                        return self.end_steps(steps, outcome).await.map(|()| done);
                    }
                    entry => self.alter(entry?.id, alterations).await?,
                }
            }
            Definition::Comment { noun, name, column, text } => {
                alter::comment(&*self.find_as(snapshot, name, *noun)?, column.as_deref(), text)?
                    .into()
            }
            Definition::Drop { noun, names, if_exists, cascade } => {
                self.drop_tables(snapshot, *noun, names, *if_exists, *cascade)?.into()
            }
            Definition::Hypertable { name, function, wanted } => {
                if let Some(wanted) = wanted {
                    let (entry, steps) = (self.find_as(snapshot, name, None)?, self.begin_steps());
                    let outcome = Box::pin(self.make_hypertable(&entry, wanted)).await;
                    self.end_steps(steps, outcome).await?;
                }
                return Ok(definition
                    .function()
                    .map_or(done, |_| Outcome::Rows(policy_answer(function))));
            }
            Definition::CreateIndex { name, key: Some(key), .. } => {
                let (id, steps) =
                    (self.find_as(snapshot, name, Some(Noun::Table))?.id, self.begin_steps());
                let outcome = Box::pin(self.add_key(id, key)).await;
                return self.end_steps(steps, outcome).await.map(|_| done);
            }
            Definition::CreateIndex { name, columns, key: None } => {
                let stored = self.find_as(snapshot, name, Some(Noun::MaterializedView));
                let table =
                    &stored.or_else(|_| self.find_as(snapshot, name, Some(Noun::Table)))?.table;
                columns.iter().try_for_each(|column| table.declared_named(column).map(drop))?;
                return Ok(done);
            }
            Definition::CreateSchema { name, if_not_exists, owner } => {
                let mut changes = create::schema(snapshot, name, *if_not_exists)?;
                if !changes.is_empty() {
                    changes.extend(self.owning(snapshot, name, owner.as_deref())?);
                }
                changes.into()
            }
            Definition::DropSchemas { names, if_exists, cascade } => {
                drop::schemas(snapshot, names, *if_exists, *cascade)?.into()
            }
            Definition::RestoreWindows { name, new_name } => {
                Box::pin(self.copy_expired_windows(snapshot, name, new_name)).await?
            }
            Definition::Rights(statement) => self.change_rights(snapshot, statement).await?.into(),
            Definition::DropTemporary => unreachable!("it needs no snapshot"),
        };
        self.redefine(changes).await.map(|()| done)
    }

    /// Adds one statement's changes to its transaction, and commits them if it is alone in that.
    async fn redefine(&mut self, mut changes: Uncommitted) -> Result<()> {
        changes.sign(&self.client);
        self.redefine_as_signed(changes).await
    }

    /// The same, where those that are not signed need no right.
    async fn redefine_as_signed(&mut self, changes: Uncommitted) -> Result<()> {
        if changes.is_empty() {
            return Ok(());
        }
        let snapshot = self.fresh_snapshot().await?;
        changes.check_rights(&self.with_committed_users(&snapshot))?;
        let Snapshot { stamp, catalog } = snapshot;
        Catalog::clone(&catalog).redefine(stamp, &changes.list())?;
        changes.check_room_beside(&self.variables.settings.uncommitted)?;
        Box::pin(self.store_before_parting(&changes.list())).await;
        if self.defers() {
            self.reserve_for(&changes.list()).await?;
        }
        self.transaction.definitions.append(changes);
        self.settle();
        self.commit_if_alone().await
    }

    /// A snapshot in which the transaction's own changes of users do not count yet, as they do not for its other rights.
    fn with_committed_users(&self, snapshot: &Snapshot) -> Snapshot {
        if self.transaction.users().is_empty() {
            return snapshot.clone();
        }
        let users = self.engine.cluster().catalog().users.clone();
        Snapshot {
            catalog: Catalog { users, ..Catalog::clone(&snapshot.catalog) }.into(),
            ..*snapshot
        }
    }

    /// Adds to the transaction changes that follow from a statement's rows. They need no right, and are not audited.
    pub(crate) fn define_unchecked(&mut self, mut changes: Vec<Redefinition>) {
        changes.retain(|it| !self.variables.settings.uncommitted.contains(it));
        if !changes.is_empty() {
            self.transaction.definitions.append(Uncommitted::implied(changes));
            self.settle();
        }
    }

    /// Fails if the catalog has given up a table that only this connection sees, whose name would otherwise mean another
    /// table. It does so once for a temporary table, and until the rollback for one that the transaction has made.
    pub(crate) fn check_temporary(&mut self, access: Access) -> Result<()> {
        let has_own = !self.temporary.is_empty() || self.transaction.definitions.creates_any();
        if access == Access::Anyone || !has_own {
            return Ok(());
        }
        let catalog = self.engine.cluster().catalog();
        if self.temporary.forget_lost(&catalog) {
            self.settle();
        } else if !self.transaction.definitions.has_lost(&catalog) {
            return Ok(());
        }
        Err(trefoil_catalog::was_lost())
    }

    /// Drops the temporary tables in a way that a rollback undoes.
    fn discard_temporary(&mut self) {
        if !self.defers() {
            return self.drop_temporary();
        }
        let changes = &self.variables.settings.uncommitted;
        let drops = changes.iter().filter_map(|change| match change {
            Redefinition::Show { table, schema, .. } if schema == trefoil_model::TEMPORARY => {
                Some(Redefinition::Drop(*table))
            }
            _ => None,
        });
        let drops = Vec::from_iter(drops.filter(|it| !changes.contains(it)));
        self.transaction.definitions.append(drops.into());
    }

    pub(crate) fn drop_temporary(&mut self) {
        self.temporary = Uncommitted::default();
    }
}
