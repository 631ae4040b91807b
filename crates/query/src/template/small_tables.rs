//! Scans whose rows a node gathers whole, and the small tables that it keeps for them.
//!
//! Each query of a dashboard may look up other names in a table of metadata, which is seldom written
//! and whose replicas would decode all its text each time. So a node keeps the columns of such a table,
//! and checks a scan's predicates itself for as long as nothing is written to it.

use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::logical_expr::TableScan;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::filter::{FilterExec, batch_filter};
use futures::TryStreamExt;
use trefoil_dialect::bounded::Footprint;
use trefoil_model::{Filter, PartitionId, Result, Stamp};
use trefoil_plan::inputs;
use trefoil_plan::table::UserTable;
use trefoil_resources::{Cache, Share};
use trefoil_scan::leaf::{LeafExec, Source};
use trefoil_scan::route::Route;
use trefoil_scan::serve::footprint;
use trefoil_sql::failure::{from_arrow, from_datafusion};

use crate::execution::{Execution, needs_worker};

/// A table that has been written to within so many microseconds is likely to be again.
const QUIET: i64 = 5_000_000;
/// The most that checking a scan's predicates on a kept table may make.
const MAX_STEP_BYTES: usize = 32 << 20;

/// The partitions of a table, some of its columns, and the zone of its time.
type Key = (Vec<PartitionId>, Vec<usize>, Arc<str>);

/// Tables' rows, each with the stamp at which they were read. One that is too large has none.
#[derive(Clone)]
pub(super) struct SmallTables(Cache<Key, (Stamp, Option<RecordBatch>)>);

impl SmallTables {
    pub fn new(bytes: u64) -> Self {
        Self(Cache::new("small_tables", Share::Plans, bytes, 256 << 10))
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
}

impl Scanned {
    pub fn of(scan: &TableScan) -> Option<Self> {
        let table = UserTable::of(scan).filter(|_| scan.fetch.is_none())?;
        let (columns, fragment) =
            table.filtered(scan.projection.as_ref(), &scan.filters, |_, rows| rows).ok()?;
        let footprint = footprint::of(&fragment)?;
        Some(Self { place: table.place, columns, fragment, footprint })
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
        let kept = match tables {
            Some(tables) => self.kept(route, execution, tables).await?,
            None => None,
        };
        let Some(rows) = kept.filter(|rows| self.footprint.bytes_for(rows) <= MAX_STEP_BYTES)
        else {
            let rows = self.fetch(&self.fragment, route.filter.clone(), route, execution).await?;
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

    /// All the rows of the table, if the scan is of all of them, and they can be kept.
    async fn kept(
        &self,
        route: &Route,
        execution: &Execution,
        SmallTables(cache): &SmallTables,
    ) -> Result<Option<RecordBatch>> {
        let (all, stamp) = (
            Filter { value_ranges: route.filter.value_ranges.clone(), ..Filter::default() },
            route.stamp,
        );
        let partitions: Vec<_> = route.targets.iter().map(|target| target.partition).collect();
        let last_write = (route.filter == all && !partitions.is_empty())
            .then(|| execution.unchanged_since(&partitions));
        let Some(last_write) = last_write.flatten().filter(|it| it.0 <= stamp.0 - QUIET) else {
            return Ok(None);
        };
        let key = (partitions, self.columns.clone(), execution.states.zone.clone());
        if let Some((read_at, rows)) = cache.get(&key)
            && (last_write..=stamp).contains(&read_at)
        {
            return Ok(rows);
        }
        let bare = self.fragment.children().pop().unwrap_or(&self.fragment);
        let rows = self.fetch(bare, Filter::default(), route, execution).await?;
        let bytes = |rows: &RecordBatch| rows.get_array_memory_size() as u64;
        let kept = rows.clone().filter(|rows| bytes(rows) <= cache.capacity() / 2);
        let weight = super::weight::ENTRY_BYTES + kept.as_ref().map_or(0, bytes);
        cache.insert(key, (stamp, kept), weight);
        Ok(rows)
    }

    /// What the replicas make of the rows that pass a filter, unless that is too much.
    async fn fetch(
        &self,
        fragment: &Arc<dyn ExecutionPlan>,
        filter: Filter,
        route: &Route,
        Execution { states, .. }: &Execution,
    ) -> Result<Option<RecordBatch>> {
        let (columns, zone) = (self.columns.clone(), states.zone.clone());
        let leaf =
            LeafExec::new(Source::new(route, filter, columns, zone), fragment.clone(), route, 1);
        let batches = leaf.execute(0, states.task.clone()).map_err(from_datafusion)?;
        match inputs::collect(&leaf.schema(), batches.map_err(from_datafusion)).await {
            // The other ways of running it can start again.
            Err(_) if route.stats.get().interrupted => Err(needs_worker()),
            rows => rows,
        }
    }
}
