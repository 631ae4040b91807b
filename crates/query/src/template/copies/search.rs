//! One copy of a table, and how a scan's predicates are checked on it.
//!
//! Most of its rows are shared with the copies before it, and are sorted by a column when a search first asks for some values
//! of that. The rows that have been written since lie apart, until they are many.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, BooleanBufferBuilder, Int64Array, RecordBatch,
    StringViewArray, UInt32Array, make_comparator,
};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{
    SortOptions, cast, concat_batches, filter_record_batch, sort, sort_to_indices, take,
};
use arrow::datatypes::{DataType, Schema, SchemaRef, TimeUnit};
use arrow::error::ArrowError;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::filter::FilterExec;
use trefoil_dialect::bounded::Footprint;
use trefoil_dialect::{POSITION, array_in, called};
use trefoil_model::{Stamp, Tag};
use trefoil_plan::nullable;
use trefoil_scan::operators::coded;
use trefoil_sql::failure::{from_arrow, from_datafusion};

use super::FEW_ROWS;
use crate::execution::needs_worker;

type Result<T> = std::result::Result<T, ArrowError>;

/// The rows that lie apart join the others once they are one in so many.
const RECENT_SHARE: usize = 32;
/// If an order leaves over one row in so many, it is quicker to check all.
const PICKED_SHARE: usize = 8;
/// So many rows are checked in one step, which may make so many bytes.
const STEP_ROWS: usize = 1 << 15;
const MAX_STEP_BYTES: usize = 32 << 20;

/// Some of a table's columns, as they were at one stamp.
#[derive(Clone)]
pub(super) struct TableCopy {
    pub read_at: Stamp,
    shared: Arc<Shared>,
    /// Those of the shared rows that it has.
    live: BooleanBuffer,
    recent: RecordBatch,
}

struct Shared {
    /// The position in the table of each.
    columns: Vec<usize>,
    rows: RecordBatch,
    /// The rows in the order of each column, with nulls first.
    orders: Vec<OnceLock<Result<UInt32Array>>>,
}

/// Some ranges of a column, outside which no row passes a predicate. Each has both its ends, or is open.
struct Probe {
    column: usize,
    lows: Option<ArrayRef>,
    highs: Option<ArrayRef>,
}

/// What a scan makes of a copy.
pub(in crate::template) struct Search {
    /// The table's columns that its predicate reads, and their schema. The first few are those of its result.
    columns: Vec<usize>,
    input: SchemaRef,
    output: SchemaRef,
    predicate: Option<(Arc<dyn PhysicalExpr>, Footprint)>,
    probes: Vec<Probe>,
}

impl TableCopy {
    pub fn new(read_at: Stamp, columns: Vec<usize>, rows: RecordBatch) -> Self {
        let (live, recent) =
            (BooleanBuffer::new_set(rows.num_rows()), RecordBatch::new_empty(rows.schema()));
        let orders = columns.iter().map(|_| OnceLock::new()).collect();
        Self { read_at, shared: Arc::new(Shared { columns, rows, orders }), live, recent }
    }

    pub fn columns(&self) -> &[usize] {
        &self.shared.columns
    }

    pub fn has(&self, columns: &[usize]) -> bool {
        columns.iter().all(|it| self.columns().contains(it))
    }

    /// About its rows.
    pub fn len(&self) -> usize {
        self.live.len() + self.recent.num_rows()
    }

    /// About its memory, once it has been sorted by a few columns.
    pub fn bytes(&self) -> u64 {
        let orders = size_of::<u32>() * self.live.len() * self.columns().len().min(4);
        let rows = [&self.shared.rows, &self.recent].map(RecordBatch::get_array_memory_size);
        (orders + rows[0] + rows[1]) as u64
    }

    pub fn shares_rows_with(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.shared, &other.shared)
    }

    pub fn unchanged_at(&self, read_at: Stamp) -> Self {
        Self { read_at, ..self.clone() }
    }

    /// The copy at a later stamp, at which the `rows` are all that have some `keys` in the column of a `tag`.
    pub fn with(
        &self,
        read_at: Stamp,
        (tag, keys): (usize, Vec<Tag>),
        rows: &RecordBatch,
    ) -> Result<Self> {
        let Shared { columns, rows: shared, .. } = &*self.shared;
        let (at, schema) = (self.shared.position_of(tag), shared.schema());
        let keys = sort(&array_of(&keys, shared.column(at).data_type())?, None)?;
        let probe = Probe { column: tag, lows: Some(keys.clone()), highs: Some(keys.clone()) };
        let (order, replaced) = self.shared.find(&probe)?;
        let mut live = BooleanBufferBuilder::new(self.live.len());
        live.append_buffer(&self.live);
        replaced.into_iter().flatten().for_each(|it| live.set_bit(order[it] as usize, false));

        let compare = make_comparator(&keys, self.recent.column(at), SortOptions::default())?;
        let stays = |row: usize| {
            let next = partition_point(0..keys.len(), |key| compare(key, row).is_lt());
            next == keys.len() || compare(next, row).is_ne()
        };
        let staying =
            BooleanArray::from(BooleanBuffer::collect_bool(self.recent.num_rows(), stays));
        let recent =
            concat_batches(&schema, [&filter_record_batch(&self.recent, &staying)?, rows])?;
        let live = live.finish();
        let changed = recent.num_rows() + live.len() - live.count_set_bits();
        if changed <= FEW_ROWS.max(live.len() / RECENT_SHARE) {
            let (shared, recent) = (self.shared.clone(), compacted(&recent)?);
            return Ok(Self { read_at, shared, live, recent });
        }
        let all = concat_batches(&schema, [&filter_record_batch(shared, &live.into())?, &recent])?;
        Ok(Self::new(read_at, columns.clone(), compacted(&all)?))
    }
}

impl Shared {
    fn position_of(&self, column: usize) -> usize {
        self.columns.iter().position(|&it| it == column).expect("a copy has the wanted columns")
    }

    /// The rows in the order of a probe's column, and where its ranges lie among those.
    fn find(&self, probe: &Probe) -> Result<(&[u32], Vec<Range<usize>>)> {
        let at = self.position_of(probe.column);
        let values = self.rows.column(at);
        let order = self.orders[at].get_or_init(|| sort_to_indices(values, None, None)).as_ref();
        let order = order.map_err(|it| ArrowError::ComputeError(it.to_string()))?.values();
        let comparator = |ends: &Option<ArrayRef>| {
            ends.as_ref().map(|it| make_comparator(values, it, SortOptions::default())).transpose()
        };
        let (with_low, with_high) = (comparator(&probe.lows)?, comparator(&probe.highs)?);
        let range = |range: usize| {
            let start = with_low.as_ref().map_or(0, |compare| {
                partition_point(0..order.len(), |it| compare(order[it] as usize, range).is_lt())
            });
            let end = with_high.as_ref().map_or(order.len(), |compare| {
                let is_within = |it: usize| compare(order[it] as usize, range).is_le();
                // Most ranges are short.
                let near = Some(start + 32).filter(|&it| it < order.len() && !is_within(it));
                partition_point(start..near.unwrap_or(order.len()), is_within)
            });
            start..end
        };
        let count = probe.lows.as_ref().or(probe.highs.as_ref()).map_or(1, |it| it.len());
        Ok((order, (0..count).map(range).collect()))
    }
}

impl Probe {
    fn of(predicate: &Expr, table: &Schema) -> Option<Self> {
        use Operator::{Eq, Gt, GtEq, Lt, LtEq};
        let (tested, op, values) = match predicate {
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
                (&**left, *op, right.as_literal()?.to_array().ok()?)
            }
            Expr::InList(list) if !list.negated => {
                let items = list.list.iter().map(|it| it.as_literal().cloned());
                let items = ScalarValue::iter_to_array(items.collect::<Option<Vec<_>>>()?);
                (&*list.expr, Eq, items.ok()?)
            }
            Expr::IsNotNull(position) => match called(position)? {
                (name, [key, array]) if name == POSITION.name() => (key, Eq, array_in(array)?),
                _ => return None,
            },
            _ => return None,
        };
        // A time outside the key is stored as an integer.
        let is_time = |ty: &DataType| matches!(ty, DataType::Timestamp(TimeUnit::Microsecond, _));
        let (column, is_cast) = match tested {
            Expr::Cast(cast) if is_time(cast.field.data_type()) => (cast.expr.try_as_col()?, true),
            other => (other.try_as_col()?, false),
        };
        let column = table.index_of(&column.name).ok()?;
        let (own, other) = (table.field(column).data_type(), values.data_type());
        let suits = match is_cast {
            true => *own == DataType::Int64 && is_time(other),
            false if own.is_string() => other.is_string() && op == Eq,
            false => own == other && (own.is_integer() || is_time(own)),
        };
        let values = suits.then(|| cast(&values, own).ok())??;
        let (lows, highs) = match op {
            Eq => (Some(values.clone()), Some(values)),
            Gt | GtEq => (Some(values), None),
            Lt | LtEq => (None, Some(values)),
            _ => return None,
        };
        Some(Self { column, lows, highs })
    }
}

impl Search {
    /// That for a `fragment`, which is a bare scan of some of a table's columns, or a filter of some `predicates` over one.
    pub fn new(
        (table, columns): (&Schema, &[usize]),
        (fragment, footprint): (&Arc<dyn ExecutionPlan>, Footprint),
        predicates: &[Expr],
    ) -> Self {
        let filter = fragment.downcast_ref::<FilterExec>();
        let parts = predicates.iter().flat_map(split_conjunction);
        Self {
            columns: columns.into(),
            input: nullable(&filter.map_or(fragment, FilterExec::input).schema()),
            output: nullable(&fragment.schema()),
            predicate: filter.map(|it| (it.predicate().clone(), footprint)),
            probes: parts.filter_map(|it| Probe::of(it, table)).collect(),
        }
    }

    /// The rows that pass, unless they are too wide to be checked here. Fails with [`needs_worker`] for over the `most`.
    pub(super) async fn run(
        &self,
        copy: &TableCopy,
        most: usize,
    ) -> trefoil_model::Result<Option<RecordBatch>> {
        let (mut found, mut count) = (Vec::new(), 0);
        for (rows, live) in self.candidates(copy).map_err(from_arrow)? {
            for start in (0..rows.num_rows()).step_by(STEP_ROWS) {
                if start > 0 {
                    tokio::task::yield_now().await;
                }
                let length = STEP_ROWS.min(rows.num_rows() - start);
                let (rows, live) = (rows.slice(start, length), live.slice(start, length));
                if self.predicate.as_ref().is_some_and(|it| it.1.bytes_for(&rows) > MAX_STEP_BYTES)
                {
                    return Ok(None);
                }
                let rows = self.passing(&rows, live).map_err(from_datafusion)?;
                count += rows.num_rows();
                (count <= most).then(|| found.push(rows)).ok_or_else(needs_worker)?;
            }
        }
        let all = concat_batches(&self.output, &found).map_err(from_arrow)?;
        // Whoever keeps a few rows must not keep all the table's text.
        compacted(&all).map(Some).map_err(from_arrow)
    }

    /// The shared rows that may pass, and the recent ones, each with those of them that the copy has.
    fn candidates(&self, copy: &TableCopy) -> Result<[(RecordBatch, BooleanBuffer); 2]> {
        let (shared, mut most, mut best) = (&*copy.shared, copy.live.len() / PICKED_SHARE, None);
        for probe in self.probes.iter().filter(|_| copy.len() > FEW_ROWS) {
            let (order, ranges) = shared.find(probe)?;
            let count = ranges.iter().map(Range::len).sum::<usize>();
            if count <= most {
                (most, best) = (count, Some((order, ranges)));
            }
        }
        let picks = best.map(|(order, ranges)| {
            let mut picks = Vec::from_iter(ranges.into_iter().flatten().map(|it| order[it]));
            picks.retain(|&row| copy.live.value(row as usize));
            picks.sort_unstable();
            picks.dedup();
            UInt32Array::from(picks)
        });
        let input = |rows: &RecordBatch, picks: Option<&UInt32Array>| {
            let column = |&column: &usize| {
                let values = rows.column(shared.position_of(column));
                picks.map_or(Ok(values.clone()), |picks| take(values, picks, None))
            };
            let columns = self.columns.iter().map(column).collect::<Result<_>>()?;
            coded::batch(&self.input, columns, picks.map_or(rows.num_rows(), |it| it.len()))
        };
        let live = picks.as_ref().map_or(copy.live.clone(), |it| BooleanBuffer::new_set(it.len()));
        let recent = BooleanBuffer::new_set(copy.recent.num_rows());
        Ok([(input(&shared.rows, picks.as_ref())?, live), (input(&copy.recent, None)?, recent)])
    }

    /// The result's columns of those `live` rows that pass.
    fn passing(
        &self,
        rows: &RecordBatch,
        live: BooleanBuffer,
    ) -> datafusion::common::Result<RecordBatch> {
        let mut wanted = BooleanArray::from(live);
        if let Some((predicate, _)) = &self.predicate {
            // A row that has been replaced must not make a query fail.
            let passes = predicate
                .evaluate(rows)
                .or_else(|_| predicate.evaluate_selection(rows, &wanted))?;
            let passes = cast(&passes.into_array_of_size(rows.num_rows())?, &DataType::Boolean)?;
            wanted = arrow::compute::and(passes.as_boolean(), &wanted)?;
        }
        let columns = rows.columns()[..self.output.fields().len()].to_vec();
        Ok(filter_record_batch(&coded::batch(&self.output, columns, rows.num_rows())?, &wanted)?)
    }
}

/// The first of some numbers that fails a test, which all before it pass.
fn partition_point(
    Range { mut start, mut end }: Range<usize>,
    passes: impl Fn(usize) -> bool,
) -> usize {
    while start < end {
        let middle = start.midpoint(end);
        (start, end) = if passes(middle) { (middle + 1, end) } else { (start, middle) };
    }
    start
}

/// The values of a tag, as its column would have them.
fn array_of(keys: &[Tag], ty: &DataType) -> Result<ArrayRef> {
    let integer = |key: &Tag| if let Tag::Integer(it) = *key { Some(it) } else { None };
    match ty.is_string() {
        true => cast(&StringViewArray::from_iter_values(keys.iter().map(Tag::to_string)), ty),
        false => cast(&Int64Array::from_iter(keys.iter().map(integer)), ty),
    }
}

/// The same rows, which keep no text but their own.
fn compacted(rows: &RecordBatch) -> Result<RecordBatch> {
    let compact = |column: &ArrayRef| match column.as_string_view_opt() {
        Some(texts) if !texts.data_buffers().is_empty() => Arc::new(texts.gc()) as ArrayRef,
        _ => column.clone(),
    };
    coded::batch(rows.schema_ref(), rows.columns().iter().map(compact).collect(), rows.num_rows())
}
