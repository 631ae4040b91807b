//! The bottom of a fragment: threads that take morsels from one queue until it is empty.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::{DataType, FieldRef, SchemaRef, TimestampMicrosecondType};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{DataFusionError, Result, internal_err, resources_err};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr};
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType, SchedulingType};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PlanProperties,
};
use futures::{TryStreamExt, stream};
use parking_lot::Mutex;
use trefoil_dialect::bounded::Footprint;
use trefoil_model::{Cost, Error, Filter, PartitionId};
use trefoil_router::{Class, SMALL, price};
use trefoil_sql::failure::into_datafusion;
use trefoil_store::{Morsel, View};

use super::loans::{Loan, Loans};
use super::read_ahead::ReadAhead;
use super::tag_tests;
use crate::messages::{Failure, Fragment, Scan, Work};
use crate::operators::coded;
use crate::pools;
pub(super) use crate::scheduler::TURN;

/// A fragment cannot be stopped within a batch. So it is given rows of which it makes about this
/// much, or else a single row of which it makes no more than the second figure.
const STEP_BYTES: usize = 8 << 20;
const MAX_ROW_BYTES: usize = 256 << 20;
const PUT_OFF_PRICE: Duration = SMALL.saturating_mul(2);

/// A morsel, with what keeps room for its replica's series.
type Piece = (PartitionId, Morsel, Loan);

/// The morsels of one request, of all its partitions.
///
/// To plan a partition takes its series. So only a few dormant ones are planned at first, and the
/// others one at a time, when there is nothing else left to read.
pub(crate) struct Morsels {
    waiting: Mutex<VecDeque<Piece>>,
    put_off: tokio::sync::Mutex<VecDeque<(PartitionId, View)>>,
    scan: Arc<Scan>,
    columns: Vec<usize>,
    loans: Arc<Loans>,
    /// That of the fragment which reads them.
    footprint: Footprint,
    pub blocks_taken: AtomicU64,
    /// The partitions whose replicas could not be read.
    pub unreadable: Mutex<Vec<PartitionId>>,
}

impl Morsels {
    pub fn new(
        scan: Arc<Scan>,
        columns: &[usize],
        footprint: Footprint,
        loans: Arc<Loans>,
    ) -> Self {
        let (waiting, put_off, blocks_taken, unreadable) = Default::default();
        let columns = columns.to_vec();
        Self { waiting, put_off, scan, columns, loans, footprint, blocks_taken, unreadable }
    }

    /// Adds the replicas to read. Returns those that cannot be.
    pub async fn add(&mut self, views: Vec<(PartitionId, View)>) -> Result<(), Failure> {
        let (mut advance, mut failure) = (Some(self.loans.advance()), None::<Failure>);
        for (partition, view) in views {
            let is_awake = !view.is_dormant();
            if !is_awake {
                advance = advance.and_then(|left| left.checked_sub(view.series_bytes()));
            }
            let is_first = self.waiting.get_mut().is_empty() && self.put_off.get_mut().is_empty();
            let is_due = is_awake || is_first || advance.is_some();
            let outcome = match is_due.then(|| self.loans.try_take(partition, &view)).flatten() {
                Some(loan) => self.plan((partition, &view), &self.scan.filter, loan).await,
                None => {
                    view.check_scan(self.scan.stamp_of(partition, &view), &self.columns).map(|()| {
                        self.put_off.get_mut().push_back((partition, view));
                    })
                }
            };
            if let Err(error) = outcome {
                failure.get_or_insert(error.into()).partitions.push(partition);
            }
        }
        failure.map_or(Ok(()), Err)
    }

    /// How many threads it could keep busy, and about how long it would take one.
    pub fn size(&mut self) -> (usize, Duration) {
        let (waiting, put_off) = (self.waiting.get_mut(), self.put_off.get_mut());
        let cost: Cost = waiting.iter().map(|(_, morsel, _)| morsel.cost()).sum();
        // Nothing is known of those that were put off, except that they are not small.
        let count = if put_off.is_empty() { waiting.len() } else { usize::MAX };
        (count, price(cost) + PUT_OFF_PRICE * put_off.len() as u32)
    }

    /// Drops those that have not been taken.
    pub fn clear(&self) {
        self.waiting.lock().clear();
    }

    /// Adds the morsels of a replica's rows that pass a filter.
    pub async fn plan(
        &self,
        (partition, view): (PartitionId, &View),
        filter: &Filter,
        loan: Loan,
    ) -> trefoil_model::Result<()> {
        tag_tests::evaluate(filter, view).await;
        let parts = match &self.scan.work {
            Work::Fragment(Fragment { excerpts: Some(it), .. }) => {
                it.of(filter).map(Cow::Owned).collect()
            }
            _ => vec![Cow::Borrowed(filter)],
        };
        let (mut morsels, mut turn_began) = (Vec::new(), Instant::now());
        for part in parts {
            if turn_began.elapsed() > TURN {
                tokio::task::yield_now().await;
                turn_began = Instant::now();
            }
            let plan = || view.scan(self.scan.stamp_of(partition, view), &part, &self.columns);
            morsels.extend(ReadAhead::new(view.has_buffered_rows()).plan(plan).await?);
        }
        let morsels = morsels.into_iter();
        self.waiting.lock().extend(morsels.map(|morsel| (partition, morsel, loan.clone())));
        Ok(())
    }

    /// The caller must hold no other, since it may wait for the memory of those that have been taken.
    async fn take(&self) -> Result<Option<Piece>> {
        let next = || {
            let piece = self.waiting.lock().pop_front()?;
            self.blocks_taken.fetch_add(piece.1.blocks(), Relaxed);
            Some(piece)
        };
        if let piece @ Some(_) = next() {
            return Ok(piece);
        }
        let mut put_off = self.put_off.lock().await;
        loop {
            if let piece @ Some(_) = next() {
                return Ok(piece);
            }
            // It stays in the queue until it is planned, in case this thread's stream is dropped meanwhile.
            let Some((partition, view)) = put_off.front().cloned() else { return Ok(None) };
            let planned = async {
                let loan = self.loans.take(partition, &view).await?;
                self.plan((partition, &view), &self.scan.filter, loan).await
            };
            planned.await.map_err(|error| self.blame(partition, error))?;
            put_off.pop_front();
            tokio::task::yield_now().await;
        }
    }

    pub fn blame(&self, partition: PartitionId, error: Error) -> DataFusionError {
        self.unreadable.lock().push(partition);
        into_datafusion(error)
    }
}

/// Reads a replica's rows. On the gateway it only holds the place.
pub struct ScanExec {
    properties: Arc<PlanProperties>,
    morsels: Option<Arc<Morsels>>,
    /// Which of a local plan's scans it holds the place of.
    pub(super) side: u8,
}

impl ScanExec {
    /// A scan with these columns and nothing to read, on which to build a fragment.
    pub fn placeholder(schema: SchemaRef) -> Self {
        Self::new(schema, None, 1)
    }

    pub(crate) fn of_side(schema: SchemaRef, side: u8) -> Self {
        Self { side, ..Self::placeholder(schema) }
    }

    /// Another lane, whose batches `may_be_coded`.
    pub fn read(&self, may_be_coded: bool) -> Result<SendableRecordBatchStream> {
        let Some(morsels) = self.morsels.clone() else {
            return internal_err!("a scan was run away from its replicas");
        };
        let reader = Reader {
            schema: self.schema(),
            morsels,
            may_be_coded,
            current: None,
            ahead: None,
            rest: None,
            turn_began: Instant::now(),
        };
        let batches = stream::try_unfold(reader, Reader::next);
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }

    pub(crate) fn new(schema: SchemaRef, morsels: Option<Arc<Morsels>>, lanes: usize) -> Self {
        Self { properties: unordered(schema, lanes), morsels, side: 0 }
    }
}

/// The properties of rows that come in `lanes` streams, in no order that can be relied on.
pub(crate) fn unordered(schema: SchemaRef, lanes: usize) -> Arc<PlanProperties> {
    let properties = PlanProperties::new(
        EquivalenceProperties::new(schema),
        Partitioning::UnknownPartitioning(lanes),
        EmissionType::Incremental,
        Boundedness::Bounded,
    );
    Arc::new(properties.with_scheduling_type(SchedulingType::Cooperative))
}

struct Reader {
    schema: SchemaRef,
    morsels: Arc<Morsels>,
    may_be_coded: bool,
    current: Option<Piece>,
    ahead: Option<ReadAhead>,
    /// The rows of the last batch that have yet to be given.
    rest: Option<RecordBatch>,
    turn_began: Instant,
}

/// As many of the rows as a fragment can work on in one short step, and any others.
fn step_of(
    batch: RecordBatch,
    footprint: &Footprint,
) -> Result<(RecordBatch, Option<RecordBatch>)> {
    let mut step = batch.clone();
    while let bytes @ STEP_BYTES.. = footprint.bytes_for(&step) {
        match step.num_rows() {
            2.. => step = step.slice(0, step.num_rows() / 2),
            _ if bytes <= MAX_ROW_BYTES => break,
            _ => return resources_err!("a row's text is too long to be copied so often"),
        }
    }
    let (given, all) = (step.num_rows(), batch.num_rows());
    Ok((step, (given < all).then(|| batch.slice(given, all - given))))
}

/// The same rows, a [step](step_of) at a time.
pub(super) fn in_steps(
    batches: SendableRecordBatchStream,
    footprint: Footprint,
) -> SendableRecordBatchStream {
    let steps = move |batch| {
        stream::try_unfold(Some(batch), move |rest: Option<RecordBatch>| {
            std::future::ready(rest.map(|rows| step_of(rows, &footprint)).transpose())
        })
    };
    Box::pin(RecordBatchStreamAdapter::new(batches.schema(), batches.map_ok(steps).try_flatten()))
}

impl Reader {
    async fn next(mut self) -> Result<Option<(RecordBatch, Self)>> {
        loop {
            if self.turn_began.elapsed() > TURN {
                tokio::task::yield_now().await;
                self.turn_began = Instant::now();
                // What a scan holds on its way is in no pool.
                if pools::class() == Class::Analyst && trefoil_resources::is_exhausted() {
                    return resources_err!("a node that this query reads is out of memory");
                }
            }
            if let Some(batch) = self.rest.take() {
                let step;
                (step, self.rest) = step_of(batch, &self.morsels.footprint)?;
                return Ok(Some((step, self)));
            }
            if self.current.is_none() {
                self.current = self.morsels.take().await?;
            }
            let Some((partition, morsel, loan)) = &mut self.current else { return Ok(None) };
            if loan.is_empty()
                && let Some(bytes) = morsel.series_to_load()
            {
                let taken = self.morsels.loans.take_bytes(*partition, bytes).await;
                *loan = taken.map_err(|error| self.morsels.blame(*partition, error))?;
            }
            let ahead =
                self.ahead.get_or_insert_with(|| ReadAhead::new(morsel.has_buffered_rows()));
            if ahead.is_on() {
                let fetches =
                    morsel.next_fetches(self.morsels.waiting.lock().iter_mut().map(|it| &mut it.1));
                ahead.fetch(fetches).await;
            }
            match ahead
                .watch(|| if self.may_be_coded { morsel.next_coded() } else { morsel.next() })
            {
                None => self.current = None,
                Some(Ok(batch)) => self.rest = Some(relabel(&batch, &self.schema)?),
                Some(Err(error)) => return Err(self.morsels.blame(*partition, error)),
            }
        }
    }
}

/// The same rows under `schema`, which may differ in its names and in the zone of its times.
/// Columns that are [`coded`] stay so.
pub(crate) fn relabel(batch: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
    let columns =
        batch.columns().iter().zip(schema.fields()).map(|(it, field)| in_zone_of(field, it));
    Ok(coded::batch(schema, columns.collect(), batch.num_rows())?)
}

/// A column, in the zone that its field has if it is of times.
pub(super) fn in_zone_of(field: &FieldRef, column: &ArrayRef) -> ArrayRef {
    match (column.as_primitive_opt::<TimestampMicrosecondType>(), field.data_type()) {
        (Some(times), ty @ DataType::Timestamp(_, zone)) if ty != column.data_type() => {
            Arc::new(times.clone().with_timezone_opt(zone.clone()))
        }
        _ => column.clone(),
    }
}

impl fmt::Debug for ScanExec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.fmt_as(DisplayFormatType::Default, f)
    }
}

impl DisplayAs for ScanExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names = self.properties.eq_properties.schema().fields().iter();
        let names: Vec<&str> = names.map(|field| field.name().as_str()).collect();
        write!(f, "ScanExec: columns=[{}]", names.join(", "))
    }
}

impl ExecutionPlan for ScanExec {
    fn name(&self) -> &str {
        "ScanExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        Vec::new()
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(
        self: Arc<Self>,
        _: Vec<Arc<dyn ExecutionPlan>>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(self)
    }

    fn execute(&self, _lane: usize, _: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        self.read(false)
    }
}
