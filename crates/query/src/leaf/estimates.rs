//! Remembering what replicas have said a scan would cost, for scans of the same shape.
//!
//! Only a replica knows the orders that its segments really have. Asking costs a round trip to
//! every node, though, and no answer is worth waiting long for: a poor choice is only slower. So a
//! panel waits only for the first estimates of its shape. After that, one that finds them ageing
//! goes ahead with them, and has them renewed on the side.

use std::sync::Arc;
use std::time::{Duration, Instant};

use quick_cache::sync::Cache;
use trefoil_catalog::Partition;
use trefoil_model::{Estimate, Filter, NodeId, PartitionId, Stamp, TableId};
use trefoil_router::{Agreement, Class, Shape};

use super::inquiry::{ByNode, PATIENCE};
use super::route::{Dispatcher, Purpose};

const MAX_MEMORIES: usize = 1 << 17;
const MAX_AGREEMENTS: usize = 1 << 12;
/// A large load that has yet to be flushed costs the same in every layout, but not for long.
const MAX_BUFFERED_BLOCKS: u64 = 100;

/// When estimates are renewed.
#[derive(Clone, Copy)]
struct Life {
    usual: Duration,
    /// If a replica is missing from them, or has not [settled](is_settled).
    unsettled: Duration,
}

/// A general shape's estimates are used by many queries. An exact one's may serve only one panel, and
/// renewing them at each refresh would cost as much as the refresh.
const GENERAL: Life = Life { usual: Duration::from_secs(30), unsettled: Duration::from_secs(5) };
const EXACT: Life = Life { usual: Duration::from_secs(180), unsettled: Duration::from_secs(25) };
/// After so many usual lives in which nobody has wanted them, estimates are not used at all.
const MAX_LIVES: u32 = 10;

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
    /// Returns the estimates as the next query will find them, so that both choose alike.
    fn learn(
        &self,
        (exact, general): (Shape, Shape),
        partitions: &[Arc<Partition>],
        mut fresh: Vec<ByNode>,
    ) -> Vec<ByNode> {
        let is_fleeting = |estimate: &Estimate| {
            estimate.flushed_blocks.is_none() && estimate.blocks > MAX_BUFFERED_BLOCKS
        };
        let now = Instant::now();
        for (partition, known) in partitions.iter().zip(&mut fresh) {
            if !known.values().any(is_fleeting) {
                known
                    .values_mut()
                    .for_each(|it| it.blocks = it.flushed_blocks.unwrap_or(it.blocks));
                self.keep((partition.id, exact), known, now);
                self.keep((partition.id, general), known, now);
            }
        }
        self.note_agreement(general, partitions, &fresh);
        fresh
    }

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
                let Some(estimate) = estimate.filter(|it| is_settled(it)) else { return };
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

/// Whether it shows what the replica's own order is worth. In a new window all rows are in the
/// buffer, where every layout costs the same.
fn is_settled(estimate: &Estimate) -> bool {
    estimate.unsorted_blocks == 0 && (estimate.blocks == 0 || estimate.flushed_blocks.is_some())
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
                return self.inquire(partitions, filter).wait(PATIENCE).await;
            }
            (Purpose::Run(Class::Analyst, _), _) => {
                return self.inquire(partitions, filter).wait(self.estimate_grace).await;
            }
            (Purpose::Run(Class::Panel, _), Some(first)) => first.table,
        };
        let time = self.cluster.catalog().time.at(stamp);
        let (shapes @ (exact, general), now) = (Shape::of(filter, time), Instant::now());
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
            tokio::spawn(async move { dispatcher.learn(due, &filter, shapes).await });
        }
        let unknown = partitions.iter().zip(&recalled).filter(|(_, known)| known.is_none());
        let unknown: Vec<_> = unknown.map(|(partition, _)| partition.clone()).collect();
        let mut fresh = self.learn(unknown, filter, shapes).await.into_iter();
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
            Some(estimate) => !is_settled(estimate),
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

    /// Asks, and remembers. Answers that come too late for this query still serve the next.
    async fn learn(
        self: &Arc<Self>,
        partitions: Vec<Arc<Partition>>,
        filter: &Filter,
        shapes: (Shape, Shape),
    ) -> Vec<ByNode> {
        if partitions.is_empty() {
            return Vec::new();
        }
        let mut inquiry = self.inquire(&partitions, filter);
        let fresh = inquiry.wait(self.estimate_grace).await;
        let fresh = self.remembered.learn(shapes, &partitions, fresh);
        if !inquiry.is_over() {
            let dispatcher = self.clone();
            tokio::spawn(async move {
                dispatcher.remembered.learn(shapes, &partitions, inquiry.wait(PATIENCE).await);
            });
        }
        fresh
    }
}
