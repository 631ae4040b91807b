//! Turns an answer into Flight's messages.
//!
//! The engine keeps text as Arrow's string views, which take 16 bytes however short the text, and which
//! older clients cannot read. So text goes out as plain strings.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryArray, RecordBatch, RecordBatchOptions, StringViewArray,
};
use arrow::buffer::OffsetBuffer;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef, UInt32Type};
use arrow::error::ArrowError;
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};

use tonic::Status;
use trefoil_cluster::Answer;
use trefoil_dialect::bounded::expanded_bytes;
use trefoil_kernels::runs;
use trefoil_sql::failure::from_arrow;

use super::numerics::{Form, holds_numerics};
use super::{frames, status};
use crate::scrub::scrubbed;
use crate::spans::{SLACK, Span};
use crate::unsent;

/// Clients take messages of up to 4 MiB by default.
const MESSAGE_BYTES: usize = 2 << 20;

/// The schema of a statement's answer. Clients insist that it is the same when the statement is described and when it
/// is run, and the planner may know only then that a column has no nulls.
pub(super) fn answer_schema(schema: &Schema, numerics: &[Form]) -> SchemaRef {
    let fields = schema.fields().iter().zip(forms(schema, numerics)).map(|(field, form)| {
        let decimals = form.and_then(|it| it.decimals());
        decimals.into_iter().fold(portable_field(field).with_nullable(true), Field::with_data_type)
    });
    Arc::new(Schema::new(Vec::from_iter(fields)))
}

/// An answer with that schema, and with its numerics in their forms.
pub(super) fn as_described(answer: Answer, numerics: &[Form]) -> Answer {
    let (schema, forms) =
        (answer_schema(&answer.schema, numerics), forms(&answer.schema, numerics));
    if forms.iter().all(Option::is_none) {
        return Answer { schema, ..answer };
    }
    let batches = answer.batches.map(move |batch| {
        let sent = |(array, form): (&ArrayRef, &Option<Form>)| {
            Ok(("", form.as_ref().map_or(Ok(array.clone()), |it| it.sent(array))?, true))
        };
        let columns: trefoil_model::Result<Vec<_>> =
            batch?.columns().iter().zip(&forms).map(sent).collect();
        RecordBatch::try_from_iter_with_nullable(columns?).map_err(from_arrow)
    });
    Answer { schema, batches: batches.boxed() }
}

/// One for each column that holds numerics.
fn forms(schema: &Schema, known: &[Form]) -> Vec<Option<Form>> {
    let form = |at: u32| known.iter().find(|it| it.column == at).cloned().unwrap_or_default();
    (0..).zip(schema.fields()).map(|(at, field)| holds_numerics(field).then(|| form(at))).collect()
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

/// Each is [framed](frames), and each batch is cast to the answer's schema.
pub(super) fn messages(answer: Answer) -> impl Stream<Item = Result<Bytes, Status>> + Send {
    let (first, mut encoder) = (frames::of_schema(&answer.schema), frames::Encoder::default());
    // A batch's message names no types, so its text can pass for bytes, which are not checked again.
    let as_bytes = |field: &Arc<Field>| match field.data_type() {
        DataType::Utf8 => Field::clone(field).with_data_type(DataType::Binary).into(),
        _ => field.clone(),
    };
    let sent = Arc::new(Schema::new(Vec::from_iter(answer.schema.fields().iter().map(as_bytes))));
    let failed = |error: ArrowError| Status::internal(error.to_string());
    let batches = answer.batches.map(move |batch| {
        portable(&batch.map_err(|error| status(&error))?, &answer.schema, &sent).map_err(failed)
    });
    let batches = batches.map_ok(|batch| stream::iter(pieces(batch)).map(Ok)).try_flatten();
    let rest = batches.map(move |batch: Result<_, Status>| encoder.encode(&batch?).map_err(failed));
    // The last of them may wait long after the answer has ended.
    stream::iter([Ok(first)]).chain(rest).map_ok(unsent::chunk)
}

fn pieces(batch: RecordBatch) -> Vec<RecordBatch> {
    let rows = batch.num_rows();
    if rows == 0 {
        return Vec::new();
    } else if rows == 1
        || batch.columns().iter().map(expanded_bytes).sum::<usize>() <= MESSAGE_BYTES
    {
        return vec![batch];
    }
    [batch.slice(0, rows / 2), batch.slice(rows / 2, rows - rows / 2)].map(pieces).concat()
}

/// A column of tags as plain strings. Arrow's cast would call `memcpy` for each row.
fn spelled_out(array: &ArrayRef) -> Option<BinaryArray> {
    let coded =
        array.as_dictionary_opt::<UInt32Type>().filter(|it| it.logical_null_count() == 0)?;
    let (tags, codes) = (coded.values().as_string_view_opt()?, coded.keys().values());
    let most_bytes = tags.lengths().max()? as usize * codes.len();
    (i32::try_from(most_bytes).is_ok() && tags.len() <= codes.len()).then_some(())?;
    let mut ends = vec![0; codes.len() + 1];
    let all = match runs::if_long(codes) {
        Some(runs) => {
            let runs = runs.into_iter().map(|run| (tags.value(codes[run.start] as usize), run));
            spell_runs(runs, most_bytes, &mut ends[1..])
        }
        None => spell_each(tags, codes, most_bytes, &mut ends[1..]),
    };
    Some(BinaryArray::new(OffsetBuffer::new(ends.into()), all.into(), None))
}

/// The rows' texts, one after another. It notes where each of them `ends`.
fn spell_each(
    tags: &StringViewArray,
    codes: &[u32],
    most_bytes: usize,
    ends: &mut [i32],
) -> Vec<u8> {
    let mut text = Vec::new();
    let spans = Vec::from_iter(tags.bytes_iter().map(|tag| {
        text.extend_from_slice(tag);
        Span::of(text.len() - tag.len()..text.len())
    }));
    text.extend([0; SLACK]);
    let (mut all, mut at) = (vec![0; most_bytes + SLACK], 0);
    for (end, &code) in ends.iter_mut().zip(codes) {
        at = spans[code as usize].copy(&text, &mut all, at);
        *end = at as i32;
    }
    all.truncate(at);
    all
}

/// The same, where each tag is copied once for its run of rows, and then doubled.
fn spell_runs<'a>(
    runs: impl Iterator<Item = (&'a str, Range<usize>)>,
    most_bytes: usize,
    ends: &mut [i32],
) -> Vec<u8> {
    let mut all = Vec::with_capacity(most_bytes);
    for (tag, run) in runs {
        let (start, mut last) = (all.len(), all.len() as i32);
        for end in &mut ends[run] {
            last = last.wrapping_add(tag.len() as i32);
            *end = last;
        }
        all.extend_from_slice(tag.as_bytes());
        while let missing @ 1.. = last as usize - all.len() {
            all.extend_from_within(start..all.len().min(start + missing));
        }
    }
    all
}

/// The batch in the types of `schema`, but with bytes for text, as `sent` has.
fn portable(
    batch: &RecordBatch,
    schema: &Schema,
    sent: &SchemaRef,
) -> Result<RecordBatch, ArrowError> {
    let columns = batch.columns().iter().zip(schema.fields()).map(|(array, field)| {
        let (ty, is_text) = (field.data_type(), *field.data_type() == DataType::Utf8);
        if ty.is_primitive() && ty == array.data_type() {
            return scrubbed(array);
        } else if let Some(texts) = spelled_out(array).filter(|_| is_text) {
            return Ok(Arc::new(texts) as ArrayRef);
        }
        let array = scrubbed(&cast(array, ty)?)?;
        if is_text { cast(&array, &DataType::Binary) } else { Ok(array) }
    });
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    RecordBatch::try_new_with_options(sent.clone(), columns.collect::<Result<_, _>>()?, &options)
}

#[cfg(test)]
mod tests {
    use arrow::array::{DictionaryArray, Float64Array, ListArray};
    use arrow::datatypes::Int32Type;
    use arrow_flight::encode::FlightDataEncoderBuilder;
    use prost::Message;

    use super::*;

    #[tokio::test]
    async fn messages_are_those_of_arrows_own_encoder() {
        let tags = StringViewArray::from(vec!["", "é", &"a long tag".repeat(9)]);
        let lists = (0..99).map(|row| (row % 4 > 0).then(|| vec![Some(row); row as usize % 3]));
        let texts = (0..99).map(|row| (row % 5 > 0).then(|| "text".repeat(row % 7)));
        let coded = |code: fn(u32) -> u32| {
            DictionaryArray::<UInt32Type>::new((0..99).map(code).collect(), Arc::new(tags.clone()))
        };
        let columns: [ArrayRef; _] = [
            Arc::new(coded(|row| row % 3)),
            Arc::new(coded(|row| (row / 40 + 2) % 3)),
            Arc::new(StringViewArray::from_iter(texts)),
            Arc::new(Float64Array::from_iter_values((0..99).map(f64::from))),
            Arc::new(ListArray::from_iter_primitive::<Int32Type, _, _>(lists)),
        ];
        let all = RecordBatch::try_from_iter(columns.map(|column| ("c", column))).unwrap();
        for all in [all.project(&[]).unwrap(), all] {
            let schema = answer_schema(&all.schema(), &[]);
            let batches = [all.slice(0, 0), all.slice(7, 60), all.slice(3, 1), all];
            let plain = batches.clone().map(|batch| {
                let columns = batch.columns().iter().zip(schema.fields());
                let columns = columns.map(|(array, field)| cast(array, field.data_type()).unwrap());
                let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
                Ok(RecordBatch::try_new_with_options(schema.clone(), columns.collect(), &options)?)
            });
            let theirs = FlightDataEncoderBuilder::new().with_schema(schema.clone());
            let theirs = theirs.build(stream::iter(plain)).map(|data| {
                let data = data.unwrap().encode_to_vec();
                [&[0][..], &(data.len() as u32).to_be_bytes(), &data].concat()
            });
            let ours = messages(Answer { schema, batches: stream::iter(batches.map(Ok)).boxed() });
            let ours: Vec<_> = ours.map(|message| message.unwrap().to_vec()).collect().await;
            assert_eq!(ours, theirs.collect::<Vec<_>>().await);
        }
    }
}
