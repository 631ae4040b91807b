//! Sends a query's rows, as the protocol's own or as the data of `COPY ... TO STDOUT`.

use arrow::array::RecordBatch;
use arrow::array::timezone::Tz;
use arrow::datatypes::Schema;
use bytes::{BufMut, BytesMut};
use futures::stream::{BoxStream, Fuse};
use futures::{StreamExt, TryStreamExt};
use pgwire::api::Type;
use pgwire::messages::copy::{CopyDone, CopyOutResponse};
use pgwire::messages::data::{FieldDescription, RowDescription};
use trefoil_cluster::Answer;
use trefoil_model::{ErrorKind, Result};
use trefoil_sql::statement::{CopyFormat, Delimited};

use super::encode::Column;
use super::outbox::Outbox;
use super::request::Formats;
use super::types;

/// As in PostgreSQL, and well within the 16 bits that count them.
const MAX_COLUMNS: usize = 1664;

/// Checks that an answer with these columns can be sent.
pub(super) fn check_width(schema: &Schema) -> Result<()> {
    if schema.fields().len() <= MAX_COLUMNS {
        return Ok(());
    }
    Err(ErrorKind::TooLarge.error(format!("an answer can have at most {MAX_COLUMNS} columns")))
}

pub(super) fn description(schema: &Schema, formats: &Formats) -> RowDescription {
    let fields = schema.fields().iter().enumerate().map(|(at, field)| {
        let (name, ty) = (field.name().replace('\0', " "), types::of_column(field));
        FieldDescription::new(
            name,
            0,
            0,
            ty.oid(),
            types::size(&ty),
            -1,
            formats.is_binary(at).into(),
        )
    });
    RowDescription::new(fields.collect())
}

/// A place in a running query's rows. Dropping it stops the query.
pub(super) struct Cursor {
    batches: Fuse<BoxStream<'static, Result<RecordBatch>>>,
    types: Vec<Type>,
    zone: Tz,
    /// Once it has outlived its transaction, whether that ended in the zone of its rows.
    ended_in_zone: Option<bool>,
    /// The current batch, and those of its rows that have not been sent.
    batch: RecordBatch,
    rows: std::ops::Range<usize>,
    /// Its columns, ready to be written in these formats.
    columns: Option<(Formats, Vec<Column>)>,
    /// The rows that have been sent or skipped.
    pub position: usize,
}

impl Cursor {
    /// The rows are sent with the types of `described`, which is what the client was told.
    pub fn new(answer: Answer, described: &Schema, zone: Tz) -> Result<Self> {
        check_width(described)?;
        let types: Vec<_> = described.fields().iter().map(|it| types::of_column(it)).collect();
        if !answer.schema.fields().iter().map(|it| types::of_column(it)).eq(types.clone()) {
            return Err(ErrorKind::Unsupported
                .error("cached plan must not change result type")
                .with_hint(
                    "A table has changed since the statement was prepared. Prepare it again.",
                ));
        }
        Ok(Self {
            batch: RecordBatch::new_empty(answer.schema.clone()),
            batches: crate::unsent::answer(answer).batches.fuse(),
            types,
            zone,
            ended_in_zone: None,
            rows: 0..0,
            columns: None,
            position: 0,
        })
    }

    /// Notes that a transaction has ended in this zone. PostgreSQL then works out all the rows that are left.
    pub fn hold(&mut self, zone: Tz) {
        self.ended_in_zone.get_or_insert_with(|| zone.to_string() == self.zone.to_string());
    }

    /// Shows the next rows in this zone. Unless they are [held](Self::hold), PostgreSQL would also work them
    /// out in it, and ours cannot change theirs.
    pub fn show_in(&mut self, zone: Tz) -> Result<()> {
        let is_same = zone.to_string() == self.zone.to_string();
        if self.ended_in_zone.unwrap_or(is_same) {
            self.columns.take_if(|_| !is_same);
            self.zone = zone;
            return Ok(());
        }
        Err(ErrorKind::Unsupported
            .error("TimeZone has changed since the cursor was opened")
            .with_hint("Set it before opening the cursor."))
    }

    /// Sends rows up to `limit`, and returns their number.
    pub async fn send(
        &mut self,
        formats: &Formats,
        outbox: &mut Outbox,
        limit: Option<usize>,
    ) -> Result<usize> {
        formats.check_count(self.types.len())?;
        self.send_as(b'D', formats, counted_fields, outbox, limit).await
    }

    /// Passes over rows up to `limit`, and returns their number.
    pub async fn skip(&mut self, limit: Option<usize>) -> Result<usize> {
        let (start, limit) = (self.position, limit.unwrap_or(usize::MAX));
        while self.position - start < limit && self.has_rows().await? {
            let rows = self.rows.len().min(limit - (self.position - start));
            self.rows.start += rows;
            self.position += rows;
            tokio::task::consume_budget().await;
        }
        Ok(self.position - start)
    }

    /// Waits for a batch that has rows left, unless the answer has ended.
    async fn has_rows(&mut self) -> Result<bool> {
        while self.rows.is_empty() {
            let Some(batch) = self.batches.try_next().await? else { return Ok(false) };
            (self.rows, self.columns) = (0..batch.num_rows(), None);
            self.batch = batch;
        }
        Ok(true)
    }

    async fn send_as(
        &mut self,
        tag: u8,
        formats: &Formats,
        mut write: impl FnMut(&[Column], usize, &mut BytesMut),
        outbox: &mut Outbox,
        limit: Option<usize>,
    ) -> Result<usize> {
        let (start, limit) = (self.position, limit.unwrap_or(usize::MAX));
        while self.position - start < limit && self.has_rows().await? {
            let (_, columns) = match self.columns.take().filter(|(ready, _)| ready == formats) {
                Some(ready) => self.columns.insert(ready),
                None => {
                    let column = |(at, ty)| {
                        Column::new(self.batch.column(at), ty, formats.is_binary(at), self.zone)
                    };
                    let columns =
                        self.types.iter().enumerate().map(column).collect::<Result<_>>()?;
                    self.columns.insert((formats.clone(), columns))
                }
            };
            for row in self.rows.by_ref().take(limit - (self.position - start)) {
                outbox.send_with(tag, |out| write(columns, row, out));
                self.position += 1;
                if outbox.is_full() {
                    outbox.flush().await?;
                    // A client that reads quickly must not keep this thread from other connections.
                    tokio::task::yield_now().await;
                }
            }
        }
        Ok(self.position - start)
    }
}

/// A count, and each field after its length: both a `DataRow` and a row of binary `COPY`.
fn counted_fields(columns: &[Column], row: usize, out: &mut BytesMut) {
    out.put_u16(columns.len() as u16);
    columns.iter().for_each(|column| column.write_with_length(row, out));
}

/// Sends a whole answer as `COPY` data, and returns the number of rows.
pub(super) async fn copy_out(
    answer: Answer,
    format: &CopyFormat,
    zone: Tz,
    outbox: &mut Outbox,
) -> Result<usize> {
    let (schema, binary) = (answer.schema.clone(), *format == CopyFormat::Binary);
    let (mut cursor, formats) = (Cursor::new(answer, &schema, zone)?, &Formats(vec![binary]));
    let width = schema.fields().len();
    outbox.send(CopyOutResponse::new(binary.into(), width as i16, vec![binary.into(); width]));

    let rows = match format {
        CopyFormat::Binary => {
            // Drivers expect the header in the same message as what follows it.
            let mut header = [CopyFormat::SIGNATURE, &[0; 8]].concat();
            let row = |columns: &[Column], row, out: &mut BytesMut| {
                out.put_slice(&std::mem::take(&mut header));
                counted_fields(columns, row, out);
            };
            let rows = cursor.send_as(b'd', formats, row, outbox, None).await?;
            outbox.send_with(b'd', |out| out.put_slice(&[&header[..], &[0xff; 2]].concat()));
            rows
        }
        CopyFormat::Delimited(format) => {
            if format.header {
                let name = |at: usize, out: &mut BytesMut| {
                    delimited_field(schema.field(at).name().as_bytes(), format, out);
                };
                outbox.send_with(b'd', |out| line(width, format, out, name));
            }
            let mut text = BytesMut::new();
            let row = |columns: &[Column], row, out: &mut BytesMut| {
                line(width, format, out, |at, out| match columns[at].text(row, &mut text) {
                    Some(text) => delimited_field(text, format, out),
                    None => out.put_slice(format.null.as_bytes()),
                });
            };
            cursor.send_as(b'd', formats, row, outbox, None).await?
        }
    };
    outbox.send(CopyDone::new());
    Ok(rows)
}

fn line(
    width: usize,
    format: &Delimited,
    out: &mut BytesMut,
    mut field: impl FnMut(usize, &mut BytesMut),
) {
    for at in 0..width {
        if at > 0 {
            out.put_u8(format.delimiter);
        }
        field(at, out);
    }
    out.put_u8(b'\n');
}

/// Writes text so that reading it back gives the same text, and never null or the end mark.
pub(crate) fn delimited_field(text: &[u8], format: &Delimited, out: &mut BytesMut) {
    let Some(quoting) = &format.quoting else {
        for &byte in text {
            match byte {
                b'\n' => out.put_slice(b"\\n"),
                b'\r' => out.put_slice(b"\\r"),
                b'\t' => out.put_slice(b"\\t"),
                _ if byte == b'\\' || byte == format.delimiter => out.put_slice(&[b'\\', byte]),
                _ => out.put_u8(byte),
            }
        }
        return;
    };
    let special = [format.delimiter, quoting.quote, b'\n', b'\r'];
    let ambiguous = text == format.null.as_bytes() || text == b"\\.";
    if !ambiguous && !text.iter().any(|byte| special.contains(byte)) {
        return out.put_slice(text);
    }
    out.put_u8(quoting.quote);
    for &byte in text {
        if byte == quoting.quote || byte == quoting.escape {
            out.put_u8(quoting.escape);
        }
        out.put_u8(byte);
    }
    out.put_u8(quoting.quote);
}
