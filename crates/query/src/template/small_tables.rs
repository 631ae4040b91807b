//! Scans whose rows a node gathers whole, and what it keeps of them.
//!
//! A scan that picks its rows by columns outside the key is run on the node's [copy](super::copies) of the table, if that has no
//! time in its key or is seldom written. Of a join's other small sides a node keeps the rows that passed, until a partition of
//! theirs is written to. Such a side is then read once for its inputs, its join and all the panels that follow.

use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use datafusion::logical_expr::{Expr, TableScan};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::filter::FilterExec;
use trefoil_model::{Filter, PartitionId, Result, Stamp, TimeRange};
use trefoil_plan::table::UserTable;
use trefoil_plan::{inputs, spans};
use trefoil_scan::leaf::{Excerpts, LeafExec, Source};
use trefoil_scan::route::Route;
use trefoil_scan::serve::footprint;

use super::copies::{Copies, Search, Wanted, gather};
use super::results::{self, Kept, Results};
use super::weight;
use crate::execution::{Execution, needs_worker};

/// A table that has been written to within so many microseconds is likely to be again.
const QUIET: i64 = 5_000_000;

/// All that the rows of a scan depend on, but for those of its partitions.
#[derive(PartialEq, Eq, Hash)]
pub(super) struct ScanKey {
    partitions: Vec<PartitionId>,
    /// Those that it reads, and how many of them it gives.
    columns: (Vec<usize>, usize),
    zone: Arc<str>,
    filter: Filter,
    predicates: Vec<Expr>,
}

#[derive(Clone)]
pub(super) struct SmallTables {
    pub results: Results,
    pub copies: Copies,
}

impl SmallTables {
    pub fn new(results: Results) -> Self {
        Self { results, copies: Copies::new() }
    }
}

/// Whether a filter leaves all rows to be checked.
pub(super) fn is_whole(filter: &Filter) -> bool {
    filter.time == TimeRange::default() && filter.tags.is_empty() && filter.tests.is_empty()
}

/// The rows of a scan that pass its residual predicates.
pub(super) struct Scanned {
    pub place: usize,
    /// The table's columns, and those that the fragment reads.
    schema: SchemaRef,
    columns: Vec<usize>,
    /// A bare scan of those, or a filter over one.
    fragment: Arc<dyn ExecutionPlan>,
    /// The same, for a copy.
    search: Arc<Search>,
    is_ordinary: bool,
    /// Its predicates, if the rows that pass those are worth keeping.
    predicates: Option<Vec<Expr>>,
    excerpts: Option<Arc<Excerpts>>,
}

impl Scanned {
    pub fn of(scan: &TableScan) -> Option<Self> {
        let table = UserTable::of(scan).filter(|_| scan.fetch.is_none())?;
        let (columns, fragment) =
            table.filtered(scan.projection.as_ref(), &scan.filters, |_, rows| rows).ok()?;
        let (schema, footprint) = (scan.source.schema(), footprint::of(&fragment)?);
        let excerpts = spans::excerpts(&table.entry.table, &scan.filters);
        Some(Self {
            place: table.place,
            search: Arc::new(Search::new(
                (&schema, &columns),
                (&fragment, footprint),
                &scan.filters,
            )?),
            is_ordinary: table.is_ordinary(),
            predicates: (table.is_joined() && excerpts.is_none()).then(|| scan.filters.clone()),
            schema,
            columns,
            fragment,
            excerpts,
        })
    }

    /// About how many of a route's rows it has to read.
    pub fn rows(&self, route: &Route) -> u64 {
        self.excerpts.as_ref().map_or(route.rows, |it| it.rows(route))
    }

    pub fn has_predicates(&self) -> bool {
        self.fragment.is::<FilterExec>()
    }

    /// If it is to be run on a copy: whether the node has that already.
    pub fn has_copy(
        &self,
        route: &Route,
        execution: &Execution,
        tables: &SmallTables,
    ) -> Option<bool> {
        Some(tables.copies.has(&self.of_copy(route, execution, tables)?))
    }

    fn of_copy<'a>(
        &'a self,
        route: &'a Route,
        execution: &'a Execution,
        tables: &SmallTables,
    ) -> Option<Wanted<'a>> {
        let stamps = is_whole(&route.filter).then(|| unchanged(route, execution))??;
        let suits = self.is_ordinary || is_quiet(&stamps) && route.rows <= inputs::MAX_ROWS as u64;
        (suits && tables.copies.admits(route.entry.id, &execution.states.zone, route.stamp))
            .then_some(Wanted {
                route,
                schema: &self.schema,
                columns: &self.columns,
                stamps,
                execution,
            })
    }

    /// Its rows. Fails with [`needs_worker`] if they are over the `most`.
    pub async fn read(
        &self,
        (route, most): (&Route, usize),
        execution: &Execution,
        tables: Option<&SmallTables>,
    ) -> Result<RecordBatch> {
        let Some(tables) = tables else { return self.fetch((route, most), execution).await };
        // The replicas keep their results only until a table is written to.
        if let Some(wanted) = self.of_copy(route, execution, tables)
            && let most = if is_quiet(&wanted.stamps) { most } else { inputs::MAX_ROWS }
            && let Some(rows) = Box::pin(tables.copies.search(&wanted, &self.search, most)).await?
        {
            return Ok(rows);
        }
        // Readings are written to all the time, and each refresh has other times.
        let stamps = unchanged(route, execution)
            .filter(|it| is_quiet(it) || route.filter.time == TimeRange::default());
        let Some((stamps, predicates)) = stamps.zip(self.predicates.clone()) else {
            return self.fetch((route, most), execution).await;
        };
        let key = ScanKey {
            partitions: route.targets.iter().map(|target| target.partition).collect(),
            columns: (self.columns.clone(), self.fragment.schema().fields().len()),
            zone: execution.states.zone.clone(),
            filter: route.filter.clone(),
            predicates,
        };
        let key_bytes = weight::ENTRY_BYTES + weight::of_scan(&key.filter, &key.predicates);
        let (results, source) = (&tables.results, results::Source::Scan(key.into()));
        if let Some(Kept::Scan(rows)) = results.get(&source, &stamps) {
            return Ok(rows);
        }
        let rows = self.fetch((route, most), execution).await?;
        let bytes = rows.get_array_memory_size() as u64 + key_bytes;
        if bytes <= results.most_bytes() {
            results.insert(source, route.stamp, Kept::Scan(rows.clone()), bytes);
        }
        Ok(rows)
    }

    async fn fetch(
        &self,
        (route, most): (&Route, usize),
        execution: &Execution,
    ) -> Result<RecordBatch> {
        let (columns, zone) = (self.columns.clone(), execution.states.zone.clone());
        let source = Source::new(route, route.filter.clone(), columns, zone)
            .with_excerpts(self.excerpts.clone(), route);
        let leaf = LeafExec::new(source, self.fragment.clone(), route, 1);
        gather(leaf, route, execution, [most, inputs::MAX_BYTES]).await?.ok_or_else(needs_worker)
    }
}

/// The stamps at which a route's partitions have the rows that it sees, if rows that were read before may be used.
fn unchanged(route: &Route, execution: &Execution) -> Option<RangeInclusive<Stamp>> {
    let partitions = Vec::from_iter(route.targets.iter().map(|target| target.partition));
    (!partitions.is_empty()).then(|| Some(execution.unchanged_since(&partitions)?..=route.stamp))?
}

fn is_quiet(stamps: &RangeInclusive<Stamp>) -> bool {
    stamps.start().0 <= stamps.end().0 - QUIET
}
