//! An aggregate over one batch of the store's groups: a pivot, the latest row of each turbine, or a
//! sum of averages. It uses the accumulators that DataFusion's operator would.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::{Schema, SchemaRef};
use datafusion::common::Result;
use datafusion::common::cast::as_boolean_array;
use datafusion::logical_expr::execution_props::ExecutionProps;
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::{Aggregate, EmitTo, Expr};
use datafusion::physical_expr::aggregate::{LoweredAggregate, LoweredAggregateBuilder};
use datafusion::physical_expr::{GroupsAccumulatorAdapter, create_physical_expr};
use datafusion::physical_plan::aggregates::group_values::new_group_values;
use datafusion::physical_plan::aggregates::order::GroupOrdering;
use datafusion::physical_plan::filter::batch_filter;
use trefoil_plan::nullable;

use super::{Formula, batch, evaluate, too_large};

/// The states are measured after so many rows.
const ROWS_AT_ONCE: usize = 4096;
/// How the names begin of the aggregates that are finished by long multiplication.
const STATISTICS: [&str; 5] = ["corr", "covar_", "regr_", "stddev", "var"];
/// That takes about as long as making their states so many times over.
const STATISTIC_WORK: usize = 16;

/// DataFusion's set of texts begins with a table of this size, which it does not count.
const EMPTY_SET_BYTES: usize = 32 << 10;

pub(super) struct Regroup {
    keys: Vec<Formula>,
    key_schema: SchemaRef,
    calls: Vec<LoweredAggregate>,
    /// That of the keys and then the calls.
    schema: SchemaRef,
}

impl Regroup {
    /// The same as `plan`, unless that has grouping sets, or a function that needs more of an operator.
    pub fn of(plan: &Aggregate, props: &ExecutionProps) -> Option<Self> {
        let (columns, context) = (plan.input.schema(), PhysicalPlanningContext::default());
        let (input, schema) = (nullable(columns.as_arrow()), nullable(plan.schema.as_arrow()));
        let key = |key| create_physical_expr(key, columns, props, &context).ok();
        let call = |call: &Expr| {
            let call = LoweredAggregateBuilder::new(call, columns, &input, props, &context);
            call.build().ok().filter(|LoweredAggregate { aggregate, .. }| {
                let order = aggregate.order_sensitivity();
                (order.is_insensitive() || order.is_beneficial())
                    && (plan.group_expr.is_empty()
                        || aggregate.groups_accumulator_supported()
                        || aggregate.fun().name() == "count")
            })
        };
        let keys: Vec<_> = plan.group_expr.iter().map(key).collect::<Option<_>>()?;
        let calls: Vec<_> = plan.aggr_expr.iter().map(call).collect::<Option<_>>()?;
        let key_schema = Arc::new(Schema::new(schema.fields().get(..keys.len())?.to_vec()));
        let is_plain = schema.fields().len() == keys.len() + calls.len();
        is_plain.then_some(Self { keys, key_schema, calls, schema })
    }

    /// Its states, and the work of finishing them, may come to `room` bytes.
    pub fn run(&self, rows: &RecordBatch, room: usize) -> Result<RecordBatch> {
        let (columns, count) = match self.keys.is_empty() {
            true => (self.calls.iter().map(|it| of_all(it, rows)).collect::<Result<_>>()?, 1),
            false if rows.num_rows() == 0 => {
                return Ok(RecordBatch::new_empty(self.schema.clone()));
            }
            false => self.by_keys(rows, room)?,
        };
        batch(&self.schema, columns, count)
    }

    /// The columns, and how many rows they have.
    fn by_keys(&self, batch: &RecordBatch, mut room: usize) -> Result<(Vec<ArrayRef>, usize)> {
        let keys = self.keys.iter().map(|key| evaluate(key, batch)).collect::<Result<Vec<_>>>()?;
        let mut distinct = new_group_values(self.key_schema.clone(), &GroupOrdering::None)?;
        // An accumulator takes each group that it is told of to have had a row. So a part has the count of groups so far.
        let mut parts = Vec::new();
        for start in (0..batch.num_rows()).step_by(ROWS_AT_ONCE) {
            let (len, mut groups) = (ROWS_AT_ONCE.min(batch.num_rows() - start), Vec::new());
            distinct.intern(&sliced(&keys, start, len), &mut groups)?;
            parts.push((start, groups, distinct.len()));
        }
        let (count, mut columns) = (distinct.len(), distinct.emit(EmitTo::All)?);
        for call in &self.calls {
            let filter = call.filter.as_ref().map(|it| evaluate(it, batch)).transpose()?;
            let filter = filter.as_deref().map(as_boolean_array).transpose()?;
            let mut states = match call.aggregate.clone() {
                own if own.groups_accumulator_supported() => own.create_groups_accumulator()?,
                own => Box::new(GroupsAccumulatorAdapter::new(move || own.create_accumulator())),
            };
            let (arguments, name) = (arguments(call, batch)?, call.aggregate.fun().name());
            let is_statistic = STATISTICS.iter().any(|it| name.starts_with(it));
            let has_sets = !call.aggregate.groups_accumulator_supported()
                && arguments.iter().any(|it| !it.data_type().is_primitive());
            if has_sets && count * EMPTY_SET_BYTES > room {
                return too_large();
            }
            let weight = if is_statistic { STATISTIC_WORK } else { 1 };
            for &(start, ref groups, so_far) in &parts {
                let arguments = sliced(&arguments, start, groups.len());
                let filter = filter.map(|it| it.slice(start, groups.len()));
                states.update_batch(&arguments, groups, filter.as_ref(), so_far)?;
                if weight * states.size() > room {
                    return too_large();
                }
            }
            room -= weight * states.size();
            columns.push(states.evaluate(EmitTo::All)?);
        }
        Ok((columns, count))
    }
}

fn sliced(columns: &[ArrayRef], start: usize, len: usize) -> Vec<ArrayRef> {
    columns.iter().map(|it| it.slice(start, len)).collect()
}

/// A call's one result, where there are no keys.
fn of_all(call: &LoweredAggregate, batch: &RecordBatch) -> Result<ArrayRef> {
    let passed = call.filter.as_ref().map(|filter| batch_filter(batch, filter)).transpose()?;
    let (batch, mut state) =
        (passed.as_ref().unwrap_or(batch), call.aggregate.create_accumulator()?);
    if batch.num_rows() > 0 {
        state.update_batch(&arguments(call, batch)?)?;
    }
    state.evaluate()?.to_array()
}

/// What an accumulator is given: the function's own arguments, and then the keys of its order.
fn arguments(call: &LoweredAggregate, batch: &RecordBatch) -> Result<Vec<ArrayRef>> {
    let order = call.aggregate.order_bys().iter().map(|key| key.expr.clone());
    call.aggregate.expressions().into_iter().chain(order).map(|it| evaluate(&it, batch)).collect()
}
