//! Writes an answer as JSON or CSV.
//!
//! Values are those that PostgreSQL's `to_json` and `COPY ... (FORMAT csv, HEADER)` would give.

use std::str::FromStr;

use arrow::array::RecordBatch;
use arrow::array::timezone::Tz;
use arrow::datatypes::Schema;
use bytes::{Buf, Bytes, BytesMut};
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use serde_json::json;
use trefoil_cluster::Answer;
use trefoil_model::{Error, ErrorKind, Result};
use trefoil_sql::statement::{Delimited, Quoting};

use super::Failure;
use crate::postgres::fields::{self, Framing};
use crate::postgres::rows::{Envelope, RowWriter};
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
        write_rows(&batch, format, zone, &mut out)?;
        if format == Format::Json && !out.is_empty() && std::mem::take(&mut is_first) {
            out.advance(",\n".len());
        }
        row_bytes = (out.len() + out.len() / 16) / batch.num_rows().max(1);
        Ok(out.freeze())
    });
    stream::iter([Ok(head)]).chain(rows).chain(stream::iter([Ok(tail.into())])).boxed()
}

/// Has the rest of an answer in JSON end with a field `error` if it fails. Each chunk ends after a whole row.
pub(super) fn with_error_in_json(
    chunks: BoxStream<'static, Result<Bytes>>,
) -> BoxStream<'static, Result<Bytes>> {
    let next = |chunks: Option<BoxStream<'static, Result<Bytes>>>| async move {
        let mut chunks = chunks?;
        Some(match chunks.next().await? {
            Ok(chunk) => (Ok(chunk), Some(chunks)),
            Err(error) => (Ok(format!("],\"error\":{}}}\n", Failure(error).body()).into()), None),
        })
    };
    stream::unfold(Some(chunks), next).boxed()
}

/// In JSON each row follows a comma, even the first.
fn write_rows(batch: &RecordBatch, format: Format, zone: Tz, out: &mut BytesMut) -> Result<()> {
    let (framing, head, tail): (_, &[u8], _) = match format {
        Format::Json => (Framing::Json, b",\n[", b"]"),
        Format::Csv => (Framing::Delimited(&CSV), b"", b"\n"),
    };
    let columns = batch.columns().iter().map(|it| (it, postgres_type(it.data_type()), framing));
    let (mut writer, mut rows) = (RowWriter::new(columns, zone)?, 0..batch.num_rows());
    while !rows.is_empty() {
        rows.start += writer.write(rows.clone(), Envelope { message: None, head, tail }, out);
    }
    Ok(())
}

/// A batch's lines as `COPY ... (FORMAT csv)` writes them, with times in this zone.
pub fn csv_rows(batch: &RecordBatch, zone: Tz, out: &mut BytesMut) -> Result<()> {
    write_rows(batch, Format::Csv, zone, out)
}

/// The line of names above [`csv_rows`].
pub fn csv_head(schema: &Schema) -> Bytes {
    let mut out = BytesMut::new();
    fields::header(schema, &CSV, &mut out);
    out.freeze()
}

fn json_head(schema: &Schema) -> Bytes {
    let describe = |name, ty| json!({"name": name, "type": postgres_type(ty).name()});
    let columns =
        Vec::from_iter(schema.fields().iter().map(|it| describe(it.name(), it.data_type())));
    format!("{{\"columns\":{},\"rows\":[", json!(columns)).into()
}
