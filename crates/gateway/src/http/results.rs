//! Writes an answer as JSON or CSV.
//!
//! Values are those that PostgreSQL's `to_json` and `COPY ... (FORMAT csv, HEADER)` would give.

use std::str::FromStr;

use arrow::array::timezone::Tz;
use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::{DataType, Schema};
use bytes::{BufMut, Bytes, BytesMut};
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use pgwire::api::Type;
use serde_json::json;
use trefoil_cluster::Answer;
use trefoil_model::{Error, ErrorKind, Result};
use trefoil_sql::statement::{Delimited, Quoting};

use crate::postgres::encode::Column;
use crate::postgres::results::delimited_field;
use crate::postgres::types::postgres as postgres_type;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Format {
    /// `{"columns": [{"name": ..., "type": ...}], "rows": [[...]]}`
    Json,
    Csv,
}

impl FromStr for Format {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self> {
        match name {
            "json" => Ok(Self::Json),
            "csv" => Ok(Self::Csv),
            _ => Err(ErrorKind::InvalidParameter.error("the format must be json or csv")),
        }
    }
}

impl Format {
    pub fn media_type(self) -> &'static str {
        match self {
            Self::Json => "application/json",
            Self::Csv => "text/csv; charset=utf-8",
        }
    }
}

/// The answer's text, a batch at a time.
pub(super) fn encode(
    answer: Answer,
    format: Format,
    zone: Tz,
) -> BoxStream<'static, Result<Bytes>> {
    let (head, tail) = match format {
        Format::Json => (json_head(&answer.schema), "]}\n"),
        Format::Csv => (csv_head(&answer.schema), ""),
    };
    let mut is_first = true;
    let rows = answer.batches.map(move |batch| match format {
        Format::Json => json_rows(&batch?, zone, &mut is_first),
        Format::Csv => csv_rows(&batch?, zone),
    });
    stream::iter([Ok(head)]).chain(rows).chain(stream::iter([Ok(tail.into())])).boxed()
}

fn text_column(array: &ArrayRef, zone: Tz) -> Result<Column> {
    Column::new(array, &postgres_type(array.data_type()), false, zone)
}

fn csv_head(schema: &Schema) -> Bytes {
    let mut out = BytesMut::new();
    separated(schema.fields(), &mut out, |field, out| csv_field(field.name().as_bytes(), out));
    out.put_u8(b'\n');
    out.freeze()
}

fn csv_rows(batch: &RecordBatch, zone: Tz) -> Result<Bytes> {
    let columns: Vec<_> =
        batch.columns().iter().map(|array| text_column(array, zone)).collect::<Result<_>>()?;
    let (mut out, mut scratch) = (BytesMut::new(), BytesMut::new());
    for row in 0..batch.num_rows() {
        separated(&columns, &mut out, |column, out| {
            column.text(row, &mut scratch).into_iter().for_each(|text| csv_field(text, out));
        });
        out.put_u8(b'\n');
    }
    Ok(out.freeze())
}

/// An empty text is quoted, which tells it from null.
fn csv_field(text: &[u8], out: &mut BytesMut) {
    static CSV: Delimited = Delimited {
        delimiter: b',',
        null: String::new(),
        header: true,
        quoting: Some(Quoting {
            quote: b'"',
            escape: b'"',
            force_null: Vec::new(),
            force_not_null: Vec::new(),
        }),
    };
    delimited_field(text, &CSV, out);
}

fn json_head(schema: &Schema) -> Bytes {
    let describe = |name, ty| json!({"name": name, "type": postgres_type(ty).name()});
    let columns =
        Vec::from_iter(schema.fields().iter().map(|it| describe(it.name(), it.data_type())));
    format!("{{\"columns\":{},\"rows\":[", json!(columns)).into()
}

fn json_rows(batch: &RecordBatch, zone: Tz, is_first: &mut bool) -> Result<Bytes> {
    let columns: Vec<_> =
        batch.columns().iter().map(|array| JsonColumn::new(array, zone)).collect::<Result<_>>()?;
    let (mut out, mut scratch) = (BytesMut::new(), BytesMut::new());
    for row in 0..batch.num_rows() {
        out.put_slice(if std::mem::take(is_first) { b"[" } else { b",\n[" });
        separated(&columns, &mut out, |column, out| column.write(row, &mut scratch, out));
        out.put_u8(b']');
    }
    Ok(out.freeze())
}

enum JsonColumn {
    Scalars(Column, Type),
    /// A list array, and its elements.
    Arrays(ArrayRef, Box<JsonColumn>),
}

impl JsonColumn {
    fn new(array: &ArrayRef, zone: Tz) -> Result<Self> {
        Ok(match array.data_type() {
            DataType::List(_) => Self::Arrays(
                array.clone(),
                Self::new(array.as_list::<i32>().values(), zone)?.into(),
            ),
            ty => Self::Scalars(text_column(array, zone)?, postgres_type(ty)),
        })
    }

    fn write(&self, row: usize, scratch: &mut BytesMut, out: &mut BytesMut) {
        match self {
            Self::Scalars(column, ty) => match column.text(row, scratch) {
                Some(text) => json_scalar(&String::from_utf8_lossy(text), ty, out),
                None => out.put_slice(b"null"),
            },
            Self::Arrays(lists, _) if lists.is_null(row) => out.put_slice(b"null"),
            Self::Arrays(lists, elements) => {
                let offsets = lists.as_list::<i32>().value_offsets();
                out.put_u8(b'[');
                separated(offsets[row]..offsets[row + 1], out, |at, out| {
                    elements.write(at as usize, scratch, out)
                });
                out.put_u8(b']');
            }
        }
    }
}

/// Turns a value from PostgreSQL's text format into JSON.
fn json_scalar(text: &str, ty: &Type, out: &mut BytesMut) {
    let mut string =
        |text: &str| serde_json::to_writer(out.writer(), text).expect("a buffer takes any text");
    match *ty {
        Type::BOOL => out.put_slice(if text == "t" { b"true" } else { b"false" }),
        // JSON has no NaN and no infinities, so those are strings.
        Type::INT2 | Type::INT4 | Type::INT8 | Type::FLOAT4 | Type::FLOAT8 | Type::NUMERIC
            if text.ends_with(|last: char| last.is_ascii_digit()) =>
        {
            out.put_slice(text.as_bytes())
        }
        // ISO 8601 has a T, and JavaScript needs the minutes of an offset.
        Type::TIMESTAMP | Type::TIMESTAMPTZ => {
            let has_bare_offset =
                *ty == Type::TIMESTAMPTZ && matches!(text.as_bytes(), [.., b'+' | b'-', _, _]);
            string(&(text.replacen(' ', "T", 1) + if has_bare_offset { ":00" } else { "" }));
        }
        _ => string(text),
    }
}

fn separated<T>(
    items: impl IntoIterator<Item = T>,
    out: &mut BytesMut,
    mut write: impl FnMut(T, &mut BytesMut),
) {
    for (at, item) in items.into_iter().enumerate() {
        if at > 0 {
            out.put_u8(b',');
        }
        write(item, out);
    }
}
