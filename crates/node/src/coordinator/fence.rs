//! Fencing the partitions of a snapshot, all at once.

use std::collections::HashMap;
use std::sync::Arc;

use futures::future::join_all;
use trefoil_catalog::Partition;
use trefoil_model::{Fence, NodeId, Result, Stamp};

use crate::net::leaders::{GroupMembers, Leaders};
use crate::replica::lead::{Firmness, PlaceFence, PlaceFences};

/// A fence for each partition of the snapshot at `stamp`. No leader is asked about one that is sealed.
pub(crate) async fn fence_all(
    leaders: &Leaders,
    partitions: &[Arc<Partition>],
    (firmness, stamp): (Firmness, Stamp),
) -> Vec<Result<Fence>> {
    let unknown: Vec<_> = partitions.iter().map(|p| &**p).filter(|p| p.seal().is_none()).collect();
    let mut placed = place(leaders, &unknown, (firmness, stamp)).await.into_iter();
    partitions.iter().filter_map(|p| p.seal().map(Ok).or_else(|| placed.next())).collect()
}

/// Fences each partition, with one call to each node that is thought to lead some of them. Those
/// that it turns out not to lead are then followed up one by one.
async fn place(
    leaders: &Leaders,
    partitions: &[&Partition],
    (firmness, stamp): (Firmness, Stamp),
) -> Vec<Result<Fence>> {
    let groups: Vec<GroupMembers> = partitions.iter().map(|&p| GroupMembers::from(p)).collect();
    let mut by_leader: HashMap<NodeId, Vec<usize>> = HashMap::new();
    for (at, group_members) in groups.iter().enumerate() {
        by_leader.entry(leaders.guess(group_members)).or_default().push(at);
    }

    let finish = async |at: usize, placed: Option<Fence>| match placed {
        Some(fence) => (at, Ok(fence)),
        None => {
            let fence =
                leaders.ask(&groups[at], &PlaceFence(partitions[at].id, firmness, stamp)).await;
            (at, fence.map_err(|unconfirmed| unconfirmed.error))
        }
    };
    let ask = async |(node, led): (NodeId, Vec<usize>)| {
        let call = PlaceFences(led.iter().map(|&at| partitions[at].id).collect(), firmness, stamp);
        let mut placed = leaders.peers.call(node, &call).await.unwrap_or_default();
        placed.resize(led.len(), None);
        join_all(led.into_iter().zip(placed).map(|(at, placed)| finish(at, placed))).await
    };
    let mut fences: Vec<_> = join_all(by_leader.into_iter().map(ask)).await.concat();
    fences.sort_by_key(|&(at, _)| at);
    fences.into_iter().map(|(_, fence)| fence).collect()
}
