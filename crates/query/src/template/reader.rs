//! Reads the leaves of one compiled fragment from the replicas, and finishes it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::RecordBatch;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::expr::Placeholder;
use datafusion::logical_expr::{Expr, LogicalPlan};
use futures::future::try_join_all;
use trefoil_catalog::TableEntry;
use trefoil_cluster::Answer;
use trefoil_dialect::bounded;
use trefoil_dialect::fill::{Filler, has_placeholder};
use trefoil_model::{Filter, Grouping, Result, TimeRange};
use trefoil_plan::buckets::EndBuckets;
use trefoil_plan::table::UserTable;
use trefoil_plan::{aggregate_pushdown, inputs};
use trefoil_router::Kind;
use trefoil_scan::route::{FEW_GROUPS, Groups, Route};

use super::Arguments;
use super::fragment::Compiled;
use super::small_tables::SmallTables;
use super::steps::Leaf;
use crate::execution::{Execution, needs_worker};

/// A fragment's scans, for one run.
pub(super) struct Scans {
    pub entries: Vec<Arc<TableEntry>>,
    pub filters: Vec<Filter>,
    pub residuals: Vec<Vec<Expr>>,
}

/// The rows of a fragment.
pub(super) enum Rows {
    Whole(RecordBatch),
    Streamed(Answer),
}

pub(super) struct Reader<'a> {
    pub arguments: &'a Arguments,
    pub execution: &'a Execution,
    pub compiled: Arc<Compiled>,
    pub tables: Option<&'a SmallTables>,
    /// Whether the store is offered the aggregates.
    pub push_aggregates: bool,
}

impl Reader<'_> {
    /// The fragment's rows, unless the store cannot give its groups. Fails with [`needs_worker`] if
    /// they are too many for a node.
    pub async fn rows(&self, scans: &mut Scans) -> Result<Option<Rows>> {
        // These are on the heap, so that the usual panel does not carry their state about.
        if let Some(buckets) = self.compiled.end_buckets
            && let Some(rows) = Box::pin(self.at_end(buckets, scans)).await?
        {
            return Ok(Some(Rows::Whole(rows)));
        }
        let steps = &self.compiled.steps;
        let whole = match steps.are_only_a_stream() {
            true => Err(needs_worker()),
            false => self.whole(scans).await,
        };
        match (whole, &steps.stream) {
            (Err(error), Some(plan)) if error == needs_worker() => {
                Ok(Some(Rows::Streamed(Box::pin(self.stream(plan, scans)).await?)))
            }
            (whole, _) => Ok(whole?.map(Rows::Whole)),
        }
    }

    /// The result of a fragment that wants only some buckets, if a short range of time has enough.
    async fn at_end(&self, buckets: EndBuckets, scans: &mut Scans) -> Result<Option<RecordBatch>> {
        let (whole, entry) = (scans.filters[0].time, &scans.entries[0]);
        let Arguments { snapshot, .. } = self.arguments;
        let times = match entry.windows.values().next().zip(entry.windows.values().next_back()) {
            Some((first, last)) => {
                whole.intersect(TimeRange { last: last.time.last, ..first.time })
            }
            // A worker knows of no windows.
            None => self.route(scans, 0, None).await?.times,
        };
        for time in buckets.tries(times, snapshot.now()) {
            scans.filters[0].time = whole.intersect(time);
            let rows = self.whole(scans).await;
            scans.filters[0].time = whole;
            match rows? {
                Some(rows) if rows.num_rows() < buckets.rows => {}
                enough => return Ok(enough),
            }
        }
        Ok(None)
    }

    async fn route(
        &self,
        scans: &Scans,
        scan: usize,
        grouping: Option<&Arc<Grouping>>,
    ) -> Result<Arc<Route>> {
        let (entry, stamp) = (&scans.entries[scan], self.arguments.snapshot.stamp);
        self.execution.host.route(entry, &scans.filters[scan], grouping, stamp, false).await
    }

    /// The result of the steps, unless the store cannot give their groups.
    async fn whole(&self, scans: &Scans) -> Result<Option<RecordBatch>> {
        let (Execution { host, pools, .. }, steps) = (self.execution, &self.compiled.steps);
        let routes = steps.routed().map(|(scan, leaf)| match leaf {
            Leaf::Groups(table) => self.route(scans, scan, Some(&table.grouping)),
            _ => self.route(scans, scan, None),
        });
        let (routes, mut kind) = (try_join_all(routes).await?, Kind::Totals);
        for ((_, leaf), route) in steps.routed().zip(&routes) {
            match leaf {
                Leaf::Groups(it) if !aggregate_pushdown::holds_for(&it.grouping, route.times) => {
                    return Ok(None);
                }
                Leaf::Scan(it) if route.rows > steps.most_rows(it) => return Err(needs_worker()),
                Leaf::Scan(_) => kind = Kind::Rows,
                _ => {}
            }
        }
        // What it would read has once been too much, and the worker would only read it again.
        let scanned_rows = routes.iter().map(|route| route.rows).fold(0, u64::saturating_add);
        let too_many = self.compiled.too_many_rows.load(Relaxed);
        if scanned_rows > too_many - too_many / 8 {
            return Err(needs_worker());
        }
        let mut chains = Vec::new();
        for leaf in &steps.leaves {
            let Leaf::Chain(plan) = leaf else { continue };
            let answer = Box::pin(self.stream(plan, scans)).await?;
            let rows = inputs::collect(&answer.schema, answer.batches).await?;
            chains.push(rows.ok_or_else(needs_worker)?);
        }
        let class = host.proceed(Some(self.arguments.snapshot.stamp), &routes, Some(kind)).await?;
        let (compiled, arguments) = (self.compiled.clone(), self.arguments.clone());
        let (execution, tables) = (self.execution.clone(), self.tables.cloned());
        let work = async move {
            let reads = compiled.steps.routed().zip(&routes);
            let read = try_join_all(
                reads
                    .map(|((_, leaf), route)| read(leaf, route, &execution, tables.as_ref()))
                    .collect::<Vec<_>>(),
            )
            .await?;
            let Some(read) = Option::<Vec<_>>::from_iter(read) else { return Ok(None) };
            let batches = compiled.steps.batches(read.iter().map(|it| it.0.clone()), chains);
            let are_few = batches.iter().map(RecordBatch::num_rows).sum::<usize>() <= FEW_GROUPS;
            let finish = async move {
                let rows = compiled.steps.run(batches, &|it| arguments.value(it), are_few);
                if !are_few && rows.as_ref().is_err_and(|error| *error == needs_worker()) {
                    compiled.too_many_rows.fetch_min(scanned_rows, Relaxed);
                }
                drop(read);
                rows
            };
            if are_few { finish.await } else { execution.pools.run(finish).await }.map(Some)
        };
        pools.run_as(class, work).await
    }

    /// Starts a bounded chain of DataFusion's own operators over one scan.
    async fn stream(&self, plan: &LogicalPlan, scans: &Scans) -> Result<Answer> {
        let value = |placeholder: &Placeholder| self.arguments.value(placeholder);
        let (mut filler, mut was_generic) = (Filler::new(&value), false);
        let plan = plan.clone().transform_up(|mut node| {
            if let LogicalPlan::TableScan(scan) = &mut node
                && let Some(UserTable { place: number, zone, .. }) = UserTable::of(scan).cloned()
            {
                let (entry, stamp) = (scans.entries[number].clone(), self.arguments.snapshot.stamp);
                let table =
                    UserTable::new(entry, stamp, zone).within(scans.filters[number].clone());
                scan.source = provider_as_source(Arc::new(table));
            }
            was_generic |= node.expressions().iter().any(has_placeholder);
            filler.node(node).map(Transformed::yes)
        });
        let plan = plan.ok().filter(|it| !was_generic || bounded::plan(&it.data).is_some());
        let execution =
            Execution { push_aggregates: self.push_aggregates, ..self.execution.clone() };
        execution.answer_optimized(plan.ok_or_else(needs_worker)?.data).await
    }
}

/// A leaf's rows, and what holds the memory for them, unless the store cannot give its groups.
async fn read(
    leaf: &Leaf,
    route: &Route,
    execution: &Execution,
    tables: Option<&SmallTables>,
) -> Result<Option<(RecordBatch, Option<Groups>)>> {
    match leaf {
        Leaf::Groups(table) => {
            let groups = route.groups(&table.grouping, &table.schema).await?;
            Ok(groups.map(|groups| (groups.batch.clone(), Some(groups))))
        }
        Leaf::Scan(scan) => Ok(Some((Box::pin(scan.read(route, execution, tables)).await?, None))),
        Leaf::Chain(_) | Leaf::Constant(_) => Err(needs_worker()),
    }
}
