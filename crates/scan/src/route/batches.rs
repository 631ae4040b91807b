//! The batches of one reply as bytes: an Arrow IPC stream, in which each part is a batch.
//!
//! A row of text takes sixteen bytes, and the receiver checks each one's text. So in a long reply
//! tags travel [`coded`], even if they were not before.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, DictionaryArray, RecordBatch, StringViewArray, UInt32Array,
};
use arrow::buffer::Buffer;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamDecoder;
use arrow::ipc::writer::StreamEncoder;
use bytes::Bytes;

use crate::operators::coded;
use crate::operators::names::Names;

/// A reply is long if its first batch has this many rows.
const LONG: usize = 256;
const TAG_BYTES: usize = 64;
/// A part is copied four times on its way, and should stay in the processor's cache meanwhile.
const PART_BYTES: usize = 512 << 10;

/// Encodes the batches of one reply.
#[derive(Default)]
pub struct Encoder {
    /// Once it has begun: the stream, and the schema that it has declared.
    stream: Option<(StreamEncoder, SchemaRef)>,
}

impl Encoder {
    /// The next part: one batch, after the schema if it is the first.
    pub fn encode(&mut self, batch: &RecordBatch) -> Result<Bytes, ArrowError> {
        self.encode_after(&[], batch)
    }

    /// The same, behind the `head` of its message.
    pub fn encode_after(&mut self, head: &[u8], batch: &RecordBatch) -> Result<Bytes, ArrowError> {
        let (writer, schema) = match &mut self.stream {
            Some(stream) => stream,
            None => {
                let schema = travelling_schema(batch);
                self.stream.insert((StreamEncoder::try_new(&schema)?, schema))
            }
        };
        let columns = batch.columns().iter().zip(schema.fields()).map(|(column, field)| {
            match (field.data_type(), column.as_string_view_opt()) {
                (DataType::Dictionary(..), Some(texts)) => with_codes(texts),
                _ => coded::plain(field, column).map(|column| compact(&column)),
            }
        });
        let columns = columns.collect::<Result<_, _>>()?;
        let batch = coded::batch(schema, columns, batch.num_rows())?;
        let buffers = writer.encode(&batch)?;
        let all = [head].into_iter().chain(buffers.iter().map(Buffer::as_slice));
        Ok(Vec::from_iter(all).concat().into())
    }
}

/// The same rows, in batches that make parts of a good size.
pub(super) fn in_parts(batch: RecordBatch) -> impl Iterator<Item = RecordBatch> {
    let (rows, step) = (batch.num_rows(), (PART_BYTES / fixed_width(&batch).max(1)).max(LONG));
    // Each part would bring all of a dictionary's texts, or of a view's, again.
    let has_long_text = batch
        .columns()
        .iter()
        .any(|it| !it.data_type().is_primitive() && it.get_buffer_memory_size() > PART_BYTES / 4);
    let step = if has_long_text { rows.max(1) } else { step };
    (0..rows).step_by(step).map(move |first| batch.slice(first, step.min(rows - first)))
}

/// The bytes of a row's numbers and codes.
fn fixed_width(batch: &RecordBatch) -> usize {
    let width = |column: &ArrayRef| match column.data_type() {
        DataType::Dictionary(key, _) => key.primitive_width(),
        other => other.primitive_width(),
    };
    batch.columns().iter().filter_map(width).sum()
}

fn travelling_schema(first: &RecordBatch) -> SchemaRef {
    if first.num_rows() < LONG {
        return first.schema();
    }
    let field = |(field, column): (&Arc<Field>, &ArrayRef)| {
        if !column.as_string_view_opt().is_some_and(looks_like_tags) {
            return field.clone();
        }
        let (key, value) = (DataType::UInt32, field.data_type().clone());
        Arc::new(Field::new_dictionary(field.name(), key, value, field.is_nullable()))
    };
    let fields = first.schema_ref().fields().iter().zip(first.columns()).map(field);
    Arc::new(Schema::new(fields.collect::<Vec<_>>()))
}

/// Whether the first texts are short, and repeat. Others would be hashed in full for little gain.
fn looks_like_tags(texts: &StringViewArray) -> bool {
    let (sample, mut names) = (texts.slice(0, texts.len().min(8 * LONG)), Names::default());
    sample.total_buffer_bytes_used() <= TAG_BYTES * sample.len() && {
        names.learn(&sample);
        2 * names.len() <= sample.len()
    }
}

fn with_codes(texts: &StringViewArray) -> Result<ArrayRef, ArrowError> {
    let mut names = Names::default();
    let keys = UInt32Array::new(names.learn(texts).into(), texts.nulls().cloned());
    Ok(Arc::new(DictionaryArray::try_new(keys, Arc::new(names.to_array()))?))
}

/// A view keeps the whole of the buffer that it points into, and IPC sends it.
pub(crate) fn compact(column: &ArrayRef) -> ArrayRef {
    match (column.as_string_view_opt(), column.as_binary_view_opt()) {
        (Some(text), _) if is_sparse(text) => Arc::new(text.gc()),
        (_, Some(binary)) => Arc::new(binary.gc()),
        _ => column.clone(),
    }
}

/// Rows that share a few tags are smaller as they are than with a copy of the tag for each.
fn is_sparse(text: &StringViewArray) -> bool {
    text.data_buffers().iter().map(Buffer::len).sum::<usize>() > text.total_buffer_bytes_used()
}

/// Decodes the batches of one reply.
#[derive(Default)]
pub struct Decoder(StreamDecoder);

impl Decoder {
    /// The batch in the next part that the [`Encoder`] made.
    pub fn decode(&mut self, part: Bytes) -> Result<RecordBatch, ArrowError> {
        // A batch without columns has an empty body. The decoder notices that such a body is
        // complete only when it is shown a further byte, which it does not take.
        for mut buffer in [Buffer::from(part), Buffer::from([0u8])] {
            if let Some(batch) = self.0.decode(&mut buffer)? {
                return Ok(batch);
            }
        }
        Err(ArrowError::IpcError("a message holds no batch".into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn texts_arrive_as_they_left_and_tags_take_less_room() {
        let batch = |rows: usize, text: fn(usize) -> Option<String>| {
            let column: ArrayRef = Arc::new((0..rows).map(text).collect::<StringViewArray>());
            RecordBatch::try_from_iter_with_nullable([
                ("a", column.clone(), true),
                ("b", column, true),
            ])
            .unwrap()
        };
        let tags = batch(4000, |row| (row % 7 > 0).then(|| "a tag".repeat(row % 5)));
        let others = batch(4000, |row| Some(format!("another text, number {}", row % 3000)));
        let (nulls, few) = (batch(300, |_| None), batch(3, |row| Some(row.to_string())));

        for reply in [[&tags, &others, &nulls, &few], [&others, &tags, &few, &nulls], [&nulls; 4]] {
            let (mut encoder, mut decoder) = (Encoder::default(), Decoder::default());
            for sent in reply {
                let arrived = decoder.decode(encoder.encode(sent).unwrap()).unwrap();
                let plain = coded::plain(&sent.schema().fields()[1], arrived.column(1)).unwrap();
                assert_eq!(&plain, sent.column(1));
            }
        }
        assert!(Encoder::default().encode(&tags).unwrap().len() < 2 * 5 * 4000);
    }
}
