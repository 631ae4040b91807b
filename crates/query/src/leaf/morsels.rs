//! The bottom of a fragment: threads that take morsels from one queue until it is empty.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::{DataType, FieldRef, SchemaRef, TimestampMicrosecondType};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Result, internal_err, resources_err};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr};
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType, SchedulingType};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PlanProperties,
};
use parking_lot::Mutex;
use trefoil_model::{Cost, PartitionId};
use trefoil_router::Class;
use trefoil_store::Morsel;

use crate::bounded::Footprint;
use crate::bulk;
use crate::failure::into_datafusion;
use crate::operators::coded;

/// How long a scan keeps its thread before it lets the others have a turn.
pub(super) const TURN: Duration = Duration::from_micros(500);
/// A fragment cannot be stopped within a batch. So it is given rows of which it makes about this
/// much, or else a single row of which it makes no more than the second figure.
const STEP_BYTES: usize = 8 << 20;
const MAX_ROW_BYTES: usize = 256 << 20;

/// The morsels of one request, of all its partitions.
pub(super) struct Morsels {
    waiting: Mutex<std::vec::IntoIter<(PartitionId, Morsel)>>,
    /// That of the fragment which reads them.
    footprint: Footprint,
    pub count: usize,
    pub cost: Cost,
    pub blocks_taken: AtomicU64,
    /// The partitions whose replicas could not be read.
    pub unreadable: Mutex<Vec<PartitionId>>,
}

impl Morsels {
    pub fn new(morsels: Vec<(PartitionId, Morsel)>, footprint: Footprint) -> Self {
        let cost = morsels.iter().map(|(_, morsel)| morsel.cost()).sum();
        Self {
            count: morsels.len(),
            waiting: Mutex::new(morsels.into_iter()),
            footprint,
            cost,
            blocks_taken: AtomicU64::new(0),
            unreadable: Mutex::default(),
        }
    }

    fn take(&self) -> Option<(PartitionId, Morsel)> {
        let (partition, morsel) = self.waiting.lock().next()?;
        self.blocks_taken.fetch_add(morsel.blocks(), Relaxed);
        Some((partition, morsel))
    }
}

/// Reads a replica's rows. On the gateway it only holds the place.
pub(crate) struct ScanExec {
    properties: Arc<PlanProperties>,
    morsels: Option<Arc<Morsels>>,
}

impl ScanExec {
    pub fn placeholder(schema: SchemaRef) -> Self {
        Self::new(schema, None, 1)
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
            rest: None,
            turn_began: Instant::now(),
        };
        let batches = futures::stream::try_unfold(reader, Reader::next);
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }

    pub(super) fn new(schema: SchemaRef, morsels: Option<Arc<Morsels>>, lanes: usize) -> Self {
        Self { properties: unordered(schema, lanes), morsels }
    }
}

/// The properties of rows that come in `lanes` streams, in no order that can be relied on.
pub(super) fn unordered(schema: SchemaRef, lanes: usize) -> Arc<PlanProperties> {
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
    current: Option<(PartitionId, Morsel)>,
    /// The rows of the last batch that have yet to be given.
    rest: Option<RecordBatch>,
    turn_began: Instant,
}

impl Reader {
    /// As many of the rows as the fragment can work on in one short step. The others are kept.
    fn step_of(&mut self, batch: RecordBatch) -> Result<RecordBatch> {
        let (footprint, mut step) = (&self.morsels.footprint, batch.clone());
        while let bytes @ STEP_BYTES.. = footprint.bytes_for(&step) {
            match step.num_rows() {
                2.. => step = step.slice(0, step.num_rows() / 2),
                _ if bytes <= MAX_ROW_BYTES => break,
                _ => return resources_err!("a row's text is too long to be copied so often"),
            }
        }
        let (given, all) = (step.num_rows(), batch.num_rows());
        self.rest = (given < all).then(|| batch.slice(given, all - given));
        Ok(step)
    }

    async fn next(mut self) -> Result<Option<(RecordBatch, Self)>> {
        loop {
            if self.turn_began.elapsed() > TURN {
                tokio::task::yield_now().await;
                self.turn_began = Instant::now();
                // What a scan holds on its way is in no pool.
                if bulk::class() == Class::Analyst && trefoil_resources::is_exhausted() {
                    return resources_err!("a node that this query reads is out of memory");
                }
            }
            if let Some(batch) = self.rest.take() {
                return Ok(Some((self.step_of(batch)?, self)));
            }
            if self.current.is_none() {
                self.current = self.morsels.take();
            }
            let Some((partition, morsel)) = &mut self.current else { return Ok(None) };
            match if self.may_be_coded { morsel.next_coded() } else { morsel.next() } {
                None => self.current = None,
                Some(Ok(batch)) => self.rest = Some(relabel(&batch, &self.schema)?),
                Some(Err(error)) => {
                    self.morsels.unreadable.lock().push(*partition);
                    return Err(into_datafusion(error));
                }
            }
        }
    }
}

/// The same rows under `schema`, which may differ in its names and in the zone of its times.
/// Columns that are [`coded`] stay so.
pub(super) fn relabel(batch: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
    let column = |(column, field): (&ArrayRef, &FieldRef)| -> ArrayRef {
        match (column.as_primitive_opt::<TimestampMicrosecondType>(), field.data_type()) {
            (Some(times), ty @ DataType::Timestamp(_, zone)) if ty != column.data_type() => {
                Arc::new(times.clone().with_timezone_opt(zone.clone()))
            }
            _ => column.clone(),
        }
    };
    let columns = batch.columns().iter().zip(schema.fields()).map(column).collect();
    Ok(coded::batch(schema, columns, batch.num_rows())?)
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
