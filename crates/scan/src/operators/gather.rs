//! Runs an operator on all of its input at once, if that is small, and its original if it is not.

use std::sync::Arc;
use std::task::Context;

use arrow::array::{Array, AsArray, DictionaryArray, RecordBatch, UInt32Array};
use arrow::compute::{concat, take_record_batch};
use arrow::datatypes::{DataType, Schema, SchemaRef};
use datafusion::common::utils::memory::get_record_batch_memory_size;
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, Stream, StreamExt, TryStreamExt};
use parking_lot::Mutex;

use super::coded::{self, Batches};
use super::names::{NULL, Names};
use super::stand_in::{self, Plan, StandIn, over};

/// Work on gathered rows does not yield its thread, so they are kept to a fraction of a second's.
pub(super) const MAX_ROWS: usize = 1 << 20;
/// Rows are held as they came and in one piece, with some words for each.
const COPIES: usize = 2;
const WORK_BYTES_PER_ROW: usize = 48;

type Output = BoxStream<'static, Result<RecordBatch>>;

/// One lane of `original`, which has one input. `work` is given at least one row.
pub(super) fn run(
    original: &Plan,
    lane: usize,
    task: Arc<TaskContext>,
    work: impl FnOnce(RecordBatch) -> Result<Output> + Send + 'static,
) -> Result<Batches> {
    run_chain(std::slice::from_ref(original), lane, task, work)
}

/// The same for a chain of operators, of which the first has the input.
pub(super) fn run_chain(
    chain: &[Plan],
    lane: usize,
    task: Arc<TaskContext>,
    work: impl FnOnce(RecordBatch) -> Result<Output> + Send + 'static,
) -> Result<Batches> {
    let (chain, schema) = (chain.to_vec(), chain[chain.len() - 1].schema());
    let mut input = stand_in::execute(chain[0].children()[0], lane, task.clone())?;
    let output = async move {
        let consumer = MemoryConsumer::new(chain[0].name()).with_can_spill(true);
        let memory = consumer.register(task.memory_pool());
        let (mut batches, mut rows) = (Vec::new(), 0);
        while let Some(batch) = input.try_next().await? {
            let bytes = COPIES * get_record_batch_memory_size(&batch)
                + WORK_BYTES_PER_ROW * batch.num_rows();
            rows += batch.num_rows();
            batches.push(batch);
            if rows > MAX_ROWS || memory.try_grow(bytes).is_err() {
                let again = stream::iter(batches).map(Ok).chain(input).boxed();
                let payer = MemoryConsumer::new("window frames").register(task.memory_pool());
                let mut original = resume(&chain, again)?.execute(lane, task)?;
                let next = move |context: &mut Context<'_>| {
                    trefoil_dialect::charging_frames_to(&payer, || {
                        original.poll_next_unpin(context)
                    })
                };
                return Ok(stream::poll_fn(next).boxed());
            }
        }
        if rows == 0 {
            return Ok(stream::empty().boxed());
        }
        let output = work(in_one_piece(input.schema(), batches)?)?;
        Result::<Output>::Ok(output.inspect(move |_| _ = memory.size()).boxed())
    };
    Ok(Box::pin(RecordBatchStreamAdapter::new(schema, stream::once(output).try_flatten())))
}

/// Whether these columns can be put [`in_one_piece`] again and again.
pub(super) fn suits(schema: &Schema) -> bool {
    let hides_views = |ty: &DataType| ty.is_nested() || *ty == DataType::BinaryView;
    !schema.fields().iter().any(|field| hides_views(field.data_type()))
}

/// Concatenates at least one batch. Long texts are coded: otherwise the result
/// would list every buffer of every batch, and each batch that is taken from it would too.
pub(super) fn in_one_piece(
    schema: SchemaRef,
    mut batches: Vec<RecordBatch>,
) -> Result<RecordBatch> {
    let is_lone = batches.len() == 1;
    if batches.iter().any(|batch| batch.num_rows() > 0) {
        batches.retain(|batch| batch.num_rows() > 0);
    }
    if is_lone {
        return Ok(batches.swap_remove(0));
    }
    let rows = batches.iter().map(RecordBatch::num_rows).sum();
    let column = |at: usize| {
        let pieces: Vec<&dyn Array> = batches.iter().map(|batch| &**batch.column(at)).collect();
        let is_short = |it: &&dyn Array| {
            it.as_string_view_opt().is_some_and(|it| it.data_buffers().is_empty())
        };
        if *schema.field(at).data_type() != DataType::Utf8View || pieces.iter().all(is_short) {
            return concat(&pieces);
        }
        let codes = pieces.iter().map(|&it| coded::as_codes(it)).collect::<Option<Vec<_>>>();
        if let Some(codes) =
            codes.filter(|all| all.iter().all(|it| Arc::ptr_eq(it.values(), all[0].values())))
        {
            let keys = concat(&Vec::from_iter(codes.iter().map(|it| it.keys() as &dyn Array)))?;
            let keys: &UInt32Array = keys.as_primitive();
            return Ok(
                Arc::new(DictionaryArray::try_new(keys.clone(), codes[0].values().clone())?) as _,
            );
        }
        let (mut names, mut numbers) = (Names::default(), Vec::with_capacity(rows));
        pieces.iter().for_each(|&texts| numbers.extend(names.learn(texts)));
        let has_nulls = pieces.iter().any(|piece| piece.null_count() > 0);
        let nulls = has_nulls.then(|| numbers.iter().map(|&number| number != NULL).collect());
        let codes = UInt32Array::new(numbers.into(), nulls);
        Ok(Arc::new(DictionaryArray::try_new(codes, Arc::new(names.to_array()))?) as _)
    };
    let columns = (0..schema.fields().len()).map(column).collect::<Result<_, _>>()?;
    Ok(coded::batch(&schema, columns, rows)?)
}

/// These of the rows, in batches of `size`.
pub(super) fn in_order(
    order: UInt32Array,
    rows: RecordBatch,
    size: usize,
) -> impl Stream<Item = Result<RecordBatch>> {
    stream::iter((0..order.len()).step_by(size)).then(move |start| {
        let batch = take_record_batch(&rows, &order.slice(start, size.min(order.len() - start)));
        tokio::task::consume_budget().map(|()| Ok(batch?))
    })
}

/// The originals, over one lane of their input that has already begun.
fn resume(chain: &[Plan], input: Output) -> Result<Plan> {
    let input = Mutex::new(Some(input));
    let replay = StandIn::plan(chain[0].children()[0].clone(), move |plan, _, _| {
        let input = input.lock().take();
        let input = input.ok_or_else(|| internal_datafusion_err!("a lane was run twice"))?;
        Ok(Box::pin(RecordBatchStreamAdapter::new(plan.schema(), input)))
    });
    chain.iter().try_fold(replay, |below, original| over(original, vec![below]))
}
