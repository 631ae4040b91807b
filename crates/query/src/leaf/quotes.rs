//! The replicas' side of routing: what each of a node's replicas says that a scan would take.

use serde::{Deserialize, Serialize};
use trefoil_model::{Cost, PartitionId, Result};
use trefoil_router::{Load, Quote, price};
use trefoil_store::{Cache, View};

use super::inquiry::Subject;
use super::scanner::Scanner;
use super::tag_tests;

/// The quote of each replica that was asked, if it is in a state to give one.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Estimates {
    pub replicas: Vec<Option<Quote>>,
    pub load: Load,
}

impl Scanner {
    pub(super) async fn quote(
        &self,
        partitions: &[PartitionId],
        subject: Subject,
    ) -> Result<Estimates> {
        let views =
            futures::future::join_all(partitions.iter().map(|&id| self.cluster.view(id, None)));
        let subject = &subject;
        tag_tests::prepare(&subject.filter, &self.states);
        let quote = |view: Result<View>| async move {
            let view = view.ok()?;
            tag_tests::evaluate(&subject.filter, &view).await;
            if view.is_at_hand() {
                return quote(&view, subject, &self.cache).ok();
            }
            let (subject, cache) = (subject.clone(), self.cache.clone());
            self.bulk().run(async move { quote(&view, &subject, &cache) }).await.ok()
        };
        let replicas = futures::future::join_all(views.await.into_iter().map(quote)).await;
        Ok(Estimates { replicas, load: self.load() })
    }
}

fn quote(view: &View, subject: &Subject, cache: &Cache) -> Result<Quote> {
    let estimate = view.estimate(&subject.filter)?;
    let blocks = estimate.flushed_blocks.unwrap_or(estimate.blocks);
    let rows = if subject.grouping.is_some() { 0 } else { estimate.matching_rows };
    let tiled = subject.grouping.as_ref().filter(|_| subject.uses_tiles && estimate.blocks > 0);
    Ok(Quote {
        blocks: estimate.blocks,
        rows: estimate.matching_rows,
        cold: price(Cost { rows, ..cost_of_blocks(blocks) }),
        cached: tiled.map_or(0.0, |grouping| view.cached_share(&subject.filter, grouping, cache)),
        is_settled: estimate.unsorted_blocks == 0
            && (estimate.blocks == 0 || estimate.flushed_blocks.is_some()),
    })
}

/// About what it takes to read so many blocks.
pub(super) fn cost_of_blocks(blocks: u64) -> Cost {
    Cost { blocks, bytes: blocks << 12, requests: blocks / 8, values: blocks << 12, rows: 0 }
}
