//! Putting a question to a partition's replicas, each of which gives the same answer.

use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, sleep};
use trefoil_catalog::Partition;
use trefoil_model::{ErrorKind, NodeId, PartitionId, Result, Stamp, Threshold};

use super::write::Writer;
use crate::net::call::Call;
use crate::net::leaders::{GroupMembers, PATIENCE};

const RETRY_AFTER: Duration = Duration::from_millis(100);

impl Writer {
    /// The partition as the catalog now has it, or as it was if it has gone.
    pub(super) fn latest<T>(&self, partition: &Partition, read: impl FnOnce(&Partition) -> T) -> T {
        read(self.catalog.copy.get().partition(partition.key()).map_or(partition, |it| it))
    }

    pub(super) fn members(&self, partition: &Partition) -> GroupMembers {
        self.latest(partition, |it| it.into())
    }

    /// How far a replica must be to answer at a stamp that this node has been given to read at.
    pub(super) fn threshold(&self, partition: &Partition, stamp: Stamp) -> Threshold {
        let open = || self.catalog.watermarks.read().threshold(partition.id, stamp);
        self.latest(partition, Partition::seal).map_or_else(open, Threshold::Fence)
    }

    /// A stamp that no write to a partition is above, of those below the last stamp that this node was given to read at.
    pub(super) fn last_write(&self, partition: PartitionId) -> Stamp {
        self.catalog.watermarks.read().last_write(partition)
    }

    /// The answer of any replica. The likeliest leader is asked first, and the next if one fails or its node is late.
    pub(super) async fn ask_a_replica<T, C: Call<Reply = Result<T>>>(
        &self,
        partition: &Partition,
        call: &C,
    ) -> Result<T> {
        let (peers, mut deadline) = (&self.leaders.peers, None);
        loop {
            let leader = self.leaders.guess(&self.members(partition));
            let mut nodes = self.latest(partition, |it| Vec::from_iter(it.nodes()));
            nodes.sort_by_key(|&node| (peers.is_suspect(node), node != leader));
            let (mut replies, mut why) = (FuturesUnordered::new(), None);
            let mut unasked = nodes.iter().copied();
            loop {
                let asked = unasked.next();
                replies.extend(asked.map(|node| self.ask_replica(node, &nodes, call)));
                let is_late = async { peers.until_late(asked?).map(Some).await };
                tokio::select! {
                    biased;
                    reply = replies.next() => match reply {
                        Some(Err(error)) if error.kind.is_local_to_a_replica() => why = Some(error),
                        Some(reply) => return reply,
                        None => break,
                    },
                    Some(()) = is_late => {}
                }
            }
            if Instant::now() >= *deadline.get_or_insert_with(|| Instant::now() + PATIENCE) {
                let why = why.map_or_else(String::new, |it| it.message);
                let message = format!("no replica of partition {} answers: {why}", partition.id);
                return Err(ErrorKind::Unavailable.error(message));
            }
            sleep(RETRY_AFTER).await;
        }
    }

    /// Asks one of a partition's `nodes`, by way of another if this node cannot reach it.
    pub(super) async fn ask_replica<T, C: Call<Reply = Result<T>>>(
        &self,
        node: NodeId,
        nodes: &[NodeId],
        call: &C,
    ) -> Result<T> {
        let peers = &self.leaders.peers;
        let failure = match peers.call(node, call).await {
            Ok(reply) => return reply,
            Err(failure) => failure,
        };
        let may_relay =
            |&&via: &&NodeId| ![node, peers.me.node].contains(&via) && !peers.is_suspect(via);
        let &via = nodes.iter().find(may_relay).ok_or(failure)?;
        peers.call_via(via, node, call).await?
    }
}
