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
use quick_cache::sync::Cache;
use trefoil_catalog::Partition;
use trefoil_model::{Estimate, Filter, NodeId, PartitionId, Stamp, TableId};
use trefoil_router::{Agreement, Class, Shape};

use super::route::{Dispatcher, Purpose};
use super::wire;

/// The longest wait for any estimate, and the one that `EXPLAIN` allows them all.
const PATIENCE: Duration = Duration::from_secs(1);
const MAX_MEMORIES: usize = 1 << 17;
const MAX_AGREEMENTS: usize = 1 << 12;

/// When estimates are renewed.
#[derive(Clone, Copy)]
struct Life {
    usual: Duration,
    /// If a replica is missing from them or still sorting.
    unsettled: Duration,
}

/// A general shape's estimates are used by many queries. An exact one's may serve only one panel, and
/// renewing them at each refresh would cost as much as the refresh.
const GENERAL: Life = Life { usual: Duration::from_secs(10), unsettled: Duration::from_secs(2) };
const EXACT: Life = Life { usual: Duration::from_secs(180), unsettled: Duration::from_secs(25) };
/// After so many usual lives in which nobody has wanted them, estimates are not used at all.
const MAX_LIVES: u32 = 10;

/// The estimates of those of a partition's replicas that gave one.
pub(super) type ByNode = BTreeMap<NodeId, Estimate>;

#[derive(Clone)]
struct Memory {
    estimates: Arc<[(NodeId, Estimate)]>,
    /// When they were last asked for.
    asked: Instant,
}

pub(super) struct Remembered {
    memories: Cache<(PartitionId, Shape), Memory>,
    agreements: Cache<(TableId, Shape), Agreement>,
}

impl Default for Remembered {
    fn default() -> Self {
        Self { memories: Cache::new(MAX_MEMORIES), agreements: Cache::new(MAX_AGREEMENTS) }
    }
}

impl Remembered {
    /// Remembers `fresh`, after filling its gaps from older estimates: a replica that was late to
    /// answer once should not lose its queries to one that reads twenty times as much.
    fn keep(&self, key: (PartitionId, Shape), fresh: &mut ByNode, asked: Instant) {
        let old = self.memories.peek(&key).map(|old| old.estimates).unwrap_or_default();
        // An old figure for no rows would look better than it is.
        for &(node, old) in old.iter().filter(|(_, old)| old.matching_rows > 0) {
            fresh.entry(node).or_insert(old);
        }
        let estimates = fresh.iter().map(|(&node, &estimate)| (node, estimate)).collect();
        self.memories.insert(key, Memory { estimates, asked });
    }

    fn note_agreement(&self, general: Shape, partitions: &[Arc<Partition>], fresh: &[ByNode]) {
        let mut blocks = Vec::new();
        for (partition, known) in partitions.iter().zip(fresh) {
            for replica in &partition.replicas {
                let estimate = known.get(&replica.member.node);
                let Some(estimate) = estimate.filter(|it| it.unsorted_blocks == 0) else { return };
                blocks.resize(blocks.len().max(replica.layout + 1), 0);
                blocks[replica.layout] += estimate.blocks;
            }
        }
        let key = (partitions[0].table, general);
        let mut agreement = self.agreements.peek(&key).unwrap_or_default();
        agreement.note(&blocks);
        self.agreements.insert(key, agreement);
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
        let table = match (purpose, partitions.first()) {
            (Purpose::Explain, _) | (_, None) => {
                return self.ask(partitions, filter, PATIENCE).await;
            }
            (Purpose::Run(Class::Analyst, _), _) => {
                return self.ask(partitions, filter, self.estimate_grace).await;
            }
            (Purpose::Run(Class::Panel, _), Some(first)) => first.table,
        };
        let (shapes @ (exact, general), now) = (Shape::of(filter, stamp), Instant::now());
        let is_shared =
            self.remembered.agreements.get(&(table, general)).is_some_and(Agreement::holds);
        let (shape, life) = if is_shared { (general, GENERAL) } else { (exact, EXACT) };

        let mut due = Vec::new();
        let recall =
            |partition: &Arc<Partition>| self.recall(partition, shape, life, now, &mut due);
        let mut recalled: Vec<_> = partitions.iter().map(recall).collect();
        // A partition that lacked the last value cost nothing in any layout, which says nothing of
        // the next value. The router has it follow the others, so one of those must have had rows.
        if recalled.iter().flatten().flat_map(ByNode::values).all(|e| e.matching_rows == 0) {
            recalled.fill(None);
        } else if !due.is_empty() {
            let (dispatcher, filter) = (self.clone(), filter.clone());
            tokio::spawn(async move { dispatcher.learn(&due, &filter, shapes).await });
        }
        let unknown = partitions.iter().zip(&recalled).filter(|(_, known)| known.is_none());
        let unknown: Vec<_> = unknown.map(|(partition, _)| partition.clone()).collect();
        let mut fresh = self.learn(&unknown, filter, shapes).await.into_iter();
        recalled
            .into_iter()
            .map(|known| known.or_else(|| fresh.next()).unwrap_or_default())
            .collect()
    }

    /// What is remembered of a partition. If the caller is to renew that, it is added to `due`.
    fn recall(
        &self,
        partition: &Arc<Partition>,
        shape: Shape,
        life: Life,
        now: Instant,
        due: &mut Vec<Arc<Partition>>,
    ) -> Option<ByNode> {
        let memory = self.remembered.memories.get(&(partition.id, shape))?;
        let (known, age) =
            (ByNode::from_iter(memory.estimates.iter().copied()), now - memory.asked);
        let is_unsettled = |node| match known.get(&node) {
            Some(estimate) => estimate.unsorted_blocks > 0,
            None => !self.is_suspect(node),
        };
        if age > life.usual * MAX_LIVES {
            return None;
        }
        if age > shape.spread(life.usual)
            || age > life.unsettled && partition.nodes().any(is_unsettled)
        {
            self.remembered.memories.insert((partition.id, shape), Memory { asked: now, ..memory });
            due.push(partition.clone());
        }
        Some(known)
    }

    async fn learn(
        &self,
        partitions: &[Arc<Partition>],
        filter: &Filter,
        (exact, general): (Shape, Shape),
    ) -> Vec<ByNode> {
        if partitions.is_empty() {
            return Vec::new();
        }
        let mut fresh = self.ask(partitions, filter, self.estimate_grace).await;
        self.remembered.note_agreement(general, partitions, &fresh);
        let now = Instant::now();
        for (partition, known) in partitions.iter().zip(&mut fresh) {
            self.remembered.keep((partition.id, exact), known, now);
            self.remembered.keep((partition.id, general), known, now);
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
