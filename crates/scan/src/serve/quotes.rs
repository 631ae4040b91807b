//! The replicas' side of routing: what each of a node's replicas says that a scan would take.

use std::sync::Arc;

use trefoil_model::{PartitionId, Result};
use trefoil_router::{Quote, price};
use trefoil_store::{Aggregate, Cache, View, disk_stalls};

use super::read_ahead::ReadAhead;
use super::scanner::Scanner;
use super::tag_tests;
use crate::messages::{Estimates, Subject};

const LEAST_FLUSHED: f32 = 0.25;

impl Scanner {
    pub(crate) async fn quote(
        &self,
        partitions: &[PartitionId],
        subject: Subject,
    ) -> Result<Estimates> {
        let views =
            futures::future::join_all(partitions.iter().map(|&id| self.cluster.view(id, None)));
        let quoter = &Arc::new(self.quoter(subject)?);
        let quote = |view: Result<View>| async move {
            let view = view.ok()?;
            if quoter.subject.filter.time.is_empty() {
                return Some(Quote { is_unsorted: view.is_unsorted(), ..Quote::default() });
            }
            tag_tests::evaluate(&quoter.subject.filter, &view).await;
            if view.is_at_hand() && !disk_stalls() {
                return quoter.quote(&view).ok();
            }
            let quoter = quoter.clone();
            self.pools().run(async move { quoter.quote(&view) }).await.ok()
        };
        let replicas = futures::future::join_all(views.await.into_iter().map(quote)).await;
        Ok(Estimates { replicas, load: self.load() })
    }

    /// What a replica with these files would say.
    pub(crate) async fn quote_of(&self, view: &View, subject: Subject) -> Result<Quote> {
        let quoter = self.quoter(subject)?;
        tag_tests::evaluate(&quoter.subject.filter, view).await;
        quoter.quote(view)
    }

    fn quoter(&self, subject: Subject) -> Result<Quoter> {
        tag_tests::prepare(&subject.filter, &self.states);
        let aggregate =
            subject.grouping.as_ref().map(|grouping| self.compile(grouping)).transpose()?;
        Ok(Quoter { cache: self.cache_for(subject.shortcuts, subject.tiles), subject, aggregate })
    }
}

struct Quoter {
    subject: Subject,
    aggregate: Option<Aggregate>,
    cache: Option<Cache>,
}

impl Quoter {
    fn quote(&self, view: &View) -> Result<Quote> {
        let (Subject { filter, grouping, tiles, .. }, cache) = (&self.subject, self.cache.as_ref());
        let estimate = match &self.aggregate {
            Some(aggregate) => view.estimate_aggregate(filter, aggregate, cache)?,
            None => view.estimate(filter)?,
        };
        // Replicas flush at different moments, and a quote is kept for minutes. So it is for the files
        // alone, as they would be with the buffer flushed, unless too little is in them to tell.
        let is_flushed = estimate.in_files.blocks > 0 && estimate.flushed > LEAST_FLUSHED;
        let cost = match is_flushed {
            true => estimate.in_files.scaled(f64::from(estimate.flushed).recip()),
            false => estimate.in_files + estimate.in_buffer,
        };
        let tiled = grouping.as_ref().zip(cache).filter(|_| *tiles && estimate.blocks > 0);
        Ok(Quote {
            blocks: estimate.blocks,
            rows: estimate.matching_rows,
            cold: price(cost) + ReadAhead::new(view.has_buffered_rows()).price(cost.requests),
            cached: tiled
                .map_or(0.0, |(grouping, cache)| view.cached_share(filter, grouping, cache)),
            is_settled: estimate.unsorted_blocks == 0 && (estimate.blocks == 0 || is_flushed),
            is_unsorted: view.is_unsorted(),
        })
    }
}
