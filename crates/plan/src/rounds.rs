//! A recursive `UNION` of rows that can be equal although their bits differ, as 1.0 and 1.00 are.
//!
//! DataFusion drops a row only if an earlier one had the same bits. So such a recursion is run as a
//! `UNION ALL`, and an operator above each of its terms drops the rows that equal an earlier one.

use std::collections::HashSet;
use std::fmt;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, UInt64Array};
use arrow::compute::{concat_batches, take_record_batch};
use arrow::row::{RowConverter, Rows, SortField};
use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::utils::memory::get_record_batch_memory_size;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::recursive_query::RecursiveQueryExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PlanProperties, execute_stream,
};
use futures::TryStreamExt;
use parking_lot::Mutex;
use trefoil_dialect::can_be_raw;
use trefoil_sql::failure::into_datafusion;

/// A round is held as it came, in one piece, and twice in Arrow's row format.
const COPIES: usize = 4;
/// What a key takes in the set, beside its bytes.
const KEY_OVERHEAD: usize = 48;

type Plan = Arc<dyn ExecutionPlan>;
/// The keys of the rows that a recursion has given, once it has begun.
type Seen = Arc<Mutex<Option<(HashSet<Box<[u8]>>, MemoryReservation)>>>;

#[derive(Debug)]
pub(crate) struct EqualRows;

impl PhysicalOptimizerRule for EqualRows {
    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        let replace = |plan: Plan| {
            let recursion = plan.downcast_ref::<RecursiveQueryExec>().filter(|it| {
                it.is_distinct() && it.schema().fields().iter().any(|it| can_be_raw(it.data_type()))
            });
            let Some(recursion) = recursion else { return Ok(Transformed::no(plan)) };
            let seen = Seen::default();
            let first = NewRowsExec::plan(recursion.static_term().clone(), seen.clone(), true);
            let next = NewRowsExec::plan(recursion.recursive_term().clone(), seen, false);
            let name = recursion.name().to_owned();
            let all = RecursiveQueryExec::try_new(name, plan.schema(), first, next, false)?;
            Ok(Transformed::yes(Arc::new(all) as Plan))
        };
        Ok(plan.transform_up(replace)?.data)
    }

    fn name(&self) -> &str {
        "equal_rows_of_recursions"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

/// Gives the rows of one round that equal none before them.
#[derive(Debug)]
struct NewRowsExec {
    input: Plan,
    seen: Seen,
    is_first_round: bool,
    properties: Arc<PlanProperties>,
}

impl NewRowsExec {
    fn plan(input: Plan, seen: Seen, is_first_round: bool) -> Plan {
        let properties = Arc::new(PlanProperties::new(
            EquivalenceProperties::new(input.schema()),
            Partitioning::UnknownPartitioning(1),
            EmissionType::Final,
            Boundedness::Bounded,
        ));
        Arc::new(Self { input, seen, is_first_round, properties })
    }
}

impl DisplayAs for NewRowsExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl ExecutionPlan for NewRowsExec {
    fn name(&self) -> &str {
        "NewRowsExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn benefits_from_input_partitioning(&self) -> Vec<bool> {
        vec![false]
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Plan>) -> Result<Plan> {
        Ok(Self::plan(children[0].clone(), self.seen.clone(), self.is_first_round))
    }

    fn execute(&self, _: usize, task: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let round = MemoryConsumer::new("a recursive UNION").register(task.memory_pool());
        // A recursion within another's term begins anew in each of that one's rounds.
        if self.is_first_round {
            *self.seen.lock() = None;
        }
        let mut input = execute_stream(self.input.clone(), task)?;
        let (schema, seen) = (self.schema(), self.seen.clone());
        let new_rows = async move {
            let mut batches = Vec::new();
            while let Some(batch) = input.try_next().await? {
                round.try_grow(COPIES * get_record_batch_memory_size(&batch))?;
                batches.push(batch);
            }
            let mut seen = seen.lock();
            let (keys, memory) = seen.get_or_insert_with(|| (HashSet::new(), round.new_empty()));
            unseen(&concat_batches(&schema, &batches)?, keys, memory)
        };
        let batches = futures::stream::once(new_rows);
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}

/// Of equal rows in one round, that with the least bits is kept, in whatever order they came.
fn unseen(
    rows: &RecordBatch,
    seen: &mut HashSet<Box<[u8]>>,
    memory: &MemoryReservation,
) -> Result<RecordBatch> {
    let key = |column: &ArrayRef| match can_be_raw(column.data_type()) {
        true => trefoil_scalar::key(column).map_err(into_datafusion),
        false => Ok(column.clone()),
    };
    let keys = as_bytes(&rows.columns().iter().map(key).collect::<Result<Vec<_>>>()?)?;
    let bits = as_bytes(rows.columns())?;
    let mut order = Vec::from_iter(0..rows.num_rows());
    order.sort_unstable_by_key(|&row| bits.row(row));
    order.retain(|&row| seen.insert(keys.row(row).data().into()));
    memory.try_grow(order.iter().map(|&row| keys.row(row).data().len() + KEY_OVERHEAD).sum())?;
    let order = UInt64Array::from_iter_values(order.into_iter().map(|row| row as u64));
    Ok(take_record_batch(rows, &order)?)
}

fn as_bytes(columns: &[ArrayRef]) -> Result<Rows> {
    let fields = columns.iter().map(|column| SortField::new(column.data_type().clone()));
    Ok(RowConverter::new(fields.collect())?.convert_columns(columns)?)
}
