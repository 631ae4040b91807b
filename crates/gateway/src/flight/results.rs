//! Turns an answer into Flight's messages.
//!
//! The engine keeps text as Arrow's string views, which take 16 bytes however short the text, and which
//! older clients cannot read. So text goes out as plain strings.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, RecordBatchOptions, StringArray};
use arrow::buffer::OffsetBuffer;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef, UInt32Type};
use arrow::error::ArrowError;
use arrow_flight::FlightData;
use arrow_flight::encode::FlightDataEncoderBuilder;
use arrow_flight::error::FlightError;
use futures::{Stream, StreamExt, TryStreamExt, stream};

use tonic::Status;
use trefoil_cluster::Answer;
use trefoil_dialect::bounded::expanded_bytes;

use super::status;
use crate::unsent;

/// Clients take messages of up to 4 MiB by default.
const MESSAGE_BYTES: usize = 2 << 20;

/// The schema of a statement's answer. Clients insist that it is the same when the statement is described and when it
/// is run, and the planner may know only then that a column has no nulls.
pub(super) fn answer_schema(schema: &Schema) -> SchemaRef {
    let fields = schema.fields().iter().map(|field| portable_field(field).with_nullable(true));
    Arc::new(Schema::new(Vec::from_iter(fields)))
}

/// The same column, in a type that every client reads.
pub(super) fn portable_field(field: &Field) -> Field {
    Field::new(field.name(), portable_type(field.data_type()), field.is_nullable())
}

pub(super) fn portable_type(ty: &DataType) -> DataType {
    match ty {
        DataType::Utf8View | DataType::LargeUtf8 => DataType::Utf8,
        // Arrow has no type for a numeric, in which each value has its own scale.
        DataType::LargeBinary => DataType::Float64,
        DataType::BinaryView => DataType::Binary,
        DataType::Dictionary(_, values) => portable_type(values),
        DataType::List(item) => DataType::List(portable_field(item).into()),
        other => other.clone(),
    }
}

/// Each batch is cast to the answer's schema.
pub(super) fn messages(answer: Answer) -> impl Stream<Item = Result<FlightData, Status>> + Send {
    let schema = answer.schema;
    let encoder = FlightDataEncoderBuilder::new().with_schema(schema.clone());
    // It would cut batches by the size of their buffers, and count one that they share once for each column.
    let encoder = encoder.with_max_flight_data_size(usize::MAX);
    let batches = answer.batches.map(move |batch| match batch {
        Ok(batch) => portable(&batch, &schema).map_err(FlightError::from),
        Err(error) => Err(status(&error).into()),
    });
    let batches = batches.map_ok(|batch| stream::iter(pieces(batch)).map(Ok)).try_flatten();
    // The last of them may wait long after the answer has ended.
    let counted =
        |data: FlightData| FlightData { data_body: unsent::chunk(data.data_body), ..data };
    encoder.build(batches).map_ok(counted).map_err(Status::from)
}

fn pieces(batch: RecordBatch) -> Vec<RecordBatch> {
    let rows = batch.num_rows();
    if rows <= 1 || batch.columns().iter().map(expanded_bytes).sum::<usize>() <= MESSAGE_BYTES {
        return vec![batch];
    }
    [batch.slice(0, rows / 2), batch.slice(rows / 2, rows - rows / 2)].map(pieces).concat()
}

/// A column of tags as plain strings, a run of equal ones at a time. Arrow's cast would call `memcpy` for each row.
fn spelled_out(array: &ArrayRef) -> Option<Result<ArrayRef, ArrowError>> {
    let coded =
        array.as_dictionary_opt::<UInt32Type>().filter(|it| it.logical_null_count() == 0)?;
    let (tags, codes) = (coded.values().as_string_view_opt()?, coded.keys().values());
    let most_bytes = tags.lengths().max()? as usize * codes.len();
    (i32::try_from(most_bytes).is_ok() && codes.first() == codes.get(1)).then_some(())?;
    let (mut text, mut ends) =
        (Vec::with_capacity(most_bytes), Vec::with_capacity(codes.len() + 1));
    ends.push(0);
    for run in codes.chunk_by(|a, b| a == b) {
        let (tag, start) = (tags.value(run[0] as usize), text.len());
        ends.extend((1..run.len() as i32 + 1).map(|rows| start as i32 + rows * tag.len() as i32));
        text.extend_from_slice(tag.as_bytes());
        while let missing @ 1.. = start + run.len() * tag.len() - text.len() {
            text.extend_from_within(start..text.len().min(start + missing));
        }
    }
    let texts = StringArray::try_new(OffsetBuffer::new(ends.into()), text.into(), None);
    Some(texts.map(|texts| Arc::new(texts) as _))
}

fn portable(batch: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch, ArrowError> {
    let columns = batch.columns().iter().zip(schema.fields()).map(|(array, field)| {
        if let Some(texts) = spelled_out(array).filter(|_| *field.data_type() == DataType::Utf8) {
            return texts;
        }
        let array = trefoil_scalar::numerics_as_doubles(array);
        cast(&array.map_err(|error| ArrowError::ExternalError(error.into()))?, field.data_type())
    });
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    RecordBatch::try_new_with_options(schema.clone(), columns.collect::<Result<_, _>>()?, &options)
}
