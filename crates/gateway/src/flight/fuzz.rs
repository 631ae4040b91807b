//! Fuzzes what Flight SQL's clients send.

use std::sync::Arc;

use arrow::array::*;
use arrow::datatypes::{DataType, Field, Int8Type, Int32Type};
use arrow::ipc::CompressionType;
use arrow::ipc::writer::IpcWriteOptions;
use arrow_flight::FlightData;
use arrow_flight::encode::{DictionaryHandling, FlightDataEncoderBuilder};
use datafusion::common::ScalarValue;
use futures::{TryStreamExt, stream};
use prost::Message;
use trefoil_fuzz::Fuzzer;
use trefoil_model::{ErrorKind, Result};

use super::ipc::{Decoded, Decoder};

/// Some messages in a row. It has the field of a statement's handle that holds its parameters.
#[derive(Message)]
struct Upload {
    #[prost(message, repeated, tag = "2")]
    messages: Vec<FlightData>,
}

fn upload(columns: Vec<ArrayRef>, compression: Option<CompressionType>) -> Vec<u8> {
    let batch =
        RecordBatch::try_from_iter(columns.into_iter().map(|column| ("c", column))).unwrap();
    let messages = FlightDataEncoderBuilder::new()
        .with_dictionary_handling(DictionaryHandling::Resend)
        .with_options(IpcWriteOptions::default().try_with_compression(compression).unwrap())
        .build(stream::iter([Ok(batch)]));
    Upload { messages: futures::executor::block_on(messages.try_collect()).unwrap() }
        .encode_to_vec()
}

#[test]
fn fuzz_arrow_streams() {
    let times = || Arc::new(TimestampMicrosecondArray::from(vec![1, 2, 3]).with_timezone("UTC"));
    let texts = [Some("a text that is too long to be inlined"), None, Some("b")];
    let lists = [Some(vec![Some(1), None]), None, Some(vec![])];
    let valid = [
        upload(vec![times(), Arc::new(DictionaryArray::<Int8Type>::from_iter(texts))], None),
        upload(vec![times(), Arc::new(StringViewArray::from_iter(texts))], None),
        upload(
            vec![times(), Arc::new(ListArray::from_iter_primitive::<Int32Type, _, _>(lists))],
            None,
        ),
        upload(vec![Arc::new(Decimal128Array::from(vec![1])), Arc::new(NullArray::new(1))], None),
        upload(vec![Arc::new(Int64Array::from(vec![7; 100]))], Some(CompressionType::LZ4_FRAME)),
        upload(vec![Arc::new(Int64Array::from(vec![7; 100]))], Some(CompressionType::ZSTD)),
    ];
    Fuzzer::new(100_000).run(&valid, |_, bytes| -> Result<()> {
        let upload = Upload::decode(bytes).map_err(|_| ErrorKind::Protocol.error("no protobuf"))?;
        let mut decoder = Decoder::default();
        for message in upload.messages {
            let Decoded::Batch(batch, _) = decoder.decode(message)? else { continue };
            // What has been let in must be safe to read, as parameters are.
            for column in batch.columns() {
                (0..column.len()).for_each(|row| drop(ScalarValue::try_from_array(column, row)));
            }
        }
        Ok(())
    });
}

/// Arrays whose values take no bytes, or share them, so that one changed length can stand for gigabytes.
#[test]
fn fuzz_arrow_arrays_that_are_larger_than_their_bytes() {
    let list = |values: ArrayRef| -> ArrayRef {
        let item = Arc::new(Field::new_list_field(values.data_type().clone(), true));
        let offsets = arrow::buffer::OffsetBuffer::from_lengths([values.len()]);
        Arc::new(LargeListArray::new(item, offsets, values, None))
    };
    let coded = |values| Arc::new(DictionaryArray::new(Int64Array::from(vec![0; 3]), values));
    let nulls = || Arc::new(NullArray::new(3));
    let views = || Arc::new(StringViewArray::from(vec!["a text that is too long to be inlined"]));
    let columns = [list(nulls()), coded(nulls()), list(coded(nulls())), list(coded(views()))];
    let compressions = [None, Some(CompressionType::LZ4_FRAME), Some(CompressionType::ZSTD)];
    let uploads =
        columns.iter().flat_map(|it| compressions.map(|how| upload(vec![it.clone()], how)));

    Fuzzer::new(50_000).run(&Vec::from_iter(uploads), |_, bytes| -> Result<()> {
        let upload = Upload::decode(bytes).map_err(|_| ErrorKind::Protocol.error("no protobuf"))?;
        let mut decoder = Decoder::default();
        for message in upload.messages {
            let Decoded::Batch(batch, _) = decoder.decode(message)? else { continue };
            for row in 0..batch.num_rows() {
                // As a statement's parameters are, for `= ANY ($1)`.
                let texts = DataType::new_list(DataType::Utf8, true);
                super::statement::values(&batch, row)?
                    .iter()
                    .for_each(|it| drop(it.cast_to(&texts)));
            }
        }
        Ok(())
    });
}

#[test]
fn a_parameter_that_is_a_list_of_the_fixed_size_0_is_refused() {
    let ty = DataType::new_fixed_size_list(DataType::Null, 0, true);
    let data = arrow::array::ArrayData::builder(ty).len(1).add_child_data(NullArray::new(0).into());
    let list = arrow::array::make_array(data.build().unwrap());
    let batch = RecordBatch::try_from_iter([("a", list)]).unwrap();
    assert!(super::statement::values(&batch, 0).is_err());
}
