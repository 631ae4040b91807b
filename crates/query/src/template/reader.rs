//! Reads the leaves of one compiled fragment from the replicas, and finishes it.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::Int64Type;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::expr::Placeholder;
use datafusion::logical_expr::{Expr, LogicalPlan};
use foldhash::quality::FixedState;
use futures::future::try_join_all;
use trefoil_catalog::TableEntry;
use trefoil_cluster::Answer;
use trefoil_dialect::bounded;
use trefoil_dialect::fill::{Filler, has_placeholder};
use trefoil_model::{Condition, Filter, Grouping, Result, TimeRange};
use trefoil_plan::ends::End;
use trefoil_plan::table::UserTable;
use trefoil_plan::{aggregate_pushdown, inputs};
use trefoil_router::Kind;
use trefoil_scan::route::{FEW_GROUPS, Groups, Route, Steps};
use trefoil_sql::failure::from_datafusion;

use super::Arguments;
use super::fragment::Compiled;
use super::small_tables::SmallTables;
use super::steps::Leaf;
use crate::execution::{Execution, needs_worker};

/// Up to so many rows are read as groups. Of more, the replicas had better pick the best.
const FEW_ROWS: u64 = 4096;
/// A search from one end of time starts afresh after so many microseconds.
const REACH_LIFE: u64 = 600_000_000;

/// For the latest searches with some filters: a hash of the filter, and in its low byte the tries that fell short.
#[derive(Default)]
pub(super) struct Reaches([AtomicU64; 32]);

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
        if let Some((end, reaches)) = &self.compiled.end
            && let Some(rows) = Box::pin(self.at_end(*end, reaches, scans)).await?
        {
            return Ok(Some(Rows::Whole(rows)));
        }
        self.within(scans, false).await
    }

    /// The same, in all the time of its scans. That `is_cut` if the query has more.
    async fn within(&self, scans: &Scans, is_cut: bool) -> Result<Option<Rows>> {
        let steps = &self.compiled.steps;
        let whole = match steps.are_only_a_stream() {
            true => Err(needs_worker()),
            false => self.whole(scans, is_cut).await,
        };
        match (whole, &steps.stream) {
            (Err(error), Some(plan)) if error == needs_worker() => {
                Ok(Some(Rows::Streamed(Box::pin(self.stream(plan, scans)).await?)))
            }
            (whole, _) => Ok(whole?.map(Rows::Whole)),
        }
    }

    /// The result of a fragment that wants only one end of time, if a short range of time has enough.
    async fn at_end(
        &self,
        end: End,
        reaches: &Reaches,
        scans: &mut Scans,
    ) -> Result<Option<RecordBatch>> {
        let (whole, entry) = (scans.filters[0].time, &scans.entries[0]);
        let Arguments { snapshot, .. } = self.arguments;
        let times = match entry.windows.values().next().zip(entry.windows.values().next_back()) {
            Some((first, last)) => {
                whole.intersect(TimeRange { last: last.time.last, ..first.time })
            }
            // A worker knows of no windows.
            None => self.route(scans, 0, None).await?.times,
        };
        let hash = FixedState::default().hash_one(&scans.filters[0].tags);
        let period = (snapshot.now() as u64).wrapping_add(hash) / REACH_LIFE;
        let (reach, key) =
            (&reaches.0[hash as usize % reaches.0.len()], (hash ^ period) << u8::BITS);
        let short = u8::try_from(reach.load(Relaxed) ^ key).unwrap_or(0);
        for (tries, time) in (1..).zip(end.tries(times, snapshot.now())).skip(short.into()) {
            scans.filters[0].time = whole.intersect(time);
            let rows = self.within(scans, true).await;
            scans.filters[0].time = whole;
            let rows = match rows? {
                Some(Rows::Whole(rows)) => Some(rows),
                Some(Rows::Streamed(it)) => inputs::collect(&it.schema, it.batches).await?,
                None => None,
            };
            match rows {
                Some(rows) if rows.num_rows() < end.rows => reach.store(key | tries, Relaxed),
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

    /// Whether few of the rows of the only scan pass its predicates. If it has any, they are counted.
    async fn are_few(&self, scans: &Scans, count: &Arc<Grouping>) -> Result<bool> {
        if count.condition == Condition::default() {
            return Ok(false);
        }
        let (route, Execution { host, pools, .. }) =
            (self.route(scans, 0, Some(count)).await?, self.execution);
        let class = host
            .proceed(Some(route.stamp), std::slice::from_ref(&route), Some(Kind::Totals))
            .await?;
        let count = count.clone();
        let count = pools.run_as(class, async move {
            route.replicas.clone().groups(&route, &count, None).await
        });
        Ok(count.await?.is_some_and(|it| {
            it.batch.column(0).as_primitive::<Int64Type>().value(0) as u64 <= FEW_ROWS
        }))
    }

    /// The result of the steps, unless the store cannot give their groups.
    async fn whole(&self, scans: &Scans, is_cut: bool) -> Result<Option<RecordBatch>> {
        let (Execution { host, pools, .. }, steps) = (self.execution, &self.compiled.steps);
        let routes = steps.routed().map(|(scan, leaf)| match leaf {
            Leaf::Groups(table) => self.route(scans, scan, Some(&table.grouping)),
            _ => self.route(scans, scan, None),
        });
        let routes = try_join_all(routes).await?;
        // The routes at what they will cost, and the highest price of those for rows and of those for groups.
        let (mut priced, mut prices) = (Vec::with_capacity(routes.len()), [None, None]);
        for ((_, leaf), route) in steps.routed().zip(&routes) {
            let has_copy = match (leaf, self.tables) {
                (Leaf::Scan(it), Some(tables)) => it.has_copy(route, self.execution, tables),
                _ => None,
            };
            if has_copy == Some(true) {
                priced.push(route.for_free());
            } else {
                priced.push(route.clone());
                let price = &mut prices[usize::from(matches!(leaf, Leaf::Groups(_)))];
                *price = Some(route.price).max(*price);
            }
            match leaf {
                Leaf::Scan(_) if steps.are_over_a_copy && has_copy.is_none() => return Ok(None),
                Leaf::Scan(it) if it.has_predicates() && has_copy.is_some() => {}
                Leaf::Groups(it) if !aggregate_pushdown::holds_for(&it.grouping, route.times) => {
                    return Ok(None);
                }
                Leaf::Scan(it) if it.rows(route) > steps.most_rows(it) => {
                    return Err(needs_worker());
                }
                _ => {}
            }
        }
        let kind = if prices[0] > prices[1] { Kind::Rows } else { Kind::Totals };
        if let Some(count) = &steps.count
            && routes[0].rows > FEW_ROWS
            && !Box::pin(self.are_few(scans, count)).await?
        {
            return Err(needs_worker());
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
        let class = host.proceed(Some(self.arguments.snapshot.stamp), &priced, Some(kind)).await?;
        let (compiled, arguments) = (self.compiled.clone(), self.arguments.clone());
        let (execution, tables) = (self.execution.clone(), self.tables.cloned());
        let work = async move {
            let (reads, most) =
                (compiled.steps.routed().zip(&routes), compiled.steps.most_gathered());
            let read = try_join_all(
                reads
                    .map(|((_, leaf), route)| {
                        read(leaf, (route, most), &execution, tables.as_ref())
                    })
                    .collect::<Vec<_>>(),
            )
            .await;
            if compiled.steps.are_over_a_copy
                && read.as_ref().is_err_and(|it| *it == needs_worker())
            {
                compiled.too_many_rows.fetch_min(scanned_rows, Relaxed);
            }
            let Some(read) = Option::<Vec<_>>::from_iter(read?) else { return Ok(None) };
            let mut batches = compiled.steps.batches(read.iter().map(|it| it.0.clone()), chains);
            if is_cut
                && matches!(&compiled.steps.leaves[..], [Leaf::Groups(it)] if it.steps.is_some())
            {
                batches[0] = Steps::after_the_firsts(&batches[0]).map_err(from_datafusion)?;
            }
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
        // Only the optimiser removes a limit of 0, which DataFusion's sort cannot take.
        let takes_none = |node: &LogicalPlan| Ok(node.fetch()? == Some(0));
        let plan = plan.filter(|it| !it.data.exists(takes_none).unwrap_or(true));
        let execution =
            Execution { push_aggregates: self.push_aggregates, ..self.execution.clone() };
        execution.answer_optimized(plan.ok_or_else(needs_worker)?.data).await
    }
}

/// A leaf's rows, and what holds the memory for them, unless the store cannot give its groups.
async fn read(
    leaf: &Leaf,
    (route, most): (&Route, usize),
    execution: &Execution,
    tables: Option<&SmallTables>,
) -> Result<Option<(RecordBatch, Option<Groups>)>> {
    match leaf {
        Leaf::Groups(table) => {
            let groups =
                route.groups(&table.grouping, (table.steps, table.best), &table.schema).await?;
            Ok(groups.map(|groups| (groups.batch.clone(), Some(groups))))
        }
        Leaf::Scan(scan) => {
            Ok(Some((Box::pin(scan.read((route, most), execution, tables)).await?, None)))
        }
        Leaf::Chain(_) | Leaf::Constant(_) => Err(needs_worker()),
    }
}
