//! Planning a new window on the catalog's leader: who is there to hold it, and how heavy its shards are.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use trefoil_catalog::{Catalog, NodeEntry, Partition, ShardPlan, TableEntry, balance, place};

use crate::net::peers::{Peers, Ping};
use crate::net::vigil::SMALL_CLUSTER;
use crate::replica::roster::Inspect;
use crate::threads::blocking;

/// A write may be waiting for the window, and a weight that is missing only makes it less even.
const WEIGHING_PATIENCE: Duration = Duration::from_millis(200);

/// Where the shards of the window that holds `time` should go.
pub(crate) async fn plan(
    peers: &Arc<Peers>,
    catalog: &Catalog,
    entry: &TableEntry,
    time: i64,
) -> Vec<ShardPlan> {
    // A node that has been written off has no disk, and may never have one again.
    let nodes = catalog.nodes.values().filter(|entry| !entry.draining && entry.disk != 0);
    let nodes: Vec<&NodeEntry> = nodes.map(|entry| &**entry).collect();
    // In a large cluster the steward's last ping will do. Of a thousand new ones, some would be late.
    let is_large = nodes.len() > SMALL_CLUSTER;
    let answers = async |node| {
        (is_large && peers.clock(node).is_some()) || peers.call(node, &Ping).await.is_ok()
    };
    let pings = join_all(nodes.iter().map(|entry| answers(entry.member.node)));
    let (answers, weights) = tokio::join!(pings, weigh(peers, entry, time));
    let (mut up, mut away) = (Vec::new(), Vec::new());
    for (&entry, answers) in nodes.iter().zip(answers) {
        if answers { &mut up } else { &mut away }.push(entry);
    }
    let (shards, layouts) = (entry.table.shards, entry.table.layouts.len());
    let plans = place(&up, &away, shards, layouts, catalog.partitions_placed);
    let Some(weights) = weights else { return plans };
    blocking(move || balance(&plans, &weights)).await
}

/// The rows that each new shard's sites have in the window before, or else in the one after.
///
/// If shards have been multiplied since, each has a part of one old shard. If they have changed
/// otherwise, the old ones say nothing.
async fn weigh(peers: &Arc<Peers>, entry: &TableEntry, time: i64) -> Option<Vec<u64>> {
    let (_, like) = entry.windows.range(..time).next_back().or(entry.windows.first_key_value())?;
    let shards = entry.table.shards as usize;
    if !shards.is_multiple_of(like.partitions.len()) {
        return None;
    }
    let rows = join_all(like.partitions.iter().map(|partition| rows_in(peers, partition))).await;
    let known = rows.iter().flatten();
    let mean = known.clone().sum::<u64>().checked_div(known.count() as u64)?;
    Some(rows.iter().map(|rows| rows.unwrap_or(mean)).cycle().take(shards).collect())
}

async fn rows_in(peers: &Arc<Peers>, partition: &Partition) -> Option<u64> {
    let node = partition.nodes().find(|&node| !peers.is_suspect(node))?;
    let call = Inspect { partition: partition.id, revision: 0 };
    let report = tokio::time::timeout(WEIGHING_PATIENCE, peers.call(node, &call)).await;
    Some(report.ok()?.ok()?.ok()?.stats.rows)
}
