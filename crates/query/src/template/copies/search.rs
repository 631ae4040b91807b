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
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};
use datafusion::physical_expr::{PhysicalExpr, conjunction_opt};
use datafusion::physical_plan::ExecutionPlan;
use trefoil_dialect::bounded::{self, Footprint};
use trefoil_dialect::{POSITION, array_in, called};
use trefoil_model::{Stamp, Tag};
use trefoil_plan::nullable;
use trefoil_scan::operators::coded;
use trefoil_sql::failure::{from_arrow, from_datafusion};

use super::FEW_ROWS;
use crate::execution::needs_worker;

type Result<T> = std::result::Result<T, ArrowError>;
type Predicate = Arc<dyn PhysicalExpr>;

/// The rows that lie apart join the others once they are one in so many.
const RECENT_SHARE: usize = 32;
/// To pick a row by an order takes about as long as to check so many, and to rule one out by a second order as long as one in so many.
const PICKING: usize = 4;
/// To check a row against a list of up to so many values is as quick as against one.
const FEW_VALUES: usize = 8;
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
    /// Whether all the rows within them pass.
    is_exact: bool,
}

/// Some rows, those of them that a copy has, and what those must yet pass.
type Candidates = (RecordBatch, BooleanBuffer, Option<Predicate>);

/// What a scan makes of a copy.
pub(in crate::template) struct Search {
    /// The table's columns that its predicate reads, and their schema. The first few are those of its result.
    columns: Vec<usize>,
    input: SchemaRef,
    output: SchemaRef,
    /// The predicate's conjuncts.
    tests: Vec<(Predicate, Option<Probe>)>,
    footprint: Footprint,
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
        let probe = Probe {
            column: tag,
            lows: Some(keys.clone()),
            highs: Some(keys.clone()),
            is_exact: true,
        };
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
        // Long lists are in order, and most ranges are short.
        let mut last_end = 0usize;
        let range = |range: usize| {
            let start = with_low.as_ref().map_or(0, |compare| {
                let is_below = |it: usize| compare(order[it] as usize, range).is_lt();
                match last_end.checked_sub(1).is_some_and(is_below) {
                    true => near_partition_point(last_end..order.len(), is_below),
                    false => partition_point(0..order.len(), is_below),
                }
            });
            last_end = with_high.as_ref().map_or(order.len(), |compare| {
                let is_within = |it: usize| compare(order[it] as usize, range).is_le();
                near_partition_point(start..order.len(), is_within)
            });
            start..last_end
        };
        Ok((order, (0..probe.ranges()).map(range).collect()))
    }
}

impl Probe {
    fn ranges(&self) -> usize {
        self.lows.as_ref().or(self.highs.as_ref()).map_or(1, |it| it.len())
    }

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
        let is_exact = op == Eq && values.null_count() == 0;
        let (lows, highs) = match op {
            Eq => (Some(values.clone()), Some(values)),
            Gt | GtEq => (Some(values), None),
            Lt | LtEq => (None, Some(values)),
            _ => return None,
        };
        Some(Self { column, lows, highs, is_exact })
    }
}

impl Search {
    /// That for a `fragment`, which is a bare scan of some of a table's columns, or a filter of some `predicates` over one.
    pub fn new(
        (table, columns): (&Schema, &[usize]),
        (fragment, footprint): (&Arc<dyn ExecutionPlan>, Footprint),
        predicates: &[Expr],
    ) -> Option<Self> {
        let input = nullable(&table.project(columns).ok()?);
        let names = DFSchema::try_from(input.clone()).ok()?;
        let test = |test| Some((bounded::lower(test, &names)?, Probe::of(test, table)));
        let tests =
            predicates.iter().flat_map(split_conjunction).map(test).collect::<Option<_>>()?;
        let output = nullable(&fragment.schema());
        Some(Self { columns: columns.into(), input, output, tests, footprint })
    }

    /// The rows that pass, unless they are too wide to be checked here. Fails with [`needs_worker`] for over the `most`.
    pub(super) async fn run(
        &self,
        copy: &TableCopy,
        most: usize,
    ) -> trefoil_model::Result<Option<RecordBatch>> {
        let (mut found, mut count) = (Vec::new(), 0);
        for (rows, live, predicate) in self.candidates(copy).map_err(from_arrow)? {
            for start in (0..rows.num_rows()).step_by(STEP_ROWS) {
                if start > 0 {
                    tokio::task::yield_now().await;
                }
                let length = STEP_ROWS.min(rows.num_rows() - start);
                let (rows, live) = (rows.slice(start, length), live.slice(start, length));
                if self.footprint.bytes_for(&rows) > MAX_STEP_BYTES {
                    return Ok(None);
                }
                let rows = self.passing(&rows, live, &predicate).map_err(from_datafusion)?;
                count += rows.num_rows();
                (count <= most).then(|| found.push(rows)).ok_or_else(needs_worker)?;
            }
        }
        let all = concat_batches(&self.output, &found).map_err(from_arrow)?;
        // Whoever keeps a few rows must not keep all the table's text.
        compacted(&all).map(Some).map_err(from_arrow)
    }

    /// The shared rows that may pass, and the recent ones.
    fn candidates(&self, copy: &TableCopy) -> Result<[Candidates; 2]> {
        let (shared, mut found) = (&*copy.shared, Vec::new());
        for (at, (_, probe)) in self.tests.iter().enumerate() {
            let Some(probe) = probe.as_ref().filter(|_| copy.len() > FEW_ROWS) else { continue };
            let (order, ranges) = shared.find(probe)?;
            found.push((ranges.iter().map(Range::len).sum::<usize>(), at, probe, order, ranges));
        }
        let (all, fewest) = (copy.live.len(), found.iter().map(|it| it.0).min().unwrap_or(0));
        let is_dear = |probe: &Probe| probe.ranges() > FEW_VALUES;
        let repays = fewest * PICKING <= all || found.iter().any(|it| is_dear(it.2));
        found.retain(|it| repays && (it.0 <= fewest * PICKING || is_dear(it.2)));

        let mut picked = copy.live.clone();
        for (.., order, ranges) in &found {
            let mut within = BooleanBufferBuilder::new(all);
            within.append_n(all, false);
            let rows = ranges.iter().flat_map(|range| &order[range.clone()]);
            rows.for_each(|&row| within.set_bit(row as usize, true));
            picked = &picked & &within.finish();
        }
        let picks =
            (!found.is_empty()).then(|| UInt32Array::from_iter_values(picked.set_indices_u32()));
        let predicate = |is_settled: &dyn Fn(usize) -> bool| {
            let tests = self.tests.iter().enumerate().filter(|it| !is_settled(it.0));
            conjunction_opt(tests.map(|(_, test)| test.0.clone()))
        };
        let rest = predicate(&|at| found.iter().any(|it| it.1 == at && it.2.is_exact));
        let input = |rows: &RecordBatch, picks: Option<&UInt32Array>| {
            let column = |&column: &usize| {
                let values = rows.column(shared.position_of(column));
                picks.map_or(Ok(values.clone()), |picks| take(values, picks, None))
            };
            let columns = self.columns.iter().map(column).collect::<Result<_>>()?;
            coded::batch(&self.input, columns, picks.map_or(rows.num_rows(), |it| it.len()))
        };
        let live = picks.as_ref().map_or(picked, |it| BooleanBuffer::new_set(it.len()));
        let recent = BooleanBuffer::new_set(copy.recent.num_rows());
        Ok([
            (input(&shared.rows, picks.as_ref())?, live, rest),
            (input(&copy.recent, None)?, recent, predicate(&|_| false)),
        ])
    }

    /// The result's columns of those `live` rows that pass.
    fn passing(
        &self,
        rows: &RecordBatch,
        live: BooleanBuffer,
        predicate: &Option<Predicate>,
    ) -> datafusion::common::Result<RecordBatch> {
        let mut wanted = BooleanArray::from(live);
        if let Some(predicate) = predicate {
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

/// The same, in steps that grow from the start.
fn near_partition_point(
    Range { mut start, end }: Range<usize>,
    passes: impl Fn(usize) -> bool,
) -> usize {
    let mut step = 1;
    while start + step <= end && passes(start + step - 1) {
        (start, step) = (start + step, 4 * step);
    }
    partition_point(start..end.min(start + step - 1), passes)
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
