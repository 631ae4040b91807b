//! Hands queries of `pg_catalog` and `information_schema` to [`trefoil_pgcatalog`].
//!
//! A query that reads nothing else is evaluated there. Any other is planned
//! as usual, and is given the catalog's relations as tables in memory.

use std::collections::BTreeMap;
use std::sync::Arc;

use datafusion::catalog::{MemTable, TableProvider};
use datafusion::common::ScalarValue;
use datafusion::sql::sqlparser::ast;
use futures::StreamExt;
use trefoil_cluster::{Answer, Settings, Snapshot};
use trefoil_model::{Client, ErrorKind, FIRST_USER, NodeId, Result};
use trefoil_pgcatalog::{Activity, Database, User};
use trefoil_scalar::Value;
use trefoil_scan::states::ZoneStates;
use trefoil_sql::failure::from_datafusion;
use trefoil_sql::lexer::mentions;

use crate::statement::{Admitted, Wanted};
use crate::system::{self, SystemTables};

const ACTIVITY: &str = "pg_stat_activity";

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
        id: user.id,
        roles: user.roles.iter().copied().collect(),
        role: user.role(),
        member_of: user.member_of.iter().copied().collect(),
        teams: user.teams().into(),
        can_login: user.can_login,
        connection_limit: user.connection_limit,
    });
    Database {
        now: settings.now(snapshot),
        statement_time: snapshot.now(),
        tables: catalog
            .tables_at(*stamp)
            .map(|entry| (entry.id, entry.table_as_of(*stamp)))
            .collect(),
        schemas: catalog.schemas_at(*stamp).into_iter().map(Into::into).collect(),
        sizes: Default::default(),
        activity: Vec::new(),
        pid: settings.client.as_ref().map_or(0, |client| catalog.pid(settings.node, client)),
        system_tables: system::TABLES.iter().filter_map(columns).collect(),
        users: users.collect(),
        session_user: settings.client.as_ref().map_or(FIRST_USER, |client| &client.user).into(),
        current_user: settings.client.as_deref().map_or(FIRST_USER, Client::current_user).into(),
        schema_rights: catalog.schema_rights.clone(),
        settings: settings.variables.to_vec(),
        inventory: settings.inventory.clone(),
        zone: settings.time_zone.as_str().into(),
        conventions: settings.conventions,
    }
}

/// Adds what only the nodes know to a database, if a query with this text may ask for it.
pub async fn ask_the_nodes(
    database: &mut Database,
    text: &str,
    (snapshot, system, states): (&Snapshot, &dyn SystemTables, &ZoneStates),
) -> Result<()> {
    let rows = async |name, columns: &[&str]| {
        let table = system.table(name, Some(snapshot));
        let table =
            table.ok_or_else(|| ErrorKind::Unavailable.error("the node does not answer"))?;
        let plan = table.scan(&states.narrow, None, &[], None).await.map_err(from_datafusion)?;
        let batches = datafusion::physical_plan::collect(plan, states.task.clone()).await;
        let mut rows = Vec::new();
        for batch in batches.map_err(from_datafusion)? {
            let columns = columns.iter().map(|name| Value::all_of(&batch[*name]));
            let columns = columns.collect::<Result<Vec<_>>>()?;
            let row = |row: usize| Vec::from_iter(columns.iter().map(|it| it[row].clone()));
            rows.extend((0..batch.num_rows()).map(row).filter(|it| !it.iter().any(Value::is_null)));
        }
        Result::<_>::Ok(rows)
    };
    if mentions(text, "_size") {
        let mut largest = BTreeMap::new();
        for row in rows("replicas", &["table_name", "partition", "bytes"]).await? {
            let (size, bytes) =
                (database.sizes.entry(row[0].text().into()).or_default(), row[2].int());
            let known = largest.entry(row[1].int()).or_insert(0);
            size.one_copy += (bytes - *known).max(0);
            size.all_copies += bytes;
            *known = bytes.max(*known);
        }
    }
    if mentions(text, ACTIVITY) {
        let columns = [
            "client",
            "user_name",
            "application_name",
            "state",
            "state_changed",
            "connected",
            "pid",
        ];
        for row in rows("connections", &columns).await? {
            let Ok(address) = row[0].text().parse() else { continue };
            let [user, application, state] = [1, 2, 3].map(|at| row[at].text().into());
            let since = (row[4].int(), Some(row[5].int()));
            database.activity.push(Activity {
                pid: row[6].int() as i32,
                user,
                address,
                application,
                state,
                since,
                query: None,
            });
        }
        for row in rows(
            "queries",
            &["state", "id", "user_name", "client", "started", "sql", "node", "protocol"],
        )
        .await?
        {
            let (Ok(address), "running") = (row[3].text().parse(), row[0].text()) else { continue };
            let (query, all) =
                (Some((row[1].int(), row[4].int(), row[5].text().into())), &mut database.activity);
            let pid = snapshot.catalog.pid_of(NodeId(row[6].int() as u32), row[7].text(), address);
            match all.iter_mut().find(|it| it.pid == pid && it.query.is_none()) {
                Some(connection) => connection.query = query,
                None => {
                    let [user, application, state] =
                        [row[2].text(), "", "active"].map(String::from);
                    all.push(Activity {
                        pid,
                        user,
                        address,
                        application,
                        state,
                        since: (row[4].int(), None),
                        query,
                    });
                }
            }
        }
    }
    Ok(())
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
    if name == ACTIVITY {
        let error =
            ErrorKind::Unsupported.error(format!("this use of {ACTIVITY} is not supported"));
        return Err(error.with_hint("Query it without other tables, or use system.queries."));
    }
    let rows = trefoil_pgcatalog::relation(schema, name, database)?;
    Ok(Arc::new(MemTable::try_new(rows.schema(), vec![vec![rows]]).map_err(from_datafusion)?))
}
