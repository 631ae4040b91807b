//! `trefoil status`: `system.nodes` and `system.replicas`, summed up and judged.
//!
//! It exits 0 whenever it could ask, healthy or not. The JSON has the two tables whole.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use console::style;
use serde::Deserialize;
use serde_json::json;

use crate::client::{self, Client, Options};
use crate::display::{self, Columns, bytes, count, counted};

/// Beyond this many, replicas that need attention are only counted.
const MAX_LISTED: usize = 20;

/// A row of `system.nodes`. A node that is down reports no figures.
#[derive(Deserialize)]
struct Node {
    node: u32,
    state: String,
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

pub async fn run(options: Options) -> Result<()> {
    let client = Client::connect(&options.url).await?;
    let node_records = client.records("SELECT * FROM system.nodes ORDER BY node").await?;
    let replica_records = client
        .records("SELECT * FROM system.replicas ORDER BY table_name, \"partition\", node")
        .await?;
    let nodes: Vec<Node> = client::typed(&node_records)?;
    let replicas: Vec<Replica> = client::typed(&replica_records)?;
    let warnings = warnings(&nodes, &replicas);

    if options.json {
        let report = json!({
            "healthy": nodes.iter().all(Node::is_up) && replicas.iter().all(Replica::is_ready),
            "warnings": warnings,
            "nodes": node_records,
            "replicas": replica_records,
        });
        say!("{report:#}");
        return Ok(());
    }

    say!("{}\n{}\n", style("Nodes").bold(), node_listing(&nodes));
    if !replicas.is_empty() {
        say!("{}\n{}\n", style("Layouts").bold(), layout_listing(&replicas));
    }
    if !replicas.iter().all(Replica::is_ready) {
        say!("{}\n{}\n", style("Replicas that are not ready").bold(), unready_listing(&replicas));
    }
    if warnings.is_empty() {
        let (nodes, replicas) = (counted(nodes.len(), "node"), counted(replicas.len(), "replica"));
        say!("{} {nodes} up, {replicas} ready", style("healthy:").green().bold());
    }
    warnings.iter().for_each(display::warn);
    Ok(())
}

impl Node {
    fn is_up(&self) -> bool {
        matches!(self.state.as_str(), "up" | "draining" | "drained")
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

    /// Whether its node is there to vote and to store entries.
    fn counts_to_a_majority(&self, nodes: &[Node]) -> bool {
        let votes = !matches!(self.state.as_str(), "failed" | "lost" | "in_doubt");
        votes && nodes.iter().any(|node| node.node == self.node && node.is_up())
    }
}

/// What an operator should know, the gravest last, where the eye ends up.
fn warnings(nodes: &[Node], replicas: &[Replica]) -> Vec<String> {
    let mut warnings = Vec::from_iter(display::redundancy_warning(nodes.len()).map(String::from));
    let mut partitions = BTreeMap::<_, Vec<_>>::new();
    replicas
        .iter()
        .filter(|replica| replica.state != "rebuilding")
        .for_each(|replica| partitions.entry(replica.partition).or_default().push(replica));
    let of_all = |some: usize| format!("{some} of {}", counted(partitions.len(), "partition"));

    let thin = partitions.values().filter(|replicas| replicas.len() < nodes.len().min(3)).count();
    if thin > 0 {
        warnings.push(format!("too few replicas: {}", of_all(thin)));
    }
    let unready = replicas.iter().filter(|replica| !replica.is_ready()).count();
    if unready > 0 {
        warnings.push(format!("not ready: {unready} of {}", counted(replicas.len(), "replica")));
    }
    let down = nodes.iter().filter(|node| !node.is_up());
    warnings.extend(down.map(|node| format!("node {} is {}", node.node, node.state)));

    let lacks_majority = |replicas: &&Vec<&Replica>| {
        let present = replicas.iter().filter(|replica| replica.counts_to_a_majority(nodes));
        present.count() <= replicas.len() / 2
    };
    let stuck = partitions.values().filter(lacks_majority).count();
    if stuck > 0 {
        warnings.push(format!("no majority, so writes are refused: {}", of_all(stuck)));
    }
    warnings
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
        let state = style(&node.state);
        let catalog = match (node.catalog_leader, node.catalog_voter) {
            (Some(true), _) => "leader",
            (_, Some(true)) => "voter",
            _ => "",
        };
        listing.row([
            node.node.to_string(),
            if node.is_up() { state.green() } else { state.red() }.to_string(),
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

#[cfg(test)]
mod tests {
    use super::*;

    /// The warnings about nodes in these states, the first `replicas` of which hold one partition.
    fn judged(states: &[&str], replicas: usize) -> String {
        let numbered = || states.iter().zip(1..);
        let nodes = numbered()
            .map(|(state, node)| json!({"node": node, "state": state, "postgres_address": ""}));
        let replicas = numbered().take(replicas).map(|(&state, node)| {
            let state = if state == "up" { "ready" } else { state };
            json!({"table_name": "t", "partition": 1, "node": node, "layout": "l", "state": state})
        });
        let nodes = client::typed(&nodes.collect::<Vec<_>>()).unwrap();
        warnings(&nodes, &client::typed(&replicas.collect::<Vec<_>>()).unwrap()).join("; ")
    }

    #[test]
    fn warnings_say_what_a_loss_means_for_writes() {
        assert_eq!(judged(&["up", "up", "up"], 3), "");
        assert!(judged(&["up"], 1).contains("no redundancy"));
        assert!(judged(&["up", "up", "up"], 1).contains("too few replicas"));
        assert!(judged(&["up", "up", "down"], 3).ends_with("node 3 is down"));
        assert!(judged(&["up", "down", "down"], 3).contains("writes are refused: 1 of 1"));
    }
}
