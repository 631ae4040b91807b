//! `trefoil migrate`: tables, their options and their rows, from PostgreSQL or a running cluster of any release.
//!
//! It only reads the source, and deletes nothing on the target.

mod copier;
mod postgres;
mod receipts;
mod replacement;
mod slices;
mod trefoil;

use std::cell::RefCell;
use std::collections::HashMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use console::style;
use futures::future::join_all;
use indicatif::{ProgressBar, ProgressStyle};
use serde_json::{Value, json};
use trefoil_auth::Login;

use self::copier::{Copier, Outcome, Transfer};
use self::slices::Slice;
use crate::client::{self, Client, insist};
use crate::display::{self, count, counted, harmless};
use crate::table_name::TableName;

/// How often progress is printed where no bar can be drawn.
const REPORT_EVERY: Duration = Duration::from_secs(10);

const CANNOT_LIST: &str = "cannot list the source's tables; is it Trefoil or PostgreSQL?";

#[derive(clap::Args)]
pub struct Options {
    /// The tables to copy [default: all]
    tables: Vec<String>,

    /// The PostgreSQL database, or any node of the cluster, to copy from, written as --url is
    #[arg(long, value_name = "URL", env = "TREFOIL_FROM_URL", hide_env_values = true)]
    from: String,

    /// How many ranges of time to copy at once
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u8).range(1..=64))]
    jobs: u8,

    /// Overwrites values that differ from the source's, even if clients may have written them to the target
    #[arg(long)]
    overwrite: bool,

    #[command(flatten)]
    client: client::Options,
}

struct Migration {
    source: Login,
    target: Login,
    jobs: u8,
    overwrite: bool,
}

pub async fn run(Options { tables, from, jobs, overwrite, client }: Options) -> Result<()> {
    let source = Login::from_url(&from).context("--from takes a URL as --url does")?;
    let migration = Migration { source, target: Login::from_url(&client.url)?, jobs, overwrite };
    let source = Client::log_in(&migration.source).await.context("the source")?;
    let target = Client::log_in(&migration.target).await.context("the target")?;
    check_is_another(&source, &target).await?;
    let listed = source.records("SELECT * FROM system.tables ORDER BY table_name").await;
    let (listed, foreign, others) = match listed {
        Err(error) if is_missing(&error) => {
            (Vec::new(), postgres::tables(&source).await.context(CANNOT_LIST)?, postgres::others())
        }
        listed => {
            let listed = trefoil::without_views(&source, listed.context(CANNOT_LIST)?).await?;
            (listed, Vec::new(), trefoil::others())
        }
    };
    let is_denied = |error: anyhow::Error| error.to_string().contains("(SQLSTATE 42501)");
    ensure!(
        !tables.is_empty() || !source.run("SELECT * FROM system.users").await.is_err_and(is_denied),
        "the source hides some tables or rows from this user; log in as an admin, or name the tables"
    );
    let own = listed.iter().filter_map(|it| it["table_name"].as_str());
    let all = Vec::from_iter(own.chain(foreign.iter().map(|it| &*it.name)));
    let named = Vec::from_iter(tables.iter().map(|it| client::without_schema(it)));
    let tables = if named.is_empty() { &all } else { &named };
    let mut left_behind = never_carried(&source, others).await;
    left_behind.extend(trefoil::unlisted(&listed));

    let (started, mut reports, mut rows, mut failures) =
        (Instant::now(), Vec::new(), 0, Vec::new());
    for &name in tables {
        let copy = async {
            let source = Client::log_in(&migration.source).await?;
            let both = (&source, &Client::log_in(&migration.target).await?);
            let mut of_name = foreign.iter().filter(|it| it.name == name);
            let (transfer, slices) = match of_name.next() {
                Some(_) if of_name.next().is_some() => bail!(
                    "two tables have this name, once it is joined to their schemas'; rename one of them"
                ),
                Some(table) => table.prepare(both, &mut left_behind).await?,
                None => trefoil::prepare(name, &all, both, &mut left_behind).await?,
            };
            anyhow::Ok(migration.copy_table(name, &transfer, slices).await)
        };
        let outcome = copy.await.unwrap_or_else(|error| Outcome {
            failures: vec![format!("{error:#}")],
            ..Outcome::default()
        });
        let Outcome { copied, already_there, past_retention, .. } = outcome;
        if past_retention > 0 {
            left_behind.push(format!(
                "{} of {name} that are past the target's retention, or within a minute of it; to \
                 keep them, raise it and migrate again",
                counted(past_retention as usize, "row")
            ));
        }
        if !client.json {
            let (copied, there) = (count(copied), count(already_there));
            say!("{}: {copied} rows copied, {there} already there", harmless(name));
        }
        rows += copied + already_there;
        failures.extend(outcome.failures.iter().map(|why| format!("\n{name}: {why}")));
        reports.push((name.to_owned(), json!(outcome)));
    }
    if client.json {
        say!("{:#}", json!({ "tables": Value::from_iter(reports), "not_carried": left_behind }));
    } else {
        let label = style("not carried:").yellow().bold();
        left_behind.iter().for_each(|what| say!("{label} {}", harmless(what)));
    }
    ensure!(
        failures.is_empty(),
        "not everything arrived. Mend these and migrate again, which goes on from here:{}",
        failures.concat()
    );
    if !client.json {
        let (tables, took) = (counted(tables.len(), "table"), display::duration(started.elapsed()));
        say!("{} verified {} rows of {tables} in {took}", style("ok:").green().bold(), count(rows));
    }
    Ok(())
}

/// A cluster would pass for its own copy, and `--url` has a default.
async fn check_is_another(source: &Client, target: &Client) -> Result<()> {
    let id = target.show("trefoil.cluster").await;
    let id =
        id.context("the target has no id; --url must name the new cluster, of this release")?;
    let is_same = source.show("trefoil.cluster").await.is_ok_and(|it| it == id);
    ensure!(!is_same, "--from and --url name the same cluster");
    Ok(())
}

/// Which of these `others` the source has besides its tables.
async fn never_carried(source: &Client, others: Vec<(&str, String)>) -> Vec<String> {
    let mut left_behind = Vec::new();
    for (what, query) in others {
        match source.run(&query).await {
            Ok(answer) if answer.rows.is_empty() => {}
            Ok(answer) => {
                let names = Vec::from_iter(answer.rows.into_iter().flatten().flatten());
                left_behind.push(format!("{what}: {}", names.join(", ")));
            }
            // The first release has none of these tables.
            Err(error) if is_missing(&error) => {}
            Err(error) => left_behind.push(format!("{what}, which cannot be listed: {error}")),
        }
    }
    left_behind
}

/// Turns on a table's row security before any row arrives, so that only admins see them until it has policies.
async fn keep_closed(target: &Client, table: &str) -> Result<()> {
    let query = format!(
        "SELECT 1 FROM pg_catalog.pg_class WHERE oid = to_regclass({}) AND relrowsecurity",
        client::quoted_text(table)
    );
    if target.run(&query).await?.rows.is_empty() {
        let enabled = target.run(&format!("ALTER TABLE {table} ENABLE ROW LEVEL SECURITY")).await;
        enabled.context("it has row security, which cannot be turned on in the target")?;
    }
    Ok(())
}

fn is_missing(error: &anyhow::Error) -> bool {
    error.to_string().contains("(SQLSTATE 42P01)")
}

impl Migration {
    async fn copy_table(&self, name: &str, table: &Transfer, slices: Vec<Slice>) -> Outcome {
        let progress = RefCell::new(Progress::new(name, slices.iter().map(|it| it.rows).sum()));
        let waiting = RefCell::new(slices.into_iter());
        let take = || waiting.borrow_mut().next();
        let job = async |_| {
            let (mut copier, mut all) = (None, Outcome::default());
            while let Some(slice) = take() {
                let copied = self.copy_slice(&mut copier, table, slice).await;
                let mut outcome = copied.unwrap_or_else(|error| {
                    // The rest would most likely fail in the same way, each after as long a wait.
                    waiting.take();
                    Outcome { failures: vec![format!("{error:#}")], ..Outcome::default() }
                });
                let place = slice.condition(&table.time);
                outcome.failures.iter_mut().for_each(|why| *why = format!("where {place}: {why}"));
                all.add(outcome);
                progress.borrow_mut().advance(slice.rows);
            }
            all
        };
        let mut all = Outcome::default();
        join_all((0..self.jobs).map(&job)).await.into_iter().for_each(|it| all.add(it));
        progress.borrow().bar.finish_and_clear();
        let verified = all.copied + all.already_there;
        if all.failures.is_empty()
            && let Err(error) =
                insist(async || Copier::check_total(&self.target, table, verified).await).await
        {
            all.failures.push(format!("{error:#}"));
        }
        all
    }

    /// Tries again on new connections after a failure that may pass.
    async fn copy_slice(
        &self,
        kept: &mut Option<Copier>,
        table: &Transfer,
        slice: Slice,
    ) -> Result<Outcome> {
        insist(async || {
            let mut copier = match kept.take() {
                Some(copier) => copier,
                None => Copier::connect(&self.source, &self.target, self.overwrite).await?,
            };
            let outcome = copier.copy(table, slice).await?;
            *kept = Some(copier);
            Ok(outcome)
        })
        .await
    }
}

/// A bar on a terminal, and otherwise a line now and then.
struct Progress {
    bar: ProgressBar,
    reported: Instant,
}

impl Progress {
    fn new(table: &str, rows: u64) -> Self {
        let template = "{msg} {wide_bar} {human_pos} of about {human_len} rows, {eta} to go";
        let style = ProgressStyle::with_template(template).expect("the template is valid");
        let bar = ProgressBar::new(rows).with_style(style).with_message(harmless(table));
        bar.enable_steady_tick(Duration::from_millis(250));
        Self { bar, reported: Instant::now() }
    }

    fn advance(&mut self, rows: u64) {
        self.bar.inc(rows);
        if self.bar.is_hidden() && self.reported.elapsed() >= REPORT_EVERY {
            let (done, all) = (count(self.bar.position()), count(self.bar.length().unwrap_or(0)));
            eprintln!("{}: {done} of about {all} rows", self.bar.message());
            self.reported = Instant::now();
        }
    }
}

/// The types of a table's columns as SQL declares them, with any length or precision. The first release has no catalog.
async fn full_types(client: &Client, table: &TableName) -> Result<HashMap<String, String>> {
    let query = format!(
        "SELECT attname, format_type(atttypid, atttypmod) FROM pg_catalog.pg_attribute
        JOIN pg_catalog.pg_class c ON c.oid = attrelid JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
        WHERE nspname = {} AND relname = {} AND attnum > 0",
        client::quoted_text(&table.schema),
        client::quoted_text(&table.own)
    );
    let rows = match client.run(&query).await {
        Err(error) if is_missing(&error) => Vec::new(),
        answer => answer?.rows,
    };
    Ok(rows
        .into_iter()
        .filter_map(|mut row| row.pop()?.zip(row.pop()?))
        .map(|(ty, name)| (name, ty))
        .collect())
}
