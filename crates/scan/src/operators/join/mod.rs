//! Joins on words: by equal keys, and by [`spans`] that overlap, such as readings and the events that
//! they lie in. The left side is kept in a [`table`], and the right is streamed through it. A join that
//! is too large for that is run in [`pieces`].

mod pieces;
mod probe;
mod shares;
mod spans;
mod table;
mod timelines;

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::{NullEquality, Result};
use datafusion::execution::TaskContext;
use datafusion::logical_expr::JoinType;
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_plan::ExecutionPlanProperties;
use datafusion::physical_plan::joins::utils::JoinFilter;
use datafusion::physical_plan::joins::{HashJoinExec, NestedLoopJoinExec, PartitionMode};
pub use pieces::in_shares;
pub(super) use pieces::in_slices;

use super::coded::Batches;
use super::stand_in::Plan;
use super::words;
use spans::Overlap;

const MAX_KEYS: usize = 4;

/// What either of DataFusion's joins asks for.
struct Shape {
    kind: JoinType,
    /// The left side's, and the right's.
    keys: (Vec<PhysicalExprRef>, Vec<PhysicalExprRef>),
    /// A further key that is a time, if the join goes by [`timelines`].
    time: (Option<PhysicalExprRef>, Option<PhysicalExprRef>),
    /// Any further condition, and what it says of the rows that can meet it.
    condition: Option<(JoinFilter, Overlap)>,
    /// Those to output, of the left side's followed by the right's.
    columns: Vec<usize>,
}

impl Shape {
    fn of(plan: &Plan) -> Option<Self> {
        let [left, right] = plan.children()[..] else { return None };
        // Otherwise the lanes share one table.
        let has_one_lane =
            [left, right].map(|side| side.output_partitioning().partition_count()) == [1, 1];
        let (kind, on, filter, projection) = if let Some(join) = plan.downcast_ref::<HashJoinExec>()
        {
            let suits = (has_one_lane || *join.partition_mode() == PartitionMode::Partitioned)
                && join.null_equality() == NullEquality::NullEqualsNothing;
            suits.then_some((*join.join_type(), join.on(), join.filter(), &join.projection))?
        } else {
            let join = plan.downcast_ref::<NestedLoopJoinExec>().filter(|_| has_one_lane)?;
            (*join.join_type(), &[][..], Some(join.filter()?), join.projection())
        };
        let (left, right) = (left.schema(), right.schema());
        let is_plain = |(a, b): &(PhysicalExprRef, PhysicalExprRef)| {
            words::is_discrete(a, &left) && a.data_type(&left).ok() == b.data_type(&right).ok()
        };
        let suits = (kind == JoinType::Inner || kind.is_outer())
            && plan.fetch().is_none()
            && (on.len() <= MAX_KEYS && on.iter().all(is_plain));
        suits.then_some(())?;
        let condition = match filter {
            Some(filter) => Some((filter.clone(), Overlap::of(filter)?)),
            None => None,
        };
        let all = 0..left.fields().len() + right.fields().len();
        let columns = projection.as_ref().map_or_else(|| all.collect(), |some| some.to_vec());
        let is_time = |(key, _): &(PhysicalExprRef, _)| {
            matches!(key.data_type(&left), Ok(DataType::Timestamp(..)))
        };
        let mut on = on.to_vec();
        let time = on.iter().position(is_time).filter(|_| condition.is_none() && on.len() > 1);
        let time = time.map(|at| on.remove(at)).unzip();
        Some(Self { kind, keys: on.into_iter().unzip(), time, condition, columns })
    }
}

pub(crate) fn suits(plan: &Plan) -> bool {
    Shape::of(plan).is_some()
}

/// One lane of any join, on words if it suits.
pub(super) fn run(plan: &Plan, lane: usize, task: Arc<TaskContext>) -> Result<Batches> {
    match Shape::of(plan) {
        Some(shape) if shape.keys.0.len() <= 1 => probe::run::<1>(plan, shape, lane, task),
        Some(shape) if shape.keys.0.len() <= 2 => probe::run::<2>(plan, shape, lane, task),
        Some(shape) => probe::run::<MAX_KEYS>(plan, shape, lane, task),
        None => plan.execute(lane, task),
    }
}
