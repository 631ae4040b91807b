//! The replicas' side of routing: their profiles, and their own estimates of a scan.

use std::sync::Arc;

use futures::future::join_all;
use trefoil_model::{Estimate, Filter, PartitionId, Profile, Result};
use trefoil_router::{Quote, SMALL, price};
use trefoil_store::{View, disk_stalls};

use super::read_ahead::ReadAhead;
use super::scanner::Scanner;
use super::tag_tests;
use crate::messages::{Answers, Subject};

const LEAST_FLUSHED: f32 = 0.25;

impl Scanner {
    /// With each partition comes whether its dictionary is to be read, if need be, to count its tags.
    pub(crate) async fn profiles(
        &self,
        partitions: Vec<(PartitionId, bool)>,
    ) -> Result<Answers<Profile>> {
        let views = join_all(partitions.iter().map(|&(id, _)| self.cluster.view(id, None))).await;
        let describe = async move {
            let mut all = Vec::with_capacity(views.len());
            for (view, (_, must_count_tags)) in views.into_iter().zip(partitions) {
                let profile = |view: View| {
                    let read_wait = ReadAhead::new(view.has_buffered_rows()).wait_for_each_read();
                    // The files of a replica that is being written are new, and so cached.
                    let read_wait = read_wait.or(view.has_buffered_rows().then(Default::default));
                    Some(Profile { read_wait, ..view.profile(must_count_tags).ok()? })
                };
                all.push(view.ok().and_then(profile));
                tokio::task::consume_budget().await;
            }
            Ok(all)
        };
        Ok(Answers { replicas: self.pools().run_priced(SMALL, describe).await?, load: self.load() })
    }

    /// What each replica would read for the rows that pass a filter.
    pub(crate) async fn estimates(
        &self,
        partitions: &[PartitionId],
        filter: Filter,
    ) -> Result<Answers<Quote>> {
        let views = join_all(partitions.iter().map(|&id| self.cluster.view(id, None)));
        tag_tests::prepare(&filter, &self.states);
        let filter = &Arc::new(filter);
        let estimate = |view: Result<View>| async move {
            let view = view.ok()?;
            tag_tests::evaluate(filter, &view).await;
            if view.is_at_hand() && !disk_stalls() {
                return view.estimate(filter).ok();
            }
            let filter = filter.clone();
            self.pools().run(async move { view.estimate(&filter) }).await.ok()
        };
        let estimates = join_all(views.await.into_iter().map(estimate)).await;
        Ok(Answers {
            replicas: estimates.into_iter().map(|it| it.map(quote)).collect(),
            load: self.load(),
        })
    }

    /// What a scan would take on a replica with these files.
    pub(crate) async fn quote_of(&self, view: &View, subject: Subject) -> Result<Quote> {
        let Subject { filter, grouping, shortcuts, tiles } = &subject;
        tag_tests::prepare(filter, &self.states);
        tag_tests::evaluate(filter, view).await;
        let cache = self.cache_for(*shortcuts, *tiles);
        Ok(quote(match grouping {
            Some(grouping) => {
                view.estimate_aggregate(filter, &self.compile(grouping)?, cache.as_ref())?
            }
            None => view.estimate(filter)?,
        }))
    }
}

/// Replicas flush at different moments. So a quote is for the files alone, as they would be with the buffer
/// flushed, unless too little is in them to tell.
fn quote(estimate: Estimate) -> Quote {
    let cost = match estimate.in_files.blocks > 0 && estimate.flushed > LEAST_FLUSHED {
        true => estimate.in_files.scaled(f64::from(estimate.flushed).recip()),
        false => estimate.in_files + estimate.in_buffer,
    };
    Quote {
        blocks: estimate.blocks,
        rows: estimate.matching_rows,
        cold: price(cost),
        ..Quote::default()
    }
}
