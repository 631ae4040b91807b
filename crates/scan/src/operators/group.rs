//! Groups by [keys](super::keys) that are words.
//!
//! Mostly only the partial half of an aggregate is done here. That never has to spill, since it can pass
//! on what it has and begin again. The groups of one piece of a local plan are few, and are finished here too.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_plan::aggregates::{
    AggregateExec, AggregateMode, PhysicalGroupBy, aggregate_expressions, evaluate_many,
};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{ExecutionPlan, InputOrderMode};
use futures::{TryStreamExt, stream};

use super::coded::{self, Batches};
use super::keys::Keys;
use super::stand_in::{self, Plan, StandIn};
use super::words;

/// Groups are passed on when they are this many or this large, which bounds a batch.
const MAX_GROUPS: usize = 1 << 18;
const MAX_KEYS: usize = 6;
const MAX_BYTES: usize = 16 << 20;

pub(super) fn suits(plan: &Plan) -> bool {
    use AggregateMode::{Partial, Single, SinglePartitioned};
    plan.downcast_ref::<AggregateExec>().filter(|it| has_words(it)).is_some_and(|aggregate| {
        // Other keys may make so many groups that two halves would cost more than one operator.
        let is_by_name = matches!(aggregate.group_expr().expr(), [(key, _)] if words::is_text(key, &aggregate.input().schema()));
        *aggregate.mode() == Partial || matches!(aggregate.mode(), Single | SinglePartitioned) && is_by_name
    })
}

fn has_words(aggregate: &AggregateExec) -> bool {
    let (keys, input) = (aggregate.group_expr().expr(), aggregate.input().schema());
    (1..=MAX_KEYS).contains(&keys.len())
        && keys.iter().all(|(key, _)| words::is_ordered(key, &input))
        && !aggregate.group_expr().has_grouping_set()
        && *aggregate.input_order_mode() == InputOrderMode::Linear
        && aggregate.limit_options().is_none()
        && aggregate.aggr_expr().iter().all(|call| call.groups_accumulator_supported())
}

/// The same local plan, in which aggregates that suit are finished without making states.
pub(crate) fn with_whole_groups(plan: Plan) -> Result<Plan> {
    let replace = |plan: Plan| {
        let Some(last) = plan.downcast_ref::<AggregateExec>() else {
            return Ok(Transformed::no(plan));
        };
        let first = match last.mode() {
            AggregateMode::Single => Some(last),
            AggregateMode::Final => last
                .input()
                .downcast_ref()
                .filter(|it: &&AggregateExec| *it.mode() == AggregateMode::Partial),
            _ => None,
        };
        let suits = |it: &&AggregateExec| {
            has_words(it)
                && it
                    .group_expr()
                    .expr()
                    .iter()
                    .all(|(key, _)| words::is_discrete(key, &it.input().schema()))
        };
        let Some(first) = first.filter(suits) else { return Ok(Transformed::no(plan)) };
        let whole =
            half(first, AggregateMode::Single, first.group_expr().clone(), first.input().clone())?;
        Ok(Transformed::yes(StandIn::plan(whole, run)))
    };
    Ok(plan.transform_up(replace)?.data)
}

pub(super) fn stand_in(plan: Plan) -> Result<Plan> {
    let whole = plan.downcast_ref::<AggregateExec>().expect("it suits");
    match whole.mode() {
        AggregateMode::Partial => Ok(StandIn::plan(plan, run)),
        _ => final_half(whole, StandIn::plan(partial_half(whole)?, run)),
    }
}

/// The first half of an aggregate that was planned as one operator.
pub(crate) fn partial_half(whole: &AggregateExec) -> Result<Plan> {
    half(whole, AggregateMode::Partial, whole.group_expr().clone(), whole.input().clone())
}

/// The second half, over something that gives the rows of the first.
pub(crate) fn final_half(whole: &AggregateExec, partial: Plan) -> Result<Plan> {
    let is_single = *whole.mode() == AggregateMode::Single;
    let mode = if is_single { AggregateMode::Final } else { AggregateMode::FinalPartitioned };
    half(whole, mode, whole.group_expr().as_final(), partial)
}

fn half(
    whole: &AggregateExec,
    mode: AggregateMode,
    keys: PhysicalGroupBy,
    input: Plan,
) -> Result<Plan> {
    let (calls, filters) = (whole.aggr_expr().to_vec(), whole.filter_expr().to_vec());
    Ok(Arc::new(AggregateExec::try_new(mode, keys, calls, filters, input, whole.input_schema())?))
}

fn run(plan: &Plan, lane: usize, task: Arc<TaskContext>) -> Result<Batches> {
    let aggregate = plan.downcast_ref::<AggregateExec>().expect("it suits");
    let grouping = Grouping {
        input: Some(stand_in::execute(aggregate.input(), lane, task.clone())?),
        arguments: aggregate_expressions(aggregate.aggr_expr(), aggregate.mode(), 0)?,
        memory: MemoryConsumer::new("a grouping")
            .with_can_spill(is_partial(aggregate))
            .register(task.memory_pool()),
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
            if !is_partial(aggregate) {
                self.memory.try_resize(bytes)?;
                continue;
            }
            let is_full = self.memory.try_resize(bytes).is_err() || bytes > MAX_BYTES;
            if groups.len() > 0 && (is_full || groups.len() >= MAX_GROUPS) {
                break;
            }
        }
        self.memory.free();
        if groups.len() == 0 {
            return Ok(None);
        }
        Ok(Some((RecordBatch::try_new(aggregate.schema(), groups.into_columns(aggregate)?)?, self)))
    }
}

fn is_partial(aggregate: &AggregateExec) -> bool {
    *aggregate.mode() == AggregateMode::Partial
}

struct Groups {
    keys: Keys,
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
            match (0..at).find(is_twin).filter(|_| is_partial(aggregate)) {
                Some(earlier) => Ok(State::SameAs(earlier)),
                None => calls[at].create_groups_accumulator().map(State::Own),
            }
        };
        let states = (0..calls.len()).map(state).collect::<Result<_>>()?;
        Ok(Self { keys: Keys::new(aggregate.group_expr().expr().len()), states })
    }

    fn len(&self) -> usize {
        self.keys.len()
    }

    fn bytes(&self) -> usize {
        let bytes = |state: &State| if let State::Own(own) = state { own.size() } else { 0 };
        self.keys.bytes() + self.states.iter().map(bytes).sum::<usize>()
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
        let keys = aggregate
            .group_expr()
            .expr()
            .iter()
            .map(|(key, _)| words::evaluate(key, batch, &schema));
        let (groups, count) = (self.keys.learn(&keys.collect::<Result<Vec<_>>>()?)?, self.len());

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

    fn into_columns(self, aggregate: &AggregateExec) -> Result<Vec<ArrayRef>> {
        let schema = aggregate.schema();
        let keys = self
            .keys
            .to_columns(&Vec::from_iter(schema.fields().iter().map(|it| it.data_type())))?;
        let mut states: Vec<Vec<ArrayRef>> = Vec::new();
        for state in self.states {
            states.push(match state {
                State::Own(mut it) if is_partial(aggregate) => it.state(EmitTo::All)?,
                State::Own(mut it) => vec![it.evaluate(EmitTo::All)?],
                State::SameAs(earlier) => states[earlier].clone(),
            });
        }
        Ok(keys.into_iter().chain(states.into_iter().flatten()).collect())
    }
}
