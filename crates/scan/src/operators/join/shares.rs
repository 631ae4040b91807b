//! Divides a join's side by its keys' hashes, into files if there is room, so that it is run only once more.

use std::sync::Arc;

use arrow::array::{BooleanArray, RecordBatch, RecordBatchOptions};
use arrow::compute::filter_record_batch;
use datafusion::common::Result;
use datafusion::common::hash_utils::{RandomState, create_hashes};
use datafusion::execution::{SpillFile, TaskContext};
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_plan::metrics::{ExecutionPlanMetricsSet, SpillMetrics};
use datafusion::physical_plan::{EmptyRecordBatchStream, SpillManager};
use futures::TryStreamExt;

use crate::operators::coded::Batches;
use crate::route::batches::compact;

/// Not that of any hash table's, which would then fill only some of its buckets.
const SEED: u64 = 0x7368_6172_6573;

/// Some of a side's rows. Without any, there is no file.
#[derive(Clone)]
pub(super) struct Spilled(SpillManager, Option<Arc<dyn SpillFile>>);

impl Spilled {
    pub fn read(&self) -> Result<Batches> {
        match &self.1 {
            Some(file) => self.0.read_spill_as_stream_unbuffered(file.clone(), None),
            None => Ok(Box::pin(EmptyRecordBatchStream::new(self.0.schema().clone()))),
        }
    }
}

/// Writes the rows of some of so many `shares` to a file each. Gives none if they cannot all be written.
pub(super) async fn deal(
    mut rows: Batches,
    keys: &[PhysicalExprRef],
    (shares, rests): (u64, &[u64]),
    task: &TaskContext,
) -> Result<Vec<Spilled>> {
    let metrics = SpillMetrics::new(&ExecutionPlanMetricsSet::new(), 0);
    let manager = SpillManager::new(task.runtime_env(), metrics, rows.schema())
        .with_compression_type(task.session_config().spill_compression());
    let files = rests.iter().map(|_| manager.create_in_progress_file("a join"));
    let Ok(mut files) = files.collect::<Result<Vec<_>>>() else { return Ok(Vec::new()) };
    while let Some(batch) = rows.try_next().await? {
        let hashes = hashes(&batch, keys)?;
        for (file, &rest) in files.iter_mut().zip(rests) {
            let own = with_hashes(&batch, &hashes, shares, rest)?;
            if own.num_rows() > 0 && file.append_batch(&own).is_err() {
                return Ok(Vec::new());
            }
        }
    }
    let files = files.iter_mut().map(|it| Ok(Spilled(manager.clone(), it.finish()?)));
    Ok(files.collect::<Result<_>>().unwrap_or_default())
}

/// The rows whose hashes leave this `rest`, when divided by the number of shares.
pub(super) fn share(
    rows: &RecordBatch,
    keys: &[PhysicalExprRef],
    shares: u64,
    rest: u64,
) -> Result<RecordBatch> {
    with_hashes(rows, &hashes(rows, keys)?, shares, rest)
}

fn hashes(rows: &RecordBatch, keys: &[PhysicalExprRef]) -> Result<Vec<u64>> {
    let evaluate = |key: &PhysicalExprRef| key.evaluate(rows)?.into_array(rows.num_rows());
    let keys = keys.iter().map(evaluate).collect::<Result<Vec<_>>>()?;
    let mut hashes = vec![0; rows.num_rows()];
    create_hashes(&keys, &RandomState::with_seed(SEED), &mut hashes)?;
    Ok(hashes)
}

fn with_hashes(rows: &RecordBatch, hashes: &[u64], shares: u64, rest: u64) -> Result<RecordBatch> {
    let wanted = Vec::from_iter(hashes.iter().map(|hash| (hash >> 24) % shares == rest));
    let rows = filter_record_batch(rows, &BooleanArray::from(wanted))?;
    let options = RecordBatchOptions::new().with_row_count(Some(rows.num_rows()));
    let columns = rows.columns().iter().map(compact).collect();
    Ok(RecordBatch::try_new_with_options(rows.schema(), columns, &options)?)
}
