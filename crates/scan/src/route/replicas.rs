//! How a node carries out the requests of a plan's leaves.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use datafusion::execution::memory_pool::MemoryConsumer;
use futures::future::{BoxFuture, try_join_all};
use futures::stream::BoxStream;
use tokio::runtime::Handle;
use trefoil_model::{ErrorKind, Filter, Grouping, NodeId, Result, Stamp, Table, Tag};
use trefoil_sql::failure::from_arrow;
use trefoil_store::{Aggregate, Best, Shortening, Totals};

use super::apart::Apart;
use super::buckets::Refresh;
use super::calls;
use super::dispatcher::Dispatcher;
use super::fetch::Fetch;
use super::routed::{FEW_GROUPS, Groups, Replicas, Route, Routing};
use super::sharing::{Hints, Sharing, with_outer};
use super::stats::ScanStats;
use super::target::Target;
use crate::messages::{Scan, Work};
use crate::pools;
use crate::serve::reserve;

/// Totals of more bytes, in all or in the states of calls, are slow to finish, however few their groups are.
const FEW_BYTES: usize = 4 << 20;
const FEW_CALL_BYTES: usize = 512 << 10;

impl Dispatcher {
    async fn plain_groups(
        self: &Arc<Self>,
        route: &Route,
        of: &Arc<Grouping>,
        best: Option<Best>,
    ) -> Result<Groups> {
        let mut refresh = self.buckets.refresh(route, of, &self.cluster.catalog());
        let shortening = self.shortening(route, of, best).await;
        let totals = self.totals(route, (of, shortening), refresh.as_mut()).await?;
        self.finish(route, of, totals, refresh).await
    }

    /// The groups of an outer aggregate. The replicas finish the inner ones, unless many are shared.
    async fn outer_groups(self: &Arc<Self>, route: &Route, of: &Arc<Grouping>) -> Result<Groups> {
        let key = Hints::key(route, of);
        let mut sharing = self.hints.get(key).unwrap_or_else(Sharing::none);
        // To find out only with the answer would waste all the work of a first sight.
        if route.targets.len() > 1 && self.hints.get(key).is_none() {
            let census = with_outer(of, |outer| outer.is_census = true);
            let claims = self.totals(route, (&census, Shortening::default()), None).await?;
            sharing = sharing.corrected(of, &claims).unwrap_or(sharing);
            self.hints.put(key, &sharing);
        }
        // This ends, since each round lengthens a list that has a bound.
        while let Sharing::Few(shared) = &sharing {
            let asked = match shared.is_empty() {
                true => of.clone(),
                false => with_outer(of, |outer| outer.shared = shared.to_vec()),
            };
            let mut refresh = self.buckets.refresh(route, of, &self.cluster.catalog());
            let totals =
                self.totals(route, (&asked, Shortening::default()), refresh.as_mut()).await?;
            let Some(corrected) = sharing.corrected(of, &totals) else {
                return self.finish(route, of, totals, refresh).await;
            };
            self.hints.put(key, &corrected);
            sharing = corrected;
        }
        let (table, aggregate) = (route.entry.table.clone(), self.scanner.compile(of)?);
        let inner = self.plain_groups(route, &Arc::new(of.inner()), None).await?;
        let are_few = inner.batch.num_rows() <= FEW_GROUPS;
        let fold = async move {
            let totals = Totals::folding(&inner.batch, &table, &aggregate)?;
            Ok(inner.replaced_by(totals.into_batch(&table, &aggregate)?))
        };
        if are_few { fold.await } else { self.scanner.pools().run(fold).await }
    }

    /// What the replicas send of the buckets that a refresh cannot take from the one before.
    async fn totals(
        self: &Arc<Self>,
        route: &Route,
        (grouping, shortening): (&Arc<Grouping>, Shortening),
        mut refresh: Option<&mut Refresh<'_>>,
    ) -> Result<Vec<Totals>> {
        loop {
            let (asked, Routing { shortcuts, tiles, .. }) = (grouping.clone(), &route.routing);
            let asks_first = refresh.as_deref().is_some_and(Refresh::asks_for_changes);
            let work = match refresh.as_deref().and_then(Refresh::known) {
                Some(known) if asks_first => Work::Changes { grouping: asked, known },
                known => Work::Totals {
                    grouping: asked,
                    shortcuts: *shortcuts,
                    tiles: *tiles,
                    known,
                    shortening,
                },
            };
            let (filter, branches) = (route.filter.clone(), route.branches.clone());
            let fetch = Fetch {
                dispatcher: self.clone(),
                scan: Arc::new(Scan {
                    stamp: route.stamp,
                    filter,
                    work,
                    branches,
                    user: route.user,
                }),
                stats: route.stats.clone(),
                batches: None,
            };
            let totals = fetch.totals(route, grouping).await?;
            let (changed, Some(refresh)) = (Totals::changed_in(&totals), &mut refresh) else {
                return Ok(totals);
            };
            if !asks_first && changed.is_empty() {
                refresh.weigh(&totals);
                return Ok(totals);
            }
            refresh.give_up(changed);
        }
    }

    async fn finish(
        &self,
        route: &Route,
        grouping: &Arc<Grouping>,
        totals: Vec<Totals>,
        refresh: Option<Refresh<'_>>,
    ) -> Result<Groups> {
        self.note_cached(route);
        let scanner = &self.scanner;
        let memory = MemoryConsumer::new("an aggregate's groups").register(scanner.memory());
        let bytes = totals.iter().map(Totals::bytes).sum();
        reserve(&memory, bytes)?;
        let sum = |of: fn(&Totals) -> usize| totals.iter().map(of).sum::<usize>();
        let are_few = bytes <= FEW_BYTES
            && sum(Totals::len) <= FEW_GROUPS
            && sum(Totals::call_bytes) <= FEW_CALL_BYTES;
        let (table, aggregate) = (route.entry.table.clone(), scanner.compile(grouping)?);
        let batch = match are_few {
            true => Totals::merge(totals).into_batch(&table, &aggregate)?,
            false => Box::pin(self.finish_large(totals, (table, aggregate))).await?,
        };
        Ok(Groups::new(if let Some(it) = refresh { it.finish(batch)? } else { batch }, memory))
    }

    /// Finishes totals away from the threads that serve sockets, and on several if their states are large.
    async fn finish_large(
        &self,
        totals: Vec<Totals>,
        (table, aggregate): (Arc<Table>, Aggregate),
    ) -> Result<RecordBatch> {
        let (pools, most) = (self.scanner.pools(), self.scanner.states.threads);
        let asked = Arc::new((table, aggregate));
        let finish = |totals: Totals| {
            let asked = asked.clone();
            pools.run(async move { totals.into_batch(&asked.0, &asked.1) })
        };
        let own = asked.clone();
        let divide = async move { Ok(Totals::merge(totals).divided(&own.1, most)) };
        let batches = try_join_all(pools.run(divide).await?.into_iter().map(finish)).await?;
        concat_batches(batches[0].schema_ref(), &batches).map_err(from_arrow)
    }
}

impl Replicas for Dispatcher {
    fn node(&self) -> NodeId {
        self.cluster.node()
    }

    fn estimate_rows<'a>(
        self: Arc<Self>,
        route: &'a Route,
        filter: &'a Filter,
    ) -> BoxFuture<'a, u64> {
        Box::pin(async move { self.count(route, filter).await })
    }

    fn apart<'a>(
        self: Arc<Self>,
        routes: &'a [Arc<Route>],
        tags: Vec<usize>,
    ) -> BoxFuture<'a, Apart> {
        Box::pin(async move { self.find_apart(routes, &tags).await })
    }

    fn groups<'a>(
        self: Arc<Self>,
        route: &'a Route,
        grouping: &'a Arc<Grouping>,
        best: Option<Best>,
    ) -> BoxFuture<'a, Result<Option<Groups>>> {
        Box::pin(async move {
            let groups = match grouping.outer {
                Some(_) => Box::pin(self.outer_groups(route, grouping)).await,
                None => self.plain_groups(route, grouping, best).await,
            };
            match groups {
                Err(error) if error.kind == ErrorKind::TooLarge => Ok(None),
                groups => groups.map(Some),
            }
        })
    }

    fn touched(
        self: Arc<Self>,
        route: &Route,
        column: usize,
        since: Stamp,
    ) -> BoxFuture<'_, Option<Vec<Tag>>> {
        Box::pin(async move { self.find_touched(route, column, since).await })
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
