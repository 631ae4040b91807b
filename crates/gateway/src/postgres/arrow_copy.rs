//! `COPY ... TO STDOUT (FORMAT arrow)`: an answer as Arrow's IPC stream, with a message for each batch.
//!
//! Text is sent as dictionaries, and a `numeric` as its text, which loses no digit.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, AsArray, DictionaryArray, ListArray, RecordBatch, RecordBatchOptions, StringArray,
    UInt32Array,
};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Schema};
use arrow::error::ArrowError;
use arrow::ipc::writer::StreamWriter;
use futures::TryStreamExt;
use trefoil_cluster::Answer;
use trefoil_model::Result;
use trefoil_scalar::Numeric;
use trefoil_sql::failure::from_arrow;

use super::outbox::Outbox;
use crate::scrub::scrubbed;

/// Returns the number of rows.
pub(super) async fn send(answer: Answer, outbox: &mut Outbox) -> Result<usize> {
    let Answer { schema, mut batches } = crate::unsent::answer(answer);
    let fields =
        schema.fields().iter().map(|it| Field::new(it.name(), sent_type(it.data_type()), true));
    let schema = Arc::new(Schema::new(Vec::from_iter(fields)));
    let (mut stream, mut rows) =
        (StreamWriter::try_new(Vec::new(), &schema).map_err(from_arrow)?, 0);
    loop {
        let batch = batches.try_next().await?;
        let written = match &batch {
            Some(batch) => as_sent(batch, &schema).and_then(|batch| stream.write(&batch)),
            None => stream.finish(),
        };
        written.map_err(from_arrow)?;
        outbox.send_with(b'd', |out| out.extend_from_slice(stream.get_ref()));
        stream.get_mut().clear();
        let Some(batch) = batch else { return Ok(rows) };
        rows += batch.num_rows();
        outbox.flush().await?;
        tokio::task::yield_now().await;
    }
}

fn sent_type(ty: &DataType) -> DataType {
    match ty {
        DataType::LargeBinary => DataType::Utf8,
        DataType::List(item) => DataType::new_list(sent_type(item.data_type()), true),
        text if text.is_string() => {
            DataType::Dictionary(DataType::UInt32.into(), DataType::Utf8.into())
        }
        other => other.clone(),
    }
}

fn as_sent(batch: &RecordBatch, schema: &Arc<Schema>) -> Result<RecordBatch, ArrowError> {
    let columns = batch
        .columns()
        .iter()
        .zip(schema.fields())
        .map(|(array, field)| convert(&scrubbed(array)?, field.data_type()));
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    RecordBatch::try_new_with_options(schema.clone(), columns.collect::<Result<_, _>>()?, &options)
}

fn convert(array: &ArrayRef, to: &DataType) -> Result<ArrayRef, ArrowError> {
    Ok(match (array.data_type(), to) {
        (DataType::LargeBinary, _) => {
            let numerics = array.as_binary::<i64>().iter();
            Arc::new(StringArray::from_iter(
                numerics.map(|it| it.map(|it| Numeric::decode(it).to_string())),
            ))
        }
        (DataType::List(_), DataType::List(item)) => {
            let (_, offsets, values, nulls) = array.as_list::<i32>().clone().into_parts();
            Arc::new(ListArray::try_new(
                item.clone(),
                offsets,
                convert(&values, item.data_type())?,
                nulls,
            )?)
        }
        // What did not come coded is not worth hashing.
        (text, _) if text.is_string() => {
            let each = UInt32Array::new((0..array.len() as u32).collect(), array.nulls().cloned());
            Arc::new(DictionaryArray::try_new(each, cast(array, &DataType::Utf8)?)?)
        }
        _ => cast(array, to)?,
    })
}
