//! Finding out, on the side, whether replicas that have been late still are, and whether a node is silent.
//!
//! A slow reply makes all its replicas late together, so one *probe* asks a node about them all. The node names each
//! as soon as it has reached its threshold, and reads nothing.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt;
use tokio::time::timeout;
use trefoil_model::{NodeId, PartitionId, Threshold};
use trefoil_router::wait_in;

use super::calls;
use super::dispatcher::Dispatcher;
use super::target::FIRST_WAIT;

/// By then a silent node is suspect.
const NODE_PROBE_PATIENCE: Duration = Duration::from_secs(2);

impl Dispatcher {
    /// Notes how long each of some replicas of a node would keep a query with these thresholds waiting.
    pub(super) fn probe(self: &Arc<Self>, node: NodeId, replicas: Vec<(PartitionId, Threshold)>) {
        let (dispatcher, began) = (self.clone(), Instant::now());
        let mut awaited = Vec::from_iter(replicas.iter().map(|&(partition, _)| partition));
        let mut reached = match node == self.cluster.node() {
            true => self.scanner.reached(replicas),
            false => calls::probe(&*self.cluster, node, replicas),
        };
        tokio::spawn(async move {
            let note = |partition| {
                dispatcher.health.note_probe(
                    node,
                    partition,
                    wait_in(began.elapsed(), Duration::ZERO),
                );
            };
            let hear = async {
                while let Some(partition) = reached.next().await {
                    awaited.retain(|&other| other != partition);
                    note(partition);
                }
            };
            let _ = timeout(FIRST_WAIT, hear).await;
            awaited.into_iter().for_each(note);
        });
    }

    /// Has another node's [silence](super::health::ReplicaHealth::silence) timed, unless that is needless.
    pub(super) fn probe_node(self: &Arc<Self>, node: NodeId) {
        if node == self.cluster.node() || !self.health.begin_node_probe(node) {
            return;
        }
        let (dispatcher, replies) = (self.clone(), calls::probe(&*self.cluster, node, Vec::new()));
        tokio::spawn(async move {
            let _ = timeout(NODE_PROBE_PATIENCE, replies.count()).await;
            dispatcher.health.end_node_probe(node);
        });
    }
}
