//! Planning a new window on the catalog's leader: who is there to hold it, and how heavy its shards are.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use trefoil_catalog::{
    Catalog, NodeEntry, Partition, REPLICAS, ShardPlan, TableEntry, Weight, assign_keys, balance,
    place,
};
use trefoil_log::Log;
use trefoil_model::{ErrorKind, Result, ShardMap};

use crate::net::call::{Call, Handlers};
use crate::net::peers::{Peers, Ping};
use crate::net::vigil::SMALL_CLUSTER;
use crate::replica::weigh::Weigh;
use crate::threads::blocking;

/// A write may be waiting for the window, and a weight that is missing only makes it less even.
const WEIGHING_PATIENCE: Duration = Duration::from_millis(200);

/// Asks whether a node's disk would take a new replica's log. It stands for a ping too.
#[derive(Serialize, Deserialize)]
pub(super) struct HasRoom;

impl Call for HasRoom {
    type Reply = bool;
    const NAME: &'static str = "has-room";
    const TIMEOUT: Duration = Ping::TIMEOUT;
}

pub(crate) fn serve(log: &Arc<Log>, handlers: &mut Handlers) {
    handlers.serve(log, |log, HasRoom| async move { log.has_room().await });
}

/// Where the shards of the window that holds `time` should go, and which of them its large keys.
pub(crate) async fn plan(
    peers: &Arc<Peers>,
    catalog: &Catalog,
    entry: &TableEntry,
    time: i64,
) -> Result<(Vec<ShardPlan>, ShardMap)> {
    // A node that has been written off has no disk, and may never have one again.
    let nodes = catalog.nodes.values().map(|entry| &**entry).filter(|entry| entry.disk != 0);
    let (draining, mut nodes): (Vec<&NodeEntry>, Vec<_>) = nodes.partition(|entry| entry.draining);
    // A forced recovery may have left no others.
    if nodes.is_empty() {
        nodes.extend(draining.into_iter().filter(|entry| !catalog.is_removed(entry.member.node)));
    }
    // In a large cluster the steward's last ping will do. Of a thousand new ones, some would be late.
    let is_large = nodes.len() > SMALL_CLUSTER;
    let has_room = async |node| {
        let answer = peers.call(node, &HasRoom);
        if !is_large || peers.clock(node).is_none() {
            return answer.await.ok();
        }
        Some(!matches!(tokio::time::timeout(WEIGHING_PATIENCE, answer).await, Ok(Ok(false))))
    };
    let answers = join_all(nodes.iter().map(|entry| has_room(entry.member.node)));
    let (answers, weights) = tokio::join!(answers, weigh(peers, entry, time));
    let (mut up, mut full, mut away) = (Vec::new(), Vec::new(), Vec::new());
    for (&entry, has_room) in nodes.iter().zip(answers) {
        // Whoever answered may be on another disk by now than the one that `entry` names.
        match has_room.filter(|_| peers.knows(entry.member)) {
            Some(true) => up.push(entry),
            Some(false) => full.push(entry),
            None => away.push(entry),
        }
    }
    // A full node only makes up three replicas, and catches up when it has room.
    up.extend(full.into_iter().take(REPLICAS.saturating_sub(up.len())));
    // An absent member may be an empty disk that was taken away again before it ever ran. A group that
    // was founded on two of those could neither take a write nor replace them.
    if up.len() <= nodes.len().min(REPLICAS) / 2 {
        let few = format!("only {} of the nodes that could hold a new window answer", up.len());
        return Err(ErrorKind::Unavailable.error(few));
    }
    let (shards, layouts) = (entry.table.shards, entry.table.layouts.len());
    let plans = place(&up, &away, shards, layouts, catalog.partitions_placed);
    let Some(weights) = weights else { return Ok((plans, ShardMap::default())) };
    let table = entry.table.clone();
    let even_out = move || {
        let (map, rows) = assign_keys(&table, &weights);
        (balance(&plans, &rows), map)
    };
    Ok(blocking(even_out).await)
}

/// The shards of the window before, or else of the one after. One that does not say counts as average.
async fn weigh(peers: &Arc<Peers>, entry: &TableEntry, time: i64) -> Option<Vec<Weight>> {
    let (_, like) = entry.windows.range(..time).next_back().or(entry.windows.first_key_value())?;
    let weights = join_all(like.partitions.iter().map(|it| weight_of(peers, it))).await;
    let known = weights.iter().flatten().map(|weight| weight.rows);
    let rows = known.clone().sum::<u64>().checked_div(known.count() as u64)?;
    Some(weights.into_iter().map(|it| it.unwrap_or(Weight { rows, largest: Vec::new() })).collect())
}

async fn weight_of(peers: &Arc<Peers>, partition: &Partition) -> Option<Weight> {
    let node = partition.nodes().find(|&node| !peers.is_suspect(node))?;
    let call = Weigh(partition.id);
    tokio::time::timeout(WEIGHING_PATIENCE, peers.call(node, &call)).await.ok()?.ok()?.ok()
}
