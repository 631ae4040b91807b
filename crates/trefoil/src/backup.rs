//! `trefoil backup` and `trefoil restore`: one statement each, and a progress bar while it runs.
//!
//! The nodes reach the store themselves. This process only prepares a folder, and lists what a place holds.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use console::style;
use serde::Deserialize;
use serde_json::{Value, json};
use trefoil_backup::{Location, Repository};

use crate::client::{self, Client, quoted_name, quoted_text};
use crate::display::{self, Columns, bytes, count, counted};

const LOOK_EVERY: Duration = Duration::from_millis(250);
const PLACE: &str = "A folder that every node sees under this path, or s3://BUCKET/PREFIX. For S3, \
                     AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY, AWS_REGION and AWS_ENDPOINT_URL are \
                     passed on to the nodes, which otherwise use their own";

#[derive(clap::Args)]
pub struct BackupOptions {
    #[arg(help = PLACE)]
    place: String,

    /// Send every file again, which also mends those that the store has damaged
    #[arg(long)]
    full: bool,

    /// Afterwards, delete all but the latest N of this cluster's backups, and the files that only they needed
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    keep: Option<u64>,

    /// Take no backup, but list those that the place holds. This needs no cluster
    #[arg(long, conflicts_with_all = ["full", "keep", "verify"])]
    list: bool,

    /// Take no backup, but have the nodes read every byte of the latest, or of the one named
    #[arg(long, value_name = "NAME", require_equals = true, conflicts_with_all = ["full", "keep"])]
    verify: Option<Option<String>>,

    #[command(flatten)]
    client: client::Options,
}

#[derive(clap::Args)]
pub struct RestoreOptions {
    #[arg(help = PLACE)]
    place: String,

    /// The backup, as `trefoil backup --list` names it [default: the latest]
    #[arg(long, value_name = "NAME")]
    backup: Option<String>,

    /// Restore only this table, and no users
    #[arg(long, value_name = "NAME")]
    table: Option<String>,

    /// Give that table another name
    #[arg(long = "as", value_name = "NAME", requires = "table")]
    new_name: Option<String>,

    #[command(flatten)]
    client: client::Options,
}

/// The answer to each of the statements.
#[derive(Deserialize)]
struct Report {
    backup: String,
    tables: usize,
    rows: u64,
    bytes: u64,
    moved_bytes: u64,
    notes: String,
}

pub async fn backup(options: BackupOptions) -> Result<()> {
    let BackupOptions { place, full, keep, list, verify, client } = options;
    let location = location(&place)?;
    if list {
        return show(&Repository::open(&location).await?, client.json).await;
    }
    if let Some(name) = verify {
        let outcome = |it: &Report| format!("backup {} is whole", it.backup);
        return run("VERIFY BACKUP FROM", &location, [("backup", name)], &client, outcome).await;
    }
    if location.folder().is_some() {
        // The nodes look too, but by then the folder would have been made.
        if trefoil_node::check_place(&location, None, true)? {
            let nodes = Client::connect(&client.url)
                .await?
                .records("SELECT node FROM system.nodes")
                .await?;
            trefoil_node::check_place(&location, None, nodes.len() == 1)?;
        }
        Repository::prepare(&location).await?;
    }
    let options = [("full", Some(full.to_string())), ("keep", keep.map(|it| it.to_string()))];
    let outcome =
        |it: &Report| format!("took backup {}, sending {}", it.backup, bytes(it.moved_bytes));
    run("BACKUP TO", &location, options, &client, outcome).await
}

pub async fn restore(options: RestoreOptions) -> Result<()> {
    let RestoreOptions { place, backup, table, new_name, client } = options;
    let options = [("backup", backup), ("table", table), ("as", new_name)];
    let outcome = |it: &Report| format!("restored backup {}", it.backup);
    run("RESTORE FROM", &location(&place)?, options, &client, outcome).await
}

fn location(place: &str) -> Result<Location> {
    let place = place.strip_prefix("file://").unwrap_or(place);
    if !place.contains("://") {
        let place = std::path::absolute(place)?.to_str().context("the path is not UTF-8")?.into();
        return Ok(Location { place, options: Vec::new() });
    }
    let variables = std::env::vars_os().filter_map(|(name, value)| {
        Some((name.to_str()?.to_ascii_lowercase(), value.into_string().ok()?))
    });
    let options = variables.filter(|(name, value)| Location::is_option(name) && !value.is_empty());
    Ok(Location { place: place.into(), options: options.collect() })
}

/// Runs a statement to its end. The node calls it off if this process goes away.
async fn run<const N: usize>(
    verb: &str,
    location: &Location,
    options: [(&str, Option<String>); N],
    client: &client::Options,
    outcome: impl Fn(&Report) -> String,
) -> Result<()> {
    let job = (std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), ()) >> 1).max(1);
    let own = options.into_iter().filter_map(|(name, value)| Some((name.to_owned(), value?)));
    let all = own.chain([("job".into(), job.to_string())]).chain(location.options.iter().cloned());
    let all = all.map(|(name, value)| format!("{} = {}", quoted_name(&name), quoted_text(&value)));
    let all = Vec::from_iter(all).join(", ");
    let statement = format!("{verb} {} WITH ({all})", quoted_text(&location.place));

    let (connection, started) = (Client::connect(&client.url).await?, Instant::now());
    connection.run("SET statement_timeout = 0").await?;
    let bar = display::progress_bar(0);
    let records = tokio::select! {
        records = connection.records(&statement) => records,
        never = watch(&client.url, job, &bar) => never,
    };
    bar.finish_and_clear();
    let record = records?.pop().context("the node gave no answer")?;
    let report = &client::typed::<Report>(std::slice::from_ref(&record))?[0];
    if client.json {
        say!("{record:#}");
        return Ok(());
    }
    say!(
        "{} {}: {}, {} rows, {}, in {}",
        style("ok:").green().bold(),
        outcome(report),
        counted(report.tables, "table"),
        count(report.rows),
        bytes(report.bytes),
        display::duration(started.elapsed())
    );
    report.notes.lines().for_each(|note| say!("{} {note}", style("note:").bold()));
    Ok(())
}

/// Moves the bar. It is only a convenience, so no failure of it ends the command.
async fn watch<T>(url: &str, job: u64, bar: &indicatif::ProgressBar) -> T {
    if !bar.is_hidden()
        && let Ok(client) = Client::connect(url).await
    {
        while let Ok(records) = client.records(&format!("SHOW BACKUP PROGRESS {job}")).await {
            if let [record] = &records[..] {
                bar.set_length(record["total_bytes"].as_u64().unwrap_or(0));
                bar.set_position(record["done_bytes"].as_u64().unwrap_or(0));
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }
    std::future::pending().await
}

async fn show(repository: &Repository, as_json: bool) -> Result<()> {
    let mut listing = Columns::new(["backup", "tables", "rows", "size", "problem"]);
    let mut records = Vec::new();
    for name in repository.names().await? {
        match repository.read(&name).await {
            Ok(backup) => {
                let tables = Vec::from_iter(backup.tables.iter().map(|it| it.table.name.as_str()));
                let rows: u64 = backup.parts().map(|part| part.content.rows).sum();
                let size: u64 = backup.parts().map(|part| part.bytes).sum();
                let snapshot = backup.snapshot.0;
                records.push(json!({
                    "backup": name, "snapshot": snapshot, "tables": tables, "rows": rows, "bytes": size,
                }));
                listing.row([name, tables.join(", "), count(rows), bytes(size), String::new()]);
            }
            Err(error) => {
                records.push(json!({ "backup": name, "problem": error.message }));
                listing.row([name, String::new(), String::new(), String::new(), error.message]);
            }
        }
    }
    match (as_json, records.is_empty()) {
        (true, _) => say!("{:#}", Value::Array(records)),
        (false, true) => say!("no backup has been finished there"),
        (false, false) => say!("{listing}"),
    }
    Ok(())
}
