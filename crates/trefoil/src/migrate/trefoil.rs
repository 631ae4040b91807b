//! Any release of Trefoil as a source.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use serde_json::Value;
use trefoil_model::{FIRST_USER, cut_name};

use super::copier::Transfer;
use super::slices::{self, Slice};
use super::{full_types, is_missing, keep_closed};
use crate::client::{self, Client};
use crate::definition::Definition;
use crate::table_name::TableName;

const VIEWS: &str = "SELECT table_schema || '.' || table_name FROM information_schema.tables
    WHERE table_type = 'VIEW' AND table_schema NOT IN ('pg_catalog', 'information_schema', 'system')
    ORDER BY 1";
const COMMENTED: &str = "SELECT DISTINCT relname FROM pg_catalog.pg_description
    JOIN pg_catalog.pg_class c ON c.oid = objoid
    JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace WHERE nspname = 'public' ORDER BY 1";
const SECURED: &str = "SELECT relname FROM pg_catalog.pg_class
    JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace WHERE nspname = 'public' AND relrowsecurity";
/// What a role may do with every table is listed there too.
const GRANTED: &str = "SELECT DISTINCT table_name FROM information_schema.table_privileges
    WHERE grantee NOT IN ('admin', 'writer') AND (grantee <> 'reader' OR privilege_type <> 'SELECT') ORDER BY 1";
/// No relation lists the grants on columns or on schemas, so each user is asked about.
const GRANTED_COLUMNS: &str = "SELECT DISTINCT relname FROM pg_catalog.pg_class c, pg_catalog.pg_roles,
        (VALUES ('SELECT'), ('INSERT'), ('UPDATE')) AS privileges (privilege)
    WHERE relkind = 'r' AND relnamespace = (SELECT oid FROM pg_catalog.pg_namespace WHERE nspname = 'public')
        AND has_any_column_privilege(rolname, c.oid, privilege) AND NOT has_table_privilege(rolname, c.oid, privilege)
    ORDER BY 1";
const MAY_CREATE: &str = "SELECT rolname FROM pg_catalog.pg_roles WHERE NOT rolsuper AND rolname <> 'admin'
    AND (has_schema_privilege(rolname, 'public', 'CREATE') OR has_database_privilege(rolname, current_database(), 'CREATE'))
    ORDER BY 1";
const SCHEMAS: &str = "SELECT schema_name FROM information_schema.schemata
    WHERE schema_name NOT IN ('pg_catalog', 'information_schema', 'system', 'public', 'timescaledb_information') ORDER BY 1";
const USE_A_BACKUP: &str = "only tables of readings with a key, in the schema public, are copied; move this one with a backup";

/// What the source may have besides its tables, each with a query for the names.
pub fn others() -> Vec<(&'static str, String)> {
    let others = format!("user_name <> '{FIRST_USER}'");
    vec![
        (
            "users and roles, which must be created again with their passwords, members, limits and default privileges",
            format!(
                "SELECT user_name || coalesce(' (' || role || ')', '') FROM system.users WHERE {others}"
            ),
        ),
        ("the trash of the tables", "SELECT DISTINCT table_name FROM system.trash".into()),
        ("the row policies of", "SELECT DISTINCT tablename FROM pg_catalog.pg_policies".into()),
        ("the grants on", GRANTED.into()),
        ("the grants on columns of", GRANTED_COLUMNS.into()),
        ("the right to create tables or schemas of", MAY_CREATE.into()),
        (
            "the owners of",
            format!(
                "SELECT tablename || ' (' || tableowner || ')' FROM pg_catalog.pg_tables
                WHERE schemaname = 'public' AND tableowner <> '{FIRST_USER}' ORDER BY 1"
            ),
        ),
        ("schemas, with their owners and grants", SCHEMAS.into()),
        ("views", VIEWS.into()),
        ("the comments on", COMMENTED.into()),
    ]
}

/// The release that brought `split_by` brought two options which it does not list with its `tables`.
pub fn unlisted(tables: &[Value]) -> Option<String> {
    let hides_some =
        tables.iter().any(|it| it.get("split_by").is_some() && it.get("grains").is_none());
    hides_some.then(|| "grains and trash_retention, if set, which the source does not show".into())
}

/// The first release has no catalog, and none of what that would list.
async fn names(source: &Client, query: &str) -> Result<Vec<String>> {
    match source.run(query).await {
        Err(error) if is_missing(&error) => Ok(Vec::new()),
        answer => Ok(answer?.rows.into_iter().flatten().flatten().collect()),
    }
}

/// Those of its `listed` tables that hold no materialized view's rows.
pub async fn without_views(source: &Client, mut listed: Vec<Value>) -> Result<Vec<Value>> {
    let views = names(source, VIEWS).await?;
    listed.retain(|it| !views.iter().any(|view| it["table_name"] == client::without_schema(view)));
    Ok(listed)
}

/// Makes one of `all` its tables on the target, unless it is there, and says how the rows are to be copied.
pub async fn prepare(
    name: &str,
    all: &[&str],
    (source, target): (&Client, &Client),
    left_behind: &mut Vec<String>,
) -> Result<(Transfer, Vec<Slice>)> {
    let public = &TableName::public(name);
    let table = match Definition::read(source, public).await {
        Err(error) if name.contains('.') && all.contains(&name) && is_missing(&error) => {
            bail!(USE_A_BACKUP)
        }
        table => table?,
    };
    ensure!(all.contains(&name), "it is a view, which must be created again");
    ensure!(!table.time.is_empty() && table.is_key(&table.time), USE_A_BACKUP);
    check_stays_apart(name, all, target).await?;
    // A writer may fill a table that an admin has made.
    let made = match Definition::read(target, public).await {
        Ok(made) => made,
        Err(_) => {
            target.run(&table.create_statement(&full_types(source, public).await?)?).await?;
            Definition::read(target, public).await?
        }
    };
    check_same_shape(&table, &made)?;
    if names(source, SECURED).await?.iter().any(|it| it == name) {
        keep_closed(target, &public.quoted()).await?;
    }
    let kept = rules_of(target, &made).await?;
    let lost = rules_of(source, &table).await?.into_iter().filter(|it| !kept.contains(it));
    left_behind.extend(lost.map(|rule| format!("{rule} in {name}")));
    let long = table.columns.iter().chain([&table.name.own]).filter(|it| cut_name(it) != *it);
    left_behind.extend(long.map(|it| format!("more than 63 bytes of the name {it}")));

    let slices = slices::of_table(source, &table).await?;
    let retention = made.options.retention_seconds.map(Duration::from_secs);
    let (key, types) = (table.columns.iter().map(|it| table.is_key(it)).collect(), table.sql_types);
    let Definition { columns, time, .. } = table;
    let (table, selected) = (public.quoted(), client::quoted_list(&columns));
    let whole_key = made.key();
    Ok((Transfer { table, columns, types, key, whole_key, selected, time, retention }, slices))
}

/// Refuses a long name by which the target would find the same table as by another of `all` the source's.
async fn check_stays_apart(name: &str, all: &[&str], target: &Client) -> Result<()> {
    let twin = all.iter().find(|&&it| it != name && cut_name(it) == cut_name(name));
    let Some(twin) = twin.filter(|_| cut_name(name) != name) else { return Ok(()) };
    let query =
        format!("SELECT 1 FROM system.tables WHERE table_name = {}", client::quoted_text(name));
    ensure!(
        !target.run(&query).await?.rows.is_empty(),
        "a name keeps only 63 bytes, and it shares those with {twin}; export it, and import it under another name"
    );
    Ok(())
}

/// What a table's columns demand or supply beyond their types. The first release has no list of columns.
async fn rules_of(client: &Client, table: &Definition) -> Result<Vec<String>> {
    let query = format!(
        "SELECT * FROM information_schema.columns WHERE table_schema = 'public' AND table_name = {}",
        client::quoted_text(&table.name.own)
    );
    let columns = match client.records(&query).await {
        Err(error) if is_missing(&error) => Vec::new(),
        columns => columns?,
    };
    let (mut rules, types) = (Vec::new(), full_types(client, &table.name).await?);
    for column in &columns {
        let name = column["column_name"].as_str().unwrap_or_default().to_owned();
        let is_required = column["is_nullable"] == "NO" && !table.is_key(&name);
        let each = [
            is_required.then(|| "NOT NULL".to_owned()),
            column["column_default"].as_str().map(|it| format!("DEFAULT {it}")),
            types
                .get(&name)
                .filter(|it| it.contains('('))
                .map(|it| it.replace("character varying", "varchar")),
        ];
        rules.extend(each.into_iter().flatten().map(|rule| format!("{rule} of the column {name}")));
    }
    Ok(rules)
}

/// A table that the target has already may have other options, and further values.
fn check_same_shape(source: &Definition, target: &Definition) -> Result<()> {
    let shape = |table: &Definition| {
        let columns = table.columns.iter().zip(&table.types);
        Vec::from_iter(
            columns.map(|(name, &ty)| (cut_name(name).to_owned(), ty, table.is_key(name))),
        )
    };
    let there = shape(target);
    ensure!(
        source.tags.len() == target.tags.len() && shape(source).iter().all(|it| there.contains(it)),
        "the target has a table of this name, with other columns or another key"
    );
    Ok(())
}
