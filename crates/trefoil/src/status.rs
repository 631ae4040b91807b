//! `trefoil status`: `system.nodes` and `system.replicas` summed up, and `system.problems`.
//!
//! It exits 0 whenever it could ask, healthy or not. With `--wait` it first waits until the cluster can
//! lose any one node, and fails if it cannot. The JSON has the three tables whole.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use console::style;
use serde::Deserialize;
use serde_json::{Value, json};
use trefoil_catalog::ZONE_REDUNDANCY;
use trefoil_model::Severity;

use crate::client::{self, Client};
use crate::display::{self, Columns, bytes, count, counted};
use crate::problems::{Problem, problems};

const LOOK_EVERY: Duration = Duration::from_millis(200);
/// While it waits, it says at most this often what for.
const TELL_EVERY: Duration = Duration::from_secs(5);
/// A node that takes longer than this over one look has probably been frozen since it was reached.
const LOOK_TIMEOUT: Duration = Duration::from_secs(30);
/// Beyond this many, replicas that need attention are only counted.
const MAX_LISTED: usize = 20;

#[derive(clap::Args)]
pub struct Options {
    /// Wait until the cluster can lose any one node, also while the node that is asked is down
    #[arg(long)]
    wait: bool,

    /// Give up waiting after this long, such as 10m, and fail
    #[arg(long, requires = "wait", value_name = "TIME", value_parser = humantime::parse_duration)]
    timeout: Option<Duration>,

    #[command(flatten)]
    client: client::Options,
}

/// A row of `system.nodes`. A node that is down reports no figures.
#[derive(Deserialize)]
struct Node {
    node: u32,
    state: String,
    zone: Option<String>,
    postgres_address: String,
    catalog_voter: Option<bool>,
    catalog_leader: Option<bool>,
    replicas: Option<u64>,
    leaders: Option<u64>,
    uptime_seconds: Option<f64>,
    cpu_seconds: Option<f64>,
    memory_bytes: Option<u64>,
}

/// A row of `system.replicas`.
#[derive(Deserialize)]
struct Replica {
    table_name: String,
    partition: u64,
    node: u32,
    layout: String,
    state: String,
    rows: Option<u64>,
    bytes: Option<u64>,
    segments: Option<u64>,
    detail: Option<String>,
    task: Option<String>,
    task_bytes: Option<u64>,
    task_bytes_done: Option<u64>,
    task_seconds_left: Option<f64>,
}

/// The three tables, as one node gave them.
struct Status {
    cluster: String,
    nodes: Vec<Value>,
    replicas: Vec<Value>,
    problems: Vec<Problem>,
}

pub async fn run(Options { wait, timeout, client: options }: Options) -> Result<()> {
    let status = match wait {
        true => wait_until_safe(&options, timeout).await?,
        false => Status::ask(&Client::connect(&options.url).await?).await?,
    };
    status.print(options.json)?;
    ensure!(!wait || status.can_lose_a_node(), "the cluster still cannot lose a node");
    Ok(())
}

/// The first status that is safe, or else the one at the end of the `timeout`.
async fn wait_until_safe(options: &client::Options, timeout: Option<Duration>) -> Result<Status> {
    let (began, mut told) = (Instant::now(), None::<Instant>);
    loop {
        let is_last = timeout.is_some_and(|timeout| began.elapsed() >= timeout);
        let look = async {
            let client = Client::connect(&options.url).await?;
            let mut problems = problems(&client).await?.into_iter();
            match problems.rfind(|it| it.delays_a_restart() && !is_last) {
                Some(risk) => anyhow::bail!(risk.message),
                None => Status::ask(&client).await,
            }
        };
        match tokio::time::timeout(LOOK_TIMEOUT, look).await.unwrap_or_else(|late| Err(late.into()))
        {
            Ok(status) if is_last || status.can_lose_a_node() => return Ok(status),
            Err(error) if is_last || client::is_lasting(&error) => return Err(error),
            Err(obstacle) if told.is_none_or(|told| told.elapsed() >= TELL_EVERY) => {
                eprintln!("waiting: {obstacle:#}");
                told = Some(Instant::now());
            }
            _ => {}
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

impl Status {
    /// The problems come last, so that the verdict is the freshest part.
    async fn ask(client: &Client) -> Result<Self> {
        let replicas = "SELECT * FROM system.replicas ORDER BY table_name, \"partition\", node";
        Ok(Self {
            cluster: client.show("trefoil.cluster").await?,
            nodes: client.records("SELECT * FROM system.nodes ORDER BY node").await?,
            replicas: client.records(replicas).await?,
            problems: problems(client).await?,
        })
    }

    fn can_lose_a_node(&self) -> bool {
        !self.problems.iter().any(Problem::is_risk)
    }

    fn print(&self, as_json: bool) -> Result<()> {
        let nodes: Vec<Node> = client::typed(&self.nodes)?;
        let replicas: Vec<Replica> = client::typed(&self.replicas)?;
        let unready = replicas.iter().filter(|replica| !replica.is_ready()).count();
        let all = counted(replicas.len(), "replica");
        let mut warnings =
            Vec::from_iter((unready > 0).then(|| format!("not ready: {unready} of {all}")));
        warnings.extend(self.problems.iter().map(|problem| problem.message.clone()));
        let is_healthy =
            unready == 0 && self.problems.iter().all(|it| it.severity() == Severity::Warning);
        let has_zones = nodes.iter().any(|node| node.zone.is_some());
        let can_lose_a_zone =
            has_zones.then(|| self.problems.iter().all(|it| it.kind != ZONE_REDUNDANCY));
        let what = if can_lose_a_zone == Some(true) { "node or zone" } else { "node" };

        if as_json {
            let report = json!({
                "cluster": self.cluster,
                "healthy": is_healthy,
                "can_lose_a_node": self.can_lose_a_node(),
                "can_lose_a_zone": can_lose_a_zone,
                "warnings": warnings,
                "problems": self.problems,
                "nodes": self.nodes,
                "replicas": self.replicas,
            });
            say!("{report:#}");
            return Ok(());
        }

        say!("{} {}\n", style("Cluster").bold(), self.cluster);
        say!("{}\n{}\n", style("Nodes").bold(), node_listing(&nodes));
        if !replicas.is_empty() {
            say!("{}\n{}\n", style("Layouts").bold(), layout_listing(&replicas));
        }
        if unready > 0 {
            let heading = style("Replicas that are not ready").bold();
            say!("{heading}\n{}\n", unready_listing(&replicas));
        }
        warnings.iter().for_each(display::warn);
        if is_healthy {
            let up = counted(nodes.iter().filter(|node| node.is_up()).count(), "node");
            let healthy = style("healthy:").green().bold();
            say!("{healthy} {up} up, {all} ready, and any one {what} can be lost");
        } else if self.can_lose_a_node() {
            say!("any one {what} can still be lost");
        }
        Ok(())
    }
}

impl Node {
    /// Its state does not tell, since a node that has been drained stays so once it is stopped.
    fn is_up(&self) -> bool {
        self.uptime_seconds.is_some() && self.state != "stopping"
    }
}

impl Replica {
    fn is_ready(&self) -> bool {
        self.state == "ready"
    }

    /// Such as `sorting: 3 MB of 12 MB, 9 s left`.
    fn progress(&self) -> Option<String> {
        let (done, total) = (bytes(self.task_bytes_done?), bytes(self.task_bytes?));
        let left = self.task_seconds_left.and_then(|left| Duration::try_from_secs_f64(left).ok());
        let left = left.map(|left| format!(", {} left", display::duration(left)));
        Some(format!("{}: {done} of {total}{}", self.task.as_ref()?, left.unwrap_or_default()))
    }
}

fn node_listing(nodes: &[Node]) -> Columns {
    let heading =
        ["node", "state", "PostgreSQL", "catalog", "replicas", "leads", "memory", "CPU", "uptime"];
    let time = |seconds: Option<f64>| {
        let time = seconds.and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
        time.map(display::duration).unwrap_or_default()
    };
    let mut listing = Columns::new(heading);
    for node in nodes {
        let is_retired = node.state == "drained" && !node.is_up();
        let state = style(if is_retired { "drained and stopped" } else { &node.state });
        let catalog = match (node.catalog_leader, node.catalog_voter) {
            (Some(true), _) => "leader",
            (_, Some(true)) => "voter",
            _ => "",
        };
        listing.row([
            node.zone.iter().fold(node.node.to_string(), |id, zone| format!("{id} in {zone}")),
            if node.is_up() || is_retired { state.green() } else { state.red() }.to_string(),
            node.postgres_address.clone(),
            catalog.into(),
            node.replicas.map(count).unwrap_or_default(),
            node.leaders.map(count).unwrap_or_default(),
            node.memory_bytes.map(bytes).unwrap_or_default(),
            time(node.cpu_seconds),
            time(node.uptime_seconds),
        ]);
    }
    listing
}

fn layout_listing(replicas: &[Replica]) -> Columns {
    let layouts: BTreeSet<_> = replicas.iter().map(|r| (&r.table_name, &r.layout)).collect();
    let mut listing = Columns::new(["table", "layout", "ready", "rows", "segments", "on disk"]);
    for (table, layout) in layouts {
        let members = || replicas.iter().filter(|r| (&r.table_name, &r.layout) == (table, layout));
        let ready = members().filter(|replica| replica.is_ready()).count();
        listing.row([
            table.clone(),
            layout.clone(),
            format!("{ready} of {}", members().count()),
            count(members().filter_map(|replica| replica.rows).sum()),
            count(members().filter_map(|replica| replica.segments).sum()),
            bytes(members().filter_map(|replica| replica.bytes).sum()),
        ]);
    }
    listing
}

fn unready_listing(replicas: &[Replica]) -> Columns {
    let heading = ["table", "partition", "node", "layout", "state", "progress", "detail"];
    let mut listing = Columns::new(heading);
    let mut unready: Vec<_> = replicas.iter().filter(|replica| !replica.is_ready()).collect();
    unready.sort_by_key(|replica| replica.task.is_none());
    for replica in unready.into_iter().take(MAX_LISTED) {
        listing.row([
            replica.table_name.clone(),
            replica.partition.to_string(),
            replica.node.to_string(),
            replica.layout.clone(),
            replica.state.clone(),
            replica.progress().unwrap_or_default(),
            replica.detail.clone().unwrap_or_default(),
        ]);
    }
    listing
}
