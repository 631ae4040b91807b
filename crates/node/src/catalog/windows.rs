//! Planning a new window on the catalog's leader: who is there to hold it, and how heavy its shards are.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use trefoil_catalog::{
    Catalog, Health, NodeEntry, Partition, REPLICAS, ShardPlan, TableEntry, Weight, Window,
    assign_keys, balance, place,
};
use trefoil_model::{ErrorKind, PartitionId, Result, ShardMap};

use super::inventories::{GetDiskSummary, Inventory};
use crate::net::call::Call;
use crate::net::peers::{Peers, Ping};
use crate::net::ping_schedule::SMALL_CLUSTER;
use crate::runtime::threads::blocking;

/// A write may be waiting for the window, and a weight that is missing only makes it less even.
const WEIGHING_PATIENCE: Duration = Duration::from_millis(200);

/// Where the shards of the window that holds `time` should go, and which of them its large keys.
pub(crate) async fn plan(
    peers: &Arc<Peers>,
    catalog: &Arc<Catalog>,
    entry: &TableEntry,
    time: i64,
) -> Result<(Vec<ShardPlan>, ShardMap)> {
    // A node that has been written off has no disk, and may never have one again.
    let nodes = catalog.nodes.values().map(|entry| &**entry).filter(|entry| entry.disk != 0);
    let (draining, mut nodes): (Vec<&NodeEntry>, Vec<_>) = nodes.partition(|entry| entry.draining);
    // Nodes may have been lost since the drain was allowed. One that was drained may have been stopped.
    let heard = nodes.iter().filter(|entry| !peers.is_suspect(entry.member.node)).count();
    if nodes.len() < REPLICAS || heard <= REPLICAS / 2 {
        let answering = async |entry: &NodeEntry| {
            let node = entry.member.node;
            !catalog.is_removed(node) && peers.call(node, &Ping).await.is_ok()
        };
        let answers = join_all(draining.iter().map(|entry| answering(entry))).await;
        let running = draining.into_iter().zip(answers).filter_map(|(it, up)| up.then_some(it));
        nodes.extend(running.take(REPLICAS - heard));
    }
    // In a large cluster the rebalancer's last ping will do. Of a thousand new ones, some would be late.
    let is_large = nodes.len() > SMALL_CLUSTER;
    let ask = async |node| {
        let answer = peers.call(node, &GetDiskSummary);
        if !is_large || peers.clock(node).is_none() {
            return answer.await.map(Some);
        }
        Ok(tokio::time::timeout(WEIGHING_PATIENCE, answer).await.ok().and_then(Result::ok))
    };
    let answers = join_all(nodes.iter().map(|entry| ask(entry.member.node)));
    let (answers, weights) = tokio::join!(answers, weigh(peers, entry.window_near(time)));
    let mut health = Health::default();
    for (entry, answer) in nodes.iter().zip(answers) {
        let node = entry.member.node;
        // Whoever answered may be on another disk by now than the one that `entry` names.
        match answer.ok().filter(|_| peers.knows(entry.member)) {
            Some(Some(Inventory { is_writable, disk })) => {
                health.disks.insert(node, disk);
                health.stuck.extend((!is_writable).then_some(node));
            }
            Some(None) => {}
            None => _ = health.down.insert(node),
        }
    }
    // An absent member may be an empty disk that was taken away again before it ever ran. A group that
    // was founded on two of those could neither take a write nor replace them.
    let up = nodes.len() - health.down.len();
    if up <= nodes.len().min(REPLICAS) / 2 {
        let few = format!("only {up} of the nodes that could hold a new window answer");
        return Err(ErrorKind::Unavailable.error(few));
    }
    let mut nodes = Vec::from_iter(nodes.iter().map(|entry| entry.member.node));
    if up < REPLICAS {
        // The node that fell silent last is the likeliest to return.
        nodes.sort_by_cached_key(|&node| {
            health.down.contains(&node).then(|| Reverse(peers.alive_at(node)))
        });
        nodes.truncate(REPLICAS);
        nodes.sort();
    }
    let (catalog, table) = (catalog.clone(), entry.table.clone());
    let plan = move || {
        let plans = place(&catalog, &health, &nodes, table.shards, table.layouts.len());
        let Some(weights) = weights else { return (plans, ShardMap::default()) };
        let (map, rows) = assign_keys(&table, &weights);
        (balance(&plans, &rows, &health), map)
    };
    Ok(blocking(plan).await)
}

/// The shards of a window. One that does not say counts as average.
pub(crate) async fn weigh(peers: &Arc<Peers>, window: Option<&Window>) -> Option<Vec<Weight>> {
    let weights = join_all(window?.partitions.iter().map(|it| weight_of(peers, it))).await;
    let known = weights.iter().flatten().map(|weight| weight.rows);
    let rows = known.clone().sum::<u64>().checked_div(known.count() as u64)?;
    Some(weights.into_iter().map(|it| it.unwrap_or(Weight { rows, largest: Vec::new() })).collect())
}

async fn weight_of(peers: &Arc<Peers>, partition: &Partition) -> Option<Weight> {
    let node = partition.nodes().find(|&node| !peers.is_suspect(node))?;
    let call = Weigh(partition.id);
    tokio::time::timeout(WEIGHING_PATIENCE, peers.call(node, &call)).await.ok()?.ok()?.ok()
}

/// Asks a replica how heavy its partition is.
#[derive(Serialize, Deserialize)]
pub(crate) struct Weigh(pub PartitionId);

impl Call for Weigh {
    type Reply = Result<Weight>;
    const NAME: &'static str = "weigh";
}
