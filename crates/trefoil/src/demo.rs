//! `trefoil demo`: the idea of Trefoil, on one screen.
//!
//! It starts a cluster, gives it a past and a fleet that goes on writing, and then asks three
//! questions, each of which a different sort order answers best. Everything that it shows comes
//! from SQL that the reader can send too.

use std::net::TcpListener;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use console::style;
use indicatif::ProgressBar;
use trefoil_fleet::{Demo, DemoOptions, Example};

use crate::client::{Answer, Client};
use crate::display::{self, Columns, count, counted};
use crate::local::{self, LocalCluster, Plan};
use crate::settings::{DEFAULT_BASE_PORT, Service, Tuning};
use crate::signal::StopRequests;

/// The rows of each answer that are shown.
const SHOWN_ROWS: usize = 4;
/// The width of the bar of the layout that would read the most.
const BAR_WIDTH: u64 = 32;
const ESTIMATES_PATIENCE: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Options {
    /// How many nodes to run
    #[arg(long, value_name = "N", default_value = "3")]
    nodes: NonZeroUsize,

    /// Keep the cluster in this folder [default: a temporary one, removed at the end]
    #[arg(long)]
    dir: Option<PathBuf>,

    /// Node 1's PostgreSQL port [default: the first from 5432 on that has room after it]
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,

    #[command(flatten)]
    fleet: DemoOptions,

    /// Stop after the three queries, instead of running until Ctrl-C
    #[arg(long)]
    once: bool,
}

pub async fn run(options: Options) -> Result<()> {
    ensure!(options.nodes.get() >= 3, "three layouts need at least three nodes");
    let mut stop = StopRequests::listen()?;
    let mut temporary = None;
    let dir = match &options.dir {
        Some(dir) => dir.clone(),
        None => temporary.insert(tempfile::TempDir::with_prefix("trefoil-demo-")?).path().into(),
    };
    let is_new = !dir.join("node-1").try_exists()?;
    let base_port = options.base_port.or_else(|| is_new.then(|| free_ports(options.nodes))?);
    let nodes = Some(options.nodes);
    let plan = Plan {
        dir: dir.clone(),
        nodes,
        zones: None,
        base_port,
        secure: false,
        tuning: Tuning::default(),
    };
    let mut cluster = LocalCluster::start(plan).await?;

    let outcome = tokio::select! {
        biased;
        _ = stop.next() => Ok(()),
        outcome = show(&mut cluster, &dir, &options) => outcome,
    };
    cluster.stop().await;
    if let (Err(_), Some(temporary)) = (&outcome, temporary) {
        say!("The nodes' logs are kept in {}.", temporary.keep().display());
    }
    outcome
}

/// The first base port that leaves room for all the nodes.
fn free_ports(nodes: NonZeroUsize) -> Option<u16> {
    let is_free = |number, base_port| {
        let bindable = |address| TcpListener::bind(address).is_ok();
        local::ports_of(number, base_port).is_ok_and(|ports| {
            Service::ALL.map(|service| ports.of(service)).into_iter().all(bindable)
        })
    };
    let mut candidates = (DEFAULT_BASE_PORT..10_000).step_by(100);
    candidates.find(|&base_port| (1..=nodes.get()).all(|number| is_free(number, base_port)))
}

async fn show(cluster: &mut LocalCluster, dir: &Path, options: &Options) -> Result<()> {
    say!("{}: three replicas, three sort orders, one answer.\n", style("Trefoil").bold());
    let starting = format!("Starting {}", counted(cluster.nodes.len(), "node"));
    step(&starting, cluster.until_ready()).await?;
    let url = cluster.url();

    let mut fleet = Demo::connect(&url, &options.fleet).await?;
    let started = Instant::now();
    let rows = fleet.load_history().await?;
    done(&format!("Loading {} rows of history", count(rows)), started);

    let tour = async {
        let client = Client::connect(&url).await?;
        step("Merging each replica into its own order", until_sorted(&client)).await?;
        say!(
            "\n{} now write {} rows a second. Meanwhile, three questions:",
            counted(options.fleet.turbines, "turbine"),
            count(fleet.rows_per_second())
        );
        for (example, number) in fleet.examples().iter().zip(1..) {
            ask(&client, example, number).await.with_context(|| example.title.clone())?;
        }
        anyhow::Ok(())
    };
    let mut writing = pin!(fleet.keep_writing());
    tokio::select! {
        Err(error) = &mut writing => return Err(error.context("the fleet cannot write")),
        outcome = tour => outcome?,
    }
    if options.once {
        return Ok(());
    }

    invite(cluster, dir);
    // The cluster is now the visitor's, who may well drop the fleet's table or its user.
    tokio::select! {
        Err(error) = writing => display::warn(format!("the fleet has stopped writing: {error:#}")),
        never = cluster.watch() => match never {},
    }
    match cluster.watch().await {}
}

/// Shows a spinner while `work` runs, and how long it took afterwards.
async fn step<T>(title: &str, work: impl Future<Output = Result<T>>) -> Result<T> {
    let spinner = ProgressBar::new_spinner().with_message(title.to_owned());
    spinner.enable_steady_tick(Duration::from_millis(100));
    let started = Instant::now();
    let outcome = work.await;
    spinner.finish_and_clear();
    outcome.inspect(|_| done(title, started))
}

fn done(title: &str, started: Instant) {
    let took = style(display::duration(started.elapsed())).dim();
    say!("{} {title}  {took}", style("✓").green());
}

/// A young window's replicas may exchange their layouts, and are then sorted again after the checkpoint.
async fn until_sorted(client: &Client) -> Result<()> {
    loop {
        client.run("CHECKPOINT").await?;
        if client.run("SELECT 1 FROM system.replicas WHERE state <> 'ready'").await?.rows.is_empty()
        {
            return Ok(());
        }
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
}

/// Shows a query, its answer, and why the router chose the layout that it did.
async fn ask(client: &Client, example: &Example, number: usize) -> Result<()> {
    say!("\n{}\n", style(format!("{number}. {}", example.title)).bold());
    example.sql.lines().for_each(|line| say!("  {}", style(line).cyan()));

    // The chart is of blocks, so it could not show why a route that counts summaries goes elsewhere.
    client.run("SET trefoil.routing = fewest_blocks").await?;
    let started = Instant::now();
    let answer = client.run(&example.sql).await?;
    let took = display::duration(started.elapsed());
    let mut rows = Columns::new(&answer.columns);
    for row in answer.rows.iter().take(SHOWN_ROWS) {
        rows.row(row.iter().map(|cell| cell.clone().unwrap_or_default()));
    }
    say!("\n{rows}\n  ({} in {})\n", counted(answer.rows.len(), "row"), style(took).bold());

    let costs = costs(&explain(client, &example.sql).await?);
    let most = costs.iter().map(|cost| cost.blocks).max().unwrap_or(0).max(1);
    let mut chart = Columns::new(["layout", "blocks", ""]);
    for Cost { layout, blocks, chosen } in costs {
        let bar = style("█".repeat((blocks * BAR_WIDTH).div_ceil(most) as usize));
        let bar =
            if chosen { format!("{} ← chosen", bar.green()) } else { bar.dim().to_string() };
        chart.row([layout, count(blocks), bar]);
    }
    say!("{chart}");
    Ok(())
}

/// A replica that is slow to give its estimate is left out of the sums, which a chart cannot then compare.
async fn explain(client: &Client, sql: &str) -> Result<Answer> {
    let started = Instant::now();
    loop {
        let answer = client.run(&format!("EXPLAIN {sql}")).await?;
        if !answer.rows.iter().flatten().flatten().any(|line| line.contains("no estimate")) {
            return Ok(answer);
        }
        ensure!(started.elapsed() < ESTIMATES_PATIENCE, "some replica gives no estimate");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

/// What `EXPLAIN` says of one layout.
#[derive(Debug, PartialEq)]
struct Cost {
    layout: String,
    blocks: u64,
    chosen: bool,
}

fn costs(explained: &Answer) -> Vec<Cost> {
    let lines = || explained.rows.iter().flatten().flatten().flat_map(|cell| cell.lines());
    let chosen: Vec<_> = lines().filter_map(|line| line.trim().strip_prefix("chosen: ")).collect();
    let cost = |line: &str| {
        let (layout, blocks) = line.trim().split_once(" estimated")?.0.split_once(": ")?;
        let blocks = blocks.split(' ').next()?.parse().ok()?;
        Some(Cost { layout: layout.into(), blocks, chosen: chosen.contains(&layout) })
    };
    lines().filter_map(cost).collect()
}

/// Says what to try next.
fn invite(cluster: &LocalCluster, dir: &Path) {
    let url = cluster.url();
    let trefoil = std::env::args().next().unwrap_or_else(|| "trefoil".into());
    let victim = cluster.nodes.last().and_then(|node| node.pid());
    say!("\nWatch it live, and try your own queries, at {}", style(cluster.console_url()).bold());
    say!("\n{}", style("Your turn. In another terminal:").bold());
    let ideas = [
        ("Send your own SQL to the table readings", Some(format!("{trefoil} sql --url {url}"))),
        ("See the nodes and replicas", Some(format!("{trefoil} status --url {url}"))),
        ("Check that the three orders agree", Some(format!("{trefoil} verify --url {url}"))),
        ("Look at the rows as stored", Some(format!("{trefoil} inspect {} | less", dir.display()))),
        ("Kill a node: writes and queries go on", victim.map(|pid| format!("kill -9 {pid}"))),
    ];
    for (purpose, command) in ideas {
        if let Some(command) = command {
            say!("\n  {}\n  {command}", style(format!("# {purpose}")).dim());
        }
    }
    say!("\nThe fleet keeps writing until you press Ctrl-C.");
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn costs_are_read_from_the_lines_of_explain() {
        let lines = ["Scan: t", "  a: 40 blocks estimated", "  b: 1 block estimated\nchosen: b"];
        let rows = lines.map(|line| vec![Some(line.into())]).into();
        let cost = |layout: &str, blocks, chosen| Cost { layout: layout.into(), blocks, chosen };
        assert_eq!(
            costs(&Answer { rows, ..Answer::default() }),
            [cost("a", 40, false), cost("b", 1, true)]
        );
    }
}
