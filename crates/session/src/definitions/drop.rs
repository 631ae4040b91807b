//! `DROP TABLE`, `DROP VIEW` and `DROP SCHEMA`.

use trefoil_catalog::{Expected, Redefinition};
use trefoil_cluster::Snapshot;
use trefoil_model::{ErrorKind, Namespace, Result, TableId};
use trefoil_sql::statement::{Noun, TableName};

use super::names::check_schema;
use crate::Session;

impl Session {
    pub(super) fn drop_tables(
        &self,
        snapshot: &Snapshot,
        noun: Noun,
        names: &[TableName],
        if_exists: bool,
        cascade: bool,
    ) -> Result<Vec<Redefinition>> {
        let mut tables = Vec::new();
        for name in names {
            match self.find_as(snapshot, name, Some(noun)) {
                Err(error) if if_exists && error.kind == ErrorKind::UndefinedTable => {}
                entry => tables.push(entry?.id),
            }
        }
        Ok(drops(snapshot, tables, cascade))
    }
}

/// The changes that drop some tables, and with `cascade` all views that need them.
pub(super) fn drops(
    snapshot: &Snapshot,
    mut tables: Vec<TableId>,
    cascade: bool,
) -> Vec<Redefinition> {
    let (Snapshot { stamp, catalog }, mut next) = (snapshot, 0);
    while let Some(id) = tables.get(next).filter(|_| cascade) {
        let views = catalog.views_of(&catalog.tables[id].table.name, *stamp).map(|it| it.id);
        tables.extend(Vec::from_iter(views.filter(|view| !tables.contains(view))));
        next += 1;
    }
    let expectations = tables.iter().flat_map(|&id| {
        let table = &catalog.tables[&id].table;
        // A view that has been replaced may no longer need what is dropped.
        let text = table.view().filter(|_| cascade).map(|it| Expected::Text(it.text.clone()));
        let all = [Expected::Name(table.name.clone())].into_iter().chain(text);
        all.map(move |it| Redefinition::Expect(id, it))
    });
    expectations.chain(tables.iter().copied().map(Redefinition::Drop)).collect()
}

pub(super) fn schemas(
    snapshot: &Snapshot,
    names: &[String],
    if_exists: bool,
    cascade: bool,
) -> Result<Vec<Redefinition>> {
    let mut schemas = Vec::new();
    for name in names {
        match check_schema(snapshot, name) {
            _ if Namespace::named(name).is_some() => {
                return Err(
                    ErrorKind::Forbidden.error(format!("schema \"{name}\" cannot be dropped"))
                );
            }
            Err(_) if if_exists => {}
            outcome => schemas.push(outcome.map(|()| name.clone())?),
        }
    }
    let within = snapshot.catalog.tables_at(snapshot.stamp);
    let within =
        within.filter(|it| cascade && schemas.iter().any(|name| name == it.table.schema()));
    let tables = drops(snapshot, within.map(|it| it.id).collect(), true);
    Ok(tables.into_iter().chain(schemas.into_iter().map(Redefinition::DropSchema)).collect())
}
