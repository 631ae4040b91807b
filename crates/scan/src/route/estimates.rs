//! Asks replicas for their own estimates of a scan, where a [price](super::prices) from profiles is not enough.
//!
//! A replica knows which series pass a filter, and which blocks hold them. That is worth a round trip for a plan whose
//! shape depends on the number of rows, and for `EXPLAIN`. It never decides which replica is read.

use std::sync::Arc;
use std::time::Duration;

use trefoil_catalog::Partition;
use trefoil_model::{Filter, NodeId, PartitionId};
use trefoil_router::{BUSY_PATIENCE, Quote};

use super::calls;
use super::dispatcher::Dispatcher;
use super::inquiry::{Inquiry, PATIENCE};
use super::prices::Quotes;
use super::routed::Route;
use super::sample::Sample;

/// So many of a scan's partitions speak for all, in a correction.
const WITNESSES: usize = 8;

impl Dispatcher {
    fn estimates(
        self: &Arc<Self>,
        replicas: impl Iterator<Item = (PartitionId, impl Iterator<Item = NodeId>)>,
        filter: &Filter,
    ) -> Inquiry<Quote> {
        self.inquire(replicas, |dispatcher, node, ids| {
            let filter = filter.clone();
            async move {
                match node == dispatcher.cluster.node() {
                    true => dispatcher.scanner.estimates(&ids, filter).await,
                    false => calls::estimates(&*dispatcher.cluster, node, ids, filter).await,
                }
            }
        })
    }

    /// Those of all the replicas that answer within `grace` of the first.
    pub(super) async fn estimates_of_all(
        self: &Arc<Self>,
        sample: &Sample<'_>,
        filter: &Filter,
        grace: Duration,
    ) -> Vec<Quotes> {
        let mut inquiry = self.estimates(sample.asked.iter().map(|it| (it.id, it.nodes())), filter);
        inquiry.wait(grace, PATIENCE).await;
        let in_order = |(partition, heard): (&Arc<Partition>, &super::inquiry::Heard<Quote>)| {
            partition.nodes().map(|node| *heard.get(&node)?).collect()
        };
        sample.spread(sample.asked.iter().zip(&inquiry.heard).map(in_order).collect())
    }

    /// About how many of a table's rows would pass a filter.
    pub(super) async fn count(self: &Arc<Self>, route: &Route, filter: &Filter) -> u64 {
        let (table, mut partitions) =
            (&*route.entry.table, route.entry.partitions_matching(filter));
        if route.shortcuts {
            partitions =
                self.those_that_may_match(partitions, (table, filter), route.stamp, false).await;
        }
        let all = self.estimates_of_all(&Sample::of(&partitions), filter, Duration::ZERO).await;
        all.iter().filter_map(|quotes| quotes.iter().flatten().map(|it| it.rows).min()).sum()
    }

    /// The factors by which the rows and the prices of some quotes are too low, as a few of their replicas judge.
    /// Those are about to be read, so no file is read for this alone.
    pub(super) async fn correction(
        self: &Arc<Self>,
        chosen: &[(PartitionId, NodeId, Quote)],
        filter: &Filter,
    ) -> Option<[f64; 2]> {
        let witnesses = || chosen.iter().rev().step_by(chosen.len().div_ceil(WITNESSES).max(1));
        let mut inquiry = self.estimates(witnesses().map(|it| (it.0, [it.1].into_iter())), filter);
        inquiry.wait(self.estimate_grace, BUSY_PATIENCE).await;
        let pairs = witnesses()
            .zip(&inquiry.heard)
            .filter_map(|(it, heard)| Some([it.2, (*heard.get(&it.1)?)?]));
        let pairs = Vec::from_iter(pairs);
        let factor = |of: fn(&Quote) -> f64| {
            let [guessed, found] =
                [0, 1].map(|side| pairs.iter().map(|it| of(&it[side])).sum::<f64>());
            found / guessed.max(f64::MIN_POSITIVE)
        };
        // Witnesses without rows say nothing of the partitions that have some.
        let has_rows = |side: usize| pairs.iter().any(|it| it[side].rows > 0);
        (has_rows(0) && (has_rows(1) || pairs.len() == chosen.len()))
            .then(|| [factor(|it| it.rows as f64), factor(|it| it.cold.as_secs_f64())])
    }
}
