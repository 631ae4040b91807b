//! `trefoil migrate`: tables, their options and their rows, from a running cluster of any release.
//!
//! It only reads the source, and deletes nothing on the target.

mod copier;
mod slices;

use std::cell::RefCell;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use console::style;
use futures::future::join_all;
use indicatif::{ProgressBar, ProgressStyle};
use serde_json::{Value, json};
use trefoil_auth::Login;
use trefoil_model::{FIRST_USER, cut_name};

use self::copier::{Copier, Outcome};
use self::slices::Slice;
use crate::client::{self, Client};
use crate::definition::Definition;
use crate::display::{self, count, counted, harmless};

/// Long enough for an election, or a node's restart.
const RETRY_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// How often progress is printed where no bar can be drawn.
const REPORT_EVERY: Duration = Duration::from_secs(10);

const VIEWS: &str = "SELECT table_schema || '.' || table_name FROM information_schema.tables
    WHERE table_type = 'VIEW' AND table_schema NOT IN ('pg_catalog', 'information_schema', 'system')
    ORDER BY 1";
const COMMENTED: &str = "SELECT DISTINCT relname FROM pg_catalog.pg_description
    JOIN pg_catalog.pg_class c ON c.oid = objoid
    JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace WHERE nspname = 'public' ORDER BY 1";
const USE_A_BACKUP: &str =
    "only tables of readings in the schema public are copied; move this one with a backup";

#[derive(clap::Args)]
pub struct Options {
    /// The tables to copy [default: all]
    tables: Vec<String>,

    /// Any node of the cluster to copy from, written as --url is
    #[arg(long, value_name = "URL", env = "TREFOIL_FROM_URL", hide_env_values = true)]
    from: String,

    /// How many ranges of time to copy at once
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u8).range(1..=64))]
    jobs: u8,

    #[command(flatten)]
    client: client::Options,
}

struct Migration {
    source: Login,
    target: Login,
    jobs: u8,
}

pub async fn run(Options { tables, from, jobs, client }: Options) -> Result<()> {
    let source = Login::from_url(&from).context("--from takes a URL as --url does")?;
    let migration = Migration { source, target: Login::from_url(&client.url)?, jobs };
    let source = Client::log_in(&migration.source).await.context("the source")?;
    let target = Client::log_in(&migration.target).await.context("the target")?;
    check_is_another(&source, &target).await?;
    let listed = source.records("SELECT * FROM system.tables ORDER BY table_name").await;
    let listed = listed.context("cannot list the source's tables; is it a cluster of Trefoil?")?;
    let all = Vec::from_iter(listed.iter().filter_map(|it| it["table_name"].as_str()));
    let named = Vec::from_iter(tables.iter().map(|it| client::without_schema(it)));
    let tables = if named.is_empty() { &all } else { &named };
    let mut left_behind = never_carried(&source, &listed).await;

    let (started, mut reports, mut rows, mut failures) =
        (Instant::now(), Vec::new(), 0, Vec::new());
    for &name in tables {
        let outcome =
            migration.copy_table(name, &all, &mut left_behind).await.unwrap_or_else(|error| {
                Outcome { failures: vec![format!("{error:#}")], ..Outcome::default() }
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

/// What the source has besides its tables, or does not show of them.
async fn never_carried(source: &Client, tables: &[Value]) -> Vec<String> {
    let mut left_behind = Vec::new();
    let others = format!("user_name <> '{FIRST_USER}'");
    for (what, query) in [
        (
            "users, who must be created again with their passwords",
            format!(
                "SELECT user_name || coalesce(' (' || role || ')', '') FROM system.users WHERE {others}"
            ),
        ),
        ("the trash of the tables", "SELECT DISTINCT table_name FROM system.trash".into()),
        ("views", VIEWS.into()),
        ("the comments on", COMMENTED.into()),
    ] {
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
    // The release that brought `split_by` brought these two options, which it does not list.
    if tables.iter().any(|it| it.get("split_by").is_some() && it.get("grains").is_none()) {
        left_behind
            .push("grains and trash_retention, if set, which the source does not show".into());
    }
    left_behind
}

fn is_missing(error: &anyhow::Error) -> bool {
    error.to_string().contains("(SQLSTATE 42P01)")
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

impl Migration {
    async fn copy_table(
        &self,
        name: &str,
        all: &[&str],
        left_behind: &mut Vec<String>,
    ) -> Result<Outcome> {
        let (source, target) =
            (Client::log_in(&self.source).await?, Client::log_in(&self.target).await?);
        let table = match Definition::read(&source, name).await {
            Err(error) if name.contains('.') && all.contains(&name) && is_missing(&error) => {
                bail!(USE_A_BACKUP)
            }
            table => table?,
        };
        ensure!(!table.time.is_empty(), USE_A_BACKUP);
        check_stays_apart(name, all, &target).await?;
        // A writer may fill a table that an admin has made.
        let made = match Definition::read(&target, name).await {
            Ok(made) => made,
            Err(_) => {
                target.run(&table.create_statement()?).await?;
                Definition::read(&target, name).await?
            }
        };
        check_same_shape(&table, &made)?;
        let kept = rules_of(&target, &made).await?;
        let lost = rules_of(&source, &table).await?.into_iter().filter(|it| !kept.contains(it));
        left_behind.extend(lost.map(|rule| format!("{rule} in {name}")));
        let long = table.columns.iter().chain([&table.name]).filter(|it| cut_name(it) != *it);
        left_behind.extend(long.map(|it| format!("more than 63 bytes of the name {it}")));

        let slices = slices::of_table(&source, &table).await?;
        let retention = made.options.retention_seconds.map(Duration::from_secs);
        let progress = RefCell::new(Progress::new(name, slices.iter().map(|it| it.rows).sum()));
        let waiting = RefCell::new(slices.into_iter());
        let take = || waiting.borrow_mut().next();
        let job = async |_| {
            let (mut copier, mut all) = (None, Outcome::default());
            while let Some(slice) = take() {
                let copied = self.copy_slice(&mut copier, &table, retention, slice).await;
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
        Ok(all)
    }

    /// Tries again on new connections after a failure that may pass.
    async fn copy_slice(
        &self,
        kept: &mut Option<Copier>,
        table: &Definition,
        retention: Option<Duration>,
        slice: Slice,
    ) -> Result<Outcome> {
        let mut first_failure = None;
        loop {
            let attempt = async {
                let mut copier = match kept.take() {
                    Some(copier) => copier,
                    None => Copier::connect(&self.source, &self.target).await?,
                };
                let outcome = copier.copy(table, retention, slice).await?;
                *kept = Some(copier);
                Ok(outcome)
            };
            match attempt.await {
                Err(error)
                    if !client::is_lasting(&error)
                        && first_failure.get_or_insert_with(Instant::now).elapsed()
                            < RETRY_TIMEOUT =>
                {
                    tokio::time::sleep(RETRY_AFTER).await;
                }
                outcome => return outcome,
            }
        }
    }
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
