//! Asking replicas what a scan would cost, and remembering it for scans of the same shape.
//!
//! Only a replica knows the orders that its segments really have. Asking costs a round trip to
//! every node, though, and no answer is worth waiting long for: a poor choice is only slower.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use trefoil_catalog::Partition;
use trefoil_model::{Estimate, Filter, NodeId, PartitionId, Stamp};
use trefoil_router::Shape;

use super::route::Dispatcher;
use super::wire;

/// The longest wait for any estimate, and the one that `EXPLAIN` allows them all.
const PATIENCE: Duration = Duration::from_secs(1);
/// How long estimates are used: those of all a partition's replicas, and those of some.
const LONG_LIFE: Duration = Duration::from_secs(10);
const SHORT_LIFE: Duration = Duration::from_secs(1);
const MAX_REMEMBERED: usize = 1 << 16;

/// The estimates of those of a partition's replicas that gave one.
pub(super) type ByNode = BTreeMap<NodeId, Estimate>;

type Key = (PartitionId, Arc<Shape>);

/// Estimates, and when they expire.
#[derive(Default)]
pub(super) struct Remembered(Mutex<HashMap<Key, (ByNode, Instant)>>);

impl Remembered {
    fn recall(&self, partition: PartitionId, shape: &Arc<Shape>, now: Instant) -> Option<ByNode> {
        let remembered = self.0.lock();
        let (estimates, expires) = remembered.get(&(partition, shape.clone()))?;
        (now < *expires).then(|| estimates.clone())
    }

    /// Remembers `fresh`, after filling its gaps from older estimates: a replica that was late to
    /// answer once should not lose its queries to one that reads twenty times as much.
    fn learn(&self, partition: &Partition, shape: &Arc<Shape>, fresh: &mut ByNode, now: Instant) {
        let is_complete = fresh.len() == partition.replicas.len();
        let expires = now + if is_complete { LONG_LIFE } else { SHORT_LIFE };

        let mut remembered = self.0.lock();
        if remembered.len() >= MAX_REMEMBERED {
            remembered.clear();
        }
        let key = (partition.id, shape.clone());
        for (&node, &old) in remembered.get(&key).iter().flat_map(|(old, _)| old) {
            // An old figure for no rows would look better than it is.
            if old.matching_rows > 0 {
                fresh.entry(node).or_insert(old);
            }
        }
        remembered.insert(key, (fresh.clone(), expires));
    }
}

impl Dispatcher {
    /// Estimates for each partition. If `thorough`, all are asked for afresh, and waited for.
    pub(super) async fn estimates(
        &self,
        partitions: &[Arc<Partition>],
        filter: &Filter,
        stamp: Stamp,
        thorough: bool,
    ) -> Vec<ByNode> {
        if thorough {
            return self.ask(&partitions.iter().collect::<Vec<_>>(), filter, PATIENCE).await;
        }
        let (shape, now) = (Arc::new(Shape::of(filter, stamp)), Instant::now());
        let mut recalled: Vec<_> =
            partitions.iter().map(|p| self.remembered.recall(p.id, &shape, now)).collect();
        // A partition that lacked the last value cost nothing in any layout, which says nothing of
        // the next value. The router has it follow the others, so one of those must have had rows.
        if recalled.iter().flatten().flat_map(ByNode::values).all(|e| e.matching_rows == 0) {
            recalled.fill(None);
        }
        let unknown = partitions.iter().zip(&recalled).filter(|(_, known)| known.is_none());
        let unknown: Vec<_> = unknown.map(|(partition, _)| partition).collect();

        let mut fresh = self.ask(&unknown, filter, self.estimate_grace).await;
        for (partition, estimates) in unknown.iter().zip(&mut fresh) {
            self.remembered.learn(partition, &shape, estimates, now);
        }
        let mut fresh = fresh.into_iter();
        recalled
            .into_iter()
            .map(|known| known.or_else(|| fresh.next()).unwrap_or_default())
            .collect()
    }

    /// Fresh estimates, from each partition's quickest replicas, that are not worth remembering.
    pub(super) async fn passing_estimates(
        &self,
        partitions: &[Arc<Partition>],
        filter: &Filter,
    ) -> Vec<ByNode> {
        self.ask(&partitions.iter().collect::<Vec<_>>(), filter, Duration::ZERO).await
    }

    /// One call to each node that is not suspect, for all its replicas among `partitions`.
    async fn ask(
        &self,
        partitions: &[&Arc<Partition>],
        filter: &Filter,
        grace: Duration,
    ) -> Vec<ByNode> {
        let mut by_node = BTreeMap::<NodeId, Vec<usize>>::new();
        for (index, partition) in partitions.iter().enumerate() {
            for replica in &partition.replicas {
                by_node.entry(replica.member.node).or_default().push(index);
            }
        }
        by_node.retain(|&node, _| !self.is_suspect(node));
        let call = async |(node, indexes): (NodeId, Vec<usize>)| {
            let ids: Vec<_> = indexes.iter().map(|&index| partitions[index].id).collect();
            let reply = match node == self.cluster.node() {
                true => Ok(self.scanner.estimate(&ids, filter).await),
                false => wire::estimate(&*self.cluster, node, ids, filter.clone()).await,
            };
            (node, indexes, reply)
        };
        let mut calls = FuturesUnordered::new();
        for asked in by_node {
            calls.push(call(asked));
        }

        let mut found = vec![ByNode::new(); partitions.len()];
        let mut deadline = tokio::time::Instant::now() + PATIENCE.max(grace);
        while let Ok(Some((node, indexes, reply))) =
            tokio::time::timeout_at(deadline, calls.next()).await
        {
            let Ok(reply) = reply else { continue };
            self.weather.note_load(node, reply.load);
            for (index, estimate) in indexes.into_iter().zip(reply.replicas) {
                found[index].extend(estimate.map(|estimate| (node, estimate)));
            }
            if found.iter().all(|estimates| !estimates.is_empty()) {
                deadline = deadline.min(tokio::time::Instant::now() + grace);
            }
        }
        found
    }
}
