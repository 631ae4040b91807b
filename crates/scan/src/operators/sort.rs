//! Sorts by one key at a time, and looks at the next only where rows still tie.
//!
//! So the keys that the dialect adds to break ties are seldom even evaluated. Each pass keeps the
//! order of the rows that tie in it. Replicas send rows in order of time, so once they are dealt out
//! by a tag, the time has nothing left to do.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::SortOptions;
use arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_expr::{PhysicalExprRef, PhysicalSortExpr};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::sorts::sort::SortExec;
use futures::StreamExt;

use super::coded::Batches;
use super::stand_in::Plan;
use super::{gather, words};

pub(crate) fn suits(plan: &Plan) -> bool {
    plan.downcast_ref::<SortExec>().is_some_and(|sort| {
        let schema = sort.schema();
        sort.fetch().is_none()
            && gather::suits(&schema)
            && sort.expr().iter().all(|key| words::is_ordered(&key.expr, &schema))
    })
}

pub(super) fn run(plan: &Plan, lane: usize, task: Arc<TaskContext>) -> Result<Batches> {
    let keys = plan.downcast_ref::<SortExec>().expect("it suits").expr().clone();
    let (schema, size) = (plan.schema(), task.session_config().batch_size());
    gather::run(plan, lane, task, move |rows| {
        Ok(gather::in_order(order_of(&rows, &schema, &keys, None)?.into(), rows, size).boxed())
    })
}

/// The order of some rows, if their keys can be made words.
pub fn order_on_words(
    rows: &RecordBatch,
    keys: &[(PhysicalExprRef, SortOptions)],
) -> Option<Result<Vec<u32>>> {
    keys.iter().all(|(key, _)| words::is_ordered(key, rows.schema_ref())).then_some(())?;
    let keys = Vec::from_iter(
        keys.iter().map(|(key, options)| PhysicalSortExpr::new(key.clone(), *options)),
    );
    Some(order_of(rows, rows.schema_ref(), &keys, None))
}

/// Says that of the rows which agree in the first so many `keys`, only the first so many `rows` are needed.
#[derive(Clone, Copy)]
pub(super) struct Leading {
    pub keys: usize,
    pub rows: usize,
}

/// Rows that are not `leading` may be left out, but none that ties with one that is.
pub(super) fn order_of(
    rows: &RecordBatch,
    schema: &SchemaRef,
    keys: &[PhysicalSortExpr],
    leading: Option<Leading>,
) -> Result<Vec<u32>> {
    let mut order = Order::new(rows.num_rows());
    for (at, key) in keys.iter().enumerate() {
        if order.ties.is_empty() {
            break;
        }
        let (nulls, words) = words::with_nulls(&words::evaluate(&key.expr, rows, schema)?)?;
        if let Some(nulls) = nulls {
            order.refine(&nulls, !key.options.nulls_first);
        }
        if let Some(leading) = leading.filter(|it| it.keys <= at) {
            order.keep_first(leading.rows, &words, key.options.descending);
        }
        order.refine(&words, key.options.descending);
    }
    Ok(order.rows)
}

struct Order {
    rows: Vec<u32>,
    /// The stretches of `rows` that are equal in every key so far.
    ties: Vec<Range<usize>>,
}

impl Order {
    fn new(rows: usize) -> Self {
        Self { rows: (0..rows as u32).collect(), ties: std::iter::once(0..rows).collect() }
    }

    /// Keeps of each tie the rows that are no later in these words than its `count`th.
    fn keep_first(&mut self, count: usize, words: &[i64], descending: bool) {
        let word = |row: &u32| words[*row as usize] ^ -i64::from(descending);
        let (mut kept, mut own, mut done) = (Vec::new(), Vec::new(), 0);
        for tie in &mut self.ties {
            kept.extend_from_slice(&self.rows[std::mem::replace(&mut done, tie.end)..tie.start]);
            let (rows, start) = (&self.rows[tie.clone()], kept.len());
            own.clear();
            own.extend(rows.iter().map(word));
            let last = *own.select_nth_unstable(count.clamp(1, rows.len()) - 1).1;
            kept.extend(rows.iter().filter(|row| word(row) <= last));
            *tie = start..kept.len();
        }
        kept.extend_from_slice(&self.rows[done..]);
        self.rows = kept;
    }

    /// Sorts a tie as its runs of equal words, if those are long, as a tag's are.
    fn refine_by_runs(&mut self, tie: Range<usize>, word: impl Fn(u32) -> i64) -> bool {
        const LEAST_RUN: usize = 8;
        let (rows, mut runs, mut start) = (&mut self.rows[tie.clone()], Vec::new(), 0);
        for run in rows.chunk_by(|&a, &b| word(a) == word(b)) {
            runs.push((word(run[0]), start..start + run.len()));
            start += run.len();
            if runs.len() > LEAST_RUN + start / LEAST_RUN {
                return false;
            }
        }
        if !runs.is_sorted_by_key(|run| run.0) {
            runs.sort_by_key(|run| run.0);
            let mut sorted = Vec::with_capacity(rows.len());
            runs.iter().for_each(|run| sorted.extend_from_slice(&rows[run.1.clone()]));
            rows.copy_from_slice(&sorted);
        }
        start = tie.start;
        for equal in runs.chunk_by(|a, b| a.0 == b.0) {
            let count: usize = equal.iter().map(|run| run.1.len()).sum();
            self.ties.extend((count > 1).then_some(start..start + count));
            start += count;
        }
        true
    }

    fn refine(&mut self, words: &[i64], descending: bool) {
        const LONG: usize = 64;
        let (flip, mut pairs, mut spare) = (-i64::from(descending), Vec::new(), Vec::new());
        let word = |row: u32| words[row as usize] ^ flip;
        for tie in std::mem::take(&mut self.ties) {
            if self.rows[tie.clone()].is_sorted_by(|&a, &b| word(a) < word(b))
                || tie.len() >= LONG && self.refine_by_runs(tie.clone(), word)
            {
                continue;
            }
            let rows = &mut self.rows[tie.clone()];
            pairs.clear();
            pairs.extend(rows.iter().map(|&row| (word(row), row)));
            if !pairs.is_sorted_by_key(|pair| pair.0) {
                sort_pairs(&mut pairs, &mut spare);
                rows.iter_mut().zip(&pairs).for_each(|(row, pair)| *row = pair.1);
            }
            let mut start = tie.start;
            for equal in pairs.chunk_by(|a, b| a.0 == b.0) {
                if equal.len() > 1 {
                    self.ties.push(start..start + equal.len());
                }
                start += equal.len();
            }
        }
    }
}

/// A stable sort by the word: by counting, if the words lie close enough together.
fn sort_pairs(pairs: &mut Vec<(i64, u32)>, spare: &mut Vec<(i64, u32)>) {
    let ends = |(least, most): (i64, i64), pair: &(i64, u32)| (least.min(pair.0), most.max(pair.0));
    let (least, most) = pairs.iter().fold((i64::MAX, i64::MIN), ends);
    if most.abs_diff(least) > 2 * pairs.len() as u64 {
        return pairs.sort_by_key(|pair| pair.0);
    }
    let mut starts = vec![0u32; (most - least) as usize + 1];
    pairs.iter().for_each(|pair| starts[(pair.0 - least) as usize] += 1);
    starts.iter_mut().fold(0, |before, count| before + std::mem::replace(count, before));
    spare.resize(pairs.len(), (0, 0));
    for &pair in pairs.iter() {
        let place = &mut starts[(pair.0 - least) as usize];
        spare[*place as usize] = pair;
        *place += 1;
    }
    std::mem::swap(pairs, spare);
}
