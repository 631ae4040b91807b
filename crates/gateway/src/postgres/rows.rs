//! Writes a batch as rows, a few thousand fields at a time.
//!
//! Each column first spells its fields, in a loop of its own, somewhere in one text. The rows are then put together from
//! [`Span`]s of that, by a loop that knows no types. A dictionary's values, and equal times, are spelt once for the
//! batch. See journal/ways-in-and-out.md.

use std::ops::Range;

use arrow::array::timezone::Tz;
use arrow::array::{Array, ArrayRef, AsArray, TimestampMicrosecondArray};
use arrow::buffer::{NullBuffer, ScalarBuffer};
use arrow::datatypes::{Float64Type, UInt32Type};
use bytes::{BufMut, BytesMut};
use pgwire::api::Type;
use trefoil_kernels::digits::{NOT_SHORT, of_short_decimals};
use trefoil_kernels::prefetch::prefetch;
use trefoil_model::Result;

use super::encode::words;
use super::fields::{Fields, Framing};
use crate::spans::{SLACK, Span};

/// A step has about so many fields, which stay in the cache, unless that would be very few rows.
const STEP_FIELDS: usize = 2048;
const LEAST_STEP: usize = 32;
/// It is cut short if its fields turn out to take more than this.
const STEP_BYTES: usize = 64 << 10;
/// The doubles whose digits are found at once.
const DIGITS_AT_ONCE: usize = 64;

/// What surrounds the fields of each row.
#[derive(Clone, Copy)]
pub(crate) struct Envelope<'a> {
    /// The type of the PostgreSQL message that each row is, if it is one.
    pub message: Option<u8>,
    pub head: &'a [u8],
    pub tail: &'a [u8],
}

/// A batch, ready to be written.
pub(crate) struct RowWriter {
    columns: Vec<Speller>,
    /// What is spelt once for the batch, and during a step its fields.
    text: BytesMut,
    /// A step's fields, row by row.
    spans: Vec<Span>,
    /// The rows of the next step.
    step: usize,
}

struct Speller {
    /// What parts its field from the one before.
    between: Option<u8>,
    nulls: Option<(NullBuffer, Span)>,
    values: Values,
}

enum Values {
    Coded(ScalarBuffer<u32>, Vec<Span>),
    /// In the binary format.
    Words(ScalarBuffer<i64>),
    /// As text that needs no quotes. Most are short decimals.
    Doubles {
        values: ScalarBuffer<f64>,
        is_counted: bool,
        others: Fields,
    },
    Each(Fields),
}

impl RowWriter {
    /// Each type is [`types::postgres`](super::types::postgres) of its array's.
    pub fn new<'a>(
        columns: impl Iterator<Item = (&'a ArrayRef, Type, Framing<'a>)>,
        zone: Tz,
    ) -> Result<Self> {
        let mut text = BytesMut::new();
        let speller = |(at, (array, ty, framing)): (usize, (_, _, Framing))| {
            let between = framing.between().filter(|_| at > 0);
            Speller::new(array, (&ty, framing, zone), between, &mut text)
        };
        let columns = columns.enumerate().map(speller).collect::<Result<_>>()?;
        Ok(Self { columns, text, spans: Vec::new(), step: usize::MAX })
    }

    /// Writes the first of `rows` and perhaps more, and says how many.
    pub fn write(&mut self, rows: Range<usize>, envelope: Envelope, out: &mut BytesMut) -> usize {
        let Self { columns, text, spans, step } = self;
        let (width, lasting) = (columns.len().max(1), text.len());
        let wanted = rows.len().min(*step).min((STEP_FIELDS / width).max(LEAST_STEP));
        let unbounded = columns.iter().filter(|it| matches!(it.values, Values::Each(_))).count();
        let mut count = wanted;
        spans.resize(count * width, Span::default());
        for (at, column) in columns.iter().enumerate() {
            let places = spans.chunks_exact_mut(width).map(|row| &mut row[at]);
            let rows = rows.start..rows.start + count;
            count = column.spell(rows.clone(), STEP_BYTES / unbounded.max(1), places, text);
            if let Some((nulls, null)) = &column.nulls {
                let absent = (0..count).filter(|row| nulls.is_null(rows.start + row));
                absent.for_each(|row| spans[row * width + at] = *null);
            }
        }
        let bytes_of = |rows| spans[..rows * width].iter().map(|it| it.length as usize).sum();
        let mut bytes: usize = bytes_of(count);
        while count > 1 && bytes > 2 * STEP_BYTES {
            count /= 2;
            bytes = bytes_of(count);
        }
        *step = if count < wanted { count } else { step.saturating_add(*step / 4 + 1) };
        envelope.wrap(spans[..count * width].chunks_exact(width), bytes, text, out);
        text.truncate(lasting);
        // A cursor that waits must not keep the room of a long row.
        if text.capacity() > 2 * lasting + 8 * STEP_BYTES {
            *text = text[..].into();
        }
        count
    }
}

impl Envelope<'_> {
    /// Appends rows, whose fields take so many `bytes` in all.
    fn wrap<'a>(
        self,
        rows: impl ExactSizeIterator<Item = &'a [Span]>,
        bytes: usize,
        text: &mut BytesMut,
        out: &mut BytesMut,
    ) {
        let head = spelt(None, text, |text| {
            self.message.into_iter().for_each(|tag| text.put_slice(&[tag, 0, 0, 0, 0]));
            text.put_slice(self.head);
        });
        let tail = spelt(None, text, |text| text.put_slice(self.tail));
        text.put_bytes(0, SLACK);
        let mut at = out.len();
        out.resize(at + bytes + rows.len() * (head.length + tail.length) as usize + SLACK, 0);
        let (text, room) = (&text[..], &mut out[..]);
        for fields in rows {
            let start = at;
            at = head.copy(text, room, at);
            at = fields.iter().fold(at, |at, field| field.copy(text, room, at));
            at = tail.copy(text, room, at);
            if self.message.is_some() {
                room[start + 1..][..4].copy_from_slice(&((at - start - 1) as u32).to_be_bytes());
            }
        }
        out.truncate(at);
    }
}

impl Speller {
    fn new(
        array: &ArrayRef,
        (ty, framing, zone): (&Type, Framing, Tz),
        between: Option<u8>,
        text: &mut BytesMut,
    ) -> Result<Self> {
        let is_binary = matches!(framing, Framing::Counted { binary: true });
        let values = if let Some(words) = is_binary.then(|| words(array)).flatten() {
            Values::Words(words)
        } else if let Some((codes, distinct)) = coded(array) {
            let fields = Fields::new(&distinct, ty, framing, zone)?;
            let spell = |at| spelt(between, text, |text| fields.write(at, text));
            Values::Coded(codes, (0..distinct.len()).map(spell).collect())
        } else {
            let others = Fields::new(array, ty, framing, zone)?;
            let is_counted = matches!(framing, Framing::Counted { .. });
            match array.as_primitive_opt::<Float64Type>().filter(|_| others.spares_numbers()) {
                Some(array) => {
                    Values::Doubles { values: array.values().clone(), is_counted, others }
                }
                None => Values::Each(others),
            }
        };
        let nulls = array.nulls().filter(|nulls| nulls.null_count() > 0).cloned();
        let nulls =
            nulls.map(|it| (it, spelt(between, text, |text| text.put_slice(framing.null()))));
        Ok(Self { between, nulls, values })
    }

    /// Spells the fields of some rows, and puts their spans in `places`. It stops once they take over `most_bytes`, and
    /// says how many they are. That of a null may be anything.
    fn spell<'a>(
        &self,
        rows: Range<usize>,
        most_bytes: usize,
        mut places: impl Iterator<Item = &'a mut Span>,
        text: &mut BytesMut,
    ) -> usize {
        let (count, start) = (rows.len(), text.len());
        match &self.values {
            // A null's code may be anything.
            Values::Coded(codes, spans) => places.zip(&codes[rows]).for_each(|(place, &code)| {
                *place = spans.get(code as usize).copied().unwrap_or_default();
            }),
            Values::Words(words) => {
                const BYTES: usize = 12;
                let Span { start, .. } = spelt(None, text, |text| text.put_bytes(0, BYTES * count));
                let cells = text[start as usize..].as_chunks_mut::<BYTES>().0;
                for (cell, word) in cells.iter_mut().zip(fetched_ahead(words, rows)) {
                    cell[..4].copy_from_slice(&8_u32.to_be_bytes());
                    cell[4..].copy_from_slice(&word.to_be_bytes());
                }
                for (place, at) in places.zip(0..count as u32) {
                    *place = Span { start: start + at * BYTES as u32, length: BYTES as u32 };
                }
            }
            Values::Doubles { values, is_counted, others } => {
                let (mut row, mut spans) = (rows.start, [Span::default(); DIGITS_AT_ONCE]);
                for values in fetched_ahead(values, rows).chunks(DIGITS_AT_ONCE) {
                    short_decimals(values, (*is_counted, self.between), &mut spans, text);
                    for (&span, place) in spans[..values.len()].iter().zip(&mut places) {
                        *place = match span.length {
                            0 => spelt(self.between, text, |text| others.write(row, text)),
                            _ => span,
                        };
                        row += 1;
                    }
                }
            }
            Values::Each(fields) => {
                for (done, (place, row)) in (1..).zip(places.zip(rows)) {
                    *place = spelt(self.between, text, |text| fields.write(row, text));
                    if text.len() - start > most_bytes {
                        return done;
                    }
                }
            }
        }
        count
    }
}

/// Appends a field to the text.
#[inline(always)]
fn spelt(between: Option<u8>, text: &mut BytesMut, write: impl FnOnce(&mut BytesMut)) -> Span {
    let start = text.len();
    between.into_iter().for_each(|byte| text.extend_from_slice(&[byte]));
    write(text);
    Span::of(start..text.len())
}

/// Some rows of a column. With many columns, the processor would not see by itself that the next ones follow.
fn fetched_ahead<T>(column: &[T], rows: Range<usize>) -> &[T] {
    prefetch(&column[rows.end..column.len().min(rows.end + LEAST_STEP)]);
    &column[rows]
}

/// Appends the fields of those values that are short decimals, each after its length or what goes `between`. The spans
/// of the others are empty.
fn short_decimals(
    values: &[f64],
    (is_counted, between): (bool, Option<u8>),
    spans: &mut [Span; DIGITS_AT_ONCE],
    text: &mut BytesMut,
) {
    // Each has a cell of three words: what goes before it, its whole part, and its point with its decimals.
    const CELL: usize = 24;
    const ZEROS: u64 = u64::from_le_bytes([b'0'; 8]);
    let (mut wholes, mut fractions) = ([0; DIGITS_AT_ONCE], [0; DIGITS_AT_ONCE]);
    of_short_decimals(values, &mut wholes, &mut fractions);
    let before = if is_counted { 4 } else { u32::from(between.is_some()) };
    let Span { mut start, .. } = spelt(None, text, |text| text.put_bytes(0, CELL * values.len()));
    let cells = text[start as usize..].as_chunks_mut::<CELL>().0;
    for (at, (cell, value)) in cells.iter_mut().zip(values).enumerate() {
        let (whole, fraction) = (wholes[at], fractions[at] << 8);
        let first_digit = 8 + (whole | 1 << 56).trailing_zeros() / 8;
        let first = first_digit - u32::from(value.is_sign_negative());
        let end = 16 + (fraction | 1).ilog2() / 8 + u32::from(fraction != 0);
        let prefix = if is_counted { end - first } else { between.unwrap_or(0).into() };
        cell[8..16].copy_from_slice(&(whole | ZEROS).to_le_bytes());
        cell[16..24].copy_from_slice(&(fraction | ZEROS << 8 | u64::from(b'.')).to_le_bytes());
        cell[first_digit as usize - 1] = b'-';
        cell[first as usize - 4..][..4].copy_from_slice(&prefix.to_be_bytes());
        let length = if whole == NOT_SHORT { 0 } else { before + end - first };
        spans[at] = Span { start: start + first - before, length };
        start += CELL as u32;
    }
}

/// An array's codes and what they stand for, if it has fewer values than rows, or is of times.
fn coded(array: &ArrayRef) -> Option<(ScalarBuffer<u32>, ArrayRef)> {
    if let Some(coded) = array.as_dictionary_opt::<UInt32Type>() {
        let is_smaller = coded.values().len() < coded.len();
        return is_smaller.then(|| (coded.keys().values().clone(), coded.values().clone()));
    }
    let times: &TimestampMicrosecondArray = array.as_primitive_opt()?;
    // One series after another has the same times.
    let (mut recent, mut distinct) = ([0_u32; 1024], Vec::new());
    let codes = Vec::from_iter(times.values().iter().map(|&time| {
        let code = &mut recent[((time as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 54) as usize];
        if distinct.get(*code as usize) != Some(&time) {
            *code = distinct.len() as u32;
            distinct.push(time);
        }
        *code
    }));
    let distinct = TimestampMicrosecondArray::from(distinct);
    Some((codes.into(), std::sync::Arc::new(distinct.with_data_type(times.data_type().clone()))))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{DictionaryArray, Float64Array, Int64Array, StringViewArray, UInt32Array};
    use rand::prelude::*;
    use trefoil_sql::statement::Delimited;

    use super::super::types;
    use super::*;

    /// One of each kind, with a null in about every tenth row if it `has_nulls`.
    fn columns(rows: usize, has_nulls: bool) -> Vec<ArrayRef> {
        let random = &mut StdRng::seed_from_u64(1);
        let mut draws = || {
            let draw = |_| Some(random.random::<u32>()).filter(|it| !has_nulls || it % 11 > 0);
            Vec::from_iter((0..rows).map(draw)).into_iter()
        };
        let double = |it: u32| {
            let short = (f64::from(it >> (it % 29)) - 500.0) / 100.0;
            [short, short, short, short / 7.0, 0.0, -0.0, f64::NAN][it as usize % 7]
        };
        let text = |it: u32| "a,\"b.\n".repeat([0, 1, 5, 6, 9, 1 << (it % 13)][it as usize % 6]);
        let tags = StringViewArray::from_iter((0..9).map(|it| (it != 7).then(|| text(it * 5))));
        let codes = UInt32Array::from_iter(draws().map(|it| Some(it? % 9)));
        let times = draws().map(|it| Some(i64::from(it? % 2000) * 1_234_500_000));
        vec![
            Arc::new(Float64Array::from_iter(draws().map(|it| it.map(double)))),
            Arc::new(TimestampMicrosecondArray::from_iter(times).with_timezone("UTC")),
            Arc::new(DictionaryArray::new(codes, Arc::new(tags))),
            Arc::new(StringViewArray::from_iter(draws().map(|it| it.map(text)))),
            Arc::new(Int64Array::from_iter(draws().map(|it| Some(77 - i64::from(it?))))),
            Arc::new(Float64Array::from_iter(draws().map(|it| it.map(double)))),
        ]
    }

    #[test]
    fn rows_are_as_if_each_field_were_written_by_itself() {
        const ROWS: usize = 3000;
        let delimited = |delimiter| Delimited {
            delimiter,
            null: "\\N".into(),
            header: false,
            encoding: None,
            quoting: None,
        };
        let (commas, points, zone) = (delimited(b','), delimited(b'.'), "CET".parse().unwrap());
        let framings = [
            Framing::Counted { binary: false },
            Framing::Counted { binary: true },
            Framing::Delimited(&commas),
            Framing::Delimited(&points),
            Framing::Json,
        ];
        let envelope = Envelope { message: Some(b'd'), head: b"<", tail: b">" };
        for arrays in [columns(ROWS, false), columns(ROWS, true), Vec::new()] {
            for framing in framings {
                let columns =
                    arrays.iter().map(|it| (it, types::postgres(it.data_type()), framing));
                let fields = columns.clone().map(|(it, ty, _)| Fields::new(it, &ty, framing, zone));
                let fields = Vec::from_iter(fields.map(Result::unwrap));
                let (mut written, mut expected, mut row) = (BytesMut::new(), BytesMut::new(), 5);
                for row in row..ROWS {
                    expected.put_u8(b'd');
                    super::super::outbox::with_length(&mut expected, 4, |out| {
                        out.put_u8(b'<');
                        for (at, fields) in fields.iter().enumerate() {
                            out.extend(framing.between().filter(|_| at > 0));
                            fields.write(row, out);
                        }
                        out.put_u8(b'>');
                    });
                }
                let mut writer = RowWriter::new(columns, zone).unwrap();
                while row < ROWS {
                    let before = written.len();
                    row += writer.write(row..ROWS, envelope, &mut written);
                    assert!(written.len() - before < 3 * STEP_BYTES);
                }
                assert!(written == expected);
            }
        }
    }
}
