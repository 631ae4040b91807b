//! Hands queries of `pg_catalog` and `information_schema` to [`trefoil_pgcatalog`].
//!
//! A query that reads nothing else is evaluated there. Any other is planned
//! as usual, and is given the catalog's relations as tables in memory.

use std::sync::Arc;

use datafusion::catalog::{MemTable, TableProvider};
use datafusion::common::ScalarValue;
use datafusion::sql::sqlparser::ast;
use futures::StreamExt;
use trefoil_cluster::{Answer, Settings, Snapshot};
use trefoil_model::{FIRST_USER, Result};
use trefoil_pgcatalog::{Database, User};
use trefoil_sql::failure::from_datafusion;

use crate::statement::{Admitted, Wanted};
use crate::system::{self, SystemTables};

/// The query, if it reads only the catalog.
pub fn query(admitted: Admitted<'_>) -> Option<&ast::Query> {
    let ast::Statement::Query(query) = admitted.query else { return None };
    (admitted.wanted == Wanted::Rows && trefoil_pgcatalog::reads_only_the_catalog(query))
        .then_some(query)
}

/// What the catalog describes at a snapshot.
pub fn database(snapshot: &Snapshot, system: &dyn SystemTables, settings: &Settings) -> Database {
    let Snapshot { stamp, catalog } = snapshot;
    let columns = |&name: &&'static str| Some((name, system.table(name, Some(snapshot))?.schema()));
    let users = catalog.users.iter().map(|(name, user)| User {
        name: name.into(),
        roles: user.roles.iter().copied().collect(),
        can_login: user.can_login,
        connection_limit: user.connection_limit,
    });
    Database {
        now: snapshot.now(),
        tables: catalog
            .tables_at(*stamp)
            .map(|entry| (entry.id, entry.table_as_of(*stamp)))
            .collect(),
        system_tables: system::TABLES.iter().filter_map(columns).collect(),
        users: users.collect(),
        current_user: settings.client.as_ref().map_or(FIRST_USER, |client| &client.user).into(),
        settings: settings.variables.clone(),
        inventory: settings.inventory.clone(),
        zone: settings.time_zone.as_str().into(),
        conventions: settings.conventions,
    }
}

/// Answers a query that reads only PostgreSQL's catalog.
pub fn answer(
    query: &ast::Query,
    parameters: &[ScalarValue],
    database: Database,
) -> Result<Answer> {
    let parameters = parameters.iter().map(|value| value.to_array().map_err(from_datafusion));
    let rows = trefoil_pgcatalog::run(query, &parameters.collect::<Result<Vec<_>>>()?, database)?;
    Ok(Answer { schema: rows.schema(), batches: futures::stream::iter([Ok(rows)]).boxed() })
}

/// One relation of the catalog, for DataFusion.
pub fn table(
    schema: Option<&str>,
    name: &str,
    database: Database,
) -> Result<Arc<dyn TableProvider>> {
    let rows = trefoil_pgcatalog::relation(schema, name, database)?;
    Ok(Arc::new(MemTable::try_new(rows.schema(), vec![vec![rows]]).map_err(from_datafusion)?))
}
