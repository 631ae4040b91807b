//! Groups by one text, whose number among the names is then its group's: no hash table is needed.
//!
//! Only the partial half of an aggregate is done here. That never has to spill, since it can pass
//! on what it has and begin again.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, StringViewArray};
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_plan::aggregates::{
    AggregateExec, AggregateMode, aggregate_expressions, evaluate_many,
};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{ExecutionPlan, InputOrderMode};
use futures::{TryStreamExt, stream};

use super::coded::{self, Batches};
use super::names::{NULL, Names};
use super::stand_in::{self, Plan, StandIn};
use super::words;

/// Groups are passed on when they are this many or this large, which bounds a batch.
const MAX_GROUPS: usize = 1 << 16;
const MAX_BYTES: usize = 16 << 20;

pub(super) fn suits(plan: &Plan) -> bool {
    use AggregateMode::{Partial, Single, SinglePartitioned};
    let Some(aggregate) = plan.downcast_ref::<AggregateExec>() else { return false };
    let [(key, _)] = aggregate.group_expr().expr() else { return false };
    matches!(aggregate.mode(), Partial | Single | SinglePartitioned)
        && words::is_text(key, &aggregate.input().schema())
        && !aggregate.group_expr().has_grouping_set()
        && *aggregate.input_order_mode() == InputOrderMode::Linear
        && aggregate.limit_options().is_none()
        && aggregate.aggr_expr().iter().all(|call| call.groups_accumulator_supported())
}

pub(super) fn stand_in(plan: Plan) -> Result<Plan> {
    let whole = plan.downcast_ref::<AggregateExec>().expect("it suits");
    let last = match whole.mode() {
        AggregateMode::Single => AggregateMode::Final,
        AggregateMode::SinglePartitioned => AggregateMode::FinalPartitioned,
        _ => return Ok(StandIn::plan(plan, run)),
    };
    let half = |mode, keys, input| {
        let (calls, filters) = (whole.aggr_expr().to_vec(), whole.filter_expr().to_vec());
        AggregateExec::try_new(mode, keys, calls, filters, input, whole.input_schema())
            .map(Arc::new)
    };
    let partial = half(AggregateMode::Partial, whole.group_expr().clone(), whole.input().clone())?;
    Ok(half(last, whole.group_expr().as_final(), StandIn::plan(partial, run))?)
}

fn run(plan: &Plan, lane: usize, task: Arc<TaskContext>) -> Result<Batches> {
    let aggregate = plan.downcast_ref::<AggregateExec>().expect("it suits");
    let grouping = Grouping {
        input: Some(stand_in::execute(aggregate.input(), lane, task.clone())?),
        arguments: aggregate_expressions(aggregate.aggr_expr(), aggregate.mode(), 0)?,
        memory: MemoryConsumer::new("a grouping").with_can_spill(true).register(task.memory_pool()),
        plan: plan.clone(),
    };
    let batches = stream::try_unfold(grouping, Grouping::next);
    Ok(Box::pin(RecordBatchStreamAdapter::new(aggregate.schema(), batches)))
}

struct Grouping {
    plan: Plan,
    /// Until it has ended.
    input: Option<Batches>,
    arguments: Vec<Vec<PhysicalExprRef>>,
    memory: MemoryReservation,
}

impl Grouping {
    async fn next(mut self) -> Result<Option<(RecordBatch, Self)>> {
        let aggregate = self.plan.downcast_ref::<AggregateExec>().expect("it suits");
        let mut groups = Groups::new(aggregate)?;
        while let Some(input) = &mut self.input {
            let Some(batch) = input.try_next().await? else {
                self.input = None;
                break;
            };
            groups.add(aggregate, &self.arguments, &batch)?;
            let bytes = groups.bytes();
            let is_full = self.memory.try_resize(bytes).is_err() || bytes > MAX_BYTES;
            if groups.len() > 0 && (is_full || groups.len() >= MAX_GROUPS) {
                break;
            }
        }
        self.memory.free();
        if groups.len() == 0 {
            return Ok(None);
        }
        Ok(Some((RecordBatch::try_new(aggregate.schema(), groups.into_columns()?)?, self)))
    }
}

/// The group of nulls comes after the names that were known when the first null was met.
struct Groups {
    names: Names,
    of_nulls: Option<usize>,
    /// One for each call.
    states: Vec<State>,
}

enum State {
    Own(Box<dyn GroupsAccumulator>),
    /// That of an earlier call: percentiles of one column keep the same values.
    SameAs(usize),
}

impl Groups {
    fn new(aggregate: &AggregateExec) -> Result<Self> {
        let (calls, filters) = (aggregate.aggr_expr(), aggregate.filter_expr());
        let state = |at: usize| {
            let is_twin = |&other: &usize| {
                filters[other] == filters[at]
                    && trefoil_dialect::keep_the_same(&calls[other], &calls[at])
            };
            match (0..at).find(is_twin) {
                Some(earlier) => Ok(State::SameAs(earlier)),
                None => calls[at].create_groups_accumulator().map(State::Own),
            }
        };
        let states = (0..calls.len()).map(state).collect::<Result<_>>()?;
        Ok(Self { names: Names::default(), of_nulls: None, states })
    }

    fn len(&self) -> usize {
        self.names.len() + usize::from(self.of_nulls.is_some())
    }

    fn bytes(&self) -> usize {
        let bytes = |state: &State| if let State::Own(own) = state { own.size() } else { 0 };
        self.names.bytes() + self.states.iter().map(bytes).sum::<usize>()
    }

    fn add(
        &mut self,
        aggregate: &AggregateExec,
        arguments: &[Vec<PhysicalExprRef>],
        batch: &RecordBatch,
    ) -> Result<()> {
        if batch.num_rows() == 0 {
            return Ok(());
        }
        let (schema, filters) = (aggregate.input().schema(), aggregate.filter_expr());
        let key = words::evaluate(&aggregate.group_expr().expr()[0].0, batch, &schema)?;
        let numbers = self.names.learn(&key);
        if key.null_count() > 0 {
            self.of_nulls.get_or_insert(self.names.len());
        }
        let of_nulls = self.of_nulls.unwrap_or(usize::MAX);
        let group = |number: u32| match number {
            NULL => of_nulls,
            _ => number as usize + usize::from(number as usize >= of_nulls),
        };
        let (groups, count): (Vec<usize>, _) =
            (numbers.into_iter().map(group).collect(), self.len());

        let batch = coded::plain_for(batch, &schema, arguments.iter().flatten())?;
        let calls = evaluate_many(arguments, &batch)?.into_iter().zip(filters);
        for (state, (arguments, filter)) in self.states.iter_mut().zip(calls) {
            let State::Own(accumulator) = state else { continue };
            let filter =
                filter.as_ref().map(|it| words::evaluate(it, &batch, &schema)).transpose()?;
            let filter = filter.as_ref().map(AsArray::as_boolean);
            accumulator.update_batch(&arguments, &groups, filter, count)?;
        }
        Ok(())
    }

    fn into_columns(self) -> Result<Vec<ArrayRef>> {
        let mut keys: Vec<_> =
            (0..self.names.len() as u32).map(|n| Some(self.names.get(n))).collect();
        if let Some(at) = self.of_nulls {
            keys.insert(at, None);
        }
        let mut states: Vec<Vec<ArrayRef>> = Vec::new();
        for state in self.states {
            states.push(match state {
                State::Own(mut accumulator) => accumulator.state(EmitTo::All)?,
                State::SameAs(earlier) => states[earlier].clone(),
            });
        }
        let keys: ArrayRef = Arc::new(StringViewArray::from(keys));
        Ok([keys].into_iter().chain(states.into_iter().flatten()).collect())
    }
}
