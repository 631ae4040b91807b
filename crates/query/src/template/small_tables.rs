//! Scans whose rows a node gathers whole, and the small tables that it keeps for them.
//!
//! Each query of a dashboard may look up other names in a table of metadata, which is seldom written
//! and whose replicas would decode all its text each time. So a node keeps the columns of such a table,
//! and checks a scan's predicates itself for as long as nothing is written to it.
//!
//! Of a join's other small sides it keeps only the rows that passed, until a partition of theirs is written to. Such a side is
//! then read once for its inputs, its join and all the panels that follow.

use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::logical_expr::{Expr, TableScan};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::filter::{FilterExec, batch_filter};
use futures::TryStreamExt;
use trefoil_dialect::bounded::Footprint;
use trefoil_model::{Filter, PartitionId, Result, Stamp, TimeRange};
use trefoil_plan::table::UserTable;
use trefoil_plan::{inputs, spans};
use trefoil_resources::{Cache, Share};
use trefoil_scan::leaf::{Excerpts, LeafExec, Source};
use trefoil_scan::route::Route;
use trefoil_scan::serve::footprint;
use trefoil_sql::failure::{from_arrow, from_datafusion};

use super::weight;
use crate::execution::{Execution, needs_worker};

/// A table that has been written to within so many microseconds is likely to be again.
const QUIET: i64 = 5_000_000;
/// The most that checking a scan's predicates on a kept table may make.
const MAX_STEP_BYTES: usize = 32 << 20;

/// The partitions of a table, some of its columns, and the zone of its time. Then come what its rows have passed, unless they are all.
type Key = (Vec<PartitionId>, Vec<usize>, Arc<str>, Option<Passed>);
/// A filter, the other predicates, and how many of the columns are left.
type Passed = (Filter, Vec<Expr>, usize);

/// Tables' rows, each with the stamp at which they were read. One that is too large has none.
#[derive(Clone)]
pub(super) struct SmallTables(Cache<Key, (Stamp, Option<RecordBatch>)>);

impl SmallTables {
    pub fn new(bytes: u64) -> Self {
        Self(Cache::new("small_tables", Share::Plans, bytes, 256 << 10))
    }

    /// The rows that were read for a key at one of some stamps, or else those that `fetch` gives at the last. There
    /// are none if they are too many, or if they are a whole table's and too large to keep.
    async fn kept(
        &self,
        key: Key,
        stamps: &RangeInclusive<Stamp>,
        fetch: impl Future<Output = Result<Option<RecordBatch>>>,
    ) -> Result<Option<RecordBatch>> {
        let Self(cache) = self;
        if let Some((read_at, rows)) = cache.get(&key)
            && stamps.contains(&read_at)
            && (rows.is_some() || key.3.is_none())
        {
            return Ok(rows);
        }
        let rows = fetch.await?;
        let bytes = |rows: &RecordBatch| rows.get_array_memory_size() as u64;
        let kept = rows.clone().filter(|rows| bytes(rows) <= cache.capacity() / 2);
        let passed =
            key.3.as_ref().map_or(0, |(filter, predicates, _)| weight::of_scan(filter, predicates));
        let weight = weight::ENTRY_BYTES + passed + kept.as_ref().map_or(0, bytes);
        cache.insert(key, (*stamps.end(), kept), weight);
        Ok(rows)
    }
}

/// The rows of a scan that pass its residual predicates.
pub(super) struct Scanned {
    pub place: usize,
    /// The table's columns that the fragment reads.
    columns: Vec<usize>,
    /// A bare scan of those, or a filter over one.
    fragment: Arc<dyn ExecutionPlan>,
    footprint: Footprint,
    /// Its predicates, if the rows that pass those are worth keeping.
    predicates: Option<Vec<Expr>>,
    excerpts: Option<Arc<Excerpts>>,
}

impl Scanned {
    pub fn of(scan: &TableScan) -> Option<Self> {
        let table = UserTable::of(scan).filter(|_| scan.fetch.is_none())?;
        let (columns, fragment) =
            table.filtered(scan.projection.as_ref(), &scan.filters, |_, rows| rows).ok()?;
        let footprint = footprint::of(&fragment)?;
        let (predicates, excerpts) = (
            table.is_joined().then(|| scan.filters.clone()),
            spans::excerpts(&table.entry.table, &scan.filters),
        );
        Some(Self { place: table.place, columns, fragment, footprint, predicates, excerpts })
    }

    /// About how many of a route's rows it has to read.
    pub fn rows(&self, route: &Route) -> u64 {
        self.excerpts.as_ref().map_or(route.rows, |it| it.rows(route))
    }

    pub fn has_predicates(&self) -> bool {
        self.fragment.is::<FilterExec>()
    }

    /// Its rows. Fails with [`needs_worker`] if they are too many.
    pub async fn read(
        &self,
        route: &Route,
        execution: &Execution,
        tables: Option<&SmallTables>,
    ) -> Result<RecordBatch> {
        let is_whole = route.filter
            == Filter { value_ranges: route.filter.value_ranges.clone(), ..Filter::default() };
        let partitions: Vec<_> = route.targets.iter().map(|target| target.partition).collect();
        let last_write = tables
            .filter(|_| !partitions.is_empty())
            .and_then(|_| execution.unchanged_since(&partitions));
        let Some((tables, last_write)) = tables.zip(last_write) else {
            return self.fetch(None, route, execution).await?.ok_or_else(needs_worker);
        };
        let key = |passed| {
            (partitions.clone(), self.columns.clone(), execution.states.zone.clone(), passed)
        };
        let (stamps, is_quiet) = (last_write..=route.stamp, last_write.0 <= route.stamp.0 - QUIET);
        let kept = match is_whole && is_quiet {
            true => {
                let bare = self.fragment.children().pop().unwrap_or(&self.fragment);
                tables.kept(key(None), &stamps, self.fetch(Some(bare), route, execution)).await?
            }
            false => None,
        };
        let Some(rows) = kept.filter(|rows| self.footprint.bytes_for(rows) <= MAX_STEP_BYTES)
        else {
            let (rows, wanted) =
                (self.fetch(None, route, execution), self.fragment.schema().fields().len());
            // Readings are written to all the time, and each refresh has other times.
            let is_lasting = is_quiet || route.filter.time == TimeRange::default();
            let rows =
                match self.predicates.as_ref().filter(|_| is_lasting && self.excerpts.is_none()) {
                    Some(predicates) => {
                        let passed = (route.filter.clone(), predicates.clone(), wanted);
                        tables.kept(key(Some(passed)), &stamps, rows).await?
                    }
                    None => rows.await?,
                };
            return rows.ok_or_else(needs_worker);
        };
        let Some(filter) = self.fragment.downcast_ref::<FilterExec>() else { return Ok(rows) };
        let (predicate, wanted) = (filter.predicate().clone(), filter.schema().fields().len());
        let passing = async move {
            let rows = batch_filter(&rows, &predicate).map_err(from_datafusion)?;
            rows.project(&Vec::from_iter(0..wanted)).map_err(from_arrow)
        };
        execution.pools.run(passing).await
    }

    /// The rows that pass, or else all the rows of a `bare` scan, unless they are too many.
    async fn fetch(
        &self,
        bare: Option<&Arc<dyn ExecutionPlan>>,
        route: &Route,
        Execution { states, .. }: &Execution,
    ) -> Result<Option<RecordBatch>> {
        let (columns, zone) = (self.columns.clone(), states.zone.clone());
        let source = match bare {
            Some(_) => Source::new(route, Filter::default(), columns, zone),
            None => Source::new(route, route.filter.clone(), columns, zone)
                .with_excerpts(self.excerpts.clone(), route),
        };
        let leaf = LeafExec::new(source, bare.unwrap_or(&self.fragment).clone(), route, 1);
        let batches = leaf.execute(0, states.task.clone()).map_err(from_datafusion)?;
        match inputs::collect(&leaf.schema(), batches.map_err(from_datafusion)).await {
            // The other ways of running it can start again.
            Err(_) if route.stats.get().interrupted => Err(needs_worker()),
            rows => rows,
        }
    }
}
