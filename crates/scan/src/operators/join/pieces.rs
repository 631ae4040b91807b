//! Runs a join in pieces, so that only a piece of its kept side is ever in memory.
//!
//! Rows that match have equal keys, so any division of the keys divides the join. Two scans that are
//! joined on their times are read one *slice* of time after another, at no extra cost. Any other join
//! is divided into [*shares*](super::shares) of the keys' hashes, but only once it has
//! run out of memory. A join gives no row until it has all of its kept side, so a piece that turns out
//! too large can still be divided.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DataFusionError, Result, resources_err};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryLimit;
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::execution_plan::reset_plan_states;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::stream::{RecordBatchReceiverStream, RecordBatchStreamAdapter};
use datafusion::physical_plan::{ExecutionPlan, ExecutionPlanProperties};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use trefoil_model::TimeRange;

use super::shares::{Spilled, deal, share};
use super::table::Table;
use crate::barrier;
use crate::leaf::LeafExec;
use crate::operators::coded::Batches;
use crate::operators::stand_in::{self, Plan, StandIn, over};
use crate::serve::ScanExec;

/// About how many rows of the kept side a slice has at most, and what each is expected to take.
const SLICE_ROWS: usize = 1 << 19;
const USUAL_ROW_BYTES: usize = 128;
/// Rows need not be spread evenly over time. A slice is divided if it takes more than this.
const MAX_SLICE_BYTES: usize = 2 * SLICE_ROWS * USUAL_ROW_BYTES;
/// So is a slice or a share that takes over one part in so many of the query memory. Once a piece has given a
/// row it cannot be divided, so the other side's replies must still find room.
const PARTS_OF_MEMORY: [usize; 2] = [8, 3];
/// While one slice is joined, the replicas read the next.
const SLICES_AT_ONCE: usize = 3;
/// A piece is divided into this many, and at most so often.
const PARTS: u64 = 4;
const MAX_SLICINGS: u32 = 8;
const MAX_SHARINGS: u32 = 4;

#[derive(Clone)]
struct Piece {
    /// How often it has been divided.
    depth: u32,
    part: Part,
    /// What each side is read from, unless it is run again. That may have other shares' rows too.
    spilled: [Option<Spilled>; 2],
}

#[derive(Clone, Copy)]
enum Part {
    /// `rows` are the times at which the kept side may have any.
    Slice { times: TimeRange, rows: TimeRange },
    /// What is left of a hash that is divided by the number of shares.
    Share(u64),
}

impl Piece {
    fn divided(&self) -> Option<Vec<Self>> {
        let parts: Vec<Part> = match self.part {
            Part::Slice { times, rows } => slices(times, rows, PARTS),
            Part::Share(rest) => {
                (0..PARTS).map(|part| Part::Share(rest + part * PARTS.pow(self.depth))).collect()
            }
        };
        let piece = |part| Self { depth: self.depth + 1, part, spilled: self.spilled.clone() };
        self.can_be_divided().then(|| parts.into_iter().map(piece).collect())
    }

    /// Gives each of its `parts` files of its own. If the disk has no room, they read what it does.
    async fn deal_to(
        &self,
        parts: &mut [Self],
        plan: &Plan,
        task: &Arc<TaskContext>,
    ) -> Result<()> {
        let rest = |it: &Self| if let Part::Share(rest) = it.part { Some(rest) } else { None };
        let Some(rests) = parts.iter().map(rest).collect::<Option<Vec<_>>>() else { return Ok(()) };
        for (at, (side, keys)) in sides(plan).into_iter().enumerate() {
            if self.depth == 0 || self.spilled[at].is_some() {
                let rows = self.of_side(at, side, keys.clone())?.execute(0, task.clone())?;
                let files = deal(rows, &keys, (PARTS.pow(self.depth + 1), &rests), task).await?;
                for (part, file) in parts.iter_mut().zip(files) {
                    part.spilled[at] = Some(file);
                }
            }
        }
        Ok(())
    }

    fn can_be_divided(&self) -> bool {
        match self.part {
            Part::Slice { rows, .. } => self.depth < MAX_SLICINGS && rows.first < rows.last,
            Part::Share(_) => self.depth < MAX_SHARINGS,
        }
    }

    /// The join of only this piece's rows.
    fn of(&self, plan: &Plan) -> Result<Plan> {
        let [(left, left_keys), (right, right_keys)] = sides(plan);
        let mut left = self.of_side(0, left, left_keys)?;
        if self.can_be_divided() {
            let is_slice = matches!(self.part, Part::Slice { .. });
            left = StandIn::plan(left, move |side, lane, task| {
                let bytes = room(&task, is_slice);
                Ok(at_most(bytes, stand_in::execute(side, lane, task)?))
            });
        }
        over(plan, vec![left, self.of_side(1, right, right_keys)?])?.reset_state()
    }

    fn of_side(&self, at: usize, side: &Plan, keys: Vec<PhysicalExprRef>) -> Result<Plan> {
        match self.part {
            Part::Slice { times, .. } => {
                let narrow = |plan: Plan| match plan.downcast_ref::<LeafExec>() {
                    Some(leaf) => Ok(Transformed::yes(Arc::new(leaf.within(times)) as Plan)),
                    None => Ok(Transformed::no(plan)),
                };
                Ok(side.clone().transform_up(narrow)?.data)
            }
            Part::Share(_) if self.depth == 0 => reset_plan_states(side.clone()),
            Part::Share(rest) => {
                let (keys, shares) = (Arc::new(keys), PARTS.pow(self.depth));
                let spilled = self.spilled[at].clone();
                Ok(StandIn::plan(reset_plan_states(side.clone())?, move |side, lane, task| {
                    let keys = keys.clone();
                    let rows = match &spilled {
                        Some(spilled) => spilled.read()?,
                        None => side.execute(lane, task)?,
                    };
                    let rows = rows.map(move |batch| share(&batch?, &keys, shares, rest));
                    Ok(Box::pin(RecordBatchStreamAdapter::new(side.schema(), rows)))
                }))
            }
        }
    }
}

/// A join's two sides, each with its keys.
fn sides(plan: &Plan) -> [(&Plan, Vec<PhysicalExprRef>); 2] {
    let join = plan.downcast_ref::<HashJoinExec>().expect("only those are divided");
    let (left_keys, right_keys) = join.on().iter().cloned().unzip();
    [(join.left(), left_keys), (join.right(), right_keys)]
}

/// Divides `times` into up to `count` slices, which have equal parts of `rows`.
fn slices(times: TimeRange, rows: TimeRange, count: u64) -> Vec<Part> {
    let step = (rows.last.abs_diff(rows.first) / count).saturating_add(1);
    let starts = std::iter::successors(Some(rows.first), |start| {
        start.checked_add_unsigned(step).filter(|&next| next <= rows.last)
    });
    let slice = |start: i64| {
        let end = start.saturating_add_unsigned(step - 1);
        let first = if start == rows.first { times.first } else { start };
        let times = TimeRange { first, last: if end >= rows.last { times.last } else { end } };
        Part::Slice { times, rows: rows.intersect(times) }
    };
    starts.map(slice).collect()
}

/// The bytes that the kept side of a slice or a share may take.
fn room(task: &TaskContext, is_slice: bool) -> usize {
    let MemoryLimit::Finite(all) = task.memory_pool().memory_limit() else {
        return MAX_SLICE_BYTES;
    };
    let [of_slice, of_share] = PARTS_OF_MEMORY.map(|parts| all / parts);
    if is_slice { of_slice.min(MAX_SLICE_BYTES) } else { of_share }
}

fn at_most(room: usize, rows: Batches) -> Batches {
    let (schema, mut bytes) = (rows.schema(), 0);
    let rows = rows.map(move |batch| {
        bytes += batch.as_ref().map_or(0, Table::<2>::bytes_for);
        if bytes > room { resources_err!("a piece of a join is too large") } else { batch }
    });
    Box::pin(RecordBatchStreamAdapter::new(schema, rows))
}

/// The join in slices, if it is a large one of two scans on their times.
pub(in crate::operators) fn in_slices(plan: &Plan) -> Option<Plan> {
    let join = divisible(plan)?;
    let leaf = join.on().iter().find_map(|(left, right)| {
        leaf_with_time(join.right(), right).and(leaf_with_time(join.left(), left))
    })?;
    let (count, rows) = (leaf.rows(), leaf.times());
    if count <= SLICE_ROWS as u64 || rows.is_empty() {
        return None;
    }
    Some(StandIn::plan(plan.clone(), move |plan, _, task| {
        let each = (room(&task, true) / USUAL_ROW_BYTES).clamp(1, SLICE_ROWS);
        let parts = slices(TimeRange::default(), rows, count.div_ceil(each as u64));
        Ok(run(plan, &parts, SLICES_AT_ONCE, task))
    }))
}

/// The join in as many shares as it turns out to need. Its sides must give the same rows each time.
pub fn in_shares(plan: &Plan) -> Option<Plan> {
    divisible(plan)?;
    let whole = |plan: &Plan, _, task| Ok(run(plan, &[Part::Share(0)], 1, task));
    Some(StandIn::plan(plan.clone(), whole))
}

fn divisible(plan: &Plan) -> Option<&HashJoinExec> {
    let has_one_lane = |side: &&Plan| side.output_partitioning().partition_count() == 1;
    let join = plan.downcast_ref::<HashJoinExec>()?;
    (!join.null_aware && join.fetch().is_none() && plan.children().iter().all(has_one_lane))
        .then_some(join)
}

/// The leaf that each of a side's rows is made of one row of, if a key is that row's time.
fn leaf_with_time<'a>(mut plan: &'a Plan, key: &PhysicalExprRef) -> Option<&'a LeafExec> {
    let (mut column, mut leaf) = (key.downcast_ref::<Column>()?.index(), None);
    while !plan.is::<ScanExec>() {
        if let Some(found) = plan.downcast_ref::<LeafExec>() {
            (leaf, plan) = (Some(found), found.fragment());
            continue;
        } else if let Some(projection) = plan.downcast_ref::<ProjectionExec>() {
            column = projection.expr()[column].expr.downcast_ref::<Column>()?.index();
        } else if let Some(filter) = plan.downcast_ref::<FilterExec>() {
            filter.fetch().is_none().then_some(())?;
            column = filter.projection().as_ref().map_or(column, |some| some[column]);
        } else if !barrier::only_forgets(plan) {
            return None;
        }
        plan = plan.children()[0];
    }
    leaf.filter(|leaf| leaf.reads_time_as(column))
}

fn run(plan: &Plan, parts: &[Part], at_once: usize, task: Arc<TaskContext>) -> Batches {
    let pieces = parts.iter().rev().map(|&part| Piece { depth: 0, part, spilled: [None, None] });
    let pieces = Arc::new(Mutex::new(Vec::from_iter(pieces)));
    let mut output = RecordBatchReceiverStream::builder(plan.schema(), at_once);
    for _ in 0..at_once {
        let (plan, pieces, task, sender) =
            (plan.clone(), pieces.clone(), task.clone(), output.tx());
        output.spawn(async move {
            while let Some(piece) = { || pieces.lock().pop() }() {
                let mut rows = super::run(&piece.of(&plan)?, 0, task.clone())?;
                let mut next = rows.try_next().await;
                if next.as_ref().is_err_and(is_too_large)
                    && let Some(mut parts) = piece.divided()
                {
                    drop(rows);
                    piece.deal_to(&mut parts, &plan, &task).await?;
                    pieces.lock().extend(parts.into_iter().rev());
                    continue;
                }
                while let Some(batch) = next? {
                    if sender.send(Ok(batch)).await.is_err() {
                        return Ok(());
                    }
                    next = rows.try_next().await;
                }
            }
            Ok(())
        });
    }
    output.build()
}

fn is_too_large(error: &DataFusionError) -> bool {
    matches!(error.find_root(), DataFusionError::ResourcesExhausted(_))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slices_leave_no_time_out_and_have_none_twice() {
        let range = |first, last| TimeRange { first, last };
        let all = TimeRange::default();
        for (times, rows) in [
            (all, all),
            (all, range(5, 5)),
            (all, range(-7, 93)),
            (all, range(i64::MAX - 2, i64::MAX)),
            (range(0, 10), range(0, 2)),
        ] {
            for count in [1, 2, 3, 4, 1000] {
                let mut next = Some(times.first);
                for part in slices(times, rows, count) {
                    let Part::Slice { times, rows } = part else { unreachable!() };
                    assert!(Some(times.first) == next && !rows.is_empty());
                    next = times.last.checked_add(1);
                }
                assert_eq!(next, times.last.checked_add(1));
            }
        }
    }
}
