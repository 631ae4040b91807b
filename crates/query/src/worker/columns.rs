//! Arrow's types, values and batches as bytes, between a node and its worker.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, RecordBatchOptions, UInt32Array};
use arrow::compute::take_record_batch;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use datafusion::common::ScalarValue;
use trefoil_dialect::bounded::expanded_bytes;
use trefoil_model::{ErrorKind, Result};
use trefoil_sql::failure::{from_arrow, from_datafusion};

/// An answer goes to the node in pieces of about this size.
const PIECE_BYTES: usize = 1 << 20;
/// The node must hold a whole row, and then its text.
const MAX_ROW_BYTES: usize = 64 << 20;
/// Room for the types of as many parameters as a statement can have.
const MAX_SCHEMA_BYTES: usize = 8 << 20;

/// A batch, with its schema.
pub(super) fn encode_batch(batch: &RecordBatch) -> Result<Bytes> {
    let mut writer = StreamWriter::try_new(Vec::new(), batch.schema_ref()).map_err(from_arrow)?;
    writer.write(batch).and_then(|()| writer.into_inner()).map(Bytes::from).map_err(from_arrow)
}

pub(crate) fn decode_batch(bytes: &[u8]) -> Result<RecordBatch> {
    let batch = StreamReader::try_new(bytes, None).map_err(from_arrow)?.next();
    batch.ok_or_else(|| ErrorKind::Internal.error("a message holds no batch"))?.map_err(from_arrow)
}

pub(super) fn encode_schema(schema: &Schema) -> Result<Bytes> {
    let writer = StreamWriter::try_new(Vec::new(), schema);
    let bytes = writer.and_then(StreamWriter::into_inner).map_err(from_arrow)?;
    if bytes.len() > MAX_SCHEMA_BYTES {
        return Err(ErrorKind::TooLarge.error("a query has too many columns, or too long names"));
    }
    Ok(bytes.into())
}

pub(crate) fn decode_schema(bytes: &[u8]) -> Result<SchemaRef> {
    let too_deep = |_| ErrorKind::TooLarge.error("a column's type is nested too deeply");
    Ok(StreamReader::try_new(bytes, None).map_err(too_deep)?.schema())
}

/// Types, some of which may be unknown.
pub(crate) fn encode_types(types: &[Option<DataType>]) -> Result<Bytes> {
    let field = |ty: &Option<_>| Field::new("", ty.clone().unwrap_or(DataType::Null), ty.is_none());
    encode_schema(&Schema::new(types.iter().map(field).collect::<Vec<_>>()))
}

pub(super) fn decode_types(bytes: &[u8]) -> Result<Vec<Option<DataType>>> {
    let ty = |field: &Arc<Field>| (!field.is_nullable()).then(|| field.data_type().clone());
    Ok(decode_schema(bytes)?.fields().iter().map(ty).collect())
}

pub(crate) fn encode_scalars(values: &[ScalarValue]) -> Result<Bytes> {
    if values.is_empty() {
        return Ok(Bytes::new());
    }
    let columns = values.iter().map(|value| Ok(("", value.to_array()?, true)));
    let columns = columns.collect::<Result<Vec<_>, _>>().map_err(from_datafusion)?;
    encode_batch(&RecordBatch::try_from_iter_with_nullable(columns).map_err(from_arrow)?)
}

pub(super) fn decode_scalars(bytes: &[u8]) -> Result<Vec<ScalarValue>> {
    if bytes.is_empty() {
        return Ok(Vec::new());
    }
    let value = |column: &ArrayRef| ScalarValue::try_from_array(column, 0).map_err(from_datafusion);
    decode_batch(bytes)?.columns().iter().map(value).collect()
}

/// Takes the next piece off a batch of an answer: rows that are small enough for the node to hold
/// and to turn into text, however much they share.
pub(super) fn next_piece(rest: &mut RecordBatch) -> Result<Bytes> {
    let bytes = |rows| -> usize {
        let columns = rest.columns().iter();
        columns.map(|column| expanded_bytes(&column.slice(0, rows))).fold(0, usize::saturating_add)
    };
    let mut rows = rest.num_rows();
    while rows > 1 && bytes(rows) > PIECE_BYTES {
        rows /= 2;
    }
    if rows == 1 && bytes(1) > MAX_ROW_BYTES {
        let message = format!("a row of the answer takes over {} MiB", MAX_ROW_BYTES >> 20);
        return Err(ErrorKind::OutOfMemory.error(message).with_hint("Select less in each row."));
    }
    let piece = rest.slice(0, rows);
    *rest = rest.slice(rows, rest.num_rows() - rows);
    let encoded = encode_batch(&compact(piece)?)?;
    if encoded.len() > 2 * MAX_ROW_BYTES {
        return Err(
            ErrorKind::OutOfMemory.error("the answer's nested values are too large to send")
        );
    }
    Ok(encoded)
}

/// IPC sends the whole of every buffer that a view points into, so those are cut down first.
fn compact(mut piece: RecordBatch) -> Result<RecordBatch> {
    if piece.schema_ref().fields().iter().any(|field| field.data_type().is_nested()) {
        let all = UInt32Array::from_iter_values(0..piece.num_rows() as u32);
        piece = take_record_batch(&piece, &all).map_err(from_arrow)?;
    }
    let columns = piece.columns().iter().map(compact_views).collect::<Result<_>>()?;
    let options = RecordBatchOptions::new().with_row_count(Some(piece.num_rows()));
    RecordBatch::try_new_with_options(piece.schema(), columns, &options).map_err(from_arrow)
}

fn compact_views(column: &ArrayRef) -> Result<ArrayRef> {
    Ok(match column.data_type() {
        DataType::Utf8View => Arc::new(column.as_string_view().gc()),
        DataType::BinaryView => Arc::new(column.as_binary_view().gc()),
        DataType::Dictionary(..) => {
            let coded = column.as_any_dictionary();
            coded.with_values(compact_views(coded.values())?)
        }
        ty if ty.is_nested() => {
            let data = column.to_data();
            let child = |child: &arrow::array::ArrayData| {
                Ok(compact_views(&arrow::array::make_array(child.clone()))?.to_data())
            };
            let children = data.child_data().iter().map(child).collect::<Result<_>>()?;
            let data = data.into_builder().child_data(children).build().map_err(from_arrow)?;
            arrow::array::make_array(data)
        }
        _ => column.clone(),
    })
}

#[cfg(test)]
mod tests {
    use arrow::array::StringViewArray;
    use arrow::compute::concat_batches;

    use super::*;

    #[test]
    fn rows_that_share_one_long_text_reach_the_node_in_small_pieces() {
        let text = StringViewArray::from_iter_values(["x".repeat(100_000)]);
        let one = RecordBatch::try_from_iter([("text", Arc::new(text) as ArrayRef)]).unwrap();
        let all = take_record_batch(&one, &UInt32Array::from(vec![0; 100])).unwrap();
        let (mut rest, mut pieces) = (all.clone(), Vec::new());
        while rest.num_rows() > 0 {
            pieces.push(decode_batch(&next_piece(&mut rest).unwrap()).unwrap());
        }
        assert!(pieces.iter().all(|piece| piece.num_rows() <= 10));
        assert_eq!(concat_batches(all.schema_ref(), &pieces).unwrap(), all);
    }
}
