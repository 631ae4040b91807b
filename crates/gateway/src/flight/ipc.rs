//! Decodes the Arrow messages of one upload.
//!
//! Arrow checks the arrays that it reads, but trusts the header that says where their buffers are
//! and how far they inflate, and how long the arrays are. An array of nulls has no buffers, so it can
//! claim any length for nothing. All that is checked here first, and so is that the types are few and flat.

use std::collections::HashMap;
use std::io::{self, Read};
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::buffer::Buffer;
use arrow::datatypes::{DataType, Field, FieldRef, Fields, Schema, SchemaRef};
use arrow::ipc::convert::fb_to_schema;
use arrow::ipc::reader::{read_dictionary, read_record_batch};
use arrow::ipc::{CompressionType, Message};
use arrow_flight::FlightData;
use flatbuffers::VerifierOptions;
use trefoil_model::{Error, ErrorKind, Result, decode_untrusted};
use trefoil_sql::off_the_reactor;

use super::meter::Arrival;
use crate::{MAX_MESSAGE_BYTES, message_too_large};

/// The most that a header may come to. Its parts can be shared, so its own length is no bound.
const MAX_HEADER_BYTES: usize = 8 << 20;
/// An array may have so many values however short its message is, since nulls take no bytes.
const FREE_VALUES: usize = 1 << 12;
/// The widest binary of a fixed size. A null takes as much once it is written out, and may be sent as one bit.
const MAX_FIXED_BYTES: i32 = 64;

/// The most text that the views of one message may name. Arrow checks each for UTF-8, in one step.
const MAX_VIEWED_BYTES: usize = 8 << 30;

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
    /// If there are views of text, this reads each message first, as if they were views of bytes.
    scout: Option<Box<Self>>,
}

impl Decoder {
    /// About the memory that it will hold once it has decoded `data`.
    pub fn bytes_with(&self, data: &FlightData) -> usize {
        let inflated = |message: Message| {
            let dictionary = message.header_as_dictionary_batch().and_then(|it| it.data());
            size(dictionary.or(message.header_as_record_batch())?, &data.data_body).ok()
        };
        self.bytes() + header(&data.data_header).ok().and_then(inflated).unwrap_or(0)
    }

    /// The same for a message that may still be arriving.
    pub fn bytes_with_arrival(&self, arrival: &Arrival) -> usize {
        match arrival {
            Arrival::Part(received) => self.bytes() + received,
            Arrival::Whole(data) => self.bytes_with(data),
        }
    }

    /// About the memory that it holds.
    pub fn bytes(&self) -> usize {
        self.dictionary_bytes.values().sum()
    }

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
        let message = header(&data.data_header)?;
        let (body, version) = (Buffer::from(data.data_body.clone()), message.version());
        let Some(schema) = &self.schema else {
            let schema = message.header_as_schema().ok_or_else(|| malformed("it has no schema"))?;
            let schema = Arc::new(fb_to_schema(schema));
            if let Some(field) = schema.fields().iter().find(|it| !is_supported(it.data_type())) {
                let name = trefoil_sql::literal::excerpt(field.name().as_bytes());
                let message = format!("column \"{name}\" is of a type that SQL lacks");
                return Err(ErrorKind::Unsupported.error(message));
            }
            let unchecked = Schema::new(Fields::from_iter(schema.fields().iter().map(as_bytes)));
            self.scout = (unchecked.fields() != schema.fields())
                .then(|| Box::new(Self { schema: Some(unchecked.into()), ..Self::default() }));
            return Ok(Decoded::Schema(self.schema.insert(schema).clone()));
        };
        if let Some(scout) = &mut self.scout {
            let viewed = match scout.decode_trustingly(data.clone())? {
                Decoded::Batch(batch, _) => batch.columns().iter().map(viewed_bytes).sum(),
                _ => scout.dictionaries.values().map(viewed_bytes).sum::<usize>(),
            };
            if viewed > MAX_VIEWED_BYTES {
                let message = format!("a batch has over {} GiB of text", MAX_VIEWED_BYTES >> 30);
                return Err(ErrorKind::TooLarge.error(message).with_hint("Send smaller batches."));
            }
        }

        if let Some(dictionary) = message.header_as_dictionary_batch() {
            let values = dictionary.data().ok_or_else(|| malformed("a dictionary is empty"))?;
            let bytes = checked_size(values, &body)?;
            let held = self.dictionary_bytes.entry(dictionary.id()).or_default();
            *held = if dictionary.isDelta() { *held + bytes } else { bytes };
            // A delta makes a new copy of the whole, and earlier batches keep the old one.
            self.unreported += *held;
            if self.dictionary_bytes.values().sum::<usize>() > MAX_MESSAGE_BYTES {
                return Err(message_too_large().context("the dictionaries together"));
            }
            let read =
                || read_dictionary(&body, dictionary, schema, &mut self.dictionaries, &version);
            return off_the_reactor(bytes / 16, read).map(|()| Decoded::Nothing).map_err(malformed);
        }

        let batch =
            message.header_as_record_batch().ok_or_else(|| malformed("expected a batch"))?;
        let bytes = checked_size(batch, &body)?;
        // A row takes at least a bit, unless all its values are null. It counts as a byte.
        let rows =
            usize::try_from(batch.length()).ok().filter(|&it| it <= (8 * bytes).max(1 << 20));
        let bytes = bytes.max(rows.ok_or_else(|| malformed("a batch has more rows than bits"))?);
        if bytes > MAX_MESSAGE_BYTES {
            return Err(message_too_large());
        }
        let read =
            || read_record_batch(&body, batch, schema.clone(), &self.dictionaries, None, &version);
        let batch = off_the_reactor(bytes / 16, read).map_err(malformed)?;
        Ok(Decoded::Batch(batch, bytes + std::mem::take(&mut self.unreported)))
    }
}

fn header(bytes: &[u8]) -> Result<Message<'_>> {
    let limits = VerifierOptions { max_apparent_size: MAX_HEADER_BYTES, ..Default::default() };
    arrow::ipc::root_as_message_with_opts(&limits, bytes).map_err(malformed)
}

/// Whether it is that of a column or of a parameter: a plain value, or an array of them. In other nested
/// types, a value may stand for any number of values.
fn is_supported(ty: &DataType) -> bool {
    let is_plain = |ty: &DataType| match ty {
        DataType::Dictionary(..) | DataType::RunEndEncoded(..) => false,
        DataType::FixedSizeBinary(width) => (0..=MAX_FIXED_BYTES).contains(width),
        other => !other.is_nested(),
    };
    match ty {
        DataType::List(item) | DataType::LargeList(item) | DataType::FixedSizeList(item, _) => {
            is_supported(item.data_type())
        }
        DataType::Dictionary(_, values) => is_plain(values),
        other => is_plain(other),
    }
}

/// The same field, with views of bytes in place of views of text.
fn as_bytes(field: &FieldRef) -> FieldRef {
    let ty = match field.data_type() {
        DataType::Utf8View => DataType::BinaryView,
        DataType::List(item) => DataType::List(as_bytes(item)),
        DataType::LargeList(item) => DataType::LargeList(as_bytes(item)),
        DataType::FixedSizeList(item, len) => DataType::FixedSizeList(as_bytes(item), *len),
        DataType::Dictionary(keys, values) if **values == DataType::Utf8View => {
            DataType::Dictionary(keys.clone(), DataType::BinaryView.into())
        }
        other => other.clone(),
    };
    Field::clone(field).with_data_type(ty).into()
}

/// The bytes that an array's views name, apart from those in its dictionaries.
fn viewed_bytes(array: &ArrayRef) -> usize {
    match array.data_type() {
        DataType::BinaryView => array.as_binary_view().total_buffer_bytes_used(),
        DataType::List(_) => viewed_bytes(array.as_list::<i32>().values()),
        DataType::LargeList(_) => viewed_bytes(array.as_list::<i64>().values()),
        DataType::FixedSizeList(..) => viewed_bytes(array.as_fixed_size_list().values()),
        _ => 0,
    }
}

/// A batch's [`size`], if its buffers and the lengths of its arrays bear that out.
fn checked_size(batch: arrow::ipc::RecordBatch, body: &[u8]) -> Result<usize> {
    let bytes = size(batch, body)?;
    // A value takes at least a bit.
    let fits = |length| usize::try_from(length).is_ok_and(|it| it <= FREE_VALUES.max(8 * bytes));
    let mut lengths = batch.nodes().into_iter().flatten().map(|node| node.length());
    if !fits(batch.length()) || !lengths.all(fits) {
        return Err(malformed("an array has more values than its message has bits"));
    }
    // Arrow inflates LZ4 to its end, whatever length was announced.
    if batch.compression().is_some_and(|it| it.codec() == CompressionType::LZ4_FRAME) {
        for (length, packed) in buffers(batch, body).flatten() {
            let Some(packed) = packed else { continue };
            let mut inflated = lz4_flex::frame::FrameDecoder::new(packed).take(length as u64 + 1);
            let found = off_the_reactor(length / 16, || io::copy(&mut inflated, &mut io::sink()));
            if found.map_err(malformed)? != length as u64 {
                return Err(malformed("a buffer does not inflate to its length"));
            }
        }
    }
    Ok(bytes)
}

/// The bytes of a batch's buffers once they are inflated, which must all lie within `body`.
fn size(batch: arrow::ipc::RecordBatch, body: &[u8]) -> Result<usize> {
    let mut total = 0usize;
    for buffer in buffers(batch, body) {
        let (bytes, _) = buffer.ok_or_else(|| malformed("a buffer lies outside its message"))?;
        total = total.saturating_add(bytes);
    }
    if total > MAX_MESSAGE_BYTES { Err(message_too_large()) } else { Ok(total.max(body.len())) }
}

/// The full length of each buffer that lies within `body`, and its bytes if they are compressed.
fn buffers<'a>(
    batch: arrow::ipc::RecordBatch<'a>,
    body: &'a [u8],
) -> impl Iterator<Item = Option<(usize, Option<&'a [u8]>)>> {
    batch.buffers().into_iter().flatten().map(move |buffer| {
        let from = body.get(usize::try_from(buffer.offset()).ok()?..)?;
        let bytes = from.get(..usize::try_from(buffer.length()).ok()?)?;
        if batch.compression().is_none() || bytes.is_empty() {
            return Some((bytes.len(), None));
        }
        // A compressed buffer begins with its full length, or -1 if it was left as it is.
        let (length, packed) = bytes.split_first_chunk()?;
        Some(match usize::try_from(i64::from_le_bytes(*length)) {
            Ok(length) => (length, (length > 0).then_some(packed)),
            Err(_) => (bytes.len(), None),
        })
    })
}

fn malformed(fault: impl std::fmt::Display) -> Error {
    ErrorKind::InvalidBinary.error(format!("the Arrow stream is malformed: {fault}"))
}

#[cfg(test)]
mod tests {
    use arrow::array::{DictionaryArray, Int64Array, LargeListArray, NullArray, RunArray};
    use arrow::buffer::OffsetBuffer;
    use arrow::ipc::writer::IpcWriteOptions;
    use arrow_flight::encode::{DictionaryHandling, FlightDataEncoderBuilder};
    use arrow_flight::utils::batches_to_flight_data;
    use futures::TryStreamExt;

    use super::*;

    fn messages(column: ArrayRef, compression: Option<CompressionType>) -> Vec<FlightData> {
        let batch = RecordBatch::try_from_iter([("c", column)]).unwrap();
        let messages = FlightDataEncoderBuilder::new()
            .with_dictionary_handling(DictionaryHandling::Resend)
            .with_options(IpcWriteOptions::default().try_with_compression(compression).unwrap())
            .build(futures::stream::iter([Ok(batch)]));
        futures::executor::block_on(messages.try_collect()).unwrap()
    }

    fn decode(messages: Vec<FlightData>) -> Result<()> {
        let mut decoder = Decoder::default();
        messages.into_iter().try_for_each(|message| decoder.decode(message).map(drop))
    }

    #[test]
    fn no_array_is_longer_than_its_bytes_allow_however_deep_it_lies() {
        let list = |values: ArrayRef| -> ArrayRef {
            let item = Arc::new(Field::new_list_field(values.data_type().clone(), true));
            let offsets = OffsetBuffer::from_lengths([values.len()]);
            Arc::new(LargeListArray::new(item, offsets, values, None))
        };
        let coded = |values| Arc::new(DictionaryArray::new(Int64Array::from(vec![0]), values));
        for (nulls, is_taken) in [(100, true), (1 << 40, false)] {
            let nulls = || Arc::new(NullArray::new(nulls));
            for column in [list(nulls()), list(list(nulls())), coded(nulls()), list(coded(nulls()))]
            {
                assert_eq!(decode(messages(column, None)).is_ok(), is_taken);
            }
        }
        let runs = RunArray::try_new(&Int64Array::from(vec![1 << 40]), &NullArray::new(1)).unwrap();
        assert!(decode(messages(list(Arc::new(runs)), None)).is_err());
    }

    #[test]
    fn views_that_name_one_text_too_often_are_refused_before_they_are_read() {
        let text = arrow::array::StringViewArray::from_iter_values(["x".repeat(1 << 20)]);
        for (rows, is_taken) in [(10, true), (10_000, false)] {
            let views =
                arrow::compute::take(&text, &Int64Array::from(vec![0; rows]), None).unwrap();
            let coded = DictionaryArray::new(Int64Array::from(vec![0]), views);
            assert_eq!(decode(messages(Arc::new(coded), None)).is_ok(), is_taken);
        }
    }

    #[test]
    fn a_buffer_is_not_inflated_beyond_the_length_that_it_announces() {
        let column = Arc::new(Int64Array::from(vec![0; 100_000]));
        let mut sent = messages(column, Some(CompressionType::LZ4_FRAME));
        assert_eq!(decode(sent.clone()), Ok(()));
        let mut body = sent[1].data_body.to_vec();
        let at = body.windows(8).position(|it| it == 800_000i64.to_le_bytes()).unwrap();
        body[at..at + 8].copy_from_slice(&100_000i64.to_le_bytes());
        sent[1].data_body = body.into();
        assert!(decode(sent).unwrap_err().message.contains("does not inflate to its length"));
    }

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
