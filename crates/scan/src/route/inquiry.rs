//! One round of asking replicas what a scan would cost.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, timeout_at};
use trefoil_catalog::Partition;
use trefoil_model::NodeId;
use trefoil_router::Quote;

use super::calls;
use super::dispatcher::Dispatcher;
use crate::messages::Subject;

/// The longest wait for any estimate.
pub(super) const PATIENCE: Duration = Duration::from_secs(1);

/// The quotes of those of a partition's replicas that gave one.
pub(super) type ByNode = BTreeMap<NodeId, Quote>;

/// What one node said, of the partitions at some positions.
type Heard = (NodeId, Vec<(usize, Option<Quote>)>);

/// Calls that are under way, and what the others have brought.
pub(super) struct Inquiry {
    calls: FuturesUnordered<BoxFuture<'static, Heard>>,
    found: Vec<ByNode>,
}

impl Dispatcher {
    /// One call to each node that is not suspect, for all its replicas among `partitions`.
    pub(super) fn inquire(
        self: &Arc<Self>,
        partitions: &[Arc<Partition>],
        subject: &Subject,
    ) -> Inquiry {
        let mut by_node = BTreeMap::<NodeId, Vec<usize>>::new();
        for (index, partition) in partitions.iter().enumerate() {
            partition.nodes().for_each(|node| by_node.entry(node).or_default().push(index));
        }
        by_node.retain(|&node, _| !self.is_suspect(node));
        let call = |(node, indexes): (NodeId, Vec<usize>)| {
            let ids: Vec<_> = indexes.iter().map(|&index| partitions[index].id).collect();
            let (dispatcher, subject) = (self.clone(), subject.clone());
            async move {
                let reply = match node == dispatcher.cluster.node() {
                    true => dispatcher.scanner.quote(&ids, subject).await,
                    false => calls::estimate(&*dispatcher.cluster, node, ids, subject).await,
                };
                let Ok(reply) = reply else { return (node, Vec::new()) };
                dispatcher.health.note_loads(node, reply.load);
                (node, indexes.into_iter().zip(reply.replicas).collect())
            }
            .boxed()
        };
        let found = vec![ByNode::new(); partitions.len()];
        Inquiry { calls: by_node.into_iter().map(call).collect(), found }
    }
}

impl Inquiry {
    /// What is known once all have answered, or `grace` after every partition has some estimate.
    pub async fn wait(&mut self, grace: Duration) -> Vec<ByNode> {
        let mut deadline = Instant::now() + PATIENCE.max(grace);
        while let Ok(Some((node, heard))) = timeout_at(deadline, self.calls.next()).await {
            for (index, estimate) in heard {
                self.found[index].extend(estimate.map(|estimate| (node, estimate)));
            }
            if self.found.iter().all(|estimates| !estimates.is_empty()) {
                deadline = deadline.min(Instant::now() + grace);
            }
        }
        self.found.clone()
    }

    /// Whether every node has answered, or failed to.
    pub fn is_over(&self) -> bool {
        self.calls.is_empty()
    }
}
