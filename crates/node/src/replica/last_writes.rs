//! Asking replicas for the last writes that a change of the catalog will [count on](trefoil_catalog::Filling).
//!
//! The catalog's leader knows only a bound for those from before its election, which no copy of a disk would reach.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use trefoil_catalog::{LastWrites, Partition};
use trefoil_model::{Fence, LogPosition, NodeId, PartitionId, Stamp};

use super::local::LocalReplicas;
use crate::net::call::{Call, Handlers};
use crate::net::peers::Peers;

/// How long a replica is given to apply its log.
const PATIENCE: Duration = Duration::from_secs(1);

/// Asks for the stamp of the last write in each of these replicas' logs.
#[derive(Serialize, Deserialize)]
struct LastWritesOf(Vec<PartitionId>);

impl Call for LastWritesOf {
    type Reply = Vec<(PartitionId, Stamp)>;
    const NAME: &'static str = "last-writes";
    const TIMEOUT: Duration = Duration::from_secs(2);
}

pub(super) fn serve(local: &Arc<LocalReplicas>, handlers: &mut Handlers) {
    handlers.serve(local, |local, LastWritesOf(ids)| async move {
        let local = &local;
        let last_write = |id| async move {
            let replica = local.member_of(id).ok()?;
            let status =
                Some(replica.group.status().borrow().clone()).filter(|it| it.doubt.is_none());
            let LogPosition { index, term } = status?.last;
            replica.view(Some(Fence { index, term }), PATIENCE).await.ok()?;
            Some((id, replica.store.reach().last_write.unwrap_or_default()))
        };
        join_all(ids.into_iter().map(last_write)).await.into_iter().flatten().collect()
    });
}

/// The last saved write of each of these partitions of whose replicas most answer.
pub(crate) async fn ask(peers: &Arc<Peers>, partitions: &[Arc<Partition>]) -> LastWrites {
    let mut by_node = BTreeMap::<NodeId, Vec<_>>::new();
    for partition in partitions {
        partition.nodes().for_each(|node| by_node.entry(node).or_default().push(partition.id));
    }
    let call = |(node, ids)| async move { peers.call(node, &LastWritesOf(ids)).await };
    let mut replies = FuturesUnordered::from_iter(by_node.into_iter().map(call));
    let mut answers = BTreeMap::<PartitionId, Vec<Stamp>>::new();
    while partitions.iter().any(|it| by_majority(it, &answers).is_none())
        && let Some(reply) = replies.next().await
    {
        for (id, stamp) in reply.unwrap_or_default() {
            answers.entry(id).or_default().push(stamp);
        }
    }
    let mut writes = LastWrites::new();
    for partition in partitions {
        if let Some(last) = by_majority(partition, &answers) {
            writes.entry(partition.table).or_default().push((partition.id, last));
        }
    }
    writes
}

fn by_majority(
    partition: &Partition,
    answers: &BTreeMap<PartitionId, Vec<Stamp>>,
) -> Option<Stamp> {
    let stamps = answers.get(&partition.id).filter(|it| 2 * it.len() > partition.replicas.len());
    stamps?.iter().copied().max()
}
