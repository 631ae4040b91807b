//! Decodes the Arrow messages of one upload.
//!
//! Arrow checks the arrays that it reads, but trusts the header that says where their buffers are
//! and how far they inflate. Those are checked here first.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::buffer::Buffer;
use arrow::datatypes::SchemaRef;
use arrow::ipc::convert::fb_to_schema;
use arrow::ipc::reader::{read_dictionary, read_record_batch};
use arrow_flight::FlightData;
use trefoil_model::{Error, ErrorKind, Result, decode_untrusted};
use trefoil_query::session::off_the_reactor;

use crate::{MAX_MESSAGE_BYTES, message_too_large};

pub(super) enum Decoded {
    Schema(SchemaRef),
    /// A batch, and the bytes of it and of the dictionaries sent for it, once inflated.
    Batch(RecordBatch, usize),
    Nothing,
}

#[derive(Default)]
pub(super) struct Decoder {
    schema: Option<SchemaRef>,
    dictionaries: HashMap<i64, ArrayRef>,
    /// The bytes of each dictionary now held.
    dictionary_bytes: HashMap<i64, usize>,
    /// The bytes received since the last batch.
    unreported: usize,
}

impl Decoder {
    /// After an error, the decoder must not be used again.
    pub fn decode(&mut self, data: FlightData) -> Result<Decoded> {
        decode_untrusted(|| self.decode_trustingly(data))
            .unwrap_or_else(|| Err(malformed("its schema and its buffers make no sense together")))
    }

    fn decode_trustingly(&mut self, data: FlightData) -> Result<Decoded> {
        // Some clients send the command in a message of its own.
        if data.data_header.is_empty() {
            return Ok(Decoded::Nothing);
        }
        let message = arrow::ipc::root_as_message(&data.data_header).map_err(malformed)?;
        let (body, version) = (Buffer::from(data.data_body), message.version());
        let Some(schema) = &self.schema else {
            let schema = message.header_as_schema().ok_or_else(|| malformed("it has no schema"))?;
            return Ok(Decoded::Schema(self.schema.insert(Arc::new(fb_to_schema(schema))).clone()));
        };

        if let Some(dictionary) = message.header_as_dictionary_batch() {
            let bytes =
                size(dictionary.data().ok_or_else(|| malformed("a dictionary is empty"))?, &body)?;
            let held = self.dictionary_bytes.entry(dictionary.id()).or_default();
            *held = if dictionary.isDelta() { *held + bytes } else { bytes };
            if self.dictionary_bytes.values().sum::<usize>() > MAX_MESSAGE_BYTES {
                return Err(message_too_large().context("the dictionaries together"));
            }
            self.unreported += bytes;
            let read =
                || read_dictionary(&body, dictionary, schema, &mut self.dictionaries, &version);
            return off_the_reactor(bytes / 16, read).map(|()| Decoded::Nothing).map_err(malformed);
        }

        let batch =
            message.header_as_record_batch().ok_or_else(|| malformed("expected a batch"))?;
        let bytes = size(batch, &body)?;
        // A row takes at least a byte, unless it is one of parameters that are all null.
        if !usize::try_from(batch.length()).is_ok_and(|rows| rows <= bytes.max(1)) {
            return Err(malformed("a batch has more rows than bytes"));
        }
        let read =
            || read_record_batch(&body, batch, schema.clone(), &self.dictionaries, None, &version);
        let batch = off_the_reactor(bytes / 16, read).map_err(malformed)?;
        Ok(Decoded::Batch(batch, bytes + std::mem::take(&mut self.unreported)))
    }
}

/// The bytes of a batch's buffers once they are inflated, which must all lie within `body`.
fn size(batch: arrow::ipc::RecordBatch, body: &[u8]) -> Result<usize> {
    let inflated = |buffer: &arrow::ipc::Buffer| {
        let from = body.get(usize::try_from(buffer.offset()).ok()?..)?;
        let bytes = from.get(..usize::try_from(buffer.length()).ok()?)?;
        if batch.compression().is_none() || bytes.is_empty() {
            return Some(bytes.len());
        }
        // A compressed buffer begins with its full length, or -1 if it was left as it is.
        Some(usize::try_from(i64::from_le_bytes(*bytes.first_chunk()?)).unwrap_or(bytes.len()))
    };
    let mut total = 0usize;
    for buffer in batch.buffers().into_iter().flatten() {
        let bytes =
            inflated(buffer).ok_or_else(|| malformed("a buffer lies outside its message"))?;
        total = total.saturating_add(bytes);
    }
    if total > MAX_MESSAGE_BYTES { Err(message_too_large()) } else { Ok(total.max(body.len())) }
}

fn malformed(fault: impl std::fmt::Display) -> Error {
    ErrorKind::InvalidBinary.error(format!("the Arrow stream is malformed: {fault}"))
}

#[cfg(test)]
mod tests {
    use arrow::array::Int64Array;
    use arrow_flight::utils::batches_to_flight_data;

    use super::*;

    #[test]
    fn a_batch_that_is_cut_short_is_an_error() {
        let column: ArrayRef = Arc::new(Int64Array::from_iter_values(0..100));
        let sent = RecordBatch::try_from_iter([("n", column)]).unwrap();
        let messages = batches_to_flight_data(&sent.schema(), vec![sent.clone()]).unwrap();
        let [schema, mut batch] = messages.try_into().unwrap();

        let mut decoder = Decoder::default();
        assert!(decoder.decode(batch.clone()).is_err());
        assert!(matches!(decoder.decode(schema), Ok(Decoded::Schema(_))));
        assert!(matches!(decoder.decode(batch.clone()), Ok(Decoded::Batch(got, _)) if got == sent));
        batch.data_body.truncate(100);
        assert_eq!(decoder.decode(batch).err().unwrap().kind, ErrorKind::InvalidBinary);
    }
}
