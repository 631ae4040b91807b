//! Any release of Trefoil as a source.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use serde_json::Value;
use trefoil_model::{FIRST_USER, cut_name};

use super::copier::Transfer;
use super::is_missing;
use super::slices::{self, Slice};
use crate::client::{self, Client};
use crate::definition::Definition;

const VIEWS: &str = "SELECT table_schema || '.' || table_name FROM information_schema.tables
    WHERE table_type = 'VIEW' AND table_schema NOT IN ('pg_catalog', 'information_schema', 'system')
    ORDER BY 1";
const COMMENTED: &str = "SELECT DISTINCT relname FROM pg_catalog.pg_description
    JOIN pg_catalog.pg_class c ON c.oid = objoid
    JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace WHERE nspname = 'public' ORDER BY 1";
const USE_A_BACKUP: &str =
    "only tables of readings in the schema public are copied; move this one with a backup";

/// What the source may have besides its tables, each with a query for the names.
pub fn others() -> Vec<(&'static str, String)> {
    let others = format!("user_name <> '{FIRST_USER}'");
    vec![
        (
            "users, who must be created again with their passwords",
            format!(
                "SELECT user_name || coalesce(' (' || role || ')', '') FROM system.users WHERE {others}"
            ),
        ),
        ("the trash of the tables", "SELECT DISTINCT table_name FROM system.trash".into()),
        ("the row policies of", "SELECT DISTINCT tablename FROM pg_catalog.pg_policies".into()),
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

/// Makes one of `all` its tables on the target, unless it is there, and says how the rows are to be copied.
pub async fn prepare(
    name: &str,
    all: &[&str],
    (source, target): (&Client, &Client),
    left_behind: &mut Vec<String>,
) -> Result<(Transfer, Vec<Slice>)> {
    let table = match Definition::read(source, name).await {
        Err(error) if name.contains('.') && all.contains(&name) && is_missing(&error) => {
            bail!(USE_A_BACKUP)
        }
        table => table?,
    };
    ensure!(!table.time.is_empty(), USE_A_BACKUP);
    check_stays_apart(name, all, target).await?;
    // A writer may fill a table that an admin has made.
    let made = match Definition::read(target, name).await {
        Ok(made) => made,
        Err(_) => {
            target.run(&table.create_statement()?).await?;
            Definition::read(target, name).await?
        }
    };
    check_same_shape(&table, &made)?;
    let kept = rules_of(target, &made).await?;
    let lost = rules_of(source, &table).await?.into_iter().filter(|it| !kept.contains(it));
    left_behind.extend(lost.map(|rule| format!("{rule} in {name}")));
    let long = table.columns.iter().chain([&table.name]).filter(|it| cut_name(it) != *it);
    left_behind.extend(long.map(|it| format!("more than 63 bytes of the name {it}")));

    let slices = slices::of_table(source, &table).await?;
    let retention = made.options.retention_seconds.map(Duration::from_secs);
    let Definition { columns, time, .. } = table;
    let (table, selected) = (client::quoted_name(name), client::quoted_list(&columns));
    Ok((Transfer { table, columns, selected, time, retention }, slices))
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
        client::quoted_text(&table.name)
    );
    let columns = match client.records(&query).await {
        Err(error) if is_missing(&error) => Vec::new(),
        columns => columns?,
    };
    let mut rules = Vec::new();
    for column in &columns {
        let name = column["column_name"].as_str().unwrap_or_default().to_owned();
        let is_required = column["is_nullable"] == "NO" && !table.is_key(&name);
        let each = [
            is_required.then(|| "NOT NULL".to_owned()),
            column["column_default"].as_str().map(|it| format!("DEFAULT {it}")),
            column["character_maximum_length"].as_u64().map(|it| format!("varchar({it})")),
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
