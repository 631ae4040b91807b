//! Asking replicas what a scan would cost, and remembering it for scans of the same shape.
//!
//! Only a replica knows the orders that its segments really have. Asking costs a round trip to
//! every node, though, and no answer is worth waiting long for: a poor choice is only slower. So a
//! panel waits only for the first estimates of its shape. After that, one that finds them ageing
//! goes ahead with them, and has them renewed on the side.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use trefoil_catalog::Partition;
use trefoil_model::{Estimate, Filter, NodeId, PartitionId, Stamp};
use trefoil_router::{Class, Shape};

use super::route::{Dispatcher, Purpose};
use super::wire;

/// The longest wait for any estimate, and the one that `EXPLAIN` allows them all.
const PATIENCE: Duration = Duration::from_secs(1);
/// When estimates are renewed: those of all a partition's replicas, and those of some.
const LONG_LIFE: Duration = Duration::from_secs(10);
const SHORT_LIFE: Duration = Duration::from_secs(2);
/// How long they may be used meanwhile, if nobody has wanted them renewed.
const LONGEST_LIFE: Duration = Duration::from_secs(120);
const MAX_REMEMBERED: usize = 1 << 16;

/// The estimates of those of a partition's replicas that gave one.
pub(super) type ByNode = BTreeMap<NodeId, Estimate>;

type Key = (PartitionId, Arc<Shape>);

struct Memory {
    estimates: ByNode,
    learnt: Instant,
    renew_at: Instant,
}

#[derive(Default)]
pub(super) struct Remembered(Mutex<HashMap<Key, Memory>>);

impl Remembered {
    /// What is remembered, and whether the caller is to renew it.
    fn recall(&self, key: &Key, now: Instant) -> Option<(ByNode, bool)> {
        let mut remembered = self.0.lock();
        let memory = remembered.get_mut(key).filter(|memory| now - memory.learnt < LONGEST_LIFE)?;
        let is_due = now > memory.renew_at;
        if is_due {
            memory.renew_at = now + SHORT_LIFE;
        }
        Some((memory.estimates.clone(), is_due))
    }

    /// Remembers `fresh`, after filling its gaps from older estimates: a replica that was late to
    /// answer once should not lose its queries to one that reads twenty times as much.
    fn learn(&self, partition: &Partition, shape: &Arc<Shape>, fresh: &mut ByNode, now: Instant) {
        let is_complete = fresh.len() == partition.replicas.len();
        let renew_at = now + if is_complete { LONG_LIFE } else { SHORT_LIFE };

        let mut remembered = self.0.lock();
        if remembered.len() >= MAX_REMEMBERED {
            remembered.clear();
        }
        let key = (partition.id, shape.clone());
        for (&node, &old) in remembered.get(&key).iter().flat_map(|old| &old.estimates) {
            // An old figure for no rows would look better than it is.
            if old.matching_rows > 0 {
                fresh.entry(node).or_insert(old);
            }
        }
        remembered.insert(key, Memory { estimates: fresh.clone(), learnt: now, renew_at });
    }
}

impl Dispatcher {
    /// Estimates for each partition.
    pub(super) async fn estimates(
        self: &Arc<Self>,
        partitions: &[Arc<Partition>],
        filter: &Filter,
        stamp: Stamp,
        purpose: Purpose,
    ) -> Vec<ByNode> {
        let (shape, now) = (Arc::new(Shape::of(filter, stamp)), Instant::now());
        match purpose {
            Purpose::Explain => return self.ask(partitions, filter, PATIENCE).await,
            Purpose::Run(Class::Analyst) => return self.learn(partitions, filter, &shape).await,
            Purpose::Run(Class::Panel) => {}
        }
        let mut due = Vec::new();
        let recall = |partition: &Arc<Partition>| {
            let (estimates, is_due) =
                self.remembered.recall(&(partition.id, shape.clone()), now)?;
            due.extend(is_due.then(|| partition.clone()));
            Some(estimates)
        };
        let mut recalled: Vec<_> = partitions.iter().map(recall).collect();
        // A partition that lacked the last value cost nothing in any layout, which says nothing of
        // the next value. The router has it follow the others, so one of those must have had rows.
        if recalled.iter().flatten().flat_map(ByNode::values).all(|e| e.matching_rows == 0) {
            recalled.fill(None);
        } else if !due.is_empty() {
            let (dispatcher, filter, shape) = (self.clone(), filter.clone(), shape.clone());
            tokio::spawn(async move { dispatcher.learn(&due, &filter, &shape).await });
        }
        let unknown = partitions.iter().zip(&recalled).filter(|(_, known)| known.is_none());
        let unknown: Vec<_> = unknown.map(|(partition, _)| partition.clone()).collect();
        let mut fresh = self.learn(&unknown, filter, &shape).await.into_iter();
        recalled
            .into_iter()
            .map(|known| known.or_else(|| fresh.next()).unwrap_or_default())
            .collect()
    }

    async fn learn(
        &self,
        partitions: &[Arc<Partition>],
        filter: &Filter,
        shape: &Arc<Shape>,
    ) -> Vec<ByNode> {
        if partitions.is_empty() {
            return Vec::new();
        }
        let mut fresh = self.ask(partitions, filter, self.estimate_grace).await;
        for (partition, estimates) in partitions.iter().zip(&mut fresh) {
            self.remembered.learn(partition, shape, estimates, Instant::now());
        }
        fresh
    }

    /// Fresh estimates, from each partition's quickest replicas, that are not worth remembering.
    pub(super) async fn passing_estimates(
        &self,
        partitions: &[Arc<Partition>],
        filter: &Filter,
    ) -> Vec<ByNode> {
        self.ask(partitions, filter, Duration::ZERO).await
    }

    /// One call to each node that is not suspect, for all its replicas among `partitions`.
    async fn ask(
        &self,
        partitions: &[Arc<Partition>],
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
            self.weather.note_loads(node, reply.loads);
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
