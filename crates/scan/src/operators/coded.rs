//! Batches in which a column of text may be a dictionary instead.
//!
//! A replica holds a tag as a code of four bytes. As text it takes sixteen, and each operator would
//! have to find a number for it again. So scans, leaves and stand-ins hand one another *coded*
//! batches, whatever their schemas say, and make them plain for any other operator. A long answer stays coded
//! all the way to its client's door.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, DictionaryArray, RecordBatch, RecordBatchOptions};
use arrow::compute::take;
use arrow::datatypes::{DataType, FieldRef, Schema, SchemaRef, UInt32Type};
use arrow::error::ArrowError;
use datafusion::common::Result;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_plan::stream::{RecordBatchReceiverStream, RecordBatchStreamAdapter};
use futures::StreamExt;

use super::stand_in::{self, Plan};

pub(super) type Batches = SendableRecordBatchStream;

/// A batch of an answer stays coded if it has so many rows, and its dictionaries no more than so many bytes each.
const LEAST_ROWS: usize = 256;
const MOST_DICTIONARY_BYTES: usize = 256 << 10;

/// The array, if it is a dictionary of texts.
pub(crate) fn as_codes(array: &dyn Array) -> Option<&DictionaryArray<UInt32Type>> {
    array.as_dictionary_opt().filter(|codes| *codes.values().data_type() == DataType::Utf8View)
}

/// A batch of these columns, which are as `schema` says, or coded.
pub fn batch(
    schema: &SchemaRef,
    columns: Vec<ArrayRef>,
    rows: usize,
) -> Result<RecordBatch, ArrowError> {
    let pairs = || schema.fields().iter().zip(&columns);
    let field = |(field, column): (&FieldRef, &ArrayRef)| match is_coded(field, column) {
        true => Arc::new((**field).clone().with_data_type(column.data_type().clone())),
        false => field.clone(),
    };
    let schema = match pairs().any(|(field, column)| is_coded(field, column)) {
        true => Arc::new(Schema::new(pairs().map(field).collect::<Vec<_>>())),
        false => schema.clone(),
    };
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    RecordBatch::try_new_with_options(schema, columns, &options)
}

fn is_coded(field: &FieldRef, column: &ArrayRef) -> bool {
    *field.data_type() == DataType::Utf8View && as_codes(column).is_some()
}

/// The column as its field says.
pub(crate) fn plain(field: &FieldRef, column: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    match as_codes(column).filter(|_| is_coded(field, column)) {
        Some(codes) => take(codes.values(), codes.keys(), None),
        None => Ok(column.clone()),
    }
}

/// The batches as their stream's schema says.
pub fn all_plain(batches: Batches) -> Batches {
    let schema = batches.schema();
    let plain = batches.map({
        let schema = schema.clone();
        move |batch| plain_where(&batch?, &schema, |_| true)
    });
    Box::pin(RecordBatchStreamAdapter::new(schema, plain))
}

/// The same batch, in which no column is coded.
pub fn without_codes(rows: RecordBatch) -> Result<RecordBatch, ArrowError> {
    keeping_codes(rows, |_| false)
}

fn keeping_codes(
    rows: RecordBatch,
    keeps: impl Fn(&DictionaryArray<UInt32Type>) -> bool,
) -> Result<RecordBatch, ArrowError> {
    if rows.columns().iter().all(|column| as_codes(column).is_none_or(&keeps)) {
        return Ok(rows);
    }
    let (options, (schema, mut columns, count)) = (RecordBatchOptions::new(), rows.into_parts());
    let mut fields = schema.fields().to_vec();
    for (field, column) in fields.iter_mut().zip(&mut columns) {
        if let Some(codes) = as_codes(column).filter(|codes| !keeps(codes)) {
            *column = take(codes.values(), codes.keys(), None)?;
            Arc::make_mut(field).set_data_type(DataType::Utf8View);
        }
    }
    let options = options.with_row_count(Some(count));
    RecordBatch::try_new_with_options(Schema::new(fields).into(), columns, &options)
}

/// All the lanes of a query's plan, in no order. A column stays coded where that is clearly smaller.
pub fn execute_all(plan: &Plan, task: Arc<TaskContext>) -> Result<Batches> {
    let is_smaller = |codes: &DictionaryArray<UInt32Type>| {
        codes.len() >= LEAST_ROWS.max(2 * codes.values().len())
            && codes.values().as_string_view().total_buffer_bytes_used() <= MOST_DICTIONARY_BYTES
    };
    let lane = |lane| -> Result<_> {
        let batches = stand_in::execute(plan, lane, task.clone())?;
        Ok(batches.map(move |batch| Ok(keeping_codes(batch?, is_smaller)?)))
    };
    let lanes = plan.properties().output_partitioning().partition_count();
    if lanes == 1 {
        return Ok(Box::pin(RecordBatchStreamAdapter::new(plan.schema(), lane(0)?)));
    }
    let mut all = RecordBatchReceiverStream::builder(plan.schema(), lanes.max(1));
    for batches in (0..lanes).map(lane) {
        let (mut batches, output) = (batches?, all.tx());
        all.spawn(async move {
            while let Some(batch) = batches.next().await.transpose()?
                && output.send(Ok(batch)).await.is_ok()
            {}
            Ok(())
        });
    }
    Ok(all.build())
}

/// The batch, with those columns plain that the expressions read.
pub(super) fn plain_for<'a>(
    batch: &RecordBatch,
    schema: &SchemaRef,
    expressions: impl IntoIterator<Item = &'a PhysicalExprRef>,
) -> Result<RecordBatch> {
    let read: Vec<_> = expressions.into_iter().flat_map(collect_columns).collect();
    plain_where(batch, schema, |at| read.iter().any(|column| column.index() == at))
}

fn plain_where(
    rows: &RecordBatch,
    schema: &SchemaRef,
    is_wanted: impl Fn(usize) -> bool,
) -> Result<RecordBatch> {
    let column = |(at, (field, column)): (usize, (_, &ArrayRef))| match is_wanted(at) {
        true => plain(field, column),
        false => Ok(column.clone()),
    };
    let columns = schema.fields().iter().zip(rows.columns()).enumerate().map(column);
    Ok(batch(schema, columns.collect::<Result<_, _>>()?, rows.num_rows())?)
}
