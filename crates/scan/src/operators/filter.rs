//! A filter whose batches are bounded in bytes.
//!
//! DataFusion's gathers thousands of rows before it gives any, however long their texts are, and reserves nothing.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::{BatchCoalescer, filter_record_batch};
use datafusion::common::Result;
use datafusion::common::cast::as_boolean_array;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::execution::TaskContext;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use futures::{StreamExt, TryStreamExt, stream};
use trefoil_dialect::bounded::expanded_bytes;

use super::coded::Batches;
use super::stand_in::{self, Plan, StandIn};
use super::words;

const BATCH_BYTES: usize = 4 << 20;

/// The same fragment, with a stand-in for each filter that gives text.
pub(crate) fn with_bounded_filters(plan: Plan) -> Result<Plan> {
    let replace = |plan: Plan| {
        let gives_text = || plan.schema().fields().iter().any(|it| it.data_type().is_string());
        let Some(filter) = plan.downcast_ref::<FilterExec>().filter(|_| gives_text()) else {
            return Ok(Transformed::no(plan));
        };
        // A batch that is larger than it was asked for passes as it is.
        Ok(Transformed::yes(StandIn::plan(Arc::new(filter.with_batch_size(1)?), run)))
    };
    Ok(plan.transform_up(replace)?.data)
}

/// The same local plan, in which filters leave tags [coded](super::coded). They gather nothing, since their rows go no further than
/// the next operator.
pub(crate) fn with_coded_filters(plan: Plan) -> Result<Plan> {
    let replace = |plan: Plan| match plan.is::<FilterExec>() && plan.fetch().is_none() {
        true => Ok(Transformed::yes(StandIn::plan(plan, run_coded))),
        false => Ok(Transformed::no(plan)),
    };
    Ok(plan.transform_up(replace)?.data)
}

fn run_coded(plan: &Plan, lane: usize, task: Arc<TaskContext>) -> Result<Batches> {
    let (input, original) = (stand_in::execute(plan.children()[0], lane, task)?, plan.clone());
    let sift = move |batch: Result<RecordBatch>| {
        let (filter, mut batch) =
            (original.downcast_ref::<FilterExec>().expect("it is one"), batch?);
        let passes = words::evaluate(filter.predicate(), &batch, &filter.input().schema())?;
        if let Some(columns) = filter.projection() {
            batch = batch.project(columns)?;
        }
        Ok(filter_record_batch(&batch, as_boolean_array(&passes)?)?)
    };
    let batches = input.map(sift).try_filter(|batch| std::future::ready(batch.num_rows() > 0));
    Ok(Box::pin(RecordBatchStreamAdapter::new(plan.schema(), batches)))
}

fn run(filter: &Plan, lane: usize, task: Arc<TaskContext>) -> Result<Batches> {
    let rows = task.session_config().batch_size();
    let gathered =
        BatchCoalescer::new(filter.schema(), rows).with_biggest_coalesce_batch_size(Some(rows / 2));
    let gatherer = Gatherer { input: Some(filter.execute(lane, task)?), gathered };
    let batches = stream::try_unfold(gatherer, Gatherer::next);
    Ok(Box::pin(RecordBatchStreamAdapter::new(filter.schema(), batches)))
}

struct Gatherer {
    input: Option<Batches>,
    gathered: BatchCoalescer,
}

impl Gatherer {
    async fn next(mut self) -> Result<Option<(RecordBatch, Self)>> {
        let mut bytes = 0;
        while !self.gathered.has_completed_batch()
            && let Some(input) = &mut self.input
        {
            match input.next().await.transpose()? {
                Some(batch) => {
                    bytes += batch.columns().iter().map(expanded_bytes).sum::<usize>();
                    self.gathered.push_batch(batch)?;
                }
                None => self.input = None,
            }
            if bytes >= BATCH_BYTES || self.input.is_none() {
                self.gathered.finish_buffered_batch()?;
            }
        }
        Ok(self.gathered.next_completed_batch().map(|batch| (batch, self)))
    }
}
