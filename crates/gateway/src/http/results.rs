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
use serde_json::json;
use trefoil_cluster::Answer;
use trefoil_model::{Error, ErrorKind, Result};
use trefoil_sql::statement::{Delimited, Quoting};

use crate::postgres::fields::{self, Fields, Framing, separated};
use crate::postgres::types::postgres as postgres_type;

const MOST_EXPECTED_BYTES: usize = 2 << 20;

/// An empty text is quoted, which tells it from null.
static CSV: Delimited = Delimited {
    delimiter: b',',
    null: String::new(),
    header: true,
    encoding: None,
    quoting: Some(Quoting {
        quote: b'"',
        escape: b'"',
        force_null: Vec::new(),
        force_not_null: Vec::new(),
    }),
};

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
    // A batch most likely comes to about as much as the one before.
    let (mut is_first, mut row_bytes) = (true, 0);
    let rows = answer.batches.map(move |batch| {
        let batch = batch?;
        let mut out =
            BytesMut::with_capacity(MOST_EXPECTED_BYTES.min(row_bytes * batch.num_rows()));
        match format {
            Format::Json => json_rows(&batch, zone, &mut is_first, &mut out)?,
            Format::Csv => csv_rows(&batch, zone, &mut out)?,
        }
        row_bytes = (out.len() + out.len() / 16) / batch.num_rows().max(1);
        Ok(out.freeze())
    });
    stream::iter([Ok(head)]).chain(rows).chain(stream::iter([Ok(tail.into())])).boxed()
}

fn fields_of(array: &ArrayRef, framing: Framing, zone: Tz) -> Result<Fields> {
    Fields::new(array, &postgres_type(array.data_type()), framing, zone)
}

fn csv_head(schema: &Schema) -> Bytes {
    let mut out = BytesMut::new();
    fields::header(schema, &CSV, &mut out);
    out.freeze()
}

fn csv_rows(batch: &RecordBatch, zone: Tz, out: &mut BytesMut) -> Result<()> {
    let columns =
        batch.columns().iter().map(|array| fields_of(array, Framing::Delimited(&CSV), zone));
    let columns = fields::merged(columns.collect::<Result<_>>()?, &[CSV.delimiter]);
    (0..batch.num_rows()).for_each(|row| fields::line(&columns, row, CSV.delimiter, out));
    Ok(())
}

fn json_head(schema: &Schema) -> Bytes {
    let describe = |name, ty| json!({"name": name, "type": postgres_type(ty).name()});
    let columns =
        Vec::from_iter(schema.fields().iter().map(|it| describe(it.name(), it.data_type())));
    format!("{{\"columns\":{},\"rows\":[", json!(columns)).into()
}

fn json_rows(batch: &RecordBatch, zone: Tz, is_first: &mut bool, out: &mut BytesMut) -> Result<()> {
    let columns: Vec<_> =
        batch.columns().iter().map(|array| JsonColumn::new(array, zone)).collect::<Result<_>>()?;
    for row in 0..batch.num_rows() {
        if !std::mem::take(is_first) {
            out.extend_from_slice(b",\n");
        }
        out.extend_from_slice(b"[");
        separated(&columns, b',', out, |column, out| column.write(row, out));
        out.extend_from_slice(b"]");
    }
    Ok(())
}

enum JsonColumn {
    Scalars(Fields),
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
            _ => Self::Scalars(fields_of(array, Framing::Json, zone)?),
        })
    }

    fn write(&self, row: usize, out: &mut BytesMut) {
        match self {
            Self::Scalars(fields) => fields.write(row, out),
            Self::Arrays(lists, _) if lists.is_null(row) => out.put_slice(b"null"),
            Self::Arrays(lists, elements) => {
                let offsets = lists.as_list::<i32>().value_offsets();
                out.put_u8(b'[');
                let items = offsets[row]..offsets[row + 1];
                separated(items, b',', out, |at, out| elements.write(at as usize, out));
                out.put_u8(b']');
            }
        }
    }
}
