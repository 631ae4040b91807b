//! Which table a statement means by a name. It is the one that a query would read.

use std::sync::Arc;

use trefoil_catalog::TableEntry;
use trefoil_cluster::Snapshot;
use trefoil_model::{Error, ErrorKind, Namespace, Result, SearchPath, TEMPORARY, cut_name};
use trefoil_pgcatalog::is_catalog_relation;
use trefoil_sql::statement::{Command, Noun, Statement, TableName, only_read};

use crate::Session;

/// The table or the view with a name.
pub(crate) fn find(
    snapshot: &Snapshot,
    path: SearchPath,
    name: &TableName,
) -> Result<Arc<TableEntry>> {
    let Snapshot { stamp, catalog } = snapshot;
    let made = path.depends_on_catalog().then(|| catalog.schemas_at(*stamp));
    let schemas = match &name.schema {
        Some(schema) => vec![&**schema],
        None => path.searched(made.iter().flatten().copied()),
    };
    for schema in schemas {
        match Namespace::named(schema) {
            None | Some(Namespace::Public) => {
                if let Some(entry) = catalog.table_in(schema, name, *stamp) {
                    return Ok(entry.clone());
                }
            }
            Some(own @ Namespace::System) if trefoil_plan::system::TABLES.contains(&&**name) => {
                return Err(leads_to(own));
            }
            Some(own) if is_catalog_relation(Some(schema), name) => return Err(leads_to(own)),
            Some(_) => {}
        }
    }
    Err(ErrorKind::UndefinedTable.error(format!("table \"{name}\" does not exist")))
}

fn leads_to(schema: Namespace) -> Error {
    only_read(schema).with_hint("Write public before the table's name, or RESET search_path.")
}

/// Fails unless tables can be put into a schema.
pub(super) fn check_schema(snapshot: &Snapshot, schema: &str) -> Result<()> {
    match Namespace::named(schema) {
        Some(Namespace::Public) => Ok(()),
        Some(own) => Err(leads_to(own)),
        None if snapshot.catalog.schemas_at(snapshot.stamp).contains(schema) => Ok(()),
        None => {
            Err(ErrorKind::UndefinedSchema.error(format!("schema \"{schema}\" does not exist")))
        }
    }
}

impl Session {
    fn search_path(&self) -> SearchPath {
        self.variables.settings.conventions.search_path
    }

    /// The table with a name, or the view. It must be what the statement calls it, if that calls it anything.
    pub(crate) fn find_as(
        &self,
        snapshot: &Snapshot,
        name: &TableName,
        noun: Option<Noun>,
    ) -> Result<Arc<TableEntry>> {
        let entry = find(snapshot, self.search_path(), name)?;
        let wanted = match noun {
            Some(Noun::Table) => "table",
            Some(Noun::View) => "view",
            Some(Noun::MaterializedView) => "materialized view",
            None => return Ok(entry),
        };
        if entry.table.noun() == wanted {
            return Ok(entry);
        }
        Err(ErrorKind::WrongObjectType.error(format!("\"{name}\" is not a {wanted}")))
    }

    /// The name that a new table gets, with its schema.
    pub(super) fn new_name(&self, snapshot: &Snapshot, name: &TableName) -> Result<TableName> {
        let made = snapshot.catalog.schemas_at(snapshot.stamp);
        let current = self.search_path().listed(made.iter().copied()).first().copied();
        let schema = name.schema.as_deref().or(current).ok_or_else(|| {
            ErrorKind::UndefinedSchema.error("no schema in search_path exists to create it in")
        })?;
        if schema != TEMPORARY {
            check_schema(snapshot, schema)?;
        }
        Ok(TableName::new(schema, cut_name(name)))
    }

    /// What a name means by this node's copy of the catalog, if the connection has tables of its own.
    fn guess(&self, name: &TableName) -> Option<Arc<TableEntry>> {
        let settings = &self.variables.settings;
        let catalog =
            (!settings.uncommitted.is_empty()).then(|| self.engine.cluster().catalog())?;
        find(&settings.view(Snapshot { stamp: catalog.changed, catalog }), self.search_path(), name)
            .ok()
    }

    /// Whether a statement may read tables that it does not name.
    pub(crate) fn names_a_view(&self, statement: &Statement) -> bool {
        let catalog = self.engine.cluster().catalog();
        let Snapshot { stamp, catalog } =
            self.variables.settings.view(Snapshot { stamp: catalog.changed, catalog });
        let views = catalog.tables_at(stamp).filter(|it| it.table.query().is_some());
        let names = Vec::from_iter(views.map(|it| it.table.own_name()));
        !names.is_empty() && statement.has_name(|name| names.contains(&name))
    }

    /// The table that a command names, if it is a `TRUNCATE` of one that is not temporary.
    pub(crate) fn lasting_table_emptied_by<'a>(
        &self,
        command: &'a Command,
    ) -> Option<&'a TableName> {
        let Command::Modify(statement) = command else { return None };
        let is_lasting =
            || self.guess(&statement.table).is_none_or(|it| it.table.schema() != TEMPORARY);
        (statement.is_truncate && is_lasting()).then_some(&statement.table)
    }

    /// Whether a command defines only temporary tables, for which its user need be no admin.
    pub(crate) fn defines_only_temporary(&self, command: &Command) -> bool {
        let is_temporary = |name: &TableName| match &name.schema {
            Some(schema) => schema == TEMPORARY,
            None if command.creates() => false,
            None => self.guess(name).is_some_and(|it| it.table.schema() == TEMPORARY),
        };
        let names = command.changed_tables();
        !names.is_empty() && names.iter().all(is_temporary)
    }
}
