//! Having the replicas [prepare](trefoil_store::Replica::prepare) a large commit, so that publishing it keeps no query
//! waiting. Nothing but speed depends on that, so their failures are ignored.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join_all, ready};
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, timeout};
use trefoil_catalog::Partition;
use trefoil_model::Result;

use super::Coordinator;
use crate::replica::branches::Prepare;

/// A share of fewer decoded bytes is published within about half a second, whatever the order of its rows.
const LARGE_SHARE: usize = 16 << 20;
/// In a commit this large, many smaller shares may wait for one another on a node. Those from this size on are prepared too.
const LARGE_COMMIT: usize = 128 << 20;
const LEAST_SHARE: usize = 2 << 20;
/// A replica whose disk hangs is given up after this long, and as long again for each so many bytes of the commit.
const PATIENCE: Duration = Duration::from_secs(10);
const BYTES_FOR_EACH_PATIENCE: usize = 20 << 20;

fn is_worth_preparing(share: usize, commit: usize) -> bool {
    share >= if commit >= LARGE_COMMIT { LEAST_SHARE } else { LARGE_SHARE }
}

impl Coordinator {
    /// Waits until the replicas have prepared the large shares, all of whose parts must be staged.
    pub(super) async fn prepare_large_shares(&self) -> Result<()> {
        let (bytes, large) = {
            let changes = self.changes.lock();
            let all = changes.live_shares().map(|it| it.decoded_bytes()).sum();
            let large =
                changes.live_shares().filter(|it| is_worth_preparing(it.decoded_bytes(), all));
            (all, Vec::from_iter(large.map(|it| it.partition.clone())))
        };
        if large.is_empty() {
            return Ok(());
        }
        let (snapshot, transaction) = (self.fresh_stamp().await?, self.id().await?);
        let call = |partition: &Arc<Partition>| Prepare {
            partition: partition.id,
            at: (self.writer.threshold(partition, snapshot), snapshot),
            staged: self.changes.lock().shares[&partition.id].staged(transaction),
        };
        let preparing = Vec::from_iter(large.iter().map(|it| self.prepare_share(it, call(it))));
        let patience = PATIENCE * (1 + bytes / BYTES_FOR_EACH_PATIENCE) as u32;
        let _ = timeout(patience, join_all(preparing)).await;
        Ok(())
    }

    /// Waits for most of a partition's replicas, and for the others as long again. Queries avoid a replica that lags.
    async fn prepare_share(&self, partition: &Partition, call: Prepare) {
        let (peers, began) = (&self.writer.leaders.peers, Instant::now());
        let nodes = self.writer.latest(partition, |it| Vec::from_iter(it.nodes()));
        let ask = |&node| {
            let reply = peers.call(node, &call);
            async move {
                let outcome = reply.await.unwrap_or_else(|failure| Err(failure.into()));
                if let Err(error) = &outcome {
                    tracing::debug!("node {node} has not prepared a commit: {error}");
                }
                outcome.is_ok()
            }
        };
        let mut replies = FuturesUnordered::from_iter(nodes.iter().map(ask));
        // A node that is down fails at once, which says nothing of how long the work takes.
        replies.by_ref().filter(|&is_done| ready(is_done)).take(nodes.len() / 2 + 1).count().await;
        let _ = timeout(began.elapsed(), replies.count()).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_share_is_prepared_if_it_is_large_or_one_of_many() {
        for (share, commit, expected) in
            [(15, 100, false), (16, 16, true), (2, 128, true), (1, 999, false)]
        {
            assert_eq!(
                is_worth_preparing(share << 20, commit << 20),
                expected,
                "{share} of {commit}"
            );
        }
    }
}
