//! How a node carries out the requests of a plan's leaves.

use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::execution::memory_pool::MemoryConsumer;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use tokio::runtime::Handle;
use trefoil_model::{ErrorKind, Filter, Grouping, Result};
use trefoil_store::Totals;

use super::buckets::Refresh;
use super::calls;
use super::dispatcher::Dispatcher;
use super::fetch::Fetch;
use super::routed::{FEW_GROUPS, Groups, Replicas, Route};
use super::stats::ScanStats;
use super::target::Target;
use crate::messages::{Scan, Work};
use crate::pools;
use crate::serve::reserve;

impl Replicas for Dispatcher {
    fn estimate_rows<'a>(
        self: Arc<Self>,
        route: &'a Route,
        filter: &'a Filter,
    ) -> BoxFuture<'a, u64> {
        Box::pin(async move { self.count(route, filter).await })
    }

    fn groups<'a>(
        self: Arc<Self>,
        route: &'a Route,
        grouping: &'a Arc<Grouping>,
    ) -> BoxFuture<'a, Result<Option<Groups>>> {
        Box::pin(async move {
            let scanner = &self.scanner;
            let mut refresh = self.buckets.refresh(route, grouping, &self.cluster.catalog());
            let totals = loop {
                let known = refresh.as_ref().and_then(Refresh::known);
                let work = Work::Totals {
                    grouping: grouping.clone(),
                    shortcuts: route.shortcuts,
                    tiles: route.tiles,
                    known,
                };
                let fetch = Fetch {
                    dispatcher: self.clone(),
                    scan: Arc::new(Scan { stamp: route.stamp, filter: route.filter.clone(), work }),
                    stats: route.stats.clone(),
                    batches: None,
                };
                let totals = match fetch.totals(route, grouping).await {
                    Err(error) if error.kind == ErrorKind::TooLarge => return Ok(None),
                    totals => totals?,
                };
                match refresh.as_mut().zip(Totals::changed_in(&totals)) {
                    Some((refresh, changed)) => refresh.give_up(changed),
                    None => break totals,
                }
            };
            self.note_cached(route, refresh.as_ref().and_then(Refresh::known).is_some());
            let memory = MemoryConsumer::new("an aggregate's groups").register(scanner.memory());
            match reserve(&memory, totals.iter().map(Totals::bytes).sum()) {
                Err(error) if error.kind == ErrorKind::TooLarge => return Ok(None),
                reserved => reserved?,
            }

            let are_few = totals.iter().map(Totals::len).sum::<usize>() <= FEW_GROUPS;
            let (table, aggregate) = (route.entry.table.clone(), scanner.compile(grouping)?);
            let finish = async move { Totals::merge(totals).into_batch(&table, &aggregate) };
            match if are_few { finish.await } else { scanner.pools().run(finish).await } {
                Err(error) if error.kind == ErrorKind::TooLarge => Ok(None),
                Ok(batch) if let Some(refresh) = refresh => {
                    Ok(Some(Groups::new(refresh.finish(batch)?, memory)))
                }
                batch => Ok(Some(Groups::new(batch?, memory))),
            }
        })
    }

    fn fetch(
        self: Arc<Self>,
        scan: Scan,
        targets: Vec<Target>,
        stats: Arc<ScanStats>,
    ) -> BoxStream<'static, Result<RecordBatch>> {
        pools::produce_whole(&Handle::current(), |output| async move {
            let fetch =
                Fetch { dispatcher: self, scan: Arc::new(scan), stats, batches: Some(output) };
            let outcome = fetch.run(targets).await;
            if let Some(original) = fetch.stats.original {
                let (Dispatcher { cluster, stats_registry, .. }, reading) =
                    (&*fetch.dispatcher, fetch.stats.get());
                if original.gateway == cluster.node() {
                    stats_registry.add(original, reading);
                } else if outcome.is_ok() {
                    // Only figures are at stake, and if the gateway is gone, so is the query.
                    let _ = calls::report(&**cluster, original, reading).await;
                }
            }
            outcome.map(drop)
        })
    }
}
