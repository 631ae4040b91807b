//! One round of asking replicas about themselves, with one call to each node.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, timeout_at};
use trefoil_model::{NodeId, PartitionId, Result};

use super::dispatcher::Dispatcher;
use crate::messages::Answers;

/// The longest wait for any answer.
pub(super) const PATIENCE: Duration = Duration::from_secs(1);

/// What those of a partition's replicas said whose nodes have replied. One that is in no state to answer says nothing.
pub(super) type Heard<T> = BTreeMap<NodeId, Option<T>>;

/// What one node said of the partitions at some positions.
type Reply<T> = (NodeId, Vec<(usize, Option<T>)>);

/// Calls that are under way, and what the others have brought.
pub(super) struct Inquiry<T> {
    calls: FuturesUnordered<BoxFuture<'static, Reply<T>>>,
    /// For each partition that was asked about.
    pub heard: Vec<Heard<T>>,
}

impl Dispatcher {
    /// Asks some replicas of each partition, unless their nodes are suspect.
    pub(super) fn inquire<T: Send + 'static, Call>(
        self: &Arc<Self>,
        partitions: impl Iterator<Item = (PartitionId, impl Iterator<Item = NodeId>)>,
        ask: impl Fn(Arc<Self>, NodeId, Vec<PartitionId>) -> Call,
    ) -> Inquiry<T>
    where
        Call: Future<Output = Result<Answers<T>>> + Send + 'static,
    {
        let (mut by_node, mut heard) = (BTreeMap::<NodeId, (Vec<_>, Vec<_>)>::new(), Vec::new());
        for (at, (partition, nodes)) in partitions.enumerate() {
            nodes.for_each(|node| by_node.entry(node).or_default().extend([(at, partition)]));
            heard.push(Heard::new());
        }
        by_node.retain(|&node, _| !self.is_suspect(node));
        let call = |(node, (positions, ids)): (NodeId, (Vec<usize>, _))| {
            let (dispatcher, reply) = (self.clone(), ask(self.clone(), node, ids));
            async move {
                let Ok(reply) = reply.await else { return (node, Vec::new()) };
                dispatcher.health.note_load(node, reply.load);
                (node, positions.into_iter().zip(reply.replicas).collect())
            }
            .boxed()
        };
        Inquiry { calls: by_node.into_iter().map(call).collect(), heard }
    }
}

impl<T> Inquiry<T> {
    /// Waits until all have answered, or for `grace` after every partition has some answer, or for `patience` in all.
    pub async fn wait(&mut self, grace: Duration, patience: Duration) {
        let mut deadline = Instant::now() + patience.max(grace);
        while let Ok(Some((node, reply))) = timeout_at(deadline, self.calls.next()).await {
            for (at, answer) in reply {
                self.heard[at].insert(node, answer);
            }
            if self.heard.iter().all(|heard| heard.values().any(Option::is_some)) {
                deadline = deadline.min(Instant::now() + grace);
            }
        }
    }

    /// Whether every node has answered, or failed to.
    pub fn is_over(&self) -> bool {
        self.calls.is_empty()
    }
}
