//! A node's own copies of the tables that queries look things up in: registers of assets, and logs of events.
//!
//! Each panel wants a few rows of such a table, picked by columns outside its key, and its replicas would decode all of it
//! each time. So a node keeps the columns that its queries read, and [searches](search) them itself. After a write it asks which
//! keys were touched, and reads only those again.

mod search;

use std::hash::BuildHasher;
use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use datafusion::physical_plan::ExecutionPlan;
use foldhash::quality::FixedState;
use futures::TryStreamExt;
use trefoil_model::{Filter, PartitionId, Result, Stamp, TableId, TagSet};
use trefoil_plan::inputs;
use trefoil_resources::{Cache, Share};
use trefoil_scan::leaf::{LeafExec, Source};
use trefoil_scan::route::Route;
use trefoil_scan::serve::ScanExec;
use trefoil_sql::failure::{from_arrow, from_datafusion};

use super::weight::ENTRY_BYTES;
use crate::execution::{Execution, needs_worker};
pub(super) use search::Search;
use search::TableCopy;

/// The fewest bytes that a row is expected to take.
const ROW_BYTES: u64 = 32;
/// A table of up to so many rows is read whole after a write, which takes one round trip and not two.
const FEW_ROWS: usize = 1024;
/// For so many microseconds, no more columns are tried of a table that has been found too large.
const REFUSAL: i64 = 600_000_000;

/// A table, and the zone of its times.
type Key = (TableId, Arc<str>);

#[derive(Clone, Default)]
struct Kept {
    /// Those that its copies were read from.
    partitions: Vec<PartitionId>,
    /// The latest, and then the one before, for a query that took its stamp a little earlier.
    copies: Vec<Arc<TableCopy>>,
    /// When it was last found too large.
    refused_at: Option<Stamp>,
}

/// The copies, and the locks that let one query at a time bring a table's up to date.
#[derive(Clone)]
pub(crate) struct Copies(Cache<Key, Arc<Kept>>, Arc<[tokio::sync::Mutex<()>; 16]>);

/// What a query wants of a table.
pub(super) struct Wanted<'a> {
    /// It is to all of the table's partitions.
    pub route: &'a Route,
    /// All the table's columns, and the positions of those that are read.
    pub schema: &'a SchemaRef,
    pub columns: &'a [usize],
    /// Those at which the table is as the query sees it.
    pub stamps: RangeInclusive<Stamp>,
    pub execution: &'a Execution,
}

impl Kept {
    fn is_refused(&self, now: Stamp) -> bool {
        self.refused_at.is_some_and(|it| now.0 < it.0.saturating_add(REFUSAL))
    }

    /// The latest copy with the wanted columns that is no later than the query.
    fn before(&self, wanted: &Wanted) -> Option<&Arc<TableCopy>> {
        self.copies.iter().find(|it| it.has(wanted.columns) && it.read_at <= wanted.route.stamp)
    }
}

impl Copies {
    pub(super) fn new() -> Self {
        Self(Cache::new("table_copies", Share::Tiles, Self::bytes(), 1 << 20), Arc::default())
    }

    /// Their part of the memory for tiles.
    pub fn bytes() -> u64 {
        Share::Tiles.bytes() / 16
    }

    /// Whether a table may have a copy, as far as is known.
    pub(super) fn admits(&self, table: TableId, zone: &Arc<str>, now: Stamp) -> bool {
        let kept = self.0.peek(&(table, zone.clone()));
        kept.is_none_or(|it| !it.is_refused(now) || !it.copies.is_empty())
    }

    /// Whether there is a copy for a query, though it may lack the last writes.
    pub(super) fn has(&self, wanted: &Wanted) -> bool {
        self.kept(wanted).before(wanted).is_some()
    }

    /// What a search finds in the table as a query sees it, unless that is too large for a copy, or the query too old.
    /// Fails with [`needs_worker`] if it finds more than the `most` rows.
    pub(super) async fn search(
        &self,
        wanted: &Wanted<'_>,
        search: &Arc<Search>,
        most: usize,
    ) -> Result<Option<RecordBatch>> {
        let Some(copy) = self.current(wanted).await? else { return Ok(None) };
        let (search, is_quick) = (search.clone(), copy.len() <= FEW_ROWS);
        let rows = async move { search.run(&copy, most).await };
        if is_quick { rows.await } else { wanted.execution.pools.run(rows).await }
    }

    async fn current(&self, wanted: &Wanted<'_>) -> Result<Option<Arc<TableCopy>>> {
        let current = |kept: &Kept| {
            kept.before(wanted).filter(|it| wanted.stamps.contains(&it.read_at)).cloned()
        };
        if let Some(copy) = current(&self.kept(wanted)) {
            return Ok(Some(copy));
        }
        let Self(cache, locks) = self;
        let lock = FixedState::default().hash_one(wanted.route.entry.id) as usize % locks.len();
        let _turn = locks[lock].lock().await;
        let (mut kept, stamp) = (Kept::clone(&self.kept(wanted)), wanted.route.stamp);
        if let Some(copy) = current(&kept) {
            return Ok(Some(copy));
        }
        let (earlier, latest) = (kept.before(wanted).cloned(), kept.copies.first().cloned());
        let is_overtaken = latest.as_ref().is_some_and(|it| it.read_at > stamp);
        if earlier.is_none() && (is_overtaken || kept.is_refused(stamp)) {
            return Ok(None);
        }
        let most_bytes = cache.capacity() / 2;
        let mut copy = match earlier.filter(|it| it.len() > FEW_ROWS) {
            Some(earlier) => wanted.after(earlier, most_bytes).await?,
            None => None,
        };
        if copy.is_none() && wanted.route.rows <= most_bytes / ROW_BYTES {
            let mut columns = wanted.columns.to_vec();
            columns.extend(wanted.route.entry.table.tags.first());
            columns.extend(latest.as_ref().map_or(&[][..], |it| it.columns()));
            columns.retain(|&it| it < wanted.schema.fields().len());
            columns.sort_unstable();
            columns.dedup();
            let rows = wanted.fetch(Filter::default(), &columns, most_bytes).await?;
            copy = rows.map(|rows| TableCopy::new(stamp, columns, rows));
        }
        let copy = copy.filter(|it| it.bytes() <= most_bytes).map(Arc::new);
        match &copy {
            _ if is_overtaken => return Ok(copy),
            Some(copy) => {
                let before = latest.filter(|it| it.len() <= FEW_ROWS || it.shares_rows_with(copy));
                kept.copies = Vec::from_iter([copy.clone()].into_iter().chain(before));
            }
            None => {
                // One that has outgrown its room would be read again after every write.
                kept.copies.retain(|it| !it.has(wanted.columns));
                kept.refused_at = Some(stamp);
            }
        }
        let bytes = ENTRY_BYTES + kept.copies.first().map_or(0, |it| it.bytes());
        cache.insert(wanted.key(), Arc::new(kept), bytes);
        Ok(copy)
    }

    fn kept(&self, wanted: &Wanted) -> Arc<Kept> {
        let partitions = || wanted.route.targets.iter().map(|it| it.partition);
        let none = || Arc::new(Kept { partitions: partitions().collect(), ..Kept::default() });
        let kept = self.0.get(&wanted.key());
        kept.filter(|it| partitions().eq(it.partitions.iter().copied())).unwrap_or_else(none)
    }
}

impl Wanted<'_> {
    fn key(&self) -> Key {
        (self.route.entry.id, self.execution.states.zone.clone())
    }

    /// An earlier copy with the writes since, if the replicas can say which keys those were to.
    async fn after(&self, earlier: Arc<TableCopy>, most_bytes: u64) -> Result<Option<TableCopy>> {
        let (route, stamp) = (self.route, self.route.stamp);
        let is_known = earlier.columns().iter().all(|&it| it < self.schema.fields().len());
        let tag = route.entry.table.tags.first().filter(|&&it| is_known && earlier.has(&[it]));
        let Some(&tag) = tag else { return Ok(None) };
        let Some(keys) = route.replicas.clone().touched(route, tag, earlier.read_at).await else {
            return Ok(None);
        };
        if keys.is_empty() {
            return Ok(Some(earlier.unchanged_at(stamp)));
        }
        let filter = Filter { tags: [(tag, TagSet::of(keys.clone()))].into(), ..Filter::default() };
        let Some(rows) = self.fetch(filter, earlier.columns(), most_bytes).await? else {
            return Ok(None);
        };
        let later = async move { earlier.with(stamp, (tag, keys), &rows).map_err(from_arrow) };
        self.execution.pools.run(later).await.map(Some)
    }

    async fn fetch(
        &self,
        filter: Filter,
        columns: &[usize],
        most_bytes: u64,
    ) -> Result<Option<RecordBatch>> {
        let schema = Arc::new(self.schema.project(columns).map_err(from_arrow)?);
        let source = Source::new(self.route, filter, columns.into(), self.key().1);
        let most = [most_bytes / ROW_BYTES, most_bytes].map(|it| it as usize);
        let leaf = LeafExec::new(source, Arc::new(ScanExec::placeholder(schema)), self.route, 1);
        gather(leaf, self.route, self.execution, most).await
    }
}

/// All the rows of a leaf with one lane, unless they are more than the `most` rows or bytes.
pub(super) async fn gather(
    leaf: LeafExec,
    route: &Route,
    execution: &Execution,
    most: [usize; 2],
) -> Result<Option<RecordBatch>> {
    let batches = leaf.execute(0, execution.states.task.clone()).map_err(from_datafusion)?;
    match inputs::collect_up_to(most, &leaf.schema(), batches.map_err(from_datafusion)).await {
        // The other ways of running it can start again.
        Err(_) if route.stats.get().interrupted => Err(needs_worker()),
        rows => rows,
    }
}
