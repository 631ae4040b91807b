//! Sorts by one key at a time, and looks at the next only where rows still tie.
//!
//! So the keys that the dialect adds to break ties are seldom even evaluated. Each pass keeps the
//! order of the rows that tie in it. Replicas send rows in order of time, so once they are dealt out
//! by a tag, the time has nothing left to do.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::sorts::sort::SortExec;
use futures::StreamExt;

use super::coded::Batches;
use super::stand_in::Plan;
use super::{gather, words};

pub(super) fn suits(plan: &Plan) -> bool {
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
        Ok(gather::in_order(order_of(&rows, &schema, &keys)?.into(), rows, size).boxed())
    })
}

fn order_of(rows: &RecordBatch, schema: &SchemaRef, keys: &[PhysicalSortExpr]) -> Result<Vec<u32>> {
    let mut order = Order::new(rows.num_rows());
    for key in keys {
        if order.ties.is_empty() {
            break;
        }
        let (nulls, words) = words::with_nulls(&words::evaluate(&key.expr, rows, schema)?)?;
        if let Some(nulls) = nulls {
            order.refine(&nulls, !key.options.nulls_first);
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

    fn refine(&mut self, words: &[i64], descending: bool) {
        let (flip, mut pairs, mut spare) = (-i64::from(descending), Vec::new(), Vec::new());
        for tie in std::mem::take(&mut self.ties) {
            let rows = &mut self.rows[tie.clone()];
            pairs.clear();
            pairs.extend(rows.iter().map(|&row| (words[row as usize] ^ flip, row)));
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
