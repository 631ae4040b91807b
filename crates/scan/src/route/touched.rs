//! Asks replicas which keys have been written to since a stamp, so that a node's copy of a table need read only those again.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use trefoil_model::{PartitionId, Stamp, Tag, Threshold};

use super::calls;
use super::dispatcher::Dispatcher;
use super::routed::Route;
use super::target::Target;
use crate::serve::Scanner;

/// A replica that takes longer is passed over.
const PATIENCE: Duration = Duration::from_millis(250);
/// To read more keys than this one by one may take as long as to read all.
const MAX_KEYS: usize = 1 << 14;

impl Dispatcher {
    /// See [`Replicas::touched`](super::Replicas::touched).
    pub(super) async fn find_touched(
        &self,
        route: &Route,
        column: usize,
        since: Stamp,
    ) -> Option<Vec<Tag>> {
        self.cluster.catalog().check_barrier(since).ok()?;
        let stamps = [since, route.stamp];
        let ask = async |target: &Target| {
            let replica = (target.partition, target.threshold);
            for node in target.replicas.iter().map(|it| it.node) {
                let reply = async {
                    match node == self.cluster.node() {
                        true => self.scanner.clone().touched(replica, column, stamps).await,
                        false => {
                            calls::touched(&*self.cluster, node, replica, column, stamps).await
                        }
                    }
                };
                if let Ok(Some(keys)) = tokio::time::timeout(PATIENCE, reply).await {
                    return Some(keys);
                }
            }
            None
        };
        let each = join_all(Vec::from_iter(route.targets.iter().map(ask))).await;
        Option::<Vec<_>>::from_iter(each).map(|it| it.concat()).filter(|it| it.len() <= MAX_KEYS)
    }
}

impl Scanner {
    /// What one replica says, once it has reached its threshold for the later stamp.
    pub(super) async fn touched(
        self: Arc<Self>,
        (partition, threshold): (PartitionId, Threshold),
        column: usize,
        stamps: [Stamp; 2],
    ) -> Option<Vec<Tag>> {
        let view = self.cluster.view(partition, Some(threshold)).await.ok()?;
        // A forced recovery takes rows away without a write.
        self.cluster.catalog().check_barrier(stamps[0]).ok()?;
        self.pools().run(async move { view.touched_keys(column, stamps, MAX_KEYS) }).await.ok()?
    }
}
